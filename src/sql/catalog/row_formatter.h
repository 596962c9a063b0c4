#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "engine/mutation.h"
#include "engine/snapshot.h"
#include "sql/catalog/catalog.h"

namespace tallydb::sql {

struct FormattedColumn {
  std::string name;                 // "column<number>" if the table is unknown.
  std::optional<std::string> text;  // PostgreSQL's text format, in UTC; nullopt for NULL.
};

struct FormattedMutation {
  enum class Target { kTable, kIndex, kCatalog, kUnknown };
  Target target = Target::kUnknown;
  std::string relation_name;  // Of the table or index.
  // A table's put has every column and its delete has the key columns. A catalog row has the kind
  // and name of its object, and never a password verifier.
  std::vector<FormattedColumn> columns;
};

// Decodes the mutations of log entries for `log dump`. Not thread-safe.
class RowFormatter {
 public:
  // Loads from `snapshot` the tables as they were at the log entry `first_index`, and those created
  // later. Optional: without it, names come from the log alone.
  Status LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index);
  // Call in log order: a mutation of kCatalogKeyspace updates the names for later calls. If it
  // `is_undecided`, it can still be rolled back, and only names new keyspaces.
  FormattedMutation Format(const Mutation& mutation, bool is_undecided = false);

 private:
  Status LoadTables(const EngineSnapshot& snapshot, const KeyRange& range);
  void RegisterTable(Table table, bool should_replace);

  // By keyspace. A table stays after its keyspace is dropped, because ids are never reused.
  absl::flat_hash_map<KeyspaceId, std::shared_ptr<const Table>> tables_;
};

}  // namespace tallydb::sql
