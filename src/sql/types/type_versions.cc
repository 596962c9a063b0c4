#include "sql/types/type_versions.h"

#include <algorithm>
#include <tuple>

#include "sql/types/array.h"

namespace tallydb::sql {
namespace {

Value ConvertLabelToVersion(const Value& value, const TypeDescriptor& target, Arena& arena) {
  const std::string_view sort_key = value.GetBytes().substr(0, value.GetBytes().find('\0'));
  const auto label = std::ranges::find(target.labels, sort_key, &EnumLabel::sort_key);
  // A label that is newer than `target` has no other name there.
  if (label == target.labels.end() || label->name == GetEnumLabel(value)) return value;
  return MakeEnumValue(*label, arena);
}

bool HaveSameDeclaration(const Field& left, const Field& right) {
  return left.name == right.name && GetTypeOid(left.type) == GetTypeOid(right.type) &&
         left.type.modifier == right.type.modifier;
}

}  // namespace

bool IsCompatibleVersion(const Type& old_type, const Type& new_type) {
  if (GetTypeOid(old_type) != GetTypeOid(new_type) || old_type.modifier != new_type.modifier)
    return false;
  if (old_type.descriptor == new_type.descriptor) return true;
  if (!old_type.descriptor || !new_type.descriptor) return false;
  const TypeDescriptor& old_version = *old_type.descriptor;
  const TypeDescriptor& new_version = *new_type.descriptor;
  const auto is_same_field = [](const Field& old_field, const Field& new_field) {
    return old_field.name == new_field.name && IsCompatibleVersion(old_field.type, new_field.type);
  };
  const auto get_label_key = [](const EnumLabel& label) {
    return std::tie(label.sort_key, label.name);
  };
  return old_version.kind == new_version.kind &&
         IsCompatibleVersion(old_version.base_type, new_version.base_type) &&
         std::ranges::mismatch(old_version.fields, new_version.fields, is_same_field).in1 ==
             old_version.fields.end() &&
         std::ranges::includes(new_version.labels, old_version.labels, {}, get_label_key,
                               get_label_key);
}

Result<Value> ConvertToVersion(const Value& value, const Type& source, const Type& target,
                               Arena& arena) {
  if (value.IsNull()) return value;
  if (source.id != target.id) return MakeChangedTypeError(target);
  const auto& source_version = GetBaseType(source).descriptor;
  const auto& target_version = GetBaseType(target).descriptor;
  if (source_version == target_version) return value;
  if (!source_version || !target_version) return MakeChangedTypeError(target);
  if (source.id == TypeId::kEnum) return ConvertLabelToVersion(value, *target_version, arena);
  ASSIGN_OR_RETURN(std::vector<Value> elements, TryGetElements(value));
  if (IsArrayType(source.id)) {
    const Type source_element = GetElementType(source);
    const Type target_element = GetElementType(target);
    for (Value& element : elements) {
      ASSIGN_OR_RETURN(element, ConvertToVersion(element, source_element, target_element, arena));
    }
  } else {
    const std::vector<Field>& source_fields = source_version->fields;
    const std::vector<Field>& target_fields = target_version->fields;
    if (source_fields.size() < target_version->default_field_end ||
        std::ranges::mismatch(source_fields, target_fields, HaveSameDeclaration).in1 !=
            source_fields.end())
      return MakeChangedTypeError(target);
    elements.resize(target_fields.size());
    for (size_t index = 0; index < source_fields.size(); ++index) {
      ASSIGN_OR_RETURN(elements[index], ConvertToVersion(elements[index], source_fields[index].type,
                                                         target_fields[index].type, arena));
    }
  }
  RETURN_IF_ERROR(CheckElementLimits(elements));
  return MakeArray(target.id, elements, arena);
}

Status ConvertToVersions(std::span<Value> values, std::span<const Type> source_types,
                         std::span<const Type> target_types, Arena& arena) {
  const size_t count = std::min({values.size(), source_types.size(), target_types.size()});
  for (size_t index = 0; index < count; ++index) {
    const Type& source = source_types[index];
    const Type& target = target_types[index];
    if (!IsUserDefinedType(source) || GetTypeOid(source) != GetTypeOid(target)) continue;
    ASSIGN_OR_RETURN(values[index], ConvertToVersion(values[index], source, target, arena));
  }
  return {};
}

Status MakeChangedTypeError(const Type& type) {
  return MakeError(StatusCode::kFeatureNotSupported,
                   "cannot use a value of type {}, which has changed during the statement",
                   FormatType(type));
}

}  // namespace tallydb::sql
