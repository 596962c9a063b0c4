// Statements on a table with row_locking = 'escrow'; see docs/busy-rows.md.

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include <future>

#include "base/testing/status_assertions.h"
#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

std::string MakeIncrement(int amount, std::string_view condition = "true") {
  return fmt::format("UPDATE t SET v = v + {} WHERE id = 1 AND {}", amount, condition);
}

class EscrowTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(
        RunQuery(first_,
                 "CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v >= 0), code text UNIQUE, "
                 "is_open bool, n numeric) WITH (row_locking = 'escrow'); "
                 "INSERT INTO t VALUES (1, 10, 'a', true, 1.5), (2, 0, 'b', true, NULL)"),
        "INSERT 0 2");
  }

  // Returns the rows or the error, or else the last command tag.
  static std::string RunQuery(TestClient& client, const std::string& text) {
    const ClientOutput output = client.Query(text);
    return output.lines.empty() ? output.command_tags.back() : absl::StrJoin(output.lines, ",");
  }

  static void BeginUpdate(TestClient& client, const std::string& update) {
    ASSERT_EQ(RunQuery(client, "BEGIN; " + update), "UPDATE 1");
  }

  // Returns once the query waits for a lock.
  std::future<std::string> StartWaitingQuery(TestClient& client, const std::string& text) {
    const TransactionManager& manager = node_.GetStorage().GetManager();
    const size_t wait_count = manager.ListLockWaits().size();
    auto output =
        std::async(std::launch::async, [&client, text] { return RunQuery(client, text); });
    while (manager.ListLockWaits().size() == wait_count) {
      if (output.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) continue;
      ADD_FAILURE() << text << " did not wait";
      break;
    }
    return output;
  }

  bool MustWait(const std::string& text) {
    TestClient client(node_);
    return RunQuery(client, "BEGIN; SET lock_timeout = 1; " + text) == "ERROR 55P03";
  }

  std::string ReadBalance() {
    TestClient client(node_);
    return RunQuery(client, "SELECT v FROM t WHERE id = 1");
  }

  TestNode node_;
  TestClient first_{node_};
  TestClient second_{node_};
  TestClient third_{node_};
};

TEST_F(EscrowTest, BoundAndOtherReadOfAnUnchangedColumnDoNotConflict) {
  BeginUpdate(first_, "UPDATE t SET v = v + 1 WHERE id < 2");
  ASSERT_FALSE(MustWait(MakeIncrement(1) + " RETURNING id"));
  ASSERT_EQ(RunQuery(second_, "BEGIN; " + MakeIncrement(1) + " RETURNING id"), "1");
  EXPECT_FALSE(MustWait("UPDATE t SET v = v + 1 WHERE id < 2"));
}

TEST_F(EscrowTest, ConstraintThatWritesLosesNoDelta) {
  ASSERT_EQ(RunQuery(first_,
                     "CREATE TABLE calls (id int); "
                     "CREATE FUNCTION log_call(int) RETURNS bool LANGUAGE sql "
                     "AS 'INSERT INTO calls VALUES ($1) RETURNING true'; "
                     "CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql "
                     "AS 'BEGIN RETURN log_call($1); END'; "
                     "ALTER TABLE t ADD CHECK (is_valid(id))"),
            "ALTER TABLE");
  EXPECT_EQ(RunQuery(first_, MakeIncrement(1)), "UPDATE 1");
  EXPECT_EQ(ReadBalance(), "11");
  EXPECT_EQ(RunQuery(first_, "ALTER FUNCTION is_valid STABLE; " + MakeIncrement(1)), "ERROR 0A000");
}

TEST_F(EscrowTest, CancellationInADeltaEndsTheStatement) {
  ASSERT_EQ(RunQuery(first_,
                     "CREATE SEQUENCE calls; "
                     "CREATE FUNCTION get_fee() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN "
                     "IF nextval('calls') = 1 THEN "
                     "PERFORM pg_cancel_backend(pg_backend_pid()), pg_sleep(60); "
                     "END IF; RETURN 1; END$$"),
            "CREATE FUNCTION");
  EXPECT_EQ(RunQuery(first_, "UPDATE t SET v = v + get_fee() WHERE id = 1"), "ERROR 57014");
}

TEST_F(EscrowTest, RowsBeyondTheSizeLimitTakeTheExclusiveLock) {
  ASSERT_EQ(
      RunQuery(first_, "ALTER TABLE t ADD memo text; UPDATE t SET memo = repeat('x', 3000000)"),
      "UPDATE 2");
  ASSERT_EQ(RunQuery(first_, "BEGIN; UPDATE t SET v = v + 1"), "UPDATE 2");
  EXPECT_FALSE(MustWait(MakeIncrement(1)));
  EXPECT_TRUE(MustWait("UPDATE t SET v = v + 1 WHERE id = 2"));
}

TEST_F(EscrowTest, OnlyCommutativeWritesShareAReservedRow) {
  BeginUpdate(first_, MakeIncrement(1));
  for (const char* text : {
           "UPDATE t SET v = 1 + v WHERE code = lower('A') AND is_open",
           "UPDATE t SET v = v - 3 WHERE id = 1 AND v - 3 >= 0 RETURNING id, code",
           "UPDATE t SET v = v + 1, is_open = false WHERE id IN (1, 2)",
           "UPDATE t SET n = n + 0.25 WHERE id = 1 AND v BETWEEN 9.5 AND 11",
           "WITH credit AS (UPDATE t SET v = v + 1 WHERE id = 1 RETURNING id) SELECT * FROM credit",
           "INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v",
           "INSERT INTO t VALUES (1, 5) ON CONFLICT DO NOTHING",
           "UPDATE t SET v = v - 11 WHERE id = 1 AND NOT is_open",
           "SELECT FROM t WHERE id = 1 FOR KEY SHARE",
       }) {
    EXPECT_FALSE(MustWait(text)) << text;
  }
  for (const char* text : {
           "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v",
           "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING *",
           "UPDATE t SET v = v * 2 WHERE id = 1",
           "UPDATE t SET v = v WHERE id = 1",
           "UPDATE t SET v = v + 0.5 WHERE id = 1",
           "UPDATE t SET v = v + 1, code = 'c' WHERE id = 1",
           "UPDATE t SET v = v + 1 WHERE id = 1 AND v = 10",
           "UPDATE t SET n = n + 1 WHERE id = 1 AND v % 2 = 0",
           "UPDATE t SET n = n + 1 WHERE id = 1 AND v <= 10",
           "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; UPDATE t SET v = v + 1 WHERE id = 1",
           "SELECT FROM t WHERE id = 1 FOR SHARE",
           "DELETE FROM t WHERE id = 1",
       }) {
    EXPECT_TRUE(MustWait(text)) << text;
  }
}

TEST_F(EscrowTest, BothLockingModesCoexistWhileTheParameterChanges) {
  BeginUpdate(first_, MakeIncrement(1));
  ASSERT_EQ(RunQuery(second_, "ALTER TABLE t RESET (row_locking)"), "ALTER TABLE");
  auto update = StartWaitingQuery(second_, "BEGIN; " + MakeIncrement(2));
  ASSERT_EQ(RunQuery(first_, "COMMIT"), "COMMIT");
  ASSERT_EQ(update.get(), "UPDATE 1");
  ASSERT_EQ(RunQuery(first_, "ALTER TABLE t SET (row_locking = 'escrow')"), "ALTER TABLE");
  update = StartWaitingQuery(first_, MakeIncrement(4));
  ASSERT_EQ(RunQuery(second_, MakeIncrement(8) + "; COMMIT"), "COMMIT");
  ASSERT_EQ(update.get(), "UPDATE 1");
  EXPECT_EQ(ReadBalance(), "25");
}

TEST_F(EscrowTest, TransactionReadsItsOwnDeltasOnEachNewSnapshot) {
  BeginUpdate(first_, MakeIncrement(1));
  ASSERT_EQ(RunQuery(first_, "DECLARE c CURSOR FOR SELECT v FROM t ORDER BY id DESC"),
            "DECLARE CURSOR");
  ASSERT_EQ(RunQuery(second_, MakeIncrement(100)), "UPDATE 1");
  ASSERT_EQ(RunQuery(first_, "SAVEPOINT s; " + MakeIncrement(2)), "UPDATE 1");
  EXPECT_EQ(RunQuery(first_, "SELECT v FROM t WHERE id = 1"), "113");
  EXPECT_EQ(RunQuery(first_, "FETCH ALL c"), "0,11");
  EXPECT_EQ(RunQuery(first_, "ROLLBACK TO s; SELECT sum(v) FROM t"), "111");
  ASSERT_EQ(RunQuery(first_, "COMMIT"), "COMMIT");
  EXPECT_EQ(ReadBalance(), "111");
}

TEST_F(EscrowTest, DebitWaitsOnlyIfItsOutcomeDependsOnOtherHolders) {
  BeginUpdate(first_, MakeIncrement(-6));
  EXPECT_EQ(RunQuery(second_, MakeIncrement(-11)), "ERROR 23514");
  EXPECT_EQ(RunQuery(second_, MakeIncrement(-11, "v >= 11")), "UPDATE 0");
  EXPECT_EQ(RunQuery(second_, MakeIncrement(INT32_MAX)), "ERROR 22003");
  EXPECT_TRUE(MustWait(MakeIncrement(INT32_MAX - 5)));
  BeginUpdate(second_, MakeIncrement(-4));
  auto debit = StartWaitingQuery(third_, MakeIncrement(-5, "v >= 5"));
  ASSERT_EQ(RunQuery(first_, "ROLLBACK"), "ROLLBACK");
  EXPECT_EQ(debit.get(), "UPDATE 1");
  debit = StartWaitingQuery(third_, MakeIncrement(-5, "v >= 5"));
  ASSERT_EQ(RunQuery(second_, "COMMIT"), "COMMIT");
  EXPECT_EQ(debit.get(), "UPDATE 0");
  EXPECT_EQ(ReadBalance(), "1");
}

TEST_F(EscrowTest, ReservationSurvivesAnUpgradeAndItsRollback) {
  BeginUpdate(first_, MakeIncrement(-6));
  BeginUpdate(second_, MakeIncrement(2));
  auto update =
      StartWaitingQuery(first_, "SAVEPOINT s; UPDATE t SET v = v * 10 WHERE id = 1 RETURNING v");
  ASSERT_EQ(RunQuery(second_, "COMMIT"), "COMMIT");
  EXPECT_EQ(update.get(), "60");
  ASSERT_EQ(RunQuery(first_, "ROLLBACK TO s"), "ROLLBACK");
  EXPECT_FALSE(MustWait(MakeIncrement(-6)));
  EXPECT_TRUE(MustWait(MakeIncrement(-7)));
  ASSERT_EQ(RunQuery(first_, "UPDATE t SET v = v * 2 WHERE id = 1; COMMIT"), "COMMIT");
  EXPECT_EQ(ReadBalance(), "12");
}

TEST_F(EscrowTest, UndecidedReservationsFormADeadlock) {
  BeginUpdate(first_, MakeIncrement(-4));
  BeginUpdate(second_, MakeIncrement(-4));
  auto debit = StartWaitingQuery(first_, MakeIncrement(-4));
  const std::string second_output = RunQuery(second_, MakeIncrement(-4));
  EXPECT_THAT((std::vector{debit.get(), second_output}),
              testing::UnorderedElementsAre("UPDATE 1", "ERROR 40P01"));
}

TEST_F(EscrowTest, PromotionRestoresDeltasBoundsAndConditions) {
  BeginUpdate(first_, MakeIncrement(-2, "v >= 7 AND is_open"));
  ASSERT_EQ(RunQuery(first_, "PREPARE TRANSACTION 'g'"), "PREPARE TRANSACTION");
  node_.GetStorage().ChangeRole(NodeRole::kPrimary);
  EXPECT_TRUE(MustWait(MakeIncrement(-4)));
  EXPECT_TRUE(MustWait(MakeIncrement(1, "v >= 9")));
  EXPECT_TRUE(MustWait("UPDATE t SET v = v + 1, is_open = false WHERE id = 1"));
  TestClient client(node_);
  ASSERT_EQ(RunQuery(client, MakeIncrement(-3)), "UPDATE 1");
  node_.GetStorage().ChangeRole(NodeRole::kPrimary);
  TestClient coordinator(node_);
  ASSERT_EQ(RunQuery(coordinator, "COMMIT PREPARED 'g'"), "COMMIT PREPARED");
  EXPECT_EQ(ReadBalance(), "5");
}

TEST_F(EscrowTest, GrowthOfARowStaysBoundedAcrossPromotions) {
  ASSERT_EQ(RunQuery(first_,
                     "ALTER TABLE t ADD a text, ADD b text, ADD c text, ADD d text, ADD e text, "
                     "ADD f text, ADD g text; "
                     "INSERT INTO t (id, v) SELECT generate_series(3, 5000), 0; "
                     "INSERT INTO t (id, v, g) VALUES (0, 0, repeat('x', 100000))"),
            "INSERT 0 1");
  for (const char* update : {"UPDATE t SET v = v + 1 WHERE id > 0; PREPARE TRANSACTION 'many'",
                             "UPDATE t SET v = v + 1 WHERE id = 0; PREPARE TRANSACTION 'one'"})
    ASSERT_EQ(RunQuery(first_, fmt::format("BEGIN; {}", update)), "PREPARE TRANSACTION");
  for (const char column : std::string_view("abcdefg")) {
    node_.GetStorage().ChangeRole(NodeRole::kPrimary);
    TestClient client(node_);
    const auto assign_column = [&](int id) {
      return RunQuery(client, fmt::format("SET lock_timeout = 1; UPDATE t SET v = v + 1, {} = "
                                          "repeat('x', 1000) WHERE id = {}",
                                          column, id));
    };
    EXPECT_EQ(assign_column(0), "UPDATE 1") << column;
    EXPECT_EQ(assign_column(1), column == 'g' ? "ERROR 55P03" : "UPDATE 1") << column;
  }
}

TEST_F(EscrowTest, SumsWithALargeScaleCountAsGrowth) {
  // Each of these zeros has a few bytes, and over 1,000 after an increment.
  ASSERT_EQ(RunQuery(first_,
                     "ALTER TABLE t ADD a numeric, ADD b numeric, ADD c numeric; "
                     "UPDATE t SET a = 0e-2500, b = 0e-2500, c = 0e-2500"),
            "UPDATE 2");
  BeginUpdate(first_, MakeIncrement(1));
  EXPECT_EQ(RunQuery(second_, "UPDATE t SET a = a + 1, n = n + round(1, 255) WHERE id = 1"),
            "UPDATE 1");
  EXPECT_FALSE(MustWait("UPDATE t SET a = a + 1, b = b + 1 WHERE id = 1"));
  EXPECT_TRUE(MustWait("UPDATE t SET c = c + 1 WHERE id = 1"));
}

TEST_F(EscrowTest, PublishedRowsCountWithTheirSizeBound) {
  // 1,000 such rows have 3 MB, and three images of 28 MB after increments.
  std::string command = "ALTER TABLE t ADD c0 numeric DEFAULT 0";
  for (int index = 1; index < 1000; ++index)
    command += fmt::format(", ADD c{} numeric DEFAULT 0", index);
  ASSERT_EQ(
      RunQuery(first_, "INSERT INTO t (id, v) SELECT generate_series(3, 1000), 0; " + command),
      "ALTER TABLE");
  for (const bool is_published : {false, true}) {
    if (is_published) {
      ASSERT_OK(first_.Query("CREATE PUBLICATION changes FOR TABLE t").error);
    }
    ASSERT_EQ(RunQuery(first_, "BEGIN; UPDATE t SET v = v + 1"), "UPDATE 1000");
    EXPECT_FALSE(MustWait(MakeIncrement(1)));
    EXPECT_EQ(MustWait("UPDATE t SET v = v + 1 WHERE id = 1000"), is_published);
    ASSERT_EQ(RunQuery(first_, "ROLLBACK"), "ROLLBACK");
  }
}

TEST_F(EscrowTest, ReservesColumnsThatTheStoredRowLacks) {
  ASSERT_EQ(
      RunQuery(first_, "ALTER TABLE t ADD note text DEFAULT 'x', ADD fee numeric(6, 2) DEFAULT 3"),
      "ALTER TABLE");
  BeginUpdate(first_, "UPDATE t SET fee = fee + 0.5, n = n + 0.125 WHERE id = 1");
  BeginUpdate(second_, "UPDATE t SET fee = fee - 1 WHERE id = 1 AND fee >= 3");
  ASSERT_EQ(RunQuery(first_, "COMMIT"), "COMMIT");
  EXPECT_EQ(RunQuery(second_, "COMMIT; SELECT concat_ws(' ', n, note, fee) FROM t WHERE id = 1"),
            "1.625 x 2.50");
}

TEST_F(EscrowTest, SchemaChangesOfTheSameTransactionSeeItsDeltas) {
  for (const char* change : {"CREATE INDEX i ON t (v)", "ALTER TABLE t ALTER v TYPE bigint",
                             "ALTER TABLE t ADD CHECK (v <> 12)"}) {
    BeginUpdate(first_, MakeIncrement(1));
    const std::string expected_balance = RunQuery(first_, "SELECT v FROM t WHERE id = 1");
    ASSERT_EQ(RunQuery(first_, fmt::format("{}; COMMIT", change)), "COMMIT");
    EXPECT_EQ(RunQuery(first_, "SELECT id FROM t WHERE v = " + expected_balance), "1") << change;
    ASSERT_OK(first_.Query("DROP INDEX IF EXISTS i").error);
  }
}

TEST_F(EscrowTest, LargeTransactionCommitsItsReservations) {
  BeginUpdate(first_, MakeIncrement(1));
  ASSERT_EQ(RunQuery(first_,
                     "INSERT INTO t SELECT i, 0, repeat('x', 100) || i FROM generate_series(3, "
                     "20000) i; PREPARE TRANSACTION 'g'"),
            "PREPARE TRANSACTION");
  ASSERT_EQ(RunQuery(second_, MakeIncrement(2)), "UPDATE 1");
  ASSERT_EQ(RunQuery(second_, "COMMIT PREPARED 'g'"), "COMMIT PREPARED");
  ASSERT_EQ(RunQuery(second_, "UPDATE t SET v = v + 1"), "UPDATE 20000");
  EXPECT_EQ(RunQuery(second_, "SELECT sum(v) FROM t"), "20013");
}

TEST_F(EscrowTest, IncrementsPassADeletionThatKeyShareLocksBlock) {
  const std::string key_share = "BEGIN; SELECT FROM t WHERE id = 1 FOR KEY SHARE";
  ASSERT_OK(first_.Query(key_share + "; PREPARE TRANSACTION 'forgotten'").error);
  ASSERT_OK(first_.Query(key_share).error);
  auto deletion = StartWaitingQuery(third_, "DELETE FROM t WHERE id = 1 RETURNING v");
  EXPECT_EQ(RunQuery(first_, MakeIncrement(1)), "UPDATE 1");
  EXPECT_EQ(RunQuery(second_, MakeIncrement(1)), "UPDATE 1");
  EXPECT_EQ(RunQuery(first_, "COMMIT"), "COMMIT");
  EXPECT_EQ(RunQuery(second_, "ROLLBACK PREPARED 'forgotten'"), "ROLLBACK PREPARED");
  EXPECT_EQ(deletion.get(), "12");
}

TEST_F(EscrowTest, ReservationHeldBackForAWaiterResumesIfTheWaiterStaysBlocked) {
  BeginUpdate(first_, MakeIncrement(1));
  ASSERT_EQ(RunQuery(first_, "PREPARE TRANSACTION 'forgotten'"), "PREPARE TRANSACTION");
  auto deletion = StartWaitingQuery(third_, "DELETE FROM t WHERE id = 1 RETURNING v");
  for (int count = 0; count < 3; ++count) EXPECT_EQ(RunQuery(first_, MakeIncrement(1)), "UPDATE 1");
  ASSERT_EQ(RunQuery(second_, "ROLLBACK PREPARED 'forgotten'"), "ROLLBACK PREPARED");
  EXPECT_EQ(deletion.get(), "13");
  EXPECT_EQ(
      RunQuery(first_,
               "SELECT concat_ws(' ', relation, scope, key, row_locking) FROM "
               "tallydb_lock_contention WHERE wait_count > 0 AND wait_time > '0' ORDER BY scope"),
      "t all rows escrow,t row (1) escrow");
}

}  // namespace
}  // namespace tallydb::sql
