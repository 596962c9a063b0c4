#pragma once

// Analysis of the calls of functions and procedures that the catalog defines.

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// Returns true if the searched schemas have a routine with the name of `node`.
Result<bool> HasRoutineName(const Scope& scope, const PgQuery__FuncCall& node);
bool HasUserAggregateName(const Scope& scope, const PgQuery__FuncCall& node);

// Sets `arguments` to one value for each input parameter of the routine that `node` calls. If no
// routine is the best match, returns null and sets them to the positional arguments.
Result<RoutineCall*> ResolveRoutineCall(Scope& scope, const PgQuery__FuncCall& node,
                                        ExpressionList& arguments, bool is_call_statement = false);

// Requires a function that does not return a set.
Expression* MakeRoutineExpression(StatementBuilder& builder, const RoutineCall& call,
                                  ExpressionList arguments);

// Applies the column definition list of a function in FROM, which can be empty.
Status ApplyColumnDefinitions(const Catalog& catalog, ParseNodeList definitions, RoutineCall& call);

// Returns the rows of any function, and appends their columns to `columns`.
SetCall MakeRoutineSetCall(StatementBuilder& builder, const RoutineCall& call,
                           ExpressionList arguments, std::string_view default_name,
                           std::vector<ResultColumn>& columns);

// Analyzes CALL, and describes its result. The outputs of the query are the input arguments.
Result<Query*> AnalyzeCallStatement(Scope& parent, const PgQuery__CallStmt& node);

// Returns the record type of a column definition list.
Result<Type> ResolveColumnDefinitions(const Catalog& catalog, ParseNodeList definitions);

}  // namespace tallydb::sql
