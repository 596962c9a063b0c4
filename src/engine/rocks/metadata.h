#pragma once

// The engine's own rows, in kEngineMetadataKeyspace. Snapshots do not show them.

#include <rocksdb/db.h>

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace tallydb::rocks {

// Ascending.
using KeyspaceList = std::vector<KeyspaceId>;

struct Metadata {
  LogIndex highest_written_index{};
  LogIndex ingested_index{};
  KeyspaceList dropped_keyspaces;
  KeyspaceList unreclaimed_keyspaces;  // Dropped, but without a range tombstone yet.
};

// Each running write stores its index under a slot of its own, so a lower index never replaces a
// higher one. The highest written index is the maximum of all slots.
std::string MakeWrittenIndexKey(uint32_t slot);
std::string MakeIngestedIndexKey();
// The value is empty until the keyspace has a range tombstone.
std::string MakeDroppedKeyspaceKey(KeyspaceId keyspace);
std::string EncodeIndex(LogIndex index);

Result<Metadata> ReadMetadata(rocksdb::DB& database);

// Range tombstones only reclaim space; readers use Metadata::dropped_keyspaces instead. In RocksDB
// before 8.7, an iterator that honors range tombstones skips a table file whose first read fails.
inline rocksdb::ReadOptions MakeReadOptions(const rocksdb::Snapshot* snapshot) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.ignore_range_deletions = true;
  return options;
}

}  // namespace tallydb::rocks
