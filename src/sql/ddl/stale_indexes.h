#pragma once

// A writer finds the old entry of a row by computing it again, so an index is rebuilt after a
// statement that replaces a function that it can call. Creating, dropping or renaming a function
// rebuilds nothing, because the resulting state is often only a step of a migration.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

struct StaleIndex {
  ObjectId table_id = kNoObjectId;
  ObjectId index_id = kNoObjectId;
  Status path_status;  // An error refuses the rebuild unless the table is empty.
};

// Call after the last change of a statement.
Result<std::vector<StaleIndex>> ListStaleIndexes(SchemaEditor& editor);

// Call before building `index`. A concurrent replacement cannot find a new index or a new call, so
// this locks the functions of `index` and their callees. It holds none of these locks in a wait,
// because a transaction can replace them in any order.
Status LockIndexRoutines(SchemaEditor& editor, const Table& table, const Index& index);

// Uses the search path and the other settings of the session.
Status RebuildStaleIndex(SchemaEditor& editor, const StaleIndex& index);

// Fails with 55000 if the search path selects a callee of `index`, and the session computes other
// entries than the stored ones. The caller holds a lock on `table`, which can have writers.
Status CheckPathReproducesEntries(SchemaEditor& editor, const Table& table, const Index& index);

// The same for a nonempty sibling of `partition`, whose inherited `index` the session has built.
Status CheckPathReproducesSiblingEntries(SchemaEditor& editor, const Table& partition,
                                         const Index& index);

// That check waits for the partitions of `parent` if all are empty. Call this before the attachment
// of `table` locks the default partition, so that the wait blocks no writer. It keeps no lock.
Status WaitForEmptyPartitions(SchemaEditor& editor, const Table& parent, const Table& table);

}  // namespace tallydb::sql
