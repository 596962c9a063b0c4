#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>

#include "engine/engine.h"

namespace tallydb {

class MemoryGovernor;

// The fixed reserves and rates of the engine suit a memtable of up to this size.
inline constexpr size_t kSmallMemtableBytes = size_t{64} << 20;

struct RocksDbOptions {
  size_t GetMemtableSizeBytes() const {
    return std::clamp<size_t>(memory_budget_bytes / 8, 64 << 10, maximum_memtable_bytes);
  }

  // Covers the memtables and the block cache, filters and indexes included.
  size_t memory_budget_bytes = size_t{64} << 20;
  // Upper limit of the concurrent flushes and compactions; at least 2.
  int background_thread_count = 2;
  // A node with few point reads, such as a replica, keeps about this much of filters and indexes in
  // memory, however large its data.
  size_t unread_filter_limit_bytes = size_t{32} << 20;
  // If the table files far exceed this size, cold point reads bypass the page cache. 0: never.
  uint64_t machine_memory_bytes = 0;
  size_t maximum_memtable_bytes = kSmallMemtableBytes;
  // Can shrink the block cache. If not null, it must outlive the engines.
  MemoryGovernor* memory_governor = nullptr;
};

std::unique_ptr<EngineFactory> CreateRocksDbEngineFactory(const RocksDbOptions& options);

}  // namespace tallydb
