#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "commit/node_context.h"
#include "commit/stoppable_executor.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

// Commit stage 3: the only writer of the log and of the Raft state file. The writes that are queued
// during one sync share the next. The end marker of one batch is synced while the next batch is.
// After an error it writes nothing more. Thread-safe.
class LogWriter {
 public:
  // `handle_written` receives the id of the last LogWrite that the synced end marker covers.
  LogWriter(NodeContext& context, Log& log, std::function<void(uint64_t)> handle_written,
            FailureHandler handle_failure);

  void EnqueueWrites(std::vector<LogWrite> writes);
  // Runs another writing `operation` between two appends, then `on_success` if it is set.
  void EnqueueOperation(absl::AnyInvocable<Status()> operation, Task on_success = nullptr);
  // Writes and syncs the end marker as a commit does, then runs `on_success`. A failure does not
  // stop reads: the log keeps the error, and returns it from the next operation.
  void EnqueueDiskProbe(Task on_success);
  bool IsProbingWithoutQueuedWrites();
  void Stop();

 private:
  // Returns whether `operation` has run and succeeded.
  bool RunOperation(StageTimer& timer, absl::FunctionRef<Status()> operation);
  void ScheduleAcknowledgement();
  void AcknowledgeSyncedWrites();
  Status WriteQueuedEntries();
  Status AppendCollectedEntries();

  NodeContext& context_;
  Log& log_;
  const std::function<void(uint64_t)> handle_written_;
  const FailureHandler handle_failure_;

  std::mutex mutex_;
  std::vector<LogWrite> queued_writes_;
  std::optional<uint64_t> synced_write_id_;  // Set while an acknowledgement is scheduled.
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_probing_ = false;  // Cleared after NodeContext::log_timer has stopped.

  // Used only on executor_.
  uint64_t last_write_id_ = 0;
  Status probe_status_;
  std::vector<LogWrite> current_writes_;
  std::vector<LogEntry> collected_entries_;
  StoppableExecutor executor_;
  StoppableExecutor end_marker_executor_;
};

}  // namespace tallydb
