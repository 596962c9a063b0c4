#pragma once

// A segment file is a sequence of sector-aligned batches. Each batch is synced before the next one
// is written, so a valid batch header proves that every earlier batch was durable. Each write
// also puts an end marker into the next file system block, where a later write replaces it.

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "log/log.h"
#include "log/log_entry.h"
#include "log/log_manifest.h"

namespace tallydb {

// The boundary before a batch.
struct BatchCursor {
  uint64_t offset = 0;
  LogIndex next_index{};
  uint64_t chain_checksum = 0;  // Covers every earlier entry of the segment.
};

inline BatchCursor GetSegmentStart(const Segment& segment) {
  return {.offset = 0, .next_index = segment.first_index, .chain_checksum = segment.salt};
}

// Includes the header and the padding.
uint64_t GetBatchSizeBytes(std::span<const LogEntry> entries);

// Returns the most recent end marker in the file of the segment `segment_number`, and skips blocks
// that cannot be read. Without `salt`, a row's content can pass for a more recent marker.
std::optional<LogEndMarker> FindEndMarker(File& file, uint64_t segment_number,
                                          std::optional<uint64_t> salt);

// Writes the batches of one segment. Not thread-safe.
class SegmentWriter {
 public:
  // The next batch goes to `cursor`, in the last segment of `manifest`. The file is extended with
  // zeros ahead of the batches, up to `preallocation_limit_bytes`, because a sync is cheaper if the
  // file's size has not changed.
  static Result<std::unique_ptr<SegmentWriter>> Create(std::unique_ptr<File> file,
                                                       const LogManifest& manifest,
                                                       BatchCursor cursor,
                                                       uint64_t preallocation_limit_bytes);

  // Writes and syncs one batch and the end marker, or only the marker if `entries` is empty.
  Status AppendBatch(std::span<const LogEntry> entries);
  const BatchCursor& GetCursor() const { return cursor_; }

 private:
  struct BufferDeleter {
    void operator()(char* buffer) const { std::free(buffer); }
  };

  uint64_t ComputeWriteSizeBytes(uint64_t data_size_bytes) const;
  char* ReserveBuffer(uint64_t size_bytes);

  std::unique_ptr<File> file_;
  uint64_t segment_number_ = 0;
  uint64_t salt_ = 0;
  BatchCursor cursor_;
  LogEndMarker end_marker_;
  uint64_t file_size_bytes_ = 0;
  uint64_t preallocation_limit_bytes_ = 0;
  std::unique_ptr<char, BufferDeleter> buffer_;
  uint64_t buffer_size_bytes_ = 0;
};

enum class BatchState : uint8_t {
  kValid,
  kInvalidHeader,  // Also the state of the bytes after the last batch.
  kInvalidBody,
};

// Reads the batches of one segment in order. Not thread-safe.
class SegmentReader {
 public:
  static Result<SegmentReader> Open(FileSystem& file_system, const std::string& path, uint64_t salt,
                                    BatchCursor cursor);

  // If the batch at the cursor is valid, replaces `entries` with its entries and advances.
  Result<BatchState> ReadBatch(std::vector<LogEntry>& entries);
  // Returns whether a batch header or an end marker shows a write after the batch at the cursor.
  Result<bool> HasLaterBatch();
  const BatchCursor& GetCursor() const { return cursor_; }

 private:
  // Returns a view into window_, which is short only at the end of the file.
  Result<std::string_view> ReadBytes(uint64_t offset, uint64_t size_bytes);

  std::unique_ptr<File> file_;
  uint64_t salt_ = 0;
  BatchCursor cursor_;
  std::shared_ptr<const std::string> window_;
  uint64_t window_offset_ = 0;
};

}  // namespace tallydb
