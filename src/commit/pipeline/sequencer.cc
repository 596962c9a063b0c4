#include "commit/pipeline/sequencer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "commit/large_write/chunk_codec.h"

namespace tallydb {
namespace {

// A group of this size accepts no further record.
constexpr size_t kFullGroupSizeBytes = size_t{1} << 20;
constexpr size_t kMaximumRecordSizeBytes = LogEntry::kMaximumPayloadSizeBytes / 2;
// When a later stage is the bottleneck, this limit makes the groups grow instead of their number.
constexpr size_t kMaximumInFlightEntryCount = 8;
// A group with more commits stays open longer than CommitOptions::group_delay. Each group costs
// every node two syncs and several wakeups (journal/decisions/latency-tail.md).
constexpr double kCommitCountPerDelay = 13;
constexpr double kMinimumIntervalToDelayRatio = 12;
constexpr double kMaximumDelayFactor = 3;
// With little free space, a record that drops keyspaces can also put users' rows, for a trigger's
// audit table. These limit their size in one record, and in all records together.
constexpr uint64_t kPutBytesPerDropRecord = 64 << 10;
constexpr uint64_t kPutBytesPerDroppedKeyspace = 4 << 10;
constexpr uint64_t kMinimumTotalPutBytes = 1 << 20;
constexpr uint64_t kTotalPutBytesDivisor = 32;  // Of CommitOptions::minimum_free_space_bytes.

// Returns the bytes of `mutation_list` that count toward these limits, or nullopt for a refusal.
// Statements that release space can commit other records first: TRUNCATE advances the counter of
// identifiers, and DROP INDEX CONCURRENTLY and DETACH PARTITION change the catalog.
std::optional<uint64_t> MeasureAllowedPuts(std::string_view mutation_list, DiskSpaceLevel level) {
  uint64_t drop_count = 0;
  uint64_t put_bytes = 0;
  bool has_deletion = false;
  bool changes_catalog = false;
  bool has_only_counters = !mutation_list.empty();
  bool has_only_group_state = !mutation_list.empty();
  // Slots must advance or be invalidated to release space, and a large DELETE puts change segments.
  bool has_only_publication_rows = !mutation_list.empty();
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    const KeyspaceId keyspace = GetKeyspace(mutation->key);
    changes_catalog |= keyspace == kCatalogKeyspace;
    has_only_counters &= keyspace == kCounterKeyspace;
    has_only_group_state &= keyspace == kGroupStateKeyspace;
    has_only_publication_rows &=
        keyspace == kLogConsumerKeyspace || keyspace == kChangeHistoryKeyspace ||
        (keyspace == kChangeSegmentKeyspace &&
         (mutation->type != MutationType::kPut || level < DiskSpaceLevel::kCritical));
    drop_count += mutation->type == MutationType::kDropKeyspace ? 1 : 0;
    if (keyspace < kFirstUserKeyspace) continue;
    has_deletion |= mutation->type != MutationType::kPut;
    if (mutation->type == MutationType::kPut)
      put_bytes += mutation->key.size() + mutation->value.size();
  }
  // A node can purge its log only after it has registered a new archive.
  if (has_only_group_state) return mutation_list.size();
  const bool is_deletion = (has_deletion || changes_catalog) && put_bytes == 0;
  const bool is_allowed = drop_count > 0 ? put_bytes <= kPutBytesPerDropRecord +
                                                            drop_count * kPutBytesPerDroppedKeyspace
                                         : has_only_counters || has_only_publication_rows ||
                                               (is_deletion && level < DiskSpaceLevel::kCritical);
  return is_allowed ? std::optional(put_bytes) : std::nullopt;
}

// With little free space, decisions must still succeed (a coordinator abandons the branch
// otherwise), and so must the records that release space.
std::optional<uint64_t> MeasureAllowedPuts(const GroupRecord& record, DiskSpaceLevel level) {
  if (record.type == GroupRecordType::kPrepare) return std::nullopt;
  // The commit of a large write needs no further space, and releases its chunks.
  const bool has_rows = record.type == GroupRecordType::kLargeWriteChunk ||
                        (record.type == GroupRecordType::kCommit && !record.large_write_id);
  if (!has_rows) return 0;
  std::string buffer;
  const Result<std::string_view> mutation_list = DecodeChunk(record.mutation_list, buffer);
  return mutation_list.IsOk() ? MeasureAllowedPuts(*mutation_list, level) : std::nullopt;
}

}  // namespace

void Sequencer::StartEpoch(LogPosition first_position, WakeFunction wake_consumer) {
  const MonotonicTime now = clock_.GetMonotonicTime();
  std::unique_lock lock(mutex_);
  CHECK(epoch_ == Epoch{}, "epoch {} was not stopped", epoch_);
  epoch_ = first_position.epoch;
  last_index_ = first_position.index - 1;
  wake_consumer_ = std::move(wake_consumer);
  OpenEntry(EntryType::kNoOp, now);
  FinishUpdate(lock, now);
}

void Sequencer::StopEpoch() {
  const std::lock_guard lock(mutex_);
  epoch_ = Epoch{};
  is_paused_ = false;
  is_consumer_awake_ = false;
  wake_consumer_ = nullptr;
  pending_entries_.clear();
  in_flight_entries_.clear();
  unpublished_size_bytes_ = 0;
  publisher_.SetThrottleReason(ThrottleReason::kUnpublishedBytes, false);
}

LogIndex Sequencer::SetPaused(Epoch epoch, bool is_paused) {
  const std::lock_guard lock(mutex_);
  if (epoch == epoch_) is_paused_ = is_paused;
  return last_index_;
}

LogIndex Sequencer::GetLastIndex() const {
  const std::lock_guard lock(mutex_);
  return last_index_;
}

void Sequencer::SetReplicaDiskSpaceLevel(DiskSpaceLevel level) {
  if (level == replica_disk_space_level_) return;
  if (replica_disk_space_level_.exchange(level) == DiskSpaceLevel::kSufficient)
    spdlog::warn("a replica that the majority needs is low on disk space: commits are refused");
}

Status Sequencer::CheckRecord(Epoch epoch, const GroupRecord& record) const {
  if (epoch != epoch_ || epoch == Epoch{}) return MakeNotPrimaryError(epoch);
  // A switchover can be refused, and then no later epoch discards the chunks of an aborted write.
  if (is_paused_ && record.type != GroupRecordType::kLargeWriteAbort) {
    return MakeError(StatusCode::kConnectionFailure,
                     "the primary of epoch {} is switching over to another node", epoch);
  }
  // The change list of a decision has passed this check inside its prepare record.
  const size_t size_bytes =
      record.mutation_list.size() +
      (record.type == GroupRecordType::kCommit ? record.change_list.size() : 0);
  if (size_bytes > kMaximumRecordSizeBytes) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "log record of {} bytes exceeds the limit of {} bytes", size_bytes,
                     kMaximumRecordSizeBytes);
  }
  return MakeOkStatus();
}

Status Sequencer::ReserveDiskSpace(const GroupRecord& record) {
  DiskSpaceLevel own_level = disk_space_level_;
  if (own_level == DiskSpaceLevel::kLow && deletion_allowance_bytes_ <= 0)
    own_level = DiskSpaceLevel::kCritical;
  const DiskSpaceLevel level = std::max(own_level, replica_disk_space_level_.load());
  if (level == DiskSpaceLevel::kSufficient) {
    low_space_put_bytes_ = 0;
    return MakeOkStatus();
  }
  const uint64_t limit_bytes =
      std::max(kMinimumTotalPutBytes, options_.minimum_free_space_bytes / kTotalPutBytesDivisor);
  if (const std::optional<uint64_t> put_bytes = MeasureAllowedPuts(record, level);
      put_bytes && low_space_put_bytes_ + *put_bytes <= limit_bytes) {
    low_space_put_bytes_ += *put_bytes;
    deletion_allowance_bytes_ -= std::ssize(record.mutation_list);
    return MakeOkStatus();
  }
  return MakeError(StatusCode::kDiskFull,
                   "cannot commit: the data directory{} has less than {} MiB of free space, or too "
                   "little for its next compaction",
                   own_level == level ? "" : " of a replica that the majority needs",
                   options_.minimum_free_space_bytes >> 20)
      .WithHint(
          "Commits resume by themselves when space is available. DELETE, TRUNCATE and DROP TABLE "
          "release space, if their transaction and its triggers write no other rows.");
}

Result<LogIndex> Sequencer::SequenceRecord(Epoch epoch, const GroupRecord& record,
                                           const std::function<void()>* sequenced_callback,
                                           Duration commit_interval,
                                           uint64_t segment_change_count) {
  const bool needs_own_entry =
      record.BypassesEnginePrepare() || record.type == GroupRecordType::kComparisonPoint;
  const MonotonicTime now = clock_.GetMonotonicTime();
  std::unique_lock lock(mutex_);
  RETURN_IF_ERROR(CheckRecord(epoch, record));
  RETURN_IF_ERROR(ReserveDiskSpace(record));

  for (uint64_t count = segment_change_count; count > kSegmentPositionsPerEntry;
       count -= kSegmentPositionsPerEntry) {
    std::string& buffer = OpenEntry(EntryType::kCommitGroup, now).buffer;
    AppendGroupHeader(buffer);
    unpublished_size_bytes_ += buffer.size() - LogEntry::kHeaderSizeBytes;
  }
  const bool joins_open_group = !needs_own_entry && segment_change_count == 0 &&
                                !pending_entries_.empty() &&
                                pending_entries_.back().accepts_records;
  PendingEntry& group =
      joins_open_group ? pending_entries_.back() : OpenEntry(EntryType::kCommitGroup, now);
  const size_t old_size_bytes = group.buffer.size();
  if (!joins_open_group) AppendGroupHeader(group.buffer);
  AppendSequencedRecord(group.buffer, record, group.index);
  group.accepts_records = !needs_own_entry && group.buffer.size() < kFullGroupSizeBytes;
  unpublished_size_bytes_ += group.buffer.size() - old_size_bytes;
  if (commit_interval > Duration::zero()) {
    ++group.commit_count;
    group.commit_rate_sum += options_.group_delay / std::chrono::duration<double>(commit_interval);
  }
  ++record_count_;
  if (sequenced_callback != nullptr) (*sequenced_callback)();

  const LogIndex index = group.index;
  FinishUpdate(lock, now);
  return index;
}

void Sequencer::SequenceMembership(Epoch epoch, const Membership& membership) {
  const std::string payload = EncodeMembership(membership);
  const MonotonicTime now = clock_.GetMonotonicTime();
  std::unique_lock lock(mutex_);
  if (epoch != epoch_) return;
  OpenEntry(EntryType::kMembership, now).buffer += payload;
  unpublished_size_bytes_ += payload.size();
  FinishUpdate(lock, now);
}

void Sequencer::ExpediteEntry(LogIndex index) {
  std::unique_lock lock(mutex_);
  if (pending_entries_.empty() || pending_entries_.back().index != index) return;
  if (!std::exchange(pending_entries_.back().is_expedited, true))
    FinishUpdate(lock, clock_.GetMonotonicTime());
}

Sequencer::PendingEntry& Sequencer::OpenEntry(EntryType type, MonotonicTime now) {
  if (!pending_entries_.empty()) pending_entries_.back().accepts_records = false;
  std::string buffer;
  // Entries stay in caches that count their size, so the unused capacity must be small.
  buffer.reserve(previous_size_bytes_ + previous_size_bytes_ / 4);
  buffer.resize(LogEntry::kHeaderSizeBytes);
  return pending_entries_.emplace_back(PendingEntry{++last_index_, type, std::move(buffer), now});
}

bool Sequencer::IsEntryReady(MonotonicTime now) const {
  if (pending_entries_.empty() || in_flight_entries_.size() >= kMaximumInFlightEntryCount) {
    return false;
  }
  // No timer is needed: the publication of an in-flight entry evaluates this again.
  const PendingEntry& entry = pending_entries_.front();
  return in_flight_entries_.empty() || !entry.accepts_records ||
         (entry.is_expedited && synced_index_ + 1 == entry.index) ||
         now - entry.open_time >= GetGroupDelay(entry);
}

Duration Sequencer::GetGroupDelay(const PendingEntry& entry) const {
  if (entry.commit_rate_sum == 0) return options_.group_delay;
  const auto commit_count = static_cast<double>(entry.commit_count);
  // At r commits per group_delay, this factor is reached at r / kCommitCountPerDelay.
  const double load_factor = std::sqrt(commit_count / kCommitCountPerDelay);
  // A client that commits again soon would lose throughput. The mean is harmonic.
  const double interval_factor =
      commit_count / entry.commit_rate_sum / kMinimumIntervalToDelayRatio;
  const double factor =
      std::clamp(std::min(load_factor, interval_factor), 1.0, kMaximumDelayFactor);
  return std::chrono::duration_cast<Duration>(options_.group_delay * factor);
}

void Sequencer::FinishUpdate(std::unique_lock<AdaptiveMutex>& lock, MonotonicTime now) {
  publisher_.SetThrottleReason(ThrottleReason::kUnpublishedBytes,
                               unpublished_size_bytes_ > options_.log_cache_size_bytes / 2);
  if (is_consumer_awake_ || !IsEntryReady(now)) return lock.unlock();
  is_consumer_awake_ = true;
  const WakeFunction wake_consumer = wake_consumer_;
  lock.unlock();
  (*wake_consumer)();
}

std::optional<LogEntry> Sequencer::TakeEntry() {
  std::unique_lock lock(mutex_);
  const MonotonicTime now = clock_.GetMonotonicTime();
  if (!IsEntryReady(now)) {
    is_consumer_awake_ = false;
    return std::nullopt;
  }
  PendingEntry entry = std::move(pending_entries_.front());
  pending_entries_.pop_front();
  const LogPosition position{epoch_, entry.index};
  previous_size_bytes_ = std::min(entry.buffer.size(), kFullGroupSizeBytes / 16);
  in_flight_entries_.push_back({entry.index, entry.buffer.size() - LogEntry::kHeaderSizeBytes,
                                entry.open_time, GetAdmissionTime(entry)});
  lock.unlock();
  return LogEntry::CreateFromBuffer(position, entry.type, clock_.GetWallTime(),
                                    std::move(entry.buffer));
}

void Sequencer::FinishEntry() {
  std::unique_lock lock(mutex_);
  is_consumer_awake_ = false;
  FinishUpdate(lock, clock_.GetMonotonicTime());
}

void Sequencer::HandleLogSync(LogPosition position) {
  std::unique_lock lock(mutex_);
  if (position.epoch != epoch_) return;
  synced_index_ = position.index;
  FinishUpdate(lock, clock_.GetMonotonicTime());
}

void Sequencer::HandlePublication(LogPosition position) {
  std::unique_lock lock(mutex_);
  const MonotonicTime now = clock_.GetMonotonicTime();
  if (position.epoch != epoch_) {
    // The entries of this epoch queue behind those of earlier epochs.
    queue_advance_time_ = now;
    for (auto& entry : in_flight_entries_) entry.admission_time = now;
    return;
  }
  while (!in_flight_entries_.empty() && in_flight_entries_.front().index <= position.index) {
    if (in_flight_entries_.size() == kMaximumInFlightEntryCount) queue_advance_time_ = now;
    unpublished_size_bytes_ -= in_flight_entries_.front().size_bytes;
    group_timing_.Add(now - in_flight_entries_.front().open_time);
    in_flight_entries_.pop_front();
  }
  FinishUpdate(lock, now);
}

bool Sequencer::IsStalledSince(MonotonicTime time) const {
  const std::lock_guard lock(mutex_);
  if (!in_flight_entries_.empty()) return in_flight_entries_.front().open_time <= time;
  return !pending_entries_.empty() && pending_entries_.front().open_time <= time;
}

bool Sequencer::HasEntryAdmittedBefore(MonotonicTime time) const {
  const std::lock_guard lock(mutex_);
  if (!in_flight_entries_.empty()) return in_flight_entries_.front().admission_time <= time;
  return !pending_entries_.empty() && GetAdmissionTime(pending_entries_.front()) <= time;
}

MonotonicTime Sequencer::GetAdmissionTime(const PendingEntry& entry) const {
  return std::max(entry.open_time, queue_advance_time_);
}

void Sequencer::FillStatistics(CommitStatistics& statistics) const {
  const std::lock_guard lock(mutex_);
  statistics.sequenced_record_count = record_count_;
  statistics.commit_group_count = group_timing_.count;
  statistics.commit_group = group_timing_;
}

}  // namespace tallydb
