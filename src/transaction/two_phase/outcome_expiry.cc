#include "transaction/two_phase/outcome_expiry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/format_version.h"
#include "transaction/engine_reads.h"
#include "transaction/primary_state.h"
#include "transaction/two_phase/sync_points.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {
namespace {

constexpr uint8_t kUptimeFormatVersion = 1;
constexpr uint8_t kExpiryRecordFormatVersion = 1;
constexpr size_t kExpiryRecordSizeBytes = 18;
constexpr uint8_t kIndexedRecordFormatVersion = 1;
// 40,000 outcomes a second.
constexpr size_t kSweepBatchRowCount = 2000;
constexpr Duration kSweepBatchInterval = std::chrono::milliseconds(50);
// Every commit can store one of these.
constexpr Duration kCommitOutcomeBatchInterval = std::chrono::milliseconds(5);

// In the order of a sweep.
constexpr std::array kExpiringKeyspaces = {kGroupStateKeyspace, kTransactionRangeKeyspace,
                                           kCommitOutcomeKeyspace, kOutcomeExpiryKeyspace,
                                           kOutcomeKeyspace};

KeyRange MakeExpiringRange(KeyspaceId keyspace) {
  return keyspace == kGroupStateKeyspace ? MakeSyncPointRange() : MakeKeyspaceRange(keyspace);
}

bool HoldsGidOutcomes(KeyspaceId keyspace) {
  return keyspace == kOutcomeKeyspace || keyspace == kOutcomeExpiryKeyspace;
}

std::string MakeUptimeKey() { return MakeKey(kGroupStateKeyspace, "uptime"); }

std::string MakeExpiryRecordKey() { return MakeKey(kGroupStateKeyspace, "outcome_expiry"); }

// This row exists once every outcome of kOutcomeKeyspace has a row in kOutcomeExpiryKeyspace.
std::string MakeIndexedRecordKey() { return MakeKey(kGroupStateKeyspace, "outcomes_indexed"); }

// A group stores this value before its first uptime, and deletes the row with its first expired
// commit. Release 0.3.0 replaces the zeros by times instead, and release 0.2.0 has no such row.
std::string MakeEmptyExpiryRecord() {
  std::string value = {kExpiryRecordFormatVersion};
  value.resize(kExpiryRecordSizeBytes);
  return value;
}

Result<GroupUptime> ReadStoredUptime(const EngineSnapshot& snapshot) {
  std::string value;
  ASSIGN_OR_RETURN(const bool is_stored, ReadEngineRow(snapshot, MakeUptimeKey(), value));
  if (!is_stored) return GroupUptime();
  ByteReader reader(value);
  RETURN_IF_ERROR(
      CheckFormatVersion("group uptime", reader.ReadBigEndian<uint8_t>(), kUptimeFormatVersion));
  return GroupUptime(reader.ReadVarint());
}

Status StoreGroupStateRow(PrimaryState& primary, std::string_view key, std::string_view value) {
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, key, value});
  ASSIGN_OR_RETURN(const LogIndex index, primary.Sequence({.mutation_list = mutation_list}));
  return primary.WaitForPublication(index);
}

Status StoreUptimeRow(PrimaryState& primary, GroupUptime uptime) {
  std::string value = {kUptimeFormatVersion};
  AppendVarint(value, uptime.count());
  return StoreGroupStateRow(primary, MakeUptimeKey(), value);
}

// A group logs nothing unless it has a row that can expire.
Status StoreUptime(PrimaryState& primary, GroupUptime uptime) {
  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  bool has_expiring_row = false;
  for (const KeyspaceId keyspace : kExpiringKeyspaces) {
    ASSIGN_OR_RETURN(has_expiring_row, AdvanceEngineCursor(*view->snapshot->OpenCursor(
                                           MakeExpiringRange(keyspace), ScanDirection::kForward)));
    if (has_expiring_row) break;
  }
  if (!has_expiring_row) return {};
  std::string value;
  ASSIGN_OR_RETURN(const bool has_uptime, ReadEngineRow(*view->snapshot, MakeUptimeKey(), value));
  if (!has_uptime && view->group_format >= GroupFormat::kVersion3)
    RETURN_IF_ERROR(StoreGroupStateRow(primary, MakeExpiryRecordKey(), MakeEmptyExpiryRecord()));
  return StoreUptimeRow(primary, uptime);
}

}  // namespace

Result<bool> HasEveryCommitOutcome(const EngineSnapshot& snapshot) {
  std::string value;
  ASSIGN_OR_RETURN(const bool has_record, ReadEngineRow(snapshot, MakeExpiryRecordKey(), value));
  if (has_record) return value == MakeEmptyExpiryRecord();
  // A group stores its uptime before it deletes an outcome.
  ASSIGN_OR_RETURN(const bool has_uptime, ReadEngineRow(snapshot, MakeUptimeKey(), value));
  return !has_uptime;
}

Status RecordUnknownOutcomeExpiry(PrimaryState& primary) {
  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  if (view->group_format != GroupFormat::kVersion2) return {};
  ASSIGN_OR_RETURN(const bool has_every_commit, HasEveryCommitOutcome(*view->snapshot));
  if (!has_every_commit) return {};
  return StoreUptimeRow(primary, primary.ReadUptime().value_or(GroupUptime()));
}

Status GroupUptimeClock::Load(const ReadView& view, const Clock& clock) {
  clock_ = &clock;
  ASSIGN_OR_RETURN(stored_uptime_, ReadStoredUptime(*view.snapshot));
  // No outcome may have a lower uptime than an earlier sync point, or it would expire first.
  ASSIGN_OR_RETURN(const auto rows, ReadSyncPointRows(*view.snapshot, /*maximum_count=*/1));
  if (!rows.empty()) stored_uptime_ = std::max(stored_uptime_, rows.front().uptime);
  return {};
}

std::optional<GroupUptime> GroupUptimeClock::ReadUptime(GroupFormat format) {
  if (format < GroupFormat::kVersion2) return std::nullopt;
  const MonotonicTime now = clock_->GetMonotonicTime();
  MonotonicTime start_time = start_time_.load();
  if (start_time == kNoDeadline && start_time_.compare_exchange_strong(start_time, now))
    start_time = now;
  return stored_uptime_ + std::chrono::floor<GroupUptime>(std::max(now - start_time, Duration()));
}

OutcomeExpiry::OutcomeExpiry(const Clock& clock, Duration retention)
    : clock_(clock), retention_(retention) {}

Duration OutcomeExpiry::GetSweepInterval() const {
  return std::clamp<Duration>(retention_ / 8, kSweepBatchInterval, std::chrono::hours(6));
}

Duration OutcomeExpiry::GetStoreInterval() const {
  return std::min<Duration>(GetSweepInterval(), std::chrono::minutes(1));
}

Duration OutcomeExpiry::RunStep(PrimaryState* primary) {
  const Status status = primary != nullptr ? RunPrimaryStep(*primary) : Status();
  if (!status.IsOk()) spdlog::warn("cannot expire outcomes: {}", status.ToString());
  const bool is_sweeping = primary != nullptr && status.IsOk() && !next_key_.empty();
  if (!is_sweeping) return GetStoreInterval();
  return HoldsGidOutcomes(GetKeyspace(next_key_)) ? kSweepBatchInterval
                                                  : kCommitOutcomeBatchInterval;
}

Status OutcomeExpiry::RunPrimaryStep(PrimaryState& primary) {
  const std::optional<GroupUptime> uptime = primary.ReadUptime();
  if (!uptime) return {};
  const MonotonicTime now = clock_.GetMonotonicTime();
  if (now >= store_time_) {
    store_time_ = now + GetStoreInterval();
    RETURN_IF_ERROR(StoreUptime(primary, *uptime));
  }
  const GroupFormat previous_format =
      std::exchange(format_, primary.commit_service.GetGroupFormat());
  if (next_key_.empty() && now < sweep_time_) return {};
  if (std::exchange(sweep_epoch_, primary.epoch) != primary.epoch || next_key_.empty()) {
    next_key_ = MakeExpiringRange(kExpiringKeyspaces.front()).begin;
    sweep_uptime_ = *uptime;
    // A decision that has read the former format can be sequenced after the finalization.
    may_have_unindexed_outcome_ = previous_format < GroupFormat::kVersion4;
  }
  sweep_time_ = now + GetSweepInterval();
  Status status = DeleteExpiredOutcomes(primary);
  if (!status.IsOk()) next_key_.clear();
  return status;
}

// Covers one batch of rows, from next_key_.
Status OutcomeExpiry::DeleteExpiredOutcomes(PrimaryState& primary) {
  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  const KeyspaceId keyspace = GetKeyspace(next_key_);
  KeyRange range = MakeExpiringRange(keyspace);
  range.begin = std::exchange(next_key_, {});
  if (keyspace == kOutcomeKeyspace) {
    std::string value;
    ASSIGN_OR_RETURN(const bool are_all_indexed,
                     ReadEngineRow(*view->snapshot, MakeIndexedRecordKey(), value));
    if (are_all_indexed) return {};
  }
  const auto cursor = view->snapshot->OpenCursor(std::move(range), ScanDirection::kForward);
  std::string mutation_list;
  bool deletes_gid_commit = false;
  size_t row_count = 0;
  for (; next_key_.empty(); ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
    if (!has_row) break;
    ASSIGN_OR_RETURN(const auto outcome, DecodeOutcomeRow(cursor->GetKey(), cursor->GetValue()));
    if (row_count == kSweepBatchRowCount) {
      next_key_ = cursor->GetKey();
    } else if (outcome.is_indexed) {
      continue;  // It is deleted with its row of kOutcomeExpiryKeyspace.
    } else if (HoldsGidOutcomes(keyspace) && sweep_uptime_ - outcome.uptime > retention_ &&
               outcome.decided_at > clock_.GetWallTime()) {
      // After a backward clock step, a gid stays known until the time of its decision.
      may_have_unindexed_outcome_ |= keyspace == kOutcomeKeyspace;
    } else if (sweep_uptime_ - outcome.uptime > retention_) {
      deletes_gid_commit |= HoldsGidOutcomes(keyspace) && outcome.decision == Decision::kCommit;
      AppendMutation(mutation_list, {MutationType::kDelete, cursor->GetKey()});
      if (keyspace == kOutcomeExpiryKeyspace)
        AppendMutation(mutation_list,
                       {MutationType::kDelete, MakeExpiringOutcomeKey(cursor->GetKey())});
    } else if (keyspace == kCommitOutcomeKeyspace || keyspace == kOutcomeExpiryKeyspace) {
      break;  // These keys ascend with time, so the later rows can wait for another sweep.
    } else if (keyspace == kOutcomeKeyspace) {
      may_have_unindexed_outcome_ = true;
    }
  }
  if (next_key_.empty() && keyspace != kExpiringKeyspaces.back()) {
    next_key_ =
        MakeExpiringRange(*std::next(std::ranges::find(kExpiringKeyspaces, keyspace))).begin;
  }
  if (next_key_.empty() && row_count > 0 && !may_have_unindexed_outcome_) {
    AppendMutation(mutation_list, {MutationType::kPut, MakeIndexedRecordKey(),
                                   std::string{kIndexedRecordFormatVersion}});
  }
  if (mutation_list.empty()) return {};
  if (deletes_gid_commit)
    AppendMutation(mutation_list, {MutationType::kDelete, MakeExpiryRecordKey()});
  // Nothing rewrites an outcome while it exists, so the deletion needs no lock, provided that the
  // next batch sees it.
  ASSIGN_OR_RETURN(const LogIndex index, primary.Sequence({.mutation_list = mutation_list}));
  return primary.WaitForPublication(index);
}

}  // namespace tallydb
