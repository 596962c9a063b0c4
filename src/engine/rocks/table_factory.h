#pragma once

#include <rocksdb/table.h>

#include <cstddef>
#include <memory>

namespace tallydb::rocks {

// Block-based tables whose data, filters and indexes are charged to one cache.
//
// A new file gets a whole filter and index while pinned memory takes less than a third of the
// cache; otherwise it gets partitioned ones, which are read on demand. Lookups in the first kind
// are faster, and the second kind bounds memory at any data size.
//
// An open file owns its whole filter and index, so they are freed when it is deleted. Once pinned
// memory takes half of the cache, further files keep them in evictable cache entries instead.
std::shared_ptr<rocksdb::TableFactory> CreateTableFactory(size_t cache_size_bytes);

// True once `factory`, a result of CreateTableFactory, has opened a file beyond that half.
bool HasReachedPinningLimit(const rocksdb::TableFactory& factory);

}  // namespace tallydb::rocks
