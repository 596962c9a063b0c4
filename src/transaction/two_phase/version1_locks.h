#pragma once

// Release 0.1.0 names two kinds of lock differently: it locks all roles at once, and its hashtext
// gives other advisory lock keys. A prepare record of GroupFormat::kVersion1 can stay open
// across the upgrade, so the locks here connect the two schemes. No object has their identifiers.

#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {

// A statement takes these only if PrimaryState::has_restored_version1_locks. They do not conflict
// with each other, but only with the locks of ListRestoredVersion1Locks.
inline constexpr HeldTableLock kHashedAdvisoryKeyLock = {3, TableLockMode::kRowShare};
inline constexpr HeldTableLock kRoleUseLock = {4, TableLockMode::kAccessShare};
inline constexpr HeldTableLock kRoleChangeLock = {4, TableLockMode::kRowShare};

// Returns the locks that the restored `record` holds in addition to those that it stores.
std::vector<HeldTableLock> ListRestoredVersion1Locks(const PrepareRecord& record);

}  // namespace tallydb
