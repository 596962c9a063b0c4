#include "sql/analyzer/user_type_coercion.h"

#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/scope.h"
#include "sql/analyzer/write_rules.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/functions/json_builder.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

// The arguments are a record, a subscript and the expected TypeId. A variable of a routine can hold
// a record from before a change of its type.
Status ReadRecordField(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  result = GetElementAt(arguments[0], arguments[1].GetInteger());
  const auto expected_type = static_cast<TypeId>(arguments[2].GetInteger());
  if (result.IsNull() || HaveSameOrdering(result.GetType(), expected_type)) return {};
  return MakeError(StatusCode::kDatatypeMismatch, "attribute {} has type {} instead of {}",
                   arguments[1].GetInteger(), FormatType(result.GetType()),
                   FormatType(expected_type));
}

// The arguments are a value, the name of its domain, whether that is NOT NULL, and then the result
// and the name of each check.
Status EnforceDomain(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  result = arguments[0];
  if (result.IsNull() && arguments[2].GetBool()) {
    return MakeError(StatusCode::kNotNullViolation, "domain {} does not allow null values",
                     arguments[1].GetBytes());
  }
  for (size_t i = 3; i < arguments.size(); i += 2) {
    if (arguments[i].IsNull() || arguments[i].GetBool()) continue;
    Status error = MakeError(StatusCode::kCheckViolation,
                             "value for domain {} violates check constraint \"{}\"",
                             arguments[1].GetBytes(), arguments[i + 1].GetBytes());
    error.GetMutableFields().constraint_name = arguments[i + 1].GetBytes();
    return error;
  }
  return {};
}

// The arguments are an array and the OID of its type.
Status EnforceElementDomains(EvaluationContext& context, Arguments arguments, Value& result) {
  if (context.session == nullptr)
    return MakeUnsupportedError("checking the domain of array elements without a session");
  const auto type_oid = static_cast<Oid>(arguments[1].GetInteger());
  result = arguments[0];
  return context.session->GetRoutineCaller().CheckElementDomains(result, type_oid);
}

Expression* Relabel(StatementBuilder& builder, Expression* value, const Type& type) {
  return value->type == type ? value : builder.MakeExpression(ExpressionKind::kCast, type, {value});
}

// A kOperand in place of such a slot would refer to the wrong kLet.
bool ReadsSlotInLetBody(const Expression& expression, SlotRange slots) {
  return (expression.kind == ExpressionKind::kLet &&
          ReadsSlotIn(*expression.arguments[1], slots)) ||
         std::ranges::any_of(expression.arguments, [&](const Expression* argument) {
           return ReadsSlotInLetBody(*argument, slots);
         });
}

// Returns a record of `type` with convert(field, index) for each field of `record`, or NULL for
// NULL.
Result<Expression*> RebuildRecord(
    StatementBuilder& builder, Expression* record, const Type& type,
    absl::FunctionRef<Result<Expression*>(Expression*, size_t)> convert) {
  const auto rebuild = [&](Expression* source) -> Result<Expression*> {
    const bool is_constructor = source->kind == ExpressionKind::kArray;
    ExpressionList fields(FindFields(type)->size());
    for (size_t i = 0; i < fields.size(); ++i) {
      ASSIGN_OR_RETURN(
          fields[i],
          convert(is_constructor ? source->arguments[i] : SelectField(builder, source, i), i));
    }
    Expression* result = builder.MakeExpression(ExpressionKind::kArray, type, std::move(fields));
    if (is_constructor) return result;
    return builder.MakeExpression(
        ExpressionKind::kCase, type,
        {builder.MakeExpression(ExpressionKind::kIsNull, kBoolType, {source}),
         builder.MakeConstant(Value(), type), result});
  };
  return record->kind == ExpressionKind::kArray ? rebuild(record)
                                                : BindOperand(builder, record, rebuild);
}

// Reads the text of `parameter` as a literal of `type`. The conversion is explicit, so it omits a
// modifier that would truncate.
Result<Expression*> ConvertFieldParameter(StatementBuilder& builder, ExpressionNode parameter,
                                          Type type) {
  builder.GetStatement().description.distinguishes_literals |= type.modifier != kNoTypeModifier;
  if (GetElementType(type.id) != TypeId::kInterval) type.modifier = kNoTypeModifier;
  parameter.type = {};
  Expression* value = builder.Add({.kind = ExpressionKind::kCast,
                                   .cast_context = CastContext::kExplicit,
                                   .volatility = GetCastVolatility(TypeId::kUnknown, type.id),
                                   .type = type,
                                   .arguments = {builder.Add(parameter)},
                                   .location = parameter.location});
  return CheckContainedDomains(builder, value, type);
}

Result<Expression*> CoerceRecord(StatementBuilder& builder, Expression* record, const Type& target,
                                 CastContext cast_context) {
  const std::vector<Field>& fields = *FindFields(target);
  const auto make_error = [&](std::string detail) {
    return MakeError(StatusCode::kCannotCoerce, "cannot cast type record to {}", FormatType(target))
        .WithDetail(std::move(detail));
  };
  const std::vector<Field>* source_fields = FindFields(record->type);
  if (source_fields == nullptr) return make_error("The columns of the input are unknown.");
  if (source_fields->size() != fields.size()) {
    return make_error(fmt::format("Input has too {} columns.",
                                  source_fields->size() < fields.size() ? "few" : "many"));
  }
  return RebuildRecord(
      builder, record, target, [&](Expression* field, size_t index) -> Result<Expression*> {
        const Type& type = fields[index].type;
        // The row constructor has made text of each literal and parameter without a type.
        if (field->type == Type{TypeId::kText} && field->IsConstant()) {
          return builder.GetCoercer().CoerceFieldLiteral(*field, type, cast_context);
        }
        if (field->type == Type{TypeId::kText} && field->kind == ExpressionKind::kParameter &&
            !IsStringType(type.id)) {
          ASSIGN_OR_RETURN(field, ConvertFieldParameter(builder, *field, GetBaseType(type)));
        }
        if (CanCoerce(field->type, type, cast_context))
          return builder.GetCoercer().Coerce(field, type, cast_context);
        return make_error(fmt::format("Cannot cast type {} to {} in column {}.",
                                      FormatTypeName(field->type), FormatTypeName(type),
                                      index + 1));
      });
}

bool HasUnknownFields(const Type& type) {
  const Type element = GetElementType(type);
  const std::vector<Field>* fields = FindFields(element);
  return fields == nullptr ? element.id == TypeId::kRecord
                           : std::ranges::any_of(*fields, [](const Field& field) {
                               return field.name.empty() || HasUnknownFields(field.type);
                             });
}

bool IsNamedType(const Type& type) { return type.descriptor && type.descriptor->oid != 0; }

// Returns the domain of `value` or of its elements if that has a modifier, else kUnknown.
Type FindModifiedDomain(const Expression& value) {
  const Type element = GetElementType(value.type);
  return IsDomainType(element) && element.modifier != kNoTypeModifier ? element : Type();
}

// Returns the element type of the polymorphic arguments, preferring a named one.
Type FindPolymorphicType(const ResolvedFunction& function, const ExpressionList& arguments) {
  Type common;
  for (const size_t index : function.polymorphic_argument_indexes) {
    Type element = GetElementType(arguments[index]->type);
    // The only polymorphic argument, as in array_agg and unnest, keeps its domain.
    if (function.polymorphic_argument_indexes.size() > 1 ||
        function.argument_types[index] == TypeId::kEnum)
      element = Type(GetBaseType(element));
    if (IsNamedType(element)) return element;
    if (element.id != TypeId::kUnknown)
      common = common.id == TypeId::kUnknown || common == element ? element : Type{element.id};
  }
  return common;
}

// The input of the polymorphic arguments without a type applies the domain of the others.
Status CoerceUnknownsToElementDomain(StatementBuilder& builder, const ResolvedFunction& function,
                                     ExpressionList& arguments) {
  const Type domain = FindCommonElementDomain(function, arguments);
  if (domain.id == TypeId::kUnknown) return {};
  for (const size_t index : function.polymorphic_argument_indexes) {
    Expression*& argument = arguments[index];
    if (argument->type.id != TypeId::kUnknown || builder.GetCoercer().UsesVersion2Conversions())
      continue;
    const Type type = IsArrayType(function.argument_types[index]) ? MakeArrayType(domain) : domain;
    ASSIGN_OR_RETURN(argument, builder.GetCoercer().Coerce(argument, type, CastContext::kImplicit));
  }
  return {};
}

}  // namespace

Result<const std::vector<Field>*> GetRecordFields(const Type& type) {
  if (const std::vector<Field>* fields = FindFields(type)) return fields;
  if (type.id == TypeId::kRecord)
    return MakeUnsupportedError("field selection from a record whose columns are unknown");
  return MakeError(StatusCode::kWrongObjectType, "type {} is not composite", FormatTypeName(type));
}

Expression* SelectField(StatementBuilder& builder, Expression* record, size_t field_index) {
  const Field& field = (*FindFields(record->type))[field_index];
  const Type& type = field.type;
  return builder.Add(
      {.kind = ExpressionKind::kCall,
       .collation = builder.GetFieldCollation(field.has_c_collation),
       .type = type,
       .function = ReadRecordField,
       .arguments = {record, builder.MakeConstant(Value::MakeInt4(field_index + 1)),
                     builder.MakeConstant(Value::MakeInt4(static_cast<int>(type.id)))},
       .name = "select_field"});
}

const Field* FindSelectedField(const Expression& expression) {
  if (expression.function != ReadRecordField) return nullptr;
  const ExpressionList& arguments = expression.arguments;
  return &(*FindFields(arguments[0]->type))[arguments[1]->constant.GetInteger() - 1];
}

bool IsElementDomainCheck(const Expression& expression) {
  return expression.function == EnforceElementDomains;
}

bool NeedsElementCoercion(const Expression& value, const Type& target) {
  return (value.type.id == target.id && GetElementType(target.id) == TypeId::kRecord) ||
         (value.kind == ExpressionKind::kArray && IsArrayType(target.id));
}

Result<Expression*> CoerceElements(StatementBuilder& builder, Expression* value, const Type& target,
                                   CastContext cast_context) {
  if (target.id == TypeId::kRecord) return CoerceRecord(builder, value, target, cast_context);
  const Type element_type = GetElementType(target);
  if (value->kind == ExpressionKind::kArray) {
    ExpressionList elements = value->arguments;
    for (Expression*& element : elements) {
      ASSIGN_OR_RETURN(element, builder.GetCoercer().Coerce(element, element_type, cast_context));
    }
    return builder.MakeExpression(ExpressionKind::kArray, target, std::move(elements));
  }
  const std::vector<Field>* fields = FindFields(GetElementType(value->type));
  if (fields != nullptr && !IsDomainType(element_type) &&
      std::ranges::equal(*fields, *FindFields(element_type), {}, &Field::type, &Field::type)) {
    return Relabel(builder, value, target);
  }
  return MakeUnsupportedError(fmt::format("a cast of type {} to {} that converts fields",
                                          FormatType(value->type), FormatType(target)));
}

Result<Expression*> ConvertToDomain(StatementBuilder& builder, Expression* value,
                                    const Type& domain) {
  const UserType* definition = builder.GetCatalog().FindUserType(domain.descriptor->oid);
  if (definition == nullptr || builder.GetCoercer().OmitsDomainChecks() ||
      (!definition->is_not_null && definition->checks.empty())) {
    return Relabel(builder, value, domain);
  }
  const Table table{.columns = {{"value", definition->base_type}}};
  const SlotRange slots = builder.AddTableSlots("", table);
  return BindOperand(builder, value, [&](Expression* operand) -> Result<Expression*> {
    ExpressionList arguments = {operand, builder.MakeConstant(Value::MakeText(FormatType(domain))),
                                builder.MakeConstant(Value::MakeBool(definition->is_not_null))};
    for (const CheckConstraint& check : definition->checks) {
      ASSIGN_OR_RETURN(
          Expression* const condition,
          AnalyzeStoredCondition(builder, check.expression, check.conversion_rules, table, slots));
      if (ReadsSlotInLetBody(*condition, slots)) {
        return MakeUnsupportedError(
            "VALUE in the bounds of BETWEEN, an IN list or a simple CASE of a domain constraint");
      }
      arguments.push_back(RewriteExpression(builder, condition, [&](Expression* node) {
        return node->IsSlot(slots.begin) ? operand : nullptr;
      }));
      arguments.push_back(builder.MakeConstant(Value::MakeText(check.name)));
    }
    // It is not immutable, so that a statement that processes no row cannot fail.
    return builder.Add({.kind = ExpressionKind::kCall,
                        .is_strict = false,
                        .volatility = Volatility::kStable,
                        .type = domain,
                        .function = EnforceDomain,
                        .arguments = std::move(arguments),
                        .name = "enforce_domain"});
  });
}

Result<Expression*> CheckContainedDomains(StatementBuilder& builder, Expression* value,
                                          const Type& type) {
  if (builder.GetCoercer().OmitsDomainChecks() || !HasDomainConstraints(builder.GetCatalog(), type))
    return value;
  if (IsDomainType(type)) {
    ASSIGN_OR_RETURN(value, CheckContainedDomains(builder, value, type.descriptor->base_type));
    return ConvertToDomain(builder, value, type);
  }
  if (value->IsConstant() && value->constant.IsNull()) return value;
  if (const std::vector<Field>* fields = FindFields(type)) {
    return RebuildRecord(builder, value, type, [&](Expression* field, size_t index) {
      return CheckContainedDomains(builder, field, (*fields)[index].type);
    });
  }
  if (!value->IsConstant()) {
    return builder.Add({.kind = ExpressionKind::kCall,
                        .volatility = Volatility::kStable,
                        .type = type,
                        .function = EnforceElementDomains,
                        .arguments = {value, builder.MakeConstant(Value::MakeInteger(
                                                 TypeId::kOid, GetTypeOid(type)))},
                        .name = "enforce_element_domains"});
  }
  const Type element_type = GetElementType(type);
  ExpressionList elements;
  for (const Value& element : GetElements(value->constant)) {
    ASSIGN_OR_RETURN(
        elements.emplace_back(),
        CheckContainedDomains(builder, builder.MakeConstant(element, element_type), element_type));
  }
  return builder.MakeExpression(ExpressionKind::kArray, type, std::move(elements));
}

const UserType* FindDomainWithDefault(const Catalog& catalog, const Type& type) {
  const UserType* domain =
      IsDomainType(type) ? catalog.FindUserType(type.descriptor->oid) : nullptr;
  return domain != nullptr && !domain->default_expression.empty() ? domain : nullptr;
}

Result<Type> SelectCommonValueType(std::span<Expression* const> values,
                                   std::string_view construct_name) {
  Type common;
  ASSIGN_OR_RETURN(common.id, SelectCommonType(GetTypeIds(values), construct_name));
  bool has_one_type = true;
  bool has_one_descriptor = true;
  bool is_first = true;
  for (const Expression* value : values) {
    has_one_type &= value->type == values[0]->type;
    if (value->type.id == TypeId::kUnknown) continue;
    const Type& base = GetBaseType(value->type);
    const Type type{base.id, IsDomainType(GetElementType(base)) ? base.modifier : kNoTypeModifier,
                    base.descriptor};
    if (!CanCoerce(type, common, CastContext::kImplicit)) {
      return MakeError(StatusCode::kCannotCoerce, "{} could not convert type {} to {}",
                       construct_name, FormatType(type), FormatType(common));
    }
    has_one_descriptor &= std::exchange(is_first, false) ? type.id == common.id : type == common;
    if (type.id == common.id && !IsNamedType(common)) common = type;
  }
  if (has_one_type && !values.empty() && IsDomainType(values[0]->type)) return values[0]->type;
  const bool is_composite = IsNamedType(common) && common.descriptor->kind == TypeKind::kComposite;
  return has_one_descriptor || is_composite ? common : Type{common.id};
}

Type SelectDomainArrayType(StatementBuilder& builder, std::span<Expression* const> values,
                           const Type& common_type) {
  if (!IsArrayType(common_type.id) || IsDomainType(common_type)) return common_type;
  for (const Expression* value : values) {
    if (value->type.id != common_type.id) continue;
    const Type domain = FindModifiedDomain(*value);
    if (domain.id == TypeId::kUnknown) return common_type;
    const Type array_type = MakeArrayType(domain);
    return array_type == common_type || builder.GetCoercer().UsesVersion2Conversions() ? common_type
                                                                                       : array_type;
  }
  return common_type;
}

Type FindCommonElementDomain(const ResolvedFunction& function, const ExpressionList& arguments) {
  Type common;
  bool has_array = false;
  for (const size_t index : function.polymorphic_argument_indexes) {
    has_array |= IsArrayType(function.argument_types[index]);
    if (arguments[index]->type.id == TypeId::kUnknown) continue;
    const Type domain = GetElementType(arguments[index]->type);
    if (!IsDomainType(domain) || !IsUserDefinedType(domain) ||
        (common.id != TypeId::kUnknown && common != domain))
      return {};
    common = domain;
  }
  return has_array ? common : Type();
}

Status UnifyPolymorphicArguments(StatementBuilder& builder, const ResolvedFunction& function,
                                 ExpressionList& arguments) {
  RETURN_IF_ERROR(CoerceUnknownsToElementDomain(builder, function, arguments));
  const Type element = FindPolymorphicType(function, arguments);
  if (!IsNamedType(element)) return {};
  for (const size_t index : function.polymorphic_argument_indexes) {
    const Type type =
        IsArrayType(function.argument_types[index]) ? MakeArrayType(element) : element;
    if (!CanCoerce(arguments[index]->type, type, CastContext::kImplicit)) {
      return MakeError(StatusCode::kUndefinedFunction,
                       "no function or operator accepts both {} and {}", FormatType(type),
                       FormatType(arguments[index]->type))
          .WithHint("Add explicit casts to the arguments.");
    }
    if (GetBaseType(arguments[index]->type) == type) continue;
    ASSIGN_OR_RETURN(arguments[index],
                     builder.GetCoercer().Coerce(arguments[index], type, CastContext::kImplicit));
  }
  return {};
}

Type GetCallResultType(const ResolvedFunction& function, const ExpressionList& arguments) {
  if (!function.output_columns.empty()) {
    std::vector<Field> fields;
    fields.reserve(function.output_columns.size());
    for (const OutputColumn& column : function.output_columns)
      fields.push_back({std::string(column.name), {column.type}});
    return MakeRecordType(std::move(fields));
  }
  const Type element = FindPolymorphicType(function, arguments);
  if (element.id != GetElementType(function.result_type)) return {function.result_type};
  return {function.result_type, IsDomainType(element) ? element.modifier : kNoTypeModifier,
          element.descriptor};
}

Result<Expression*> AttachFieldNames(StatementBuilder& builder, Expression* value) {
  if (value->function == AttachJsonFieldNames) return value;
  if (HasUnknownFields(value->type) && !(value->IsConstant() && value->constant.IsNull())) {
    return MakeUnsupportedError("conversion to JSON of a record whose columns are unknown")
        .WithHint("Use a composite type, OUT parameters or a column definition list.");
  }
  const Value names = MakeJsonFieldNames(value->type, builder.GetStatement().constants);
  return builder.Add({.kind = ExpressionKind::kCall,
                      .type = {TypeId::kRecord},
                      .function = AttachJsonFieldNames,
                      .arguments = {value, builder.MakeConstant(names)},
                      .name = "attach_field_names"});
}

bool HasDomainConstraints(const Catalog& catalog, const Type& type) {
  if (!type.descriptor) return false;
  const UserType* domain = catalog.FindUserType(type.descriptor->oid);
  return (domain != nullptr && (domain->is_not_null || !domain->checks.empty())) ||
         HasDomainConstraints(catalog, type.descriptor->base_type) ||
         std::ranges::any_of(type.descriptor->fields, [&](const Field& field) {
           return HasDomainConstraints(catalog, field.type);
         });
}

bool HaveSameDomainConstraints(const Catalog& left, const Catalog& right, const Type& type) {
  if (!type.descriptor) return true;
  const UserType* first = left.FindUserType(type.descriptor->oid);
  const UserType* second = right.FindUserType(type.descriptor->oid);
  const bool is_same =
      first == second ||
      (first != nullptr && second != nullptr && first->is_not_null == second->is_not_null &&
       std::ranges::equal(first->checks, second->checks, {}, &CheckConstraint::expression,
                          &CheckConstraint::expression));
  return is_same && HaveSameDomainConstraints(left, right, type.descriptor->base_type) &&
         std::ranges::all_of(type.descriptor->fields, [&](const Field& field) {
           return HaveSameDomainConstraints(left, right, field.type);
         });
}

bool IsDomainCheck(const Expression& node) {
  return node.function == EnforceDomain || node.function == EnforceElementDomains;
}

bool IsPureDomainCheck(const Expression* check) {
  using enum ExpressionKind;
  const bool is_pure_node = IsImmutable(check) || check->function == EnforceDomain ||
                            check->kind == kLet || check->kind == kCase || check->kind == kArray;
  return is_pure_node && check->routine == nullptr &&
         std::ranges::all_of(check->arguments, IsPureDomainCheck);
}

}  // namespace tallydb::sql
