#include "server/change_stream/record_formatter.h"

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "sql/catalog/catalog_codec.h"

namespace tallydb {
namespace {

TEST(RecordFormatterTest, RenamePrecedesNewTableWithLowerIdentifier) {
  constexpr sql::ObjectId kNewId = 20'000;
  constexpr sql::ObjectId kRenamedId = 30'000;
  std::string mutation_list;
  const auto put_table = [&](const std::string& key, sql::ObjectId id, const char* name) {
    const sql::Table table{.id = id, .name = name, .keyspace = KeyspaceId{id}};
    AppendMutation(mutation_list, {MutationType::kPut, key, sql::EncodeCatalogObject(table)});
  };
  put_table(sql::MakeCatalogKey(kNewId), kNewId, "postings");
  put_table(sql::MakeCatalogKey(kRenamedId), kRenamedId, "archive");
  put_table(sql::MakeTableHistoryKey(LogIndex{1}, kRenamedId), kRenamedId, "postings");
  std::string output;
  ASSERT_OK(RecordFormatter(LogFormat::kJson)
                .AppendRecord({.type = GroupRecordType::kCommit, .mutation_list = mutation_list},
                              output));
  EXPECT_THAT(output, testing::ContainsRegex(R"("previous_name":"postings".*"name":"postings")"));
}

}  // namespace
}  // namespace tallydb
