// Life cycle, reply barrier and interrupts of Transaction.

#include "transaction/transaction.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/transaction_state.h"

namespace tallydb {
namespace {

constexpr size_t kRetainedBufferSizeBytes = 4096;

Status MakeStatementTimeoutError() {
  return MakeError(StatusCode::kQueryCanceled, "canceling statement due to statement timeout");
}

template <typename Container>
void ClearBuffer(Container& buffer) {
  buffer.clear();
  if (buffer.capacity() * sizeof(buffer[0]) > kRetainedBufferSizeBytes) buffer.shrink_to_fit();
}

TransactionCounters::Stripe& GetThreadStripe(TransactionCounters& counters) {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t thread_index = thread_count++;
  return counters.stripes[thread_index % counters.stripes.size()];
}

}  // namespace

TransactionState::TransactionState(TransactionManager& manager, ConnectionId connection_id)
    : manager(manager),
      options(manager.options_),
      commit_service(manager.commit_service_),
      connections(*manager.connections_),
      counters(GetThreadStripe(*manager.counters_)),
      connection(std::make_shared<SharedConnection>(connection_id)),
      write_set(manager.options_, manager.work_memory_budget_) {}

Status TransactionState::AttachToPrimary() {
  if (!primary && manager.GetRole() == NodeRole::kPrimary) {
    primary = manager.GetPrimaryState();
    if (primary) owner = CreateOwner();
  }
  return CheckUsable();
}

std::unique_ptr<LockOwner> TransactionState::CreateOwner() {
  auto new_owner = std::make_unique<LockOwner>(connection->GetId());
  primary->tables.AddOwner(*new_owner);
  return new_owner;
}

Status TransactionState::CheckWritable() const {
  if (primary) return CheckUsable();
  return MakeError(StatusCode::kReadOnlySqlTransaction, "cannot write or lock rows on a replica");
}

Status TransactionState::CheckInterruptsNow() {
  YieldIfTimeSliceExpired();
  RETURN_IF_ERROR(connection->TakeInterrupt());
  if (statement_options.deadline != kNoDeadline &&
      GetSystemMonotonicTime() >= statement_options.deadline) {
    return MakeStatementTimeoutError();
  }
  return CheckUsable();
}

Status TransactionState::WaitUntil(absl::FunctionRef<bool()> is_done, MonotonicTime end_time) {
  while (!is_done()) {
    RETURN_IF_ERROR(connection->TakeInterrupt());
    RETURN_IF_ERROR(CheckUsable());
    const MonotonicTime now = GetSystemMonotonicTime();
    if (now >= statement_options.deadline) return MakeStatementTimeoutError();
    if (now >= end_time) break;
    connection->GetWaiter().Wait(std::min(end_time, statement_options.deadline));
  }
  return {};
}

void TransactionState::RaiseReplyBarrier() {
  barrier_index = dependency_index;
  barrier_needs_confirmation |= std::exchange(has_unconfirmed_read, false);
}

void TransactionState::RecordCommit(LogIndex index) {
  AddDependency(index);
  last_commit_index = index;
  barrier_index = dependency_index;
  // A majority accepts the entry after every earlier read, which confirms the epoch.
  has_unconfirmed_read = barrier_needs_confirmation = false;
  barrier_round = 0;
}

void TransactionState::EndTransaction() {
  if (primary) {
    primary->ReleaseAllLocks(*owner);
    if (footprint) primary->validator.UnregisterReader(validator_reader_index);
    ClearBuffer(owner->row_locks);
  }
  is_active = has_catalog_writes = has_savepoints = false;
  holds_contended_lock = is_last_lock_undoable = false;
  statement_options = {};
  snapshot.reset();
  write_set.Clear();
  statement_write_count = 0;
  dropped_keyspaces.clear();
  footprint.reset();
  deferred_update.reset();
  ClearBuffer(staged_writes.mutation_list);
  ClearBuffer(staged_writes.mutations);
  staged_writes.large_write_id.reset();
  ClearBuffer(value_buffer);
  RaiseReplyBarrier();
}

Transaction::Transaction(TransactionManager& manager, ConnectionId connection_id)
    : state_(std::make_unique<TransactionState>(manager, connection_id)) {
  state_->connections.AddConnection(state_->connection);
}

Transaction::~Transaction() {
  Rollback();
  ReleaseSessionAdvisoryLocks();
  if (state_->primary) state_->primary->tables.RemoveOwner(*state_->owner);
  state_->connections.RemoveConnection(*state_->connection);
}

TransactionManager& Transaction::GetManager() const { return state_->manager; }
bool Transaction::IsActive() const { return state_->is_active; }
bool Transaction::IsOnPrimary() const { return state_->primary != nullptr; }
Epoch Transaction::GetEpoch() const { return state_->primary ? state_->primary->epoch : Epoch{}; }
IsolationLevel Transaction::GetIsolationLevel() const { return state_->isolation_level; }
LogIndex Transaction::GetLastCommitIndex() const { return state_->last_commit_index; }

bool Transaction::TryAttachToPrimary() {
  // The next Begin reports a step-down.
  if (!state_->primary && !state_->is_active) std::ignore = state_->AttachToPrimary();
  return IsOnPrimary();
}

bool Transaction::HoldsContendedLock() const { return state_->holds_contended_lock; }

bool Transaction::HasWrites() const {
  return state_->write_set.GetWriteCount() > 0 || !state_->dropped_keyspaces.empty() ||
         state_->deferred_update;
}

Status Transaction::Begin(IsolationLevel isolation_level) {
  CHECK(!state_->is_active, "connection {} is in a transaction", state_->connection->GetId());
  RETURN_IF_ERROR(state_->AttachToPrimary());
  if (!state_->primary && state_->manager.GetRole() == NodeRole::kUnavailable) {
    return MakeRecoveringError();
  }
  state_->is_active = true;
  state_->isolation_level = isolation_level;
  return {};
}

Status Transaction::SetIsolationLevel(IsolationLevel isolation_level) {
  if (isolation_level != state_->isolation_level &&
      (state_->snapshot || HasWrites() || (state_->owner && !state_->owner->row_locks.empty()))) {
    return MakeError(StatusCode::kActiveSqlTransaction,
                     "SET TRANSACTION ISOLATION LEVEL must be called before any query");
  }
  state_->isolation_level = isolation_level;
  return {};
}

void Transaction::SetStatementOptions(const StatementOptions& options) {
  state_->statement_options = options;
}

Status Transaction::BeginStatement(const StatementOptions& options) {
  TransactionState& state = *state_;
  state.statement_options = options;
  RETURN_IF_ERROR(state.CheckUsable());
  RETURN_IF_ERROR(state.connection->TakeInterrupt());
  RETURN_IF_ERROR(state.ApplyDeferredUpdate());
  state.statement_write_count = state.write_set.GetWriteCount();
  state.statement_engine_read_count = 0;
  if (state.isolation_level != IsolationLevel::kReadCommitted) return state.EnsureSnapshot();
  state.snapshot.reset();
  return {};
}

void Transaction::EndStatement() {
  if (state_->isolation_level == IsolationLevel::kReadCommitted) state_->snapshot.reset();
  state_->statement_options.deadline = kNoDeadline;
}

void Transaction::Rollback() {
  if (state_->is_active) state_->EndTransaction();
}

Result<Savepoint> Transaction::CreateSavepoint() {
  RETURN_IF_ERROR(state_->ApplyDeferredUpdate());
  state_->has_savepoints = true;
  Savepoint savepoint{.write_count = state_->write_set.GetWriteCount(),
                      .dropped_keyspace_count = state_->dropped_keyspaces.size()};
  if (const LockOwner* owner = state_->owner.get()) {
    savepoint.row_lock_count = owner->compacted_lock_count + owner->row_locks.size();
    savepoint.table_lock_count = owner->table_locks.size();
  }
  return savepoint;
}

void Transaction::RollbackToSavepoint(const Savepoint& savepoint) {
  TransactionState& state = *state_;
  state.write_set.DiscardWrites(savepoint.write_count);
  state.dropped_keyspaces.resize(savepoint.dropped_keyspace_count);
  state.is_last_lock_undoable = false;
  if (!state.primary) return;
  state.primary->rows.ReleaseLocks(*state.owner, savepoint.row_lock_count);
  state.primary->tables.ReleaseLocks(*state.owner, savepoint.table_lock_count);
}

void Transaction::RaiseReplyBarrier() { state_->RaiseReplyBarrier(); }

bool Transaction::IsReplyBarrierPassed() {
  TransactionState& state = *state_;
  if (!state.primary) return true;
  ConfirmationQueue& confirmations = *state.primary->confirmations;
  if (std::exchange(state.barrier_needs_confirmation, false) &&
      !state.commit_service.HasLease(state.primary->epoch)) {
    state.barrier_round = confirmations.RequestRound();
  }
  if (state.barrier_round != 0) {
    if (!confirmations.IsConfirmed(state.barrier_round)) return false;
    state.barrier_round = 0;
  }
  return state.barrier_index <= state.primary->publications.GetPublishedIndex();
}

Status Transaction::WaitForReplyBarrier() {
  if (IsReplyBarrierPassed()) return {};
  return AwaitCallback([&](StatusCallback callback) { NotifyAtReplyBarrier(std::move(callback)); });
}

void Transaction::NotifyAtReplyBarrier(StatusCallback callback) {
  TransactionState& state = *state_;
  CHECK(state.primary, "connection {} has no reply barrier", state.connection->GetId());
  PublicationQueue& publications = state.primary->publications;
  if (!state.lane) state.lane = &publications.GetCurrentLane();
  if (IsReplyBarrierPassed() || state.barrier_round == 0) {
    publications.NotifyAtIndex(*state.lane, state.barrier_index, std::move(callback));
    return;
  }
  ConfirmationQueue& confirmations = *state.primary->confirmations;
  if (!state.confirmation_lane) state.confirmation_lane = &confirmations.GetCurrentLane();
  confirmations.NotifyAtRound(
      *state.confirmation_lane, state.barrier_round,
      [primary = state.primary, lane = state.lane, index = state.barrier_index,
       callback = std::move(callback)](Status status) mutable {
        if (!status.IsOk() || index <= primary->publications.GetPublishedIndex()) {
          return callback(std::move(status));
        }
        primary->publications.NotifyAtIndex(*lane, index, std::move(callback));
      });
}

void Transaction::Interrupt(Status error) { state_->connection->Interrupt(std::move(error)); }

void Transaction::ClearInterrupt() { std::ignore = state_->connection->TakeInterrupt(); }

Status Transaction::CheckInterrupts() { return state_->CheckInterrupts(); }

Status Transaction::Sleep(Duration duration) {
  const MonotonicTime now = GetSystemMonotonicTime();
  return state_->WaitUntil([] { return false; }, now + std::min(duration, kNoDeadline - now));
}

Status Transaction::WaitForIndex(LogIndex index) {
  TransactionState& state = *state_;
  const auto waiter = state.connections.AddIndexWaiter(index, *state.connection);
  const absl::Cleanup remove_waiter = [&] { state.connections.RemoveIndexWaiter(waiter); };
  return state.WaitUntil(
      [&] {
        const auto view = state.commit_service.GetReadView();
        return view && view->applied_index >= index;
      },
      kNoDeadline);
}

Result<uint64_t> Transaction::GenerateUniqueId() {
  constexpr int kCounterBitCount = 42;
  constexpr uint64_t kBlockSize = 16;
  TransactionState& state = *state_;
  RETURN_IF_ERROR(state.CheckWritable());
  if (state.next_unique_id == state.unique_id_end) {
    const uint64_t count = state.primary->unique_id_count.fetch_add(kBlockSize);
    const uint64_t epoch = ToInteger(state.primary->epoch);
    if (count >> kCounterBitCount != 0 || epoch >> (63 - kCounterBitCount) != 0) {
      return MakeError(StatusCode::kProgramLimitExceeded,
                       "row identifiers are exhausted: epoch={}, count={}", epoch, count);
    }
    state.next_unique_id = epoch << kCounterBitCount | count;
    state.unique_id_end = state.next_unique_id + kBlockSize;
  }
  return state.next_unique_id++;
}

}  // namespace tallydb
