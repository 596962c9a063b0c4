#include "sql/analyzer/variable_references.h"

namespace tallydb::sql {

Result<Expression*> FindVariableReference(Scope& scope, ParseNodeList fields) {
  if (scope.variables == nullptr) return nullptr;
  const bool is_star = fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
  if (is_star && fields.size() == 1) return nullptr;
  std::vector<std::string_view> names;
  for (const ParseNode* field : fields) names.push_back(GetStringValue(*field));
  if (is_star) names.back() = "*";

  bool is_column = false;
  if (is_star || names.size() == 1) {
    is_column = scope.ResolveRelation(names[names.size() - (is_star ? 2 : 1)]).IsOk();
  }
  if (!is_star) {
    const Status status = scope.ResolveColumn(fields).GetStatus();
    is_column |= status.IsOk() || status.GetCode() == StatusCode::kAmbiguousColumn;
  }
  const NameConflictRule rule = scope.variables->GetConflictRule();
  if (is_column && rule == NameConflictRule::kUseColumn) return nullptr;
  Result<Expression*> variable = scope.variables->ResolveName(scope.builder, names);
  if (!is_column) return variable;
  if (variable.GetStatus().GetCode() == StatusCode::kUndefinedColumn) return nullptr;
  if (!variable.IsOk() || *variable == nullptr || rule == NameConflictRule::kUseVariable) {
    return variable;
  }
  return MakeError(StatusCode::kAmbiguousColumn, "column reference \"{}\" is ambiguous",
                   fmt::join(names, "."))
      .WithDetail("It could refer to either a PL/pgSQL variable or a table column.");
}

Result<Expression*> AnalyzeParameterReference(Scope& scope, int number) {
  if (scope.variables == nullptr) return scope.builder.GetCoercer().MakeParameter(number);
  const std::string name = fmt::format("${}", number);
  const std::string_view names[] = {name};
  ASSIGN_OR_RETURN(Expression* const variable, scope.variables->ResolveName(scope.builder, names));
  if (variable != nullptr) return variable;
  return MakeError(StatusCode::kUndefinedParameter, "there is no parameter {}", name);
}

}  // namespace tallydb::sql
