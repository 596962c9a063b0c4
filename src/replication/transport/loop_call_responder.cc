#include "replication/transport/loop_call_responder.h"

#include <utility>

#include "replication/replication.pb.h"

namespace tallydb {

void SendResponse(PeerConnection& connection, uint64_t call_id, Result<std::string> result) {
  if (result.IsOk() && result->size() > kMaximumFrameBodySizeBytes) {
    result = MakeError(StatusCode::kProgramLimitExceeded, "response of {} bytes exceeds {} bytes",
                       result->size(), kMaximumFrameBodySizeBytes);
  }
  wire::RpcHeader header;
  header.set_call_id(call_id);
  if (!result.IsOk()) {
    const ErrorFields& fields = result.GetStatus().GetFields();
    header.set_error_code(ToInteger(fields.code));
    header.set_error_message(fields.message);
    header.set_error_detail(fields.detail);
    header.set_error_hint(fields.hint);
  }
  const std::string_view body = result.IsOk() ? std::string_view(*result) : std::string_view();
  connection.SendFrame(FrameKind::kRpcResponse, header.SerializeAsString(), {&body, 1});
}

LoopCallResponder::LoopCallResponder(HandlerRegistry& handlers,
                                     const SerialCommitPolling* serial_polling)
    : handlers_(handlers),
      loop_("peer-calls", {}, {.polling = serial_polling, .serves_peers = true}) {}

LoopCallResponder::~LoopCallResponder() {
  loop_.Post([this] {
    for (const auto& connection : std::exchange(connections_, {}))
      connection->Close(MakeError(StatusCode::kAdminShutdown, "the transport is stopping"));
  });
}

bool LoopCallResponder::TryAdoptConnection(const std::shared_ptr<PeerConnection>& connection) {
  return connection->MoveToLoop(loop_, *this,
                                [this, connection] { connections_.insert(connection); });
}

void LoopCallResponder::CloseDistrustedConnections() {
  loop_.Post([this] {
    for (const auto connections = connections_; const auto& connection : connections)
      connection->CloseIfDistrusted();
  });
}

Status LoopCallResponder::HandleFrame(PeerConnection& connection, Frame frame) {
  wire::RpcHeader header;
  if (frame.kind != FrameKind::kRpcRequest || !header.ParseFromString(frame.header)) {
    return MakeError(StatusCode::kProtocolViolation, "malformed call from {}",
                     connection.GetPeerAddress());
  }
  SendResponse(connection, header.call_id(), handlers_.RunLoopCallHandler(header.method()));
  return MakeOkStatus();
}

void LoopCallResponder::HandleClose(PeerConnection& connection, const Status& /*cause*/) {
  connections_.erase(connection.shared_from_this());
}

}  // namespace tallydb
