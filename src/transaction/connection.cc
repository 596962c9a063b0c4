#include "transaction/connection.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/writes/commit_sequence.h"

namespace tallydb {

TransactionConnection::TransactionConnection(TransactionManager& manager,
                                             ConnectionId connection_id)
    : manager_(manager),
      node_(manager.GetNodeContext()),
      shared_(std::make_shared<SharedConnection>(connection_id)),
      memory_account_(node_.options.memory_governor),
      statement_admission_(node_.options.memory_governor, shared_->GetWaiter()) {
  node_.connections.AddConnection(shared_);
}

TransactionConnection::~TransactionConnection() {
  EndTransaction();
  locks_.reset();
  node_.connections.RemoveConnection(*shared_);
}

Status TransactionConnection::AttachToPrimary() {
  if (!primary_ && manager_.GetRole() == NodeRole::kPrimary) {
    primary_ = manager_.GetPrimaryState();
    if (!primary_) return {};
    CHECK(primary_->has_restored_prepares, "epoch {} serves before its prepared locks are in force",
          primary_->epoch);
    reply_barrier_.AttachToPrimary(primary_);
    locks_ = std::make_unique<ConnectionLocks>(node_, *primary_, shared_, reply_barrier_);
  }
  return CheckUsable();
}

bool TransactionConnection::TryAttachToPrimary() {
  // The next BeginTransaction reports a step-down.
  if (!primary_ && !transaction_) std::ignore = AttachToPrimary();
  return IsOnPrimary();
}

Epoch TransactionConnection::GetEpoch() const { return primary_ ? primary_->epoch : Epoch{}; }

Status TransactionConnection::CheckUsable() const {
  return primary_ && primary_->publications.IsStopped() ? MakeStepDownError() : Status();
}

Status TransactionConnection::CheckWritable() const {
  if (primary_) return CheckUsable();
  return MakeError(StatusCode::kReadOnlySqlTransaction, "cannot write or lock rows on a replica");
}

Status TransactionConnection::BeginTransaction(IsolationLevel isolation_level) {
  CHECK(!transaction_, "connection {} is in a transaction", shared_->GetId());
  RETURN_IF_ERROR(AttachToPrimary());
  if (!primary_ && manager_.GetRole() == NodeRole::kUnavailable) return MakeRecoveringError();
  if (locks_)
    locks_->GetOwner().start_time.store(node_.clock.GetMonotonicTime(), std::memory_order_relaxed);
  ++transaction_count_;
  buffers_ = node_.buffer_pool.TakeBuffers();
  if (!buffers_)
    buffers_ = std::make_unique<TransactionBuffers>(node_.options, manager_.GetWorkMemoryBudget());
  transaction_.emplace(*this, *buffers_, isolation_level);
  return {};
}

void TransactionConnection::EndTransaction() {
  if (!transaction_) return;
  transaction_.reset();
  node_.buffer_pool.AddBuffers(std::move(buffers_));
}

Transaction& TransactionConnection::GetTransaction() {
  CHECK(transaction_, "connection {} is not in a transaction", shared_->GetId());
  return *transaction_;
}

Status TransactionConnection::Commit(const StatementOptions& options,
                                     const std::function<void()>* sequenced_callback) {
  if (!transaction_) return {};
  const absl::Cleanup end_transaction = [&] { EndTransaction(); };
  RETURN_IF_ERROR(CheckUsable());
  return transaction_->HasWrites() ? CommitWrites(*transaction_, options, sequenced_callback)
                                   : Status();
}

void TransactionConnection::RecordDuplicateKey() {
  // The key is published, or it is a dependency. After a step-down, no statement can ask.
  const Result<LogIndex> published_index = GetPublishedIndex();
  if (published_index.IsOk())
    duplicate_key_index_ = std::max(*published_index, reply_barrier_.GetDependencyIndex());
}

Duration TransactionConnection::MeasureCommitInterval() {
  const MonotonicTime now = node_.clock.GetMonotonicTime();
  return now - std::exchange(last_commit_time_, now).value_or(now);
}

void TransactionConnection::RecordOwnEntry(LogIndex index) {
  reply_barrier_.RecordOwnEntry(index);
  last_commit_index_ = index;
}

Result<std::shared_ptr<const ReadView>> TransactionConnection::GetPublishedView() const {
  if (primary_) return primary_->GetReadView();
  if (auto view = node_.commit_service.GetReadView()) return view;
  return MakeRecoveringError();
}

Result<std::shared_ptr<const ReadView>> TransactionConnection::WaitForDependencies() {
  const LogIndex dependency_index = reply_barrier_.GetDependencyIndex();
  if (primary_ && dependency_index > primary_->publications.GetPublishedIndex()) {
    if (locks_->HoldsContendedLock()) node_.commit_service.ExpediteEntry(dependency_index);
    RETURN_IF_ERROR(primary_->WaitForPublication(dependency_index));
  }
  ASSIGN_OR_RETURN(auto view, GetPublishedView());
  CHECK(view->applied_index >= dependency_index, "snapshot at {} lacks the dependency {}",
        view->applied_index, dependency_index);
  if (primary_) observed_catalog_version_ = view->catalog_index;
  return view;
}

std::shared_ptr<const SequencedPrefix> TransactionConnection::TryTakePrefix() {
  if (!primary_ ||
      reply_barrier_.GetDependencyIndex() <= primary_->publications.GetPublishedIndex())
    return nullptr;
  auto prefix = primary_->pending_records.TryTakePrefix();
  if (!prefix) return nullptr;
  primary_->RecordViewIndex(prefix->GetView()->applied_index);
  last_prefix_index_ = prefix->GetLastIndex();
  observed_catalog_version_ = prefix->GetView()->catalog_index;
  CHECK(last_prefix_index_ >= reply_barrier_.GetDependencyIndex(),
        "the prefix up to {} lacks the dependency {}", last_prefix_index_,
        reply_barrier_.GetDependencyIndex());
  reply_barrier_.AddDependency(last_prefix_index_);
  return prefix;
}

Result<LogIndex> TransactionConnection::GetPublishedIndex() const {
  ASSIGN_OR_RETURN(const auto view, GetPublishedView());
  return view->applied_index;
}

void TransactionConnection::RegisterRandomUuid(
    std::span<char, GeneratedUuids::kUuidSizeBytes> uuid) {
  if (IsOnPrimary() && IsInTransaction())
    generated_uuids_.Add(uuid, transaction_count_, primary_->publications.GetPublishedIndex());
}

LogIndex TransactionConnection::GetLatestCatalogVersion() const {
  // A view is available before the node's version follows it.
  return std::max(node_.catalog_version.load(), observed_catalog_version_);
}

GroupFormat TransactionConnection::GetGroupFormat() const {
  return node_.commit_service.GetGroupFormat();
}

void TransactionConnection::Interrupt(Status error) { shared_->Interrupt(std::move(error)); }

void TransactionConnection::ClearInterrupt() { std::ignore = shared_->TakeInterrupt(); }

bool TransactionConnection::HoldsAnyLock() const { return locks_ && locks_->HoldsAnyLock(); }

bool TransactionConnection::HoldsContendedLock() const {
  return locks_ && locks_->HoldsContendedLock();
}

bool TransactionConnection::ReleaseSessionAdvisoryLock(std::string_view name, bool is_shared) {
  return locks_ && locks_->ReleaseSessionAdvisoryLock(name, is_shared);
}

void TransactionConnection::ReleaseSessionAdvisoryLocks() {
  if (locks_) locks_->ReleaseSessionAdvisoryLocks();
}

Result<uint64_t> TransactionConnection::GenerateUniqueId() {
  constexpr uint64_t kBlockSize = 16;
  RETURN_IF_ERROR(CheckWritable());
  if (next_unique_id_ == unique_id_end_) {
    ASSIGN_OR_RETURN(next_unique_id_, primary_->AllocateUniqueIds(kBlockSize));
    unique_id_end_ = next_unique_id_ + kBlockSize;
  }
  return next_unique_id_++;
}

void TransactionConnection::ListHotMemory(PrefetchList& list) const {
  list.AddObject(shared_.get());
  if (!locks_) return;
  list.AddObject(locks_.get());
  const LockOwner& owner = locks_->GetOwner();
  list.AddObject(&owner);
  list.AddBuffer(owner.row_locks);
  list.AddBuffer(owner.reservations);
}

}  // namespace tallydb
