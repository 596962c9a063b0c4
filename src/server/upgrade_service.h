#pragma once

#include <mutex>
#include <string>
#include <thread>

#include "commit/commit_node.h"
#include "sql/session/database.h"
#include "transaction/transaction_manager.h"

namespace tallydb {

// While this node is the primary, raises the group to kMinimumGroupFormat and migrates the catalog
// to the group's format. Its thread retries after each error, and ends when the catalog has
// kLatestGroupFormat.
class UpgradeService {
 public:
  // The arguments must outlive the service.
  UpgradeService(CommitNode& commit_node, const TransactionManager& transaction_manager,
                 sql::Database& database);

  // Returns the error of the last attempt, or an empty string. Thread-safe.
  std::string GetLastError() const;

 private:
  void RunAttempts(const std::stop_token& stop_token);
  Status UpgradeGroup(const std::stop_token& stop_token);

  CommitNode& commit_node_;
  const TransactionManager& transaction_manager_;
  sql::Database& database_;
  mutable std::mutex mutex_;
  std::string last_error_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace tallydb
