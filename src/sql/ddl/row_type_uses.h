#pragma once

// Stored values have the fields of a row type by position, and stored expressions select them by
// name.

#include <string_view>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Fails with 0A000 if stored values or expressions depend on the fields of the row type of the
// table or of one of its partitions.
Status CheckRowTypeIsUnused(const Catalog& catalog, const Table& table);

// Fails with 0A000 if a stored expression can select the field `name` of the table's row type.
Status CheckFieldNameIsUnused(const Catalog& catalog, const Table& table, std::string_view name);

// True if `word` is a whole identifier of `text`, which starts and ends with a space.
bool ContainsIdentifier(std::string_view text, std::string_view word);

// A view depends on every column of a table whose whole row it reads. Returns true if `view_id` is
// such a view and has no other use of the column. Fails with 0A000 if it needs the field of the
// row.
Result<bool> CanViewOutliveColumn(const Catalog& catalog, ObjectId view_id, Table table,
                                  int column_index);

// The same for a policy. CheckPolicyNamesAreUnchanged refuses the drop if it shifts other columns.
bool CanPolicyOutliveColumn(const Policy& policy, const Table& table, int column_index);

}  // namespace tallydb::sql
