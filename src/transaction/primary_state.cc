#include "transaction/primary_state.h"

#include <atomic>
#include <map>
#include <set>

#include "base/thread_start.h"
#include "transaction/engine_reads.h"
#include "transaction/locks/row_shard.h"
#include "transaction/transaction_manager.h"
#include "transaction/two_phase/version1_locks.h"
#include "transaction/writes/change_list.h"

namespace tallydb {
namespace {

// Stored rows of compact locks. All commits wait for their restoration, so threads share it.
class LockRowBatch {
 public:
  explicit LockRowBatch(RowTable& table) : table_(table) {}

  void AddRow(PreparedTransaction& transaction, std::string_view value) {
    transaction.owner->compacted_lock_count += value.size() / sizeof(uint64_t);
    rows_.emplace_back(&transaction, value);
    size_bytes_ += value.size();
    if (size_bytes_ >= kMaximumSizeBytes) RestoreLocks();
  }

  void RestoreLocks() {
    std::atomic<size_t> next_index = 0;
    RunOnThreads("lock-restore", std::min(rows_.size(), kMaximumThreadCount), [&] {
      std::vector<uint64_t> locks;
      for (size_t index = next_index++; index < rows_.size(); index = next_index++) {
        const auto& [transaction, value] = rows_[index];
        locks.clear();
        for (ByteReader reader(value); !reader.IsAtEnd();)
          locks.push_back(reader.ReadBigEndian<uint64_t>());
        table_.RestoreCompactLocks(*transaction->owner, locks, transaction->record.format);
      }
    });
    rows_.clear();
    size_bytes_ = 0;
  }

 private:
  static constexpr size_t kMaximumSizeBytes = 16 << 20;
  static constexpr size_t kMaximumThreadCount = 8;

  RowTable& table_;
  std::vector<std::pair<PreparedTransaction*, std::string>> rows_;
  size_t size_bytes_ = 0;
};

}  // namespace

Result<PrepareSlot> PreparedTransactions::AllocateSlot(size_t maximum_count) {
  const MutexLock lock(mutex_);
  if (slot_count_ - free_slots_.size() >= maximum_count) {
    return MakeError(StatusCode::kOutOfMemory,
                     "maximum number of prepared transactions ({}) reached", maximum_count);
  }
  if (free_slots_.empty()) return slot_count_++;
  const PrepareSlot slot = free_slots_.back();
  free_slots_.pop_back();
  return slot;
}

void PreparedTransactions::FreeSlot(PrepareSlot slot) {
  const MutexLock lock(mutex_);
  free_slots_.push_back(slot);
}

void PreparedTransactions::RestoreSlot(PrepareSlot slot) {
  const MutexLock lock(mutex_);
  while (slot_count_ < slot) free_slots_.push_back(slot_count_++);
  slot_count_ = slot + 1;
}

void PreparedTransactions::AddTransaction(std::unique_ptr<PreparedTransaction> transaction) {
  const std::string_view gid = transaction->record.info.gid;
  const MutexLock lock(mutex_);
  const bool is_new = transactions_.try_emplace(gid, std::move(transaction)).second;
  CHECK(is_new, "gid \"{}\" is prepared twice", gid);
}

PreparedTransaction* PreparedTransactions::FindTransaction(std::string_view gid) {
  const MutexLock lock(mutex_);
  const auto iterator = transactions_.find(gid);
  return iterator == transactions_.end() ? nullptr : iterator->second.get();
}

std::unique_ptr<PreparedTransaction> PreparedTransactions::RemoveTransaction(std::string_view gid) {
  const MutexLock lock(mutex_);
  auto transaction = std::move(transactions_.extract(gid).mapped());
  free_slots_.push_back(transaction->slot);
  return transaction;
}

std::vector<std::unique_ptr<PreparedTransaction>> PreparedTransactions::RemoveTransactions() {
  const MutexLock lock(mutex_);
  std::vector<std::unique_ptr<PreparedTransaction>> transactions;
  transactions.reserve(transactions_.size());
  for (auto& [gid, transaction] : transactions_) transactions.push_back(std::move(transaction));
  transactions_.clear();
  return transactions;
}

PrimaryState::PrimaryState(CommitService& commit_service, const Clock& clock, Epoch epoch,
                           LogIndex published_index, size_t row_cache_size_bytes)
    : commit_service(commit_service),
      epoch(epoch),
      publications(published_index),
      rows(publications, clock, row_cache_size_bytes),
      validator(publications, std::max<size_t>(row_cache_size_bytes / 4, 16 << 20)),
      last_sequenced_index(published_index) {}

PrimaryState::~PrimaryState() {
  for (const auto& transaction : prepared.RemoveTransactions())
    ReleaseAllLocks(*transaction->owner);
}

namespace {

// Release 0.4.0 can have prepared a new member of a publication without that lock.
bool NeedsPublicationBarrier(const PrepareRecord& record,
                             const TransactionManagerOptions& options) {
  if (record.format != GroupFormat::kVersion4 ||
      std::ranges::count(record.table_locks, kPublicationBarrierLockId, &HeldTableLock::table_id) >
          0)
    return false;
  for (ByteReader reader(record.mutation_list); const auto mutation = ReadMutation(reader);) {
    if (GetKeyspace(mutation->key) == kCatalogKeyspace && mutation->type == MutationType::kPut &&
        (!options.can_publish_unlocked_table ||
         options.can_publish_unlocked_table(mutation->value)))
      return true;
  }
  return false;
}

}  // namespace

Status PrimaryState::RestorePreparedTransactions(const ReadView& view,
                                                 const TransactionManagerOptions& options) {
  std::map<PrepareSlot, PreparedTransaction*> transactions_by_slot;
  const auto restore_transaction = [&](std::string_view key, std::string_view value) -> Status {
    auto transaction = std::make_unique<PreparedTransaction>();
    ASSIGN_OR_RETURN(transaction->slot, DecodePrepareSlot(key));
    ASSIGN_OR_RETURN(transaction->record, DecodePrepareRecord(value));
    PrepareRecord& record = transaction->record;
    // Owners with connection_id 0 are granted every request.
    transaction->owner = std::make_unique<LockOwner>(0);
    LockOwner& owner = *transaction->owner;
    owner.gid = record.info.gid;
    tables.AddOwner(owner);
    for (const HeldTableLock& lock : record.table_locks) tables.RestoreLock(owner, lock);
    if (NeedsPublicationBarrier(record, options))
      tables.RestoreLock(owner, {kPublicationBarrierLockId, TableLockMode::kShare});
    for (const HeldTableLock& lock : ListRestoredVersion1Locks(record)) {
      tables.RestoreLock(owner, lock);
      has_restored_version1_locks = true;
    }
    owner.has_unlocked_writes =
        record.large_write_id ||
        !std::ranges::all_of(record.table_locks, IsWeakMode, &HeldTableLock::mode);
    owner.removals = std::exchange(record.removals, {});
    std::set<std::string_view> written_keys;
    for (ByteReader reader(record.mutation_list); const auto mutation = ReadMutation(reader);) {
      written_keys.insert(mutation->key);
      if (GetKeyspace(mutation->key) != kCommitOutcomeKeyspace) continue;
      transaction->assigned_id =
          ByteReader(mutation->key.substr(kKeyspacePrefixSizeBytes)).ReadBigEndian<uint64_t>();
      transaction_ids.MarkOpen(*transaction->assigned_id);
    }
    // Version 1 does not say which rows were moved or replaced.
    const bool lacks_removals = record.format < GroupFormat::kVersion2;
    if (lacks_removals && record.lock_row_count > 0) {
      owner.removals.Add(RowRemoval::Kind::kUnknown, MakeKey(kEveryKeyspace));
    }
    for (const ExportedRowLock& lock : std::exchange(record.row_locks, {})) {
      if (record.lock_row_count > 0 && IsAdvisoryKey(lock.key)) {
        rows.RestoreCompactAdvisoryLock(owner, lock);
        continue;
      }
      RowLockAttempt attempt;
      attempt.owner = &owner;
      attempt.key = lock.key;
      attempt.mode = ToModeSet(lock.mode);
      attempt.is_write = written_keys.erase(lock.key) > 0;
      if (lacks_removals && attempt.is_write && lock.mode == RowLockMode::kUpdate) {
        owner.removals.Add(RowRemoval::Kind::kUnknown, lock.key);
      }
      CHECK(rows.Acquire(attempt) == RowTable::Outcome::kGranted, "gid={}", owner.gid);
    }
    const size_t reserved_row_count = record.reservations.size();
    const bool has_reduced_limit = record.format >= GroupFormat::kVersion5 &&
                                   reserved_row_count > kUnreducedReservationCount &&
                                   ListsReservations(record.change_list);
    for (auto& [row_key, reservation] : std::exchange(record.reservations, {})) {
      rows.RestoreReservation(owner, std::move(row_key), std::move(reservation), reserved_row_count,
                              has_reduced_limit);
    }
    transaction->is_restored = true;
    if (record.read_write_set) validator.RestorePrepare(*record.read_write_set);
    prepared.RestoreSlot(transaction->slot);
    transactions_by_slot[transaction->slot] = transaction.get();
    prepared.AddTransaction(std::move(transaction));
    return {};
  };
  RETURN_IF_ERROR(VisitKeyspace(*view.snapshot, kPreparedKeyspace, restore_transaction));

  std::string orphan_deletions;
  LockRowBatch lock_rows(rows);
  const auto restore_lock_row = [&](std::string_view key, std::string_view value) -> Status {
    ASSIGN_OR_RETURN(const PrepareSlot slot, DecodePrepareSlot(key));
    const auto transaction = transactions_by_slot.find(slot);
    if (transaction == transactions_by_slot.end() ||
        key >= MakeLockRowKey(slot, transaction->second->record.lock_row_count)) {
      AppendMutation(orphan_deletions, {MutationType::kDelete, key});
      return {};
    }
    lock_rows.AddRow(*transaction->second, value);
    return {};
  };
  RETURN_IF_ERROR(VisitKeyspace(*view.snapshot, kPreparedLocksKeyspace, restore_lock_row));
  lock_rows.RestoreLocks();
  for (const auto& [slot, transaction] : transactions_by_slot) {
    transaction->memory_size_bytes =
        EstimatePrepareSizeBytes(transaction->record, *transaction->owner);
    prepare_memory.Add(transaction->memory_size_bytes);
  }
  has_restored_prepares = true;
  // If this is refused, the rows stay unreferenced until the next promotion.
  if (!orphan_deletions.empty()) std::ignore = Sequence({.mutation_list = orphan_deletions});
  return {};
}

Result<LogIndex> PrimaryState::Sequence(const TransactionRecord& record,
                                        RemovalList* row_removals) {
  ASSIGN_OR_RETURN(const LogIndex index, pending_records.Sequence(epoch, record, row_removals));
  RaiseAtomicIndex(last_sequenced_index, index);
  if (write_watches.IsActive()) [[unlikely]] {
    write_watches.RecordMutations(record.mutation_list);
  }
  return index;
}

Status PrimaryState::WaitForPublication(LogIndex index) {
  if (index <= publications.GetPublishedIndex()) return {};
  return AwaitCallback([&](StatusCallback callback) {
    publications.NotifyAtIndex(publications.GetCurrentShard(), index, std::move(callback));
  });
}

Result<uint64_t> PrimaryState::AllocateUniqueIds(uint64_t count) {
  constexpr int kCounterBitCount = 42;
  const uint64_t counter = unique_id_count.fetch_add(count);
  if ((counter + count) >> kCounterBitCount != 0 ||
      ToInteger(epoch) >> (63 - kCounterBitCount) != 0) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "row identifiers are exhausted: epoch={}, count={}", epoch, counter);
  }
  return ToInteger(epoch) << kCounterBitCount | counter;
}

Status PrimaryState::ConfirmEpoch() {
  return AwaitCallback(
      [&](StatusCallback callback) { commit_service.ConfirmEpoch(epoch, std::move(callback)); });
}

Result<std::shared_ptr<const ReadView>> PrimaryState::GetReadView() const {
  std::shared_ptr<const ReadView> view = commit_service.GetReadView();
  // A view of a later epoch can precede the report of the step-down, and contradicts the row cache.
  if (!view || view->applied_epoch > epoch || publications.IsStopped()) return MakeStepDownError();
  RecordViewIndex(view->applied_index);
  return view;
}

void PrimaryState::ReleaseAllLocks(LockOwner& owner) {
  owner.transitions.BeginRelease();
  rows.ReleaseReservations(owner, 0);
  rows.ReleaseLocks(owner, 0);
  rows.ReleaseCompactLocks(owner, std::nullopt);
  owner.transitions.EndRelease();
  tables.ReleaseLocks(owner, 0);
  owner.removals.Truncate(0);
  owner.has_savepoint = owner.has_unlocked_writes = false;
}

Status AwaitCallback(absl::FunctionRef<void(StatusCallback)> start) {
  Waiter waiter;
  Status result;
  start([&](Status status) {
    result = std::move(status);
    waiter.Signal();
  });
  waiter.Wait();
  return result;
}

}  // namespace tallydb
