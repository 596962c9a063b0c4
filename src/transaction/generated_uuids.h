#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include "transaction/types.h"

namespace tallydb {

// The last random UUIDs that a transaction has generated. No log entry that was published before a
// generation has a key that contains its UUID. See journal/decisions/lookups-on-disk.md.
class GeneratedUuids {
 public:
  static constexpr size_t kUuidSizeBytes = 16;

  // Also mixes `published_index` into the random bits of `uuid`, so that a generator that repeats
  // its output, as after the restoration of a memory snapshot, does not repeat a committed UUID.
  void Add(std::span<char, kUuidSizeBytes> uuid, uint64_t transaction_number,
           LogIndex published_index) {
    constexpr size_t kFirstByteAfterVariant = 9;
    for (uint64_t bits = ToInteger(published_index);
         char& byte : uuid.subspan(kFirstByteAfterVariant)) {
      byte = static_cast<char>(byte ^ bits);
      bits >>= 8;
    }
    Entry& entry = entries_[added_count_++ % entries_.size()];
    entry = {transaction_number, published_index};
    std::ranges::copy(uuid, entry.uuid.begin());
  }

  // Returns true if `key` contains a UUID that the transaction has generated after the publication
  // of `index`.
  bool IsKeyNewerThan(std::string_view key, uint64_t transaction_number, LogIndex index) const {
    return added_count_ > 0 && std::ranges::any_of(entries_, [&](const Entry& entry) {
             return entry.transaction_number == transaction_number &&
                    entry.published_index >= index &&
                    key.find(entry.uuid.data(), 0, kUuidSizeBytes) != std::string_view::npos;
           });
  }

 private:
  struct Entry {
    uint64_t transaction_number = UINT64_MAX;
    LogIndex published_index{};
    std::array<char, kUuidSizeBytes> uuid{};
  };

  size_t added_count_ = 0;
  std::array<Entry, 4> entries_;
};

}  // namespace tallydb
