#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/memory_budget.h"
#include "base/mutex.h"
#include "commit/commit_service.h"
#include "engine/keyspace.h"
#include "span"
#include "transaction/types.h"

namespace tallydb {

struct TransactionNodeContext;
class OutcomeExpiry;
struct PrimaryState;
class ColumnCodec;
class RowCacheLoader;
class MemoryGovernor;

struct TransactionManagerOptions {
  // Must exist. Spill files have no names.
  std::string temporary_directory = "/tmp";
  size_t row_cache_size_bytes = 64 << 20;
  double row_cache_load_share = 1;  // The part of the time in which RowCacheLoader may work.
  // Shared by write sets, sorts and joins, which spill to disk when it is exhausted.
  size_t work_memory_size_bytes = 64 << 20;
  // A write set that occupies more memory spills to disk.
  size_t spill_threshold_bytes = 32 << 20;
  // A larger write set is staged in chunks instead of joining a commit group.
  size_t large_write_threshold_bytes = 2 << 20;
  // A transaction with more row locks stores them as hashes.
  size_t compact_lock_threshold = 16384;
  // False holds row locks until publication.
  bool releases_locks_early = true;
  // Past this count, the commutative writes of a transaction take exclusive locks.
  size_t maximum_reservation_count = 16384;
  // The same past this size of its reserved rows, whose images must fit one log record.
  size_t maximum_reserved_size_bytes = 4 << 20;
  size_t maximum_transaction_size_bytes = size_t{2} << 30;
  size_t maximum_prepared_transaction_count = 100000;
  size_t prepare_memory_size_bytes = SIZE_MAX;  // See PrepareMemoryQuota.
  MemoryGovernor* memory_governor = nullptr;    // If not null, it must outlive the manager.
  // Differs between a replica group and every group that is restored or forced from its data.
  uint64_t history_id = 0;
  Duration outcome_retention = std::chrono::days(7);
  // Called on the manager's thread after GetRole has changed. Must not block.
  std::function<void(NodeRole)> role_change_callback;
  // True if release 0.4.0 can have published a table that it did not lock by writing this catalog
  // row. If it is empty, that holds for every row.
  std::function<bool(std::string_view row_value)> can_publish_unlocked_table;
  // The simulator replaces these.
  const Clock* clock = &GetSystemClock();
  ExecutorFactory* executor_factory = &GetThreadExecutorFactory();
};

struct TransactionStatistics {
  uint64_t lock_wait_count = 0;
  Duration lock_wait_duration{};
  uint64_t lock_timeout_count = 0;
  uint64_t deadlock_count = 0;
  uint64_t serialization_failure_count = 0;
  uint64_t row_cache_size_bytes = 0;
  uint64_t row_cache_miss_count = 0;
  uint64_t reservation_count = 0;
};

// The state that the transactions of one node share. Thread-safe. Must outlive every connection.
class TransactionManager final : private CommitListener {
 public:
  // `commit_service` must outlive the manager, which becomes its listener.
  TransactionManager(CommitService& commit_service, TransactionManagerOptions options);
  ~TransactionManager() override;

  // Becomes kPrimary only after the locks of the open prepared transactions are in force.
  NodeRole GetRole() const { return role_.load(); }

  GroupFormat GetGroupFormat() const { return commit_service_.GetGroupFormat(); }
  const TransactionManagerOptions& GetOptions() const { return options_; }
  MemoryBudget& GetWorkMemoryBudget() { return work_memory_budget_; }

  // Call before any connection reserves a row or decides a prepare. `codec` must outlive them.
  void SetColumnCodec(const ColumnCodec& codec);

  TransactionStatistics GetStatistics() const;
  // Omits the blockers: thousands of waiters can each have thousands.
  std::vector<LockWaitInfo> ListLockWaits() const;
  // Includes the blockers.
  std::optional<LockWaitInfo> FindLockWait(ConnectionId connection_id) const;

  // Takes time in proportion to the cached rows, without a yield.
  std::vector<LockInfo> ListLocks() const;

  // The newest published state, for background work that needs no connection.
  Result<std::shared_ptr<const ReadView>> GetPublishedView() const;
  // The sum of EngineSnapshot::EstimateFileSizeBytes. Can read from disk.
  Result<int64_t> EstimateSizeBytes(std::span<const KeyspaceId> keyspaces) const;
  // The locks with the most waiting time since the start of the node, in descending order.
  std::vector<LockContentionInfo> ListLockContention() const;
  // Lists the prepared transactions of the newest published state, for monitoring. Coordinators
  // use ScanPreparedTransactions. Can read from disk (see base/fiber.h).
  Result<std::vector<PreparedTransactionInfo>> ListLocalPreparedTransactions() const;

  // For a TransactionConnection that the caller creates at once.
  ConnectionId AllocateConnectionId();

  // ---- For the transaction layer ----

  TransactionNodeContext& GetNodeContext() { return *node_; }
  // Returns nullptr unless the role is kPrimary.
  std::shared_ptr<PrimaryState> GetPrimaryState() const;

 private:
  void HandleRoleChange(NodeRole role, Epoch epoch) override;
  void HandlePublication(LogIndex applied_index) override;
  void StartPrimary(Epoch epoch, uint64_t role_change_count);
  void ReportRole(NodeRole role);
  void PublishNewestView();
  void ExpireOutcomes();

  CommitService& commit_service_;
  const TransactionManagerOptions options_;
  MemoryBudget work_memory_budget_;
  const std::unique_ptr<TransactionNodeContext> node_;
  const std::unique_ptr<OutcomeExpiry> outcome_expiry_;  // Owned by executor_.

  mutable Mutex mutex_;
  std::shared_ptr<PrimaryState> primary_state_
      ABSL_GUARDED_BY(mutex_);  // Null unless role_ is kPrimary.
  uint64_t role_change_count_ ABSL_GUARDED_BY(mutex_) = 0;
  LogIndex published_index_ ABSL_GUARDED_BY(mutex_){};
  NodeRole reported_role_ = NodeRole::kUnavailable;  // Owned by executor_.
  alignas(64) std::atomic<NodeRole> role_ = NodeRole::kUnavailable;
  const std::unique_ptr<RowCacheLoader> row_cache_loader_;
  std::shared_ptr<void> cache_registration_;
  // Frees the row cache of an ended epoch, which takes seconds for millions of rows.
  const std::unique_ptr<Executor> cleanup_executor_;
  const std::unique_ptr<Executor> executor_;  // Last, so that it stops first.
};

}  // namespace tallydb
