#include "transaction/two_phase/transaction_ids.h"

#include "base/checksum.h"
#include "base/format_version.h"
#include "transaction/engine_reads.h"
#include "transaction/node_context.h"
#include "transaction/primary_state.h"
#include "transaction/statement_scope.h"

namespace tallydb {
namespace {

constexpr uint8_t kLastRangeFormatVersion = 1;
constexpr int kRangeBitCount = 22;
constexpr uint64_t kMaximumRangeNumber = INT64_MAX >> kRangeBitCount;
// No clock can use up the upper half of the range numbers.
constexpr uint64_t kMaximumTickCount = kMaximumRangeNumber / 2;
// Every id is odd. A client that rounds one to a double gets an even number, which is no id.
constexpr uint64_t kTransactionIdStep = 2;

std::string MakeLastRangeKey() { return MakeKey(kGroupStateKeyspace, "transaction_id_range"); }

std::string MakeRangeKey(uint64_t range_number, uint64_t history_id) {
  std::string key = MakeKey(kTransactionRangeKeyspace);
  AppendBigEndian(key, range_number);
  AppendBigEndian(key, history_id);
  return key;
}

// This row states that IsIssuableId holds for the ids of the range. Release 0.2.0 writes none.
std::string MakeSparseRangeKey(uint64_t range_number, uint64_t history_id) {
  constexpr char kIdLayoutVersion = 1;
  return MakeRangeKey(range_number, history_id) + kIdLayoutVersion;
}

// Two histories that choose the same range number start at different ids.
uint64_t ComputeFirstId(uint64_t range_number, uint64_t history_id) {
  const uint64_t hash = ComputeChecksum(MakeRangeKey(range_number, history_id));
  return (range_number << kRangeBitCount) | (hash % (uint64_t{1} << (kRangeBitCount - 1))) | 1;
}

bool IsIssuableId(uint64_t id, uint64_t history_id) {
  return id % kTransactionIdStep == 1 && id >= ComputeFirstId(id >> kRangeBitCount, history_id);
}

std::string MakeCommitOutcomeKey(uint64_t transaction_id) {
  std::string key = MakeKey(kCommitOutcomeKeyspace);
  AppendBigEndian(key, transaction_id);
  return key;
}

std::string EncodeExpiringValue(PrimaryState& primary, const Clock& clock) {
  return EncodeOutcomeValue(Decision::kCommit, clock.GetWallTime(), primary.ReadUptime());
}

uint64_t ReadTickCount(const Clock& clock) {
  using Tick = std::chrono::duration<int64_t, std::centi>;
  return std::clamp<int64_t>(
      std::chrono::floor<Tick>(clock.GetWallTime().time_since_epoch()).count(), 0,
      kMaximumTickCount);
}

}  // namespace

Status TransactionIds::Load(const ReadView& view) {
  std::string value;
  ASSIGN_OR_RETURN(const bool is_stored, ReadEngineRow(*view.snapshot, MakeLastRangeKey(), value));
  if (!is_stored) return {};
  ByteReader reader(value);
  RETURN_IF_ERROR(CheckFormatVersion("transaction id range", reader.ReadBigEndian<uint8_t>(),
                                     kLastRangeFormatVersion));
  const MutexLock lock(mutex_);
  range_number_ = reader.ReadBigEndian<uint64_t>();
  range_history_id_ = reader.ReadBigEndian<uint64_t>();
  if (!reader.IsAtEnd()) clock_offset_ = reader.ReadBigEndian<uint64_t>();  // 0.2.0 omits it.
  if (!reader.HasFailed()) return {};
  return MakeError(StatusCode::kDataCorrupted, "the transaction id range has only {} bytes",
                   value.size());
}

// The stored state lacks the ranges that followed its backup or volume snapshot. Those have the
// stored offset and an earlier time, so the clock avoids them as long as the offset is kept.
uint64_t TransactionIds::ChooseClockOffset(uint64_t tick_count,
                                           const TransactionNodeContext& node) const {
  constexpr uint64_t kMaximumOffsetStep = 1 << 24;
  if (!range_history_id_ || next_id_ != 0) return clock_offset_;
  const uint64_t history_id = node.options.history_id;
  const bool is_clock_behind = tick_count + clock_offset_ <= range_number_;
  if (!is_clock_behind)
    return clock_offset_ + (*range_history_id_ == history_id ? 0 : history_id % kMaximumOffsetStep);
  // The next number would be the same after each return to this state, so take a random step.
  const uint64_t hash = ComputeChecksum(
      fmt::format("{} {} {}", history_id, node.clock.GetWallTime().time_since_epoch().count(),
                  node.clock.GetMonotonicTime().time_since_epoch().count()));
  return range_number_ + 1 - tick_count + hash % kMaximumOffsetStep;
}

Status TransactionIds::StartRange(PrimaryState& primary, const TransactionNodeContext& node) {
  const uint64_t history_id = node.options.history_id;
  const uint64_t tick_count = ReadTickCount(node.clock);
  const uint64_t clock_offset = ChooseClockOffset(tick_count, node);
  // Ranges ascend within a history whatever the clock does.
  const uint64_t number =
      std::max(range_number_ + 1, std::min(tick_count + clock_offset, kMaximumTickCount));
  if (number > kMaximumRangeNumber) {
    return MakeError(StatusCode::kProgramLimitExceeded, "transaction ids are exhausted");
  }
  std::string last_range = {kLastRangeFormatVersion};
  AppendBigEndian(last_range, number);
  AppendBigEndian(last_range, history_id);
  AppendBigEndian(last_range, clock_offset);
  const std::string range_value = EncodeExpiringValue(primary, node.clock);
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakeLastRangeKey(), last_range});
  AppendMutation(mutation_list,
                 {MutationType::kPut, MakeRangeKey(number, history_id), range_value});
  AppendMutation(mutation_list,
                 {MutationType::kPut, MakeSparseRangeKey(number, history_id), range_value});
  ASSIGN_OR_RETURN(range_index_, primary.Sequence({.mutation_list = mutation_list}));
  range_number_ = number;
  range_history_id_ = history_id;
  clock_offset_ = clock_offset;
  next_id_ = ComputeFirstId(number, history_id);
  // The ids of a range expire together, so it covers only a small part of the retention time.
  range_end_time_ = node.clock.GetMonotonicTime() +
                    std::min<Duration>(std::chrono::minutes(1), node.options.outcome_retention / 8);
  return {};
}

Result<TransactionIds::IssuedId> TransactionIds::IssueId(PrimaryState& primary,
                                                         const TransactionNodeContext& node) {
  const MutexLock lock(mutex_);
  if (next_id_ >> kRangeBitCount != range_number_ ||
      node.clock.GetMonotonicTime() >= range_end_time_) {
    RETURN_IF_ERROR(StartRange(primary, node));
  }
  open_ids_.insert(next_id_);
  return IssuedId{std::exchange(next_id_, next_id_ + kTransactionIdStep), range_index_};
}

void TransactionIds::MarkOpen(uint64_t id) {
  const MutexLock lock(mutex_);
  open_ids_.insert(id);
}

void TransactionIds::MarkEnded(uint64_t id) {
  const MutexLock lock(mutex_);
  open_ids_.erase(id);
}

bool TransactionIds::IsOpen(uint64_t id) {
  const MutexLock lock(mutex_);
  return open_ids_.contains(id);
}

bool TransactionIds::IsInFuture(uint64_t id) {
  const MutexLock lock(mutex_);
  return next_id_ != 0 ? id >= next_id_ : id >> kRangeBitCount > range_number_;
}

Result<uint64_t> AssignTransactionId(StatementScope& statement) {
  TransactionConnection& connection = statement.GetConnection();
  RETURN_IF_ERROR(connection.CheckWritable());
  statement.RecordRevealedRead();
  Transaction& transaction = connection.GetTransaction();
  if (transaction.GetId()) return *transaction.GetId();
  PrimaryState& primary = connection.GetPrimary();
  ASSIGN_OR_RETURN(const auto issued,
                   primary.transaction_ids.IssueId(primary, connection.GetNode()));
  connection.GetReplyBarrier().AddDependency(issued.range_index);
  transaction.SetId(issued.id);
  return issued.id;
}

void AppendCommitOutcome(const TransactionConnection& connection, uint64_t transaction_id,
                         std::string& mutation_list) {
  AppendMutation(mutation_list,
                 {MutationType::kPut, MakeCommitOutcomeKey(transaction_id),
                  EncodeExpiringValue(connection.GetPrimary(), connection.GetNode().clock)});
}

Result<TransactionOutcome> FindTransactionOutcome(StatementScope& statement,
                                                  uint64_t transaction_id) {
  TransactionConnection& connection = statement.GetConnection();
  statement.RecordRevealedRead();
  if (connection.IsOnPrimary()) {
    PrimaryState& primary = connection.GetPrimary();
    if (primary.transaction_ids.IsInFuture(transaction_id)) return TransactionOutcome::kUnknown;
    if (primary.transaction_ids.IsOpen(transaction_id)) return TransactionOutcome::kInProgress;
    // The transaction has ended, so its last entry, if any, has been sequenced.
    connection.GetReplyBarrier().AddDependency(primary.last_sequenced_index.load());
    RETURN_IF_ERROR(primary.ConfirmEpoch());
  }
  ASSIGN_OR_RETURN(const auto view, statement.GetReader().ReadLatestView());
  std::string value;
  ASSIGN_OR_RETURN(const bool is_committed,
                   ReadEngineRow(*view->snapshot, MakeCommitOutcomeKey(transaction_id), value));
  if (is_committed) return TransactionOutcome::kCommitted;
  const uint64_t range_number = transaction_id >> kRangeBitCount;
  const uint64_t history_id = connection.GetNode().options.history_id;
  if (!IsIssuableId(transaction_id, history_id)) {
    // This row expires after the row of its range.
    ASSIGN_OR_RETURN(
        const bool is_sparse,
        ReadEngineRow(*view->snapshot, MakeSparseRangeKey(range_number, history_id), value));
    if (is_sparse) return TransactionOutcome::kUnknown;
  }
  if (!connection.IsOnPrimary()) return TransactionOutcome::kInProgress;
  // A range expires before any outcome in it.
  const std::string range_key = MakeRangeKey(range_number, history_id);
  ASSIGN_OR_RETURN(const bool has_range, ReadEngineRow(*view->snapshot, range_key, value));
  return has_range ? TransactionOutcome::kAborted : TransactionOutcome::kUnknown;
}

}  // namespace tallydb
