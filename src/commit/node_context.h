#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "commit/commit_options.h"
#include "commit/node_status.h"
#include "commit/pipeline/epoch_prober.h"
#include "commit/pipeline/publisher.h"
#include "commit/pipeline/sequencer.h"
#include "commit/storage/damage_registry.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/log_reader_state.h"
#include "log/log.h"
#include "replication/raft/node_load.h"

namespace tallydb {

// Times the executions of one step that uses the disk, one at a time. Thread-safe.
class StageTimer {
 public:
  explicit StageTimer(const Clock& clock) : clock_(clock) {}

  void Start() { start_time_ = clock_.GetMonotonicTime(); }
  // Does nothing without a running execution.
  void Stop() {
    const MonotonicTime start_time = start_time_.exchange(kNoDeadline);
    if (start_time == kNoDeadline) return;
    const std::lock_guard lock(mutex_);
    last_duration_ = clock_.GetMonotonicTime() - start_time;
    timing_.Add(last_duration_);
  }
  Status MeasureStep(const auto& step) {
    Start();
    Status status = step();
    Stop();
    return status;
  }

  bool IsRunningSince(MonotonicTime time) const { return start_time_.load() <= time; }
  Duration GetLastDuration() const {
    const std::lock_guard lock(mutex_);
    return last_duration_;
  }
  StageTiming GetTiming() const {
    const std::lock_guard lock(mutex_);
    return timing_;
  }

 private:
  const Clock& clock_;
  std::atomic<MonotonicTime> start_time_ = kNoDeadline;
  mutable std::mutex mutex_;
  StageTiming timing_;
  Duration last_duration_{};
};

// The parts of a node that outlive a reopen of its storage.
struct NodeContext {
  NodeContext(CommitOptions node_options, const CommitEnvironment& node_environment)
      : options(std::move(node_options)), environment(node_environment) {}

  Duration GetLastLogWriteDuration() const {
    return log_timer.GetLastDuration() + end_marker_timer.GetLastDuration();
  }

  // Returns the number of workers or engine branches that share `mutation_count` writes.
  size_t GetPartCount(size_t mutation_count) const {
    return std::clamp<size_t>(mutation_count / options.mutations_per_worker, 1,
                              options.apply_worker_count);
  }
  MonotonicTime GetTime() const { return environment.clock.GetMonotonicTime(); }

  const CommitOptions options;
  const CommitEnvironment environment;
  const DataDirectory directory{environment.file_system, options.data_directory};
  NodeId node_id{};

  DamageRegistry damage;
  std::atomic<bool> is_rebuilding = false;   // As in CommitNodeStatus.
  std::optional<Confirmation> confirmation;  // From the last pipeline that has stopped.
  Publisher publisher{environment.clock};
  Sequencer sequencer{options, environment.clock, publisher};
  std::atomic<LogIndex> purge_limit = options.initial_purge_limit;
  LogReaderState log_readers;
  std::atomic<NodeFitness> disk_space_fitness = NodeFitness::kFit;
  std::atomic<bool> is_service_blocked = false;
  std::mutex load_mutex;
  NodeLoad load;  // Under load_mutex.
  std::atomic<MonotonicTime> delay_measurement_end = MonotonicTime::min();
  // Under the driver's mutex. Cleared before each evaluation of its requests, which can set it.
  bool is_switchover_draining = false;
  std::atomic<bool> is_shutting_down = false;
  std::atomic<uint64_t> next_round = 1;  // As in CommitService.
  std::atomic<uint64_t> confirmed_round = 0;
  const std::shared_ptr<EpochProber> epoch_prober = std::make_shared<EpochProber>();

  StageTimer prepare_timer{environment.clock};
  StageTimer log_timer{environment.clock};
  StageTimer end_marker_timer{environment.clock};
  StageTimer apply_timer{environment.clock};
  StageTimer engine_sync_timer{environment.clock};
  std::atomic<uint64_t> logged_bytes = 0;
  // From this value of logged_bytes on, space counts as low until it is measured again.
  std::atomic<uint64_t> low_space_logged_bytes = UINT64_MAX;
  // The same for DiskSpaceLevel::kCritical, at which a replica makes the primary refuse deletions.
  std::atomic<uint64_t> critical_space_logged_bytes = UINT64_MAX;
  std::atomic<uint64_t> applied_mutation_count = 0;
  std::atomic<uint64_t> purged_segment_count = 0;
  std::atomic<uint64_t> handover_count = 0;
  std::atomic<uint64_t> confirmation_wait_count = 0;
};

struct Storage {
  std::unique_ptr<Log> log;
  std::unique_ptr<Engine> engine;
  bool has_engine = true;  // Otherwise `engine` is a CreateNullEngine.
};

// Stops the pipeline after an error of the log, the engine or a state file. Called without locks.
using FailureHandler = std::function<void(Status)>;

}  // namespace tallydb
