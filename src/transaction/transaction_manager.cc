#include "transaction/transaction_manager.h"

#include <spdlog/spdlog.h>

#include "base/memory_governor.h"
#include "transaction/engine_reads.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/locks/deadlock_detector.h"
#include "transaction/locks/row_cache_loader.h"
#include "transaction/node_context.h"

namespace tallydb {
namespace {

using std::chrono::milliseconds;

constexpr Duration kRestoreRetryInterval = milliseconds(500);

}  // namespace

TransactionManager::TransactionManager(CommitService& commit_service,
                                       TransactionManagerOptions options)
    : commit_service_(commit_service),
      options_(std::move(options)),
      work_memory_budget_(options_.work_memory_size_bytes),
      node_(new TransactionNodeContext{commit_service_, options_, *options_.clock}),
      outcome_expiry_(std::make_unique<OutcomeExpiry>(*options_.clock, options_.outcome_retention)),
      row_cache_loader_(std::make_unique<RowCacheLoader>(
          *options_.executor_factory, *options_.clock, options_.row_cache_size_bytes,
          options_.row_cache_load_share, [this] { return GetPrimaryState(); })),
      cleanup_executor_(options_.executor_factory->CreateExecutor("epoch-cleanup")),
      executor_(options_.executor_factory->CreateExecutor("transactions")) {
  node_->row_cache_loader = row_cache_loader_.get();
  if (options_.memory_governor) {
    cache_registration_ = options_.memory_governor->RegisterCache([this](double fraction) {
      const double size_bytes = static_cast<double>(options_.row_cache_size_bytes) * fraction;
      if (const auto primary = GetPrimaryState())
        primary->rows.SetCapacity(static_cast<size_t>(size_bytes));
    });
  }
  ExpireOutcomes();
  commit_service_.SetListener(this);
}

TransactionManager::~TransactionManager() {
  commit_service_.SetListener(nullptr);
  const MutexLock lock(mutex_);
  ++role_change_count_;
  if (primary_state_) primary_state_->publications.Stop();
}

void TransactionManager::HandleRoleChange(NodeRole role, Epoch epoch) {
  PublishNewestView();
  MutexLock lock(mutex_);
  const uint64_t role_change_count = ++role_change_count_;
  std::shared_ptr<PrimaryState> stopped_state = std::move(primary_state_);
  if (stopped_state) stopped_state->publications.Stop();
  role_.store(role == NodeRole::kPrimary ? NodeRole::kReplica : role);
  lock.Unlock();

  executor_->Post([this, role, epoch, role_change_count, stopped_state = std::move(stopped_state)] {
    if (stopped_state) {
      for (const auto& connection : node_->connections.ListConnections())
        connection->GetWaiter().Signal();
    }
    // The report of a step-down must not be lost behind a promotion that follows at once.
    ReportRole(role == NodeRole::kPrimary ? NodeRole::kReplica : role);
    if (role == NodeRole::kPrimary) StartPrimary(epoch, role_change_count);
    if (stopped_state)
      cleanup_executor_->Post([stopped_state] { stopped_state->rows.EraseUnlockedEntries(); });
  });
}

void TransactionManager::HandlePublication(LogIndex applied_index) {
  PublishNewestView();
  {
    const MutexLock lock(mutex_);
    published_index_ = applied_index;
    if (primary_state_) primary_state_->publications.Publish(applied_index);
  }
}

void TransactionManager::PublishNewestView() {
  const auto view = commit_service_.GetReadView();
  if (!view) return;
  if (view->catalog_index != node_->catalog_version.load())
    node_->catalog_version.store(view->catalog_index);
  node_->publications.Publish(view->applied_index);
}

void TransactionManager::StartPrimary(Epoch epoch, uint64_t role_change_count) {
  const auto is_current = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return role_change_count == role_change_count_;
  };
  const auto view = commit_service_.GetReadView();
  if (const MutexLock lock(mutex_); !view || !is_current()) return;

  auto state = std::make_shared<PrimaryState>(commit_service_, node_->clock, epoch,
                                              view->applied_index, options_.row_cache_size_bytes);
  Status status = state->uptime_clock.Load(*view, *options_.clock);
  if (status.IsOk()) status = state->transaction_ids.Load(*view);
  if (status.IsOk()) status = state->RestorePreparedTransactions(*view, options_);
  if (!status.IsOk()) {
    spdlog::error("refusing writes: cannot restore prepared transactions: {}", status.ToString());
    executor_->PostAfter(kRestoreRetryInterval, [this, epoch, role_change_count] {
      StartPrimary(epoch, role_change_count);
    });
    return;
  }
  {
    const MutexLock lock(mutex_);
    if (!is_current()) return;
    state->publications.Publish(published_index_);
    primary_state_ = std::move(state);
    role_.store(NodeRole::kPrimary);
  }
  ReportRole(NodeRole::kPrimary);
}

void TransactionManager::ReportRole(NodeRole role) {
  if (std::exchange(reported_role_, role) != role && options_.role_change_callback) {
    options_.role_change_callback(role);
  }
}

void TransactionManager::ExpireOutcomes() {
  const Duration delay = outcome_expiry_->RunStep(GetPrimaryState().get());
  executor_->PostAfter(delay, [this] { ExpireOutcomes(); });
}

std::shared_ptr<PrimaryState> TransactionManager::GetPrimaryState() const {
  const MutexLock lock(mutex_);
  return primary_state_;
}

TransactionStatistics TransactionManager::GetStatistics() const {
  TransactionStatistics statistics;
  for (const TransactionCounters& stripe : node_->counter_stripes) {
    statistics.lock_wait_count += stripe.lock_wait_count;
    statistics.lock_wait_duration += Duration(stripe.lock_wait_nanoseconds);
    statistics.lock_timeout_count += stripe.lock_timeout_count;
    statistics.deadlock_count += stripe.deadlock_count;
    statistics.serialization_failure_count += stripe.serialization_failure_count;
    statistics.row_cache_miss_count += stripe.row_cache_miss_count;
    statistics.reservation_count += stripe.reservation_count;
  }
  if (const auto primary = GetPrimaryState())
    statistics.row_cache_size_bytes = primary->rows.GetSizeBytes();
  return statistics;
}

void TransactionManager::SetColumnCodec(const ColumnCodec& codec) { node_->column_codec = &codec; }

std::vector<LockContentionInfo> TransactionManager::ListLockContention() const {
  return node_->contention.ListEntries();
}

Result<int64_t> TransactionManager::EstimateSizeBytes(std::span<const KeyspaceId> keyspaces) const {
  ASSIGN_OR_RETURN(const auto view, GetPublishedView());
  int64_t total_size_bytes = 0;
  for (const KeyspaceId keyspace : keyspaces) {
    ASSIGN_OR_RETURN(const uint64_t size_bytes,
                     view->snapshot->EstimateFileSizeBytes(MakeKeyspaceRange(keyspace)));
    total_size_bytes += static_cast<int64_t>(size_bytes);
  }
  return total_size_bytes;
}

std::vector<LockInfo> TransactionManager::ListLocks() const {
  const auto primary = GetPrimaryState();
  return primary ? ListPrimaryLocks(*node_, *primary) : std::vector<LockInfo>();
}

std::vector<LockWaitInfo> TransactionManager::ListLockWaits() const {
  std::vector<LockWaitInfo> waits;
  const auto primary = GetPrimaryState();
  if (!primary) return waits;
  for (const auto& connection : node_->connections.ListConnections()) {
    const std::optional<LockWait> wait = connection->GetLockWait();
    if (!wait) continue;
    waits.push_back({connection->GetId(), wait->key, wait->table_id,
                     node_->clock.GetMonotonicTime() - wait->start_time});
  }
  return waits;
}

std::optional<LockWaitInfo> TransactionManager::FindLockWait(ConnectionId connection_id) const {
  const auto primary = GetPrimaryState();
  const auto connection = node_->connections.FindConnection(connection_id);
  const std::optional<LockWait> wait = connection ? connection->GetLockWait() : std::nullopt;
  if (!primary || !wait) return std::nullopt;
  return LockWaitInfo{connection_id, wait->key, wait->table_id,
                      node_->clock.GetMonotonicTime() - wait->start_time,
                      ListBlockers(*primary, connection_id, *wait)};
}

Result<std::vector<PreparedTransactionInfo>> TransactionManager::ListLocalPreparedTransactions()
    const {
  ASSIGN_OR_RETURN(const auto view, GetPublishedView());
  std::vector<PreparedTransactionInfo> transactions;
  RETURN_IF_ERROR(VisitKeyspace(
      *view->snapshot, kPreparedKeyspace, [&](std::string_view, std::string_view value) -> Status {
        ASSIGN_OR_RETURN(PrepareRecord record, DecodePrepareRecord(value));
        transactions.push_back(std::move(record.info));
        return {};
      }));
  return transactions;
}

Result<std::shared_ptr<const ReadView>> TransactionManager::GetPublishedView() const {
  if (auto view = commit_service_.GetReadView()) return view;
  return MakeRecoveringError();
}

ConnectionId TransactionManager::AllocateConnectionId() {
  return node_->connections.AllocateConnectionId();
}

}  // namespace tallydb
