#include "sql/deparser/printed_expression.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "sql/names/object_names.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {

std::string ExpressionSyntax::FormatLiteral(const Expression& constant) const {
  const Value& value = constant.constant;
  const TypeId type = constant.type.id;
  if (value.IsNull()) return "NULL";
  if (type == TypeId::kBool) return value.GetBool() ? "true" : "false";
  std::string text = IsOidAliasType(type)
                         ? FormatObjectName(context_.catalog, type, value.GetInteger())
                         : FormatValue(value, context_.evaluation);
  const bool is_number_token =
      type == TypeId::kInt4 || (type == TypeId::kNumeric && text.find('.') != std::string::npos);
  if (is_number_token && absl::ascii_isdigit(text[0])) return text;
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

PrintedExpression ExpressionSyntax::PrintConstant(const Expression& constant) const {
  std::string text = FormatLiteral(constant);
  if (constant.type.id != TypeId::kUnknown && (constant.constant.IsNull() || text[0] == '\''))
    text += "::" + FormatTypeReference(context_.catalog, constant.type);
  return {text, PrintedKind::kConstant, &constant};
}

PrintedExpression ExpressionSyntax::PrintCast(const PrintedExpression& operand,
                                              const Type& target) const {
  const std::string suffix = "::" + FormatTypeReference(context_.catalog, target);
  const Type& source = operand.value->type;
  if (operand.kind == PrintedKind::kConstant && GetTypeOid(source) == GetTypeOid(target))
    return {FormatLiteral(*operand.value) + suffix};
  if (!is_pretty_) return {"(" + operand.text + ")" + suffix};
  // In PostgreSQL, only a cast that calls a function counts as a primary expression.
  const bool calls_function =
      !IsDomainType(target) &&
      (target.modifier != kNoTypeModifier || source.id == TypeId::kBool ||
       (!IsStringType(source.id) && !IsStringType(target.id) && !IsArrayType(target.id)));
  return {FormatOperand(operand) + suffix, calls_function || operand.kind <= PrintedKind::kConstant
                                               ? PrintedKind::kPrimary
                                               : PrintedKind::kOther};
}

std::string ExpressionSyntax::FormatOperand(const PrintedExpression& operand,
                                            PrintedKind last_bare_kind) const {
  return is_pretty_ && operand.kind > last_bare_kind ? "(" + operand.text + ")" : operand.text;
}

PrintedExpression ExpressionSyntax::MakeCompound(PrintedKind kind, const std::string& text) const {
  return {is_pretty_ ? text : "(" + text + ")", kind};
}

PrintedExpression ExpressionSyntax::PrintOperator(
    std::string_view name, const std::vector<PrintedExpression>& operands) const {
  using enum PrintedKind;
  if (operands.size() == 1)
    return MakeCompound(kTest, fmt::format("{} {}", name, FormatOperand(operands[0])));
  const auto print = [&](PrintedKind kind, PrintedKind last_bare_left,
                         PrintedKind last_bare_right) {
    return MakeCompound(kind, fmt::format("{} {} {}", FormatOperand(operands[0], last_bare_left),
                                          name, FormatOperand(operands[1], last_bare_right)));
  };
  if (name == "+" || name == "-") return print(kSum, kSum, kProduct);
  if (name == "*" || name == "/" || name == "%") return print(kProduct, kProduct, kConstant);
  return print(kTest, kConstant, kConstant);
}

PrintedExpression ExpressionSyntax::PrintPostfix(const PrintedExpression& operand, PrintedKind kind,
                                                 std::string_view suffix) const {
  return MakeCompound(kind, fmt::format("{} {}", FormatOperand(operand), suffix));
}

PrintedExpression ExpressionSyntax::PrintConnective(
    PrintedKind kind, const std::vector<PrintedExpression>& operands) const {
  if (kind == PrintedKind::kNot)
    return MakeCompound(kind, "NOT " + FormatOperand(operands[0], PrintedKind::kTest));
  return MakeCompound(kind, absl::StrJoin(operands, kind == PrintedKind::kAnd ? " AND " : " OR ",
                                          [&](std::string* text, const PrintedExpression& operand) {
                                            *text += FormatOperand(operand, kind);
                                          }));
}

std::string JoinPrintedExpressions(const std::vector<PrintedExpression>& items) {
  return absl::StrJoin(
      items, ", ", [](std::string* text, const PrintedExpression& item) { *text += item.text; });
}

std::string IndentSqlLines(std::string_view text) {
  std::string output;
  char open_quote = '\0';
  for (const char character : text) {
    if (character == '\n' && open_quote == '\0') {
      absl::StripTrailingAsciiWhitespace(&output);
      output += "\n    ";
      continue;
    }
    output += character;
    if (character == open_quote) {
      open_quote = '\0';
    } else if (open_quote == '\0' && (character == '\'' || character == '"')) {
      open_quote = character;
    }
  }
  return output;
}

}  // namespace tallydb::sql
