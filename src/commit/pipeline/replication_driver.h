#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/adaptive_mutex.h"
#include "commit/node_context.h"
#include "commit/pipeline/applier.h"
#include "commit/pipeline/lag_tracker.h"
#include "commit/pipeline/log_writer.h"
#include "commit/stoppable_executor.h"
#include "replication/raft/raft.h"

namespace tallydb {

// Commit stage 4: runs the Raft state machine and executes its output. An entry is decided when
// Raft's commit index reaches it, which the driver passes on to the applier.
//
// Raft runs under one mutex on the thread that has the input, which saves a thread switch at each
// stage boundary. Nothing here waits for the disk, so a node with a hung disk still steps down.
// Thread-safe.
class ReplicationDriver {
 public:
  struct Dependencies {
    Engine& engine;
    LogWriter& log_writer;
    Applier& applier;
    const LargeWriteStager& stager;
    Sequencer::WakeFunction wake_preparer;
    // These two are called under the mutex, and must not block.
    std::function<void(const LogRead&)> read_log;
    std::function<void(const std::string& peer_address)> request_seed;
    std::function<void(Status)> handle_failure;  // Called without the mutex.
  };
  // Evaluated under the mutex after each input, until it returns the result of a request.
  using Condition = absl::AnyInvocable<std::optional<Status>(Raft&, MonotonicTime now)>;

  ReplicationDriver(NodeContext& context, Dependencies dependencies);

  void Start(RaftInitialState initial_state, uint64_t random_seed);
  // Steps down, makes the node unavailable and fails the pending requests. Later inputs are
  // ignored. Does not block.
  void HaltReplication();
  void Stop() { timer_executor_.Stop(); }

  // Calls `input` under the mutex and executes the resulting output. Returns false after
  // HaltReplication.
  bool HandleInput(absl::FunctionRef<void(Raft&, MonotonicTime now)> input);
  // Calls `callback`, without locks, with the result of `condition`, which can also give inputs.
  void WaitForCondition(Condition condition, StatusCallback callback);
  // As in CommitService.
  void ConfirmRound(Epoch epoch, uint64_t round, StatusCallback callback);

  // Sets the fields that come from Raft.
  void FillStatus(CommitNodeStatus& status);

 private:
  struct Request {
    Condition condition;
    StatusCallback callback;
  };
  struct Confirmation {
    uint64_t round;
    StatusCallback callback;
  };
  using Completions = std::vector<std::pair<StatusCallback, Status>>;

  void ProcessOutput(MonotonicTime now, Completions& completions);
  void EvaluateRequests(MonotonicTime now, Completions& completions);
  void UpdateRole(Completions& completions);
  void FailConfirmations(Completions& completions);
  void ExecuteOutput(RaftOutput output);
  void UpdateCommitIndex();
  void UpdateThrottle(MonotonicTime now);
  void UpdateLag(MonotonicTime now);
  void ScheduleTimer(MonotonicTime now);
  void HandleTimer(MonotonicTime deadline);
  void CheckDiskTimeout(MonotonicTime now);
  void ProbeIdleDisk(MonotonicTime now);
  bool IsDiskProbeOverdue(MonotonicTime now) const;
  bool ToleratesHungDiskProbe(MonotonicTime now);
  bool IsPipelineStalled(MonotonicTime now) const;
  void CheckEngineOverload(MonotonicTime now);
  void UpdateFitness(MonotonicTime now);
  void StartHandover(const Handover& handover);
  void ScheduleNotifications();

  NodeContext& context_;
  const Dependencies dependencies_;

  AdaptiveMutex mutex_;
  std::unique_ptr<Raft> raft_;  // Null before Start and after HaltReplication.
  // The state of Raft after the previous input.
  Epoch epoch_{};
  bool is_elected_ = false;
  bool is_member_ = true;
  bool has_diverged_ = false;
  bool has_needed_confirmation_ = false;
  bool has_lost_entries_ = false;
  Epoch followed_epoch_{};  // The last epoch whose primary was logged.
  NodeId log_donor_id_{};
  LogIndex commit_index_{};
  std::optional<LogIndex> catch_up_index_;

  bool is_disk_hung_ = false;
  bool is_writing_state_ = false;
  bool is_handing_over_ = false;
  bool was_primary_before_start_ = false;
  bool is_disk_timeout_deferred_ = false;
  bool has_overload_timed_out_ = false;
  MonotonicTime overload_start_time_ = kNoDeadline;
  MonotonicTime disk_grace_end_;  // After a pause of the process, no disk timeout starts before it.
  MonotonicTime stall_penalty_end_;
  MonotonicTime recovery_end_;  // Of NodeFitness::kRecovering.
  MonotonicTime timer_deadline_ = kNoDeadline;
  const MonotonicTime start_time_ = context_.GetTime();
  // The log has ended at idle_position_, and no disk probe has finished, since idle_start_time_.
  LogPosition idle_position_;
  MonotonicTime idle_start_time_ = start_time_;
  MonotonicTime disk_probe_start_time_ = kNoDeadline;  // Of the running or failed probe.
  MonotonicTime probe_tolerance_end_;
  LagTracker lag_tracker_{start_time_};
  LogIndex backlog_end_index_{};  // The commit index when this replica last lagged by far.
  // Of the last epoch as the primary: the end of the log at the election, and the first commit.
  LogIndex inherited_index_{};
  MonotonicTime first_commit_time_ = kNoDeadline;
  std::deque<Confirmation> confirmations_;
  std::vector<Request> requests_;
  StoppableExecutor timer_executor_;
};

}  // namespace tallydb
