#include "sql/catalog/identifier_allocator.h"

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "engine/keyspace.h"
#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class IdentifierWraparoundTest : public testing::Test {
 protected:
  // Makes the next identifier the lowest one that is not in use.
  void WrapAround() {
    constexpr int64_t kCycleSize = kMaximumObjectId + 1 - ToInteger(kFirstUserKeyspace);
    TransactionConnection connection(node_.GetStorage().GetManager(),
                                     node_.GetStorage().GetManager().AllocateConnectionId());
    ASSERT_OK(connection.BeginTransaction(IsolationLevel::kReadCommitted));
    ASSERT_OK(SequenceAllocator().SetPosition(
        connection, MakeObjectCounter(), {kMaximumObjectId + kCycleSize * cycle_count_++, false}));
    // The node first issues the rest of the range that it has reserved.
    TestClient consumer(node_);
    for (std::string id; id != std::to_string(kMaximumObjectId);) {
      id = RunChecked(consumer,
                      "BEGIN; CREATE SCHEMA probe; SELECT 'probe'::regnamespace::oid; ROLLBACK")
               .at(0);
    }
  }

  static std::vector<std::string> RunChecked(TestClient& client, std::string_view text) {
    const ClientOutput output = client.Query(text);
    EXPECT_OK(output.error) << text;
    return output.lines;
  }

  static void CreateFilledTable(TestClient& client, std::string_view name) {
    RunChecked(
        client,
        fmt::format("CREATE TABLE {0} (id serial PRIMARY KEY, code text UNIQUE CHECK (code <> ''));"
                    "INSERT INTO {0} (code) VALUES ('{0}')",
                    name));
  }

  void ExpectIntactTables(const std::vector<std::string>& names) {
    TestClient reader(node_);
    for (const std::string& name : names) {
      EXPECT_THAT(
          RunChecked(reader, fmt::format("TABLE {0}; SELECT id FROM {0} WHERE code = '{0}'", name)),
          ElementsAre("1|" + name, "1"));
    }
    EXPECT_THAT(
        RunChecked(
            reader,
            "SELECT oid FROM (SELECT oid FROM pg_class UNION ALL SELECT oid FROM pg_constraint"
            "  UNION ALL SELECT oid FROM pg_namespace) objects GROUP BY oid HAVING count(*) > 1"),
        IsEmpty());
  }

  TestNode node_;
  TestClient client_{node_};
  TestClient other_client_{node_};
  int64_t cycle_count_ = 0;
};

TEST_F(IdentifierWraparoundTest, SkipsIdentifiersOfCommittedObjects) {
  CreateFilledTable(client_, "accounts");
  WrapAround();
  CreateFilledTable(client_, "postings");
  WrapAround();
  CreateFilledTable(client_, "payouts");
  ExpectIntactTables({"accounts", "postings", "payouts"});
}

TEST_F(IdentifierWraparoundTest, ReusesIdentifierButNeitherKeyspaceNorSequencePosition) {
  const std::string describe_table =
      "SELECT unnest(ARRAY[oid, relfilenode]) FROM pg_class WHERE relname = 'accounts'";
  CreateFilledTable(client_, "accounts");
  for (int cycle = 0; cycle < 2; ++cycle) {
    const std::vector<std::string> dropped =
        RunChecked(client_, describe_table + "; DROP TABLE accounts");
    WrapAround();
    CreateFilledTable(client_, "accounts");
    EXPECT_THAT(RunChecked(client_, describe_table),
                ElementsAre(dropped.at(0), testing::Ne(dropped.at(1))));
    ExpectIntactTables({"accounts"});
  }
}

TEST_F(IdentifierWraparoundTest, CopiedIdentityKeepsItsStartValue) {
  RunChecked(client_, "CREATE TABLE accounts (id int GENERATED ALWAYS AS IDENTITY (START 10))");
  WrapAround();
  EXPECT_THAT(RunChecked(client_,
                         "CREATE TABLE wallets (LIKE accounts INCLUDING IDENTITY);"
                         "INSERT INTO wallets DEFAULT VALUES RETURNING id"),
              ElementsAre("10"));
}

TEST_F(IdentifierWraparoundTest, SkipsIdentifiersOfOpenAndPreparedTransactions) {
  RunChecked(other_client_, "BEGIN");
  CreateFilledTable(other_client_, "holds");
  RunChecked(other_client_, "PREPARE TRANSACTION 'holds'");
  node_.GetStorage().ChangeRole(NodeRole::kPrimary);
  TestClient open_client(node_);
  RunChecked(open_client, "BEGIN");
  CreateFilledTable(open_client, "accounts");
  WrapAround();
  TestClient new_client(node_);
  CreateFilledTable(new_client, "postings");
  RunChecked(new_client, "COMMIT PREPARED 'holds'");
  WrapAround();
  for (const char* name : {"payouts", "refunds", "fees", "cards", "limits", "rates"})
    CreateFilledTable(open_client, name);
  RunChecked(open_client, "COMMIT");
  ExpectIntactTables({"holds", "accounts", "postings", "payouts", "rates"});
}

TEST_F(IdentifierWraparoundTest, SkipsIdentifierOfEmptyTemporarySchema) {
  RunChecked(other_client_, "CREATE TEMP TABLE batch () ON COMMIT DROP");
  WrapAround();
  RunChecked(client_, "CREATE SCHEMA ledger");
  RunChecked(other_client_, "DISCARD TEMP");
  EXPECT_THAT(RunChecked(client_, "SELECT to_regnamespace('ledger')"), ElementsAre("ledger"));
}

TEST_F(IdentifierWraparoundTest, ReusesKeyspaceThatWasRolledBack) {
  const std::string truncate_table =
      "TRUNCATE batch; SELECT relfilenode FROM pg_class WHERE relname = 'batch';";
  RunChecked(client_, "CREATE TABLE batch (id int)");
  WrapAround();
  const auto keyspace =
      RunChecked(client_, "BEGIN;" + truncate_table + "INSERT INTO batch VALUES (1); ROLLBACK");
  EXPECT_EQ(RunChecked(client_, "BEGIN; SAVEPOINT first;" + truncate_table +
                                    "INSERT INTO batch VALUES (2); ROLLBACK TO first; COMMIT"),
            keyspace);
  EXPECT_EQ(RunChecked(other_client_, truncate_table + "INSERT INTO batch VALUES (3)"), keyspace);
  EXPECT_THAT(RunChecked(client_, "TABLE batch"), ElementsAre("3"));
  EXPECT_NE(RunChecked(client_, truncate_table), keyspace);
}

}  // namespace
}  // namespace tallydb::sql
