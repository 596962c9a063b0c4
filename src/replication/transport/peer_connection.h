#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/certificate.h"
#include "base/event_loop.h"
#include "base/socket_stream.h"
#include "replication/transport/frame.h"
#include "replication/transport/peer_tls.h"
#include "replication/transport/reader_memory.h"

namespace tallydb {

// One TLS connection that carries frames. SendFrame is thread-safe; every other method, and every
// call of the observer, runs on the loop's thread.
class PeerConnection final : public IoHandler, public std::enable_shared_from_this<PeerConnection> {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // An error closes the connection.
    virtual Status HandleFrame(PeerConnection& connection, Frame frame) = 0;
    virtual void HandleClose(PeerConnection& connection, const Status& cause) = 0;
  };

  // `loop`, `observer` and `tls` must live until Close. The buffers count against `reader_budget`
  // if the peer is a reader.
  PeerConnection(EventLoop& loop, Observer& observer, const PeerTls& tls, std::string peer_address,
                 TlsRole role, std::shared_ptr<ReaderMemoryBudget> reader_budget = nullptr);

  const std::string& GetPeerAddress() const { return peer_address_; }
  // Requires a connection that Connect has authenticated.
  const SocketAddress& GetConnectedAddress() const { return addresses_.back(); }
  TlsRole GetRole() const { return role_; }
  bool IsAuthenticated() const { return is_authenticated_; }
  // Null if the peer has the full credentials of the group.
  const CertificateSummary* FindReader() const { return reader_ ? &*reader_ : nullptr; }

  // Connect and Start do nothing after Close. Connect tries each address until one authenticates.
  void Connect(const std::vector<SocketAddress>& addresses);
  // Takes an accepted or connecting socket.
  void Start(UniqueDescriptor descriptor);
  // Does nothing the second time.
  void Close(const Status& cause);

  // Closes an authenticated connection if a key rotation has ended the trust in its peer.
  void CloseIfDistrusted();

  // Continues on `loop`, which runs `on_arrival` first. Requires an open, authenticated connection
  // that is not handling events. Returns false, without an effect, if a task for it is pending.
  bool MoveToLoop(EventLoop& loop, Observer& observer, Task on_arrival);

  // Queues a frame, also before Start. Returns false if the connection is closed or its queue is
  // full.
  bool SendFrame(FrameKind kind, std::string_view header,
                 std::span<const std::string_view> body_parts);

 private:
  void HandleIoEvents(uint32_t epoll_events) override;
  void ConnectToNextAddress();
  void HandleFailure(const Status& cause);
  void ReleaseSocket();
  Status ContinueHandshake();
  Status CheckPeerIsTrusted();
  Status ReadFrames();
  Status WriteQueuedBytes();
  // ChargeQueuedBuffer, WriteFirstBuffer and ScheduleIo require mutex_.
  Status ChargeQueuedBuffer(size_t size_bytes);
  Result<bool> WriteFirstBuffer();
  void ScheduleIo();

  EventLoop* loop_;  // MoveToLoop writes these two, with mutex_.
  Observer* observer_;
  const PeerTls& tls_;
  const std::string peer_address_;
  const TlsRole role_;
  const std::shared_ptr<ReaderMemoryBudget> reader_budget_;
  FrameDecoder decoder_;
  ReaderMemoryCharge input_charge_;
  std::optional<EventLoop::TimerId> handshake_timer_;
  bool has_hangup_ = false;
  std::optional<CertificateSummary> reader_;
  uint64_t verified_tls_version_ = 0;
  std::vector<SocketAddress> addresses_;
  size_t remaining_attempt_count_ = 0;

  // Guards the fields below. The loop's thread alone writes the first three, and reads them without
  // the mutex.
  std::mutex mutex_;
  std::optional<SocketStream> stream_;
  bool is_authenticated_ = false;
  bool is_closed_ = false;
  bool is_io_scheduled_ = false;
  Status write_status_;
  std::deque<std::string> queued_buffers_;
  size_t first_buffer_offset_ = 0;
  size_t queued_size_bytes_ = 0;
  std::deque<ReaderMemoryCharge> queued_charges_;  // For a reader, parallel to `queued_buffers_`.
};

}  // namespace tallydb
