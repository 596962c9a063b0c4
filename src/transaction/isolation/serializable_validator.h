#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <set>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "engine/keyspace.h"
#include "transaction/barrier/publication_queue.h"
#include "transaction/isolation/key_set_union.h"

namespace tallydb {

// The keys that a serializable transaction has read or written. Past a limit it grows to whole
// keyspaces, which can only add serialization failures.
class KeySet {
 public:
  void AddKey(std::string_view key);
  void AddRange(KeyRange range);
  bool ContainsKey(std::string_view key) const;
  bool Intersects(const KeySet& other) const;
  bool IntersectsRange(std::string_view begin, std::string_view end) const;
  bool IsEmpty() const { return keys_.empty() && ranges_.empty(); }

  const absl::btree_set<std::string>& GetKeys() const { return keys_; }
  // Maps the begin of each range to its end. The ranges are disjoint.
  const absl::btree_map<std::string, std::string>& GetRanges() const { return ranges_; }

 private:
  void MergeRange(KeyRange range);
  void CoarsenIfFull();

  absl::btree_set<std::string> keys_;
  absl::btree_map<std::string, std::string> ranges_;
  size_t coarsened_size_ = 0;  // Can exceed the limit, if there are that many keyspaces.
};

struct ReadWriteSet {
  KeySet reads;
  KeySet writes;
};

// Makes log order a serial order of the serializable transactions that write: each is sequenced
// only if no other wrote what it read after its snapshot. A read-only transaction needs no
// validation, because its snapshot is a prefix of that order. A prepared transaction takes its
// position at its decision and cannot fail there, so until then nobody may write what it read.
// Thread-safe.
class SerializableValidator {
 public:
  using Sequencer = absl::FunctionRef<Result<LogIndex>()>;

  // Beyond `maximum_history_size_bytes`, the oldest written keys stand for their whole keyspaces.
  SerializableValidator(const PublicationQueue& publications, size_t maximum_history_size_bytes)
      : publications_(publications), maximum_history_size_bytes_(maximum_history_size_bytes) {}

  // Call before taking the snapshot. Retains the writes after the returned index.
  LogIndex RegisterReader();
  void UnregisterReader(LogIndex index);

  // Each of these calls `sequence` under the validator's mutex, unless validation fails.
  Result<LogIndex> SequenceCommit(const ReadWriteSet& read_write_set, LogIndex snapshot_index,
                                  Sequencer sequence);
  Result<LogIndex> SequencePrepare(const ReadWriteSet& read_write_set, LogIndex snapshot_index,
                                   Sequencer sequence);
  Result<LogIndex> SequenceDecision(const ReadWriteSet& read_write_set, bool is_commit,
                                    Sequencer sequence);
  bool HasPreparedRead(KeyRange range);
  void RestorePrepare(const ReadWriteSet& read_write_set);
  void ReplacePrepare(const ReadWriteSet& old_set,
                      const ReadWriteSet& new_set);  // Only the writes differ.

 private:
  Status ValidateReadWriteSet(const ReadWriteSet& read_write_set, LogIndex snapshot_index) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasWriteAfter(const KeySet& reads, LogIndex snapshot_index) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordWrites(const KeySet& writes, LogIndex index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void PruneWrites(LogIndex last_index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Erases the keys written up to `end_index`. Their keyspaces keep those after `obsolete_index`.
  void CoarsenWrites(LogIndex obsolete_index, LogIndex end_index)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const PublicationQueue& publications_;
  const size_t maximum_history_size_bytes_;
  Mutex mutex_;
  std::multiset<LogIndex> reader_indexes_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<std::string, LogIndex> key_write_indexes_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<KeyspaceId, LogIndex> keyspace_write_indexes_ ABSL_GUARDED_BY(mutex_);
  size_t history_size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // Of key_write_indexes_.
  size_t prune_threshold_ ABSL_GUARDED_BY(mutex_) = 0;
  KeySetUnion prepared_reads_ ABSL_GUARDED_BY(mutex_);
  KeySetUnion prepared_writes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tallydb
