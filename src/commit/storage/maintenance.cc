#include "commit/storage/maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "commit/storage/retention_holds.h"

namespace tallydb {
namespace {

// After a checkpoint is downloaded, its receiver needs time to open it and request the log.
constexpr Duration kRetentionGracePeriod = std::chrono::seconds(10);
// A very short retention must not rotate the log after each commit.
constexpr Duration kMinimumRotationAge = std::chrono::minutes(1);
// By default, the log can take a tenth of its volume.
constexpr uint64_t kLogShareDivisor = 10;
constexpr uint64_t kLowSpaceLevel0FileCount = 24;
constexpr uint64_t kLowSpaceSyncSizeBytes = 1 << 20;
// For the preallocation of a segment, and for the state files that a purge and a recovery replace.
constexpr uint64_t kMaximumLogReserveBytes = 4 << 20;
// Linux writes a file back in one burst after 30 s. A sync deletes the write-ahead file before
// that.
constexpr Duration kLargeWriteAheadFileAge = std::chrono::seconds(22);
constexpr uint64_t kLargeWriteAheadFileBytes = 32 << 20;
constexpr Duration kShortSyncDuration = std::chrono::milliseconds(20);
constexpr Duration kMaximumApplyWait = std::chrono::minutes(1);

}  // namespace

Maintenance::Maintenance(NodeContext& context, Storage& storage, Applier& applier,
                         LogWriter& log_writer, ReplicationDriver& driver,
                         const DurablePoint& durable_point, FailureHandler handle_failure)
    : context_(context),
      log_(*storage.log),
      engine_(*storage.engine),
      has_engine_(storage.has_engine),
      applier_(applier),
      log_writer_(log_writer),
      driver_(driver),
      handle_failure_(std::move(handle_failure)),
      previously_unreadable_indexes_(context.damage.GetUnreadableLogIndexes()),
      durable_index_(durable_point.position.index),
      durable_time_(context.GetTime()),
      durable_logged_bytes_(context.logged_bytes),
      executor_(context.environment.executor_factory, "maintenance") {}

void Maintenance::Start() {
  executor_.Post([this] { RunPeriodically(); });
}

void Maintenance::RunPeriodically() {
  Status status = RunOnce();
  if (!status.IsOk()) return handle_failure_(std::move(status));
  executor_.PostAfter(context_.options.maintenance_interval, [this] { RunPeriodically(); });
}

Status Maintenance::RunOnce() {
  RETURN_IF_ERROR(engine_.GetBackgroundError());
  RETURN_IF_ERROR(CheckFreeSpace());
  wide_row_reports_.ReportBacklog();
  RETURN_IF_ERROR(StoreDurablePoint(engine_.GetDurableIndex()));
  // The engine indexes advance only by these syncs, so they must not prevent one.
  const LogIndex retained_index = GetRetainedIndex();
  if (NeedsEngineSync(FindPurgeIndex(retained_index, LogIndex{UINT64_MAX}))) {
    RETURN_IF_ERROR(SyncEngine());
  } else if (NeedsBackgroundSync()) {
    RETURN_IF_ERROR(context_.options.is_log_only ? SyncEngine() : engine_.StartSync());
  }
  EngineIndexes engine_indexes;
  bool has_primary = false;
  driver_.HandleInput([&](Raft& raft, MonotonicTime) {
    raft.SetEngineDurableIndex(durable_index_);
    engine_indexes = raft.GetEngineIndexes();
    has_primary = raft.GetPrimaryId() != NodeId{};
  });
  PurgeLog(FindPurgeIndex(std::min(retained_index, engine_indexes.lowest),
                          std::min(durable_index_.load(), engine_indexes.redundant)));
  if (has_primary)
    driver_.HandleInput([](Raft& raft, MonotonicTime) { raft.MarkEngineIndexesUsed(); });
  CloseIdleLog();
  return MakeOkStatus();
}

Status Maintenance::CheckFreeSpace() {
  const uint64_t logged_bytes = context_.logged_bytes;
  ASSIGN_OR_RETURN(const DiskSpace space,
                   context_.environment.file_system.GetDiskSpace(context_.directory.GetPath()));
  available_bytes_ = space.available_bytes;
  volume_size_bytes_ = space.total_bytes;
  const EngineStatistics statistics = engine_.GetStatistics();
  const uint64_t required_bytes =
      std::max(context_.options.minimum_free_space_bytes, statistics.compaction_space_bytes);
  const bool is_low = space.available_bytes < required_bytes;
  // A deletion needs space before it releases any, and must leave enough for its compactions.
  const bool is_critical = space.available_bytes < context_.options.minimum_free_space_bytes / 4;
  // Fast commits, or a long sync on this thread, can use the space of the next flush before the
  // next check. Each logged byte is also written to the write-ahead file and by that flush.
  constexpr uint64_t kWriteCountPerLoggedByte = 3;
  const uint64_t flush_bytes =
      std::max(statistics.compaction_space_bytes, statistics.memtable_bytes);
  context_.low_space_logged_bytes =
      logged_bytes +
      (std::max(space.available_bytes, flush_bytes) - flush_bytes) / kWriteCountPerLoggedByte;
  // So can fast deletions, which continue on low space.
  const uint64_t kept_bytes =
      statistics.memtable_bytes + context_.options.minimum_free_space_bytes / 8;
  context_.sequencer.SetDeletionAllowance(static_cast<int64_t>(
      (std::max(std::min(space.available_bytes, required_bytes), kept_bytes) - kept_bytes) /
      kWriteCountPerLoggedByte));
  context_.critical_space_logged_bytes =
      logged_bytes +
      (std::max(space.available_bytes, kept_bytes) - kept_bytes) / kWriteCountPerLoggedByte;
  context_.sequencer.SetDiskSpaceLevel(is_critical ? DiskSpaceLevel::kCritical
                                       : is_low    ? DiskSpaceLevel::kLow
                                                   : DiskSpaceLevel::kSufficient);
  // The primary refuses no commit for a voter that it does not need, and the engines of the others
  // can prevent every purge.
  if (!has_engine_) {
    const uint64_t reserve_bytes =
        std::min(kMaximumLogReserveBytes, context_.options.minimum_free_space_bytes / 4);
    // With its preallocation, a segment can be twice as large as its entries.
    const uint64_t limit_bytes =
        (std::max(space.available_bytes, reserve_bytes) - reserve_bytes) / 2;
    driver_.HandleInput([&](Raft& raft, MonotonicTime) {
      raft.SetAvailableLogSpace(limit_bytes -
                                std::min(limit_bytes, context_.logged_bytes - logged_bytes));
    });
  }
  engine_.SetSpaceLow(is_low);
  if (is_low) applier_.RefreshView();
  // The margin keeps the role from moving among disks that fill at the same rate.
  const bool has_margin = space.available_bytes / 3 * 2 >= required_bytes;
  // A compaction frees its input only at its end.
  if (!has_margin) engine_.ExpediteCompactions();
  context_.disk_space_fitness = is_low       ? NodeFitness::kUnfit
                                : has_margin ? NodeFitness::kFit
                                             : NodeFitness::kMarginal;
  if (is_space_low_.exchange(is_low) != is_low) {
    spdlog::warn("{} MiB of disk space are free: commits are {}", space.available_bytes >> 20,
                 is_low ? "refused" : "accepted again");
  }
  return MakeOkStatus();
}

bool Maintenance::NeedsEngineSync(LogIndex purge_index) const {
  const LogIndex applied_index = applier_.GetAppliedIndex();
  if (applied_index <= durable_index_) return false;
  const CommitOptions& options = context_.options;
  const uint64_t undurable_bytes = context_.logged_bytes - durable_logged_bytes_;
  // Each sync adds a file to level 0, which grows as long as its compaction does not fit.
  const bool releases_space =
      is_space_low_ && (undurable_bytes >= kLowSpaceSyncSizeBytes ||
                        engine_.GetStatistics().level0_file_count < kLowSpaceLevel0FileCount);
  return purge_index > durable_index_ || releases_space ||
         applier_.GetMembershipAt(applied_index).index > durable_index_ ||
         context_.GetTime() - durable_time_ >= options.engine_sync_interval ||
         undurable_bytes >= options.engine_sync_size_bytes / 2 * 3;
}

// Nothing waits for such a sync, unless it is so slow that NeedsEngineSync becomes true.
bool Maintenance::NeedsBackgroundSync() const {
  if (applier_.GetAppliedIndex() <= durable_index_) return false;
  const uint64_t undurable_bytes = context_.logged_bytes - durable_logged_bytes_;
  const bool avoids_writeback = undurable_bytes >= kLargeWriteAheadFileBytes &&
                                context_.GetTime() - durable_time_ >= kLargeWriteAheadFileAge;
  return avoids_writeback || undurable_bytes >= context_.options.engine_sync_size_bytes;
}

Status Maintenance::SyncEngine() {
  RETURN_IF_ERROR(context_.engine_sync_timer.MeasureStep([this] { return engine_.Sync(); }));
  return StoreDurablePoint(context_.options.is_log_only ? applier_.GetAppliedIndex()
                                                        : engine_.GetDurableIndex());
}

void Maintenance::FlushMemtable(absl::AnyInvocable<void(bool is_long)> on_flushed) {
  executor_.Post([this, on_flushed = std::move(on_flushed)]() mutable {
    const MonotonicTime start_time = context_.GetTime();
    Status status = context_.engine_sync_timer.MeasureStep([this] { return engine_.Sync(); });
    if (!status.IsOk()) return handle_failure_(std::move(status));
    on_flushed(context_.GetTime() - start_time >= kShortSyncDuration);
  });
}

Status Maintenance::StoreDurablePoint(LogIndex synced_index) {
  const LogIndex applied_index = applier_.GetAppliedIndex();
  const LogIndex index = std::min(synced_index, applied_index);
  if (index > durable_index_ || applied_index == durable_index_) {
    durable_time_ = context_.GetTime();
    durable_logged_bytes_ = context_.logged_bytes;
  }
  if (index <= durable_index_) return MakeOkStatus();
  const std::optional<Epoch> epoch = log_.FindEpoch(index);
  CHECK(epoch.has_value(), "applied entry {} is not in the log", index);
  RETURN_IF_ERROR(
      context_.directory.WriteDurablePoint({{*epoch, index}, applier_.GetMembershipAt(index)}));
  durable_index_ = index;
  return MakeOkStatus();
}

std::shared_ptr<void> Maintenance::RetainLog() {
  std::shared_ptr<void> holder = std::make_shared<char>();
  const std::lock_guard lock(mutex_);
  retentions_.push_back({durable_index_, holder, context_.GetTime() + kRetentionGracePeriod});
  return holder;
}

bool Maintenance::DiscardDamagedEntry(LogIndex index) {
  if (index > durable_index_) return false;
  damaged_index_ = index;
  return true;
}

bool Maintenance::ConfirmUnreadableEntry(LogIndex index) {
  context_.damage.AddUnreadableLogIndex(index);
  return previously_unreadable_indexes_.contains(index);
}

void Maintenance::ReportFailureAfterRotation(Status read_error) {
  log_writer_.EnqueueOperation([this, error = std::move(read_error)] {
    RETURN_IF_ERROR(log_.Rotate());
    const LogIndex index = log_.GetLastPosition().index;
    const MonotonicTime deadline = context_.GetTime() + kMaximumApplyWait;
    executor_.Post([=, this] { ReportFailureAfterSync(index, deadline, error); });
    return MakeOkStatus();
  });
}

void Maintenance::ReportFailureAfterSync(LogIndex index, MonotonicTime deadline,
                                         const Status& error) {
  if (applier_.GetAppliedIndex() < index && context_.GetTime() < deadline) {
    executor_.PostAfter(context_.options.maintenance_interval,
                        [=, this] { ReportFailureAfterSync(index, deadline, error); });
    return;
  }
  const Status status = SyncEngine();
  handle_failure_(status.IsOk() ? error : status);
}

// Returns the highest index that no checkpoint, replica or retention hold needs.
LogIndex Maintenance::GetRetainedIndex() {
  if (const auto view = context_.publisher.GetReadView()) {
    const Result<LogIndex> unheld_index = FindLastUnheldIndex(*view->snapshot);
    if (unheld_index.IsOk()) last_unheld_index_ = *unheld_index;
  }
  LogIndex index = context_.options.is_log_only ? LogIndex{UINT64_MAX} : last_unheld_index_;
  driver_.HandleInput([&](Raft& raft, MonotonicTime) {
    if (context_.options.retains_log_for_absent_members)
      index = std::min(index, raft.GetRetainedIndex());
    for (const ReplicaStatus& replica : raft.GetReplicaStatuses()) {
      if (replica.is_active && !replica.needs_seed) index = std::min(index, replica.durable_index);
    }
  });
  const MonotonicTime now = context_.GetTime();
  index = std::min(index, context_.log_readers.FindLastUnheldIndex(now));
  const std::lock_guard lock(mutex_);
  for (LogRetention& retention : retentions_) {
    if (!retention.holder.expired()) retention.expiry = now + kRetentionGracePeriod;
    index = std::min(index, retention.index);
  }
  std::erase_if(retentions_, [&](const LogRetention& retention) { return retention.expiry < now; });
  return index;
}

void Maintenance::UpdateSegmentTimes(const std::vector<SegmentSummary>& segments) {
  const MonotonicTime now = context_.GetTime();
  std::map<LogIndex, MonotonicTime> times;
  for (const SegmentSummary& segment : segments) {
    const auto known = segment_times_.find(segment.last_index);
    times.emplace(segment.last_index, known == segment_times_.end() ? now : known->second);
  }
  segment_times_ = std::move(times);
}

Duration Maintenance::GetSegmentAge(const SegmentSummary& segment) const {
  const auto known = segment_times_.find(segment.last_index);
  return known == segment_times_.end() ? Duration() : context_.GetTime() - known->second;
}

// Returns the end of the last segment that can be purged once the engine is synced. It passes
// `retained_index` only if the size limit, low space or damage forces that, and never
// `limit_index`.
LogIndex Maintenance::FindPurgeIndex(LogIndex retained_index, LogIndex limit_index) {
  const std::vector<SegmentSummary> segments = log_.ListSegments();
  const LogIndex required_index =
      std::min({applier_.GetAppliedIndex(), context_.purge_limit.load(), limit_index});
  UpdateSegmentTimes(segments);
  const uint64_t size_limit_bytes = context_.options.log_retention_size_bytes != 0
                                        ? context_.options.log_retention_size_bytes
                                        : volume_size_bytes_ / kLogShareDivisor;
  uint64_t size_bytes = 0;
  for (const SegmentSummary& segment : segments) size_bytes += segment.size_bytes;

  LogIndex purge_index{};
  for (const SegmentSummary& segment : std::span(segments).first(segments.size() - 1)) {
    const bool is_expired = GetSegmentAge(segment) >= context_.options.log_retention &&
                            segment.last_index <= retained_index;
    const bool is_forced =
        size_bytes > size_limit_bytes || is_space_low_ || segment.first_index <= damaged_index_;
    if (segment.last_index > required_index || !(is_expired || is_forced)) break;
    purge_index = segment.last_index;
    size_bytes -= segment.size_bytes;
  }
  return purge_index;
}

void Maintenance::PurgeLog(LogIndex purge_index) {
  if (purge_index <= purged_index_) return;
  purged_index_ = purge_index;
  // A damaged entry must not prevent its purge.
  if (const auto entries = log_.ReadEntries(purge_index, purge_index, /*size_limit_bytes=*/1);
      entries.IsOk())
    context_.log_readers.SetPurgedChecksum(purge_index, entries->front().GetChecksum());
  driver_.HandleInput([&](Raft& raft, MonotonicTime) { raft.HandleLogPurged(purge_index); });
  log_writer_.EnqueueOperation([this, purge_index] {
    const size_t segment_count = log_.ListSegments().size();
    RETURN_IF_ERROR(log_.PurgeThrough(purge_index));
    context_.purged_segment_count += segment_count - log_.ListSegments().size();
    return MakeOkStatus();
  });
}

// Confirms the tail of an idle log, and rotates an expired or damaged open segment for its purge.
void Maintenance::CloseIdleLog() {
  const LogPosition last_position = log_.GetLastPosition();
  if (std::exchange(previous_last_position_, last_position) == last_position &&
      std::exchange(confirmed_position_, last_position) != last_position) {
    log_writer_.EnqueueOperation([this] { return log_.ConfirmTail(); });
  }
  const SegmentSummary segment = log_.ListSegments().back();
  const bool is_expired =
      GetSegmentAge(segment) >= std::max(context_.options.log_retention, kMinimumRotationAge);
  if (segment.last_index >= segment.first_index &&
      (is_expired || segment.first_index <= damaged_index_)) {
    log_writer_.EnqueueOperation([this] { return log_.Rotate(); });
  }
}

void Maintenance::FillStatus(CommitNodeStatus& status) const {
  status.engine_durable_index = durable_index_;
  status.is_disk_space_low = is_space_low_;
  status.available_disk_bytes = available_bytes_;
}

}  // namespace tallydb
