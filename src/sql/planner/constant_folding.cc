#include "sql/planner/constant_folding.h"

#include <algorithm>

#include "sql/evaluator/evaluator.h"

namespace tallydb::sql {
namespace {

bool IsNullConstant(const Expression* expression) {
  return expression->IsConstant() && expression->constant.IsNull();
}

void ReplaceByConstant(Expression& expression, const Value& value) {
  expression = {.type = expression.type, .constant = value};
}

// The argument keeps its own type modifier, which is what a cast rounds or truncates to.
void ReplaceByArgument(Expression& expression, const Expression& argument) {
  expression = Expression(argument);
}

Status FoldConnective(Expression& expression, Arena& constants) {
  const bool deciding_value = expression.kind == ExpressionKind::kOr;
  ExpressionList remaining;
  for (Expression* argument : expression.arguments) {
    RETURN_IF_ERROR(FoldConstants(argument, constants));
    if (!argument->IsConstant() || argument->constant.IsNull()) {
      remaining.push_back(argument);
    } else if (argument->constant.GetBool() == deciding_value) {
      ReplaceByConstant(expression, argument->constant);
      return {};
    }
  }
  if (remaining.empty()) {
    ReplaceByConstant(expression, Value::MakeBool(!deciding_value));
  } else if (remaining.size() == 1 || std::ranges::all_of(remaining, IsNullConstant)) {
    ReplaceByArgument(expression, *remaining[0]);
  } else {
    expression.arguments = std::move(remaining);
  }
  return {};
}

Status FoldCase(Expression& expression, Arena& constants) {
  ExpressionList remaining;
  Expression* last_result = expression.arguments.back();
  for (size_t index = 0; index + 1 < expression.arguments.size(); index += 2) {
    Expression* condition = expression.arguments[index];
    Expression* result = expression.arguments[index + 1];
    RETURN_IF_ERROR(FoldConstants(condition, constants));
    if (!condition->IsConstant()) {
      RETURN_IF_ERROR(FoldConstants(result, constants));
      remaining.insert(remaining.end(), {condition, result});
    } else if (condition->constant.GetBool()) {
      last_result = result;
      break;
    }
  }
  RETURN_IF_ERROR(FoldConstants(last_result, constants));
  remaining.push_back(last_result);
  expression.arguments = std::move(remaining);
  if (expression.arguments.size() == 1) ReplaceByArgument(expression, *last_result);
  return {};
}

Status FoldCoalesce(Expression& expression, Arena& constants) {
  ExpressionList remaining;
  for (Expression* argument : expression.arguments) {
    RETURN_IF_ERROR(FoldConstants(argument, constants));
    if (IsNullConstant(argument)) continue;
    remaining.push_back(argument);
    if (argument->IsConstant()) break;
  }
  expression.arguments = std::move(remaining);
  if (expression.arguments.empty()) {
    ReplaceByConstant(expression, Value());
  } else if (expression.arguments.size() == 1) {
    ReplaceByArgument(expression, *expression.arguments[0]);
  }
  return {};
}

// Replaces the references to the operand of the innermost kLet.
void SubstituteOperand(Expression& body, const Value& operand) {
  if (body.kind == ExpressionKind::kOperand) return ReplaceByConstant(body, operand);
  if (body.kind == ExpressionKind::kLet) return SubstituteOperand(*body.arguments[0], operand);
  for (Expression* argument : body.arguments) SubstituteOperand(*argument, operand);
}

Status FoldLet(Expression& expression, Arena& constants) {
  Expression* operand = expression.arguments[0];
  Expression* body = expression.arguments[1];
  RETURN_IF_ERROR(FoldConstants(operand, constants));
  if (operand->IsConstant()) SubstituteOperand(*body, operand->constant);
  RETURN_IF_ERROR(FoldConstants(body, constants));
  if (operand->IsConstant()) ReplaceByArgument(expression, *body);
  return {};
}

Status FoldOperation(Expression& expression, Arena& constants) {
  for (Expression* argument : expression.arguments) {
    RETURN_IF_ERROR(FoldConstants(argument, constants));
  }
  if (expression.subquery != nullptr) return {};
  const bool is_strict = (expression.kind == ExpressionKind::kCall && expression.is_strict) ||
                         expression.kind == ExpressionKind::kCompare ||
                         expression.kind == ExpressionKind::kCast;
  if (is_strict && std::ranges::any_of(expression.arguments, IsNullConstant)) {
    ReplaceByConstant(expression, Value());
  } else if (expression.volatility == Volatility::kImmutable &&
             std::ranges::all_of(expression.arguments, &Expression::IsConstant)) {
    Evaluator evaluator;
    evaluator.SetArena(constants);
    const Arena::Mark mark = constants.GetMark();
    Value value;
    RETURN_IF_ERROR(evaluator.Evaluate(expression, value));
    if (expression.kind == ExpressionKind::kCall && value.HasBytes() &&
        value.GetBytes().size() >= kLargeValueSizeBytes) {
      constants.Rewind(mark);  // A cached plan would hold this memory indefinitely.
    } else {
      ReplaceByConstant(expression, value);
    }
  }
  return {};
}

Status FoldAll(const ExpressionList& expressions, Arena& constants) {
  for (Expression* expression : expressions) RETURN_IF_ERROR(FoldConstants(expression, constants));
  return {};
}

Status FoldSource(const Source* source, Arena& constants) {
  if (source == nullptr) return {};
  for (const SetCall& call : source->calls) RETURN_IF_ERROR(FoldAll(call.arguments, constants));
  for (const ExpressionList& row : source->rows) RETURN_IF_ERROR(FoldAll(row, constants));
  RETURN_IF_ERROR(FoldConstants(source->condition, constants));
  RETURN_IF_ERROR(FoldSource(source->left, constants));
  return FoldSource(source->right, constants);
}

}  // namespace

Status FoldConstants(Expression* expression, Arena& constants) {
  if (expression == nullptr) return {};
  switch (expression->kind) {
    case ExpressionKind::kConstant:
    case ExpressionKind::kParameter:
    case ExpressionKind::kSlot:
    case ExpressionKind::kOperand:
    case ExpressionKind::kCached:
      return {};
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
      return FoldConnective(*expression, constants);
    case ExpressionKind::kCase:
      return FoldCase(*expression, constants);
    case ExpressionKind::kCoalesce:
      return FoldCoalesce(*expression, constants);
    case ExpressionKind::kLet:
      return FoldLet(*expression, constants);
    default:
      return FoldOperation(*expression, constants);
  }
}

Status FoldQueryConstants(Query& query, Arena& constants) {
  ExpressionList expressions = ListUpperExpressions(query);
  const auto append = [&](const ExpressionList& others) {
    expressions.insert(expressions.end(), others.begin(), others.end());
  };
  append({query.where, query.offset, query.limit});
  for (const GroupKey& key : query.group_keys) expressions.push_back(key.value);
  for (const AggregateCall& call : query.aggregates) AppendExpressions(call, expressions);
  if (const std::optional<Modification>& modification = query.modification) {
    append(modification->inserted_values);
    for (const Assignment& assignment : modification->assignments) append({assignment.value});
    if (modification->on_conflict) append({modification->on_conflict->condition});
  }
  RETURN_IF_ERROR(FoldAll(expressions, constants));
  return FoldSource(query.from, constants);
}

}  // namespace tallydb::sql
