#pragma once

#include "transaction/connection.h"
#include "transaction/locks/connection_locks.h"

namespace tallydb {

// Serializes the prepare and the decisions of one gid. Held until their entry is published, so the
// next holder finds their effect in the engine.
class GidLock {
 public:
  explicit GidLock(TransactionConnection& connection)
      : connection_(connection), owner_(connection.GetShared()->GetId()) {}
  GidLock(const GidLock&) = delete;
  ~GidLock() { connection_.GetPrimary().rows.ReleaseLocks(owner_, 0); }

  Status Acquire(StatementWaiter& waiter, std::string_view gid) {
    const std::string key = MakeKey(kEngineMetadataKeyspace, "gid:").append(gid);
    RowLockAttempt attempt;
    attempt.key = key;
    attempt.mode = ToModeSet(RowLockMode::kUpdate);
    return connection_.GetLocks().AcquireRowLock(waiter, owner_, attempt).GetStatus();
  }

 private:
  TransactionConnection& connection_;
  LockOwner owner_;
};

}  // namespace tallydb
