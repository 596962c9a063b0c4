#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace tallydb {

inline constexpr size_t kPrefetchLineSizeBytes = 64;

inline void PrefetchLines(const void* address, size_t line_count) {
  for (size_t line = 0; line < line_count; ++line) {
    __builtin_prefetch(static_cast<const char*>(address) + line * kPrefetchLineSizeBytes);
    asm volatile("");  // GCC removes a loop that has no other effect.
  }
}

// The scattered memory of one connection. With thousands of connections it has left the CPU caches
// before each transaction, and the misses overlap only if all addresses are known in advance. See
// journal/decisions/cache-misses.md. The list is only a hint: its memory can have been freed.
class PrefetchList {
 public:
  // Does nothing if the list is full.
  void AddRange(const void* address, size_t size_bytes) {
    if (address == nullptr || size_bytes == 0 || range_count_ == kMaximumRangeCount) return;
    const size_t offset = reinterpret_cast<uintptr_t>(address) % kPrefetchLineSizeBytes;
    addresses_[range_count_] = static_cast<const char*>(address);
    line_counts_[range_count_++] =
        std::min<size_t>((offset + size_bytes - 1) / kPrefetchLineSizeBytes + 1, UINT8_MAX);
  }
  template <typename T>
  void AddObject(const T* object) {
    AddRange(object, sizeof(T));
  }
  // Adds the part of a string or vector that a short transaction uses.
  template <typename Buffer>
  void AddBuffer(const Buffer& buffer) {
    AddRange(buffer.data(), std::min(buffer.capacity() * sizeof(typename Buffer::value_type),
                                     kBufferPrefixSizeBytes));
  }

  // Occasionally calls `add_ranges` on the emptied list first. Most buffers reach their final
  // addresses in the first transactions.
  void Prefetch(const auto& add_ranges) {
    if (std::has_single_bit(++prefetch_count_) || prefetch_count_ % kRefreshInterval == 0) {
      range_count_ = 0;
      add_ranges(*this);
    }
    for (size_t index = 0; index < range_count_; ++index) {
      PrefetchLines(addresses_[index], line_counts_[index]);
    }
  }

 private:
  static constexpr size_t kMaximumRangeCount = 35;
  static constexpr uint32_t kRefreshInterval = 256;
  static constexpr size_t kBufferPrefixSizeBytes = 256;

  uint32_t prefetch_count_ = 0;
  uint8_t range_count_ = 0;
  std::array<uint8_t, kMaximumRangeCount> line_counts_{};
  std::array<const char*, kMaximumRangeCount> addresses_{};
};

}  // namespace tallydb
