// Sends random sequences of protocol messages, valid or not. Most useful under AddressSanitizer.

#include <gtest/gtest.h>

#include <random>

#include "base/testing/status_assertions.h"
#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

// A statement keeps the sum of v only if it writes all of its rows or none.
constexpr std::string_view kStatements[] = {
    "",
    "BEGIN",
    "BEGIN",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
    "COMMIT",
    "COMMIT AND CHAIN",
    "ROLLBACK",
    "SAVEPOINT s",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "ROLLBACK TO s",
    "RELEASE s",
    "SELECT * FROM t",
    "SELECT id, 1 / (3 - id) FROM t FOR UPDATE",
    "SELECT $1 || id FROM t ORDER BY v",
    "UPDATE t SET v = v + 2 * id - 5 RETURNING *",
    "UPDATE t SET v = v + 2 * id - 5 RETURNING 1 / (3 - id)",
    "INSERT INTO t (id, v) VALUES (9, 1), (1, -1)",
    "PREPARE a (text) AS SELECT $1, * FROM t",
    "EXECUTE a ('text')",
    "EXECUTE b",
    "DEALLOCATE a",
    "DECLARE a CURSOR FOR SELECT * FROM t",
    "DECLARE b CURSOR WITH HOLD FOR SELECT 1 / (4 - id) FROM t",
    "FETCH a",
    "FETCH 2 b",
    "MOVE ALL a",
    "CLOSE a",
    "CLOSE ALL",
    "DISCARD ALL",
    "SHOW ALL",
    "SET LOCAL application_name = 'x'",
    "COPY t TO STDOUT",
    "LOCK t",
    "ALTER TABLE t ADD w serial",
    "ALTER TABLE t DROP w",
    "ALTER TABLE t ALTER v TYPE bigint",
    "CREATE INDEX CONCURRENTLY by_v ON t (v)",
    "DROP INDEX by_v"};

constexpr std::string_view kNames[] = {"", "", "a", "b"};

Status SendRandomMessage(Session& session, std::mt19937& random) {
  const std::string text(kStatements[random() % std::size(kStatements)]);
  const std::string_view name = kNames[random() % std::size(kNames)];
  const std::string_view other_name = kNames[random() % std::size(kNames)];
  const std::string value(40, 'p');
  const std::vector<std::optional<std::string_view>> values(random() % 4 == 0 ? 1 : 0, value);
  const uint32_t row_limit = random() % 3;
  switch (random() % 12) {
    case 0:
      return session.DescribeStatement(name);
    case 1:
      return session.DescribePortal(name);
    case 2:
      session.CloseStatement(name);
      session.ClosePortal(other_name);
      return MakeOkStatus();
    case 3:
      return session.Sync();
    case 4:
      return session.Bind({name, other_name, {}, values});
    case 5:
    case 6:
      return session.Execute(name, row_limit);
    case 7:
    case 8:
      RETURN_IF_ERROR(session.Parse(other_name, text, {}));
      RETURN_IF_ERROR(session.Bind({name, other_name, {}, values, {}, row_limit == 0}));
      return session.Execute(name, row_limit);
    default:
      return session.ExecuteSimpleQuery(text);
  }
}

TEST(RandomMessageTest, KeepsStatementsAtomicAndReleasesEveryLock) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    TestNode node;
    TestClient observer(node);
    ASSERT_OK(observer
                  .Query("CREATE TABLE t (id int PRIMARY KEY, v int); "
                         "INSERT INTO t SELECT i, 0 FROM generate_series(1, 4) i")
                  .error);
    {
      TestClient client(node);
      for (int i = 0; i < 400; ++i) {
        const Status status = SendRandomMessage(client.GetSession(), random);
        ASSERT_NE(status.GetCode(), StatusCode::kInternalError) << status.ToString();
        if (status.IsOk()) continue;
        // Most statements fail in a failed block, so leave it soon.
        ASSERT_OK(client.GetSession().Sync());
        if (client.Finish(status).transaction_status == TransactionStatus::kFailed &&
            !client.Query("ROLLBACK TO s").error.IsOk()) {
          ASSERT_OK(client.Query("ROLLBACK; BEGIN; SAVEPOINT s").error);
        }
      }
    }
    const ClientOutput output =
        observer.Query("BEGIN; LOCK t NOWAIT; SELECT count(*), sum(v) FROM t");
    ASSERT_EQ(output.lines, std::vector<std::string>{"4|0"});
  }
}

}  // namespace
}  // namespace tallydb::sql
