#pragma once

// Calls whose arguments are not simply those in their parentheses.

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// Returns the declared type of `argument` if that is a client's parameter of type void, or null.
Type* FindVoidParameterType(Scope& scope, const ParseNode& argument);

// Appends the key of WITHIN GROUP to `arguments`. Fails if `name` and the clause do not agree.
Status AddOrderedSetArgument(Scope& scope, const PgQuery__FuncCall& node, std::string_view name,
                             ExpressionList& arguments);

// Resolves a built-in function whose last argument is an array after VARIADIC.
Result<ResolvedFunction> ResolveVariadicCall(StatementBuilder& builder, std::string_view name,
                                             ExpressionList& arguments);

// True for json_populate_record, json_to_record, and their jsonb and set forms.
bool IsJsonRecordFunction(std::string_view name);
// Gives `arguments` the form of sql/functions/json_records.h. The caller checks the domains of a
// scalar result.
Result<ResolvedFunction> ResolveJsonRecordCall(StatementBuilder& builder, std::string_view name,
                                               ParseNodeList column_definitions,
                                               ExpressionList& arguments);

}  // namespace tallydb::sql
