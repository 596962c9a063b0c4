#pragma once

// The routines that the functions of an index can call. A body resolves its names when it runs, so
// the result is a superset, derived from the texts of the bodies.

#include <set>
#include <span>
#include <tuple>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

class SessionServices;

inline constexpr std::string_view kUserSchemaAlias = "$user";

struct IndexCallees {
  std::vector<IndexSchema> search_schemas;  // Those of the index, and then the newly inferred ones.
  std::set<ObjectId> routine_ids;           // Includes the functions of the index itself.
  // The caller, the index of a name among those in its body, and a routine that the name can
  // select.
  std::set<std::tuple<ObjectId, size_t, ObjectId>> calls;
  // The meaning of a name depends on a schema that the writers of the table may not search.
  bool is_ambiguous = false;
  // Only with searches_all_schemas: a body has the name of a type or relation of the table's
  // schema, which the search path of the session does not select.
  bool has_type_hidden_from_session = false;
};

struct CalleeSearch {
  // Adds an inferred schema for a name that Index::search_schemas does not resolve.
  bool can_infer_schemas = true;
  // If the index has no recorded path, looks for its routines, types and relations in every schema.
  bool searches_all_schemas = false;
};

bool HasRecordedPath(const Index& index);

// Returns the elements of search_path without the temporary schema, or none if no schema exists.
Result<std::vector<IndexSchema>> ListSessionSchemas(const Catalog& catalog,
                                                    SessionServices& session);

// Returns the path that all partitions of `index` share, or else its own. REINDEX changes only
// those of the partitions.
const std::vector<IndexSchema>& GetPartitionSearchSchemas(const Catalog& catalog,
                                                          const Index& index);

IndexCallees FindIndexCallees(const Catalog& catalog, const Table& table, const Index& index,
                              const CalleeSearch& search = {});

// Call before building `index`. Gives it the search path of the session unless it has one, and
// keeps other transactions from changing its callees.
Status LockIndexCallees(SchemaEditor& editor, const Table& table, Index& index);

// Call before computing all entries of `indexes` with the search path of `session`. Fails if that
// path has other callees than the path of an index.
Status CheckSessionHasIndexCallees(const Catalog& catalog, SessionServices& session,
                                   const Table& table, std::span<const Index> indexes);

}  // namespace tallydb::sql
