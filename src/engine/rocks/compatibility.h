#pragma once

// The differences between RocksDB 7.8 and later releases.

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/version.h>

#include <memory>
#include <system_error>

#if ROCKSDB_MAJOR >= 8
#include <rocksdb/advanced_cache.h>
#endif

namespace tallydb::rocks {

// Calls `open` with the output parameter that this release's DB::Open functions take.
template <typename OpenFunction>
rocksdb::Status OpenDatabase(std::unique_ptr<rocksdb::DB>& database, const OpenFunction& open) {
#if ROCKSDB_MAJOR >= 10
  std::unique_ptr<rocksdb::DB> opened;
#else
  rocksdb::DB* opened = nullptr;
#endif
  rocksdb::Status status;
  try {
    status = open(&opened);
  } catch (const std::system_error& error) {  // The last step starts the thread of a timer.
    status = rocksdb::Status::TryAgain("cannot start a thread", error.what());
  }
  database = std::unique_ptr<rocksdb::DB>(std::move(opened));  // NOLINT(*-move-const-arg)
  if (!status.ok()) database.reset();
  return status;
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
