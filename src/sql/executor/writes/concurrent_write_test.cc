// Statements that wait for a row lock, and continue after its holder has committed.

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "base/testing/status_assertions.h"
#include "sql/testing/test_client.h"
#include "transaction/testing/fake_commit_service.h"

namespace tallydb::sql {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ConcurrentWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(
        holder_
            .Query("CREATE TABLE accounts (id int PRIMARY KEY, code text UNIQUE,"
                   "  balance bigint CHECK (balance >= 0), note text);"
                   "CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts);"
                   "INSERT INTO accounts VALUES (1, 'a', 100), (2, 'b', 200);"
                   "INSERT INTO holds VALUES (10, 1)")
            .error);
  }

  // Returns the rows of `waiting_text`, which must wait for the transaction of `holder_text`.
  std::vector<std::string> RunBehind(const std::string& holder_text,
                                     std::string_view waiting_text) {
    EXPECT_OK(holder_.Query("BEGIN;" + holder_text).error);
    auto output = std::async(std::launch::async, [&] { return waiter_.Query(waiting_text); });
    while (monitor_.Query("SELECT 1 FROM tallydb_lock_waits").lines.empty()) {
      if (output.wait_for(std::chrono::milliseconds(1)) == std::future_status::ready) {
        ADD_FAILURE() << "the statement did not wait: " << waiting_text;
        break;
      }
    }
    EXPECT_OK(holder_.Query("COMMIT").error);
    return output.get().lines;
  }

  TestNode node_;
  TestClient holder_{node_};
  TestClient waiter_{node_};
  TestClient monitor_{node_};
};

TEST_F(ConcurrentWriteTest, UpdateRechecksItsConditionOnTheNewVersion) {
  EXPECT_THAT(
      RunBehind("UPDATE accounts SET balance = 10 WHERE id = 1",
                "UPDATE accounts SET balance = balance - 50 WHERE balance >= 50 RETURNING *"),
      ElementsAre("2|b|150|NULL"));
  EXPECT_THAT(
      RunBehind("UPDATE accounts SET balance = 10 WHERE id = 2",
                "UPDATE accounts SET balance = 0 WHERE id = 2 AND balance >= 50 RETURNING id"),
      IsEmpty());
}

TEST_F(ConcurrentWriteTest, UpdateThroughIndexRechecksTheIndexedColumn) {
  EXPECT_THAT(RunBehind("UPDATE accounts SET code = 'z' WHERE id = 1",
                        "UPDATE accounts SET balance = 0 WHERE code = 'a' RETURNING id"),
              IsEmpty());
}

TEST_F(ConcurrentWriteTest, JoinedUpdateUsesTheNewVersionAndRechecksTheJoin) {
  EXPECT_THAT(RunBehind("UPDATE accounts SET balance = balance + 1, code = nullif(code, 'b')",
                        "UPDATE accounts a SET balance = balance + v.amount"
                        " FROM (VALUES ('a', 5), ('b', 6)) v(code, amount) WHERE a.code = v.code"
                        " RETURNING id, balance"),
              ElementsAre("1|106"));
}

TEST_F(ConcurrentWriteTest, LockingSelectSkipsADeletedRowBeforeItsLimit) {
  EXPECT_THAT(RunBehind("DELETE FROM accounts WHERE id = 2",
                        "SELECT id FROM accounts ORDER BY balance DESC LIMIT 1 FOR UPDATE"),
              ElementsAre("1"));
}

TEST_F(ConcurrentWriteTest, LockingSelectRechecksAnOuterJoin) {
  EXPECT_THAT(
      RunBehind("UPDATE accounts SET balance = 7 WHERE id = 1",
                "SELECT a.balance * 2, h.id FROM accounts a LEFT JOIN holds h"
                " ON h.account_id = a.id AND a.balance > 50 ORDER BY 1 FOR NO KEY UPDATE OF a"),
      ElementsAre("14|NULL", "400|NULL"));
}

TEST_F(ConcurrentWriteTest, RecheckOfALateralUnionKeepsTheBranchOfEachRow) {
  EXPECT_THAT(
      RunBehind(
          "UPDATE accounts SET balance = 7 WHERE id = 1",
          "SELECT leg, v.* FROM accounts a,"
          " LATERAL (SELECT balance AS leg FROM holds UNION ALL SELECT -balance FROM holds) s,"
          " LATERAL (VALUES (code || leg)) v WHERE id = 1 ORDER BY 1 FOR UPDATE OF a"),
      ElementsAre("-7|a-7", "7|a7"));
}

// PostgreSQL returns the first branch twice.
TEST_F(ConcurrentWriteTest, RecheckOfALateralUnionWithoutTablesFails) {
  EXPECT_THAT(
      RunBehind(
          "UPDATE accounts SET balance = 7 WHERE id = 1",
          "SELECT leg FROM accounts a, LATERAL (SELECT balance AS leg UNION ALL SELECT -balance) s"
          " WHERE id = 1 FOR UPDATE OF a"),
      ElementsAre("7", "ERROR 40001"));
}

TEST_F(ConcurrentWriteTest, UpsertUpdatesARowThatIsInsertedConcurrently) {
  EXPECT_THAT(
      RunBehind("INSERT INTO accounts VALUES (3, 'c', 1)",
                "INSERT INTO accounts AS a VALUES (4, 'c', 2) ON CONFLICT (code)"
                " DO UPDATE SET balance = a.balance + excluded.balance RETURNING id, balance"),
      ElementsAre("3|3"));
}

TEST_F(ConcurrentWriteTest, UpsertInsertsIfTheConflictingKeyIsChangedConcurrently) {
  EXPECT_THAT(RunBehind("UPDATE accounts SET code = 'z' WHERE id = 2",
                        "INSERT INTO accounts VALUES (4, 'b', 2) ON CONFLICT (code)"
                        " DO UPDATE SET balance = 0 RETURNING id, balance"),
              ElementsAre("4|2"));
}

TEST_F(ConcurrentWriteTest, WriteToTheDeletedRowOfAReusedKeyIsASerializationFailure) {
  ASSERT_OK(
      holder_.Query("ALTER TABLE accounts ALTER note TYPE text USING '', ALTER note SET NOT NULL")
          .error);
  for (const char* text :
       {"UPDATE accounts SET code = 'x' WHERE id = 2", "DELETE FROM accounts WHERE id = 2",
        "UPDATE accounts SET code = 'x' FROM holds WHERE accounts.id = account_id + 1",
        "MERGE INTO accounts USING (SELECT 2 n) s ON id = n WHEN MATCHED THEN UPDATE SET code = "
        "'x'"}) {
    ASSERT_OK(waiter_.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").error);
    ASSERT_OK(holder_.Query("DELETE FROM accounts WHERE id = 2").error);
    ASSERT_OK(waiter_.Query("INSERT INTO accounts VALUES (2, 'c', 1, '')").error);
    EXPECT_THAT(waiter_.Query(text).lines, ElementsAre("ERROR 40001")) << text;
    ASSERT_OK(waiter_.Query("ROLLBACK; INSERT INTO accounts VALUES (2, 'b', 1, '')").error);
  }
}

TEST_F(ConcurrentWriteTest, ForeignKeyHoldsInBothOrders) {
  EXPECT_THAT(RunBehind("INSERT INTO holds VALUES (11, 2)", "DELETE FROM accounts WHERE id = 2"),
              ElementsAre("ERROR 23503"));
  EXPECT_THAT(RunBehind("DELETE FROM holds WHERE id = 11; DELETE FROM accounts WHERE id = 2",
                        "INSERT INTO holds VALUES (12, 2)"),
              ElementsAre("ERROR 23503"));
}

TEST_F(ConcurrentWriteTest, ParentDeletionFindsAChildWhosePrimaryKeyChanges) {
  EXPECT_THAT(RunBehind("UPDATE holds SET id = 5", "DELETE FROM accounts WHERE id = 1"),
              ElementsAre("ERROR 23503"));
}

TEST_F(ConcurrentWriteTest, CascadeFindsAChildWhosePrimaryKeyChanges) {
  ASSERT_OK(
      holder_
          .Query("CREATE TABLE cards (id int PRIMARY KEY,"
                 "  account_id int REFERENCES accounts ON DELETE CASCADE);"
                 "CREATE INDEX ON cards (account_id); INSERT INTO cards VALUES (1, 2), (2, 2)")
          .error);
  EXPECT_THAT(RunBehind("UPDATE cards SET id = 0 WHERE id = 2",
                        "DELETE FROM accounts WHERE id = 2; SELECT count(*) FROM cards"),
              ElementsAre("0"));
}

TEST_F(ConcurrentWriteTest, ChildInsertionFindsAParentWhosePrimaryKeyChanges) {
  ASSERT_OK(holder_.Query("CREATE TABLE cards (code text REFERENCES accounts (code))").error);
  EXPECT_THAT(RunBehind("UPDATE accounts SET id = 3 WHERE id = 2",
                        "INSERT INTO cards VALUES ('b') RETURNING code"),
              ElementsAre("b"));
}

TEST_F(ConcurrentWriteTest, StatementFollowsARowWhosePrimaryKeyChanges) {
  int expected_id = 2;
  for (const char* text :
       {"UPDATE accounts SET note = 'x' WHERE code = 'b' RETURNING id",
        "UPDATE accounts SET note = 'y' WHERE code = 'b' AND balance > 0 RETURNING id",
        "SELECT id FROM accounts WHERE balance = 200 FOR UPDATE",
        "DELETE FROM accounts WHERE balance = 200 RETURNING id"}) {
    EXPECT_THAT(RunBehind("UPDATE accounts SET id = id + 1 WHERE code = 'b'", text),
                ElementsAre(std::to_string(++expected_id)))
        << text;
  }
}

TEST_F(ConcurrentWriteTest, StatementFollowsARowThatARestoredPrepareMoves) {
  ASSERT_OK(
      holder_.Query("BEGIN; UPDATE accounts SET id = 3 WHERE id = 2; PREPARE TRANSACTION 'move'")
          .error);
  node_.GetStorage().ChangeRole(NodeRole::kPrimary);
  TestClient waiter(node_);
  TestClient coordinator(node_);
  auto output = std::async(std::launch::async, [&] {
    return waiter.Query("UPDATE accounts SET balance = 0 WHERE balance = 200 RETURNING id");
  });
  while (coordinator.Query("SELECT 1 FROM tallydb_lock_waits").lines.empty()) {
    ASSERT_EQ(output.wait_for(std::chrono::milliseconds(1)), std::future_status::timeout);
  }
  ASSERT_OK(coordinator.Query("COMMIT PREPARED 'move'").error);
  EXPECT_THAT(output.get().lines, ElementsAre("3"));
}

TEST_F(ConcurrentWriteTest, NoUpdateIsLostWhileThePrimaryKeyKeepsChanging) {
  constexpr int kRepetitionCount = 300;
  std::vector<std::jthread> threads;
  for (const char* text :
       {"UPDATE accounts SET id = 5 - id, balance = balance + 1 WHERE code = 'b'",
        "UPDATE accounts SET balance = balance + 1 WHERE code = 'b'",
        "UPDATE accounts SET balance = balance + 1 WHERE code = 'b' AND balance > 0",
        "UPDATE accounts SET balance = balance + 1 WHERE balance >= 200",
        ("INSERT INTO accounts AS a VALUES (9, 'b') ON CONFLICT (code)"
         " DO UPDATE SET balance = a.balance + 1")}) {
    threads.emplace_back([&, text] {
      TestClient client(node_);
      for (int index = 0; index < kRepetitionCount; ++index) EXPECT_OK(client.Query(text).error);
    });
  }
  const size_t expected_balance = 200 + threads.size() * kRepetitionCount;
  threads.clear();
  EXPECT_THAT(holder_.Query("SELECT id, balance FROM accounts WHERE id > 1").lines,
              ElementsAre(fmt::format("2|{}", expected_balance)));
}

TEST_F(ConcurrentWriteTest, UpdateSkipsADeletedRowAndAPrimaryKeyThatNoLongerMatches) {
  EXPECT_THAT(RunBehind("UPDATE accounts SET id = 3 WHERE id = 2",
                        "UPDATE accounts SET balance = 0 WHERE id = 2 RETURNING id"),
              IsEmpty());
  EXPECT_THAT(RunBehind("DELETE FROM accounts WHERE id = 3",
                        "UPDATE accounts SET balance = 0 RETURNING id"),
              ElementsAre("1"));
}

TEST_F(ConcurrentWriteTest, UpdateThroughUniqueIndexReadsVersionsThatAreNotYetPublished) {
  node_.GetStorage().GetCommitService().SetPaused(true);
  ASSERT_OK(holder_.GetSession().ExecuteSimpleQuery("UPDATE accounts SET code = 'z' WHERE id = 1"));
  ASSERT_OK(waiter_.GetSession().ExecuteSimpleQuery(
      "BEGIN; UPDATE accounts SET balance = 1 WHERE code = 'z';"
      " UPDATE accounts SET balance = 2 WHERE code = 'b'"));
  EXPECT_TRUE(waiter_.GetSession().IsReplyBarrierPassed());
  ASSERT_OK(waiter_.GetSession().ExecuteSimpleQuery("DELETE FROM accounts WHERE code = 'a'"));
  EXPECT_FALSE(waiter_.GetSession().IsReplyBarrierPassed())
      << "a skipped row depends on the commit";
  node_.GetStorage().GetCommitService().SetPaused(false);
  EXPECT_THAT(waiter_.Query("COMMIT; SELECT code, balance FROM accounts ORDER BY id").lines,
              ElementsAre("z|1", "b|2"));
}

TEST_F(ConcurrentWriteTest, ParentDeletionSeesAChildThatIsNotYetPublished) {
  FakeCommitService& commit_service = node_.GetStorage().GetCommitService();
  commit_service.SetPaused(true);
  ASSERT_OK(holder_.GetSession().ExecuteSimpleQuery("INSERT INTO holds VALUES (11, 2)"));
  auto deletion = std::async(std::launch::async,
                             [&] { return waiter_.Query("DELETE FROM accounts WHERE id = 2"); });
  // The deletion cannot finish while commits are paused, so this only lets it reach its check.
  EXPECT_EQ(deletion.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  commit_service.SetPaused(false);
  EXPECT_THAT(deletion.get().lines, ElementsAre("ERROR 23503"));
}

TEST(ConcurrentScanTest, UpdatesLoseNoWriteWhoseRowLeavesTheCache) {
  constexpr int kThreadCount = 3;
  constexpr int kUpdateCount = 20;
  TestNode node({.row_cache_size_bytes = 0});
  TestClient client(node);
  ASSERT_OK(client
                .Query("CREATE TABLE counters (id int PRIMARY KEY, total int);"
                       "INSERT INTO counters SELECT n, 0 FROM generate_series(1, 300) n")
                .error);
  const auto run_updates = [&] {
    TestClient writer(node);
    for (int index = 0; index < kUpdateCount; ++index) {
      EXPECT_OK(writer.Query("UPDATE counters SET total = total + 1").error);
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) thread = std::jthread(run_updates);
  threads.clear();
  EXPECT_THAT(client.Query("SELECT DISTINCT total FROM counters").lines,
              ElementsAre(std::to_string(kThreadCount * kUpdateCount)));
}

TEST_F(ConcurrentWriteTest, CommutingUpsertsAreAllApplied) {
  constexpr int kThreadCount = 4;
  constexpr int kUpsertCount = 200;
  ASSERT_OK(holder_.Query("ALTER TABLE accounts SET (row_locking = 'escrow')").error);
  const auto run_upserts = [&] {
    TestClient client(node_);
    for (int index = 0; index < kUpsertCount; ++index) {
      EXPECT_OK(client
                    .Query("BEGIN; INSERT INTO accounts AS a VALUES (7, NULL, 3) ON CONFLICT (id)"
                           " DO UPDATE SET balance = a.balance + excluded.balance")
                    .error);
      std::this_thread::yield();
      EXPECT_OK(client.Query("COMMIT").error);
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) thread = std::jthread(run_upserts);
  threads.clear();
  EXPECT_THAT(holder_.Query("SELECT balance FROM accounts WHERE id = 7").lines,
              ElementsAre(std::to_string(3 * kThreadCount * kUpsertCount)));
}

TEST_F(ConcurrentWriteTest, CommutingUpdatesRespectCheckConstraints) {
  constexpr int kThreadCount = 4;
  constexpr int kAttemptCount = 200;
  ASSERT_OK(holder_.Query("ALTER TABLE accounts SET (row_locking = 'escrow')").error);
  ASSERT_OK(holder_.Query("UPDATE accounts SET balance = 1000000 WHERE id = 1").error);
  std::atomic<int64_t> debited_amount = 0;
  const auto run_debits = [&] {
    TestClient client(node_);
    for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
      const int amount = attempt % 2 == 0 ? 1 : 3000;
      EXPECT_OK(client.Query("BEGIN").error);
      const Status status =
          client
              .QueryExtended(
                  "UPDATE accounts SET balance = balance - $1, note = 'debit' WHERE id = 1",
                  {std::to_string(amount)})
              .error;
      std::this_thread::yield();
      EXPECT_OK(client.Query("COMMIT").error);
      if (status.IsOk()) {
        debited_amount += amount;
      } else {
        EXPECT_EQ(status.GetCode(), StatusCode::kCheckViolation);
      }
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) thread = std::jthread(run_debits);
  threads.clear();
  EXPECT_GT(debited_amount, 1000000 - 3000);
  EXPECT_THAT(holder_.Query("SELECT balance, note FROM accounts WHERE id = 1").lines,
              ElementsAre(fmt::format("{}|debit", 1000000 - debited_amount)));
}

}  // namespace
}  // namespace tallydb::sql
