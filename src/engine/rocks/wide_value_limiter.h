#pragma once

#include <rocksdb/options.h>

#include <cstddef>

namespace tallydb {
class MemoryGovernor;
}

namespace tallydb::rocks {

// A compaction holds two copies of a block of each file of level 0, and a block is as large as its
// widest value. While values of over a 64th of `memory_budget_bytes` make up a quarter of the
// newest files, one compaction runs at a time, and `governor` learns of a backlog in level 0.
void LimitCompactionsOfWideValues(rocksdb::Options& options, size_t memory_budget_bytes,
                                  MemoryGovernor& governor);

}  // namespace tallydb::rocks
