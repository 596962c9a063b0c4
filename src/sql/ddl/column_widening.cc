#include "sql/ddl/column_widening.h"

#include <algorithm>

#include "sql/analyzer/statement_builder.h"
#include "sql/analyzer/write_rules.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

bool IsVaryingText(TypeId type) { return type == TypeId::kText || type == TypeId::kVarchar; }

bool IsExactNumberType(TypeId type) { return IsIntegerType(type) || type == TypeId::kNumeric; }

// The possible effect of a column's wider type on an expression, for a row on which the expression
// has not failed with the old type.
enum class Effect : uint8_t { kNone, kType, kValue };

// True if a wider type of an argument can change only the type of `call`.
bool IsWidthIndependentCall(const Expression& call) {
  constexpr std::string_view kNames[] = {"+", "-", "*", "/", "%", "abs", "mod"};
  return call.routine == nullptr && std::ranges::count(kNames, call.name) != 0 &&
         std::ranges::all_of(call.arguments, [](const Expression* argument) {
           return IsExactNumberType(argument->type.id);
         });
}

Effect DeriveEffect(const Expression& expression, SlotIndex slot) {
  if (expression.IsSlot(slot)) return Effect::kType;
  Effect effect = Effect::kNone;
  bool has_only_text_operands = true;
  bool has_timestamp_operand = false;
  for (const Expression* argument : expression.arguments) {
    const Effect argument_effect = DeriveEffect(*argument, slot);
    if (argument_effect == Effect::kNone) continue;
    effect = std::max(effect, argument_effect);
    has_only_text_operands &= IsVaryingText(argument->type.id);
    has_timestamp_operand |= argument->type.id == TypeId::kTimestamp;
  }
  if (effect != Effect::kType) return effect;
  if (expression.kind == ExpressionKind::kIsNull) return Effect::kNone;
  if (has_timestamp_operand) return Effect::kValue;
  switch (expression.kind) {
    case ExpressionKind::kCompare:
    case ExpressionKind::kIsDistinct:
    case ExpressionKind::kAnyElement:
    case ExpressionKind::kAllElements: {
      // A comparison with char(n) ignores trailing spaces for varchar, but not for text.
      const bool has_padded_operand =
          std::ranges::any_of(expression.arguments, [](const Expression* argument) {
            return GetElementType(argument->type.id) == TypeId::kBpchar ||
                   (argument->kind == ExpressionKind::kCast &&
                    GetElementType(argument->arguments[0]->type.id) == TypeId::kBpchar);
          });
      return has_padded_operand ? Effect::kValue : Effect::kNone;
    }
    case ExpressionKind::kCase:
    case ExpressionKind::kCoalesce:
    case ExpressionKind::kExtremum:
      return Effect::kType;
    case ExpressionKind::kCast:
      if (!IsExactNumberType(expression.type.id) && !IsVaryingText(expression.type.id))
        return Effect::kValue;
      return expression.cast_context == CastContext::kExplicit ? Effect::kNone : Effect::kType;
    case ExpressionKind::kCall:
      if (IsWidthIndependentCall(expression)) return Effect::kType;
      // No other built-in function distinguishes text from varchar.
      return has_only_text_operands && expression.routine == nullptr &&
                     expression.name != "pg_typeof" && !IsArrayType(expression.type.id)
                 ? Effect::kNone
                 : Effect::kValue;
    default:
      return Effect::kValue;
  }
}

}  // namespace

bool IsWideningConversion(const SchemaEditor& editor, const Type& old_type, const Type& new_type) {
  if (new_type.descriptor) return old_type == new_type;
  if (old_type.id != new_type.id) {
    if (old_type.descriptor) return false;
    if (IsIntegerType(old_type.id) && IsIntegerType(new_type.id))
      return GetTypeSizeBytes(old_type.id) < GetTypeSizeBytes(new_type.id);
    if (old_type.id == TypeId::kTimestamp && new_type.id == TypeId::kTimestampTz) {
      const Result<std::string> zone =
          editor.GetEvaluationContext().session->GetSetting("TimeZone");
      return zone.IsOk() && (*zone == "UTC" || *zone == "Etc/UTC") &&
             IsWideningConversion(editor, {new_type.id, old_type.modifier}, new_type);
    }
    return IsVaryingText(old_type.id) && IsVaryingText(new_type.id) &&
           new_type.modifier == kNoTypeModifier;
  }
  if (old_type == new_type || new_type.modifier == kNoTypeModifier) return true;
  if (old_type.modifier == kNoTypeModifier || old_type.modifier > new_type.modifier) return false;
  if (old_type.id == TypeId::kNumeric)
    return GetModifierScale(old_type.modifier) == GetModifierScale(new_type.modifier);
  using enum TypeId;
  constexpr TypeId kTypesWithMaximum[] = {kVarchar, kVarbit, kTime, kTimestamp, kTimestampTz};
  return std::ranges::count(kTypesWithMaximum, old_type.id) != 0;
}

Result<bool> CanWidenInPlace(const SchemaEditor& editor, const Table& table, int column_index) {
  if (editor.GetGroupFormat() < GroupFormat::kVersion4) return false;
  // A timestamptz has another key encoding, and its operators can depend on the time zone.
  const bool is_timestamp = table.columns[column_index].type.id == TypeId::kTimestamp;
  const auto has_column = [&](const Index* index) { return index->HasColumn(column_index); };
  if (is_timestamp && std::ranges::any_of(table.ListIndexes(), has_column)) return false;
  AnalyzedStatement statement;
  StatementBuilder builder(statement, &editor.GetCatalog(), /*text=*/{});
  const SlotRange slots = builder.AddTableSlots(table.name, table);
  Effect effect = Effect::kNone;
  const auto add_expression = [&](std::string_view text, ConversionRules rules) -> Status {
    if (text.empty()) return {};
    ASSIGN_OR_RETURN(const Expression* expression,
                     AnalyzeStoredExpression(builder, text, rules, &table, slots));
    effect = std::max(effect, DeriveEffect(*expression, slots.begin + column_index));
    return {};
  };
  for (const CheckConstraint& check : table.checks) {
    if (check.is_validated)
      RETURN_IF_ERROR(add_expression(check.expression, check.conversion_rules));
  }
  for (const Index& index : table.indexes) {
    RETURN_IF_ERROR(add_expression(index.predicate, index.conversion_rules));
    for (const IndexColumn& column : index.columns)
      RETURN_IF_ERROR(add_expression(column.expression, column.conversion_rules));
  }
  return effect < (is_timestamp ? Effect::kType : Effect::kValue);
}

}  // namespace tallydb::sql
