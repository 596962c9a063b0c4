#include "sql/evaluator/evaluator.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>

#include "sql/evaluator/routine_caller.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/errors.h"
#include "sql/types/session_services.h"
#include "transaction/errors.h"

namespace tallydb::sql {
namespace {

// Requires that neither value is NULL.
int CompareNonNull(const Value& left, const Value& right) {
  if (!left.HasBytes() && left.GetType() != TypeId::kNumeric && !IsFloatType(left.GetType())) {
    return static_cast<int>(left.GetInteger() > right.GetInteger()) -
           static_cast<int>(left.GetInteger() < right.GetInteger());
  }
  return CompareValues(left, right);
}

bool ContainsRecord(const Value& value) {
  return GetElementType(value.GetType()) == TypeId::kRecord;
}

Status CheckFieldTypes(const Value& left, const Value& right) {
  return ContainsRecord(left) ? CheckRecordsComparable(left, right) : Status();
}

bool IsLess(const Value& left, const Value& right) { return CompareValues(left, right) < 0; }

// A value beyond the range of `type` is between its finite values and its infinity.
Status CastComparedDateTime(EvaluationContext& context, const Value& value, const Type& type,
                            Value& result) {
  Status status = CastValue(context, value, type, CastContext::kImplicit, result);
  if (status.GetCode() != StatusCode::kDatetimeFieldOverflow) return status;
  result = Value::MakeInteger(
      type.id, value.GetInteger() > 0 ? kTimestampInfinity - 1 : kTimestampNegativeInfinity + 1);
  return {};
}

}  // namespace

void Evaluator::Begin(const EvaluationContext& context, std::span<const Value> parameters) {
  context_ = context;
  literal_time_zone_ = context.time_zone;
  literal_styles_ = context.styles;
  parameters_ = parameters;
  has_side_effects_ = false;
}

void Evaluator::RecordSideEffect() {
  has_side_effects_ = true;
  if (context_.session != nullptr) context_.session->GetRoutineCaller().RecordSideEffect();
}

Result<bool> Evaluator::RunSpeculatively(absl::FunctionRef<Status()> evaluate) {
  const bool had_side_effects = std::exchange(has_side_effects_, false);
  Status status = evaluate();
  const bool can_discard_error = !has_side_effects_ && !IsInterrupt(status);
  has_side_effects_ |= had_side_effects;
  if (status.IsOk() || can_discard_error) return status.IsOk();
  return status;
}

Status Evaluator::RunRoutineCall(absl::FunctionRef<Status(RoutineCaller&)> call) {
  RoutineCaller& caller = context_.session->GetRoutineCaller();
  const uint64_t initial_count = caller.GetSideEffectCount();
  Status status = call(caller);
  has_side_effects_ |= caller.GetSideEffectCount() != initial_count;
  return status;
}

void Evaluator::End() {
  for (Cache& cache : caches_) cache = {};
  execution_arena_.Reset();
}

Status Evaluator::EvaluateAll(const ExpressionList& expressions, Value* results) {
  for (const Expression* expression : expressions) {
    RETURN_IF_ERROR(Evaluate(*expression, *results++));
  }
  return {};
}

Result<bool> Evaluator::TestConditions(std::span<Expression* const> conditions) {
  for (const Expression* condition : conditions) {
    Value value;
    if (condition->kind == ExpressionKind::kCompare) {  // The most frequent case saves two calls.
      Value right;
      RETURN_IF_ERROR(Evaluate(*condition->arguments[0], value));
      RETURN_IF_ERROR(Evaluate(*condition->arguments[1], right));
      if (value.IsNull() || right.IsNull()) return false;
      if (value.HasBytes()) RETURN_IF_ERROR(CheckFieldTypes(value, right));
      if (!SatisfiesComparison(condition->comparison, CompareNonNull(value, right))) return false;
      continue;
    }
    RETURN_IF_ERROR(Evaluate(*condition, value));
    if (!value.GetBool()) return false;
  }
  return true;
}

Status Evaluator::EvaluateComposite(const Expression& expression, Value& result) {
  // A cached plan can run with less free stack than its analysis had.
  constexpr uint32_t kNodesPerStackCheck = 32;
  if (++evaluated_node_count_ % kNodesPerStackCheck == 0) {
    RETURN_IF_ERROR(CheckStackDepth());
    // One expression can have thousands of results that are each below kLargeValueSizeBytes.
    if (context_.arena != nullptr && context_.arena->GetSizeBytes() >= kLargeValueSizeBytes)
      RETURN_IF_ERROR(CheckElementInterrupts(context_));
  }
  switch (expression.kind) {
    case ExpressionKind::kConstant:
    case ExpressionKind::kParameter:
    case ExpressionKind::kSlot:
      return Evaluate(expression, result);
    case ExpressionKind::kCall:
      return EvaluateCall(expression, result);
    case ExpressionKind::kCast:
    case ExpressionKind::kNot:
    case ExpressionKind::kIsNull:
    case ExpressionKind::kIsTrue:
      return EvaluateUnary(expression, result);
    case ExpressionKind::kCompare:
    case ExpressionKind::kIsDistinct:
    case ExpressionKind::kSubscript:
    case ExpressionKind::kAnyElement:
    case ExpressionKind::kAllElements:
      return EvaluateBinary(expression, result);
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
      return EvaluateConnective(expression, result);
    case ExpressionKind::kCase:
      return EvaluateCase(expression, result);
    case ExpressionKind::kCoalesce:
    case ExpressionKind::kExtremum:
      return EvaluateChoice(expression, result);
    case ExpressionKind::kArray:
      return EvaluateArray(expression, result);
    case ExpressionKind::kLet:
      return EvaluateLet(expression, result);
    case ExpressionKind::kOperand:
      result = operand_;
      return {};
    case ExpressionKind::kCached:
      return EvaluateCached(expression, result);
    case ExpressionKind::kScalarSubquery:
    case ExpressionKind::kExistsSubquery:
    case ExpressionKind::kArraySubquery:
    case ExpressionKind::kAnySubquery:
      break;
  }
  return subquery_runner_->EvaluateSubquery(expression, result);
}

Status Evaluator::EvaluateCall(const Expression& expression, Value& result) {
  absl::FixedArray<Value, 4> arguments(expression.arguments.size());
  bool has_null = false;
  for (size_t index = 0; index < arguments.size(); ++index) {
    RETURN_IF_ERROR(Evaluate(*expression.arguments[index], arguments[index]));
    has_null |= arguments[index].IsNull();
    // A call can take long although its result is small.
    if (arguments[index].HasBytes() && arguments[index].GetBytes().size() >= kLargeValueSizeBytes)
        [[unlikely]]
      RETURN_IF_ERROR(CheckElementInterrupts(context_));
  }
  result = {};
  if (has_null && expression.is_strict) return {};
  if (expression.volatility == Volatility::kVolatile) RecordSideEffect();
  context_.collation = expression.collation;
  if (expression.routine != nullptr) {
    return RunRoutineCall([&](RoutineCaller& caller) {
      return caller.CallFunction(*expression.routine, arguments, *context_.arena, result);
    });
  }
  RETURN_IF_ERROR(expression.function(context_, arguments, result));
  // NULL has no type, so a polymorphic function cannot always derive that of its result.
  if (has_null && IsArrayType(result.GetType()))
    result = result.WithType(MakeArrayType(GetElementType(expression.type.id)));
  return {};
}

Status Evaluator::EvaluateCast(const Expression& expression, const Value& value, Value& result) {
  if (expression.is_compared_datetime)
    return CastComparedDateTime(context_, value, expression.type, result);
  if (expression.arguments[0]->type.id != TypeId::kUnknown)
    return CastValue(context_, value, expression.type, expression.cast_context, result);
  EvaluationContext context = context_;
  context.time_zone = literal_time_zone_;
  context.styles = literal_styles_;
  return CastValue(context, value, expression.type, expression.cast_context, result);
}

Status Evaluator::EvaluateUnary(const Expression& expression, Value& result) {
  Value value;
  RETURN_IF_ERROR(Evaluate(*expression.arguments[0], value));
  if (expression.kind == ExpressionKind::kCast) return EvaluateCast(expression, value, result);
  if (expression.kind == ExpressionKind::kNot) {
    result = value.IsNull() ? value : Value::MakeBool(!value.GetBool());
  } else {
    result = Value::MakeBool(expression.kind == ExpressionKind::kIsNull ? value.IsNull()
                                                                        : value.GetBool());
  }
  return {};
}

Status Evaluator::EvaluateBinary(const Expression& expression, Value& result) {
  Value left;
  Value right;
  RETURN_IF_ERROR(Evaluate(*expression.arguments[0], left));
  RETURN_IF_ERROR(Evaluate(*expression.arguments[1], right));
  const bool has_null = left.IsNull() || right.IsNull();
  switch (expression.kind) {
    case ExpressionKind::kCompare:
      RETURN_IF_ERROR(CheckFieldTypes(left, right));
      result = has_null ? Value()
                        : Value::MakeBool(SatisfiesComparison(expression.comparison,
                                                              CompareNonNull(left, right)));
      return {};
    case ExpressionKind::kIsDistinct:
      RETURN_IF_ERROR(CheckFieldTypes(left, right));
      result = Value::MakeBool(CompareValues(left, right) != 0);
      return {};
    case ExpressionKind::kSubscript:
      result = has_null ? Value() : GetElementAt(left, right.GetInteger());
      return {};
    default:
      return CompareWithElements(expression, left, right, result);
  }
}

Status Evaluator::CompareWithElements(const Expression& expression, const Value& left,
                                      const Value& array, Value& result) {
  constexpr size_t kMinimumSearchedSizeBytes = 48;
  const bool is_any = expression.kind == ExpressionKind::kAnyElement;
  result = {};
  if (array.IsNull()) return {};
  const Expression& array_expression = *expression.arguments[1];
  if (array_expression.kind == ExpressionKind::kCached &&
      caches_[array_expression.index].is_valid && !left.IsNull() && !ContainsRecord(left) &&
      expression.comparison == (is_any ? Comparison::kEqual : Comparison::kNotEqual) &&
      array.GetBytes().size() >= kMinimumSearchedSizeBytes) {
    return SearchCachedArray(caches_[array_expression.index], left, is_any, result);
  }
  bool has_null = false;
  std::array<Value, 2> operands = {left};
  for (ElementReader reader(array); reader.ReadNext(operands[1]);) {
    RETURN_IF_ERROR(CheckElementInterrupts(context_));
    Value test;
    if (left.IsNull() || operands[1].IsNull()) {
      test = {};
    } else if (expression.comparison != Comparison::kNone) {
      RETURN_IF_ERROR(CheckFieldTypes(left, operands[1]));
      test = Value::MakeBool(
          SatisfiesComparison(expression.comparison, CompareNonNull(left, operands[1])));
    } else {
      context_.collation = expression.collation;
      RETURN_IF_ERROR(expression.function(context_, operands, test));
    }
    has_null |= test.IsNull();
    if (!test.IsNull() && test.GetBool() == is_any) {
      result = test;
      return {};
    }
  }
  if (!has_null) result = Value::MakeBool(!is_any);
  return {};
}

Status Evaluator::SearchCachedArray(Cache& cache, const Value& left, bool is_any, Value& result) {
  std::vector<Value>& elements = cache.sorted_elements;
  if (elements.empty()) {
    ASSIGN_OR_RETURN(elements, TryGetElements(*cache.value));
    std::ranges::sort(elements, IsLess);
  }
  const bool is_found = std::ranges::binary_search(elements, left, IsLess);
  result = !is_found && elements.back().IsNull() ? Value() : Value::MakeBool(is_found == is_any);
  return {};
}

Status Evaluator::EvaluateConnective(const Expression& expression, Value& result) {
  const bool deciding_value = expression.kind == ExpressionKind::kOr;
  bool has_null = false;
  for (const Expression* argument : expression.arguments) {
    RETURN_IF_ERROR(Evaluate(*argument, result));
    if (!result.IsNull() && result.GetBool() == deciding_value) return {};
    has_null |= result.IsNull();
  }
  result = has_null ? Value() : Value::MakeBool(!deciding_value);
  return {};
}

Status Evaluator::EvaluateCase(const Expression& expression, Value& result) {
  const ExpressionList& arguments = expression.arguments;
  for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
    RETURN_IF_ERROR(Evaluate(*arguments[index], result));
    if (result.GetBool()) return Evaluate(*arguments[index + 1], result);
  }
  return Evaluate(*arguments.back(), result);
}

Status Evaluator::EvaluateChoice(const Expression& expression, Value& result) {
  result = {};
  for (const Expression* argument : expression.arguments) {
    Value value;
    RETURN_IF_ERROR(Evaluate(*argument, value));
    if (value.IsNull()) continue;
    RETURN_IF_ERROR(CheckFieldTypes(value, result));
    if (result.IsNull() ||
        SatisfiesComparison(expression.comparison, CompareNonNull(value, result))) {
      result = value;
    }
    if (expression.kind == ExpressionKind::kCoalesce) break;
  }
  return {};
}

Status Evaluator::EvaluateArray(const Expression& expression, Value& result) {
  absl::FixedArray<Value, 8> elements(expression.arguments.size());
  RETURN_IF_ERROR(EvaluateAll(expression.arguments, elements.data()));
  RETURN_IF_ERROR(CheckElementLimits(elements));
  result = MakeArray(expression.type.id, elements, *context_.arena);
  return {};
}

Status Evaluator::EvaluateLet(const Expression& expression, Value& result) {
  Value operand;
  RETURN_IF_ERROR(Evaluate(*expression.arguments[0], operand));
  std::swap(operand_, operand);
  Status status = Evaluate(*expression.arguments[1], result);
  operand_ = operand;
  return status;
}

Status Evaluator::RunChecks(const ExpressionList& checks) {
  for (const Expression* check : checks) {
    Arena* const arena = std::exchange(context_.arena, &execution_arena_);
    Value unused_value;
    Status status = Evaluate(*check, unused_value);
    context_.arena = arena;
    RETURN_IF_ERROR(std::move(status));
  }
  return {};
}

Status Evaluator::EvaluateCached(const Expression& expression, Value& result) {
  Cache& cache = caches_[expression.index];
  if (!cache.is_valid) {
    RETURN_IF_ERROR(Evaluate(*expression.arguments[0], result));
    cache.is_disabled =
        cache.is_disabled || (cache.value && !AreConstantsIdentical(*cache.value, result));
    if (cache.is_disabled) return {};
    if (!cache.value) cache.value = result.CopyTo(execution_arena_);
    cache.is_valid = true;
  }
  result = *cache.value;
  return {};
}

}  // namespace tallydb::sql
