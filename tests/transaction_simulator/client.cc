#include "client.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/fiber.h"
#include "statement_runner.h"
#include "transaction/primary_state.h"
#include "transaction/two_phase/transaction_ids.h"
#include "transaction/two_phase/two_phase.h"

namespace tallydb::transaction_simulator {
namespace {

using std::chrono::milliseconds;
using Mode = ModelLock::Mode;

constexpr int kTransactionCount = 40;
constexpr uint32_t kTableId = 1;
constexpr Duration kRoundTripTime = std::chrono::microseconds(300);

template <typename Element>
Element DrawElement(SeededRandom& random, std::initializer_list<Element> elements) {
  return elements.begin()[random.DrawBelow(elements.size())];
}

bool IsConnectionLost(const Status& status) {
  return FormatSqlState(status.GetCode()).starts_with("08");
}

}  // namespace

Workload::Workload(SeededRandom& random)
    : row_count(DrawElement<size_t>(random, {1, 2, 3, kMaximumRowCount})),
      is_serializable(random.DrawPercent(15)),
      increment_percent(DrawElement(random, {20, 60, 90})),
      escrow_percent(DrawElement(random, {0, 80, 100, 100})),
      prepare_percent(DrawElement(random, {0, 10, 50})),
      nested_percent(DrawElement(random, {10, 10, 60})),
      idle_percent(DrawElement(random, {0, 0, 40})),
      lock_timeout(milliseconds(DrawElement(random, {0, 0, 5, 300}))),
      shares_confirmations(random.DrawPercent(50)) {}

Client::Client(SimulationContext& context, Model& model, const Workload& workload,
               Managers& managers, SimulatedLoop& reply_loop, ConnectionId id)
    : context_(context),
      model_(model),
      workload_(workload),
      managers_(managers),
      reply_loop_(reply_loop),
      id_(id),
      loop_(context) {
  loop_.Post([this] { StartFiber([this] { Run(); }); });
}

void Client::Interrupt() {
  if (connection_) connection_->Interrupt(MakeError(StatusCode::kQueryCanceled, "canceled"));
}

void Client::Pause(Duration typical_delay) { SleepFor(DrawDelay(random_, typical_delay)); }

Status Client::WaitForReplyBarrier() {
  ReplyBarrier& barrier = connection_->GetReplyBarrier();
  barrier.SetPrefersEntryConfirmation(random_.DrawPercent(30));
  if (!workload_.shares_confirmations || !connection_->IsOnPrimary()) return barrier.Wait();
  return AwaitCallback([&](StatusCallback callback) {
    reply_loop_.Post([&barrier, callback = std::move(callback)]() mutable {
      barrier.Notify(std::move(callback));
    });
  });
}

void Client::Run() {
  for (int count = 0; count < kTransactionCount; ++count) {
    if (!connection_ || !connection_->IsOnPrimary() || random_.DrawPercent(10))
      Connect(/*requires_primary=*/random_.DrawPercent(80));
    // An idle connection can send its next request to a primary that was deposed meanwhile.
    if (random_.DrawPercent(workload_.idle_percent)) Pause(kStepDownDelay);
    RunTransaction();
  }
  connection_.reset();
  is_finished_ = true;
}

void Client::Connect(bool requires_primary) {
  do {
    connection_.reset();
    Pause(milliseconds(1));
    connection_ = std::make_unique<TransactionConnection>(
        *managers_[random_.DrawBelow(managers_.size())], id_);
  } while (requires_primary && !connection_->TryAttachToPrimary());
}

void Client::RunTransaction() {
  transaction_ = &model_.AddTransaction();
  savepoints_.clear();
  if (random_.DrawPercent(10)) transaction_->isolation_level = IsolationLevel::kRepeatableRead;
  if (workload_.is_serializable) transaction_->isolation_level = IsolationLevel::kSerializable;
  Status status = connection_->BeginTransaction(transaction_->isolation_level);
  transaction_->epoch = connection_->GetEpoch();
  spdlog::debug("T{} begins: client {}, epoch {}, level {}", transaction_->number, id_,
                transaction_->epoch, ToInteger(transaction_->isolation_level));
  for (uint64_t step = 0, step_count = 1 + random_.DrawBelow(7); step < step_count && status.IsOk();
       ++step) {
    Pause(kRoundTripTime);
    if (step == 0 || transaction_->isolation_level == IsolationLevel::kReadCommitted) {
      required_index_ = connection_->IsOnPrimary() ? model_.GetAcknowledgedIndex() : LogIndex{};
    }
    status = RunStep();
    if (status.IsOk() || IsConnectionLost(status)) continue;
    spdlog::debug("T{} fails: {}", transaction_->number, status.ToString());
    CHECK(!FormatSqlState(status.GetCode()).starts_with("XX"), "{}", status.ToString());
    if (savepoints_.empty()) break;
    RollBackToSavepoint();
    status = {};
  }
  Pause(kRoundTripTime);
  if (status.IsOk() && connection_->IsOnPrimary() && random_.DrawPercent(85)) {
    status = WriteMarker();
    if (status.IsOk())
      status = random_.DrawPercent(workload_.prepare_percent) ? PrepareAndDecide() : Commit();
  }
  spdlog::debug("T{} ends: {}", transaction_->number, status.ToString());
  transaction_->locks.clear();
  connection_->Rollback();
  if (IsConnectionLost(status)) connection_.reset();
}

Status Client::RunStep() {
  if (random_.DrawPercent(10)) {
    ASSIGN_OR_RETURN(const Savepoint savepoint, connection_->GetTransaction().CreateSavepoint());
    savepoints_.push_back({savepoint, transaction_->operations.size(), transaction_->locks.size()});
  } else if (!savepoints_.empty() && random_.DrawPercent(40)) {
    savepoints_.resize(1 + random_.DrawBelow(savepoints_.size()));
    RollBackToSavepoint();
    return {};
  }
  // A request can name only an id that was assigned before it, and Begin can wait.
  ModelTransaction* const lookup_target =
      random_.DrawPercent(5) ? DrawTransactionWithId() : nullptr;
  connection_->GetReplyBarrier().BeginRequest();
  const absl::Cleanup end_request = [this] { connection_->GetReplyBarrier().EndRequest(); };
  StatementScope statement(*connection_);
  RETURN_IF_ERROR(statement.Begin({.lock_timeout = workload_.lock_timeout}));
  if (lookup_target) return LookUpOutcome(statement, *lookup_target);
  if (!connection_->IsOnPrimary() || random_.DrawPercent(4)) return RunScan(statement);
  if (random_.DrawPercent(3)) return RunLockStatement(statement);
  if (!random_.DrawPercent(5)) return RunRowStatement(statement);
  ASSIGN_OR_RETURN(const uint64_t transaction_id, AssignTransactionId(statement));
  RETURN_IF_ERROR(WaitForReplyBarrier());
  transaction_->assigned_id = transaction_id;
  return {};
}

void Client::RollBackToSavepoint() {
  const ModelSavepoint& target = savepoints_.back();
  spdlog::debug("T{} rolls back to {} operations", transaction_->number, target.operation_count);
  transaction_->operations.resize(target.operation_count);
  transaction_->locks.resize(target.lock_count);
  connection_->GetTransaction().RollbackToSavepoint(target.savepoint);
  context_.AddCount(Counter::kSavepointRollbacks);
}

bool Client::HoldsLock(size_t resource, Mode mode) const {
  return std::ranges::any_of(transaction_->locks, [&](const ModelLock& lock) {
    return lock.resource == resource && lock.mode == mode;
  });
}

Operation Client::DrawOperation() {
  using Kind = Operation::Kind;
  Operation operation{.kind = Kind::kIncrement,
                      .row_index = random_.DrawBelow(workload_.row_count),
                      .delta = static_cast<int>(random_.DrawBelow(19)) - 9};
  if (random_.DrawPercent(workload_.increment_percent)) {
    if (random_.DrawPercent(30))
      operation.minimum_balance = static_cast<int>(random_.DrawBelow(20));
    const int flag = static_cast<int>(random_.DrawBelow(2));
    if (random_.DrawPercent(20))
      (random_.DrawPercent(50) ? operation.tested_flag : operation.assigned_flag) = flag;
    return operation;
  }
  operation.kind = DrawElement(
      random_, {Kind::kUpdate, Kind::kUpdate, Kind::kInsert, Kind::kInsert, Kind::kLockedRead,
                Kind::kLockedRead, Kind::kRead, Kind::kRead, Kind::kRead});
  if (random_.DrawPercent(4)) operation.kind = Kind::kDelete;
  if (operation.kind == Kind::kDelete) operation.lock_mode = RowLockMode::kUpdate;
  if (operation.kind == Kind::kLockedRead)
    operation.lock_mode = static_cast<RowLockMode>(random_.DrawBelow(4));
  return operation;
}

Status Client::RunRowStatement(StatementScope& statement) {
  Operation operation = DrawOperation();
  const bool is_write = operation.kind < Operation::Kind::kLockedRead;
  if (is_write) {
    RETURN_IF_ERROR(statement.LockTable(kTableId, TableLockMode::kRowExclusive));
    model_.AddLock(*transaction_, {ModelLock::kTable, Mode::kReservation});
  }
  if (operation.kind == Operation::Kind::kInsert &&
      transaction_->isolation_level != IsolationLevel::kReadCommitted) {
    // The model has no second, invisible row with one key, so the insertion follows a read.
    std::string value;
    ASSIGN_OR_RETURN(const bool is_present, statement.Get(MakeRowKey(operation.row_index), value));
    if (is_present) return {};
  }
  StatementScope nested_statement(*connection_);
  const bool is_nested = random_.DrawPercent(workload_.nested_percent);
  if (is_nested)
    RETURN_IF_ERROR(nested_statement.BeginNested(statement, NestedSnapshot::kNewSnapshot));
  ASSIGN_OR_RETURN(const auto lock_mode,
                   RunOperation(is_nested ? nested_statement : statement, operation,
                                random_.DrawPercent(workload_.escrow_percent)));
  nested_statement.EndSuccessfulWrite();
  spdlog::debug("T{}: {}", transaction_->number, operation.ToString());
  if (lock_mode) model_.AddLock(*transaction_, {operation.row_index, *lock_mode});
  operation.is_valid_until_commit = lock_mode.has_value();
  IndexRange read_range;
  if (operation.kind == Operation::Kind::kRead && statement.GetReader().FindSnapshot())
    read_range = GetSnapshotRange(statement, is_nested);

  // The scope itself must deny the exemption to a write that has changed nothing.
  if (is_write) statement.EndSuccessfulWrite();
  if (is_write && operation.effect != Effect::kWritten) context_.AddCount(Counter::kRefusedWrites);
  if (operation.effect != Effect::kWritten || is_nested)
    return CheckFinalReplies({&operation, 1}, read_range);
  transaction_->operations.push_back(operation);
  return WaitForReplyBarrier();
}

Client::IndexRange Client::GetSnapshotRange(const StatementScope& statement, bool is_nested) const {
  const LogIndex view_index = statement.GetReader().FindSnapshot()->applied_index;
  // A nested statement can read a sequenced prefix, which ends within its last entry.
  const LogIndex prefix_index = connection_->GetLastPrefixIndex();
  if (is_nested && transaction_->isolation_level == IsolationLevel::kReadCommitted &&
      prefix_index > view_index) {
    return {prefix_index - 1, prefix_index};
  }
  return {view_index, view_index};
}

Status Client::RunScan(StatementScope& statement) {
  StatementScope nested_statement(*connection_);
  const bool is_nested = random_.DrawPercent(workload_.nested_percent);
  if (is_nested)
    RETURN_IF_ERROR(nested_statement.BeginNested(statement, NestedSnapshot::kNewSnapshot));
  ASSIGN_OR_RETURN(auto reads, ScanRows(is_nested ? nested_statement : statement,
                                        static_cast<ScanDirection>(random_.DrawBelow(2))));
  nested_statement.End();
  return CheckFinalReplies(reads, GetSnapshotRange(statement, is_nested));
}

// A committed state in `read_range` must explain each of `operations`.
Status Client::CheckFinalReplies(std::span<Operation> operations, IndexRange read_range) {
  RETURN_IF_ERROR(WaitForReplyBarrier());
  const bool are_reads_protected =
      workload_.is_serializable ||
      (transaction_->isolation_level == IsolationLevel::kReadCommitted &&
       HoldsLock(ModelLock::kTable, Mode::kShare));
  for (Operation& operation : operations) {
    model_.CheckReply(*transaction_, operation, std::max(required_index_, read_range.first),
                      read_range.last);
    operation.is_valid_until_commit |= are_reads_protected;
    transaction_->operations.push_back(operation);
    context_.AddCount(Counter::kCheckedReplies);
  }
  return {};
}

Status Client::RunLockStatement(StatementScope& statement) {
  if (random_.DrawPercent(30)) {
    RETURN_IF_ERROR(statement.LockTable(kTableId, TableLockMode::kShare));
    model_.AddLock(*transaction_, {ModelLock::kTable, Mode::kShare});
    return RunScan(statement);
  }
  const bool is_shared = random_.DrawPercent(60);
  ASSIGN_OR_RETURN(const bool is_granted,
                   statement.AcquireAdvisoryLock(
                       "name", is_shared, /*is_session_level=*/false,
                       DrawElement(random_, {WaitPolicy::kWait, WaitPolicy::kNoWait})));
  if (is_granted)
    model_.AddLock(*transaction_, {ModelLock::kAdvisory, is_shared ? Mode::kShare : Mode::kUpdate});
  return WaitForReplyBarrier();
}

ModelTransaction* Client::DrawTransactionWithId() {
  auto& transactions = model_.GetTransactions();
  const auto other = std::find_if(transactions.rbegin(), transactions.rend(),
                                  [&](const ModelTransaction& candidate) {
                                    return candidate.assigned_id && random_.DrawPercent(50);
                                  });
  return other == transactions.rend() ? nullptr : &*other;
}

Status Client::LookUpOutcome(StatementScope& statement, ModelTransaction& target) {
  ASSIGN_OR_RETURN(const TransactionOutcome outcome,
                   FindTransactionOutcome(statement, *target.assigned_id));
  RETURN_IF_ERROR(WaitForReplyBarrier());
  CHECK(outcome != TransactionOutcome::kUnknown, "the id of T{} is unknown in epoch {}",
        target.number, connection_->GetEpoch());
  if (outcome == TransactionOutcome::kInProgress) return {};
  context_.AddCount(Counter::kResolvedOutcomes);
  if (outcome == TransactionOutcome::kCommitted) {
    CHECK(target.commit_index != LogIndex{}, "T{} is wrongly reported as committed", target.number);
    // A replica can publish an entry before the primary does.
    if (connection_->IsOnPrimary()) model_.AcknowledgeCommit(target);
  } else {
    CHECK(target.commit_index == LogIndex{}, "committed T{} is reported as aborted", target.number);
    target.is_reported_as_aborted = true;
  }
  return {};
}

Status Client::WriteMarker() {
  StatementScope statement(*connection_);
  RETURN_IF_ERROR(statement.Begin({}));
  // A long value makes the write set spill, and commit in chunks.
  RETURN_IF_ERROR(
      statement.Put(MakeKey(kMarkerKeyspace, std::to_string(transaction_->number)),
                    std::string(random_.DrawPercent(5) ? kLargeValueSizeBytes : 0, 'x')));
  statement.EndSuccessfulWrite();
  return {};
}

Status Client::Commit() {
  transaction_->locks.clear();
  transaction_->may_commit = true;
  Status status = connection_->Commit();
  if (status.IsOk()) {
    RETURN_IF_ERROR(WaitForReplyBarrier());
    model_.AcknowledgeCommit(*transaction_);
    context_.AddCount(Counter::kCommits);
  } else if (status.GetCode() != StatusCode::kTransactionResolutionUnknown) {
    transaction_->may_commit = false;
    const StatusCode code = status.GetCode();
    CHECK(transaction_->commit_index == LogIndex{} &&
              (IsConnectionLost(status) || code == StatusCode::kDiskFull ||
               code == StatusCode::kQueryCanceled ||
               (code == StatusCode::kSerializationFailure && workload_.is_serializable)),
          "the commit of T{} fails: {}", transaction_->number, status.ToString());
  }
  return status;
}

Status Client::PrepareAndDecide() {
  const std::string gid = std::to_string(transaction_->number);
  // A failed prepare releases its locks before it returns.
  const std::vector<ModelLock> locks = std::exchange(transaction_->locks, {});
  transaction_->is_prepared = PrepareTransaction(*connection_, {gid, "user", "database"}).IsOk();
  spdlog::debug("T{} is_prepared={}", transaction_->number, transaction_->is_prepared);
  if (transaction_->is_prepared) {
    for (const ModelLock& lock : locks) model_.AddLock(*transaction_, lock);
  }
  Pause(random_.DrawPercent(0.3) ? milliseconds(8000) : milliseconds(3));

  transaction_->locks.clear();
  transaction_->may_commit = transaction_->is_prepared && random_.DrawPercent(70);
  const DecisionRequest request{
      gid, transaction_->may_commit ? Decision::kCommit : Decision::kRollback, "user"};
  while (true) {
    const Status status = DecidePreparedTransaction(*connection_, request).GetStatus();
    if (status.IsOk()) break;
    CHECK(IsConnectionLost(status), "the decision of T{} fails: {}", transaction_->number,
          status.ToString());
    Connect(/*requires_primary=*/true);
  }
  if (!transaction_->may_commit) return {};
  model_.AcknowledgeCommit(*transaction_);
  if (connection_->GetEpoch() != transaction_->epoch)
    context_.AddCount(Counter::kDecisionsAfterFailover);
  return {};
}

}  // namespace tallydb::transaction_simulator
