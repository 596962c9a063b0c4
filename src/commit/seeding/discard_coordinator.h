#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "commit/node_context.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

// Limits how many voters discard a damaged engine, which can hold the last
// copy of some data. A node announces its intent, and then asks the other voters. A voter refuses
// while it has the same intent or lacks its own copy, so two nodes never permit each other.
// A voter that does not answer can lack its engine, so two others must then report intact ones.
class DiscardCoordinator {
 public:
  // The request of the RPC `method` is empty. `has_own_copy` runs on `executor`.
  DiscardCoordinator(NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
                     std::string_view method, std::function<Result<bool>()> has_own_copy);
  // The executor must have stopped.
  ~DiscardCoordinator();

  // Call on the executor, which also runs `callback`. If its status is OK, the data can be
  // discarded before the callback returns. Does nothing while another request runs.
  void RequestPermission(const std::vector<std::string>& voter_addresses, StatusCallback callback);

 private:
  void AskNextVoter();
  void HandleResponse(const Result<std::string>& response);
  Result<std::string> AnswerRequest() const;

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  const std::string method_;
  const std::function<Result<bool>()> has_own_copy_;
  std::set<std::string> remaining_addresses_;
  size_t intact_engine_count_ = 0;
  Status call_error_;        // Of the last voter that did not answer the running request.
  StatusCallback callback_;  // Set while this node has the intent.
};

}  // namespace tallydb
