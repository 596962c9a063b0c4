#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "commit/pipeline/pipeline.h"
#include "commit/storage/recovery.h"
#include "replication/membership/log_discard_policy.h"

namespace tallydb {

// Asks the other voters whether recovery can discard a faulty log, and answers their requests.
// A fault can be transient and affect every node, and a faulty log can hold the last copy of a
// commit. So it is kept until the other voters can repair it (log_loss.h). A node that asks has no
// pipeline, and therefore permits nothing. Call its methods on `executor`.
class LogDiscardCoordinator {
 public:
  // `get_pipeline` returns nullptr while the storage is closed.
  LogDiscardCoordinator(NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
                        std::function<std::shared_ptr<Pipeline>()> get_pipeline);
  // The executor must have stopped.
  ~LogDiscardCoordinator();

  // The membership can have changed after `durable_point`, in the part of the log that is faulty.
  // So the call first fetches the memberships of the peers. Calls must not overlap.
  void RequestPermission(const LogLoss& loss, const DurablePoint& durable_point,
                         StatusCallback callback);

 private:
  using Responses = std::map<std::string, std::string>;  // By peer address.

  // Calls all `addresses` at once, and passes the successful responses to `next_step`.
  void CallPeers(const std::vector<std::string>& addresses, std::string_view method,
                 void (LogDiscardCoordinator::*next_step)(const Responses&));
  // The steps of a request, in this order.
  void HandleMemberships(const Responses& responses);
  void HandleIntactLogs(const Responses& responses);
  void HandleCompleteLogs(const Responses& responses);
  void FinishRequest(bool is_permitted);
  LogDiscardPolicy MakePolicy() const;

  Result<std::string> AnswerRequest(std::string_view method) const;
  Result<std::string> EncodeOwnMembership() const;
  bool HasIntactLog() const;
  bool HasCompleteLog() const;

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  const std::function<std::shared_ptr<Pipeline>()> get_pipeline_;
  DurablePoint newest_point_;  // The newest known log position, with its membership.

  // The running request.
  LogLoss loss_;
  std::vector<std::string> voter_addresses_;  // Without this node.
  std::set<std::string> donor_addresses_;     // The peers whose logs reach loss_.position_bound.
  StatusCallback callback_;
};

}  // namespace tallydb
