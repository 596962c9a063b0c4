#pragma once

// The differences between RocksDB 7.8 and later releases.

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/version.h>

#include <memory>

#if ROCKSDB_MAJOR >= 8
#include <rocksdb/advanced_cache.h>
#endif

namespace tallydb::rocks {

// Calls `open` with the output parameter that this release's DB::Open functions take.
template <typename OpenFunction>
rocksdb::Status OpenDatabase(std::unique_ptr<rocksdb::DB>& database, const OpenFunction& open) {
#if ROCKSDB_MAJOR >= 10
  return open(&database);
#else
  rocksdb::DB* opened = nullptr;
  rocksdb::Status status = open(&opened);
  database.reset(opened);
  return status;
#endif
}

// Undoes one DisableFileDeletions.
inline rocksdb::Status EnableFileDeletions(rocksdb::DB& database) {
#if ROCKSDB_MAJOR >= 9
  return database.EnableFileDeletions();
#else
  return database.EnableFileDeletions(/*force=*/false);
#endif
}

}  // namespace tallydb::rocks
