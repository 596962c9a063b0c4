#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/tree/expression.h"

namespace tallydb::sql {

class RoutineCaller;

// Evaluates expressions on the slots and parameters of one execution. Not thread-safe.
class Evaluator {
 public:
  class SubqueryRunner {
   public:
    virtual Status EvaluateSubquery(const Expression& expression, Value& result) = 0;

   protected:
    ~SubqueryRunner() = default;
  };

  // `subquery_runner` can be null if no expression has a subquery.
  explicit Evaluator(size_t slot_count = 0, size_t cache_count = 0,
                     SubqueryRunner* subquery_runner = nullptr)
      : slots_(slot_count), caches_(cache_count), subquery_runner_(subquery_runner) {}

  // Starts an execution. Results go to context.arena until SetArena is called.
  void Begin(const EvaluationContext& context, std::span<const Value> parameters);
  void End();

  EvaluationContext& GetContext() { return context_; }
  // A literal that analysis has not converted is read with the settings of Begin, however late it
  // is evaluated. This takes them from the execution that this one replaces.
  void CopyLiteralSettings(const Evaluator& other) {
    literal_time_zone_ = other.literal_time_zone_;
    literal_styles_ = other.literal_styles_;
  }
  void SetArena(Arena& arena) { context_.arena = &arena; }
  // Frees the earlier results in `arena`, and directs new ones to it.
  void ResetArena(Arena& arena) {
    arena.Reset();
    SetArena(arena);
  }
  // Its content lasts until End is called.
  Arena& GetExecutionArena() { return execution_arena_; }

  // Evaluates each of `checks` and discards its value.
  Status RunChecks(const ExpressionList& checks);

  // Makes the kCached expressions with `cache_indexes` compute their values again.
  void InvalidateCaches(std::span<const int> cache_indexes) {
    for (const int index : cache_indexes) caches_[index].is_valid = false;
  }

  // True if a volatile function or a trigger has run since Begin, in a nested statement too.
  bool HasSideEffects() const { return has_side_effects_; }
  void RecordSideEffect();

  Value& GetSlot(SlotIndex slot) { return slots_[slot]; }
  std::span<Value> GetSlots(SlotRange range) {
    return {slots_.data() + range.begin, static_cast<size_t>(range.GetSize())};
  }
  std::span<const Value> GetParameters() const { return parameters_; }
  void SetParameters(std::span<const Value> parameters) { parameters_ = parameters; }

  // `result` can be a view into the arena, a constant, a parameter or the data of a slot. It must
  // not be a slot that `expression` reads, unless `expression` is that slot.
  [[gnu::always_inline]] Status Evaluate(const Expression& expression, Value& result) {
    switch (expression.kind) {
      case ExpressionKind::kSlot:
        result = slots_[expression.index];
        return {};
      case ExpressionKind::kParameter:
        result = parameters_[expression.index];
        return {};
      case ExpressionKind::kConstant:
        result = expression.constant;
        return {};
      default:
        return EvaluateComposite(expression, result);
    }
  }
  Status EvaluateAll(const ExpressionList& expressions, Value* results);
  // Returns whether every one of `conditions` is true.
  Result<bool> TestConditions(std::span<Expression* const> conditions);

  // Runs `evaluate`, whose error the statement may never reach, and returns whether it has
  // succeeded. Fails if the error is an interrupt or follows a side effect, which needs a rollback.
  Result<bool> RunSpeculatively(absl::FunctionRef<Status()> evaluate);
  // Runs `call`, which calls one routine, and records its side effects: even a STABLE routine can
  // call a volatile function.
  Status RunRoutineCall(absl::FunctionRef<Status(RoutineCaller&)> call);

 private:
  struct Cache {
    std::optional<Value> value;
    std::vector<Value> sorted_elements;  // Of an array `value`, once it is searched.
    bool is_valid = false;
    // The expression has had a second value. Storing each would grow the execution's arena.
    bool is_disabled = false;
  };

  Status EvaluateComposite(const Expression& expression, Value& result);
  Status EvaluateCall(const Expression& expression, Value& result);
  Status EvaluateCast(const Expression& expression, const Value& value, Value& result);
  Status EvaluateUnary(const Expression& expression, Value& result);
  Status EvaluateBinary(const Expression& expression, Value& result);
  Status EvaluateConnective(const Expression& expression, Value& result);
  Status EvaluateCase(const Expression& expression, Value& result);
  Status EvaluateChoice(const Expression& expression, Value& result);
  Status EvaluateArray(const Expression& expression, Value& result);
  Status EvaluateLet(const Expression& expression, Value& result);
  Status EvaluateCached(const Expression& expression, Value& result);
  Status CompareWithElements(const Expression& expression, const Value& left, const Value& array,
                             Value& result);
  Status SearchCachedArray(Cache& cache, const Value& left, bool is_any, Value& result);

  EvaluationContext context_;
  TimeZone literal_time_zone_;
  TextStyles literal_styles_;
  std::vector<Value> slots_;
  std::span<const Value> parameters_;
  Value operand_;
  bool has_side_effects_ = false;
  uint32_t evaluated_node_count_ = 0;
  std::vector<Cache> caches_;
  Arena execution_arena_;
  SubqueryRunner* const subquery_runner_;
};

}  // namespace tallydb::sql
