#pragma once

// PostgreSQL's rules for the constants, casts and parentheses of a printed expression.

#include <string>
#include <string_view>
#include <vector>

#include "sql/analyzer/schema_expressions.h"

namespace tallydb::sql {

// The outermost construct of an expression, which determines where it needs parentheses.
enum class PrintedKind : uint8_t {
  kPrimary,  // Never needs them: a column or a call.
  kConstant,
  kProduct,  // * / %
  kSum,      // + -
  kTest,     // Any other operator, and IS.
  kNot,
  kAnd,
  kOr,
  kOther,  // Needs them in every operand.
};

struct PrintedExpression {
  std::string text;
  PrintedKind kind = PrintedKind::kPrimary;
  Expression* value = nullptr;  // Has the type of `text`.
};

class ExpressionSyntax {
 public:
  ExpressionSyntax(const SchemaContext& context, bool is_pretty)
      : context_(context), is_pretty_(is_pretty) {}

  PrintedExpression PrintConstant(const Expression& constant) const;
  PrintedExpression PrintCast(const PrintedExpression& operand, const Type& target) const;
  // `operands` has one element for a prefix operator.
  PrintedExpression PrintOperator(std::string_view name,
                                  const std::vector<PrintedExpression>& operands) const;
  PrintedExpression PrintPostfix(const PrintedExpression& operand, PrintedKind kind,
                                 std::string_view suffix) const;
  // `kind` is kNot, kAnd or kOr.
  PrintedExpression PrintConnective(PrintedKind kind,
                                    const std::vector<PrintedExpression>& operands) const;
  // Returns the text of `operand`, in parentheses if its kind is after `last_bare_kind`.
  std::string FormatOperand(const PrintedExpression& operand,
                            PrintedKind last_bare_kind = PrintedKind::kConstant) const;

 private:
  std::string FormatLiteral(const Expression& constant) const;
  PrintedExpression MakeCompound(PrintedKind kind, const std::string& text) const;

  const SchemaContext& context_;
  const bool is_pretty_;
};

// Separates the texts with commas.
std::string JoinPrintedExpressions(const std::vector<PrintedExpression>& items);

// Indents each line of `text` that does not start inside quotes.
std::string IndentSqlLines(std::string_view text);

}  // namespace tallydb::sql
