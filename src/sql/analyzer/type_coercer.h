#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string_view>

#include "sql/tree/query.h"

namespace tallydb::sql {

class StatementBuilder;

// Applies PostgreSQL's type conversion rules, and infers the types of literals and parameters.
class TypeCoercer {
 public:
  TypeCoercer(StatementBuilder& builder, AnalyzedStatement& statement)
      : builder_(builder), statement_(statement) {}
  TypeCoercer(const TypeCoercer&) = delete;

  // Makes literals such as 'today' constants, read in `context`.
  void SetLiteralContext(const EvaluationContext& context) { literal_context_ = context; }
  bool HasResolvedLiterals() const { return has_resolved_literals_; }
  // Call if Bind or EXECUTE checks the domains of the parameters.
  void AssumeCheckedParameters() { has_checked_parameters_ = true; }
  ConversionRules GetConversionRules() const { return conversion_rules_; }
  // Sets the rules of the text outside stored definitions, and returns the previous ones.
  ConversionRules ExchangeConversionRules(ConversionRules rules) {
    return std::exchange(conversion_rules_, rules);
  }
  // Call only where the ConversionRules give different results, because the call sets
  // NameBindings::conversion_rules.
  bool UsesVersion2Conversions() const;
  // Call only for a field with the collation "C", for the same reason.
  bool UsesFieldCollations() const;
  // While this is set, a conversion to a domain omits its constraints. Returns the previous value.
  bool ExchangeOmitsDomainChecks(bool omits_domain_checks) {
    return std::exchange(omits_domain_checks_, omits_domain_checks);
  }
  bool OmitsDomainChecks() const { return omits_domain_checks_; }

  Result<Expression*> MakeParameter(int number);
  // Can also wrap and append arguments; see ResolvedFunction.
  Status CoerceArguments(const ResolvedFunction& function, ExpressionList& arguments);

  // Converts `value`; a literal or parameter of unknown type takes the type. Fails with 42846.
  Result<Expression*> Coerce(Expression* value, Type target, CastContext cast_context);
  // The same for an argument of `construct_name`, such as "WHERE". Fails with 42804.
  Result<Expression*> CoerceArgument(Expression* value, TypeId target,
                                     std::string_view construct_name);
  // If `value` is a row constructor, gives its untyped parameters the types of the fields of
  // `target`. Requires that `value` has no other use.
  Result<Expression*> InferFieldParameters(Expression* value, const Type& target,
                                           CastContext cast_context);
  // InferFieldParameters, then Coerce.
  Result<Expression*> CoerceUnshared(Expression* value, const Type& target,
                                     CastContext cast_context);
  Result<Expression*> CoerceToColumn(Expression* value, const Column& column);
  // Converts a value of unknown type to text, and returns any other unchanged.
  Result<Expression*> ResolveUnknown(Expression* value);
  // The same for a field of a row constructor. InferFieldParameters can replace the type.
  Result<Expression*> ResolveUnknownField(Expression* field);
  // Converts an oidvector to the array type `target`, with kZeroLowerBoundTag.
  Expression* ConvertVectorKeepingLowerBound(Expression* value, const Type& target);
  // Fails with 0A000 if `value` can return a result of ConvertVectorKeepingLowerBound.
  static Status CheckHasNoZeroLowerBoundTag(const Expression& value);
  // Converts an int2vector or oidvector to an array with lower bound 1, where PostgreSQL keeps 0.
  // Returns any other `value` unchanged.
  Expression* ConvertVectorToArray(Expression* value);
  // Converts each of `values` to their common type, which it returns.
  Result<Type> CoerceToCommonType(std::span<Expression*> values, std::string_view construct_name);
  // Reads `field`, a literal that ResolveUnknownField has made text, again as a `target`.
  Result<Expression*> CoerceFieldLiteral(const Expression& field, const Type& target,
                                         CastContext cast_context);

 private:
  Result<Expression*> CoerceParameter(const Expression& parameter, const Type& target);
  // Neither converts the fields of a record nor checks the constraints of a domain.
  Result<Expression*> CoerceRepresentation(Expression* value, const Type& target,
                                           CastContext cast_context);
  Result<Expression*> CoerceLiteral(Expression* literal, const Type& target,
                                    CastContext cast_context);

  StatementBuilder& builder_;
  AnalyzedStatement& statement_;
  std::optional<EvaluationContext> literal_context_;
  bool has_resolved_literals_ = false;
  bool has_checked_parameters_ = false;
  bool is_row_field_ = false;  // Set during CoerceFieldLiteral.
  bool omits_domain_checks_ = false;
  ConversionRules conversion_rules_ = ConversionRules::kVersion5;
  // The indexes of the parameters whose only reference is a field that ResolveUnknownField made
  // text.
  std::set<int> field_parameter_indexes_;
  // Each stored array or row literal, by the expression that checks its domains at run time.
  std::map<const Expression*, Expression*> literals_by_check_;
};

}  // namespace tallydb::sql
