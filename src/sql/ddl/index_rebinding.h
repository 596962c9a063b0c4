#pragma once

// Keeps the bindings and entries of function indexes in line with the DDL of a transaction; see
// names/index_binding.h.

#include <absl/functional/function_ref.h>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Fails if an open statement of the session uses the table, so that its indexes cannot change.
using TableUseCheck = absl::FunctionRef<Status(ObjectId table_id)>;

// Returns the routines whose results the statement can have changed. Waits for the transactions
// that build an index with one of them.
Result<std::vector<ObjectId>> LockReplacedRoutines(SchemaEditor& editor);

// Updates each binding that the transaction has outdated, and rebuilds its index if a definition
// has changed. Fails if a new owner gives an index other keys, or violates CheckPartitionOwner.
Status RebindChangedIndexes(SchemaEditor& editor, TableUseCheck check_table_is_unused);

// Fails as RebindChangedIndexes would for an earlier OWNER TO of the transaction. Must precede each
// rebuild, which replaces the binding and the keys of the old owner. Updates the original_owner_id
// of `index`, the copy that will be built.
Status ApplyOwnerChangeBeforeRebuild(SchemaEditor& editor, ObjectId table_id, Index& index);

// Gives the paths of the table's indexes, and of its partitions', the new name of its schema. Its
// clients must use that name too, so their calls do not move to a later schema.
Status RenameSchemaInBindings(SchemaEditor& editor, ObjectId table_id, std::string_view old_name,
                              std::string_view new_name);

// Takes kAccessExclusive on the tables of `indexes`, which are pairs of a table and an index id,
// and on their ancestors. A statement locks a partition after planning, so the lock on its parent
// makes the statement plan again.
Status LockTablesOfIndexes(SchemaEditor& editor,
                           std::span<const std::pair<ObjectId, ObjectId>> indexes,
                           TableUseCheck check_table_is_unused);

// Call before an object gets `owner_id`. Fails with 55000 if it is a table with rows, for which the
// transaction has built an unbound function index as another owner.
Status CheckOwnerOfNewUnboundIndexes(SchemaEditor& editor, ObjectId id, ObjectId owner_id);

}  // namespace tallydb::sql
