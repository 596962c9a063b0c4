#pragma once

#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <memory>
#include <stop_token>
#include <string>

#include "base/executor.h"

namespace tallydb::rocks {

// Puts the filter and index partitions of table files on the active list of the page cache, where
// compactions do not displace them. A restarted node or a promoted replica then needs no disk read
// for them. Errors are left to the reads that need a partition. See
// journal/decisions/lookups-on-disk.md.
class MetadataPreloader final : public rocksdb::EventListener {
 public:
  // `memory_size_bytes` is that of the machine. With 0, nothing is preloaded.
  explicit MetadataPreloader(uint64_t memory_size_bytes) : memory_size_bytes_(memory_size_bytes) {}

  // Starts at the upper levels, and stops at half of the memory. Requires that the files are open.
  void PreloadLiveFiles(rocksdb::DB& database, const std::stop_token& stop_token) const;

  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) override;
  void OnExternalFileIngested(rocksdb::DB* database,
                              const rocksdb::ExternalFileIngestionInfo& file) override;

 private:
  void PreloadNewFile(const std::string& path, const rocksdb::TableProperties& properties);

  const uint64_t memory_size_bytes_;
  const std::unique_ptr<Executor> executor_ = GetThreadExecutorFactory().CreateExecutor("preload");
};

}  // namespace tallydb::rocks
