#pragma once

// PostgreSQL replaces a call of a simple SQL function by its body. That decides whether and when a
// volatile argument is evaluated, and whether a void result is NULL, so those calls are inlined
// here too.

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// Returns true if the declaration of the routine of `call` allows inlining.
bool IsInliningCandidate(const RoutineCall& call);

// Returns the body of the routine of `call` with the arguments of `call` in place of its
// parameters, or null if the call is not inlined.
Expression* ExpandFunctionBody(StatementBuilder& builder, const Expression& call);

// Converts the function `call` of a FROM clause to an expression, if that could be inlined.
void ExposeInlinableCall(StatementBuilder& builder, SetCall& call);

// Returns the replacement of `call` that evaluates `body`. It keeps the volatility and the security
// level of `call`, and the statement still needs the privilege on the routine.
Expression* MakeInlinedCall(StatementBuilder& builder, const Expression& call, Expression* body);

}  // namespace tallydb::sql
