#pragma once

#include <rocksdb/file_system.h>

#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "engine/rocks/damage_tracker.h"
#include "engine/rocks/error_latch.h"
#include "engine/rocks/missed_read.h"
#include "engine/snapshot.h"

namespace tallydb::rocks {

// Returns RocksDB's default file system with the free space of FileSystem::GetDiskSpace. For root,
// the default one also counts the reserved blocks.
std::shared_ptr<rocksdb::FileSystem> CreateBaseFileSystem();

// Wraps `base` for one database:
//
// - The first failed write or sync sets `latch`. From then on no file changes, so the directory
//   holds what a crash at that moment would have left. Writes to open files report success to
//   RocksDB, whose error paths can fail assertions or delete the valid MANIFEST; the engine
//   therefore checks `latch` after every call. A failed write of an OPTIONS file is ignored.
// - Torn write-ahead and MANIFEST records are hidden, and CURRENT is replaced between directory
// syncs.
// - Table reads honor ReadTierScope. `memory_size_bytes` is that of a PageCacheAdmission.
// - A failed table read is reported to `damage` and repeated. If it keeps failing, it fails its
//   ReadTierScope or, without one, sets `latch`: RocksDB ignores some read errors.
std::shared_ptr<rocksdb::FileSystem> CreateGuardedFileSystem(
    const std::shared_ptr<rocksdb::FileSystem>& base, std::shared_ptr<ErrorLatch> latch,
    std::shared_ptr<DamageTracker> damage, uint64_t memory_size_bytes = 0);

// With kCacheOnly, the calling thread's table reads fail unless the page cache holds the data.
// Unlike RocksDB's kBlockCacheTier, this serves page cache hits without a change of thread.
class ReadTierScope {
 public:
  // With kAllowDisk, each table read also starts an asynchronous read of the next
  // `readahead_bytes`.
  explicit ReadTierScope(ReadTier tier, size_t readahead_bytes = 0);
  // Refuses every read after the first miss. RocksDB treats a filter that it could not read as a
  // match, and each further miss would start a disk read of a block that the retry does not need.
  struct PointRead {
    // Is served from memory. A second access would make the page cache prefer it to the filters.
    const MissedRead* completed_read = nullptr;
  };
  ReadTierScope(ReadTier tier, PointRead point_read);
  ReadTierScope(const ReadTierScope&) = delete;
  ~ReadTierScope();

  // True if a read failed because of kCacheOnly; the operation's result must then be discarded.
  bool NeedsDisk() const;
  // Requires a PointRead for which NeedsDisk is true. It is empty if waiting would not help.
  MissedRead TakeMissedRead() const;
  // The error of a read that failed on the disk, whatever RocksDB has made of it, or OK.
  Status GetReadError() const;
};

// A table read of the calling thread that repeats an earlier one in this scope returns the same
// bytes, and cannot fail.
class RepeatableReadScope {
 public:
  // By path, offset and requested size.
  using Reads = std::map<std::tuple<std::string, uint64_t, size_t>, std::string>;

  RepeatableReadScope();
  RepeatableReadScope(const RepeatableReadScope&) = delete;
  ~RepeatableReadScope();

 private:
  Reads reads_;
};

// True once a file system has refused RWF_NOWAIT. Cache-only reads then hit only the block cache.
bool IsPageCacheInaccessible();

}  // namespace tallydb::rocks
