#pragma once

#include <rocksdb/memtablerep.h>

#include <memory>

namespace tallydb::rocks {

// Memtables that index their entries with an EntryTree. Requires the bytewise comparator, and no
// prefix extractor.
std::shared_ptr<rocksdb::MemTableRepFactory> CreateTreeMemtableFactory();

}  // namespace tallydb::rocks
