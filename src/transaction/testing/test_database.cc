#include "transaction/testing/test_database.h"

#include "base/fiber.h"
#include "transaction/testing/fake_commit_service.h"

namespace tallydb {
namespace {

void WaitForRole(const TransactionManager& manager, NodeRole role) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + std::chrono::seconds(60);
  while (manager.GetRole() != role) {
    CHECK(GetSystemMonotonicTime() < deadline, "role {} was not reached", ToInteger(role));
    SleepFor(std::chrono::microseconds(100));
  }
}

}  // namespace

TestDatabase::TestDatabase(TransactionManagerOptions options)
    : commit_service_(std::make_unique<FakeCommitService>()),
      manager_(std::make_unique<TransactionManager>(*commit_service_, std::move(options))) {
  WaitForRole(*manager_, NodeRole::kPrimary);
}

TestDatabase::~TestDatabase() = default;

void TestDatabase::ChangeRole(NodeRole role) {
  commit_service_->ChangeRole(role);
  WaitForRole(*manager_, role);
}

}  // namespace tallydb
