#include "sql/catalog/row_formatter.h"

#include <algorithm>

#include "sql/catalog/catalog_codec.h"
#include "sql/types/key_codec.h"
#include "sql/types/row_codec.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// `table` can be null.
void AddColumn(const Table* table, size_t column_index, const Value& value,
               FormattedMutation& output) {
  const bool is_known = table != nullptr && column_index < table->columns.size();
  if (is_known && table->columns[column_index].is_dropped) return;
  output.columns.push_back(
      {is_known ? table->columns[column_index].name : fmt::format("column{}", column_index + 1),
       value.IsNull() ? std::nullopt : std::optional(FormatValue(value))});
}

void AddRowColumns(const Table* table, std::string_view row, FormattedMutation& output) {
  const Result<std::vector<Value>> values = DecodeEntireRow(row);
  if (!values.IsOk()) return;
  for (size_t i = 0; i < values->size(); ++i) AddColumn(table, i, (*values)[i], output);
}

void AddKeyColumns(const Table& table, const Index& index, std::string_view key,
                   FormattedMutation& output) {
  key.remove_prefix(kKeyspacePrefixSizeBytes);
  Arena arena;
  for (const IndexColumn& column : index.columns) {
    Value value;
    if (!DecodeKeyValue(key, table.columns[column.column_index].type.id, arena, value).IsOk())
      return;
    AddColumn(&table, column.column_index, value, output);
  }
}

}  // namespace

Status RowFormatter::LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index) {
  RETURN_IF_ERROR(LoadTables(snapshot, MakeKeyspaceRange(kCatalogKeyspace)));
  return LoadTables(snapshot, {MakeTableHistoryKey(first_index, kNoObjectId),
                               MakeKeyspaceRange(kTableHistoryKeyspace).end});
}

Status RowFormatter::LoadTables(const EngineSnapshot& snapshot, const KeyRange& range) {
  // The oldest definition of a keyspace is registered last, and replaces the others.
  const auto cursor = snapshot.OpenCursor(range, ScanDirection::kBackward);
  for (;;) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return MakeOkStatus();
    ASSIGN_OR_RETURN(CatalogObject object, DecodeCatalogObject(cursor->GetValue()));
    if (Table* table = std::get_if<Table>(&object)) {
      RegisterTable(std::move(*table), /*should_replace=*/true);
    }
  }
}

FormattedMutation RowFormatter::Format(const Mutation& mutation, bool is_undecided) {
  using Target = FormattedMutation::Target;
  const KeyspaceId keyspace = GetKeyspace(mutation.key);
  FormattedMutation output;
  if (keyspace == kCatalogKeyspace) {
    output.target = Target::kCatalog;
    Result<CatalogObject> object = DecodeCatalogObject(mutation.value);
    if (!object.IsOk()) return output;
    output.columns = {{"kind", std::string(GetObjectKindName(*object))},
                      {"name", GetObjectName(*object)}};
    if (Table* table = std::get_if<Table>(&*object)) {
      RegisterTable(std::move(*table), /*should_replace=*/!is_undecided);
    }
    return output;
  }
  const auto entry = tables_.find(keyspace);
  if (entry == tables_.end()) {
    if (keyspace >= kFirstUserKeyspace) AddRowColumns(nullptr, mutation.value, output);
    return output;
  }
  const Table& table = *entry->second;
  const auto secondary_index = std::ranges::find(table.indexes, keyspace, &Index::keyspace);
  if (secondary_index != table.indexes.end()) {
    output = {Target::kIndex, secondary_index->name};
    AddKeyColumns(table, *secondary_index, mutation.key, output);
    return output;
  }
  output = {Target::kTable, table.name};
  if (mutation.type == MutationType::kPut) {
    AddRowColumns(&table, mutation.value, output);
  } else if (table.primary_key) {
    AddKeyColumns(table, *table.primary_key, mutation.key, output);
  }
  return output;
}

void RowFormatter::RegisterTable(Table table, bool should_replace) {
  if (!table.IsStored()) return;
  const auto shared_table = std::make_shared<const Table>(std::move(table));
  const auto register_keyspace = [&](KeyspaceId keyspace) {
    if (should_replace || !tables_.contains(keyspace)) tables_[keyspace] = shared_table;
  };
  register_keyspace(shared_table->keyspace);
  for (const Index& index : shared_table->indexes) register_keyspace(index.keyspace);
}

}  // namespace tallydb::sql
