#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "replication/transport/handler_registry.h"
#include "replication/transport/peer_connection.h"

namespace tallydb {

// Sends `result` as the response to the call `call_id`. Thread-safe.
void SendResponse(PeerConnection& connection, uint64_t call_id, Result<std::string> result);

// A thread that serves the connections of LoopCallers. One thread answers about 60,000 calls a
// second, which a primary with many event loops exceeds (journal/decisions/read-confirmation.md).
class LoopCallResponder final : private PeerConnection::Observer {
 public:
  // `handlers` and `serial_polling`, which can be null, must outlive the object.
  LoopCallResponder(HandlerRegistry& handlers, const SerialCommitPolling* serial_polling);
  LoopCallResponder(const LoopCallResponder&) = delete;
  ~LoopCallResponder() override;

  // Call on the loop of `connection`, as PeerConnection::MoveToLoop.
  bool TryAdoptConnection(const std::shared_ptr<PeerConnection>& connection);
  // Calls PeerConnection::CloseIfDistrusted, soon, for each connection that has been adopted.
  void CloseDistrustedConnections();

 private:
  Status HandleFrame(PeerConnection& connection, Frame frame) override;
  void HandleClose(PeerConnection& connection, const Status& cause) override;

  HandlerRegistry& handlers_;
  absl::flat_hash_set<std::shared_ptr<PeerConnection>> connections_;  // Only on `loop_`.
  EventLoop loop_;  // Last, so that its thread stops first.
};

}  // namespace tallydb
