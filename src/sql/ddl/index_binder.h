#pragma once

// Computes the binding of an index; see names/index_binding.h.

#include <span>
#include <string>
#include <string_view>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Follows the names in the functions of `index` transitively, starting with the search path and the
// owners of `base`. An undefined name can add a schema to the end of that path, or an owner:
//
// - A name that `base` has resolved follows only its own objects, to another schema or owner.
// - A name that is undefined in `base` too accepts no new owner.
// - Any other name accepts every owner, because the author of a trusted body has just chosen it.
Result<IndexBinding> ComputeBinding(const Catalog& catalog, const Table& table, const Index& index,
                                    const IndexBinding& base);

// As above, for an index that uses exactly the routines and types `oids`.
Result<IndexBinding> ComputeBinding(const Catalog& catalog, const Table& table,
                                    std::span<const Oid> oids, const IndexBinding& base);

// Call before computing all entries of `index`. Updates its binding, or creates one from the search
// path of the session. Locks the bound objects and names, because a concurrent change of one cannot
// find the index yet. Holds none of these locks in a wait: a transaction can replace objects in any
// order. The index of a partitioned table gets only the search path, for its first partition.
Status BindIndex(SchemaEditor& editor, const Table& table, Index& index);

// Returns the value of search_path with the schemas of `first`, and then the others of `second`.
std::string JoinSearchPaths(std::string_view first, std::string_view second);

Result<std::string> GetSessionSearchPath(const SchemaEditor& editor);

}  // namespace tallydb::sql
