#include "log/log_entry.h"

#include "base/checksum.h"

namespace tallydb {

LogEntry LogEntry::Create(LogPosition position, EntryType type, WallTime time,
                          std::string_view payload) {
  std::string buffer;
  buffer.reserve(kHeaderSizeBytes + payload.size());
  buffer.append(kHeaderSizeBytes, '\0').append(payload);
  return CreateFromBuffer(position, type, time, std::move(buffer));
}

LogEntry LogEntry::CreateFromBuffer(LogPosition position, EntryType type, WallTime time,
                                    std::string buffer) {
  const size_t payload_size_bytes = buffer.size() - kHeaderSizeBytes;
  CHECK(payload_size_bytes <= kMaximumPayloadSizeBytes, "buffer.size()={}", buffer.size());
  StoreBigEndian<uint32_t>(&buffer[kPayloadSizeOffset], payload_size_bytes);
  StoreBigEndian(&buffer[kEpochOffset], ToInteger(position.epoch));
  StoreBigEndian(&buffer[kIndexOffset], ToInteger(position.index));
  StoreBigEndian<int64_t>(&buffer[kTimeOffset], time.time_since_epoch().count());
  StoreBigEndian(&buffer[kTypeOffset], ToInteger(type));
  StoreBigEndian(&buffer[kChecksumOffset],
                 ComputeChecksum(std::string_view(buffer).substr(kPayloadSizeOffset)));
  auto owner = std::make_shared<const std::string>(std::move(buffer));
  const std::string_view encoded = *owner;
  return {std::move(owner), encoded};
}

Status LogEntry::DecodeEntries(const std::shared_ptr<const std::string>& owner,
                               std::string_view bytes, std::vector<LogEntry>& entries) {
  while (!bytes.empty()) {
    size_t size_bytes = kHeaderSizeBytes;
    if (bytes.size() >= size_bytes) {
      size_bytes += LoadBigEndian<uint32_t>(&bytes[kPayloadSizeOffset]);
    }
    if (size_bytes > bytes.size()) {
      return MakeError(StatusCode::kDataCorrupted,
                       "log entry is truncated: size_bytes={}, available_bytes={}", size_bytes,
                       bytes.size());
    }
    LogEntry entry(owner, bytes.substr(0, size_bytes));
    if (entry.GetChecksum() != ComputeChecksum(entry.encoded_.substr(kPayloadSizeOffset))) {
      return MakeError(StatusCode::kDataCorrupted, "log entry checksum mismatch: index={}",
                       entry.GetIndex());
    }
    entries.push_back(std::move(entry));
    bytes.remove_prefix(size_bytes);
  }
  return MakeOkStatus();
}

}  // namespace tallydb
