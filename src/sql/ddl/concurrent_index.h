#pragma once

// Building and dropping an index without delaying the writers of its table. Both commit the open
// transaction and several more, and leave their last change in the open one.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Locks the table. Fails if the index has been dropped since an earlier transaction of the
// statement.
Result<Relation> LockIndex(SchemaEditor& editor, ObjectId table_id, ObjectId index_id,
                           TableLockMode mode);

// Fills the invalid, unmaintained index that the open transaction has added, and locks its table
// with kShareUpdateExclusive. The caller then makes it valid. After an error, tries to drop the
// index.
Status BuildIndexConcurrently(SchemaEditor& editor, ObjectId table_id, ObjectId index_id,
                              std::string_view command = "CREATE INDEX CONCURRENTLY");

// Acts as a plain DROP INDEX if the index belongs to a foreign key or to a partitioned table.
Status DropIndexConcurrently(SchemaEditor& editor, ObjectId table_id, ObjectId index_id);

}  // namespace tallydb::sql
