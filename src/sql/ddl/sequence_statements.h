#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateSequence(SchemaEditor& editor, const PgQuery__CreateSeqStmt& statement);
Status AlterSequence(SchemaEditor& editor, const PgQuery__AlterSeqStmt& statement);

// The caller holds an exclusive lock on the table, or on the sequence, that these take.

// Creates the sequence of a serial or identity column and returns the column's default.
Result<std::string> CreateColumnSequence(SchemaEditor& editor, const Table& table, int column_index,
                                         ParseNodeList options);
// The same, with the options of the sequence of an identity column of `source`.
Result<std::string> CopyColumnSequence(SchemaEditor& editor, const Table& source,
                                       int source_column_index, const Table& table,
                                       int column_index);
// Locks and returns the sequences that `table_id` owns, through any column or through one.
Result<std::vector<Sequence>> LockOwnedSequences(SchemaEditor& editor, ObjectId table_id,
                                                 std::optional<int> column_index = std::nullopt);
Status ChangeSequenceOptions(SchemaEditor& editor, Sequence sequence, ParseNodeList options);
Status ChangeSequenceType(SchemaEditor& editor, Sequence sequence, Type type);
Status RestartSequence(SchemaEditor& editor, Sequence sequence);

}  // namespace tallydb::sql
