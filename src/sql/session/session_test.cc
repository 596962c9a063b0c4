#include <gmock/gmock.h>

#include <atomic>
#include <set>
#include <thread>

#include "base/testing/status_assertions.h"
#include "sql/testing/test_client.h"
#include "transaction/testing/fake_commit_service.h"

namespace tallydb::sql {
namespace {

using testing::ElementsAre;

class SessionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(client_.Query("CREATE TABLE t (id int PRIMARY KEY, v int)").error);
    ASSERT_OK(client_.Query("INSERT INTO t SELECT i, 0 FROM generate_series(1, 5) i").error);
  }

  void OpenPortal(std::string_view name, std::string_view text) {
    ASSERT_OK(session_.Parse("", text, {}));
    ASSERT_OK(session_.Bind({.portal_name = name}));
  }

  void WaitForLockWaiter() {
    while (node_.GetStorage().GetManager().ListLockWaits().empty()) std::this_thread::yield();
  }

  TestNode node_;
  TestClient client_{node_};
  Session& session_ = client_.GetSession();
  TestClient other_client_{node_};
};

TEST_F(SessionTest, DescribesInferredParameterTypes) {
  ASSERT_OK(session_.Parse("s", "SELECT v AS value FROM t WHERE id = $1 LIMIT $2", {}));
  const ClientOutput output = client_.Finish(session_.DescribeStatement("s"));
  EXPECT_THAT(output.parameter_type_oids, ElementsAre(23, 20));
  EXPECT_THAT(output.column_names, ElementsAre("value"));
}

TEST_F(SessionTest, RefusesBindWithWrongParameterCount) {
  EXPECT_THAT(client_.QueryExtended("SELECT $1::int", {"1", "2"}).lines,
              ElementsAre("ERROR 08P01"));
}

TEST_F(SessionTest, BindParameterDoesNotReplaceGid) {
  ASSERT_OK(client_.Query("BEGIN").error);
  ASSERT_OK(session_.Parse("", "PREPARE TRANSACTION 'literal'", {{25}}));
  ASSERT_OK(session_.Bind({.parameter_values = {{"parameter"}}}));
  ASSERT_OK(client_.Finish(session_.Execute("", 0)).error);
  EXPECT_THAT(client_.Query("SELECT gid FROM pg_prepared_xacts").lines, ElementsAre("literal"));
}

TEST_F(SessionTest, AnswersARecoveryScanThatFiltersByRoleMembership) {
  ASSERT_OK(client_.Query("CREATE ROLE payments; CREATE ROLE teller IN ROLE payments").error);
  ASSERT_OK(client_.Query("BEGIN; PREPARE TRANSACTION 'branch'").error);
  EXPECT_THAT(client_
                  .Query("SELECT gid FROM pg_prepared_xacts WHERE database = current_database()"
                         " AND pg_has_role(current_user, owner, 'member')")
                  .lines,
              ElementsAre("branch"));
  EXPECT_THAT(
      client_
          .Query("SELECT pg_has_role('teller', 'payments', 'USAGE'),"
                 " pg_has_role('payments', 'teller', 'MEMBER'), pg_has_role('teller', 'member')")
          .lines,
      ElementsAre("t|f|t"));
  EXPECT_THAT(client_.Query("SELECT pg_has_role('missing', 'member')").lines,
              ElementsAre("ERROR 42704"));
}

TEST_F(SessionTest, StatementsBeforeSyncAreOneTransaction) {
  OpenPortal("", "DELETE FROM t");
  ASSERT_OK(session_.Execute("", 0));
  EXPECT_THAT(client_.QueryExtended("SELECT 1 / count(*) FROM t").lines,
              ElementsAre("ERROR 22012"));
  EXPECT_THAT(client_.Query("SELECT count(*) FROM t").lines, ElementsAre("5"));
}

TEST_F(SessionTest, SuspendedPortalKeepsItsSnapshotAndEndsWithItsTransaction) {
  ASSERT_OK(client_.Query("BEGIN").error);
  OpenPortal("p", "SELECT id, (SELECT v FROM t u WHERE u.id = t.id) FROM t");
  ClientOutput output = client_.Finish(session_.Execute("p", 2));
  EXPECT_THAT(output.lines, ElementsAre("1|0", "2|0"));
  EXPECT_THAT(output.command_tags, ElementsAre("SUSPENDED"));
  ASSERT_OK(other_client_.Query("UPDATE t SET v = 1").error);
  EXPECT_THAT(client_.Finish(session_.Execute("p", 1)).lines, ElementsAre("3|0"));
  EXPECT_THAT(client_.Query("SELECT sum(v) FROM t").lines, ElementsAre("5"));
  output = client_.Finish(session_.Execute("p", 0));
  EXPECT_THAT(output.lines, ElementsAre("4|0", "5|0"));
  EXPECT_THAT(output.command_tags, ElementsAre("SELECT 2"));
  ASSERT_OK(client_.Query("COMMIT").error);
  EXPECT_EQ(session_.Execute("p", 0).GetCode(), StatusCode::kInvalidCursorName);
}

TEST_F(SessionTest, HeldCursorSpillsItsRows) {
  ASSERT_OK(client_
                .Query("DECLARE c CURSOR WITH HOLD FOR SELECT i, repeat('x', i % 3) "
                       "FROM generate_series(1, 100000) i")
                .error);
  EXPECT_THAT(client_.Query("MOVE 99998 FROM c; FETCH ALL FROM c").lines,
              ElementsAre("99999|", "100000|x"));
}

TEST_F(SessionTest, WriteWithRowLimitWritesEveryRowOnce) {
  OpenPortal("", "UPDATE t SET v = v + 1 RETURNING id");
  ASSERT_OK(session_.Execute("", 1));
  EXPECT_THAT(client_.Finish(session_.Sync()).command_tags, ElementsAre("SUSPENDED"));
  OpenPortal("", "UPDATE t SET v = v + 1");
  ASSERT_OK(session_.Execute("", 0));
  EXPECT_THAT(client_.Finish(session_.Execute("", 0)).lines, ElementsAre("ERROR 55000"));
  EXPECT_THAT(client_.Query("SELECT sum(v) FROM t").lines, ElementsAre("5"));
}

TEST_F(SessionTest, ErrorPositionCountsCharactersOfTheWholeQuery) {
  EXPECT_EQ(client_.Query("SELECT 'é'; SELECT 1234, x FROM t").error.GetFields().position, 26);
  EXPECT_EQ(client_.Query("SELECT 'é'; SELECT 1234 1").error.GetFields().position, 25);
}

TEST_F(SessionTest, ReportsChangedParameters) {
  ASSERT_OK(client_.Query("BEGIN; SET LOCAL TIME ZONE 'Europe/Berlin'").error);
  EXPECT_EQ(client_.GetParameters().at("TimeZone"), "Europe/Berlin");
  ASSERT_OK(client_.Query("COMMIT").error);
  EXPECT_EQ(client_.GetParameters().at("TimeZone"), "UTC");
}

TEST_F(SessionTest, LiteralOfPartialIndexPredicateStaysConstant) {
  ASSERT_OK(client_.Query("CREATE UNIQUE INDEX ON t (v) WHERE id > 5").error);
  for (int id = 6; id <= 7; ++id) {
    ASSERT_OK(client_
                  .Query(fmt::format("INSERT INTO t VALUES ({}, 0) ON CONFLICT (v) WHERE id > 5 "
                                     "DO NOTHING",
                                     id))
                  .error);
  }
  EXPECT_THAT(client_.Query("SELECT id FROM t WHERE v = 0 AND id > 5").lines, ElementsAre("6"));
  EXPECT_THAT(client_.Query("SELECT id FROM t WHERE v = 0 AND id > 4 ORDER BY 1").lines,
              ElementsAre("5", "6"));
}

TEST_F(SessionTest, WriterThatWaitedForDdlMaintainsTheNewIndex) {
  ASSERT_OK(client_
                .Query("BEGIN; CREATE UNIQUE INDEX ON t (v) WHERE v > 0; "
                       "UPDATE t SET v = 7 WHERE id = 1")
                .error);
  std::thread writer([&] {
    EXPECT_THAT(other_client_.Query("INSERT INTO t VALUES (6, 7)").lines,
                ElementsAre("ERROR 23505"));
  });
  WaitForLockWaiter();
  EXPECT_OK(client_.Query("COMMIT").error);
  writer.join();
}

TEST_F(SessionTest, ConcurrentCreatorsOfOneNameDoNotBothSucceed) {
  ASSERT_OK(client_.Query("BEGIN; CREATE TABLE u (a int)").error);
  std::thread creator([&] {
    EXPECT_THAT(other_client_.Query("CREATE SEQUENCE u").lines, ElementsAre("ERROR 42P07"));
  });
  WaitForLockWaiter();
  EXPECT_OK(client_.Query("COMMIT").error);
  creator.join();
}

TEST_F(SessionTest, ConcurrentIndexBuildMatchesConcurrentWrites) {
  ASSERT_OK(client_.Query("INSERT INTO t SELECT i, i FROM generate_series(6, 20000) i").error);
  std::atomic<bool> is_built = false;
  std::thread writer([&] {
    for (int i = 0; !is_built; ++i) {
      EXPECT_OK(
          other_client_
              .Query(fmt::format(
                  "UPDATE t SET v = v + 1 WHERE id = {0}; DELETE FROM t WHERE id = {1}; INSERT "
                  "INTO t VALUES ({2}, 1); UPDATE t SET id = -id - 1000000 WHERE id = {1} + 1",
                  i * 7919L % 20000, i * 104729L % 20000, -i))
              .error);
    }
  });
  EXPECT_OK(client_.Query("CREATE INDEX CONCURRENTLY by_v ON t (v)").error);
  is_built = true;
  writer.join();
  const std::string index_query = "SELECT v, id FROM t WHERE v >= 0 ORDER BY v, id";
  EXPECT_THAT(client_.Query("EXPLAIN " + index_query).lines,
              testing::Contains(testing::HasSubstr("by_v")));
  EXPECT_EQ(client_.Query(index_query).lines,
            client_.Query("SELECT v, id FROM t ORDER BY v + 0, id").lines);
}

TEST_F(SessionTest, SequenceNeverRepeatsAcrossConnectionsAndEpochs) {
  ASSERT_OK(client_.Query("CREATE SEQUENCE s").error);
  std::set<std::string> values;
  for (int epoch = 0; epoch < 3; ++epoch) {
    std::vector<ClientOutput> outputs(4);
    std::vector<std::jthread> threads;
    threads.reserve(outputs.size());
    for (ClientOutput& output : outputs) {
      threads.emplace_back([&] {
        output = TestClient(node_).Query("SELECT nextval('s') FROM generate_series(1, 1000)");
      });
    }
    threads.clear();
    for (const ClientOutput& output : outputs)
      values.insert(output.lines.begin(), output.lines.end());
    node_.GetStorage().ChangeRole(NodeRole::kPrimary);
  }
  EXPECT_EQ(values.size(), 12000);
}

TEST_F(SessionTest, ReplicaRefusesWrites) {
  ASSERT_OK(client_.Query("CREATE SEQUENCE s").error);
  node_.GetStorage().ChangeRole(NodeRole::kReplica);
  TestClient client(node_);
  EXPECT_EQ(client.GetParameters().at("in_hot_standby"), "on");
  EXPECT_THAT(client.Query("SHOW transaction_read_only; SELECT count(*) FROM t").lines,
              ElementsAre("on", "5"));
  for (const char* text : {"DELETE FROM t", "DROP TABLE t", "SELECT nextval('s')"}) {
    EXPECT_THAT(client.Query(text).lines, ElementsAre("ERROR 25006")) << text;
  }
  EXPECT_TRUE(IsFatalError(client.Query("COMMIT PREPARED 'g'").error));
}

TEST_F(SessionTest, FailedBeginFailsTheBlock) {
  node_.GetStorage().ChangeRole(NodeRole::kReplica);
  TestClient client(node_);
  node_.GetStorage().ChangeRole(NodeRole::kUnavailable);
  EXPECT_EQ(client.Query("BEGIN").transaction_status, TransactionStatus::kFailed);
  node_.GetStorage().ChangeRole(NodeRole::kPrimary);
  EXPECT_THAT(client.Query("DELETE FROM t").lines, ElementsAre("ERROR 25P02"));
  EXPECT_THAT(client.Query("COMMIT").command_tags, ElementsAre("ROLLBACK"));
}

// A commit that is not durable yet has set v to 1 in row 1 and inserted row 6.
class PendingVersionTest : public SessionTest,
                           public testing::WithParamInterface<std::pair<const char*, bool>> {};

TEST_P(PendingVersionTest, ReplyWaitsUnlessItIsATentativeWriteResult) {
  const auto [text, should_wait] = GetParam();
  ASSERT_OK(client_.Query("BEGIN").error);
  FakeCommitService& commit_service = node_.GetStorage().GetCommitService();
  commit_service.SetPaused(true);
  ASSERT_OK(other_client_.GetSession().ExecuteSimpleQuery(
      "UPDATE t SET v = 1 WHERE id = 1; INSERT INTO t VALUES (6, 0)"));
  EXPECT_FALSE(other_client_.GetSession().IsReplyBarrierPassed());

  const Status status = session_.ExecuteSimpleQuery(text);

  EXPECT_EQ(!session_.IsReplyBarrierPassed(), should_wait) << text << ": " << status.ToString();
  commit_service.SetPaused(false);
  EXPECT_OK(session_.WaitForReplyBarrier());
}

INSTANTIATE_TEST_SUITE_P(
    Statements, PendingVersionTest,
    testing::Values(
        std::pair("UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v", false),
        std::pair("UPDATE t SET v = 2 WHERE id = 1 AND v = 0", true),
        std::pair("SELECT v FROM t WHERE id = 1 FOR UPDATE", true),
        std::pair("COPY (SELECT v FROM t WHERE id = 1 FOR UPDATE) TO STDOUT", true),
        std::pair("DECLARE c CURSOR FOR SELECT v FROM t WHERE id = 1 FOR UPDATE; FETCH c", true),
        std::pair("INSERT INTO t VALUES (6, 0)", true),
        std::pair("INSERT INTO t VALUES (6, 0) ON CONFLICT DO NOTHING", true),
        std::pair("UPDATE t SET v = 2 WHERE id = 1; ROLLBACK", true)));

}  // namespace
}  // namespace tallydb::sql
