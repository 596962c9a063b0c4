#pragma once

// What the transaction layer needs from the commit pipeline.

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/group_format.h"
#include "base/ids.h"
#include "base/status.h"
#include "engine/snapshot.h"

namespace tallydb {

// A published state: exactly the log entries up to `applied_index`.
struct ReadView {
  std::shared_ptr<const EngineSnapshot> snapshot;
  LogIndex applied_index{};
  // Two views of one process with equal values have equal content in kCatalogKeyspace. Never
  // decreases, and never exceeds applied_index.
  LogIndex catalog_index{};
  GroupFormat group_format = kLatestGroupFormat;
  Epoch applied_epoch{};  // Of the entry at applied_index.
};

// Identifies the staged write set of a large transaction. Never reused in a replica group.
using LargeWriteId = LogPosition;

// A small commit waits behind one chunk in each stage; see journal/decisions/large-transactions.md.
inline constexpr size_t kChunkSizeBytes = 256 << 10;

enum class RecordType : uint8_t {
  kCommit = 1,
  kPrepare = 2,
  kCommitPrepared = 3,
  kRollbackPrepared = 4,
};

// Each entry has this many stream positions for the segments of a later commit. Such a commit is
// the first of its entry, and follows as many empty entries as its remaining changes need.
inline constexpr uint64_t kSegmentPositionsPerEntry = uint64_t{1} << 19;

// One transaction of a commit group. Does not own its bytes.
struct TransactionRecord {
  RecordType type = RecordType::kCommit;
  std::string_view gid;  // Unused for kCommit.
  // Every engine effect, the prepare record and the outcome row included. At most one per key.
  std::string_view mutation_list;
  // kCommit and kCommitPrepared apply this staged write set atomically with `mutation_list` (their
  // keys are disjoint); kPrepare retains it until a decision; kRollbackPrepared discards it.
  std::optional<LargeWriteId> large_write_id;
  // Runs if the record is sequenced, before any later record is. It must not block. Can be null.
  const std::function<void()>* sequenced_callback = nullptr;
  // Of a kCommit or kCommitPrepared, for logical replication: a length-prefixed value, which unless
  // empty is stored under MakeChangeHistoryKey, then GroupRecord::change_list. Can be empty.
  std::string_view change_list;
  // The changes of that list that are not in the record. See kSegmentPositionsPerEntry.
  uint64_t segment_change_count = 0;
  // The time since the previous commit of the same connection, or zero if unknown.
  Duration commit_interval{};
};

enum class NodeRole : uint8_t {
  kUnavailable,  // Recovering, catching up after a restart, or stopped by a disk error.
  kReplica,      // Serves reads.
  kPrimary,      // Has published the no-op entry of its epoch; serves reads and writes.
};

// Calls are serialized, arrive on a commit thread and must not block.
class CommitListener {
 public:
  virtual ~CommitListener() = default;
  // When the node leaves kPrimary, the outcome of every record of that epoch that HandlePublication
  // has not covered is unknown. A new epoch of the same primary is two calls.
  virtual void HandleRoleChange(NodeRole role, Epoch epoch) = 0;
  // GetReadView now returns a view at `applied_index` or later. In kPrimary, every record that
  // Sequence placed at or before `applied_index` in the current epoch is committed.
  virtual void HandlePublication(LogIndex applied_index) = 0;
};

// Runs exactly once, on any thread, possibly before the call that received it returns.
using StatusCallback = absl::AnyInvocable<void(Status)>;
using ProbeCallback = absl::AnyInvocable<void(bool is_confirmed)>;

// Thread-safe; no method blocks. A method with an `epoch` fails with kConnectionFailure unless the
// node is the primary of that epoch.
class CommitService {
 public:
  virtual ~CommitService() = default;

  // Calls HandleRoleChange with the current role. After a call with nullptr returns, the previous
  // listener receives no call.
  virtual void SetListener(CommitListener* listener) = 0;

  // Returns the newest published state, or nullptr in kUnavailable.
  virtual std::shared_ptr<const ReadView> GetReadView() const = 0;
  // Returns the group_format of the newest view, or kVersion1 before the first. One atomic load.
  virtual GroupFormat GetGroupFormat() const = 0;

  // Commit stage 1: copies `record` into the open commit group and returns the index of that
  // group's log entry. After an error nothing was sequenced; low disk space is kDiskFull.
  virtual Result<LogIndex> Sequence(Epoch epoch, const TransactionRecord& record) = 0;

  // Ends the batching delay of the entry at `index`, because another transaction awaits its
  // publication while it holds locks.
  virtual void ExpediteEntry(LogIndex /*index*/) {}

  // Backpressure: true while unpublished bytes or replica apply lag exceed their limits. Sequence
  // still succeeds; a writer waits for `callback` before it takes its first lock.
  virtual bool IsThrottled() const = 0;
  virtual void NotifyWhenUnthrottled(Epoch epoch, StatusCallback callback) = 0;

  // True if no other node can have committed an entry of a later epoch by now. Without
  // CommitOptions::read_lease, that is known only in a group of one voter.
  virtual bool HasLease(Epoch epoch) const = 0;
  // Returns the first confirmation round that has not started. Never decreases. One atomic load.
  virtual uint64_t GetNextRound() const = 0;
  // Succeeds once it is known that no later epoch had committed an entry when GetNextRound returned
  // `round`. Every log entry starts a round, so that can be known already.
  virtual void ConfirmRound(Epoch epoch, uint64_t round, StatusCallback callback) = 0;
  void ConfirmEpoch(Epoch epoch, StatusCallback callback) {
    ConfirmRound(epoch, GetNextRound(), std::move(callback));
  }
  // True if ConfirmRound would succeed at once. Takes no lock.
  virtual bool IsRoundConfirmed(Epoch epoch, uint64_t round) const = 0;
  // A cheaper ConfirmEpoch, with one call to the replica that `selector` chooses. Returns false if
  // no single replica suffices. `callback` runs on the calling event loop, possibly inline; if the
  // replica is silent, it need not run.
  virtual bool ProbeEpoch(Epoch epoch, size_t selector, ProbeCallback callback) = 0;

  // A large write set is staged as mutation lists of about 256 KiB, with strictly ascending keys
  // over all chunks, no kDropKeyspace and no catalog row. The caller bounds the chunks whose
  // callback has not run, and waits for all before FinishLargeWrite. After FinishLargeWrite
  // succeeds, a record can name the id. A later epoch discards staged data that no record names.
  // `schema_mutations` are the catalog rows of the transaction; each chunk is logged with them.
  virtual Result<LargeWriteId> BeginLargeWrite(Epoch epoch, std::string_view schema_mutations) = 0;
  virtual void AppendChunk(LargeWriteId id, std::string mutation_list, StatusCallback callback) = 0;
  virtual void FinishLargeWrite(LargeWriteId id, StatusCallback callback) = 0;
  virtual void AbortLargeWrite(LargeWriteId id) = 0;
  // Call just before sequencing the commit of a large write. Its ingestion stalls all commits while
  // it flushes the memtable, so this flushes it beforehand. Concurrent callers succeed one at a
  // time.
  virtual void FlushBeforeLargeCommit(LargeWriteId id, StatusCallback callback) = 0;
};

}  // namespace tallydb
