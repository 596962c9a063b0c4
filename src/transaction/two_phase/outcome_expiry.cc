#include "transaction/two_phase/outcome_expiry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/format_version.h"
#include "transaction/engine_reads.h"
#include "transaction/primary_state.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {
namespace {

constexpr uint8_t kUptimeFormatVersion = 1;
constexpr uint8_t kExpiryRecordFormatVersion = 1;
constexpr uint8_t kPrepareUptimesFormatVersion = 1;
// 40,000 outcomes a second: seven days of 2,000 decisions a second take nine hours to sweep.
constexpr size_t kSweepBatchRowCount = 2000;
constexpr Duration kSweepBatchInterval = std::chrono::milliseconds(50);
// Every commit can store one of these.
constexpr Duration kCommitOutcomeBatchInterval = std::chrono::milliseconds(5);

constexpr Duration kMaximumClockMargin = std::chrono::hours(1);

// In the order of a sweep.
constexpr std::array kExpiringKeyspaces = {kTransactionRangeKeyspace, kCommitOutcomeKeyspace,
                                           kOutcomeKeyspace};

std::string MakeUptimeKey() { return MakeKey(kGroupStateKeyspace, "uptime"); }

std::string MakeExpiryRecordKey() { return MakeKey(kGroupStateKeyspace, "outcome_expiry"); }

std::string MakePrepareUptimesKey() { return MakeKey(kGroupStateKeyspace, "prepare_uptimes"); }

Result<GroupUptime> ReadStoredUptime(const EngineSnapshot& snapshot) {
  std::string value;
  ASSIGN_OR_RETURN(const bool is_stored, ReadEngineRow(snapshot, MakeUptimeKey(), value));
  if (!is_stored) return GroupUptime();
  ByteReader reader(value);
  RETURN_IF_ERROR(
      CheckFormatVersion("group uptime", reader.ReadBigEndian<uint8_t>(), kUptimeFormatVersion));
  return GroupUptime(reader.ReadVarint());
}

// The first uptime that was stored while each open prepare existed, by its prepared_at.
using PrepareUptimes = std::map<WallTime, GroupUptime>;

Result<PrepareUptimes> ReadPrepareUptimes(const EngineSnapshot& snapshot) {
  std::string value;
  PrepareUptimes uptimes;
  ASSIGN_OR_RETURN(const bool is_stored, ReadEngineRow(snapshot, MakePrepareUptimesKey(), value));
  if (!is_stored) return uptimes;
  ByteReader reader(value);
  RETURN_IF_ERROR(CheckFormatVersion("prepare uptimes", reader.ReadBigEndian<uint8_t>(),
                                     kPrepareUptimesFormatVersion));
  while (!reader.IsAtEnd() && !reader.HasFailed()) {
    const WallTime prepared_at{WallTime::duration(reader.ReadBigEndian<int64_t>())};
    uptimes[prepared_at] = GroupUptime(reader.ReadVarint());
  }
  if (!reader.HasFailed()) return uptimes;
  return MakeError(StatusCode::kDataCorrupted, "the prepare uptimes are truncated at {} bytes",
                   value.size());
}

Status StorePrepareUptimes(PrimaryState& primary, const EngineSnapshot& snapshot,
                           GroupUptime uptime) {
  ASSIGN_OR_RETURN(const PrepareUptimes stored_uptimes, ReadPrepareUptimes(snapshot));
  PrepareUptimes uptimes;
  RETURN_IF_ERROR(VisitKeyspace(
      snapshot, kPreparedKeyspace, [&](std::string_view, std::string_view row) -> Status {
        ASSIGN_OR_RETURN(const PrepareRecord record, DecodePrepareRecord(row));
        const auto stored = stored_uptimes.find(record.info.prepared_at);
        uptimes[record.info.prepared_at] = stored == stored_uptimes.end() ? uptime : stored->second;
        return MakeOkStatus();
      }));
  if (uptimes == stored_uptimes) return {};
  std::string value = {kPrepareUptimesFormatVersion};
  for (const auto& [prepared_at, first_uptime] : uptimes) {
    AppendBigEndian<int64_t>(value, prepared_at.time_since_epoch().count());
    AppendVarint(value, first_uptime.count());
  }
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakePrepareUptimesKey(), value});
  return primary.Sequence({.mutation_list = mutation_list}).GetStatus();
}

void AppendExpiryRecord(std::string& mutation_list, const OutcomeExpiryRecord& record) {
  std::string value = {kExpiryRecordFormatVersion};
  for (const WallTime time : {record.start_time, record.decision_time_bound})
    AppendBigEndian<int64_t>(value, time.time_since_epoch().count());
  AppendVarint(value, record.decision_uptime_bound.count());
  AppendMutation(mutation_list, {MutationType::kPut, MakeExpiryRecordKey(), value});
}

// Stores the record unless it exists. It must precede the group's first uptime.
Status StartExpiryRecord(PrimaryState& primary, const EngineSnapshot& snapshot, WallTime time) {
  if (primary.commit_service.GetGroupFormat() < GroupFormat::kVersion3) return {};
  std::string value;
  ASSIGN_OR_RETURN(const bool is_stored, ReadEngineRow(snapshot, MakeExpiryRecordKey(), value));
  if (is_stored) return {};
  ASSIGN_OR_RETURN(OutcomeExpiryRecord record, ReadOutcomeExpiryRecord(snapshot));
  record.start_time = std::min(record.start_time, time);
  std::string mutation_list;
  AppendExpiryRecord(mutation_list, record);
  ASSIGN_OR_RETURN(const LogIndex index, primary.Sequence({.mutation_list = mutation_list}));
  return primary.WaitForPublication(index);
}

// A group logs nothing unless it has an outcome, a prepare or a deleted gid outcome.
Status StoreUptime(PrimaryState& primary, GroupUptime uptime, WallTime record_start_time) {
  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  bool has_outcome = false;
  for (const KeyspaceId keyspace : kExpiringKeyspaces) {
    ASSIGN_OR_RETURN(has_outcome, AdvanceEngineCursor(*view->snapshot->OpenCursor(
                                      MakeKeyspaceRange(keyspace), ScanDirection::kForward)));
    if (has_outcome) break;
  }
  const bool tracks_prepares = primary.commit_service.GetGroupFormat() >= GroupFormat::kVersion3;
  if (!has_outcome) {
    ASSIGN_OR_RETURN(const bool has_prepare,
                     AdvanceEngineCursor(*view->snapshot->OpenCursor(
                         MakeKeyspaceRange(kPreparedKeyspace), ScanDirection::kForward)));
    ASSIGN_OR_RETURN(const OutcomeExpiryRecord record, ReadOutcomeExpiryRecord(*view->snapshot));
    const bool has_deleted_outcome = record.decision_uptime_bound != GroupUptime();
    if (!tracks_prepares || (!has_prepare && !has_deleted_outcome)) return {};
  }
  RETURN_IF_ERROR(StartExpiryRecord(primary, *view->snapshot, record_start_time));
  std::string value = {kUptimeFormatVersion};
  AppendVarint(value, uptime.count());
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakeUptimeKey(), value});
  RETURN_IF_ERROR(primary.Sequence({.mutation_list = mutation_list}).GetStatus());
  return tracks_prepares ? StorePrepareUptimes(primary, *view->snapshot, uptime) : Status();
}

}  // namespace

GroupUptime ComputeClockMargin(Duration retention) {
  return std::chrono::ceil<GroupUptime>(std::min(retention / 2, kMaximumClockMargin));
}

Result<OutcomeExpiryRecord> ReadOutcomeExpiryRecord(const EngineSnapshot& snapshot) {
  std::string value;
  OutcomeExpiryRecord record;
  ASSIGN_OR_RETURN(const bool is_stored, ReadEngineRow(snapshot, MakeExpiryRecordKey(), value));
  if (!is_stored) {
    // A group stores its uptime before it deletes an outcome.
    ASSIGN_OR_RETURN(const bool has_uptime, ReadEngineRow(snapshot, MakeUptimeKey(), value));
    if (has_uptime) record.start_time = WallTime::max();
    return record;
  }
  ByteReader reader(value);
  RETURN_IF_ERROR(CheckFormatVersion("outcome expiry record", reader.ReadBigEndian<uint8_t>(),
                                     kExpiryRecordFormatVersion));
  for (WallTime* time : {&record.start_time, &record.decision_time_bound})
    *time = WallTime(WallTime::duration(reader.ReadBigEndian<int64_t>()));
  if (!reader.IsAtEnd()) record.decision_uptime_bound = GroupUptime(reader.ReadVarint());
  if (!reader.HasFailed()) return record;
  return MakeError(StatusCode::kDataCorrupted, "the outcome expiry record has only {} bytes",
                   value.size());
}

Result<UptimeAges> ReadUptimeAges(const EngineSnapshot& snapshot) {
  ASSIGN_OR_RETURN(const GroupUptime uptime, ReadStoredUptime(snapshot));
  ASSIGN_OR_RETURN(const OutcomeExpiryRecord record, ReadOutcomeExpiryRecord(snapshot));
  ASSIGN_OR_RETURN(const PrepareUptimes prepare_uptimes, ReadPrepareUptimes(snapshot));
  UptimeAges ages;
  if (record.decision_uptime_bound != GroupUptime())
    ages.minimum_deleted_outcome_age = uptime - record.decision_uptime_bound;
  for (const auto& [prepared_at, first_uptime] : prepare_uptimes)
    ages.prepare_ages[prepared_at] = uptime - first_uptime;
  return ages;
}

Status GroupUptimeClock::Load(const ReadView& view, const Clock& clock) {
  clock_ = &clock;
  ASSIGN_OR_RETURN(stored_uptime_, ReadStoredUptime(*view.snapshot));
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

WallTime OutcomeExpiry::AddClockMargin(WallTime time) const {
  return time + ComputeClockMargin(retention_);
}

Duration OutcomeExpiry::RunStep(PrimaryState* primary) {
  const Status status = primary != nullptr ? RunPrimaryStep(*primary) : Status();
  if (!status.IsOk()) spdlog::warn("cannot expire outcomes: {}", status.ToString());
  const bool is_sweeping = primary != nullptr && status.IsOk() && !next_key_.empty();
  if (!is_sweeping) return GetStoreInterval();
  return GetKeyspace(next_key_) == kOutcomeKeyspace ? kSweepBatchInterval
                                                    : kCommitOutcomeBatchInterval;
}

Status OutcomeExpiry::RunPrimaryStep(PrimaryState& primary) {
  const std::optional<GroupUptime> uptime = primary.ReadUptime();
  if (!uptime) return {};
  const MonotonicTime now = clock_.GetMonotonicTime();
  if (now >= store_time_) {
    store_time_ = now + GetStoreInterval();
    RETURN_IF_ERROR(StoreUptime(primary, *uptime, AddClockMargin(clock_.GetWallTime())));
  }
  if (next_key_.empty() && now < sweep_time_) return {};
  if (std::exchange(sweep_epoch_, primary.epoch) != primary.epoch || next_key_.empty()) {
    next_key_ = MakeKey(kExpiringKeyspaces.front());
    sweep_uptime_ = *uptime;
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
  KeyRange range = MakeKeyspaceRange(keyspace);
  range.begin = std::exchange(next_key_, {});
  const auto cursor = view->snapshot->OpenCursor(std::move(range), ScanDirection::kForward);
  std::string deletions;
  ASSIGN_OR_RETURN(OutcomeExpiryRecord record, ReadOutcomeExpiryRecord(*view->snapshot));
  for (size_t row_count = 0; next_key_.empty(); ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
    if (!has_row) break;
    ASSIGN_OR_RETURN(const auto outcome, DecodeOutcomeRow(cursor->GetKey(), cursor->GetValue()));
    if (row_count == kSweepBatchRowCount) {
      next_key_ = cursor->GetKey();
    } else if (sweep_uptime_ - outcome.uptime > retention_) {
      if (keyspace == kOutcomeKeyspace) {
        // The bound must cover every deleted decision, and a future bound would make every new
        // prepare too old. So the outcome stays until the clock has reached its time.
        if (outcome.decided_at > clock_.GetWallTime()) continue;
        record.decision_time_bound =
            std::max(record.decision_time_bound, AddClockMargin(outcome.decided_at));
        record.decision_uptime_bound =
            std::max(record.decision_uptime_bound, outcome.uptime + ComputeClockMargin(retention_));
      }
      AppendMutation(deletions, {MutationType::kDelete, cursor->GetKey()});
    } else if (keyspace == kCommitOutcomeKeyspace) {
      break;  // Ids ascend with time, so the later rows can wait for another sweep.
    }
  }
  if (next_key_.empty() && keyspace != kExpiringKeyspaces.back()) {
    next_key_ = MakeKey(*std::next(std::ranges::find(kExpiringKeyspaces, keyspace)));
  }
  if (deletions.empty()) return {};
  if (keyspace == kOutcomeKeyspace && record.start_time != WallTime::max())
    AppendExpiryRecord(deletions, record);
  // Nothing rewrites an outcome while it exists, so the deletion needs no lock, provided that the
  // next batch sees it.
  ASSIGN_OR_RETURN(const LogIndex index, primary.Sequence({.mutation_list = deletions}));
  return primary.WaitForPublication(index);
}

}  // namespace tallydb
