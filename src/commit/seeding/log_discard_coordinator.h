#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "commit/pipeline/pipeline.h"
#include "commit/seeding/discard_coordinator.h"
#include "commit/storage/recovery.h"

namespace tallydb {

// Asks the other voters whether recovery can discard a faulty log, and answers their requests.
// A fault can be transient and affect every node. A majority of the other voters intersects every
// commit quorum, so it can restore this node's log. Call its methods on `executor`.
class LogDiscardCoordinator {
 public:
  // `get_pipeline` returns nullptr while the storage is closed.
  LogDiscardCoordinator(NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
                        std::function<std::shared_ptr<Pipeline>()> get_pipeline);
  // The executor must have stopped.
  ~LogDiscardCoordinator();

  // The membership can have changed after `durable_point`, in the part of the log that is faulty.
  // So each call also fetches the memberships of the peers, and the next call uses the newest.
  void RequestPermission(LogFault fault, const DurablePoint& durable_point,
                         StatusCallback callback);

 private:
  void FetchMemberships();
  Result<std::string> EncodeOwnMembership() const;
  bool HasIntactLog() const;
  bool HasCompleteLog() const;

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  const std::function<std::shared_ptr<Pipeline>()> get_pipeline_;
  DurablePoint newest_point_;  // The newest known log position, with its membership.
  DiscardCoordinator unreadable_log_coordinator_{
      context_, executor_, "permit_unreadable_log_discard", [this] { return HasCompleteLog(); }};
  DiscardCoordinator corrupted_log_coordinator_{context_, executor_, "permit_corrupted_log_discard",
                                                [this] { return HasIntactLog(); }};
};

}  // namespace tallydb
