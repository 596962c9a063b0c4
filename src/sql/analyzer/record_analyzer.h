#pragma once

// Whole-row references, and the expansion of records to their fields.

#include <vector>

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

struct ExpandedField {
  Expression* value = nullptr;
  ResultColumn description;
};

// Returns true for `*`, `relation.*` and `(record).*`.
bool IsExpandable(const ParseNode& node);
Result<std::vector<ExpandedField>> ExpandFields(Scope& scope, const ParseNode& node);
// Analyzes the items of ROW or VALUES, of which an expandable one gives several values.
Result<ExpressionList> AnalyzeExpandedList(Scope& scope, ParseNodeList nodes);

// Resolves a ColumnRef to a column or to the whole row of a relation.
Result<Expression*> AnalyzeColumnOrRow(Scope& scope, const ParseNode& node);

}  // namespace tallydb::sql
