#pragma once

#include "sql/catalog/relation_usage.h"
#include "sql/executor/execution.h"
#include "sql/executor/writes/change_recorder.h"
#include "transaction/escrow/reservation.h"
#include "transaction/escrow/statement_reservations.h"

namespace tallydb::sql {

// Runs a commuting update as reservations.
class EscrowWriter {
 public:
  // `update` is the match of `plan` for `rules`, which must outlive the object.
  EscrowWriter(const RowAccessPlan& plan, const WriteRules& rules,
               std::shared_ptr<const CommutingUpdate> update, Execution& execution);

  // Updates the row that had `key` at `read_position`. After kReserved the target's slots hold the
  // new row; otherwise their content is undefined. Uses the arena of the evaluator.
  //
  // Unless the caller knows that the row `matches_snapshot`, it returns kMustWait instead of
  // waiting for a key whose committed row fails the conditions. That can be another row by now.
  Result<ReserveOutcome> UpdateRow(std::string_view key, RemovalPosition read_position,
                                   bool expects_row, bool matches_snapshot = false);

 private:
  // These return false if a value cannot be reserved, or if its evaluation fails. The ordinary
  // path then reports the error, provided that the row exists.
  bool BuildRequest();
  bool TryEvaluate(const Expression& expression, Value& value);
  bool AddIncrement(const IncrementedColumn& increment);
  // Adds `term`, whose value is stored in `number`, to `sum`.
  bool AddTerm(const ColumnTerm& term, int scale, Amount& sum, Value& number);

  Result<bool> RunStatement();
  Result<bool> MayMatch(std::string_view key);

  const RowAccessPlan& plan_;
  const WriteRules& rules_;
  const std::shared_ptr<const CommutingUpdate> update_;
  const Modification& modification_;
  const Table& table_;
  const std::shared_ptr<RelationUsage> usage_ = GetThreadRelationUsage(table_.id);
  Execution& execution_;
  Evaluator& evaluator_;
  const std::span<Value> row_;
  std::vector<Value> new_row_;
  ChangeRecorder change_recorder_{execution_, rules_};
  std::string row_bytes_;
  ReservationRequest request_;
  Status interrupt_;  // Consumed by TryEvaluate.
};

}  // namespace tallydb::sql
