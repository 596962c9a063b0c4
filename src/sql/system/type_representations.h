#pragma once

// What PostgreSQL's catalog says about the implementation of a type. Migration tools join indexes
// with its operator class.

#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type.h"

namespace tallydb::sql {

// pg_type.typalign and pg_type.typstorage.
char GetTypeAlignment(TypeId type);
char GetTypeStorage(TypeId type);

// Returns the OID of the operator class `name`, or of the default one if it is empty.
Oid GetOperatorClassOid(TypeId type, std::string_view name, bool is_inverted);

}  // namespace tallydb::sql
