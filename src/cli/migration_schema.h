#pragma once

// The definitions of one side's tables. No description is used for the other side.

#include <set>

#include "cli/migration_side.h"

namespace tallydb::cli {

// How PostgreSQL's `=` treats the values of a type. A composed type has the last one of its parts.
enum class TypeEquality {
  kExact,
  kAmbiguous,  // Different values can be equal, as are 1.0 and 1.00.
  kMissing,
};

struct SideColumn {
  std::string name;
  // With the definitions of its domains, enums and composite types.
  std::string type;
  TypeEquality equality = TypeEquality::kExact;
  bool is_generated = false;
  bool has_c_collation = false;  // Or its alias POSIX.
};

struct SideTable {
  std::string FormatName() const;
  // Returns the name for a FROM clause, without inheritance children.
  std::string FormatScan() const;
  // Returns the columns that a stream has for an old row.
  std::set<std::string> ListIdentityColumns() const;

  sql::Oid oid = 0;
  std::string schema_name;
  std::string name;
  std::string owner_name;
  std::string storage_id;    // Changes with each rewrite.
  char identity_kind = 'd';  // As pg_class.relreplident.
  bool is_partitioned = false;
  bool is_partition = false;
  bool is_logged = true;  // False for an unlogged or foreign table.
  bool has_row_security = false;
  bool forces_row_security = false;
  bool can_owner_write = true;
  bool can_owner_use_schema = true;
  bool is_owner_superuser = false;
  // Whether the owner can read and write all rows, and also owns each partition and inheritance
  // child.
  bool is_accessed_as_owner = false;
  bool owns_sequence = false;
  // The owners of the table, its partitions and its inheritance children.
  std::set<std::string> tree_owner_names;
  std::vector<sql::Oid> parent_oids;
  std::vector<sql::Oid> partition_oids;
  std::vector<SideColumn> columns;  // Sorted by name.
  // Of the replica identity index or else the primary key, by which a follower finds a row.
  std::set<std::string> key_column_names;
};

// A table whose rows move.
struct MigratedTable {
  std::string FormatCondition() const { return row_filter.empty() ? "true" : row_filter; }
  // Returns the text after FROM for the migrated rows.
  std::string FormatRows() const { return table->FormatScan() + " WHERE " + FormatCondition(); }

  const SideTable* table = nullptr;
  std::string row_filter;  // Empty for every row.
};

class SideSchema {
 public:
  // `side` must outlive the result.
  static Result<SideSchema> Fetch(MigrationSide& side);
  // Also selects the tables of the side's record. For all tables, these are the current ones.
  static Result<SideSchema> FetchMigrated(MigrationSide& side);

  SideSchema() = default;
  SideSchema(SideSchema&&) = default;
  SideSchema& operator=(SideSchema&&) = default;

  // Sets the migrated tables. Omits those that the side lacks.
  void SelectTables(bool are_all_tables, const std::vector<RecordedTable>& tables);

  MigrationSide& GetSide() const { return *side_; }
  bool AreAllTables() const { return are_all_tables_; }
  const std::vector<MigratedTable>& GetMigratedTables() const { return migrated_tables_; }
  const std::map<sql::Oid, SideTable>& GetTables() const { return tables_; }
  // Returns the tables that store rows, sorted by name.
  std::vector<RecordedTable> ListLeafTables() const;
  // Returns `table`, and after it its partitions at every level.
  std::vector<const SideTable*> ListTree(const SideTable& table) const;
  // Returns the partitioned tables and inheritance parents of `table`, the highest first.
  std::vector<const SideTable*> ListAncestors(const SideTable& table) const;
  // Returns the OIDs of the trees of the migrated tables, and optionally of their ancestors.
  std::set<sql::Oid> ListMigratedOids(bool includes_ancestors) const;
  // Returns a text that changes with all DDL, and each restart of PostgreSQL, that can change the
  // rows of `table` without a stream.
  std::string FormatVersion(const SideTable& table) const;
  // Returns the migrated tables with their current versions.
  std::vector<RecordedTable> RecordTables() const;

 private:
  Status FetchTables();
  Status FetchColumns();

  MigrationSide* side_ = nullptr;
  std::map<sql::Oid, SideTable> tables_;
  bool are_all_tables_ = false;
  std::vector<MigratedTable> migrated_tables_;
};

// Returns a list for IN.
std::string FormatOidList(const std::set<sql::Oid>& oids);
std::string FormatColumnList(const std::vector<std::string>& names);

}  // namespace tallydb::cli
