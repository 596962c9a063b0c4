#pragma once

// The lookup of the virtual tables of pg_catalog and information_schema.

#include <span>
#include <string_view>

#include "sql/catalog/schema_objects.h"
#include "sql/names/virtual_table.h"

namespace tallydb::sql {

// The OIDs of PostgreSQL's built-in objects, which clients use as constants.
inline constexpr Oid kDatabaseOid = 5;
inline constexpr Oid kDefaultCollationOid = 100;
inline constexpr Oid kCCollationOid = 950;

struct BuiltinObject {
  Oid oid;
  std::string_view name;
};

// The names under which clients expect ordinary tables and ordered indexes.
inline constexpr BuiltinObject kTableAccessMethod = {2, "heap"};

struct SystemTable : VirtualTable {
  Oid oid = 0;
  Oid schema_oid = 0;
  // A view or policy sees at most this many columns. Its text is analyzed again at each use, so a
  // column of a later release would change the meaning of its `*`, names and natural joins.
  size_t stable_column_count = SIZE_MAX;

  // Only a superuser can read such a table.
  bool HasPasswords() const { return name == "pg_authid" || name == "pg_shadow"; }
};

// The tables are defined in system/, because their rows need the layers between. Call before any
// lookup; the first lookup calls `factory`.
using SystemTableFactory = std::vector<SystemTable> (*)();
void SetSystemTableFactory(SystemTableFactory factory);

// Users store OIDs as regclass values, so a table keeps its OID in every later release. Those of
// the views differ between releases 0.1.0 and 0.2.0, and follow database.has_version1_view_oids.
std::span<const SystemTable> GetSystemTables(const DatabaseDefinition& database);

// Returns nullptr if there is no such table.
const SystemTable* FindVirtualTable(const DatabaseDefinition& database, ObjectId schema_id,
                                    std::string_view name);
const SystemTable* FindVirtualTable(const DatabaseDefinition& database, Oid oid);

// Returns true if PostgreSQL has a system table or view with this name.
bool IsPostgresqlSystemTable(ObjectId schema_id, std::string_view name);

}  // namespace tallydb::sql
