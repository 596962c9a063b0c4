#pragma once

#include <rocksdb/listener.h>
#include <rocksdb/options.h>

#include <cstddef>

#include "engine/engine.h"

namespace tallydb {
class MemoryGovernor;
}

namespace tallydb::rocks {

// A compaction holds two copies of a block of each file of level 0, and a block is as large as its
// widest value. While values of over a 64th of `memory_budget_bytes` make up a quarter of the
// newest files, one compaction runs at a time, and `governor` learns of a backlog in level 0.
void LimitCompactionsOfWideValues(rocksdb::Options& options, size_t memory_budget_bytes,
                                  MemoryGovernor& governor);

// As in Engine. Thread-safe.
class WideValueLimiter : public rocksdb::EventListener {
 public:
  virtual WideValueBacklog GetBacklog() const = 0;
  virtual void DelayWideRows(Duration duration) = 0;
};

// Returns nullptr without LimitCompactionsOfWideValues. `options` own the result.
WideValueLimiter* FindWideValueLimiter(const rocksdb::Options& options);

}  // namespace tallydb::rocks
