#include "engine/rocks/page_cache_admission.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace tallydb::rocks {
namespace {

constexpr uint64_t kSelectiveSizeFactor = 2;
// An admitted block takes two pages, so the remembered blocks would fill half of the memory.
constexpr uint64_t kMemoryBytesPerFingerprint = 16 << 10;

}  // namespace

PageCacheAdmission::PageCacheAdmission(uint64_t memory_size_bytes)
    : selective_size_bytes_(memory_size_bytes == 0 ? UINT64_MAX
                                                   : kSelectiveSizeFactor * memory_size_bytes),
      miss_fingerprints_(
          std::clamp<uint64_t>(memory_size_bytes / kMemoryBytesPerFingerprint, 1 << 10, 1 << 20)) {}

bool PageCacheAdmission::RecordMiss(int descriptor, uint64_t offset) {
  const uint64_t hash = absl::HashOf(descriptor, offset);
  const auto fingerprint = static_cast<uint16_t>(hash >> 48 | 1);
  return miss_fingerprints_[hash % miss_fingerprints_.size()].exchange(
             fingerprint, std::memory_order_relaxed) == fingerprint;
}

}  // namespace tallydb::rocks
