#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/ids.h"

namespace tallydb {

// Bounds the last write of each key whose row cache entry was erased. A bucket has fingerprints of
// its latest keys, so the bound of another key stays old even at a high write rate. See
// journal/decisions/lookups-on-disk.md.
class ErasedWrites {
 public:
  void AddWrite(uint64_t hash, LogIndex write_index) {
    Bucket& bucket = buckets_[hash % buckets_.size()];
    if (write_index <= bucket.overflow_bound) return;
    if (write_index > kMaximumIndex) [[unlikely]] {
      bucket.overflow_bound = write_index;
      return;
    }
    bucket.overflow_bound = std::max(bucket.overflow_bound, GetWriteIndex(bucket.writes.front()));
    std::shift_left(bucket.writes.begin(), bucket.writes.end(), 1);
    bucket.writes.back() = ToInteger(write_index) << kFingerprintBitCount | GetFingerprint(hash);
  }

  // No added write of `hash` has a higher index.
  LogIndex GetWriteBound(uint64_t hash) const {
    const Bucket& bucket = buckets_[hash % buckets_.size()];
    LogIndex bound = bucket.overflow_bound;
    for (const uint64_t write : bucket.writes) {
      if (static_cast<uint16_t>(write) == GetFingerprint(hash))
        bound = std::max(bound, GetWriteIndex(write));
    }
    return bound;
  }

 private:
  static constexpr int kFingerprintBitCount = 16;
  static constexpr LogIndex kMaximumIndex{UINT64_MAX >> kFingerprintBitCount};

  struct alignas(64) Bucket {
    LogIndex overflow_bound{};         // Of the writes that are not in `writes`.
    std::array<uint64_t, 7> writes{};  // An index and a fingerprint each, the oldest first.
  };

  // The low bits of `hash` select the bucket, and the high bits the shard.
  static uint16_t GetFingerprint(uint64_t hash) { return static_cast<uint16_t>(hash >> 24); }
  static LogIndex GetWriteIndex(uint64_t write) { return LogIndex{write >> kFingerprintBitCount}; }

  std::array<Bucket, 64> buckets_;
};

}  // namespace tallydb
