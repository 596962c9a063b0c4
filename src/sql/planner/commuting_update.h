#pragma once

// Recognizes updates such as `SET balance = balance + $1`, which give the same result in any order.

#include <memory>
#include <string>
#include <vector>

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// A term that is added to a column, or subtracted from it. It does not depend on the row.
struct ColumnOffset {
  Expression* value = nullptr;  // Null for zero.
  bool is_subtracted = false;
};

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
  std::string default_row;               // Encoded: Column::missing_value_row of each column.
};

// Returns null unless the table of the UPDATE or upsert `query` has row_locking = 'escrow' and the
// update follows the rules of docs/busy-rows.md. The row must pass `conditions`.
std::shared_ptr<const CommutingUpdate> MatchCommutingUpdate(const Query& query,
                                                            const ExpressionList& conditions);

}  // namespace tallydb::sql
