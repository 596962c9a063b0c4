#pragma once

// Recognizes updates such as `SET balance = balance + $1`, which give the same result in any order.

#include <memory>
#include <string>
#include <vector>

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// A term that is added to a column, or subtracted from it. It does not depend on the row.
struct ColumnTerm {
  Expression* value = nullptr;
  bool is_subtracted = false;
  TypeId sum_type_id{};  // Of the result after this term.
};

// In the order of their evaluation. Empty for zero.
using ColumnOffset = std::vector<ColumnTerm>;

// `column + offset comparison limit`, where the comparison is <, <=, > or >=.
struct ColumnBound {
  ColumnOffset offset;
  Comparison comparison = Comparison::kNone;
  Expression* limit = nullptr;
  bool is_constraint = false;  // Otherwise it is part of the WHERE clause.
};

// An integer or numeric column that the update only adds to, or only bounds.
struct IncrementedColumn {
  int column_index = 0;
  ColumnOffset delta;
  std::vector<ColumnBound> bounds;
};

struct CommutingUpdate {
  std::vector<IncrementedColumn> increments;
  std::vector<Assignment> assignments;   // Of values that do not depend on the row.
  std::vector<int> read_column_indexes;  // By other conditions, and by RETURNING.
  ExpressionList other_conditions;       // Those that are not bounds.
  std::string default_row;               // Encoded: Column::missing_value_row by stored position.
  // False if the table is partitioned, and had no escrow partition at the time of the match.
  bool has_escrow_rows = true;
};

// Returns null unless the UPDATE or upsert `query` follows the rules of docs/busy-rows.md for the
// table of `rules`, which has row_locking = 'escrow' or is partitioned. A partitioned table needs a
// second match for each written partition. The row must pass `guarded_conditions`.
std::shared_ptr<CommutingUpdate> MatchCommutingUpdate(const Query& query, const WriteRules& rules,
                                                      const ExpressionList& guarded_conditions);

}  // namespace tallydb::sql
