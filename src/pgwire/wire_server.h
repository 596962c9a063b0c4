#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/event_loop.h"
#include "base/socket.h"
#include "pgwire/client_stream.h"
#include "pgwire/wire_options.h"
#include "sql/session/database.h"

namespace tallydb::pgwire {

struct ServerContext;

struct WireStatistics {
  uint64_t session_count = 0;
  uint64_t pending_login_count = 0;
  uint64_t accepted_connection_count = 0;
  uint64_t refused_connection_count = 0;
  uint64_t failed_login_count = 0;
};

// Accepts PostgreSQL clients and distributes them over event loops.
class WireServer final : private IoHandler {
 public:
  // Starts accepting from `listener`. `database` must outlive the server.
  WireServer(UniqueDescriptor listener, WireOptions options, sql::Database& database);
  // Ends every connection with 08006. Waits for the replies that wait for a commit.
  ~WireServer() override;

  // Thread-safe.
  WireStatistics GetStatistics() const;
  std::shared_ptr<const TlsContext> GetTlsContext() const;
  // Later logins use the TLS options, the access rules, the authentication timeout and the session
  // limit of `options`.
  void ReplaceLoginOptions(WireOptions options);
  // When the node stops being the primary, ends every session with 08006, so that no pool keeps
  // sending writes to it. Thread-safe.
  void HandleRoleChange(bool is_primary);

 private:
  struct Shard;

  void HandleIoEvents(uint32_t epoll_events) override;
  void ScheduleAcceptRetry(Duration delay);
  void AddConnection(UniqueDescriptor descriptor, const SocketAddress& peer_address);
  Shard& SelectShard(bool is_loopback);
  void PollForBlockedLoops();
  // Counts the client, and returns the reason for its refusal.
  Status AdmitClient(bool is_channel, bool has_spare_descriptors = true);
  // These run on the loop of `shard`.
  void ScheduleConnectionStarts(Shard& shard);
  // The client gets `refusal`, unless that is OK, as the answer to its StartupMessage.
  void StartConnection(Shard& shard, ClientStream client, const SocketAddress& peer_address,
                       const Status& refusal = {});
  void StartMultiplexer(Shard& shard, SocketStream socket, const SocketAddress& peer_address);

  const std::unique_ptr<ServerContext> context_;
  std::atomic<uint64_t> socket_count_ = 0;  // Includes multiplexers and their channels.
  std::atomic<uint64_t> multiplexer_count_ = 0;
  std::atomic<uint64_t> refused_socket_count_ = 0;  // Open ones; not in socket_count_.
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint64_t> accepted_connection_count_ = 0;
  std::atomic<uint64_t> refused_connection_count_ = 0;
  // These belong to accept_loop_.
  UniqueDescriptor listener_;
  bool is_accept_retry_scheduled_ = false;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::unique_ptr<EventLoop> accept_loop_;
};

}  // namespace tallydb::pgwire
