// Inputs that are large enough for operators to spill and for joins to change their method.

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

// The parameter is the memory budget.
class LargeInputTest : public testing::TestWithParam<size_t> {
 protected:
  // Each of the groups 0 to 4999 has four items; only the even groups have a label.
  void SetUp() override {
    ASSERT_OK(client_
                  .Query("CREATE TABLE items (id int PRIMARY KEY, grp int, memo text);"
                         "CREATE TABLE labels (grp int PRIMARY KEY, label text);"
                         "INSERT INTO items SELECT n, n * 7 % 5000, repeat('x', 40) || n"
                         "  FROM generate_series(1, 20000) n;"
                         "INSERT INTO labels SELECT n, repeat('y', 100) || n"
                         "  FROM generate_series(0, 4999, 2) n")
                  .error);
  }

  void TearDown() override {
    EXPECT_EQ(node_.GetStorage().GetManager().GetWorkMemoryBudget().GetUsedBytes(), 0);
  }

  std::string QueryText(std::string_view text) {
    return fmt::format("{}", fmt::join(client_.Query(text).lines, " "));
  }

  TestNode node_{{.work_memory_size_bytes = GetParam()}};
  TestClient client_{node_};
};

TEST_P(LargeInputTest, Sorts) {
  EXPECT_EQ(QueryText("SELECT id FROM items ORDER BY memo DESC OFFSET 19998"), "10 1");
  EXPECT_EQ(QueryText("SELECT id FROM items ORDER BY grp, id DESC LIMIT 2 OFFSET 3"), "5000 17143");
}

TEST_P(LargeInputTest, ReadsWithQueryWhileAnotherReaderExtendsIt) {
  EXPECT_EQ(
      QueryText("WITH stored AS MATERIALIZED (SELECT id, memo FROM items)"
                " SELECT count(DISTINCT memo), sum(CASE WHEN id % 5000 = 1 THEN"
                "   (SELECT b.id FROM stored b OFFSET a.id + 3000 LIMIT 1) END) FROM stored a"),
      "20000|42008");
}

TEST_P(LargeInputTest, Groups) {
  EXPECT_EQ(
      QueryText("SELECT count(*), min(n), max(n), sum(total) FROM"
                " (SELECT count(*) AS n, sum(id) AS total, max(memo) FROM items GROUP BY grp) t"),
      "5000|4|4|200010000");
  EXPECT_EQ(
      QueryText("SELECT count(*) FROM (SELECT DISTINCT memo FROM items, generate_series(1, 2)) t"),
      "20000");
  EXPECT_EQ(
      QueryText("SELECT count(DISTINCT memo), count(DISTINCT grp) FROM items GROUP BY id % 2"),
      "10000|2500 10000|2500");
}

TEST_P(LargeInputTest, JoinsWithoutIndex) {
  EXPECT_EQ(QueryText("SELECT count(*), count(b.id), sum(a.id - b.id) FROM items a"
                      " LEFT JOIN items b ON b.memo = a.memo || '0'"),
            "20000|2000|-18009000");
  EXPECT_EQ(
      QueryText("SELECT count(*) FROM items WHERE memo NOT IN (SELECT memo || '0' FROM items)"),
      "18000");
  EXPECT_EQ(QueryText("SELECT count(*) FROM labels l WHERE EXISTS"
                      " (SELECT FROM items i WHERE i.grp = l.grp AND i.id > 17500)"),
            "1250");
}

TEST_P(LargeInputTest, JoinKeepsTheIndexOrderOfItsOuterSide) {
  EXPECT_EQ(QueryText("SELECT a.id FROM items a LEFT JOIN items b ON b.grp = a.grp AND b.memo > ''"
                      " ORDER BY a.id OFFSET 79999"),
            "20000");
}

TEST_P(LargeInputTest, JoinChangesFromIndexToHashTable) {
  EXPECT_EQ(
      QueryText("SELECT count(*), count(label), sum(substr(label, 101)::int - i.grp)"
                " FROM items i LEFT JOIN labels l ON l.grp = i.grp AND l.label NOT LIKE '%0'"),
      "20000|8000|0");
}

TEST_P(LargeInputTest, ExistsOverAWholeTableChangesFromIndexToHashTable) {
  ASSERT_OK(client_.Query("CREATE INDEX ON items (grp)").error);
  const std::string subquery = "(SELECT FROM items i WHERE i.grp = l.grp AND i.id > 17500)";
  EXPECT_EQ(QueryText("SELECT count(*) FROM labels l WHERE EXISTS " + subquery), "1250");
  ASSERT_OK(client_.Query("BEGIN; INSERT INTO labels VALUES (5000, 'unused')").error);
  EXPECT_EQ(client_.Query("DELETE FROM labels l WHERE NOT EXISTS " + subquery + " RETURNING grp")
                .lines.size(),
            1251);
  ASSERT_OK(client_.Query("COMMIT").error);
  EXPECT_EQ(QueryText("SELECT count(*) FROM labels l WHERE NOT EXISTS " + subquery), "0");
}

TEST_P(LargeInputTest, HashTableBuildIgnoresErrorsInRowsThatNoLookupReads) {
  EXPECT_EQ(QueryText("SELECT count(l.grp) FROM items i LEFT JOIN labels l"
                      " ON l.grp = i.grp % 100 AND 1 / (l.grp - 200) = 0"),
            "10000");
}

TEST_P(LargeInputTest, StoresReturnedRowsAndTriggerEvents) {
  ASSERT_OK(client_.Query("CREATE TABLE copies (id int REFERENCES items, memo text)").error);
  EXPECT_EQ(QueryText("WITH added AS (INSERT INTO copies SELECT id, memo FROM items RETURNING *)"
                      " SELECT count(DISTINCT memo) FROM added"),
            "20000");
  EXPECT_EQ(QueryText("INSERT INTO copies SELECT id + 1 FROM items"), "ERROR 23503");
  EXPECT_EQ(client_.Query("DELETE FROM copies RETURNING memo").lines.size(), 20000);
}

INSTANTIATE_TEST_SUITE_P(Budgets, LargeInputTest, testing::Values(0, 256 << 20));

}  // namespace
}  // namespace tallydb::sql
