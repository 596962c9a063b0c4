#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "commit/node_context.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

// Limits how many voters discard a damaged engine, which can hold the last
// copy of some data. A node announces its intent, and then asks the other voters. A voter refuses
// while it has the same intent or lacks its own copy, so two nodes never permit each other.
class DiscardCoordinator {
 public:
  // The request and the response of the RPC `method` are empty. `has_own_copy` runs on `executor`.
  DiscardCoordinator(NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
                     std::string_view method, std::function<Result<bool>()> has_own_copy);
  // The executor must have stopped.
  ~DiscardCoordinator();

  // Call on the executor, which also runs `callback`. Its status is OK if at most
  // `tolerated_refusal_count` voters refuse or do not answer. The data can then be discarded before
  // the callback returns. Does nothing while another request runs.
  void RequestPermission(std::vector<std::string> voter_addresses, size_t tolerated_refusal_count,
                         StatusCallback callback);

 private:
  void AskNextVoter(const Status& previous_answer);
  Result<std::string> AnswerRequest() const;

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  const std::string method_;
  const std::function<Result<bool>()> has_own_copy_;
  std::vector<std::string> remaining_addresses_;
  size_t tolerated_refusal_count_ = 0;
  StatusCallback callback_;  // Set while this node has the intent.
};

}  // namespace tallydb
