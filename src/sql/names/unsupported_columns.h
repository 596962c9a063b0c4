#pragma once

#include <string_view>

namespace tallydb::sql {

// Returns true if some system table has the column `name` in PostgreSQL, and can lack it here.
bool IsUnsupportedSystemColumn(std::string_view name);

}  // namespace tallydb::sql
