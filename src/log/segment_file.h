#pragma once

// A segment file is a sequence of sector-aligned batches. Each batch is synced before the next one
// is written, so a valid batch header proves that every earlier batch was durable.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file_system.h"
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

// Returns the cursor after a batch of `entries` at `cursor`.
BatchCursor AdvanceCursor(BatchCursor cursor, std::span<const LogEntry> entries);

// Includes the header and the padding.
uint64_t GetBatchSizeBytes(std::span<const LogEntry> entries);

// Writes the batches of one segment. Not thread-safe.
class SegmentWriter {
 public:
  // The next batch goes to `cursor`. The file is extended with zeros ahead of the batches, up to
  // `preallocation_limit_bytes`, because a sync is cheaper if the file's size has not changed.
  static Result<std::unique_ptr<SegmentWriter>> Create(std::unique_ptr<File> file, uint64_t salt,
                                                       BatchCursor cursor,
                                                       uint64_t preallocation_limit_bytes);

  // Writes and syncs one batch, which can be empty.
  Status AppendBatch(std::span<const LogEntry> entries);
  const BatchCursor& GetCursor() const { return cursor_; }

 private:
  struct BufferDeleter {
    void operator()(char* buffer) const { std::free(buffer); }
  };

  uint64_t ComputeWriteSizeBytes(uint64_t batch_size_bytes) const;
  char* ReserveBuffer(uint64_t size_bytes);

  std::unique_ptr<File> file_;
  uint64_t salt_ = 0;
  BatchCursor cursor_;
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
  // Without `salt`, the caller must know that the file's first batch belongs to the segment. The
  // chain checksum then verifies each later batch, and none can be found after an invalid one.
  static Result<SegmentReader> Open(FileSystem& file_system, const std::string& path,
                                    std::optional<uint64_t> salt, BatchCursor cursor);
  SegmentReader(FileSystem& file_system, std::string path, std::shared_ptr<File> file,
                std::optional<uint64_t> salt, BatchCursor cursor);

  // From now on, an unreadable sector reads as zeros.
  void MaskReadErrors() { masks_read_errors_ = true; }
  // Returns the error of such a sector if one is at or after `first_offset`.
  Status GetMaskedReadError(uint64_t first_offset) const {
    return last_masked_offset_ >= first_offset ? masked_read_error_ : MakeOkStatus();
  }

  // If the batch at the cursor is valid, replaces `entries` with its entries and advances.
  Result<BatchState> ReadBatch(std::vector<LogEntry>& entries);
  // As ReadBatch for an invalid batch, with `read_entry` supplying the damaged entries. Returns
  // false and does not advance unless a chain checksum proves that they are the original ones.
  Result<bool> ReadDamagedBatch(absl::FunctionRef<std::optional<LogEntry>(LogIndex)> read_entry,
                                std::vector<LogEntry>& entries);
  // Returns the index before the batch at the cursor, or nullopt if its header is invalid.
  Result<std::optional<LogIndex>> ReadPreviousIndex();
  // Returns whether a valid batch header follows the batch at the cursor.
  Result<bool> HasLaterBatch();
  // Moves the cursor to that header, and returns false if there is none.
  Result<bool> SkipDamagedBatches();
  const BatchCursor& GetCursor() const { return cursor_; }

 private:
  // The result has no chain checksum.
  Result<std::optional<BatchCursor>> FindLaterBatch();
  // Returns a view into window_, which is short only at the end of the file.
  Result<std::string_view> ReadBytes(uint64_t offset, uint64_t size_bytes);
  // Repeats a read that failed with `read_error`, with one direct read for each sector: the page
  // cache fails a whole page for one bad sector.
  Status ReadSectorsDirectly(uint64_t offset, std::span<char> buffer, const Status& read_error);

  FileSystem* file_system_;
  std::string path_;
  std::shared_ptr<File> file_;
  std::optional<uint64_t> salt_;
  BatchCursor cursor_;
  std::shared_ptr<const std::string> window_;
  uint64_t window_offset_ = 0;
  bool is_chain_checksum_known_;
  bool has_read_error_ = false;  // Disables readahead, which can reach an unrelated bad sector.
  bool masks_read_errors_ = false;
  Status masked_read_error_;
  uint64_t last_masked_offset_ = 0;
};

}  // namespace tallydb
