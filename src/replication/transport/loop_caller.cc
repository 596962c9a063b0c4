#include "replication/transport/loop_caller.h"

#include <unistd.h>

#include <atomic>
#include <list>
#include <utility>

#include "replication/replication.pb.h"

namespace tallydb {
namespace {

constexpr Duration kLoopReconnectDelay = std::chrono::milliseconds(100);
// Calls have no timeout, so this bounds those to a paused peer.
constexpr size_t kMaximumPendingCallCount = 64;
// These sockets, and their other ends on the peers, come from the descriptors that are reserved for
// the log and the engine. So a process opens at most this fraction of its limit.
constexpr int kLoopDescriptorLimitDivisor = 128;

std::atomic<int> loop_connection_count = 0;

}  // namespace

LoopCaller& LoopCaller::GetCurrent(const std::shared_ptr<const PeerTls>& tls,
                                   std::string_view peer_address) {
  thread_local std::list<LoopCaller> callers;
  for (LoopCaller& caller : callers) {
    if (caller.tls_ == tls && caller.peer_address_ == peer_address) return caller;
  }
  return callers.emplace_back(tls, peer_address);
}

LoopCaller::~LoopCaller() {
  if (connection_) --loop_connection_count;
}

void LoopCaller::Connect(const std::vector<SocketAddress>& addresses) {
  reconnect_time_ = GetSystemMonotonicTime() + kLoopReconnectDelay;
  if (addresses.empty()) return;
  if (++loop_connection_count > getdtablesize() / kLoopDescriptorLimitDivisor) {
    --loop_connection_count;
    return;
  }
  Observer& observer = *this;
  const auto connection = std::make_shared<PeerConnection>(*EventLoop::GetCurrent(), observer,
                                                           *tls_, peer_address_, TlsRole::kClient);
  connection_ = connection;
  connection->Connect(addresses);
}

void LoopCaller::Call(std::string_view method, RpcCallback callback) {
  if (const std::shared_ptr<PeerConnection> connection = connection_)
    connection->CloseIfDistrusted();
  wire::RpcHeader header;
  header.set_call_id(++last_call_id_);
  header.set_method(std::string(method));
  header.set_is_loop_call(true);
  if (!connection_ || callbacks_.size() >= kMaximumPendingCallCount ||
      !connection_->SendFrame(FrameKind::kRpcRequest, header.SerializeAsString(), {})) {
    return callback(MakeError(StatusCode::kConnectionFailure, "{} is unreachable", peer_address_));
  }
  callbacks_.emplace(last_call_id_, std::move(callback));
}

Status LoopCaller::HandleFrame(PeerConnection& /*connection*/, Frame frame) {
  wire::RpcHeader header;
  if (frame.kind != FrameKind::kRpcResponse || !header.ParseFromString(frame.header)) {
    return MakeError(StatusCode::kProtocolViolation, "malformed response from {}", peer_address_);
  }
  auto node = callbacks_.extract(header.call_id());
  if (node.empty()) return MakeOkStatus();
  if (header.error_code() == 0) {
    node.mapped()(std::move(frame.body));
  } else {
    node.mapped()(Status(StatusCode{header.error_code()}, header.error_message()));
  }
  return MakeOkStatus();
}

void LoopCaller::HandleClose(PeerConnection& /*connection*/, const Status& cause) {
  connection_ = nullptr;
  --loop_connection_count;
  for (auto& [call_id, callback] : std::exchange(callbacks_, {})) callback(cause);
}

}  // namespace tallydb
