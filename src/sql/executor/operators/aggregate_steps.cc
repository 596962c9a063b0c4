#include "sql/executor/operators/aggregate_steps.h"

#include <algorithm>

#include "sql/types/row_codec.h"

namespace tallydb::sql {

namespace {

Status LoadAggregateState(const AggregateSteps& steps, Evaluator& evaluator,
                          const AggregateState& state) {
  Value& value = evaluator.GetSlot(steps.slots.begin);
  value = {};
  if (state.row_count > 0) return DecodeRow(state.bytes, {&value, 1}).GetStatus();
  return steps.initial_state != nullptr ? evaluator.Evaluate(*steps.initial_state, value)
                                        : Status();
}

}  // namespace

Status AdvanceUserAggregate(const AggregateSteps& steps, Evaluator& evaluator, Arguments arguments,
                            AggregateState& state) {
  // Without an initial value, the first input of a strict function becomes the state.
  Value next_state = arguments[0];
  if (state.row_count > 0 || steps.initial_state != nullptr || !steps.next_state->is_strict) {
    RETURN_IF_ERROR(LoadAggregateState(steps, evaluator, state));
    std::ranges::copy(arguments, evaluator.GetSlots(steps.slots).begin() + 1);
    RETURN_IF_ERROR(evaluator.Evaluate(*steps.next_state, next_state));
  }
  std::string bytes;  // `next_state` can be a view into the old state.
  AppendRowValue(bytes, next_state);
  state.bytes.assign(bytes);
  ++state.row_count;
  return {};
}

Status FinishUserAggregate(const AggregateSteps& steps, Evaluator& evaluator,
                           const AggregateState& state, Value& result) {
  RETURN_IF_ERROR(LoadAggregateState(steps, evaluator, state));
  return evaluator.Evaluate(*steps.result, result);
}

}  // namespace tallydb::sql
