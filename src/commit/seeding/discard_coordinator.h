#pragma once

#include <memory>
#include <string>
#include <vector>

#include "commit/node_context.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

// Lets one voter at a time discard a damaged engine, whose intact files can be the last copies of
// their rows. A node announces its intent, and then asks every other voter. A voter refuses while
// it has the same intent or no engine, so of two concurrent requests at least one fails.
class DiscardCoordinator {
 public:
  DiscardCoordinator(NodeContext& context, std::shared_ptr<StoppableExecutor> executor);
  // The executor must have stopped.
  ~DiscardCoordinator();

  // Call on the executor, which also runs `callback`. Its status is OK if the engine can be
  // discarded before the callback returns. Does nothing while another request runs.
  void RequestPermission(std::vector<std::string> voter_addresses, StatusCallback callback);

 private:
  void AskNextVoter(const Status& previous_answer);
  Result<std::string> AnswerRequest() const;

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  std::vector<std::string> remaining_addresses_;
  StatusCallback callback_;  // Set while this node has the intent.
};

}  // namespace tallydb
