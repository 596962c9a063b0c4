#include "transaction/key_prefetcher.h"

#include <algorithm>

#include "transaction/engine_reads.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/primary_state.h"
#include "transaction/statement_scope.h"

namespace tallydb {
namespace {

// Each disk read permits this many prefetches, so they continue while a 16th of them need the disk.
constexpr int kPrefetchCountPerDiskRead = 16;
constexpr int kMaximumRemainingPrefetchCount = 1000;
// A transaction with more locks would spend much time on prefetches that it does not need.
constexpr size_t kMaximumPrefetchingLockCount = 16;

std::string_view RemoveKeyspacePrefix(std::string_view key) {
  return key.substr(kKeyspacePrefixSizeBytes);
}

}  // namespace

void KeyPrefetcher::PrefetchKeys(StatementScope& statement) {
  std::vector<PrefetchedRow> rows = std::exchange(rows_, {});
  if (rows.size() < 2) return;
  TransactionConnection& connection = statement.GetConnection();
  const auto view = connection.GetPublishedView();
  if (!view.IsOk() || !connection.IsOnPrimary()) return;
  std::vector<PrefetchedRow*> uncached_rows;
  for (PrefetchedRow& row : rows) {
    const Result<bool> is_own_row = statement.IsWrittenSince(row.key, 0);
    if (is_own_row.IsOk() && !*is_own_row && !connection.IsKeyUnwritten(row.key, LogIndex{}) &&
        connection.GetPrimary().rows.ReadAtIndex(row.key, (*view)->applied_index, row.value) ==
            RowPresence::kUnknown) {
      uncached_rows.push_back(&row);
    }
  }
  if (uncached_rows.size() < 2) return;
  ReadRowsInParallel(*(*view)->snapshot, uncached_rows);
  for (const PrefetchedRow* row : uncached_rows) {
    if (row->has_read_disk) RecordLookup(/*has_read_disk=*/true);
  }
}

void DependentKeyPrefetcher::Dependency::RecordDiskRead() {
  remaining_count =
      std::min(remaining_count + kPrefetchCountPerDiskRead, kMaximumRemainingPrefetchCount);
}

DependentKeyPrefetcher::Dependency* DependentKeyPrefetcher::FindDependency(
    KeyspaceId locked_keyspace, KeyspaceId inserted_keyspace) {
  for (Dependency& dependency : std::span(dependencies_).first(dependency_count_)) {
    if (dependency.locked_keyspace == locked_keyspace &&
        dependency.inserted_keyspace == inserted_keyspace)
      return &dependency;
  }
  return nullptr;
}

void DependentKeyPrefetcher::RecordDiskRead(TransactionConnection& connection,
                                            std::string_view inserted_key) {
  const LockOwner& owner = connection.GetLocks().GetOwner();
  RowTable& rows = connection.GetPrimary().rows;
  if (owner.GetRowLockCount() > kMaximumPrefetchingLockCount || !rows.HasWaiters(owner)) return;
  const KeyspaceId inserted_keyspace = GetKeyspace(inserted_key);
  for (const ExportedRowLock& lock : rows.ExportLocks(owner)) {
    const KeyspaceId locked_keyspace = GetKeyspace(lock.key);
    if (locked_keyspace < kFirstUserKeyspace || locked_keyspace == inserted_keyspace ||
        !RemoveKeyspacePrefix(inserted_key).starts_with(RemoveKeyspacePrefix(lock.key)))
      continue;
    Dependency* dependency = FindDependency(locked_keyspace, inserted_keyspace);
    if (dependency == nullptr) {
      // The oldest can belong to a dropped table.
      if (dependency_count_ == dependencies_.size()) {
        std::shift_left(dependencies_.begin(), dependencies_.end(), 1);
        --dependency_count_;
      }
      dependency = &dependencies_[dependency_count_++];
      *dependency = {locked_keyspace, inserted_keyspace, 0};
    }
    dependency->RecordDiskRead();
    return;
  }
}

void DependentKeyPrefetcher::PrefetchFilters(TransactionConnection& connection,
                                             std::string_view key) {
  const KeyspaceId keyspace = GetKeyspace(key);
  // Other fibers can change dependencies_ during a read.
  const auto dependencies = dependencies_;
  const auto candidates = std::span(dependencies).first(dependency_count_);
  if (std::ranges::count(candidates, keyspace, &Dependency::locked_keyspace) == 0) return;
  const uint64_t key_hash = HashRowKey(key);
  if (std::ranges::count(recent_key_hashes_, key_hash) > 0 ||
      connection.GetLocks().GetOwner().GetRowLockCount() > kMaximumPrefetchingLockCount ||
      connection.IsKeyUnwritten(key, LogIndex{}))
    return;
  std::shift_right(recent_key_hashes_.begin(), recent_key_hashes_.end(), 1);
  recent_key_hashes_.front() = key_hash;
  const auto view = connection.GetPublishedView();
  if (!view.IsOk()) return;
  for (const Dependency& candidate : candidates) {
    if (candidate.locked_keyspace != keyspace) continue;
    // A filter partition covers a range of some thousand keys.
    const std::string prefix = MakeKey(candidate.inserted_keyspace, RemoveKeyspacePrefix(key));
    const uint64_t initial_read_count = fiber_read_count;
    std::string unused_value;
    std::ignore = ReadEngineRow(*(*view)->snapshot, prefix, unused_value);
    Dependency* const dependency = FindDependency(keyspace, candidate.inserted_keyspace);
    if (dependency == nullptr) continue;
    if (fiber_read_count != initial_read_count) {
      dependency->RecordDiskRead();
    } else if (--dependency->remaining_count == 0) {
      *dependency = dependencies_[--dependency_count_];
    }
  }
}

}  // namespace tallydb
