#pragma once

#include <rocksdb/db.h>

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "engine/keyspace.h"
#include "engine/rocks/error_latch.h"

namespace tallydb::rocks {

// From this size, a keyspace has its own staged files, and its drop deletes whole files.
inline constexpr uint64_t kLargeKeyspaceSizeBytes = 1 << 20;

// Lets a KeyspaceReclaimer delete files in level 0.
void EnableLevel0FileDeletion(rocksdb::Options& options);

// Frees the space of dropped keyspaces. A range tombstone makes compactions read every row that it
// covers, so the table files of a large keyspace are deleted before it is written. Thread-safe.
class KeyspaceReclaimer {
 public:
  // `flush_memtable` is Engine::Sync. An error in the background sets `latch`.
  KeyspaceReclaimer(rocksdb::DB& database, ErrorLatch& latch,
                    std::function<Status()> flush_memtable);

  // Call once, after the constructor.
  Status StartReclamationThread();

  // Call once the metadata row that hides `keyspace` from later snapshots is written.
  Status ReclaimKeyspace(KeyspaceId keyspace);
  // While the result lives, nothing is written in the background.
  std::unique_lock<std::mutex> PauseWrites() { return std::unique_lock(write_mutex_); }

 private:
  void Run(const std::stop_token& stop_token);
  rocksdb::SequenceNumber GetOldestSnapshotSequence() const;
  Status DeleteFiles(const std::vector<KeyspaceId>& keyspaces, const std::stop_token& stop_token);
  Status DeleteContainedFiles(const KeyRange& keys, const std::stop_token& stop_token);
  Status WriteRangeTombstone(KeyspaceId keyspace);

  rocksdb::DB& database_;
  ErrorLatch& latch_;
  const std::function<Status()> flush_memtable_;
  const uint64_t minimum_deleted_size_bytes_;
  std::mutex write_mutex_;
  std::mutex mutex_;
  // Snapshots with a lower sequence number can still read the keyspace.
  std::map<KeyspaceId, rocksdb::SequenceNumber> drop_sequences_;
  std::condition_variable_any drop_added_;
  std::jthread thread_;
};

}  // namespace tallydb::rocks
