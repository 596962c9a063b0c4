#include "transaction/node_context.h"
#include "transaction/primary_state.h"
#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

class GeneratedUuidTest : public TransactionFixture {
 protected:
  static std::string GenerateUuid(TestConnection& connection, int random_number = 0) {
    std::string uuid = fmt::format("{:<16}", random_number);
    connection.RegisterRandomUuid(std::span<char, GeneratedUuids::kUuidSizeBytes>(uuid));
    return uuid;
  }

  static bool InsertRow(TestConnection& connection, const std::string& name) {
    EXPECT_OK(connection.Begin({}));
    return GetValueOrAbort(connection.Insert(MakeRowKey(name), "1"));
  }

  // The row cache erases the entry of an inserted key during later commits in its shard.
  void EvictInsertedKeys() {
    for (int commit_count = 0; commit_count < 20; ++commit_count) {
      const auto connection = Begin();
      for (int row_count = 0; row_count < 200; ++row_count)
        ASSERT_TRUE(InsertRow(*connection, std::to_string(++filler_count_)));
      ASSERT_OK(connection->Commit());
      ASSERT_OK(connection->WaitForDependencies().GetStatus());
    }
  }

  static uint64_t GetEngineReadCount(TestConnection& connection) {
    return connection.GetNode().GetCounters().row_cache_miss_count;
  }

  static void ExpectDuplicateInEngine(TestConnection& connection, const std::string& name) {
    const uint64_t read_count = GetEngineReadCount(connection);
    EXPECT_FALSE(InsertRow(connection, name));
    EXPECT_EQ(GetEngineReadCount(connection), read_count + 1);
  }

  int filler_count_ = 0;
};

TEST_F(GeneratedUuidTest, InsertionNeedsNoEngineReadAndFindsOwnDuplicate) {
  const auto connection = Begin();
  const std::string name = "prefix" + GenerateUuid(*connection) + "suffix";
  const uint64_t read_count = GetEngineReadCount(*connection);
  EXPECT_TRUE(InsertRow(*connection, name));
  EXPECT_FALSE(InsertRow(*connection, name));
  EXPECT_EQ(GetEngineReadCount(*connection), read_count);
}

TEST_F(GeneratedUuidTest, LaterCommitOfAnotherTransactionIsDuplicate) {
  const auto connection = Begin();
  const std::string name = GenerateUuid(*connection);
  CommitRows({{name, "2"}});
  EvictInsertedKeys();
  ExpectDuplicateInEngine(*connection, name);
}

TEST_F(GeneratedUuidTest, LaterWriteWithoutRowLockIsDuplicate) {
  for (const bool is_prepared : {false, true}) {
    const auto connection = Begin();
    const std::string name = GenerateUuid(*connection, is_prepared ? 1 : 0);
    const auto loader = Begin();
    ASSERT_OK(loader->DeclarePrivateKeyspace(kFirstUserKeyspace));
    ASSERT_TRUE(InsertRow(*loader, name));
    ASSERT_OK(is_prepared ? loader->Prepare("load") : loader->Commit());
    if (is_prepared) {
      ASSERT_OK(loader->DecidePrepared({"load", Decision::kCommit, "user"}).GetStatus());
    }
    ExpectDuplicateInEngine(*connection, name);
  }
}

TEST_F(GeneratedUuidTest, RepeatedRandomBitsGiveAnotherUuidAfterCommit) {
  const auto connection = Begin();
  const std::string name = GenerateUuid(*connection);
  ASSERT_TRUE(InsertRow(*connection, name));
  ASSERT_OK(connection->Commit());
  ASSERT_OK(connection->WaitForDependencies().GetStatus());
  EXPECT_NE(GenerateUuid(*Begin()), name);
}

}  // namespace
}  // namespace tallydb
