#include "transaction/two_phase/prepare_memory.h"

#include <algorithm>

#include "transaction/locks/row_shard.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {
namespace {

constexpr size_t kLargePrepareSizeBytes = 64 << 10;

size_t EstimateKeySetSizeBytes(const KeySet& set) {
  constexpr size_t kEntryOverheadBytes = 64;
  size_t size_bytes = 0;
  for (const std::string& key : set.GetKeys()) size_bytes += kEntryOverheadBytes + key.size();
  for (const auto& [begin, end] : set.GetRanges())
    size_bytes += 2 * kEntryOverheadBytes + begin.size() + end.size();
  return size_bytes;
}

}  // namespace

size_t EstimatePrepareSizeBytes(const PrepareRecord& record, const LockOwner& owner,
                                size_t added_lock_count) {
  constexpr size_t kUsualRowSizeBytes = 64;
  constexpr size_t kRowLockSizeBytes =
      sizeof(RowLock) + sizeof(HeldRowLock) + sizeof(RowEntry) + kUsualRowSizeBytes;
  constexpr size_t kCompactLockSizeBytes = 20;
  size_t size_bytes =
      sizeof(record) + sizeof(owner) + record.mutation_list.size() + record.change_list.size() +
      (owner.row_locks.size() + added_lock_count) * kRowLockSizeBytes +
      owner.compacted_lock_count * kCompactLockSizeBytes +
      owner.reservations.size() *
          (kRowLockSizeBytes + sizeof(RowLock::SharedState) + sizeof(HeldReservation)) +
      owner.removals.GetRemovals().size() * (sizeof(RowRemoval) + kUsualRowSizeBytes);
  if (record.read_write_set) {
    // The validator has a copy.
    size_bytes += 2 * (EstimateKeySetSizeBytes(record.read_write_set->reads) +
                       EstimateKeySetSizeBytes(record.read_write_set->writes));
  }
  return size_bytes;
}

size_t& PrepareMemoryQuota::GetTotalBytes(size_t size_bytes) {
  return size_bytes >= kLargePrepareSizeBytes ? large_total_bytes_ : small_total_bytes_;
}

Status PrepareMemoryQuota::Reserve(size_t size_bytes, size_t limit_bytes) {
  const MutexLock lock(mutex_);
  const size_t large_limit_bytes = limit_bytes / 4 * 3;
  bool is_accepted =
      small_total_bytes_ + std::min(large_total_bytes_, large_limit_bytes) + size_bytes <=
      limit_bytes;
  if (size_bytes >= kLargePrepareSizeBytes) {
    is_accepted = large_total_bytes_ == 0 ||
                  (is_accepted && large_total_bytes_ + size_bytes <= large_limit_bytes);
  }
  if (!is_accepted) {
    return MakeError(StatusCode::kOutOfMemory,
                     "cannot prepare a transaction of {} bytes: open prepared transactions use {} "
                     "bytes and are limited to {}, the large ones to {}",
                     size_bytes, small_total_bytes_ + large_total_bytes_, limit_bytes,
                     large_limit_bytes)
        .WithHint("Decide open prepared transactions, or raise memory_budget_mb.");
  }
  GetTotalBytes(size_bytes) += size_bytes;
  return {};
}

void PrepareMemoryQuota::Add(size_t size_bytes) {
  const MutexLock lock(mutex_);
  GetTotalBytes(size_bytes) += size_bytes;
}

void PrepareMemoryQuota::Release(size_t size_bytes) {
  const MutexLock lock(mutex_);
  GetTotalBytes(size_bytes) -= size_bytes;
}

}  // namespace tallydb
