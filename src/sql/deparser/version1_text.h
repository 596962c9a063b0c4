#pragma once

// Expresses the rules of release 0.1.0 in SQL, so that a restored dump keeps them.

#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Returns the stored expression `text` without kVersion1Prefix, and with GetVersion1FunctionName
// for each operation whose result can depend on that prefix. `table` is null if it reads no column.
std::string ExpandVersion1Prefix(const Catalog& catalog, const Table* table, std::string_view text);

// True if two checks on the columns of `table` have the same expression and the same rules.
bool AreChecksEqual(const Catalog& catalog, const Table& table, const CheckConstraint& left,
                    const CheckConstraint& right);

}  // namespace tallydb::sql
