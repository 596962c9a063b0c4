#pragma once

// The SQL statements and expressions in the body of a routine, and their plans.

#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/executor/statement.h"
#include "sql/routines/variables.h"

namespace tallydb::sql {

// The parameters of the plan are the variables of its routine. Belongs to one thread.
struct EmbeddedPlan {
  std::shared_ptr<const CompiledStatement> statement;
  const Catalog* catalog = nullptr;  // That of `statement`.
  // The plan is valid only while these variables have these types.
  std::vector<std::pair<VariableIndex, Type>> dynamic_types;
  std::vector<VariableIndex> used_variables;
  // The only output, if the statement needs no operators and no statement of its own.
  Expression* simple_expression = nullptr;
  bool calls_routines = false;
  // Set if the expression appends its second argument to this array or text variable.
  std::optional<VariableIndex> extended_variable;
  Type row_type;                              // Of the result rows.
  ObjectId authorized_role_id = kNoObjectId;  // Has the privileges on the tables.
};

struct EmbeddedQuery {
  static constexpr std::string_view kExpressionPrefix = "SELECT ";

  std::shared_ptr<const ParseTree> tree;
  const ParseNode* node = nullptr;
  const NameEntry* visible_names = nullptr;
  size_t index = 0;            // From VariableTable::AddQuery.
  bool is_expression = false;  // The text is kExpressionPrefix and what the user wrote.
  mutable std::shared_ptr<EmbeddedPlan> last_plan;

  // Returns a line for the context of an error.
  std::string Describe() const;
};

// As ParseTree::Parse, but the position of an error refers to `text` as its internal query.
Result<std::shared_ptr<const ParseTree>> ParseEmbeddedText(std::string_view text);

// Returns the statements of `tree`, in which the current names of `variables` are visible.
std::vector<EmbeddedQuery> ListEmbeddedQueries(const std::shared_ptr<const ParseTree>& tree,
                                               VariableTable& variables);

// Requires IsCompilableStatement. `get_type` returns the current type of a variable. Unless
// `should_plan`, the result only describes the statement.
Result<std::shared_ptr<EmbeddedPlan>> CompileEmbeddedQuery(
    const EmbeddedQuery& query, const VariableTable& variables,
    absl::FunctionRef<const Type&(VariableIndex)> get_type, std::shared_ptr<const Catalog> catalog,
    bool should_plan = true);

Type MakeRowType(std::span<const ResultColumn> columns);

}  // namespace tallydb::sql
