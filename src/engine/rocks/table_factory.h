#pragma once

#include <rocksdb/file_system.h>
#include <rocksdb/options.h>

#include <cstddef>
#include <memory>

#include "base/memory_governor.h"
#include "engine/rocks/reader_registry.h"

namespace tallydb::rocks {

// Selects block-based tables whose data, filters and indexes are charged to one cache.
//
// A file has either a whole filter and index, which are faster and stay in memory until the file is
// deleted, or partitioned ones, which are read on demand. README.md has the rules for the choice.
void InstallTableFactory(rocksdb::Options& options, size_t cache_size_bytes,
                         size_t unread_filter_limit_bytes);

// The factory needs this in the database's environment. Otherwise it ignores the filter of every
// file that is opened beyond the pinning limit.
std::shared_ptr<rocksdb::FileSystem> CreateTablePathRecorder(
    const std::shared_ptr<rocksdb::FileSystem>& base);

// The following functions require `options` from InstallTableFactory.

// Makes the choice depend on the point reads of `readers`. Call before opening the database.
void ObservePointReads(const rocksdb::Options& options,
                       std::shared_ptr<const ReaderRegistry> readers);

// Lets `governor` evict the blocks that are not pinned.
void RegisterBlockCache(const rocksdb::Options& options, MemoryGovernor& governor);

// True once a file has been opened with no room to keep a whole filter in memory.
bool HasReachedPinningLimit(const rocksdb::Options& options);

}  // namespace tallydb::rocks
