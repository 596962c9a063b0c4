#pragma once

#include <span>
#include <string>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/table_layout.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

// Computes the generated columns of a new row, and checks its NOT NULL and CHECK constraints.
// Overwrites rules.row_slots. `update` is null for an inserted row. Otherwise only the generated
// columns among its assignments change, because only their keys and index entries are maintained.
Status CompleteAndCheckRow(const WriteRules& rules, std::span<Value> row, Evaluator& evaluator,
                           const Modification* update = nullptr);
// Tests the row checks of `modification` that have `subject`. Overwrites its checked_slots.
Status RunRowChecks(const Modification& modification, RowCheck::Subject subject,
                    std::span<const Value> row, Evaluator& evaluator);
// Runs CompleteAndCheckRow and RunRowChecks. `subject` is kInsertedRow or kUpdatedRow.
Status CheckConstraintsAndPolicies(const Modification& modification, const WriteRules& rules,
                                   RowCheck::Subject subject, std::span<Value> row,
                                   Evaluator& evaluator);

// Adds the fields that name a violated constraint to `error`.
Status NameConstraint(Status error, const Table& table, std::string_view constraint_name);
// Returns "Key (a, b)=(1, 2)", or "Key" if the session's role cannot select from `table`. `values`
// is parallel to `column_indexes`.
std::string FormatKey(const Table& table, std::span<const int> column_indexes,
                      std::span<const Value> values, const EvaluationContext& context);
// Returns "Key (a, b)=(1, 2) `suffix`." for the columns of `index`, or an empty string if the
// session's role cannot select from `table`.
std::string FormatIndexKey(const Table& table, const Index& index, std::span<const Value> values,
                           std::string_view suffix, const EvaluationContext& context);

}  // namespace tallydb::sql
