#include "transaction/keyspace_checks.h"

namespace tallydb {

Result<bool> KeyspaceChecks::RunCheckOnce(KeyspaceId keyspace, StatementWaiter& waiter,
                                          absl::FunctionRef<Result<bool>()> check) {
  constexpr Duration kResultPollInterval = std::chrono::milliseconds(20);
  while (true) {
    {
      const MutexLock lock(mutex_);
      const auto [entry, is_new] = results_.try_emplace(keyspace);
      if (is_new) break;
      if (entry->second) return *entry->second;
    }
    RETURN_IF_ERROR(waiter.Sleep(kResultPollInterval));
  }
  Result<bool> result = check();
  const MutexLock lock(mutex_);
  if (result.IsOk()) {
    results_[keyspace] = *result;
  } else {
    results_.erase(keyspace);
  }
  return result;
}

}  // namespace tallydb
