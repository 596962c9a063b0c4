#include "sql/analyzer/binding_recorder.h"

#include <algorithm>

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

void BindingRecorder::CollectBindings(NameBindings& bindings) {
  bindings_ = &bindings;
  bound_definition_ = builder_.GetStoredDefinition();
}

bool BindingRecorder::IsInBoundText() const {
  return bindings_ != nullptr && builder_.GetStoredDefinition() == bound_definition_;
}

void BindingRecorder::RecordBinding(int location, Oid oid) {
  if (IsInBoundText()) bindings_->objects[location] = oid;
}

void BindingRecorder::RecordFunctionColumns(int location, std::span<const ResultColumn> columns) {
  if (!IsInBoundText()) return;
  std::vector<std::string>& names = bindings_->function_column_names[location];
  names.resize(columns.size());
  std::ranges::transform(columns, names.begin(), &ResultColumn::name);
}

void BindingRecorder::RecordLiteral(int location, std::string_view text, const Type& type) {
  if (!IsInBoundText() || location < 0) return;
  const auto entry = bindings_->literals.insert({location, {std::string(text), type}}).first;
  if (entry->second.type != type) entry->second.type = {};
}

void BindingRecorder::RemoveLiteralBinding(int location) {
  if (IsInBoundText()) bindings_->literals.erase(location);
}

void BindingRecorder::RecordSourceBinding(const Table& table, SlotRange column_slots) {
  if (IsInBoundText()) bindings_->sources.emplace_back(&table, column_slots);
}

void BindingRecorder::RecordKeyDependence(const Query& query, SlotIndex slot) {
  if (!IsInBoundText()) return;
  bindings_->key_dependent_slots.push_back(slot);
  // A computed USING column depends on the keys that determine its ungrouped inputs.
  for (const Source& source : builder_.GetStatement().sources) {
    if (!source.columns.Contains(slot)) continue;
    for (const SlotIndex input : source.merged_slots) {
      if (std::ranges::count(query.group_keys, input, &GroupKey::slot) == 0)
        RecordKeyDependence(query, input);
    }
  }
}

void BindingRecorder::RecordConversionRules(ConversionRules rules) {
  if (IsInBoundText()) bindings_->conversion_rules = std::max(bindings_->conversion_rules, {rules});
}

void BindingRecorder::RecordCheckedLiteral() {
  if (IsInBoundText()) bindings_->has_checked_literal = true;
}

}  // namespace tallydb::sql
