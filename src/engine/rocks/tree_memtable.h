#pragma once

#include <rocksdb/memtablerep.h>
#include <rocksdb/types.h>

#include <memory>
#include <span>

#include "engine/rocks/entry_tree.h"

namespace tallydb::rocks {

// Memtables that index their entries with an EntryTree. Requires the bytewise comparator, and no
// prefix extractor.
std::shared_ptr<rocksdb::MemTableRepFactory> CreateTreeMemtableFactory();

// The memtable iterators that this thread creates during the scope serve a forward scan of the
// snapshot at `sequence`. They omit the versions of a key that are older than the visible one,
// which RocksDB would pass one by one and then with a seek in every table file. Zero omits nothing.
class VisibleSequenceScope {
 public:
  explicit VisibleSequenceScope(rocksdb::SequenceNumber sequence);
  VisibleSequenceScope(const VisibleSequenceScope&) = delete;
  ~VisibleSequenceScope();
};

// Announces the keys that this thread inserts next, in order, so that the memtable can prefetch
// their nodes. Other insertions only make that useless. `prefixes` must outlive the scope.
class UpcomingKeysScope {
 public:
  explicit UpcomingKeysScope(std::span<const KeyPrefix> prefixes);
  UpcomingKeysScope(const UpcomingKeysScope&) = delete;
  ~UpcomingKeysScope();
};

}  // namespace tallydb::rocks
