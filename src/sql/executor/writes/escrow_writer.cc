#include "sql/executor/writes/escrow_writer.h"

#include <algorithm>

#include "sql/executor/writes/amounts.h"
#include "sql/executor/writes/constraint_checks.h"
#include "sql/executor/writes/table_writer.h"
#include "sql/types/numeric.h"
#include "sql/types/row_codec.h"
#include "transaction/errors.h"

namespace tallydb::sql {
namespace {

// A primary of release 0.4.0 would not count the growth that a prepared larger scale causes.
bool CanReserveScale(int delta_scale, const TransactionConnection& connection) {
  return delta_scale <= kMaximumUncountedScale ||
         (delta_scale <= UINT8_MAX && connection.GetGroupFormat() >= GroupFormat::kVersion5);
}

// Returns the amounts for which `amount comparison limit` holds, without a limit on the other side.
AmountRange SolveComparison(Comparison comparison, const RoundedAmount& limit) {
  constexpr Amount kUnlimited = 4 * kMaximumAmount;
  if (comparison == Comparison::kLess) return {-kUnlimited, limit.GetCeiling() - 1};
  if (comparison == Comparison::kLessOrEqual) return {-kUnlimited, limit.floor};
  return {comparison == Comparison::kGreater ? limit.floor + 1 : limit.GetCeiling(), kUnlimited};
}

StoredPosition GetPosition(const Table& table, int column_index) {
  return static_cast<StoredPosition>(table.row_layout.GetPosition(column_index));
}

}  // namespace

EscrowWriter::EscrowWriter(const RowAccessPlan& plan, const WriteRules& rules,
                           std::shared_ptr<const CommutingUpdate> update, Execution& execution)
    : plan_(plan),
      rules_(rules),
      update_(std::move(update)),
      modification_(*plan.query->modification),
      table_(*rules.table),
      execution_(execution),
      evaluator_(execution.GetEvaluator()),
      row_(evaluator_.GetSlots(modification_.target->columns)),
      new_row_(row_.size()) {}

bool EscrowWriter::TryEvaluate(const Expression& expression, Value& value) {
  Result<bool> is_evaluated =
      evaluator_.RunSpeculatively([&] { return evaluator_.Evaluate(expression, value); });
  if (is_evaluated.IsOk()) return *is_evaluated;
  interrupt_ = std::move(is_evaluated).GetStatus();
  return false;
}

bool EscrowWriter::AddTerm(const ColumnTerm& term, int scale, Amount& sum, Value& number) {
  if (!TryEvaluate(*term.value, number) || number.IsNull()) return false;
  const RoundedAmount rounded = ConvertToAmount(number, scale);
  sum += term.is_subtracted ? -rounded.floor : rounded.floor;
  return rounded.is_exact && AmountRange().Contains({sum, sum});
}

bool EscrowWriter::AddIncrement(const IncrementedColumn& increment) {
  const Type& type = table_.columns[increment.column_index].type;
  ColumnReservation& column = request_.reservation.columns.emplace_back();
  AmountRange& matching_values = request_.matching_values.emplace_back();
  column.position = GetPosition(table_, increment.column_index);
  column.uses = kColumnIncremented;
  column.scale = static_cast<uint8_t>(GetAmountScale(type));
  Value number;
  for (const ColumnTerm& term : increment.delta) {
    if (!AddTerm(term, column.scale, column.delta, number)) return false;
    if (IsIntegerType(term.sum_type_id)) {  // An intermediate sum can overflow too.
      column.valid_values =
          column.valid_values.Intersect(GetAmountRange({term.sum_type_id}).Shift(-column.delta));
    }
    if (number.GetType() == TypeId::kNumeric && type.id == TypeId::kNumeric &&
        type.modifier == kNoTypeModifier) {
      if (!CanReserveScale(GetNumericScale(number), execution_.GetStatement().GetConnection()))
        return false;
      column.delta_scale =
          std::max(column.delta_scale, static_cast<uint8_t>(GetNumericScale(number)));
    }
  }
  column.partial_deltas = {std::min<Amount>(column.delta, 0), std::max<Amount>(column.delta, 0)};
  column.valid_values = column.valid_values.Intersect(GetAmountRange(type).Shift(-column.delta));

  for (const ColumnBound& bound : increment.bounds) {
    Amount offset = 0;
    for (const ColumnTerm& term : bound.offset) {
      if (!AddTerm(term, column.scale, offset, number)) return false;
    }
    if (!TryEvaluate(*bound.limit, number)) return false;
    if (number.IsNull()) {
      if (!bound.is_constraint) matching_values = {1, 0};
      continue;
    }
    const RoundedAmount limit = ConvertToAmount(number, column.scale);
    // A limit that is out of range has lost its magnitude, so an offset cannot be applied to it.
    if (offset != 0 && !AmountRange().Contains({limit.floor, limit.floor})) return false;
    const AmountRange values = SolveComparison(bound.comparison, limit).Shift(-offset);
    if (bound.is_constraint) {
      column.valid_values = column.valid_values.Intersect(values.Shift(-column.delta));
    } else {
      matching_values = matching_values.Intersect(values);
    }
  }
  return true;
}

bool EscrowWriter::BuildRequest() {
  // Every reservation on a row keeps its assigned values in memory.
  constexpr size_t kMaximumAssignedSizeBytes = 1024;
  auto& columns = request_.reservation.columns;
  columns.resize(0);
  request_.matching_values.resize(0);
  request_.reservation.default_row = update_->default_row;
  for (const IncrementedColumn& increment : update_->increments) {
    if (!AddIncrement(increment)) return false;
  }
  size_t assigned_size_bytes = 0;
  for (const Assignment& assignment : update_->assignments) {
    Value value;
    if (!TryEvaluate(*assignment.value, value)) return false;
    columns.push_back({GetPosition(table_, assignment.column_index), kColumnAssigned});
    AppendRowValue(columns.back().assigned_value, value);
    assigned_size_bytes += columns.back().assigned_value.size();
  }
  for (const int column_index : update_->read_column_indexes) {
    columns.push_back({GetPosition(table_, column_index), kColumnRead});
  }
  request_.matching_values.resize(columns.size());
  return assigned_size_bytes <= kMaximumAssignedSizeBytes;
}

Result<bool> EscrowWriter::RunStatement() {
  RETURN_IF_ERROR(DecodeTableRow(table_, row_bytes_, row_));
  ASSIGN_OR_RETURN(const bool is_match, evaluator_.TestConditions(plan_.conditions));
  if (!is_match) return false;
  RETURN_IF_ERROR(
      RunRowChecks(modification_, RowCheck::Subject::kConflictingRow, row_, evaluator_));
  std::ranges::copy(row_, new_row_.begin());
  for (const Assignment& assignment : modification_.assignments) {
    RETURN_IF_ERROR(evaluator_.Evaluate(*assignment.value, new_row_[assignment.column_index]));
  }
  RETURN_IF_ERROR(CheckConstraintsAndPolicies(modification_, rules_, RowCheck::Subject::kUpdatedRow,
                                              new_row_, evaluator_));
  // A reservation that a check option has refused must fail here, not after an exclusive lock.
  RETURN_IF_ERROR(
      RunRowChecks(modification_, RowCheck::Subject::kWrittenRow, new_row_, evaluator_));
  std::ranges::copy(new_row_, row_.begin());
  return true;
}

// A row whose committed version fails a condition that is not a bound must not cause a wait.
Result<bool> EscrowWriter::MayMatch(std::string_view key) {
  ASSIGN_OR_RETURN(const bool is_found,
                   execution_.GetStatement().Get(key, row_bytes_, ReadScope::kLatest));
  if (!is_found) return true;
  RETURN_IF_ERROR(DecodeTableRow(table_, row_bytes_, row_));
  return evaluator_.TestConditions(update_->other_conditions);
}

Result<ReserveOutcome> EscrowWriter::UpdateRow(std::string_view key, RemovalPosition read_position,
                                               bool expects_row, bool matches_snapshot) {
  if (!BuildRequest()) {
    RETURN_IF_ERROR(std::exchange(interrupt_, Status()));
    return ReserveOutcome::kNeedsExclusiveLock;
  }
  ASSIGN_OR_RETURN(const bool can_reserve, change_recorder_.RecordReservation());
  if (!can_reserve) return ReserveOutcome::kNeedsExclusiveLock;
  bool is_own_row = false;
  if (std::ranges::any_of(modification_.triggers, &ReferentialTrigger::IsOnChild)) {
    ASSIGN_OR_RETURN(is_own_row, execution_.GetStatement().IsWrittenSince(key, 0));
  }
  const auto reserve_row = [&](bool can_wait) -> Result<ReserveOutcome> {
    ASSIGN_OR_RETURN(const ReserveOutcome outcome,
                     ReserveRow(execution_.GetStatement(),
                                {key, read_position, &request_, expects_row, can_wait}, row_bytes_,
                                [&] { return RunStatement(); }));
    if (outcome != ReserveOutcome::kReserved) return outcome;
    usage_->Add(UsageCounter::kUpdatedRows);
    // As in PostgreSQL, a new version of an own row is checked although its key is unchanged.
    for (const ReferentialTrigger* trigger : modification_.triggers) {
      if (is_own_row && trigger->IsOnChild() && !BelongsToOtherPartition(*trigger, table_))
        RETURN_IF_ERROR(execution_.GetTriggerQueue().Add(*trigger, key, {}, row_));
    }
    return outcome;
  };
  if (!matches_snapshot && !update_->other_conditions.empty()) {
    ASSIGN_OR_RETURN(const ReserveOutcome outcome, reserve_row(/*can_wait=*/false));
    if (outcome != ReserveOutcome::kMustWait) return outcome;
    ASSIGN_OR_RETURN(const bool may_match, MayMatch(key));
    if (!may_match) return ReserveOutcome::kMustWait;
  }
  return reserve_row(/*can_wait=*/true);
}

}  // namespace tallydb::sql
