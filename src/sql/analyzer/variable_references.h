#pragma once

// References from a statement to the variables of the routine that contains it.

#include <span>
#include <string_view>

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// What a name means if it matches both a variable and a column.
enum class NameConflictRule : uint8_t { kError, kUseVariable, kUseColumn };

// The trigger whose transition tables a routine can name. Both members are 0 if there is none.
struct TransitionTrigger {
  ObjectId table_id = kNoObjectId;
  ObjectId trigger_id = kNoObjectId;
};

class VariableResolver {
 public:
  virtual NameConflictRule GetConflictRule() const = 0;
  virtual TransitionTrigger GetTransitionTrigger() const = 0;
  virtual bool PropagatesCollations() const = 0;  // See Routine::PropagatesCollations.
  // Returns the variable or field that the dotted name `names` refers to, or null. A last name of
  // "*" selects a whole row variable. Fails with kUndefinedColumn for an unknown field.
  virtual Result<Expression*> ResolveName(StatementBuilder& builder,
                                          std::span<const std::string_view> names) = 0;

 protected:
  ~VariableResolver() = default;
};

// Returns null unless the ColumnRef with `fields` refers to a variable instead of a column.
Result<Expression*> FindVariableReference(Scope& scope, ParseNodeList fields);
// Resolves $`number`.
Result<Expression*> AnalyzeParameterReference(Scope& scope, int number);

}  // namespace tallydb::sql
