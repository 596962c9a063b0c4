#include "sql/types/user_type.h"

#include <algorithm>

namespace tallydb::sql {

Type MakeRecordType(std::vector<Field> fields) {
  return MakeDescribedType({.fields = std::move(fields)});
}

Type MakeDescribedType(TypeDescriptor descriptor) {
  Type type = descriptor.base_type;
  if (descriptor.kind == TypeKind::kComposite) type.id = TypeId::kRecord;
  if (descriptor.kind == TypeKind::kEnum) type.id = TypeId::kEnum;
  const auto add_part = [&](const Type& part) {
    descriptor.depth = std::max(descriptor.depth, part.descriptor ? part.descriptor->depth + 1 : 1);
    descriptor.part_count += part.descriptor ? part.descriptor->part_count : 1;
  };
  add_part(descriptor.base_type);
  for (const Field& field : descriptor.fields) add_part(field.type);
  type.descriptor = std::make_shared<const TypeDescriptor>(std::move(descriptor));
  return type;
}

const Type& GetRefcursorType() {
  static const Type kType = MakeDescribedType({.kind = TypeKind::kDomain,
                                               .oid = 1790,
                                               .array_oid = 2201,
                                               .sql_name = "refcursor",
                                               .base_type = {TypeId::kText}});
  return kType;
}

const Type& GetXid8Type() {
  static const Type kType = MakeDescribedType({.kind = TypeKind::kDomain,
                                               .oid = 5069,
                                               .array_oid = 271,
                                               .sql_name = "xid8",
                                               .base_type = {TypeId::kInt8}});
  return kType;
}

Type MakeArrayType(const Type& element) {
  return {MakeArrayType(element.id), element.modifier, element.descriptor};
}

Type GetElementType(const Type& type) {
  if (!IsArrayType(type.id)) return type;
  const Type& array = GetBaseType(type);
  return {GetElementType(array.id), array.modifier, array.descriptor};
}

Type RemoveModifier(const Type& type) { return type.descriptor ? type : Type{type.id}; }

bool IsArrayOfDescribedType(const Type& type) {
  return type.descriptor && IsArrayType(type.id) && type.descriptor->base_type.id != type.id;
}

bool IsDomainType(const Type& type) {
  return type.descriptor && type.descriptor->kind == TypeKind::kDomain &&
         !IsArrayOfDescribedType(type);
}

const Type& GetBaseType(const Type& type) {
  return IsDomainType(type) ? GetBaseType(type.descriptor->base_type) : type;
}

const Type& GetResultType(const Type& type) {
  return type.descriptor && type != GetRefcursorType() ? GetBaseType(type) : type;
}

const std::vector<Field>* FindFields(const Type& type) {
  const Type& base = GetBaseType(type);
  return base.id == TypeId::kRecord && base.descriptor ? &base.descriptor->fields : nullptr;
}

bool ContainsType(const Type& type, Oid oid) {
  return type.descriptor &&
         (type.descriptor->oid == oid || ContainsType(type.descriptor->base_type, oid) ||
          std::ranges::any_of(type.descriptor->fields,
                              [&](const Field& field) { return ContainsType(field.type, oid); }));
}

bool IsStorableType(const Type& type) {
  const TypeId element = GetElementType(type.id);
  return type.descriptor ? type.descriptor->oid != 0
                         : element != TypeId::kUnknown && element != TypeId::kVoid &&
                               element != TypeId::kRecord;
}

bool HasComparisonOperators(const Type& type) {
  const Type element = GetElementType(type);
  const std::vector<Field>* fields = FindFields(element);
  return fields == nullptr ? IsComparableType(type.id)
                           : std::ranges::all_of(*fields, HasComparisonOperators, &Field::type);
}

Status ParseEnum(const Type& type, std::string_view text, Arena& arena, Value& result) {
  const Type& base = GetBaseType(type);
  if (!base.descriptor) {
    return {StatusCode::kFeatureNotSupported, "cannot accept a value of type anyenum"};
  }
  const std::vector<EnumLabel>& labels = base.descriptor->labels;
  const auto label = std::ranges::find(labels, text, &EnumLabel::name);
  if (label == labels.end()) {
    return MakeError(StatusCode::kInvalidTextRepresentation,
                     "invalid input value for enum {}: \"{}\"", FormatType(base), text);
  }
  if (label->is_uncommitted) {
    return MakeError(StatusCode::kUnsafeNewEnumValueUsage,
                     "unsafe use of new value \"{}\" of enum type {}", text, FormatType(base))
        .WithDetail("A new enum value can be used only after its transaction has committed.");
  }
  result = MakeEnumValue(*label, arena);
  return MakeOkStatus();
}

Value MakeEnumValue(const EnumLabel& label, Arena& arena) {
  return Value::MakeBytes(TypeId::kEnum, arena.CopyBytes(label.sort_key + '\0' + label.name));
}

std::string_view GetEnumLabel(const Value& value) {
  const std::string_view bytes = value.GetBytes();
  return bytes.substr(bytes.find('\0') + 1);
}

// A key is the fraction of a number in base 94. It never ends with the lowest digit, so there is
// always a key below it.
std::string MakeEnumSortKey(std::string_view lower_key, std::string_view upper_key) {
  constexpr char kLowestDigit = '!';
  constexpr char kHighestDigit = '~';
  std::string key;
  for (size_t index = 0;; ++index) {
    const int lower_digit =
        index < lower_key.size() ? static_cast<uint8_t>(lower_key[index]) : kLowestDigit;
    const int upper_digit =
        index < upper_key.size() ? static_cast<uint8_t>(upper_key[index]) : kHighestDigit + 1;
    if (upper_digit - lower_digit > 1) return key + static_cast<char>(lower_digit + 1);
    key += static_cast<char>(lower_digit);
    if (lower_digit < upper_digit) upper_key = {};
  }
}

}  // namespace tallydb::sql
