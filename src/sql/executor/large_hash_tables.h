#pragma once

// Growing or destroying a large absl hash table would stall the event loop for milliseconds.

#include <memory>
#include <utility>

#include "base/fiber.h"

namespace tallydb::sql {

inline constexpr size_t kLargeHashTableSize = 16'384;

// Call before an insertion. Can suspend.
template <typename HashTable>
void ReserveNextEntry(HashTable& table) {
  // The table would grow by itself when it is seven eighths full.
  if (table.size() < kLargeHashTableSize || table.size() < table.capacity() / 8 * 7) return;
  RunBlocking([&] { table.reserve(table.capacity()); });
}

template <typename HashTable>
void ClearHashTable(HashTable& table) {
  if (table.size() < kLargeHashTableSize) return table.clear();
  TryStartBlocking([destroyed = std::make_shared<HashTable>(std::exchange(table, {}))] {});
}

}  // namespace tallydb::sql
