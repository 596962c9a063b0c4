#include "sql/analyzer/type_coercer.h"

#include <algorithm>

#include "engine/keyspace.h"
#include "sql/analyzer/record_comparison.h"
#include "sql/analyzer/scope.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/bound_text.h"
#include "sql/evaluator/evaluator.h"
#include "sql/names/object_names.h"
#include "sql/types/array.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr int kMaximumParameterCount = 65535;  // The limit of a Bind message.

// As in PostgreSQL, the input of an array or row checks the domains of its parts.
Status EvaluateLiteralCheck(const Expression& check) {
  Arena arena;
  Evaluator evaluator;
  evaluator.Begin({.arena = &arena}, /*parameters=*/{});
  Value result;
  return evaluator.Evaluate(check, result);
}

Status CallAddZeroLowerBoundTag(EvaluationContext& context, Arguments arguments, Value& result) {
  result = AddZeroLowerBoundTag(arguments[0], *context.arena);
  return {};
}

bool ContainsDomain(const Type& type) {
  return type.descriptor && (type.descriptor->kind == TypeKind::kDomain ||
                             ContainsDomain(type.descriptor->base_type) ||
                             std::ranges::any_of(type.descriptor->fields, [](const Field& field) {
                               return ContainsDomain(field.type);
                             }));
}

}  // namespace

Result<Expression*> TypeCoercer::MakeParameter(int number) {
  if (number < 1 || number > kMaximumParameterCount) {
    return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}", number);
  }
  std::vector<Type>& types = statement_.description.parameter_types;
  if (types.size() < static_cast<size_t>(number)) types.resize(number);
  field_parameter_indexes_.erase(number - 1);
  const Type type = types[number - 1];
  Expression* parameter =
      builder_.Add({.kind = ExpressionKind::kParameter, .type = type, .index = number - 1});
  ASSIGN_OR_RETURN(Expression* const check, CheckContainedDomains(builder_, parameter, type));
  if (check == parameter || !has_checked_parameters_) return check;
  const bool is_pure = IsPureDomainCheck(check);
  // No Bind checks a literal, and analysis checks its elements and fields.
  statement_.description.distinguishes_literals |=
      !is_pure || HasDomainConstraints(builder_.GetCatalog(), GetBaseType(type));
  return is_pure ? check : parameter;
}

bool TypeCoercer::UsesVersion2Conversions() const {
  if (builder_.GetStoredDefinition() != nullptr)
    return builder_.GetStoredDefinition()->GetConversionRules() == ConversionRules::kVersion2;
  builder_.GetBindings().RecordConversionRules(
      std::min(conversion_rules_, ConversionRules::kVersion4));
  return conversion_rules_ == ConversionRules::kVersion2;
}

bool TypeCoercer::UsesFieldCollations() const {
  if (!builder_.GetUsesFieldCollations()) return false;
  if (builder_.GetStoredDefinition() != nullptr)
    return builder_.GetStoredDefinition()->GetConversionRules() == ConversionRules::kVersion5;
  builder_.GetBindings().RecordConversionRules(conversion_rules_);
  return conversion_rules_ == ConversionRules::kVersion5;
}

Status TypeCoercer::CoerceArguments(const ResolvedFunction& function, ExpressionList& arguments) {
  if (arguments.size() > function.argument_types.size()) return {};  // They are already converted.
  const auto get_type_oid = [&] {
    return GetTypeOid(
        (arguments[0]->type.id == TypeId::kUnknown ? arguments.back() : arguments[0])->type);
  };
  const Oid type_oid = function.takes_type_oid ? get_type_oid() : 0;
  RETURN_IF_ERROR(UnifyPolymorphicArguments(builder_, function, arguments));
  for (size_t index = 0; index < arguments.size(); ++index) {
    Expression*& argument = arguments[index];
    // The operand of a comparison reaches no column, so a later constraint must not reject it.
    if (const auto entry = literals_by_check_.find(argument);
        entry != literals_by_check_.end() && function.result_type == TypeId::kBool)
      argument = entry->second;
    if (IsJsonType(function.result_type) && GetElementType(argument->type.id) == TypeId::kRecord) {
      ASSIGN_OR_RETURN(argument, AttachFieldNames(builder_, argument));
    } else {
      ASSIGN_OR_RETURN(argument,
                       Coerce(argument, {function.argument_types[index]}, CastContext::kImplicit));
    }
  }
  if (function.compares_elements) RETURN_IF_ERROR(CheckKeysComparable(arguments));
  if (function.takes_type_oid) {
    arguments.push_back(builder_.MakeConstant(Value::MakeInteger(TypeId::kOid, type_oid)));
  }
  return {};
}

Expression* TypeCoercer::ConvertVectorToArray(Expression* value) {
  if (GetLowerBound(value->type.id) != 0) return value;
  return builder_.MakeCast(value, MakeArrayType(GetElementType(value->type)),
                           CastContext::kExplicit);
}

Expression* TypeCoercer::ConvertVectorKeepingLowerBound(Expression* value, const Type& target) {
  return builder_.Add({.kind = ExpressionKind::kCall,
                       .type = target,
                       .function = CallAddZeroLowerBoundTag,
                       .arguments = {builder_.MakeCast(value, target, CastContext::kExplicit)},
                       .name = "keep_lower_bound"});
}

Status TypeCoercer::CheckHasNoZeroLowerBoundTag(const Expression& value) {
  if (value.function == CallAddZeroLowerBoundTag)
    return MakeUnsupportedError("sorting or grouping by an array with lower bound 0");
  if (IsArrayType(value.type.id) &&
      (value.kind == ExpressionKind::kCast || value.kind == ExpressionKind::kCoalesce)) {
    for (const Expression* argument : value.arguments)
      RETURN_IF_ERROR(CheckHasNoZeroLowerBoundTag(*argument));
  }
  return {};
}

Result<Expression*> TypeCoercer::CoerceParameter(const Expression& parameter, const Type& target) {
  Type& type = statement_.description.parameter_types[parameter.index];
  if (type.id != TypeId::kUnknown && type != target) {
    return builder_.AttachLocation(
        MakeError(StatusCode::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                  parameter.index + 1)
            .WithDetail(fmt::format("{} versus {}", FormatType(type), FormatType(target))),
        parameter.location);
  }
  type = target;
  return MakeParameter(parameter.index + 1);
}

Result<Expression*> TypeCoercer::CoerceLiteral(Expression* literal, const Type& target,
                                               CastContext cast_context) {
  if (literal->constant.IsNull()) return builder_.MakeConstant(Value(), target);
  const auto bind_literal = [&](std::string_view text) {
    builder_.GetBindings().RecordLiteral(literal->location, text, target);
  };
  const std::string_view text = literal->constant.GetBytes();
  if (IsOidAliasType(target.id)) {
    const Result<Oid> oid = ResolveObjectName(builder_.GetCatalog(), target.id, text);
    RETURN_IF_ERROR(builder_.AttachLocation(oid.GetStatus(), literal->location));
    // Each execution must compare the name with the search path of the index's original owner; see
    // RoutineCaller::RecordSearchPathRead.
    if (builder_.GetCatalog().GetSearchPath().name_trust.has_original_owner &&
        !builder_.IsReadingStoredDefinition() && !builder_.IsCheckingDefinition())
      return builder_.MakeCast(literal, target, cast_context);
    bind_literal(*oid >= ToInteger(kFirstUserKeyspace) ? FormatBoundReference(*oid) : text);
    return builder_.MakeConstant(Value::MakeInteger(target.id, *oid));
  }
  Expression* cast = builder_.MakeCast(literal, target, cast_context);
  if (IsOidAliasType(GetElementType(target.id))) {
    if (!builder_.IsCheckingDefinition()) return cast;  // Name lookup needs a session.
    return MakeUnsupportedError("an array literal of object names in a stored expression");
  }
  // A stable conversion is checked now and repeated in each execution, with the session's settings.
  EvaluationContext context = literal_context_.value_or(EvaluationContext());
  context.arena = &statement_.constants;
  // Release 0.1.0 stored a date such as '3/1/2024' as it was written, and read the month first.
  // It had no composite types. Release 0.2.0 read their fields with the session's settings.
  const bool is_stored = builder_.IsReadingStoredDefinition() && !is_row_field_;
  if (is_stored) context.styles = {};
  Value value;
  RETURN_IF_ERROR(builder_.AttachLocation(
      CastValue(context, literal->constant, target, cast_context, value), literal->location));
  const bool is_immutable = GetLiteralVolatility(text, target) == Volatility::kImmutable;
  const bool is_constant =
      is_immutable || (is_stored && GetLiteralVolatility(text, target, /*is_month_first=*/true) ==
                                        Volatility::kImmutable);
  // A definition stores a field such as '3/1/2024'::text as it is written, so its cast stays
  // stable.
  const bool is_unbound_field = is_row_field_ && builder_.IsCheckingDefinition() &&
                                builder_.GetStoredDefinition() == nullptr && literal->location < 0;
  if (!is_constant && (!literal_context_ || is_unbound_field)) return cast;
  has_resolved_literals_ |= !is_constant;
  bind_literal(is_immutable ? text : FormatValue(value, context));
  return builder_.MakeConstant(value, target);
}

Result<Expression*> TypeCoercer::Coerce(Expression* value, Type target, CastContext cast_context) {
  if (!target.descriptor) return CoerceRepresentation(value, target, cast_context);
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  if (value->type == target) return value;
  if (IsDomainType(target)) {
    // The input of a parameter applies the modifier, and never truncates as a cast does.
    if (value->kind == ExpressionKind::kParameter && value->type.id == TypeId::kUnknown) {
      const bool differs_from_literal =
          target.modifier != kNoTypeModifier && (cast_context != CastContext::kAssignment ||
                                                 GetElementType(target.id) == TypeId::kInterval);
      statement_.description.distinguishes_literals |= differs_from_literal;
      // Another reference to the parameter can have given it the base type in the meantime.
      const Type& inferred_type = statement_.description.parameter_types[value->index];
      if (differs_from_literal || inferred_type.id == TypeId::kUnknown || inferred_type == target) {
        ASSIGN_OR_RETURN(Expression* const parameter, CoerceParameter(*value, target));
        return builder_.ApplyCollation(parameter, value->collation);
      }
    }
    ASSIGN_OR_RETURN(Expression * base, Coerce(value, target.descriptor->base_type, cast_context));
    // PostgreSQL omits a relabeling to the base type unless it drops a modifier, so no group key
    // may match one.
    const bool has_same_cast =
        !IsDomainType(value->type) &&
        (value->type.id == target.id ||
         (target.modifier == kNoTypeModifier && value->type.modifier != kNoTypeModifier));
    if (base != value && !has_same_cast && base->kind == ExpressionKind::kCast &&
        IsRelabeling(value->type.id, target.id))
      base = builder_.MarkSynthesized(base);
    return ConvertToDomain(builder_, base, target);
  }
  if (NeedsElementCoercion(*value, target) && CanCoerce(value->type, target, cast_context)) {
    return CoerceElements(builder_, value, target, cast_context);
  }
  const bool is_unknown = value->type.id == TypeId::kUnknown;
  if (is_unknown && value->kind == ExpressionKind::kParameter)
    return CoerceRepresentation(value, target, cast_context);  // MakeParameter adds the checks.
  ASSIGN_OR_RETURN(value, CoerceRepresentation(value, target, cast_context));
  ASSIGN_OR_RETURN(Expression* const check, CheckContainedDomains(builder_, value, target));
  if (!is_unknown || !value->IsConstant()) return check;
  if (check == value) {
    // The literal satisfies a domain without constraints, which can get one later.
    if (!OmitsDomainChecks() && ContainsDomain(target))
      builder_.GetBindings().RecordCheckedLiteral();
    return value;
  }
  if (builder_.IsReadingStoredDefinition()) {
    // The DDL of an earlier release did not check the literal, and no DDL runs an impure check.
    if (builder_.GetStoredDefinition() != nullptr && !UsesVersion2Conversions() &&
        IsPureDomainCheck(check))
      return value;
    literals_by_check_[check] = value;
  } else if (IsPureDomainCheck(check)) {
    RETURN_IF_ERROR(EvaluateLiteralCheck(*check));
    builder_.GetBindings().RecordCheckedLiteral();
    return value;
  } else if (builder_.GetStatement().runs_literal_checks) {
    builder_.GetStatement().literal_checks.push_back(check);
    return value;
  }
  return check;
}

Result<Expression*> TypeCoercer::CoerceRepresentation(Expression* value, const Type& target,
                                                      CastContext cast_context) {
  if (value->type.id == TypeId::kUnknown && target.id != TypeId::kUnknown) {
    const Type unmodified_target = target.descriptor ? target : Type{target.id};
    const Collation collation = value->collation;
    // The fields of an interval modifier change how its literal is read.
    const bool needs_modifier =
        target.id == TypeId::kInterval && target.modifier != kNoTypeModifier;
    if (value->kind == ExpressionKind::kParameter) {
      statement_.description.distinguishes_literals |= needs_modifier;
      ASSIGN_OR_RETURN(value, CoerceParameter(*value, unmodified_target));
    } else if (value->IsConstant()) {
      if (needs_modifier) return builder_.MakeCast(value, target, cast_context);
      ASSIGN_OR_RETURN(value, CoerceLiteral(value, unmodified_target, cast_context));
    }
    value = builder_.ApplyCollation(value, collation);
  }
  if (value->type == target) return value;
  if (value->type.id == target.id && target.modifier == kNoTypeModifier &&
      (cast_context != CastContext::kExplicit || target.id == TypeId::kRecord) &&
      !target.descriptor) {
    return value;
  }
  if (!CanCoerce(value->type, target, cast_context)) {
    return MakeError(StatusCode::kCannotCoerce, "cannot cast type {} to {}",
                     FormatTypeName(value->type), FormatTypeName(target));
  }
  // Release 0.1.0 accepted this conversion in stored expressions.
  if (Status status = CheckLowerBoundIsKept(value->type.id, target.id);
      !status.IsOk() && !builder_.GetCatalog().GetSearchPath().accepts_object_ids) {
    return status;
  }
  // Only the input of a literal depends on the fields of an interval.
  if (IsStringType(value->type.id) && target.id == TypeId::kInterval &&
      target.modifier != kNoTypeModifier && !UsesVersion2Conversions()) {
    value = builder_.MakeCast(value, {target.id}, cast_context);
  }
  return builder_.MakeCast(value, target, cast_context);
}

Result<Expression*> TypeCoercer::CoerceArgument(Expression* value, TypeId target,
                                                std::string_view construct_name) {
  if (!CanCast(value->type.id, target, CastContext::kAssignment)) {
    return builder_.AttachLocation(
        MakeError(StatusCode::kDatatypeMismatch, "argument of {} must be type {}, not type {}",
                  construct_name, FormatType(target), FormatTypeName(value->type)),
        value->location);
  }
  return Coerce(value, {target}, CastContext::kAssignment);
}

Result<Expression*> TypeCoercer::CoerceToColumn(Expression* value, const Column& column) {
  if (!CanCoerce(value->type, column.type, CastContext::kAssignment)) {
    return builder_.AttachLocation(
        MakeError(StatusCode::kDatatypeMismatch,
                  "column \"{}\" is of type {} but expression is of type {}", column.name,
                  FormatTypeName(column.type), FormatTypeName(value->type))
            .WithHint("Add an explicit cast."),
        value->location);
  }
  return CoerceUnshared(value, column.type, CastContext::kAssignment);
}

Result<Expression*> TypeCoercer::ResolveUnknown(Expression* value) {
  if (value->type.id != TypeId::kUnknown) return value;
  return Coerce(value, {TypeId::kText}, CastContext::kImplicit);
}

Result<Expression*> TypeCoercer::ResolveUnknownField(Expression* field) {
  const std::vector<Type>& types = statement_.description.parameter_types;
  const bool infers_type = field->kind == ExpressionKind::kParameter &&
                           field->type.id == TypeId::kUnknown &&
                           types[field->index].id == TypeId::kUnknown;
  ASSIGN_OR_RETURN(Expression* const result, ResolveUnknown(field));
  if (infers_type) field_parameter_indexes_.insert(field->index);
  return result;
}

Result<Expression*> TypeCoercer::InferFieldParameters(Expression* value, const Type& target,
                                                      CastContext cast_context) {
  if (field_parameter_indexes_.empty() || value->kind != ExpressionKind::kArray ||
      value->type.id != TypeId::kRecord || IsUserDefinedType(value->type))
    return value;
  const std::vector<Field>* source_fields = FindFields(value->type);
  const std::vector<Field>* target_fields = FindFields(target);
  if (source_fields == nullptr || target_fields == nullptr ||
      source_fields->size() != target_fields->size())
    return value;
  ExpressionNode row = *value;
  std::vector<Field> fields = *source_fields;
  for (size_t index = 0; index < fields.size(); ++index) {
    Expression*& field = row.arguments[index];
    const Type& type = (*target_fields)[index].type;
    if (field->kind == ExpressionKind::kParameter &&
        field_parameter_indexes_.contains(field->index)) {
      ExpressionNode parameter = *field;
      parameter.type = statement_.description.parameter_types[field->index] = {};
      statement_.description.distinguishes_literals |= type.modifier != kNoTypeModifier;
      ASSIGN_OR_RETURN(field, Coerce(builder_.Add(std::move(parameter)), type, cast_context));
    } else {
      ASSIGN_OR_RETURN(field, InferFieldParameters(field, type, cast_context));
    }
    fields[index].type = field->type;
  }
  row.type = MakeRecordType(std::move(fields));
  return builder_.Add(std::move(row));
}

Result<Expression*> TypeCoercer::CoerceUnshared(Expression* value, const Type& target,
                                                CastContext cast_context) {
  ASSIGN_OR_RETURN(value, InferFieldParameters(value, target, cast_context));
  return Coerce(value, target, cast_context);
}

Result<Type> TypeCoercer::CoerceToCommonType(std::span<Expression*> values,
                                             std::string_view construct_name) {
  ASSIGN_OR_RETURN(Type type, SelectCommonValueType(values, construct_name));
  type = SelectDomainArrayType(builder_, values, type);
  for (Expression*& value : values) {
    ASSIGN_OR_RETURN(value, Coerce(value, type, CastContext::kImplicit));
  }
  const auto has_first_type = [&](const Expression* value) {
    return value->type == values[0]->type;
  };
  if (!values.empty() && std::ranges::all_of(values, has_first_type)) type = values[0]->type;
  if (HasMixedRecords(values)) type.modifier = kMixedRecordModifier;
  return type;
}

Result<Expression*> TypeCoercer::CoerceFieldLiteral(const Expression& field, const Type& target,
                                                    CastContext cast_context) {
  ExpressionNode literal = field;
  literal.type = {};
  builder_.GetBindings().RemoveLiteralBinding(literal.location);
  const ScopedValue is_row_field(is_row_field_, true);
  return Coerce(builder_.Add(std::move(literal)), target, cast_context);
}

}  // namespace tallydb::sql
