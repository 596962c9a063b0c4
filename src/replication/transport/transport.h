#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "replication/peer_message.h"
#include "replication/transport/group_credentials.h"

namespace tallydb {

// Runs at most once, and exactly once unless the transport is destroyed first.
using RpcCallback = absl::AnyInvocable<void(Result<std::string>)>;
// Passes the response or an error to `respond`, at any later time and on any thread.
using RpcHandler = std::function<void(std::string request, RpcCallback respond)>;
// Returns the response. Runs on any thread.
using LoopCallHandler = std::function<std::string()>;
using MessageHandler = std::function<void(PeerMessage message)>;
using UnreachableHandler = std::function<void(const std::string& peer_address)>;

// Connects the nodes of one replica group; every sender is authenticated as a member of the group.
// Thread-safe. No method blocks on the network or runs a handler or callback inline. Handlers and
// callbacks run one at a time on the transport's thread and must not block; they can call Send and
// Call.
class Transport {
 public:
  virtual ~Transport() = default;

  // The setters accept nullptr, and wait for a running handler: do not call them from a handler,
  // or while holding a mutex that a handler locks.
  virtual void SetMessageHandler(MessageHandler handler) = 0;
  virtual void SetRpcHandler(std::string_view method, RpcHandler handler) = 0;
  // For the methods of CallFromLoop. `handler` can run beside the other handlers.
  virtual void SetLoopCallHandler(std::string_view method, LoopCallHandler handler) = 0;
  // `handler` runs when a connection for Send cannot be opened, as after the end of the peer's
  // process.
  virtual void SetUnreachableHandler(UnreachableHandler handler) = 0;

  // Resolves `peer_address` in the background, so that a later connection does not depend on DNS.
  virtual void PrefetchAddress(const std::string& /*peer_address*/) {}

  // Later connections use `credentials`. Closes those whose peer they do not trust, and waits for
  // that: do not call it from a handler.
  virtual Status ReplaceCredentials(const GroupCredentials& /*credentials*/) {
    return {StatusCode::kFeatureNotSupported, "this transport has no credentials"};
  }

  // A message can be lost, delayed, reordered or duplicated, but not altered.
  virtual void Send(OutgoingMessage message) = 0;

  // Runs the handler of `method` on another node and returns its result. An unreachable node and a
  // timeout are kConnectionFailure; the handler can have run in both cases. A method without a
  // handler is kCannotConnectNow.
  virtual void Call(std::string_view peer_address, std::string_view method, std::string request,
                    Duration timeout, RpcCallback callback) = 0;
  // Like Call with an empty request, but without a thread switch: the calling event loop uses a
  // connection of its own and runs `callback`, possibly inline. There need not be a timeout.
  virtual void CallFromLoop(std::string_view peer_address, std::string_view method,
                            RpcCallback callback) = 0;
};

}  // namespace tallydb
