#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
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

  bool operator==(const FormattedColumn&) const = default;
};

struct FormattedMutation {
  // kInternal is an index, or a keyspace that was created and dropped by one transaction.
  enum class Target { kTable, kInternal, kCatalog, kUnknown };
  Target target = Target::kUnknown;
  std::string relation_name;  // Of the table.
  // A table's put has every column and its delete has the key columns. A catalog row has the kind
  // and name of its object, the layout of a table, and never a password verifier.
  std::vector<FormattedColumn> columns;
  // For a put: the key columns of the row's delete, if their text differs from that in `columns`.
  std::vector<FormattedColumn> key_columns;
  std::string row_id;  // Identifies a row of a table without a primary key.
  bool has_unknown_columns = false;
};

// What ApplyDefinitions has changed in tables that keep their keyspace.
struct DefinitionChanges {
  std::vector<KeyspaceId> renamed_keyspaces;   // The table or one of its columns has another name.
  std::string table_with_changed_key;          // Empty unless ChangesStreamKey holds for a table.
  std::string table_with_changed_printed_key;  // Its key has lost a modifier of KeyModifiers.
  std::string table_with_dropped_key;          // A row_id replaces the key columns of its rows.
};

// The type modifiers that have determined the key text of a put, by keyspace and column index.
// Later keys use them too, because releases before 0.3.0 remove a modifier without storing the
// earlier definition.
using KeyModifiers = std::map<std::pair<KeyspaceId, int>, int32_t>;

// Stores the modifiers that determine the key text of the tables that `mutation_list` defines.
Status CollectKeyModifiers(std::string_view mutation_list, KeyModifiers& modifiers);

// The change stream takes the padding and the scale of a primary key from the column's modifier, so
// its consumers need the rows again if that is removed.
bool ChangesStreamKey(const Table& old_table, int column_index, const Type& new_type);

// Decodes the mutations of log entries for `log dump`. Not thread-safe.
class RowFormatter {
 public:
  // Loads from `snapshot` the tables as they were at the log entry `first_index`, and those created
  // later. Optional: without it, names come from the log alone. `logged_history` is a mutation list
  // with the rows of kTableHistoryKeyspace that `snapshot` can lack.
  Status LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index,
                     std::string_view logged_history = {});
  bool HasCatalog() const { return has_catalog_; }
  // For each transaction, in log order: after BeginTransaction, Format uses the definitions that
  // preceded it, and after ApplyDefinitions its own. Those last until the next transaction unless
  // `is_committed`.
  Status BeginTransaction(std::string_view mutation_list);
  Result<DefinitionChanges> ApplyDefinitions(std::string_view mutation_list, bool is_committed);
  FormattedMutation Format(const Mutation& mutation);
  const KeyModifiers& GetKeyModifiers() const { return key_modifiers_; }
  void SetKeyModifiers(KeyModifiers modifiers) { key_modifiers_ = std::move(modifiers); }
  // Erases those that equal the modifier in the table's definition.
  void EraseRedundantKeyModifiers();
  // True if the catalog row `definition` is formatted with a previous_name.
  bool RenamesTable(const Mutation& definition) const;

 private:
  using TableMap = absl::flat_hash_map<KeyspaceId, std::shared_ptr<const Table>>;

  static void RegisterTable(Table table, TableMap& tables);
  const Table* FindTable(KeyspaceId keyspace) const;
  FormattedMutation FormatDefinition(const Mutation& mutation) const;

  bool has_catalog_ = false;
  // A table stays after its keyspace is dropped, because keyspaces are never reused.
  TableMap tables_;
  // Those whose definition is from the log. One from the snapshot can have later columns, because
  // release 0.2.0 kept no earlier definition at ADD COLUMN.
  std::set<KeyspaceId> logged_keyspaces_;
  KeyModifiers key_modifiers_;
  // Of the current transaction.
  TableMap uncommitted_tables_;
  absl::flat_hash_map<ObjectId, std::string> previous_names_;
};

}  // namespace tallydb::sql
