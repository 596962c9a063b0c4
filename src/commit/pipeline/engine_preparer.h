#pragma once

#include <functional>
#include <memory>

#include "commit/node_context.h"
#include "commit/pipeline/mutation_batch.h"
#include "commit/pipeline/prepared_groups.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

// Commit stage 2: takes each entry from the sequencer, prepares it in the engine, and only then
// passes it on to be logged. A large group is split by key range into several engine transactions
// (branches), which stage 5 commits in parallel.
class EnginePreparer {
 public:
  EnginePreparer(NodeContext& context, Engine& engine, PreparedGroups& prepared_groups,
                 std::function<void(LogEntry)> append_entry, FailureHandler handle_failure);

  // For Sequencer::StartEpoch. It can be called after this object is destroyed.
  const Sequencer::WakeFunction& GetWakeFunction() const { return wake_function_; }
  void Stop() { executor_->Stop(); }

 private:
  void PrepareNextEntry();
  Status PrepareEntry(const LogEntry& entry);

  NodeContext& context_;
  Engine& engine_;
  PreparedGroups& prepared_groups_;
  const std::function<void(LogEntry)> append_entry_;
  const FailureHandler handle_failure_;
  MutationBatch batch_;
  const std::shared_ptr<StoppableExecutor> executor_;
  const Sequencer::WakeFunction wake_function_;
};

}  // namespace tallydb
