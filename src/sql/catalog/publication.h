#pragma once

#include "sql/catalog/schema_objects.h"

namespace tallydb::sql {

class Catalog;

// A table that a publication names.
struct PublicationTable {
  ObjectId id = kNoObjectId;
  ObjectId table_id = kNoObjectId;
  std::string row_filter;           // Has ConversionRules::kVersion4. Empty for every row.
  std::vector<int> column_indexes;  // Ascending. Empty for every column.
};

struct PublicationSchema {
  ObjectId id = kNoObjectId;
  ObjectId schema_id = kNoObjectId;
};

struct Publication {
  ObjectId id = kNoObjectId;
  std::string name;
  AccessControl access;
  std::string comment;
  bool has_all_tables = false;
  bool publishes_inserts = true;
  bool publishes_updates = true;
  bool publishes_deletes = true;
  bool publishes_truncates = true;
  bool publishes_via_root = false;
  std::vector<PublicationTable> tables;
  std::vector<PublicationSchema> schemas;

  const PublicationTable* FindTable(ObjectId table_id) const;
  // True for FOR ALL TABLES and TABLES IN SCHEMA, which override a row filter.
  bool IncludesSchema(ObjectId schema_id) const;
  // Returns the table as which the changes of `table` are published: itself or its partitioned
  // table. Returns null if they are not published.
  const Table* FindPublishedTable(const Catalog& catalog, const Table& table) const;
  // Requires a result of FindPublishedTable. Empty for every row.
  std::string_view GetRowFilter(const Table& table) const;
  // Requires a result of FindPublishedTable.
  std::vector<int> ListColumns(const Table& table) const;
};

bool IsPublishable(const Table& table);
bool IsPublished(const Catalog& catalog, const Table& table);
const Publication* FindPublication(const Catalog& catalog, std::string_view name);
Status MakeUndefinedPublicationError(std::string_view name);

// Null for REPLICA IDENTITY FULL, and for a table without a replica identity.
const Index* FindReplicaIdentityIndex(const Table& table);
bool IsReplicaIdentityColumn(const Table& table, int column_index);

}  // namespace tallydb::sql
