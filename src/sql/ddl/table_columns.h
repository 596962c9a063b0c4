#pragma once

// The rules for column definitions that the methods of TableEditor share.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

bool DeclaresCCollation(const PgQuery__ColumnDef& definition);
Result<Type> ResolveColumnType(const SchemaEditor& editor, const PgQuery__ColumnDef& definition);
Status CheckCanAddColumn(const Table& table, std::string_view name);
// Call when a column of an existing table gets `type`.
Status CheckNewColumnType(const Catalog& catalog, const Table& table, const Type& type);
Result<Sequence> LockIdentitySequence(SchemaEditor& editor, ObjectId table_id, int column_index);

}  // namespace tallydb::sql
