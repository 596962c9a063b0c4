#include "sql/routines/value_converter.h"

#include <algorithm>
#include <array>

#include "sql/analyzer/statement_builder.h"
#include "sql/evaluator/evaluator.h"
#include "sql/types/array.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {

const Type& GetPlainType(TypeId id) {
  static const auto kTypes = [] {
    std::array<Type, UINT8_MAX + 1> types;
    for (size_t index = 0; index < types.size(); ++index)
      types[index].id = static_cast<TypeId>(index);
    return types;
  }();
  return kTypes[static_cast<uint8_t>(id)];
}

Type InferRecordType(const Value& record) {
  std::vector<Field> fields;
  for (const Value& value : GetElements(record)) {
    fields.push_back({"", {value.IsNull() ? TypeId::kText : value.GetType()}});
  }
  return MakeRecordType(std::move(fields));
}

std::optional<Type> FindOtherVersion(const Catalog& catalog, const Type& type) {
  if (!IsUserDefinedType(type)) return std::nullopt;
  // Catalog::FindType would copy the descriptor, whose reference count all threads share.
  const ObjectId id = GetTypeObjectId(type.descriptor->oid);
  const Table* table = catalog.FindTable(id);
  const UserType* user_type = table == nullptr ? catalog.FindUserType(id) : nullptr;
  if ((table != nullptr && table->row_type.descriptor == type.descriptor) ||
      (user_type != nullptr && user_type->type.descriptor == type.descriptor))
    return std::nullopt;
  std::optional<Type> version = catalog.FindType(GetTypeOid(type));
  // After a wraparound, an unrelated type can have the OID of a dropped one.
  return version && version->id == type.id ? version : std::nullopt;
}

Status CheckTypeIsCurrent(const Catalog& catalog, const Type& type) {
  if (!type.descriptor) return {};
  if (IsUserDefinedType(type)) {
    const std::optional<Type> version = FindOtherVersion(catalog, type);
    return !version || IsCompatibleVersion(type, {type.id, type.modifier, version->descriptor})
               ? Status()
               : MakeChangedTypeError(type);
  }
  for (const Field& field : type.descriptor->fields)
    RETURN_IF_ERROR(CheckTypeIsCurrent(catalog, field.type));
  return {};
}

Status ValueConverter::CheckNestedDomains(RoutineHost& host, const Value& value, const Type& type) {
  const std::vector<Field>* fields = FindFields(type);
  if (fields == nullptr && !(type.descriptor && IsArrayType(type.id))) return {};
  for (size_t index = 0; const Value& element : ElementRange(value)) {
    const Type element_type = fields != nullptr ? (*fields)[index++].type : GetElementType(type);
    RETURN_IF_ERROR(CheckNestedDomains(host, element, element_type));
    RETURN_IF_ERROR(CheckDomain(host, element, element_type));
  }
  return {};
}

Result<Value> ValueConverter::ConvertToOtherType(RoutineHost& host, const TypedValue& input,
                                                 const Type& target) {
  Value result;
  if (!input.value.IsNull()) {
    ASSIGN_OR_RETURN(result, ConvertBaseValue(host, input.value, GetBaseType(*input.type),
                                              GetBaseType(target), input.is_literal));
  }
  RETURN_IF_ERROR(CheckDomain(host, result, target));
  return result;
}

Result<Value> ValueConverter::ConvertBaseValue(RoutineHost& host, const Value& value,
                                               const Type& source, const Type& target,
                                               bool is_literal) {
  const bool accepts_any_record =
      GetElementType(target.id) == TypeId::kRecord && !target.descriptor;
  if (!IsConversionNeeded(source, target) || (accepts_any_record && source.id == target.id)) {
    return value;
  }
  if (IsUserDefinedType(source) && !IsArrayType(source.id) &&
      GetTypeOid(source) == GetTypeOid(target))
    return ConvertToVersion(value, source, target, arena_);
  if (source.id == TypeId::kRecord && target.id == TypeId::kRecord) {
    const Type inferred_type = source.descriptor ? Type() : InferRecordType(value);
    return ConvertRow(host, GetElements(value),
                      *FindFields(source.descriptor ? source : inferred_type), target);
  }
  RETURN_IF_ERROR(CheckLowerBoundIsKept(source.id, target.id));
  if (IsArrayType(source.id) && IsArrayOfDescribedType(target)) {
    const Type source_element = GetElementType(source);
    const Type target_element = GetElementType(target);
    ASSIGN_OR_RETURN(std::vector<Value> elements, TryGetElements(value));
    for (Value& element : elements) {
      ASSIGN_OR_RETURN(element, Convert(host, {element, &source_element}, target_element));
    }
    return MakeArray(target.id, elements, arena_);
  }
  EvaluationContext context = *host.GetEnvironment().evaluation;
  context.arena = &arena_;
  Value result;
  if (!target.descriptor && CanCast(source.id, target.id, CastContext::kAssignment)) {
    RETURN_IF_ERROR(CastValue(context, value, target, CastContext::kAssignment, result));
  } else {
    RETURN_IF_ERROR(CheckTextSize(value));
    const std::string_view text = arena_.CopyBytes(FormatValue(value, context));
    if (target.id == TypeId::kInterval && !is_literal) {
      // For `interval day`, PostgreSQL reads '5' as days only in a literal, and otherwise as
      // seconds.
      Value interval;
      RETURN_IF_ERROR(ParseText(context, {TypeId::kInterval}, text, interval));
      RETURN_IF_ERROR(CastValue(context, interval, target, CastContext::kAssignment, result));
    } else if (Status status = ParseText(context, target, text, result); !status.IsOk()) {
      const std::optional<Type> current_type = host.GetCatalog()->FindType(GetTypeOid(target));
      if (!target.descriptor || !current_type) return status;
      RETURN_IF_ERROR(ParseText(context, *current_type, text, result));
      return MakeChangedTypeError(target);
    }
    RETURN_IF_ERROR(CheckNestedDomains(host, result, target));
  }
  return result;
}

Result<Value> ValueConverter::ConvertRow(RoutineHost& host, std::span<const Value> row,
                                         std::span<const Field> fields, const Type& target) {
  const std::vector<Field>& target_fields = *FindFields(target);
  const std::span<Value> values = arena_.AllocateArray<Value>(target_fields.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const TypedValue input = index < std::min(row.size(), fields.size())
                                 ? TypedValue{row[index], &fields[index].type}
                                 : TypedValue();
    ASSIGN_OR_RETURN(values[index], Convert(host, input, target_fields[index].type));
  }
  RETURN_IF_ERROR(CheckElementLimits(values));
  const Value record = MakeArray(TypeId::kRecord, values, arena_);
  RETURN_IF_ERROR(CheckDomain(host, record, target));
  return record;
}

Status ValueConverter::CheckDomain(RoutineHost& host, const Value& value, const Type& type) {
  if (!IsDomainType(type) || type == GetRefcursorType()) return {};
  const std::shared_ptr<const Catalog>& catalog = host.GetCatalog();
  std::erase_if(domain_checks_, [&](const auto& check) { return check->catalog != catalog; });
  auto check = std::ranges::find(domain_checks_, GetTypeOid(type), &DomainCheck::domain_oid);
  if (check == domain_checks_.end()) {
    auto added = std::make_unique<DomainCheck>(GetTypeOid(type), catalog);
    StatementBuilder builder(added->statement, catalog.get(), /*text=*/{});
    Expression* input =
        builder.Add({.kind = ExpressionKind::kParameter, .type = GetBaseType(type)});
    ASSIGN_OR_RETURN(added->expression,
                     builder.GetCoercer().Coerce(input, type, CastContext::kAssignment));
    check = domain_checks_.insert(check, std::move(added));
  }
  Evaluator evaluator;
  evaluator.Begin(*host.GetEnvironment().evaluation, {&value, 1});
  evaluator.SetArena(arena_);
  Value result;
  return evaluator.Evaluate(*(*check)->expression, result);
}

}  // namespace tallydb::sql
