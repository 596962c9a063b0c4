#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "engine/keyspace.h"

namespace tallydb {

// Event loops read with kCacheOnly first, and repeat a miss with kAllowDisk on the blocking pool.
enum class ReadTier : uint8_t {
  kCacheOnly,
  kAllowDisk,
  // Only for Get. As kCacheOnly, but can suspend the calling fiber for a few disk reads.
  kAllowSuspension,
};

enum class ReadOutcome : uint8_t { kFound, kNotFound, kNeedsDisk };

// Iterates over a key range of one snapshot, which must outlive it. Not thread-safe, but
// consecutive calls can come from different threads.
class EngineCursor {
 public:
  virtual ~EngineCursor() = default;
  // Moves to the first or next row. kNotFound is the end of the range. kNeedsDisk (only with
  // kCacheOnly) consumes no row: call again with kAllowDisk.
  virtual Result<ReadOutcome> Advance(ReadTier tier) = 0;
  // Valid after kFound, until the next Advance.
  virtual std::string_view GetKey() const = 0;
  virtual std::string_view GetValue() const = 0;
  // Moves before the first row of another range, if that is cheaper than a new cursor.
  virtual bool TryRestart(const KeyRange& /*range*/) { return false; }
  // Tells a new cursor that it continues a scan, so that it limits its use of the cache.
  virtual void ContinueScan(size_t /*row_count*/, size_t /*size_bytes*/) {}
};

// An immutable state of the engine. After the engine is destroyed, reads fail with
// kConnectionFailure. Thread-safe.
class EngineSnapshot {
 public:
  virtual ~EngineSnapshot() = default;
  // Replaces `value` if the outcome is kFound.
  virtual Result<ReadOutcome> Get(std::string_view key, ReadTier tier,
                                  std::string& value) const = 0;
  virtual std::unique_ptr<EngineCursor> OpenCursor(KeyRange range,
                                                   ScanDirection direction) const = 0;
  // Returns whether `key` was written or deleted after this snapshot, even if its value is the same
  // again; but a key that is absent both in this snapshot and now can give either result. Can read
  // from disk.
  virtual Result<bool> HasNewerVersion(std::string_view key) const = 0;
  // Sets `row_count` to the approximate number of rows in `range`, and returns kFound or
  // kNeedsDisk. It can include deleted, replaced and newer rows. `row_size_bytes` is the mean size
  // of a value plus the part of its key that differs from the previous key. The default reads every
  // row.
  virtual Result<ReadOutcome> EstimateRowCount(const KeyRange& range, double /*row_size_bytes*/,
                                               ReadTier tier, double& row_count) const {
    const auto cursor = OpenCursor(range, ScanDirection::kForward);
    for (uint64_t count = 0;; ++count) {
      row_count = static_cast<double>(count);
      ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(tier));
      if (outcome != ReadOutcome::kFound)
        return outcome == ReadOutcome::kNotFound ? ReadOutcome::kFound : outcome;
    }
  }

  // Returns the approximate share of `range` in the engine's current files. Can read from disk.
  virtual Result<uint64_t> EstimateFileSizeBytes(const KeyRange& /*range*/) const { return 0; }
};

}  // namespace tallydb
