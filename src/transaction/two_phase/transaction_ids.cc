#include "transaction/two_phase/transaction_ids.h"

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

std::string MakeLastRangeKey() { return MakeKey(kGroupStateKeyspace, "transaction_id_range"); }

std::string MakeRangeKey(uint64_t range_number, uint64_t history_id) {
  std::string key = MakeKey(kTransactionRangeKeyspace);
  AppendBigEndian(key, range_number);
  AppendBigEndian(key, history_id);
  return key;
}

std::string MakeCommitOutcomeKey(uint64_t transaction_id) {
  std::string key = MakeKey(kCommitOutcomeKeyspace);
  AppendBigEndian(key, transaction_id);
  return key;
}

std::string EncodeExpiringValue(PrimaryState& primary, const Clock& clock) {
  return EncodeOutcomeValue(Decision::kCommit, clock.GetWallTime(), primary.ReadUptime());
}

// Ranges ascend within a history whatever the clock does. The clock and the history id only keep a
// restored group from repeating the ranges that its source has used since the restore point.
uint64_t ChooseRangeNumber(uint64_t last_number, bool is_new_history,
                           const TransactionNodeContext& node) {
  using Tick = std::chrono::duration<int64_t, std::centi>;
  constexpr uint64_t kMaximumHistoryOffset = 1 << 24;
  const int64_t tick_count =
      std::chrono::floor<Tick>(node.clock.GetWallTime().time_since_epoch()).count();
  const uint64_t number = std::max<uint64_t>(
      last_number + 1, std::clamp<int64_t>(tick_count, 0, kMaximumRangeNumber / 2));
  return is_new_history ? number + node.options.history_id % kMaximumHistoryOffset : number;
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
  if (!reader.HasFailed()) return {};
  return MakeError(StatusCode::kDataCorrupted, "the transaction id range has only {} bytes",
                   value.size());
}

Status TransactionIds::StartRange(PrimaryState& primary, const TransactionNodeContext& node) {
  const uint64_t history_id = node.options.history_id;
  const uint64_t number =
      ChooseRangeNumber(range_number_, range_history_id_.value_or(history_id) != history_id, node);
  if (number > kMaximumRangeNumber) {
    return MakeError(StatusCode::kProgramLimitExceeded, "transaction ids are exhausted");
  }
  std::string last_range = {kLastRangeFormatVersion};
  AppendBigEndian(last_range, number);
  AppendBigEndian(last_range, history_id);
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakeLastRangeKey(), last_range});
  AppendMutation(mutation_list, {MutationType::kPut, MakeRangeKey(number, history_id),
                                 EncodeExpiringValue(primary, node.clock)});
  ASSIGN_OR_RETURN(range_index_, primary.Sequence({.mutation_list = mutation_list}));
  range_number_ = number;
  range_history_id_ = history_id;
  next_id_ = number << kRangeBitCount;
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
  return IssuedId{next_id_++, range_index_};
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
  RETURN_IF_ERROR(
      RequireGroupFormat(connection.GetGroupFormat(), GroupFormat::kVersion2, "a transaction id"));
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
  ASSIGN_OR_RETURN(const auto view, statement.ReadLatestView());
  std::string value;
  ASSIGN_OR_RETURN(const bool is_committed,
                   ReadEngineRow(*view->snapshot, MakeCommitOutcomeKey(transaction_id), value));
  if (is_committed) return TransactionOutcome::kCommitted;
  if (!connection.IsOnPrimary()) return TransactionOutcome::kInProgress;
  // A range expires before any outcome in it.
  const std::string range_key =
      MakeRangeKey(transaction_id >> kRangeBitCount, connection.GetNode().options.history_id);
  ASSIGN_OR_RETURN(const bool has_range, ReadEngineRow(*view->snapshot, range_key, value));
  return has_range ? TransactionOutcome::kAborted : TransactionOutcome::kUnknown;
}

}  // namespace tallydb
