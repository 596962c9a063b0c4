#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>

#include "base/mutex.h"
#include "transaction/barrier/confirmation_queue.h"
#include "transaction/isolation/serializable_validator.h"
#include "transaction/keyspace_checks.h"
#include "transaction/locks/removal_history.h"
#include "transaction/locks/row_table.h"
#include "transaction/locks/table_locks.h"
#include "transaction/two_phase/decision_gate.h"
#include "transaction/two_phase/outcome_expiry.h"
#include "transaction/two_phase/prepare_memory.h"
#include "transaction/two_phase/transaction_ids.h"
#include "transaction/two_phase/two_phase_rows.h"
#include "transaction/writes/sequenced_prefix.h"
#include "transaction/writes/write_watches.h"

namespace tallydb {

struct TransactionManagerOptions;

// An open external transaction. Only the holder of its gid's lock accesses it.
struct PreparedTransaction {
  PrepareSlot slot = 0;
  size_t memory_size_bytes = 0;  // Its share of PrimaryState::prepare_memory.
  PrepareRecord record;
  std::unique_ptr<LockOwner> owner;
  std::optional<uint64_t> assigned_id;  // By AssignTransactionId.
  bool is_restored = false;             // Its reserved rows can be absent from the row cache.
};

// The open external transactions and their slots. Thread-safe.
class PreparedTransactions {
 public:
  // Fails with kOutOfMemory if `maximum_count` slots are in use.
  Result<PrepareSlot> AllocateSlot(size_t maximum_count);
  void FreeSlot(PrepareSlot slot);
  // Marks `slot` as in use. Call in ascending order, before any AllocateSlot.
  void RestoreSlot(PrepareSlot slot);

  void AddTransaction(std::unique_ptr<PreparedTransaction> transaction);
  PreparedTransaction* FindTransaction(std::string_view gid);
  // Frees the slot too.
  std::unique_ptr<PreparedTransaction> RemoveTransaction(std::string_view gid);
  std::vector<std::unique_ptr<PreparedTransaction>> RemoveTransactions();

 private:
  Mutex mutex_;
  absl::flat_hash_map<std::string_view, std::unique_ptr<PreparedTransaction>,
                      std::hash<std::string_view>, std::equal_to<>>
      transactions_ ABSL_GUARDED_BY(mutex_);
  std::vector<PrepareSlot> free_slots_ ABSL_GUARDED_BY(mutex_);
  PrepareSlot slot_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

// Everything that is valid for one epoch of a primary. A step-down stops it and the next epoch
// starts with a new one, so no lock or pending version can leak from one epoch into another.
struct PrimaryState {
  PrimaryState(CommitService& commit_service, const Clock& clock, Epoch epoch,
               LogIndex published_index, size_t row_cache_size_bytes);
  ~PrimaryState();

  // Puts the locks of the prepare records of `view` in force, and deletes the lock rows of
  // prepares that were never logged.
  Status RestorePreparedTransactions(const ReadView& view,
                                     const TransactionManagerOptions& options);

  // Commit stage 1. `row_removals` are those that the record commits.
  Result<LogIndex> Sequence(const TransactionRecord& record, RemovalList* row_removals = nullptr);
  // These suspend the calling fiber, or block the calling thread. A step-down is an error.
  Status WaitForPublication(LogIndex index);
  Status ConfirmEpoch();
  // Returns the newest published state, or an error after the step-down.
  Result<std::shared_ptr<const ReadView>> GetReadView() const;

  // Returns the first of `count` positive 63-bit ids that exceed all earlier ones of this group.
  Result<uint64_t> AllocateUniqueIds(uint64_t count);

  // Returns the last entry that any view can include. A view precedes the report to `publications`.
  LogIndex GetVisibleIndex() const {
    return std::max(publications.GetPublishedIndex(), unreported_view_index.load());
  }
  // Call before a view at `index` is read.
  void RecordViewIndex(LogIndex index) const {
    if (index > publications.GetPublishedIndex()) RaiseAtomicIndex(unreported_view_index, index);
  }
  std::optional<GroupUptime> ReadUptime() {
    return uptime_clock.ReadUptime(commit_service.GetGroupFormat());
  }

  // Releases every lock of `owner`, whose writes are discarded.
  void ReleaseAllLocks(LockOwner& owner);

  CommitService& commit_service;
  const Epoch epoch;
  PublicationQueue publications;
  ConfirmationQueues confirmation_queues{commit_service, epoch};
  RowTable rows;
  TableLocks tables;
  SerializableValidator validator;
  PreparedTransactions prepared;
  PrepareMemoryQuota prepare_memory;
  DecisionGate decision_gate;
  bool has_restored_prepares = false;        // Set before any connection attaches.
  bool has_restored_version1_locks = false;  // Set at the same time. See version1_locks.h.
  TransactionIds transaction_ids;
  RemovalHistory removals;
  KeyspaceChecks keyspace_checks;
  WriteWatches write_watches;
  PendingRecords pending_records{commit_service, publications};
  GroupUptimeClock uptime_clock;
  // Serializes deadlock searches, so that each cycle has one victim.
  Mutex deadlock_mutex;
  alignas(64) mutable std::atomic<LogIndex> unreported_view_index{};
  alignas(64) std::atomic<LogIndex> last_sequenced_index;
  alignas(64) std::atomic<uint64_t> unique_id_count = 0;
};

// Calls `start` with a callback, and suspends until that callback has run.
Status AwaitCallback(absl::FunctionRef<void(StatusCallback)> start);

}  // namespace tallydb
