#include "sql/catalog/row_formatter.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "sql/catalog/catalog_codec.h"
#include "sql/types/key_codec.h"
#include "sql/types/modifier.h"
#include "sql/types/row_codec.h"
#include "sql/types/text_format.h"
#include "sql/types/widened_type.h"

namespace tallydb::sql {
namespace {

// `table` can be null.
void AddColumn(const Table* table, size_t column_index, Value value, FormattedMutation& output) {
  const bool is_known = table != nullptr && column_index < table->columns.size();
  output.has_unknown_columns |= !is_known;
  if (is_known && table->columns[column_index].is_dropped) return;
  if (is_known && table->has_widened_columns)
    value = ApplyWidenedType(value, table->columns[column_index].type.id);
  output.columns.push_back(
      {is_known ? table->columns[column_index].name : fmt::format("column{}", column_index + 1),
       value.IsNull() ? std::nullopt : std::optional(FormatValue(value))});
}

void AddRowColumns(const Table* table, std::string_view row, FormattedMutation& output,
                   bool adds_missing_columns = false) {
  const Result<std::vector<Value>> values = DecodeEntireRow(row);
  if (!values.IsOk()) return;
  for (size_t i = 0; i < values->size(); ++i) AddColumn(table, i, (*values)[i], output);
  if (table == nullptr || !adds_missing_columns) return;
  // An image is short if ADD COLUMN follows in its transaction, or from an escrow update of 0.2.0.
  for (size_t i = values->size(); i < table->columns.size(); ++i) {
    const auto initial = DecodeEntireRow(table->columns[i].missing_value_row);
    AddColumn(table, i, initial.IsOk() && !initial->empty() ? initial->front() : Value(), output);
  }
}

// The key omits the padding and the scale.
bool HasPaddingOrScale(TypeId type) { return type == TypeId::kBpchar || type == TypeId::kNumeric; }

bool ModifiesKeyText(const Type& type) {
  return type.modifier != kNoTypeModifier &&
         (type.id == TypeId::kBpchar ||
          (type.id == TypeId::kNumeric && GetModifierScale(type.modifier) > 0));
}

int32_t GetKeyModifier(const Table& table, int column_index, const KeyModifiers& modifiers) {
  const int32_t modifier = table.columns[column_index].type.modifier;
  const auto printed = modifiers.find({table.keyspace, column_index});
  // Two modifiers of one keyspace differ at most in the precision.
  const bool uses_printed_modifier =
      printed != modifiers.end() &&
      (modifier == kNoTypeModifier || printed->second == kNoTypeModifier);
  return uses_printed_modifier ? printed->second : modifier;
}

void RecordKeyModifiers(const Table& table, const Index& index, const FormattedMutation& put,
                        KeyModifiers& modifiers) {
  for (const IndexColumn& column : index.columns) {
    const Type& type = table.columns[column.column_index].type;
    if (ModifiesKeyText(type) || (HasPaddingOrScale(type.id) && type.modifier == kNoTypeModifier &&
                                  !put.key_columns.empty()))
      modifiers.try_emplace({table.keyspace, column.column_index}, type.modifier);
  }
}

// Applies the committed definition `table` to `modifiers`.
void UpdateKeyModifiers(const Table& table, KeyModifiers& modifiers, DefinitionChanges& changes) {
  for (int i = 0; i < std::ssize(table.columns); ++i) {
    const auto printed = modifiers.find({table.keyspace, i});
    if (printed == modifiers.end() || printed->second == kNoTypeModifier) continue;
    printed->second = table.columns[i].type.modifier;
    if (printed->second == kNoTypeModifier && !table.columns[i].is_dropped)
      changes.table_with_changed_printed_key = table.FormatStreamName();
  }
}

void AddKeyColumns(const Table& table, const Index& index, std::string_view key,
                   const KeyModifiers& modifiers, FormattedMutation& output) {
  key.remove_prefix(kKeyspacePrefixSizeBytes);
  Arena arena;
  for (const IndexColumn& column : index.columns) {
    Value value;
    const Type& type = table.columns[column.column_index].type;
    if (!DecodeKeyValue(key, type.id, arena, value).IsOk()) return;
    if (HasPaddingOrScale(type.id)) {
      std::ignore = ApplyTypeModifier(GetKeyModifier(table, column.column_index, modifiers),
                                      /*is_explicit_cast=*/false, arena, value);
    }
    AddColumn(&table, column.column_index, value, output);
  }
}

// Equal keys can have different texts, as 1.5 and 1.50 do, and a delete has only the stored key.
void AddKeyIfDifferent(const Table& table, const Index& index, std::string_view key,
                       const KeyModifiers& modifiers, FormattedMutation& output) {
  if (std::ranges::all_of(index.columns, [&](const IndexColumn& column) {
        return IsKeyEncodingLossless(table.columns[column.column_index].type.id);
      }))
    return;
  FormattedMutation deletion;
  AddKeyColumns(table, index, key, modifiers, deletion);
  if (std::ranges::any_of(deletion.columns, [&](const FormattedColumn& column) {
        return std::ranges::count(output.columns, column) == 0;
      }))
    output.key_columns = std::move(deletion.columns);
}

// The stream numbers the columns by their position in the stored rows, which is constant.
void OrderColumnsByPosition(Table& table) {
  if (table.row_layout.IsIdentity()) return;
  std::vector<Column> columns;
  for (int position = 0; position < table.GetStoredValueCount(); ++position) {
    const int index = table.row_layout.GetColumnIndex(position);
    columns.push_back(index >= 0 ? table.columns[index] : Column{.is_dropped = true});
  }
  if (table.primary_key) {
    for (IndexColumn& column : table.primary_key->columns)
      column.column_index = table.row_layout.GetPosition(column.column_index);
  }
  table.columns = std::move(columns);
  table.row_layout = {};
}

Status AddIfTable(std::string_view catalog_row, std::vector<Table>& tables) {
  ASSIGN_OR_RETURN(CatalogObject object, DecodeCatalogObject(catalog_row));
  if (Table* table = std::get_if<Table>(&object); table != nullptr && table->IsStored()) {
    OrderColumnsByPosition(tables.emplace_back(std::move(*table)));
  }
  return MakeOkStatus();
}

Status ReadRows(const EngineSnapshot& snapshot, const KeyRange& range,
                std::map<std::string, std::string>& rows) {
  const auto cursor = snapshot.OpenCursor(range, ScanDirection::kForward);
  for (;;) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return MakeOkStatus();
    rows.emplace(cursor->GetKey(), cursor->GetValue());
  }
}

Result<std::vector<Table>> ListWrittenTables(std::string_view mutation_list, KeyspaceId keyspace) {
  std::vector<Table> tables;
  for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);) {
    if (mutation->type == MutationType::kPut && GetKeyspace(mutation->key) == keyspace) {
      RETURN_IF_ERROR(AddIfTable(mutation->value, tables));
    }
  }
  return tables;
}

// A JSON array by column position, with null for a dropped column.
std::string FormatLayout(Table table) {
  OrderColumnsByPosition(table);
  nlohmann::ordered_json layout = nlohmann::ordered_json::array();
  for (const Column& column : table.columns) {
    auto& fields = layout.emplace_back();
    if (column.is_dropped) continue;
    fields["name"] = column.name;
    std::string_view missing_value_row = column.missing_value_row;
    if (Value value; ReadRowValue(missing_value_row, value) && !value.IsNull())
      fields["initial_value"] = FormatValue(ApplyWidenedType(value, column.type.id));
  }
  if (table.primary_key) {
    for (const IndexColumn& column : table.primary_key->columns)
      layout[column.column_index]["is_key"] = true;
  }
  return layout.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

void AddDefinitionChanges(const Table& old_table, const Table& table, DefinitionChanges& changes) {
  if (table.IsTemporary()) return;
  bool is_renamed = old_table.FormatStreamName() != table.FormatStreamName();
  for (int i = 0; i < std::min(std::ssize(old_table.columns), std::ssize(table.columns)); ++i) {
    is_renamed |= old_table.columns[i].name != table.columns[i].name &&
                  !(old_table.columns[i].is_dropped && table.columns[i].is_dropped);
    if (!table.columns[i].is_dropped && ChangesStreamKey(old_table, i, table.columns[i].type))
      changes.table_with_changed_key = table.FormatStreamName();
  }
  if (old_table.primary_key && !table.primary_key)
    changes.table_with_dropped_key = table.FormatStreamName();
  if (is_renamed) changes.renamed_keyspaces.push_back(table.keyspace);
}

}  // namespace

Status CollectKeyModifiers(std::string_view mutation_list, KeyModifiers& modifiers) {
  ASSIGN_OR_RETURN(const std::vector<Table> tables,
                   ListWrittenTables(mutation_list, kCatalogKeyspace));
  for (const Table& table : tables) {
    if (!table.primary_key || table.IsTemporary()) continue;
    for (const IndexColumn& column : table.primary_key->columns) {
      const Type& type = table.columns[column.column_index].type;
      if (ModifiesKeyText(type) || (HasPaddingOrScale(type.id) && type.modifier == kNoTypeModifier))
        modifiers[{table.keyspace, column.column_index}] = type.modifier;
    }
  }
  return MakeOkStatus();
}

bool ChangesStreamKey(const Table& old_table, int column_index, const Type& new_type) {
  return old_table.primary_key && old_table.primary_key->HasColumn(column_index) &&
         ModifiesKeyText(old_table.columns[column_index].type) &&
         new_type.modifier == kNoTypeModifier;
}

Status RowFormatter::LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index,
                                 std::string_view logged_history) {
  const std::string first_key = MakeTableHistoryKey(first_index, kNoObjectId);
  std::map<std::string, std::string> history_rows;
  std::map<std::string, std::string> catalog_rows;
  RETURN_IF_ERROR(
      ReadRows(snapshot, {first_key, MakeKeyspaceRange(kTableHistoryKeyspace).end}, history_rows));
  for (ByteReader reader(logged_history); const auto mutation = ReadMutation(reader);) {
    if (mutation->key >= first_key) history_rows.emplace(mutation->key, mutation->value);
  }
  RETURN_IF_ERROR(ReadRows(snapshot, MakeKeyspaceRange(kCatalogKeyspace), catalog_rows));
  std::vector<Table> tables;
  for (const auto* rows : {&history_rows, &catalog_rows}) {
    for (const auto& [key, row] : *rows) RETURN_IF_ERROR(AddIfTable(row, tables));
  }
  // The oldest definition of a keyspace is registered last, and replaces the others.
  for (; !tables.empty(); tables.pop_back()) RegisterTable(std::move(tables.back()), tables_);
  has_catalog_ = true;
  return MakeOkStatus();
}

Status RowFormatter::BeginTransaction(std::string_view mutation_list) {
  uncommitted_tables_.clear();
  previous_names_.clear();
  ASSIGN_OR_RETURN(std::vector<Table> tables,
                   ListWrittenTables(mutation_list, kTableHistoryKeyspace));
  for (Table& table : tables) {
    previous_names_[table.id] = table.FormatStreamName();
    RegisterTable(std::move(table), tables_);
  }
  return MakeOkStatus();
}

Result<DefinitionChanges> RowFormatter::ApplyDefinitions(std::string_view mutation_list,
                                                         bool is_committed) {
  ASSIGN_OR_RETURN(std::vector<Table> tables, ListWrittenTables(mutation_list, kCatalogKeyspace));
  DefinitionChanges changes;
  for (Table& table : tables) {
    if (is_committed) {
      if (const Table* old_table = FindTable(table.keyspace))
        AddDefinitionChanges(*old_table, table, changes);
      UpdateKeyModifiers(table, key_modifiers_, changes);
      logged_keyspaces_.insert(table.keyspace);
    }
    RegisterTable(std::move(table), is_committed ? tables_ : uncommitted_tables_);
  }
  if (!is_committed || key_modifiers_.empty()) return changes;
  for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);) {
    if (mutation->type != MutationType::kDropKeyspace) continue;
    const KeyspaceId keyspace = GetKeyspace(mutation->key);
    std::erase_if(key_modifiers_, [&](const auto& entry) { return entry.first.first == keyspace; });
  }
  return changes;
}

void RowFormatter::EraseRedundantKeyModifiers() {
  std::erase_if(key_modifiers_, [&](const auto& entry) {
    const auto [keyspace, column_index] = entry.first;
    const auto table = tables_.find(keyspace);
    return table == tables_.end() || column_index >= std::ssize(table->second->columns) ||
           table->second->columns[column_index].type.modifier == entry.second;
  });
}

FormattedMutation RowFormatter::Format(const Mutation& mutation) {
  using Target = FormattedMutation::Target;
  const KeyspaceId keyspace = GetKeyspace(mutation.key);
  if (keyspace == kCatalogKeyspace) return FormatDefinition(mutation);
  const bool is_drop = mutation.type == MutationType::kDropKeyspace;
  const Table* table = FindTable(keyspace);
  if (table == nullptr ? is_drop && has_catalog_
                       : table->keyspace != keyspace || table->IsTemporary())
    return {Target::kInternal};
  FormattedMutation output;
  if (table != nullptr) output = {Target::kTable, table->FormatStreamName()};
  if (mutation.type == MutationType::kPut)
    AddRowColumns(table, mutation.value, output,
                  logged_keyspaces_.contains(keyspace) || uncommitted_tables_.contains(keyspace));
  if (table == nullptr || is_drop) return output;
  if (!table->primary_key) {
    output.row_id =
        absl::BytesToHexString(std::string(mutation.key.substr(kKeyspacePrefixSizeBytes)));
  } else if (mutation.type == MutationType::kDelete) {
    AddKeyColumns(*table, *table->primary_key, mutation.key, key_modifiers_, output);
  } else {
    AddKeyIfDifferent(*table, *table->primary_key, mutation.key, key_modifiers_, output);
    RecordKeyModifiers(*table, *table->primary_key, output, key_modifiers_);
  }
  return output;
}

FormattedMutation RowFormatter::FormatDefinition(const Mutation& mutation) const {
  FormattedMutation output{FormattedMutation::Target::kCatalog};
  const Result<CatalogObject> object = DecodeCatalogObject(mutation.value);
  if (!object.IsOk()) return output;
  output.columns = {{"kind", std::string(GetObjectKindName(*object))},
                    {"name", GetObjectName(*object)}};
  const Table* table = std::get_if<Table>(&*object);
  if (table == nullptr || !table->IsStored()) return output;
  if (table->IsTemporary()) return {FormattedMutation::Target::kInternal};
  output.columns.back().text = table->FormatStreamName();
  if (const auto previous = previous_names_.find(table->id);
      previous != previous_names_.end() && previous->second != table->FormatStreamName()) {
    output.columns.push_back({"previous_name", previous->second});
  }
  output.columns.push_back({"columns", FormatLayout(*table)});
  return output;
}

bool RowFormatter::RenamesTable(const Mutation& definition) const {
  return !previous_names_.empty() &&
         std::ranges::count(FormatDefinition(definition).columns, "previous_name",
                            &FormattedColumn::name) != 0;
}

const Table* RowFormatter::FindTable(KeyspaceId keyspace) const {
  for (const TableMap* tables : {&uncommitted_tables_, &tables_}) {
    if (const auto entry = tables->find(keyspace); entry != tables->end())
      return entry->second.get();
  }
  return nullptr;
}

void RowFormatter::RegisterTable(Table table, TableMap& tables) {
  const auto shared_table = std::make_shared<const Table>(std::move(table));
  tables[shared_table->keyspace] = shared_table;
  for (const Index& index : shared_table->indexes) tables[index.keyspace] = shared_table;
}

}  // namespace tallydb::sql
