#include "transaction/two_phase/version1_locks.h"

#include <algorithm>

#include "transaction/locks/connection_locks.h"

namespace tallydb {
namespace {

// Release 0.1.0 takes it in kAccessShare to use a role, in kShareUpdateExclusive to create or
// change one, and in kAccessExclusive to drop one.
constexpr uint32_t kVersion1RolesLockId = 2;

// A compact lock is only a hash, so it can be an advisory one.
bool CanHoldAdvisoryLock(const PrepareRecord& record) {
  const std::string prefix = MakeAdvisoryKey("");
  return record.lock_row_count > 0 ||
         std::ranges::any_of(record.row_locks, [&](const ExportedRowLock& lock) {
           return lock.key.starts_with(prefix);
         });
}

}  // namespace

std::vector<HeldTableLock> ListRestoredVersion1Locks(const PrepareRecord& record) {
  using enum TableLockMode;
  std::vector<HeldTableLock> locks;
  if (record.format != GroupFormat::kVersion1) return locks;
  if (CanHoldAdvisoryLock(record)) locks.push_back({kHashedAdvisoryKeyLock.table_id, kExclusive});
  for (const HeldTableLock& lock : record.table_locks) {
    if (lock.table_id != kVersion1RolesLockId || lock.mode == kAccessShare) continue;
    locks.push_back(
        {kRoleUseLock.table_id, lock.mode == kAccessExclusive ? kAccessExclusive : kExclusive});
  }
  return locks;
}

}  // namespace tallydb
