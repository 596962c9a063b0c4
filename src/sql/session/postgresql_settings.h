#pragma once

#include <string_view>

namespace tallydb::sql {

// Returns true if PostgreSQL 15 has the setting `name`, in any letter case.
bool IsPostgresqlSetting(std::string_view name);

}  // namespace tallydb::sql
