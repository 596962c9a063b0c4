#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

namespace tallydb::rocks {

// Decides which missed point reads go through the page cache. If the table files far exceed the
// memory, most blocks are evicted before their next use. Caching them costs a page allocation, a
// copy and a reclaim, and displaces filters. So a block is then admitted only at its second miss
// within a short time; see journal/decisions/large-data.md. Thread-safe.
class PageCacheAdmission {
 public:
  // `memory_size_bytes` is that of the machine. With 0, every read is admitted.
  explicit PageCacheAdmission(uint64_t memory_size_bytes);

  void AddFile(uint64_t size_bytes) { file_size_bytes_ += size_bytes; }
  void RemoveFile(uint64_t size_bytes) { file_size_bytes_ -= size_bytes; }
  // If false, every read is admitted.
  bool IsSelective() const {
    return file_size_bytes_.load(std::memory_order_relaxed) > selective_size_bytes_;
  }
  // Records a miss of the block at `offset` of the open file `descriptor`, and returns whether it
  // is admitted.
  bool RecordMiss(int descriptor, uint64_t offset);

 private:
  const uint64_t selective_size_bytes_;
  std::atomic<uint64_t> file_size_bytes_ = 0;
  std::vector<std::atomic<uint16_t>> miss_fingerprints_;  // A direct-mapped table.
};

}  // namespace tallydb::rocks
