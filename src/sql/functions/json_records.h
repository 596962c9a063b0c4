#pragma once

// json_populate_record and its relatives.

#include "sql/types/user_type.h"

namespace tallydb::sql {

// Returns the last argument of these functions: the name, type OID and modifier of each field.
Value MakeRecordLayout(const std::vector<Field>& fields, Arena& arena);

}  // namespace tallydb::sql
