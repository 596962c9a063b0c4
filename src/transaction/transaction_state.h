#pragma once

// The state of Transaction and the steps that its files share.

#include <absl/container/flat_hash_map.h>

#include <map>

#include "transaction/primary_state.h"
#include "transaction/transaction.h"
#include "transaction/transaction_manager.h"
#include "transaction/writes/write_set.h"

namespace tallydb {

// Striped by thread, so that counting does not make event loops share a cache line.
struct TransactionCounters {
  struct alignas(64) Stripe {
    std::atomic<uint64_t> lock_wait_count = 0;
    std::atomic<uint64_t> lock_wait_nanoseconds = 0;
    std::atomic<uint64_t> lock_timeout_count = 0;
    std::atomic<uint64_t> deadlock_count = 0;
    std::atomic<uint64_t> serialization_failure_count = 0;
    std::atomic<uint64_t> row_cache_miss_count = 0;
    std::atomic<uint64_t> deferred_update_count = 0;
  };
  std::array<Stripe, 64> stripes;
};

// The engine effects of a transaction, ready for commit stage 1.
struct StagedWrites {
  std::string mutation_list;
  std::optional<LargeWriteId> large_write_id;
  // Sorted views of the writes. Empty if the transaction has compact locks.
  std::vector<Mutation> mutations;
};

struct TransactionState {
  TransactionState(TransactionManager& manager, ConnectionId connection_id);

  // ---- transaction.cc ----
  // Binds the connection to the current epoch if the node is the primary.
  Status AttachToPrimary();
  Status CheckUsable() const {
    return primary && primary->publications.IsStopped() ? MakeStepDownError() : Status();
  }
  Status CheckWritable() const;
  Status CheckInterrupts() {
    return ++interrupt_check_count % 64 != 0 ? Status() : CheckInterruptsNow();
  }
  Status CheckInterruptsNow();
  // Suspends until `is_done`, which is tested after each signal, or until `end_time`.
  Status WaitUntil(absl::FunctionRef<bool()> is_done, MonotonicTime end_time);
  void AddDependency(LogIndex index) { dependency_index = std::max(dependency_index, index); }
  void RaiseReplyBarrier();
  void RecordCommit(LogIndex index);
  // Releases whatever the transaction still holds.
  void EndTransaction();
  std::unique_ptr<LockOwner> CreateOwner();
  LogIndex GetLatestCatalogVersion() const { return manager.catalog_version_.load(); }

  // ---- transaction_reads.cc ----
  Result<std::shared_ptr<const ReadView>> GetLatestView();
  Status EnsureSnapshot();
  Result<bool> ReadCommittedRow(const ReadView& view, std::string_view key, std::string& value);

  // ---- transaction_locks.cc ----
  // Suspends until `is_granted`, which is tested after each signal and every `poll_interval`.
  Status WaitForLock(LockWait wait, absl::FunctionRef<bool()> is_granted, Duration poll_interval);
  // Returns kGranted, or an outcome other than kQueued.
  Result<RowTable::Outcome> AcquireRowLock(LockOwner& lock_owner, RowLockAttempt& attempt);
  Status PrepareForRowLock(std::string_view key);

  // ---- transaction_writes.cc ----
  Result<LockedRowState> LockRow(std::string_view key, const RowLockRequest& request,
                                 std::string& value, RowVersion& version);
  void UndoLastRowLock();
  Status AddWrite(const Mutation& mutation);
  Status ApplyDeferredUpdate() { return deferred_update ? ApplyDeferredUpdateNow() : Status(); }
  Status ApplyDeferredUpdateNow();

  // ---- transaction_commit.cc ----
  Status StageWrites(StagedWrites& staged);
  void FlushBeforeLargeCommit();
  void AbortStagedWrites() {
    if (staged_writes.large_write_id) commit_service.AbortLargeWrite(*staged_writes.large_write_id);
  }
  // Releases the locks of `lock_owner`, whose writes were sequenced at `index`.
  Status FinishCommit(LockOwner& lock_owner, std::span<const Mutation> mutations, LogIndex index,
                      bool has_schema_changes);
  Result<LogIndex> CountSerializationFailure(Result<LogIndex> result);

  // ---- For the life of the connection ----
  TransactionManager& manager;
  const TransactionManagerOptions& options;
  CommitService& commit_service;
  ConnectionRegistry& connections;
  TransactionCounters::Stripe& counters;
  const std::shared_ptr<SharedConnection> connection;
  // Set at the first transaction on a primary and never replaced: a step-down ends the connection.
  std::shared_ptr<PrimaryState> primary;
  PublicationQueue::Lane* lane = nullptr;
  PublicationQueue::Lane* confirmation_lane = nullptr;
  std::unique_ptr<LockOwner> owner;  // Of the transaction; set with `primary`.
  struct SessionLock {
    std::unique_ptr<LockOwner> owner;
    size_t count = 0;
  };
  std::map<std::pair<std::string, bool>, SessionLock> session_locks;  // By name and is_shared.
  LogIndex dependency_index{};  // The newest entry that this connection has observed or written.
  LogIndex barrier_index{};
  bool has_unconfirmed_read = false;
  bool barrier_needs_confirmation = false;
  uint64_t barrier_round = 0;  // Of the ConfirmationQueue; zero if the barrier waits for none.
  LogIndex last_commit_index{};
  uint64_t next_unique_id = 0;
  uint64_t unique_id_end = 0;
  uint32_t interrupt_check_count = 0;
  StagedWrites staged_writes;  // A reused buffer.
  std::string value_buffer;

  // ---- For one transaction ----
  bool is_active = false;
  bool has_catalog_writes = false;
  bool has_savepoints = false;
  bool holds_contended_lock = false;
  bool is_last_lock_undoable = false;
  IsolationLevel isolation_level = IsolationLevel::kReadCommitted;
  StatementOptions statement_options;
  std::shared_ptr<const ReadView> snapshot;
  WriteSet write_set;
  uint64_t statement_write_count = 0;  // The writes of earlier statements.
  uint64_t statement_engine_read_count = 0;
  std::vector<KeyspaceId> dropped_keyspaces;
  std::optional<SerializableFootprint> footprint;
  LogIndex validator_reader_index{};  // Valid with `footprint`.
  // If set, owner->row_locks.back() is kIncrementMode on deferred_key.
  std::unique_ptr<DeferredUpdate> deferred_update;
  std::string deferred_key;
};

}  // namespace tallydb
