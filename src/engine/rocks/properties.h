#pragma once

#include <rocksdb/db.h>

#include <string>

namespace tallydb::rocks {

// Returns 0 for an unknown `name`. Unlike DB::GetIntProperty, it also reads the file counts.
inline uint64_t GetNumericProperty(rocksdb::DB& database, const std::string& name) {
  std::string value;
  return database.GetProperty(name, &value) ? std::stoull(value) : 0;
}

}  // namespace tallydb::rocks
