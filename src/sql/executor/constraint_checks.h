#pragma once

#include <span>
#include <string>

#include "sql/analyzer/query.h"
#include "sql/evaluator/evaluator.h"
#include "sql/executor/table_layout.h"

namespace tallydb::sql {

// Checks the NOT NULL and CHECK constraints of a new row. Overwrites rules.row_slots.
Status CheckRowConstraints(const WriteRules& rules, RowView row, Evaluator& evaluator);

// Adds the fields that name a violated constraint to `error`.
Status NameConstraint(Status error, const Table& table, std::string_view constraint_name);
// Returns "Key (a, b)=(1, 2)", or "Key" if the session's role cannot select from `table`. `values`
// is parallel to `column_indexes`.
std::string FormatKey(const Table& table, std::span<const int> column_indexes,
                      std::span<const Value> values, const EvaluationContext& context);
// The same for the columns of `index` in `row`.
std::string FormatIndexKey(const Table& table, const Index& index, RowView row,
                           const EvaluationContext& context);

}  // namespace tallydb::sql
