// The plans of statements on skewed tables, and the change of plan during an execution.

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class CostPlanningTest : public testing::Test {
 protected:
  // The last 10 transfers are pending, and every second one belongs to merchant 1. A scan of
  // by_merchant is recognizable by its descending ids.
  void SetUp() override {
    ASSERT_OK(client_
                  .Query("CREATE TABLE transfers (id int PRIMARY KEY, status text, merchant int, "
                         "minute int, memo text);"
                         "CREATE INDEX by_status ON transfers (status);"
                         "CREATE INDEX by_merchant ON transfers (merchant, id DESC);"
                         "CREATE INDEX by_minute ON transfers (minute);"
                         "CREATE TABLE merchants (id int PRIMARY KEY, name text);"
                         "INSERT INTO merchants SELECT n, 'm' || n FROM generate_series(1, 1000) n;"
                         "INSERT INTO transfers SELECT n, CASE WHEN n > 3990 THEN 'pending' ELSE "
                         "'posted' END,"
                         "  CASE WHEN n % 2 = 0 THEN 1 ELSE n % 1000 END, n / 4, n FROM "
                         "generate_series(1, 4000) n")
                  .error);
  }

  std::string QueryText(std::string_view text) {
    return fmt::format("{}", fmt::join(client_.Query(text).lines, " "));
  }
  std::string Explain(const std::string& query) { return QueryText("EXPLAIN " + query); }

  TestNode node_;
  TestClient client_{node_};
};

TEST_F(CostPlanningTest, ChoosesTheIndexByTheValuesAndFollowsChangesOfTheTable) {
  const std::string query = "SELECT * FROM transfers WHERE ";
  EXPECT_THAT(Explain(query + "status = 'posted' AND merchant = 77"), HasSubstr("by_merchant"));
  EXPECT_THAT(Explain(query + "status = 'pending' AND merchant = 1"), HasSubstr("by_status"));
  EXPECT_THAT(Explain(query + "status = 'posted'"), HasSubstr("Table Scan"));
  EXPECT_THAT(Explain(query + "status = 'posted' ORDER BY minute DESC LIMIT 5"),
              HasSubstr("Backward using by_minute"));
  EXPECT_THAT(Explain(query + "status = 'posted' AND (id = 5 OR minute = 7)"), HasSubstr("Append"));
  ASSERT_OK(client_.Query("UPDATE transfers SET status = 'pending', merchant = id").error);
  EXPECT_THAT(Explain(query + "status = 'pending' AND merchant = 1"), HasSubstr("by_merchant"));
}

TEST_F(CostPlanningTest, DoesNotExpectClusteredRowsAtTheStartOfAnotherOrder) {
  EXPECT_THAT(Explain("SELECT * FROM transfers WHERE minute > 950 ORDER BY id LIMIT 5"),
              HasSubstr("by_minute"));
}

TEST_F(CostPlanningTest, StartsAJoinOrAnExistenceTestWithItsSelectiveSide) {
  EXPECT_THAT(Explain("SELECT * FROM transfers t JOIN merchants m ON m.id = t.merchant WHERE "
                      "status = 'posted' AND m.id BETWEEN 70 AND 72"),
              ContainsRegex("merchants_pkey.*by_merchant"));
  EXPECT_THAT(Explain("SELECT * FROM merchants m WHERE EXISTS (SELECT FROM transfers WHERE "
                      "merchant = m.id AND minute = 5)"),
              ContainsRegex("by_minute.*merchants_pkey"));
}

TEST_F(CostPlanningTest, MeasuresThePartitionsThatHaveRows) {
  ASSERT_OK(client_
                .Query("CREATE TABLE history (id int, status text, merchant int, minute int, memo "
                       "text) PARTITION BY RANGE (minute);"
                       "CREATE INDEX history_status ON history (status); CREATE INDEX "
                       "history_merchant ON history (merchant)")
                .error);
  for (int minute = 0; minute < 20'000; minute += 500) {
    ASSERT_OK(
        client_
            .Query(fmt::format(
                "CREATE TABLE history_{0} PARTITION OF history FOR VALUES FROM ({0}) TO ({1})",
                minute, minute + 500))
            .error);
  }
  ASSERT_OK(client_.Query("INSERT INTO history SELECT * FROM transfers").error);
  const std::string query = "SELECT * FROM history WHERE ";
  EXPECT_THAT(Explain(query + "status = 'posted' AND merchant = 77"),
              HasSubstr("history_merchant"));
  EXPECT_THAT(Explain(query + "status = 'pending' AND merchant = 1"), HasSubstr("history_status"));
  EXPECT_THAT(Explain("(COSTS) " + query + "minute < 500"),
              ContainsRegex("Table Scan.*estimated rows=1999"));
}

TEST_F(CostPlanningTest, ReadsNoTableBehindAFalseCondition) {
  for (const char* source : {"merchants m LEFT JOIN transfers t ON t.id = m.id AND false",
                             "transfers WHERE EXISTS (SELECT FROM merchants WHERE id = 0)"}) {
    EXPECT_THAT(Explain(fmt::format("(ANALYZE, COSTS OFF) SELECT * FROM {}", source)),
                ContainsRegex("on transfers( t)? .never executed"));
  }
}

TEST_F(CostPlanningTest, GroupsInTheOrderOfAnIndex) {
  const std::string plan =
      Explain("SELECT minute, count(*) FROM transfers GROUP BY 1 ORDER BY 1 LIMIT 3");
  EXPECT_THAT(plan, HasSubstr("Sorted Aggregate"));
  EXPECT_THAT(plan, Not(HasSubstr("Sort by")));
}

TEST_F(CostPlanningTest, PlansEachLongExecutionOfAPreparedStatementForItsParameters) {
  ASSERT_OK(client_
                .Query("PREPARE page AS SELECT id FROM transfers WHERE status = $1 AND ($2::int IS "
                       "NULL OR merchant = $2)")
                .error);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(QueryText("EXECUTE page('posted', 77)"), "3077 2077 1077 77");
    EXPECT_EQ(QueryText("EXECUTE page('pending', 1)"), "3992 3994 3996 3998 4000");
    EXPECT_EQ(client_.Query("EXECUTE page('posted', NULL)").lines.size(), 3990);
  }
}

TEST_F(CostPlanningTest, RepeatedQueryStartsWithItsLearnedPlanForOtherValues) {
  ASSERT_OK(
      client_.Query("PREPARE page AS SELECT id FROM transfers WHERE status = $1 AND merchant = $2")
          .error);
  EXPECT_EQ(QueryText("EXECUTE page('pending', 1)"), "3992 3994 3996 3998 4000");
  for (int merchant = 11; merchant < 20; merchant += 2) {
    EXPECT_EQ(QueryText(fmt::format("EXECUTE page('posted', {})", merchant)),
              fmt::format("30{0} 20{0} 10{0} {0}", merchant));
  }
  ASSERT_OK(client_.Query("UPDATE transfers SET status = 'held' WHERE id IN (5, 1005)").error);
  EXPECT_EQ(QueryText("EXECUTE page('held', 5)"), "1005 5");
  // The learned plan would read every transfer of this merchant.
  EXPECT_EQ(QueryText("EXECUTE page('pending', 1)"), "3992 3994 3996 3998 4000");
}

TEST_F(CostPlanningTest, PlansAWriteBeforeItsFirstLock) {
  EXPECT_EQ(
      QueryText("DELETE FROM transfers WHERE status = 'posted' AND merchant = 3 RETURNING id"),
      "3003 2003 1003 3");
}

TEST_F(CostPlanningTest, PlansALongWriteThatFollowsShortOnes) {
  ASSERT_OK(client_
                .Query("PREPARE purge AS DELETE FROM transfers WHERE status = $1 AND merchant = 3 "
                       "RETURNING id")
                .error);
  for (int round = 0; round < 3; ++round) EXPECT_EQ(QueryText("EXECUTE purge('pending')"), "");
  EXPECT_EQ(QueryText("EXECUTE purge('posted')"), "3003 2003 1003 3");
}

TEST_F(CostPlanningTest, SamplesTheMiddleOfALargeTable) {
  ASSERT_OK(client_
                .Query("CREATE TABLE orders AS SELECT n BETWEEN 100 AND 11900 AS is_settled "
                       "FROM generate_series(1, 12000) n")
                .error);
  EXPECT_THAT(Explain("(COSTS) SELECT * FROM orders WHERE is_settled"),
              ContainsRegex("^Filter[^>]*estimated rows=7..."));
}

TEST_F(CostPlanningTest, LocksOnlyTheMatchingRows) {
  ASSERT_OK(
      client_
          .Query("BEGIN; SELECT FROM transfers WHERE status = 'posted' AND minute > 500 FOR UPDATE")
          .error);
  TestClient other(node_);
  EXPECT_EQ(other.Query("SELECT id FROM transfers FOR UPDATE SKIP LOCKED").lines.size(), 2003 + 10);
}

TEST_F(CostPlanningTest, ProbesCauseNoSerializationFailure) {
  ASSERT_OK(client_.Query("BEGIN ISOLATION LEVEL SERIALIZABLE").error);
  EXPECT_EQ(
      QueryText("SELECT id FROM transfers WHERE status = 'posted' AND merchant = 77 AND memo > ''"),
      "3077 2077 1077 77");
  ASSERT_OK(TestClient(node_)
                .Query("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM merchants WHERE id = 1;"
                       "DELETE FROM transfers WHERE id = 4000; COMMIT")
                .error);
  EXPECT_OK(client_.Query("UPDATE merchants SET name = '' WHERE id = 1; COMMIT").error);
}

TEST_F(CostPlanningTest, ConditionsDoNotFailOnRowsThatTheCachedPlanSkips) {
  EXPECT_EQ(QueryText("SELECT count(*) FROM transfers WHERE 1 / (id - 4000) = 0 AND status = "
                      "'posted' AND memo > ''"),
            "3990");
  EXPECT_EQ(
      QueryText("SELECT count(*) FROM transfers t JOIN merchants m ON m.id = t.merchant"
                " WHERE status = 'posted' AND m.id BETWEEN 70 AND 73 AND 10 / (m.id - 72) > 0"),
      "4");
}

TEST_F(CostPlanningTest, ExplainAnalyzeShowsEstimatesRowsAndTimes) {
  const std::string query = "SELECT count(memo) FROM transfers WHERE merchant = 77";
  EXPECT_THAT(
      Explain("(ANALYZE, TIMING OFF) " + query),
      HasSubstr("Aggregate: count(transfers.memo) (estimated rows=1) (actual rows=1 loops=1)"
                "  -> Index Scan using by_merchant on transfers: merchant = 77 (estimated rows=4) "
                "(actual rows=4 loops=1) Rows: 1"));
  EXPECT_THAT(Explain("ANALYZE DELETE FROM transfers WHERE merchant = 77"),
              ContainsRegex("Delete.*actual rows=4 loops=1 total time=[0-9.]+ ms.*Execution Time"));
  EXPECT_EQ(QueryText(query), "0");
}

TEST_F(CostPlanningTest, ReadsRangesOfGidOutcomes) {
  for (int number = 0; number < 1200; ++number) {
    ASSERT_OK(client_.Query(fmt::format("ROLLBACK PREPARED 'g{}'", number)).error);
  }
  const std::string query = "SELECT count(*) FROM tallydb_gid_outcomes ";
  EXPECT_EQ(QueryText(query), "1200");
  for (const auto& [clause, expected] : std::initializer_list<std::pair<std::string, std::string>>{
           {"WHERE gid = 'g1'", "1"},
           {"WHERE gid IN ('g1', 'g11', 'g1', NULL, 'x')", "2"},
           {"WHERE gid LIKE 'g11%'", "111"},
           {"WHERE gid LIKE 'g%0'", "120"},
           {"WHERE gid > 'g99' AND gid <= 'g995'", "6"},
           {"WHERE gid > 'h' AND gid < 'a'", "0"},
           {"JOIN merchants ON gid = 'g' || id * 2", "599"}}) {
    EXPECT_EQ(QueryText(query + clause), expected) << clause;
    EXPECT_THAT(Explain(query + clause), HasSubstr("System Range Scan"));
  }
}

}  // namespace
}  // namespace tallydb::sql
