#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "replication/transport/peer_connection.h"
#include "replication/transport/transport.h"

namespace tallydb {

// The calls of one event loop to one peer, over a connection that only this loop uses. Can be
// destroyed only after the loop has stopped.
class LoopCaller final : private PeerConnection::Observer {
 public:
  // Returns the caller of the current event loop, which lives until that loop's thread ends.
  static LoopCaller& GetCurrent(const std::shared_ptr<const PeerTls>& tls,
                                std::string_view peer_address);

  LoopCaller(std::shared_ptr<const PeerTls> tls, std::string_view peer_address)
      : tls_(std::move(tls)), peer_address_(peer_address) {}
  LoopCaller(const LoopCaller&) = delete;
  ~LoopCaller() override;

  // False while connected, and shortly after an attempt.
  bool ShouldConnect() const { return !connection_ && GetSystemMonotonicTime() >= reconnect_time_; }
  // Does nothing if the callers of the process have used up their descriptors.
  void Connect(const std::vector<SocketAddress>& addresses);
  // As Transport::CallFromLoop.
  void Call(std::string_view method, RpcCallback callback);

 private:
  Status HandleFrame(PeerConnection& connection, Frame frame) override;
  void HandleClose(PeerConnection& connection, const Status& cause) override;

  const std::shared_ptr<const PeerTls> tls_;
  const std::string peer_address_;
  std::shared_ptr<PeerConnection> connection_;
  MonotonicTime reconnect_time_;
  absl::flat_hash_map<uint64_t, RpcCallback> callbacks_;  // By call id.
  uint64_t last_call_id_ = 0;
};

}  // namespace tallydb
