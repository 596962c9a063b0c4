#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "commit/pipeline/pipeline.h"

namespace tallydb {

// Extends the log of the retained copy by the entries of the other voters, and then by those of the
// node's new log. The node can then return to its former engine without the loss of an entry that
// it has acknowledged. Also answers the requests of other voters. Call it only on the executor.
class RetainedLogExtender {
 public:
  // Receives the index up to which the retained log is known to hold the committed entries.
  using Callback = std::function<void(const Result<LogIndex>& verified_index)>;

  RetainedLogExtender(NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
                      std::function<std::shared_ptr<Pipeline>()> get_pipeline);
  ~RetainedLogExtender();

  bool IsRunning() const { return callback_ != nullptr; }
  // Copies the committed entries while the node runs. Requires group format 5 and !IsRunning.
  void Start(std::vector<std::string> voter_addresses, Callback callback);
  // Closes the retained log. Must precede any change of the retained copy or of the pipeline.
  void Cancel();
  // Makes the retained log end exactly as `stopped_log` does.
  Status CopyRemainingEntries(const Log& stopped_log, LogIndex verified_index);

 private:
  Status OpenRetainedLog();
  Status CopyNextEntries();
  Status HandleResponse(const Result<std::string>& response);
  Status CopyOwnEntries(const Log& log, LogIndex last_index);
  Status MergeEntries(const std::vector<LogEntry>& entries);
  void ScheduleNextStep(const Status& status);
  void Finish(const Result<LogIndex>& result);
  Result<std::string> AnswerRequest(const std::string& request) const;

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  const std::function<std::shared_ptr<Pipeline>()> get_pipeline_;

  uint64_t attempt_number_ = 0;
  Callback callback_;
  std::vector<std::string> remaining_addresses_;  // The last one is asked next.
  std::unique_ptr<Log> retained_log_;
  LogIndex verified_index_{};
};

}  // namespace tallydb
