#include "sql/catalog/publication.h"

#include <algorithm>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

const PublicationTable* Publication::FindTable(ObjectId table_id) const {
  const auto entry = std::ranges::find(tables, table_id, &PublicationTable::table_id);
  return entry == tables.end() ? nullptr : &*entry;
}

bool Publication::IncludesSchema(ObjectId schema_id) const {
  return has_all_tables ||
         std::ranges::count(schemas, schema_id, &PublicationSchema::schema_id) > 0;
}

const Table* Publication::FindPublishedTable(const Catalog& catalog, const Table& table) const {
  const auto includes_table = [&](const Table* member) {
    return member != nullptr && (IncludesSchema(member->schema_id) || FindTable(member->id));
  };
  if (!IsPublishable(table)) return nullptr;
  const Table* parent = catalog.FindTable(table.partition_bound.parent_id);
  if (includes_table(parent)) return publishes_via_root ? parent : &table;
  return includes_table(&table) ? &table : nullptr;
}

std::string_view Publication::GetRowFilter(const Table& table) const {
  return IncludesSchema(table.schema_id) || FindTable(table.id) == nullptr
             ? std::string_view()
             : FindTable(table.id)->row_filter;
}

std::vector<int> Publication::ListColumns(const Table& table) const {
  const PublicationTable* member = FindTable(table.id);
  if (member != nullptr && !member->column_indexes.empty()) return member->column_indexes;
  std::vector<int> column_indexes;
  for (int index = 0; index < std::ssize(table.columns); ++index) {
    if (!table.columns[index].is_dropped && !table.columns[index].is_generated)
      column_indexes.push_back(index);
  }
  return column_indexes;
}

bool IsPublishable(const Table& table) {
  return table.IsStored() && !table.IsMaterializedView() && !table.IsTemporary() &&
         !table.is_unlogged;
}

bool IsPublished(const Catalog& catalog, const Table& table) {
  return std::ranges::any_of(catalog.GetPublications(), [&](const auto& entry) {
    return entry.second->FindPublishedTable(catalog, table) != nullptr;
  });
}

const Publication* FindPublication(const Catalog& catalog, std::string_view name) {
  for (const auto& [id, publication] : catalog.GetPublications()) {
    if (publication->name == name) return publication.get();
  }
  return nullptr;
}

Status MakeUndefinedPublicationError(std::string_view name) {
  return MakeError(StatusCode::kUndefinedObject, "publication \"{}\" does not exist", name);
}

const Index* FindReplicaIdentityIndex(const Table& table) {
  if (table.replica_identity == 'd') return table.FindPrimaryKey();
  for (const Index* index : table.ListIndexes()) {
    if (index->is_replica_identity) return index;
  }
  return nullptr;
}

bool IsReplicaIdentityColumn(const Table& table, int column_index) {
  const Index* index = FindReplicaIdentityIndex(table);
  return table.replica_identity == 'f' || (index != nullptr && index->HasColumn(column_index));
}

}  // namespace tallydb::sql
