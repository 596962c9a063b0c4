#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "commit/node_context.h"
#include "commit/pipeline/applier.h"
#include "commit/pipeline/log_writer.h"
#include "commit/pipeline/replication_driver.h"
#include "commit/stoppable_executor.h"
#include "commit/storage/wide_row_reports.h"

namespace tallydb {

// The periodic work off the commit path: advances engine_durable_index, purges the log and watches
// the free space. Thread-safe.
class Maintenance {
 public:
  Maintenance(NodeContext& context, Storage& storage, Applier& applier, LogWriter& log_writer,
              ReplicationDriver& driver, const DurablePoint& durable_point,
              FailureHandler handle_failure);

  void Start();
  void Stop() { executor_.Stop(); }
  // Makes every applied entry durable in the engine. Blocks. Call after Stop.
  Status SyncEngine();
  // Syncs the engine, then calls `on_flushed`. After a long sync, the memtable need not be empty.
  void FlushMemtable(absl::AnyInvocable<void(bool is_long)> on_flushed);

  // Keeps the entries after the current engine_durable_index, within the size limit of the log, as
  // long as the result lives and for a grace period afterwards.
  std::shared_ptr<void> RetainLog();
  // Has the segment of the unreadable entry at `index` purged, so that replicas are seeded instead.
  // Returns false if recovery still needs that entry.
  bool DiscardDamagedEntry(LogIndex index);
  // Records a read error at `index`. Returns true if it proves damage: the same entry was
  // unreadable before the last recovery, whose success rules out a failure of the whole disk.
  bool ConfirmUnreadableEntry(LogIndex index);
  // Rotates the log and syncs the engine, so that a recovery reads none of the current segments.
  // Then passes `read_error` to the failure handler.
  void ReportFailureAfterRotation(Status read_error);

  WideRowReports& GetWideRowReports() { return wide_row_reports_; }
  // Sets the fields about engine_durable_index and the free space.
  void FillStatus(CommitNodeStatus& status) const;

 private:
  struct LogRetention {
    LogIndex index;
    std::weak_ptr<void> holder;
    MonotonicTime expiry;
  };

  void RunPeriodically();
  // Syncs the engine once `index` is applied, or at `deadline`, and then reports `error`.
  void ReportFailureAfterSync(LogIndex index, MonotonicTime deadline, const Status& error);
  Status RunOnce();
  Status CheckFreeSpace();
  bool NeedsEngineSync(LogIndex purge_index) const;
  bool NeedsBackgroundSync() const;
  Status StoreDurablePoint(LogIndex synced_index);
  LogIndex GetRetainedIndex();
  void UpdateSegmentTimes(const std::vector<SegmentSummary>& segments);
  Duration GetSegmentAge(const SegmentSummary& segment) const;
  LogIndex FindPurgeIndex(LogIndex retained_index, LogIndex limit_index);
  void PurgeLog(LogIndex purge_index);
  void CloseIdleLog();

  NodeContext& context_;
  Log& log_;
  Engine& engine_;
  const bool has_engine_;
  Applier& applier_;
  LogWriter& log_writer_;
  ReplicationDriver& driver_;
  const FailureHandler handle_failure_;
  WideRowReports wide_row_reports_{context_, engine_, driver_};
  const std::set<LogIndex> previously_unreadable_indexes_;
  std::atomic<LogIndex> durable_index_;
  std::atomic<LogIndex> damaged_index_{};
  std::atomic<uint64_t> available_bytes_ = 0;
  std::atomic<bool> is_space_low_ = false;

  std::mutex mutex_;
  std::vector<LogRetention> retentions_;

  // Used only on the executor.
  MonotonicTime durable_time_;         // When no applied entry was last known to be undurable.
  uint64_t durable_logged_bytes_ = 0;  // NodeContext::logged_bytes at that time.
  uint64_t volume_size_bytes_ = 0;
  // By last index: when this object first saw the segment end there. Entry times can step.
  std::map<LogIndex, MonotonicTime> segment_times_;
  LogIndex purged_index_{};
  LogIndex last_unheld_index_{};  // The last successful result of FindLastUnheldIndex.
  LogPosition previous_last_position_;
  LogPosition confirmed_position_;
  StoppableExecutor executor_;
};

}  // namespace tallydb
