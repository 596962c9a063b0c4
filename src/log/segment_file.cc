#include "log/segment_file.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "base/checksum.h"
#include "base/coding.h"

namespace tallydb {
namespace {

constexpr size_t kVersionOffset = 8;
constexpr size_t kSyncedIndexOffset = 12;
constexpr size_t kBodySizeOffset = 20;
constexpr size_t kChainChecksumOffset = 28;
constexpr size_t kBatchHeaderSizeBytes = 36;

constexpr uint64_t kMinimumPreallocationBytes = 16 << 10;
constexpr uint64_t kMaximumPreallocationBytes = 1 << 20;
constexpr uint64_t kMaximumRetainedBufferBytes = 4 << 20;
constexpr uint64_t kReadWindowBytes = 128 << 10;

struct BatchHeader {
  LogIndex synced_index{};  // The last entry before this batch.
  uint64_t body_size_bytes = 0;
  uint64_t chain_checksum = 0;
};

constexpr uint64_t RoundUp(uint64_t value, uint64_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

uint64_t ComputeHeaderChecksum(const char* header, uint64_t salt, uint64_t offset) {
  return ComputeChecksum({header + kVersionOffset, kBatchHeaderSizeBytes - kVersionOffset},
                         salt + offset);
}

void EncodeHeader(const BatchHeader& header, uint64_t salt, uint64_t offset, char* destination) {
  StoreBigEndian(destination + kVersionOffset, kLogFormatVersion);
  StoreBigEndian(destination + kSyncedIndexOffset, ToInteger(header.synced_index));
  StoreBigEndian(destination + kBodySizeOffset, header.body_size_bytes);
  StoreBigEndian(destination + kChainChecksumOffset, header.chain_checksum);
  StoreBigEndian(destination, ComputeHeaderChecksum(destination, salt, offset));
}

std::optional<BatchHeader> DecodeHeader(std::string_view bytes, std::optional<uint64_t> salt,
                                        uint64_t offset) {
  if (bytes.size() < kBatchHeaderSizeBytes ||
      LoadBigEndian<uint32_t>(&bytes[kVersionOffset]) != kLogFormatVersion ||
      (salt && LoadBigEndian<uint64_t>(bytes.data()) !=
                   ComputeHeaderChecksum(bytes.data(), *salt, offset))) {
    return std::nullopt;
  }
  return BatchHeader{LogIndex{LoadBigEndian<uint64_t>(&bytes[kSyncedIndexOffset])},
                     LoadBigEndian<uint64_t>(&bytes[kBodySizeOffset]),
                     LoadBigEndian<uint64_t>(&bytes[kChainChecksumOffset])};
}

}  // namespace

BatchCursor AdvanceCursor(BatchCursor cursor, std::span<const LogEntry> entries) {
  cursor.offset += GetBatchSizeBytes(entries);
  cursor.next_index = cursor.next_index + entries.size();
  for (const LogEntry& entry : entries) {
    cursor.chain_checksum = ComputeChecksum(
        entry.GetEncoded().substr(0, LogEntry::kHeaderSizeBytes), cursor.chain_checksum);
  }
  return cursor;
}

uint64_t GetBatchSizeBytes(std::span<const LogEntry> entries) {
  uint64_t size_bytes = kBatchHeaderSizeBytes;
  for (const LogEntry& entry : entries) size_bytes += entry.GetEncoded().size();
  return RoundUp(size_bytes, kSectorSizeBytes);
}

Result<std::unique_ptr<SegmentWriter>> SegmentWriter::Create(std::unique_ptr<File> file,
                                                             uint64_t salt, BatchCursor cursor,
                                                             uint64_t preallocation_limit_bytes) {
  auto writer = std::make_unique<SegmentWriter>();
  writer->file_ = std::move(file);
  ASSIGN_OR_RETURN(writer->file_size_bytes_, writer->file_->GetSizeBytes());
  writer->salt_ = salt;
  writer->cursor_ = cursor;
  writer->preallocation_limit_bytes_ = RoundUp(preallocation_limit_bytes, kSectorSizeBytes);
  return writer;
}

uint64_t SegmentWriter::ComputeWriteSizeBytes(uint64_t batch_size_bytes) const {
  const uint64_t batch_end = cursor_.offset + batch_size_bytes;
  if (batch_end <= file_size_bytes_ || batch_end >= preallocation_limit_bytes_) {
    return batch_size_bytes;
  }
  const uint64_t extension_bytes =
      std::clamp(batch_end, kMinimumPreallocationBytes, kMaximumPreallocationBytes);
  return std::min(RoundUp(batch_end + extension_bytes, kDirectBufferAlignment),
                  preallocation_limit_bytes_) -
         cursor_.offset;
}

char* SegmentWriter::ReserveBuffer(uint64_t size_bytes) {
  if (size_bytes > buffer_size_bytes_) {
    buffer_size_bytes_ = RoundUp(size_bytes, kDirectBufferAlignment);
    buffer_.reset(
        static_cast<char*>(std::aligned_alloc(kDirectBufferAlignment, buffer_size_bytes_)));
    CHECK(buffer_ != nullptr, "cannot allocate size_bytes={}", buffer_size_bytes_);
  }
  return buffer_.get();
}

Status SegmentWriter::AppendBatch(std::span<const LogEntry> entries) {
  const BatchCursor next_cursor = AdvanceCursor(cursor_, entries);
  const uint64_t write_size_bytes = ComputeWriteSizeBytes(next_cursor.offset - cursor_.offset);
  char* const buffer = ReserveBuffer(write_size_bytes);
  char* const body = buffer + kBatchHeaderSizeBytes;
  char* body_end = body;
  for (const LogEntry& entry : entries) {
    body_end += entry.GetEncoded().copy(body_end, std::string_view::npos);
  }
  std::memset(body_end, 0, buffer + write_size_bytes - body_end);
  EncodeHeader({.synced_index = cursor_.next_index - 1,
                .body_size_bytes = static_cast<uint64_t>(body_end - body),
                .chain_checksum = next_cursor.chain_checksum},
               salt_, cursor_.offset, buffer);

  RETURN_IF_ERROR(file_->Write(cursor_.offset, {buffer, write_size_bytes}));
  RETURN_IF_ERROR(file_->Sync());
  file_size_bytes_ = std::max(file_size_bytes_, cursor_.offset + write_size_bytes);
  cursor_ = next_cursor;
  if (buffer_size_bytes_ > kMaximumRetainedBufferBytes) {
    buffer_.reset();
    buffer_size_bytes_ = 0;
  }
  return MakeOkStatus();
}

Result<SegmentReader> SegmentReader::Open(FileSystem& file_system, const std::string& path,
                                          std::optional<uint64_t> salt, BatchCursor cursor) {
  ASSIGN_OR_RETURN(auto file, file_system.OpenFile(path, OpenMode::kReadOnly));
  return SegmentReader(file_system, path, std::move(file), salt, cursor);
}

SegmentReader::SegmentReader(FileSystem& file_system, std::string path, std::shared_ptr<File> file,
                             std::optional<uint64_t> salt, BatchCursor cursor)
    : file_system_(&file_system),
      path_(std::move(path)),
      file_(std::move(file)),
      salt_(salt),
      cursor_(cursor),
      is_chain_checksum_known_(salt.has_value() || cursor.offset > 0) {}

Result<std::string_view> SegmentReader::ReadBytes(uint64_t offset, uint64_t size_bytes) {
  if (!window_ || offset < window_offset_ || size_bytes > window_->size() ||
      offset - window_offset_ > window_->size() - size_bytes) {
    ASSIGN_OR_RETURN(const uint64_t file_size_bytes, file_->GetSizeBytes());
    const uint64_t remaining_bytes = file_size_bytes - std::min(file_size_bytes, offset);
    const uint64_t window_size_bytes =
        has_read_error_ ? size_bytes : std::max(size_bytes, kReadWindowBytes);
    std::string window(std::min(window_size_bytes, remaining_bytes), '\0');
    const Result<size_t> read_bytes = file_->Read(offset, window);
    if (!read_bytes.IsOk() && window.size() > size_bytes) {
      has_read_error_ = true;
      return ReadBytes(offset, size_bytes);
    }
    if (IsReadError(read_bytes.GetStatus())) {
      RETURN_IF_ERROR(ReadSectorsDirectly(offset, window, read_bytes.GetStatus()));
    } else {
      RETURN_IF_ERROR(read_bytes.GetStatus());
      window.resize(*read_bytes);
    }
    window_ = std::make_shared<const std::string>(std::move(window));
    window_offset_ = offset;
  }
  return std::string_view(*window_).substr(offset - window_offset_, size_bytes);
}

Status SegmentReader::ReadSectorsDirectly(uint64_t offset, std::span<char> buffer,
                                          const Status& read_error) {
  const auto file = file_system_->OpenFile(path_, OpenMode::kDirectReadOnly);
  if (!file.IsOk()) return read_error;
  alignas(kDirectBufferAlignment) std::array<char, kSectorSizeBytes> sector{};
  while (!buffer.empty()) {
    const size_t prefix_bytes = offset % sector.size();
    const size_t size_bytes = std::min(sector.size() - prefix_bytes, buffer.size());
    const Result<size_t> read_bytes = (*file)->Read(offset - prefix_bytes, sector);
    if (!read_bytes.IsOk() || *read_bytes < prefix_bytes + size_bytes) {
      if (!masks_read_errors_) return read_error;
      masked_read_error_ = read_error;
      last_masked_offset_ = std::max(last_masked_offset_, offset);
      sector.fill('\0');
    }
    std::memcpy(buffer.data(), sector.data() + prefix_bytes, size_bytes);
    buffer = buffer.subspan(size_bytes);
    offset += size_bytes;
  }
  return MakeOkStatus();
}

Result<BatchState> SegmentReader::ReadBatch(std::vector<LogEntry>& entries) {
  ASSIGN_OR_RETURN(const auto header_bytes, ReadBytes(cursor_.offset, kBatchHeaderSizeBytes));
  const std::optional<BatchHeader> header = DecodeHeader(header_bytes, salt_, cursor_.offset);
  if (!header) return BatchState::kInvalidHeader;
  ASSIGN_OR_RETURN(const std::string_view body,
                   ReadBytes(cursor_.offset + kBatchHeaderSizeBytes, header->body_size_bytes));
  entries.clear();
  if (!LogEntry::DecodeEntries(window_, body, entries).IsOk()) return BatchState::kInvalidBody;
  BatchCursor next_cursor = AdvanceCursor(cursor_, entries);
  if (!is_chain_checksum_known_) {
    if (!entries.empty() && entries.front().GetIndex() != cursor_.next_index)
      return BatchState::kInvalidBody;
    next_cursor.chain_checksum = header->chain_checksum;
  }
  if (header->synced_index + 1 != cursor_.next_index ||
      header->chain_checksum != next_cursor.chain_checksum) {
    return BatchState::kInvalidBody;
  }
  cursor_ = next_cursor;
  is_chain_checksum_known_ = true;
  return BatchState::kValid;
}

Result<bool> SegmentReader::ReadDamagedBatch(
    absl::FunctionRef<std::optional<LogEntry>(LogIndex)> read_entry,
    std::vector<LogEntry>& entries) {
  if (!is_chain_checksum_known_) return false;
  ASSIGN_OR_RETURN(const auto header_bytes, ReadBytes(cursor_.offset, kBatchHeaderSizeBytes));
  const std::optional<BatchHeader> header = DecodeHeader(header_bytes, salt_, cursor_.offset);
  BatchCursor later_batch;  // Bounds and verifies a batch without a valid header.
  if (!header) {
    ASSIGN_OR_RETURN(const std::optional<BatchCursor> cursor, FindLaterBatch());
    if (!cursor) return false;
    later_batch = *cursor;
  }
  const uint64_t body_offset = cursor_.offset + kBatchHeaderSizeBytes;
  ASSIGN_OR_RETURN(
      std::string_view body,
      ReadBytes(body_offset, header ? header->body_size_bytes : later_batch.offset - body_offset));
  entries.clear();
  while (!body.empty() &&
         (header || cursor_.next_index + entries.size() < later_batch.next_index)) {
    const size_t entry_count = entries.size();
    if (!LogEntry::DecodeEntries(window_, body, entries).IsOk() && entries.size() == entry_count) {
      std::optional<LogEntry> entry = read_entry(cursor_.next_index + entry_count);
      if (!entry) return false;
      entries.push_back(*std::move(entry));
    }
    for (const LogEntry& entry : std::span(entries).subspan(entry_count))
      body.remove_prefix(std::min(body.size(), entry.GetEncoded().size()));
  }
  const BatchCursor end = AdvanceCursor(cursor_, entries);
  if (header) {
    if (header->chain_checksum != end.chain_checksum) return false;
  } else {
    const BatchCursor start = std::exchange(cursor_, end);
    std::vector<LogEntry> later_entries;
    const Result<BatchState> state = ReadBatch(later_entries);
    cursor_ = start;
    RETURN_IF_ERROR(state.GetStatus());
    if (*state != BatchState::kValid) return false;
  }
  cursor_ = end;
  return true;
}

Result<std::optional<LogIndex>> SegmentReader::ReadPreviousIndex() {
  ASSIGN_OR_RETURN(const auto header_bytes, ReadBytes(cursor_.offset, kBatchHeaderSizeBytes));
  const std::optional<BatchHeader> header = DecodeHeader(header_bytes, salt_, cursor_.offset);
  return header ? std::optional(header->synced_index) : std::nullopt;
}

Result<bool> SegmentReader::HasLaterBatch() {
  ASSIGN_OR_RETURN(const std::optional<BatchCursor> cursor, FindLaterBatch());
  return cursor.has_value();
}

Result<bool> SegmentReader::SkipDamagedBatches() {
  ASSIGN_OR_RETURN(const std::optional<BatchCursor> cursor, FindLaterBatch());
  if (!cursor) return false;
  cursor_ = *cursor;
  is_chain_checksum_known_ = false;
  return true;
}

Result<std::optional<BatchCursor>> SegmentReader::FindLaterBatch() {
  if (!salt_) return std::nullopt;
  for (uint64_t offset = cursor_.offset + kSectorSizeBytes;; offset += kSectorSizeBytes) {
    ASSIGN_OR_RETURN(const std::string_view bytes, ReadBytes(offset, kBatchHeaderSizeBytes));
    if (bytes.size() < kBatchHeaderSizeBytes) return std::nullopt;
    if (const std::optional<BatchHeader> header = DecodeHeader(bytes, salt_, offset)) {
      window_.reset();  // A concurrent writer can have completed the batch at the cursor.
      return BatchCursor{.offset = offset, .next_index = header->synced_index + 1};
    }
  }
}

}  // namespace tallydb
