#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "base/mutex.h"
#include "transaction/statement_waiter.h"

namespace tallydb {

// The results of an expensive check that one epoch needs at most once per keyspace. Thread-safe.
class KeyspaceChecks {
 public:
  // Returns the result of the first `check` of `keyspace` that has not failed. Waits while another
  // connection runs one.
  Result<bool> RunCheckOnce(KeyspaceId keyspace, StatementWaiter& waiter,
                            absl::FunctionRef<Result<bool>()> check);

 private:
  Mutex mutex_;
  // A value is empty while the check runs.
  absl::flat_hash_map<KeyspaceId, std::optional<bool>> results_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tallydb
