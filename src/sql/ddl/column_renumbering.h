#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Gives the columns of the locked table `table_id` their indexes in `parent`, which has columns of
// the same names but can have dropped others. It changes Table::row_layout instead of the rows.
// Fails with 0A000 if the columns are in another order.
Status RenumberColumns(SchemaEditor& editor, ObjectId table_id, const Table& parent);

}  // namespace tallydb::sql
