#pragma once

// Turns the expressions of a parse tree into typed expressions.

#include <absl/functional/function_ref.h>

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// expression_analyzer.cc

// What the parent of an expression reads from it if it is an array. No function accepts an ordinary
// array with lower bound 0, so this decides whether a cast of an int2vector or oidvector to an
// array is supported.
enum class ArrayUse : uint8_t {
  kWholeValue,
  kElementsAndSubscripts,
  kElements,
  kClientResult,  // As kWholeValue, for a result column of the outermost query.
  // An operand of COALESCE in a kClientResult. For pgcli, a cast to regtype[] keeps lower bound 0.
  kCoalescedClientResult,
};

// A literal or parameter can have the type kUnknown, until the caller coerces it.
Result<Expression*> AnalyzeExpression(Scope& scope, const ParseNode& node,
                                      ArrayUse array_use = ArrayUse::kWholeValue);
Result<Expression*> AnalyzeExpression(Scope& scope, const ParseNode& node, Clause clause);
Result<ExpressionList> AnalyzeExpressions(Scope& scope, ParseNodeList nodes,
                                          ArrayUse array_use = ArrayUse::kWholeValue);
// Analyzes a Boolean expression. Returns null if `node` is null.
Result<Expression*> AnalyzeCondition(Scope& scope, const ParseNode* node, Clause clause);
// Returns the fields of a row constructor, or else the one value of `node`.
Result<ExpressionList> AnalyzeRowFields(Scope& scope, const ParseNode& node);
// Returns the value of a row constructor.
Result<Expression*> MakeRecord(StatementBuilder& builder, ExpressionList fields);
// Returns the expression that `make_body` builds from `operand`, which it can use several times
// although it is evaluated once.
Result<Expression*> BindOperand(StatementBuilder& builder, Expression* operand,
                                absl::FunctionRef<Result<Expression*>(Expression*)> make_body);
// Returns the last part of `names`. Fails with `error_code` if its schema cannot hold that
// built-in.
Result<std::string_view> GetBuiltinName(const Scope& scope, ParseNodeList names,
                                        StatusCode error_code = StatusCode::kUndefinedFunction);

// operator_analyzer.cc

Result<Expression*> AnalyzeOperator(Scope& scope, const PgQuery__AExpr& node);
Result<Expression*> AnalyzeSubLink(Scope& scope, const PgQuery__SubLink& node);
// Returns the columns of a single-row subquery, which share one run of it.
Result<ExpressionList> AnalyzeRowSubquery(Scope& scope, const PgQuery__SubLink& node,
                                          size_t field_count);

// function_analyzer.cc

// Returns true if the two calls have the same value for every row.
bool CanShareWindowResult(const WindowCall& left, const WindowCall& right);

Result<Expression*> AnalyzeFunctionCall(Scope& scope, const PgQuery__FuncCall& node);
Result<Expression*> AnalyzeValueFunction(Scope& scope, const PgQuery__SQLValueFunction& node);
// Analyzes a function in FROM, and appends its columns to `columns`; the caller adds their slots.
// `default_name` names the column of a function without named output columns.
Result<SetCall> AnalyzeTableFunction(Scope& scope, const ParseNode& node,
                                     ParseNodeList column_definitions,
                                     std::string_view default_name,
                                     std::vector<ResultColumn>& columns);
// Applies the direction of `node` to `value`, which must have an ordering.
Result<SortKey> MakeSortKey(StatementBuilder& builder, Expression* value,
                            const PgQuery__SortBy& node);
// Fails with 42883 if the type of `value` has no comparison operators.
Status CheckComparable(const Expression& value);

// Analyzes the arguments, ORDER BY and FILTER of an aggregate call, without a result slot.
Result<AggregateCall> AnalyzeAggregateCall(Scope& scope, const PgQuery__FuncCall& node);

// window_analyzer.cc

Result<Expression*> AnalyzeWindowCall(Scope& scope, const PgQuery__FuncCall& node);
// Checks the names of the WINDOW clause, and the keys of the windows that no call has used.
Status CheckWindowDefinitions(Scope& scope);

// column_name.cc

// Returns the name that PostgreSQL gives to a result column without an alias.
std::string_view DeriveColumnName(const ParseNode& node);
// Returns the name of the function that implements `node`, such as "current_date".
std::string_view GetValueFunctionName(const PgQuery__SQLValueFunction& node);

}  // namespace tallydb::sql
