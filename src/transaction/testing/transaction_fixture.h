#pragma once

#include <gtest/gtest.h>

#include <future>
#include <map>
#include <string>

#include "base/fiber.h"
#include "base/testing/status_assertions.h"
#include "transaction/testing/fake_commit_service.h"
#include "transaction/testing/test_database.h"
#include "transaction/two_phase/two_phase.h"

namespace tallydb {

// A connection with one statement at a time.
class TestConnection : public TransactionConnection, public StatementScope {
 public:
  TestConnection(TransactionManager& manager, ConnectionId connection_id)
      : TransactionConnection(manager, connection_id),
        StatementScope(static_cast<TransactionConnection&>(*this)) {}

  Status Prepare(std::string_view gid) {
    return PrepareTransaction(*this, {gid, "user", "database"});
  }
  Result<DecisionResult> DecidePrepared(const DecisionRequest& request) {
    return DecidePreparedTransaction(*this, request);
  }
};

// Rows are short strings in one user keyspace. A missing row reads as "absent".
class TransactionFixture : public ::testing::Test {
 protected:
  using Rows = std::map<std::string, std::string>;

  explicit TransactionFixture(TransactionManagerOptions options = {})
      : database_(std::move(options)) {}

  static std::string MakeRowKey(std::string_view name) { return MakeKey(kFirstUserKeyspace, name); }

  FakeCommitService& GetService() { return database_.GetCommitService(); }

  std::unique_ptr<TestConnection> Connect() {
    return std::make_unique<TestConnection>(database_.GetManager(), ++connection_count_);
  }

  std::unique_ptr<TestConnection> Begin(IsolationLevel level = IsolationLevel::kReadCommitted) {
    auto transaction = Connect();
    EXPECT_OK(transaction->BeginTransaction(level));
    EXPECT_OK(transaction->Begin({}));
    return transaction;
  }

  static Status WriteRow(TestConnection& transaction, std::string_view name,
                         std::string_view value) {
    RETURN_IF_ERROR(transaction.Begin({}));
    std::string old_value;
    const std::string key = MakeRowKey(name);
    RETURN_IF_ERROR(
        transaction.GetRowLocker().LockRow(key, {.lock_absent_key = true}, old_value).GetStatus());
    return value == "absent" ? transaction.Delete(key) : transaction.Put(key, value);
  }

  void CommitRows(const Rows& rows) {
    const auto transaction = Begin();
    for (const auto& [name, value] : rows) ASSERT_OK(WriteRow(*transaction, name, value));
    ASSERT_OK(transaction->Commit());
  }

  static std::string ReadRow(TestConnection& transaction, std::string_view name) {
    EXPECT_OK(transaction.Begin({}));
    std::string value;
    return GetValueOrAbort(transaction.Get(MakeRowKey(name), value)) ? value : "absent";
  }

  // Returns the newest value, "absent", or the SQLSTATE of the error.
  static std::string LockRow(TestConnection& transaction, std::string_view name,
                             const RowLockRequest& request = {}) {
    std::string value;
    const auto state = transaction.GetRowLocker().LockRow(MakeRowKey(name), request, value);
    if (!state.IsOk()) return FormatSqlState(state.GetStatus().GetCode());
    return *state == LockedRowState::kAbsent ? "absent" : value;
  }

  bool IsLocked(std::string_view name, RowLockMode mode = RowLockMode::kNoKeyUpdate) {
    return LockRow(*Begin(), name, {mode, WaitPolicy::kNoWait, /*lock_absent_key=*/true}) ==
           "55P03";
  }

  static Rows ScanRows(TestConnection& transaction,
                       ScanDirection direction = ScanDirection::kForward) {
    EXPECT_OK(transaction.Begin({}));
    const auto cursor =
        GetValueOrAbort(transaction.Scan(MakeKeyspaceRange(kFirstUserKeyspace), direction));
    Rows rows;
    while (GetValueOrAbort(cursor->Advance())) {
      const std::string name(cursor->GetKey().substr(kKeyspacePrefixSizeBytes));
      const bool is_forward = direction == ScanDirection::kForward;
      EXPECT_TRUE(rows.empty() ||
                  (is_forward ? name > rows.rbegin()->first : name < rows.begin()->first));
      rows[name] = cursor->GetValue();
    }
    return rows;
  }

  static void WaitUntil(const std::function<bool()>& condition) {
    const MonotonicTime deadline = GetSystemMonotonicTime() + std::chrono::seconds(60);
    while (!condition()) {
      CHECK(GetSystemMonotonicTime() < deadline, "the condition is still false after 60 s");
      SleepFor(std::chrono::microseconds(200));
    }
  }

  void WaitForLockWaiters(size_t count) {
    WaitUntil([&] { return database_.GetManager().ListLockWaits().size() == count; });
  }

  template <typename Function>
  static auto RunAsync(Function function) {
    return std::async(std::launch::async, std::move(function));
  }

  TestDatabase database_;

 private:
  std::atomic<ConnectionId> connection_count_ = 0;
};

}  // namespace tallydb
