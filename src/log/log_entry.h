#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/coding.h"
#include "base/ids.h"
#include "base/status.h"

namespace tallydb {

// The log stores the type and does not interpret it or the payload.
enum class EntryType : uint8_t {
  kNoOp = 1,
  kMembership = 2,
  kCommitGroup = 3,
};

// One checksummed entry. The same encoded bytes go to the disk and to peers. Immutable; copies
// share the bytes.
class LogEntry {
 public:
  static constexpr size_t kHeaderSizeBytes = 37;
  static constexpr size_t kMaximumPayloadSizeBytes = size_t{256} << 20;

  // `time` is the primary's clock when it created the entry.
  static LogEntry Create(LogPosition position, EntryType type, WallTime time,
                         std::string_view payload);
  // As Create, without a copy: `buffer` is kHeaderSizeBytes of any content, then the payload.
  static LogEntry CreateFromBuffer(LogPosition position, EntryType type, WallTime time,
                                   std::string buffer);
  // Splits untrusted `bytes`, a concatenation of GetEncoded results inside `*owner`, without a
  // copy, and appends to `entries`. A malformed entry or a checksum mismatch is kDataCorrupted.
  static Status DecodeEntries(const std::shared_ptr<const std::string>& owner,
                              std::string_view bytes, std::vector<LogEntry>& entries);

  uint64_t GetChecksum() const { return LoadField<uint64_t>(kChecksumOffset); }
  Epoch GetEpoch() const { return Epoch{LoadField<uint64_t>(kEpochOffset)}; }
  LogIndex GetIndex() const { return LogIndex{LoadField<uint64_t>(kIndexOffset)}; }
  LogPosition GetPosition() const { return {GetEpoch(), GetIndex()}; }
  EntryType GetType() const { return EntryType{LoadField<uint8_t>(kTypeOffset)}; }
  WallTime GetTime() const { return WallTime(WallTime::duration(LoadField<int64_t>(kTimeOffset))); }
  std::string_view GetPayload() const { return encoded_.substr(kHeaderSizeBytes); }
  std::string_view GetEncoded() const { return encoded_; }

 private:
  static constexpr size_t kChecksumOffset = 0;
  static constexpr size_t kPayloadSizeOffset = 8;
  static constexpr size_t kEpochOffset = 12;
  static constexpr size_t kIndexOffset = 20;
  static constexpr size_t kTimeOffset = 28;
  static constexpr size_t kTypeOffset = 36;

  LogEntry(std::shared_ptr<const std::string> owner, std::string_view encoded)
      : owner_(std::move(owner)), encoded_(encoded) {}

  template <typename Integer>
  Integer LoadField(size_t offset) const {
    return LoadBigEndian<Integer>(encoded_.data() + offset);
  }

  std::shared_ptr<const std::string> owner_;
  std::string_view encoded_;
};

}  // namespace tallydb
