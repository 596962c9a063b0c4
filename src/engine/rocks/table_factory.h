#pragma once

#include <rocksdb/table.h>

#include <cstddef>
#include <memory>

namespace tallydb::rocks {

// Block-based tables whose data, filters and indexes share one cache. A new file gets a whole
// filter and index, pinned in the cache, while pinned blocks take less than a third of it;
// otherwise it gets partitioned ones, which are read on demand. Lookups in the first kind are
// faster, and the second kind bounds memory and restart time at any data size.
std::shared_ptr<rocksdb::TableFactory> CreateTableFactory(size_t cache_size_bytes);

}  // namespace tallydb::rocks
