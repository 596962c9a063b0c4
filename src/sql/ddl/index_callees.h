#pragma once

// The routines that the functions of an index can call. A body resolves its names when it runs, so
// the result is a superset, derived from the texts of the bodies.

#include <set>
#include <tuple>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

struct IndexCallees {
  std::vector<IndexSchema> search_schemas;  // Those of the index, and then the newly inferred ones.
  std::set<ObjectId> routine_ids;           // Includes the functions of the index itself.
  // The caller, the index of a name among those in its body, and a routine that the name can
  // select.
  std::set<std::tuple<ObjectId, size_t, ObjectId>> calls;
  std::set<std::pair<ObjectId, std::string>> searched_names;  // Each with a schema.
  bool is_ambiguous = false;  // Several inferred schemas have a routine for one call.
};

struct CalleeSearch {
  // Replace the objects of the catalog. A null pointer hides an object.
  const SchemaEditor::ObjectsById* overrides = nullptr;
  // Adds an inferred schema for a name that Index::search_schemas does not resolve.
  bool can_infer_schemas = true;
};

// Returns the search path of `catalog` without the temporary schema.
std::vector<IndexSchema> ListSessionSchemas(const Catalog& catalog);

IndexCallees FindIndexCallees(const Catalog& catalog, const Table& table, const Index& index,
                              const CalleeSearch& search = {});

// Call before building `index`. Gives it the search path of the session unless it has one, and
// keeps other transactions from changing or redirecting its callees.
Status LockIndexCallees(SchemaEditor& editor, const Table& table, Index& index);

// Call before a rewrite of `table`, which computes all entries with the search path of the session.
// Fails if that path selects another callee than the path of an index.
Status CheckSessionHasIndexCallees(const Catalog& catalog, const Table& table);

}  // namespace tallydb::sql
