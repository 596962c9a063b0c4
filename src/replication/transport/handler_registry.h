#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include "base/adaptive_mutex.h"
#include "replication/transport/transport.h"

namespace tallydb {

// The receiving half of every Transport implementation.
class HandlerRegistry : public Transport {
 public:
  void SetMessageHandler(MessageHandler handler) final {
    const std::lock_guard lock(mutex_);
    message_handler_ = std::move(handler);
  }

  void SetRpcHandler(std::string_view method, RpcHandler handler) final {
    const std::lock_guard lock(mutex_);
    rpc_handlers_[std::string(method)] = std::move(handler);
  }

  void SetLoopCallHandler(std::string_view method, LoopCallHandler handler) final {
    SetRpcHandler(method,
                  [this, name = std::string(method)](const std::string&, RpcCallback respond) {
                    respond(RunLoopCallHandler(name));
                  });
    const std::lock_guard lock(loop_call_mutex_);
    loop_call_handlers_[std::string(method)] = std::move(handler);
  }

  void SetUnreachableHandler(UnreachableHandler handler) final {
    const std::lock_guard lock(mutex_);
    unreachable_handler_ = std::move(handler);
  }

  void DispatchUnreachable(const std::string& peer_address) {
    const std::lock_guard lock(mutex_);
    if (unreachable_handler_) unreachable_handler_(peer_address);
  }

  void DispatchMessage(PeerMessage message) {
    const std::lock_guard lock(mutex_);
    if (message_handler_) message_handler_(std::move(message));
  }

  void DispatchRequest(const std::string& method, std::string request, RpcCallback respond) {
    const std::lock_guard lock(mutex_);
    const auto iterator = rpc_handlers_.find(method);
    if (iterator == rpc_handlers_.end() || !iterator->second)
      return respond(MakeMissingHandlerError(method));
    iterator->second(std::move(request), std::move(respond));
  }

  Result<std::string> RunLoopCallHandler(const std::string& method) {
    const std::lock_guard lock(loop_call_mutex_);
    const auto iterator = loop_call_handlers_.find(method);
    if (iterator == loop_call_handlers_.end() || !iterator->second)
      return MakeMissingHandlerError(method);
    return iterator->second();
  }

 private:
  // DiscardCoordinator recognizes release 0.1.0 by its different text for this error.
  static Status MakeMissingHandlerError(const std::string& method) {
    return MakeError(StatusCode::kCannotConnectNow,
                     "the node has no handler for method \"{}\" at present", method);
  }

  std::mutex mutex_;  // Held while a handler runs.
  MessageHandler message_handler_;
  UnreachableHandler unreachable_handler_;
  absl::flat_hash_map<std::string, RpcHandler> rpc_handlers_;
  AdaptiveMutex loop_call_mutex_;  // Held while one of the following runs.
  absl::flat_hash_map<std::string, LoopCallHandler> loop_call_handlers_;
};

}  // namespace tallydb
