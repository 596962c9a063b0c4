#include "sql/names/definition_digest.h"

#include <xxhash.h>

#include <algorithm>
#include <string>

namespace tallydb::sql {

void DefinitionDigest::AddText(std::string_view text) {
  value_ = XXH64(text.data(), text.size(), /*seed=*/value_);
}

void DefinitionDigest::AddNumber(int64_t number) { AddText(std::to_string(number)); }

void DefinitionDigest::AddType(const Type& type) {
  AddNumber(GetTypeOid(type));
  AddNumber(type.modifier);
}

void DefinitionDigest::AddObject(ObjectId id, int member_count) {
  const CatalogObject& object = *catalog_.FindObject(id);
  const size_t member_limit = member_count < 0 ? SIZE_MAX : member_count;
  AddNumber(static_cast<int64_t>(object.index()));
  if (const Routine* routine = std::get_if<Routine>(&object)) {
    AddRoutine(*routine);
  } else if (const UserType* type = std::get_if<UserType>(&object)) {
    AddUserType(*type, member_limit);
  } else if (const Table* table = std::get_if<Table>(&object)) {
    AddTable(*table, member_limit);
  } else {
    AddNumber(id);
  }
  if (const AccessControl* access = FindObjectAccess(object); includes_errors_ && access != nullptr)
    AddNumber(catalog_.GetPrivileges(role_id_, *access) & (kPrivilegeExecute | kPrivilegeSelect));
}

void DefinitionDigest::AddColumnType(ObjectId table_id, std::string_view column_name) {
  const Table* table = catalog_.FindTable(table_id);
  if (table == nullptr) return;
  if (const std::optional<int> index = table->FindColumn(column_name))
    AddType(table->columns[*index].type);
}

void DefinitionDigest::AddRoutine(const Routine& routine) {
  AddNumber(static_cast<int64_t>(routine.kind));
  AddNumber(static_cast<int64_t>(routine.language));
  AddText(routine.body);
  if (routine.has_version5_definition) AddText("collations");
  AddNumber(routine.result_type.GetOid());
  AddText(routine.returns_set ? "set" : "");
  AddText(routine.is_strict ? "strict" : "");
  AddNumber(routine.is_security_definer ? routine.access.owner_id : kNoObjectId);
  AddNumber(std::ssize(routine.parameters));
  for (const RoutineParameter& parameter : routine.parameters) {
    AddText(parameter.name);
    AddNumber(static_cast<int64_t>(parameter.mode));
    AddNumber(parameter.type.GetOid());
    AddText(parameter.default_expression);
  }
  for (const auto& [name, value] : routine.settings) {
    AddText(name);
    AddText(value);
  }
  if (!routine.IsAggregate()) return;
  AddNumber(routine.aggregate.state_type.GetOid());
  AddText(routine.aggregate.transition_function);
  AddText(routine.aggregate.final_function);
  if (routine.aggregate.initial_value) AddText(*routine.aggregate.initial_value);
}

void DefinitionDigest::AddUserType(const UserType& type, size_t label_count) {
  if (type.kind == TypeKind::kEnum) {
    // ADD VALUE can insert a label at any position, but gives it the highest identifier.
    std::vector<EnumLabel> labels = type.labels;
    std::ranges::sort(labels, {}, &EnumLabel::id);
    labels.resize(std::min(labels.size(), label_count));
    std::ranges::sort(labels, {}, &EnumLabel::sort_key);
    for (const EnumLabel& label : labels) AddText(label.name);
    return;
  }
  AddType(type.base_type);
  if (!includes_errors_) return;
  AddText(type.is_not_null ? "not null" : "");
  for (const CheckConstraint& check : type.checks) AddText(check.expression);
}

void DefinitionDigest::AddTable(const Table& table, size_t column_count) {
  if (table.IsStored()) {
    AddNumber(table.id);  // Another table has other rows.
  } else {
    AddText(table.view_query);
  }
  for (size_t i = 0; i < std::min(table.columns.size(), column_count); ++i) {
    const Column& column = table.columns[i];
    if (column.is_dropped) continue;
    AddText(column.name);
    AddType(column.type);
    AddText(column.has_c_collation ? "C" : "");
  }
}

}  // namespace tallydb::sql
