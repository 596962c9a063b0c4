#pragma once

#include <rocksdb/memtablerep.h>
#include <rocksdb/types.h>

#include <memory>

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

}  // namespace tallydb::rocks
