#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "engine/rocks/error_latch.h"
#include "engine/rocks/metadata_preloader.h"
#include "engine/rocks/reader_registry.h"

namespace tallydb::rocks {

// Makes DB::Open check only the names of the table files. A TableOpener must follow.
void DeferTableOpening(rocksdb::Options& options);

// Opens and checks the table files in the background, so that a restart does not wait for them.
// Until all are open, `readers` refuses cache-only reads, and a read opens the files that it needs.
// Afterwards, it preloads their partitions, and rewrites the files whose whole filters exceed a
// lowered memory budget.
//
// Files stay open as long as they take at most half of the open file limit. Beyond that, reads open
// them on demand and none is cache-only, until the database is opened again.
class TableOpener {
 public:
  // A missing or damaged file sets `latch`. The arguments must outlive this object.
  TableOpener(rocksdb::DB& database, ReaderRegistry& readers, ErrorLatch& latch,
              const MetadataPreloader& preloader);

  // Call once, after the constructor.
  Status StartThreads();

  // Call before `file_count` files are added at once. Thread-safe.
  Status ReserveDescriptors(size_t file_count);

 private:
  void Run(const std::stop_token& stop_token);
  void WatchFileCount(const std::stop_token& stop_token);
  void OpenAllFiles(const std::stop_token& stop_token);
  void OpenRemainingFiles(const std::stop_token& stop_token);
  Status OpenKeyRange(size_t file_index) const;
  Status RewriteUnpartitionedFiles(const std::stop_token& stop_token);

  rocksdb::DB& database_;
  ReaderRegistry& readers_;
  ErrorLatch& latch_;
  const MetadataPreloader& preloader_;
  std::vector<rocksdb::LiveFileMetaData> files_;  // In the order of their smallest keys.
  std::atomic<size_t> next_file_index_ = 0;
  std::mutex mutex_;
  bool opens_on_demand_ = false;
  std::jthread thread_;
  std::jthread limit_thread_;
};

}  // namespace tallydb::rocks
