#pragma once

// PostgreSQL replaces a call of a simple SQL function by its body. That decides whether and when a
// volatile argument is evaluated, and whether a void result is NULL, so those calls are inlined
// here too.

#include <set>

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// Returns true if the declaration of the routine of `call` allows inlining.
bool IsInliningCandidate(const RoutineCall& call);

// Returns the body of the routine of `call` with the arguments of `call` in place of its
// parameters, or null if PostgreSQL does not inline the call. `query` contains the call, or is
// null.
Expression* ExpandFunctionBody(StatementBuilder& builder, const Expression& call,
                               const Query* query);

// Returns true if inlining can change the side effects or the result of `call` itself.
bool CanObserveInlining(const RoutineCall& call, const ExpressionList& arguments);

// Returns the slots that `expression` reads from the calls of `query` whose removal is observable:
// set-returning calls, and aggregate and window calls with a volatile input.
std::set<SlotIndex> ListObservableCallSlots(const Query& query, const Expression& expression);

bool IsRowConstructor(const Expression& expression);

// Returns the body that `expression` evaluates if it is a result of MakeInlinedCall, else
// `expression`.
Expression* StripInlinedCalls(Expression* expression);

// Converts the function `call` of a FROM clause to an expression, if that could be inlined.
void ExposeInlinableCall(StatementBuilder& builder, SetCall& call);

// Returns the replacement of `call` that evaluates `body`. It keeps the volatility and the security
// level of `call`, and the statement still needs the privilege on the routine.
Expression* MakeInlinedCall(StatementBuilder& builder, const Expression& call, Expression* body);

}  // namespace tallydb::sql
