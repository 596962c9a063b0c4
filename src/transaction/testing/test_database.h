#pragma once

#include <memory>

#include "transaction/transaction_manager.h"

namespace tallydb {

class FakeCommitService;

// A TransactionManager on an in-memory commit service. It starts as a primary that publishes every
// commit at once. Transactions work on plain threads as well as on fibers.
class TestDatabase {
 public:
  explicit TestDatabase(TransactionManagerOptions options = {});
  ~TestDatabase();

  TransactionManager& GetManager() { return *manager_; }
  FakeCommitService& GetCommitService() { return *commit_service_; }

  // Discards unpublished commits, starts a new epoch, and returns when the manager has `role`.
  void ChangeRole(NodeRole role);

 private:
  std::unique_ptr<FakeCommitService> commit_service_;
  std::unique_ptr<TransactionManager> manager_;
};

}  // namespace tallydb
