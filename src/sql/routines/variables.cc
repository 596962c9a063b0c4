#include "sql/routines/variables.h"

#include <algorithm>

namespace tallydb::sql {

Status Variable::CheckIsAssignable() const {
  if (!is_constant) return {};
  return MakeError(StatusCode::kErrorInAssignment, "variable \"{}\" is declared CONSTANT", name);
}

VariableIndex VariableTable::AddVariable(Variable variable) {
  variables_.push_back(std::move(variable));
  return static_cast<VariableIndex>(variables_.size()) - 1;
}

Collation VariableTable::GetCollation(VariableIndex index) const {
  const Variable& variable = variables_[index];
  const bool has_c_collation = propagates_collations_ &&
                               IsStringType(GetElementType(variable.type.id)) &&
                               variable.has_c_collation.value_or(has_c_call_collation_);
  return has_c_collation ? Collation::kImplicitC : Collation::kDefault;
}

void VariableTable::BeginScope(std::string_view label, NameEntry::Kind kind) {
  current_names_ = &entries_.emplace_back(NameEntry{kind, std::string(label), 0, current_names_});
}

void VariableTable::EndScope() {
  while (current_names_->kind == NameEntry::Kind::kVariable) {
    current_names_ = current_names_->previous;
  }
  current_names_ = current_names_->previous;
}

void VariableTable::AddName(std::string_view name, VariableIndex variable) {
  current_names_ = &entries_.emplace_back(
      NameEntry{NameEntry::Kind::kVariable, std::string(name), variable, current_names_});
}

bool VariableTable::HasNameInInnermostScope(std::string_view name) const {
  for (const NameEntry* entry = current_names_; entry->kind == NameEntry::Kind::kVariable;
       entry = entry->previous) {
    if (entry->name == name) return true;
  }
  return false;
}

std::optional<VariableTable::Match> VariableTable::FindVariable(
    const NameEntry* visible_names, std::span<const std::string_view> names) const {
  // Only a row can be followed by a further name.
  const auto is_match = [&](const NameEntry& entry, size_t name_index) {
    return name_index < names.size() && entry.name == names[name_index] &&
           (name_index + 1 == names.size() || variables_[entry.variable].IsRow());
  };
  std::optional<Match> qualified_match;  // Applies if the label of its scope is names[0].
  for (const NameEntry* entry = visible_names; entry != nullptr; entry = entry->previous) {
    if (entry->kind != NameEntry::Kind::kVariable) {
      if (qualified_match && entry->name == names[0]) return qualified_match;
      qualified_match.reset();
    } else if (is_match(*entry, 0)) {
      return Match{entry->variable, 1};
    } else if (!qualified_match && is_match(*entry, 1)) {
      qualified_match = Match{entry->variable, 2};
    }
  }
  return std::nullopt;
}

Result<size_t> ResolveField(std::string_view variable_name, const Type& type,
                            std::string_view field_name) {
  const std::vector<Field>* fields = FindFields(type);
  if (fields == nullptr) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState, "record \"{}\" is not assigned yet",
                     variable_name);
  }
  const auto field = std::ranges::find(*fields, field_name, &Field::name);
  if (field != fields->end()) return field - fields->begin();
  RETURN_IF_ERROR(RefuseSystemColumn(field_name));
  if (std::ranges::count(*fields, "", &Field::name) > 0) {
    return MakeUnsupportedError(
        fmt::format("a field of record \"{}\", whose field names are unknown,", variable_name));
  }
  return MakeError(StatusCode::kUndefinedColumn, R"(record "{}" has no field "{}")", variable_name,
                   field_name);
}

}  // namespace tallydb::sql
