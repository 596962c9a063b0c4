#pragma once

// Runs built-in aggregates and those of CREATE AGGREGATE, whose state is a one-column row in
// AggregateState::bytes.

#include "sql/evaluator/evaluator.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

Status AdvanceUserAggregate(const AggregateSteps& steps, Evaluator& evaluator, Arguments arguments,
                            AggregateState& state);
Status FinishUserAggregate(const AggregateSteps& steps, Evaluator& evaluator,
                           const AggregateState& state, Value& result);

inline Status AdvanceAggregate(const AggregateCall& call, Evaluator& evaluator, Arguments arguments,
                               AggregateState& state) {
  return call.steps ? AdvanceUserAggregate(*call.steps, evaluator, arguments, state)
                    : call.function.accumulate(evaluator.GetContext(), arguments, state);
}

// `result` can be a view into `state` or the arena of `evaluator`.
inline Status FinishAggregate(const AggregateCall& call, Evaluator& evaluator,
                              const AggregateState& state, Value& result) {
  if (call.function.check_direct_argument != nullptr && state.row_count == 0) {
    RETURN_IF_ERROR(evaluator.Evaluate(*call.arguments[0], result));
    RETURN_IF_ERROR(call.function.check_direct_argument(result));
  }
  return call.steps
             ? FinishUserAggregate(*call.steps, evaluator, state, result)
             : call.function.finalize(evaluator.GetContext(), state, call.result_type.id, result);
}

}  // namespace tallydb::sql
