#pragma once

#include <rocksdb/db.h>
#include <rocksdb/utilities/transaction.h>

#include <memory>

#include "engine/rocks/damage_tracker.h"
#include "engine/rocks/empty_range_cache.h"
#include "engine/rocks/metadata.h"
#include "engine/rocks/reader_registry.h"
#include "engine/snapshot.h"

namespace tallydb::rocks {

// After each flush, makes the idle cursors of `registry` release their memtables.
std::shared_ptr<rocksdb::EventListener> CreateIteratorReleaseListener(
    std::shared_ptr<ReaderRegistry> registry);

// `transaction` owns the RocksDB snapshot. It is null for a read-only database, which never
// changes.
std::shared_ptr<const EngineSnapshot> CreateSnapshot(
    std::shared_ptr<ReaderRegistry> registry, std::shared_ptr<DamageTracker> damage,
    rocksdb::DB& database, std::unique_ptr<rocksdb::Transaction> transaction,
    std::shared_ptr<const KeyspaceList> dropped_keyspaces,
    std::shared_ptr<EmptyRangeCache> empty_ranges, uint64_t finished_write_number);

}  // namespace tallydb::rocks
