#pragma once

// The body of a function resolves its names when it runs, so the same index expression can have
// several meanings. An IndexBinding fixes one: writers call the functions with its search path, and
// it has a digest of what each name selected. The entries are valid for exactly those catalogs and
// search paths in which the digests are unchanged. ddl/index_binder.h computes a binding.

#include <memory>
#include <vector>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

struct NameResolution {
  std::vector<ObjectId> object_ids;  // For a call, each overload that accepts its argument count.
  bool is_builtin = false;           // A built-in object can have the name too.

  bool IsUndefined() const { return object_ids.empty() && !is_builtin; }
};

// The functions of an index run as the owner of its table. The owner of a partitioned table can
// define those of its partitions, so this fails with 55000 if that role lacks the privileges of the
// owner of `table`. The caller knows that `index` can run a user's code.
Status CheckPartitionOwner(const Catalog& catalog, const Table& table, const Index& index);

// Returns `catalog` as the functions of an index of `table` see it.
std::shared_ptr<const Catalog> ApplyBinding(const Catalog& catalog, const Table& table,
                                            const IndexBinding& binding);
// Returns `catalog` as the body that contains `reference` sees it.
std::shared_ptr<const Catalog> ApplyRoutineSettings(const Catalog& catalog,
                                                    const NameReference& reference);

// In the following functions, `catalog` is that of a query or a result of ApplyBinding.

NameResolution ResolveReference(const Catalog& catalog, const NameReference& reference);

// Returns `name` with the objects and the digest that it has in `catalog`.
BoundName RebindName(const Catalog& catalog, const Table& table, const IndexBinding& binding,
                     BoundName name);

// Returns a name because of which the functions can return other results than the stored ones, or
// null. Without an EXCEPTION clause, a name that has become undefined can only cause an error.
const BoundName* FindChangedName(const Catalog& catalog, const Table& table,
                                 const IndexBinding& binding);

// False if `index`, or its index in a partition, can have other entries than a query computes.
bool MatchesBinding(const Catalog& catalog, const Table& table, const Index& index);

// Fails with 55000 if a write could corrupt `index`, which has a binding, or miss a duplicate.
Status CheckBindingAllowsWrite(const Catalog& catalog, const Table& table, const Index& index);
// Fails with 55000 if `index`, whose functions have read the current role, was created for another
// owner than that of `table`.
Status CheckIndexMayReadRole(const Table& table, const Index& index);
// Returns the error for a writer whose path gives other keys; see IndexBinding::is_provisional.
Status MakeProvisionalBindingError(const Index& index);

// Returns, for example, `function "add_fee"`.
std::string DescribeReference(const NameReference& reference);

}  // namespace tallydb::sql
