#pragma once

// Type changes that keep the stored rows and index entries.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// True if the conversion of any value of `old_type` to `new_type` changes at most its TypeId.
bool IsWideningConversion(const SchemaEditor& editor, const Type& old_type, const Type& new_type);

// For such a conversion to another TypeId. `table` has the old type. Returns true if the group
// format allows Table::has_widened_columns, and no CHECK constraint or index entry can have another
// result with the new type.
Result<bool> CanWidenInPlace(const SchemaEditor& editor, const Table& table, int column_index);

}  // namespace tallydb::sql
