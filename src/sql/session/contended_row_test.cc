// SQL results on a row whose increments are deferred; see transaction/README.md.

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "base/testing/status_assertions.h"
#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

using testing::ElementsAre;

constexpr char kIncrement[] = "UPDATE t SET v = v + 1 WHERE id = 1";

class ContendedRowTest : public testing::Test {
 protected:
  // Row 1 becomes contended and has v = 4. The key share lock keeps it so.
  void SetUp() override {
    ASSERT_OK(first_
                  .Query("CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v >= 0), code text "
                         "UNIQUE, is_open bool); "
                         "INSERT INTO t VALUES (1, 0, 'a', true), (2, 0, 'b', true)")
                  .error);
    ASSERT_OK(key_sharer_.Query("BEGIN; SELECT FROM t WHERE id = 1 FOR KEY SHARE").error);
    for (int round = 0; round < 2; ++round) {
      ASSERT_OK(first_.Query(fmt::format("BEGIN; {}", kIncrement)).error);
      auto waiter = StartWaitingQuery(second_, kIncrement);
      ASSERT_OK(first_.Query("COMMIT").error);
      ASSERT_OK(waiter.get().error);
    }
  }

  // Returns once the query waits for a lock.
  std::future<ClientOutput> StartWaitingQuery(TestClient& client, const std::string& text) {
    const TransactionManager& manager = node_.GetStorage().GetManager();
    const size_t wait_count = manager.ListLockWaits().size();
    auto output = std::async(std::launch::async, [&client, text] { return client.Query(text); });
    while (manager.ListLockWaits().size() == wait_count) {
      if (output.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) continue;
      ADD_FAILURE() << text << " did not wait";
      break;
    }
    return output;
  }

  void BeginDeferredIncrement(TestClient& client, std::string_view update = kIncrement) {
    const TransactionManager& manager = node_.GetStorage().GetManager();
    const uint64_t deferred_count = manager.GetStatistics().deferred_update_count;
    ASSERT_OK(client.Query("BEGIN").error);
    ASSERT_THAT(client.Query(std::string(update)).command_tags, ElementsAre("UPDATE 1"));
    ASSERT_EQ(manager.GetStatistics().deferred_update_count, deferred_count + 1);
  }

  TestNode node_;
  TestClient key_sharer_{node_};
  TestClient first_{node_};
  TestClient second_{node_};
  TestClient third_{node_};
};

TEST_F(ContendedRowTest, NextStatementSeesEarlierCommitsAndExcludesLaterOnes) {
  BeginDeferredIncrement(first_);
  BeginDeferredIncrement(second_);
  BeginDeferredIncrement(third_);
  ASSERT_OK(first_.Query("COMMIT").error);
  EXPECT_THAT(second_.Query("SELECT v FROM t WHERE id = 1").lines, ElementsAre("6"));
  auto commit = StartWaitingQuery(third_, "COMMIT");
  ASSERT_OK(second_.Query("PREPARE TRANSACTION 'g'; COMMIT PREPARED 'g'").error);
  ASSERT_OK(commit.get().error);
  EXPECT_THAT(first_.Query("SELECT v FROM t WHERE id = 1").lines, ElementsAre("7"));
}

TEST_F(ContendedRowTest, CommitFailsWholeIfTheRowNoLongerAcceptsTheIncrement) {
  ASSERT_OK(first_.Query("BEGIN; UPDATE t SET v = 9 WHERE id = 2").error);
  BeginDeferredIncrement(first_);
  BeginDeferredIncrement(second_);
  ASSERT_OK(second_.Query("UPDATE t SET v = 2147483647 WHERE id = 1; COMMIT").error);
  EXPECT_THAT(first_.Query("COMMIT").lines, ElementsAre("ERROR 22003"));
  EXPECT_THAT(first_.Query("SELECT v FROM t").lines, ElementsAre("2147483647", "0"));
}

TEST_F(ContendedRowTest, DefersUpdatesWithConditionsAndByUniqueIndex) {
  ASSERT_OK(first_.Query("UPDATE t SET v = 1000000 WHERE id = 1").error);
  BeginDeferredIncrement(first_, "UPDATE t SET v = 1 + v WHERE code = lower('A') AND is_open");
  BeginDeferredIncrement(second_, "UPDATE t SET v = v - 10 WHERE id = 1 AND v >= 10");
  BeginDeferredIncrement(third_, "UPDATE t SET v = v - 3 WHERE id = 1 AND v - 3 >= 0");
  for (TestClient* client : {&third_, &second_, &first_}) ASSERT_OK(client->Query("COMMIT").error);
  EXPECT_THAT(first_.Query("SELECT v FROM t WHERE id = 1").lines, ElementsAre("999988"));
  EXPECT_THAT(first_.Query("UPDATE t SET v = v + 1 WHERE id = 1 AND NOT is_open").command_tags,
              ElementsAre("UPDATE 0"));
}

TEST_F(ContendedRowTest, UpdateNearTheBoundOfItsConditionWaits) {
  ASSERT_OK(first_.Query("UPDATE t SET v = 1000000 WHERE id = 1").error);
  BeginDeferredIncrement(first_, "UPDATE t SET v = v - 1 WHERE id = 1 AND v >= 1");
  auto update = StartWaitingQuery(second_, "UPDATE t SET v = v - 1 WHERE id = 1 AND v >= 1000000");
  ASSERT_OK(first_.Query("COMMIT").error);
  EXPECT_THAT(update.get().command_tags, ElementsAre("UPDATE 0"));
}

TEST_F(ContendedRowTest, CommitFailsIfTheRowNoLongerPassesTheCondition) {
  BeginDeferredIncrement(first_, "UPDATE t SET v = v + 1 WHERE id = 1 AND is_open");
  BeginDeferredIncrement(second_);
  ASSERT_OK(second_.Query("UPDATE t SET is_open = false WHERE id = 1; COMMIT").error);
  EXPECT_THAT(first_.Query("COMMIT").lines, ElementsAre("ERROR 40001"));
  EXPECT_THAT(first_.Query("SELECT v FROM t WHERE id = 1").lines, ElementsAre("5"));
}

TEST_F(ContendedRowTest, DefersAnIncrementAfterAKeyShareLock) {
  for (TestClient* client : {&first_, &second_}) {
    ASSERT_OK(client->Query("BEGIN; SELECT FROM t WHERE id = 1 FOR KEY SHARE").error);
  }
  ASSERT_OK(key_sharer_.Query("COMMIT").error);
  auto deletion = StartWaitingQuery(third_, "DELETE FROM t WHERE id = 1 RETURNING v");
  BeginDeferredIncrement(first_);
  auto increment = StartWaitingQuery(second_, kIncrement);  // Behind the deletion.
  ASSERT_OK(first_.Query("COMMIT").error);
  ASSERT_OK(increment.get().error);
  EXPECT_THAT(second_.Query("SELECT v FROM t WHERE id = 1; COMMIT").lines, ElementsAre("6"));
  EXPECT_THAT(deletion.get().lines, ElementsAre("6"));
}

TEST_F(ContendedRowTest, WriterUpgradesBeforeTheIncrementsThatItBlocks) {
  BeginDeferredIncrement(first_);
  BeginDeferredIncrement(second_);
  BeginDeferredIncrement(third_);
  ASSERT_OK(first_.Query("SELECT v FROM t WHERE id = 1").error);
  auto second_read = StartWaitingQuery(second_, "SELECT v FROM t WHERE id = 1; COMMIT");
  auto third_read = StartWaitingQuery(third_, "SELECT v FROM t WHERE id = 1; COMMIT");
  auto upgrade = StartWaitingQuery(first_, "SELECT v FROM t WHERE id = 1 FOR UPDATE; COMMIT");
  ASSERT_OK(key_sharer_.Query("COMMIT").error);
  EXPECT_THAT(upgrade.get().lines, ElementsAre("5"));
  EXPECT_THAT(second_read.get().lines, ElementsAre("6"));
  EXPECT_THAT(third_read.get().lines, ElementsAre("7"));
}

TEST_F(ContendedRowTest, IncrementPassesAWaiterThatAKeyShareLockBlocks) {
  ASSERT_OK(key_sharer_.Query("PREPARE TRANSACTION 'forgotten'").error);
  auto deletion = StartWaitingQuery(third_, "DELETE FROM t WHERE id = 1 RETURNING v");
  ASSERT_OK(first_.Query("SET lock_timeout = '5s'").error);
  EXPECT_OK(first_.Query(kIncrement).error);
  ASSERT_OK(second_.Query("ROLLBACK PREPARED 'forgotten'").error);
  EXPECT_THAT(deletion.get().lines, ElementsAre("5"));
}

TEST_F(ContendedRowTest, QueuedIncrementResumesIfTheWaiterBeforeItStaysBlocked) {
  BeginDeferredIncrement(first_);
  auto deletion = StartWaitingQuery(third_, "DELETE FROM t WHERE id = 1 RETURNING v");
  auto increment =
      StartWaitingQuery(second_, fmt::format("SET lock_timeout = '5s'; {}", kIncrement));
  ASSERT_OK(first_.Query("COMMIT").error);
  EXPECT_OK(increment.get().error);
  ASSERT_OK(key_sharer_.Query("COMMIT").error);
  EXPECT_THAT(deletion.get().lines, ElementsAre("6"));
}

}  // namespace
}  // namespace tallydb::sql
