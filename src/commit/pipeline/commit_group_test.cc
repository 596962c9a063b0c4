#include "commit/pipeline/commit_group.h"

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "commit/pipeline/mutation_batch.h"

namespace tallydb {
namespace {

using testing::ElementsAre;

std::string EncodeGroup(const GroupRecord& record) {
  std::string payload;
  AppendGroupHeader(payload);
  AppendGroupRecord(payload, record);
  return payload;
}

std::string EncodeMutations(std::initializer_list<Mutation> mutations) {
  std::string mutation_list;
  for (const Mutation& mutation : mutations) AppendMutation(mutation_list, mutation);
  return mutation_list;
}

std::vector<std::string> CoalesceToText(const std::string& mutation_list) {
  MutationBatch batch;
  EXPECT_OK(batch.AddMutationList(mutation_list));
  std::vector<std::string> rows;
  for (const Mutation& mutation : batch.Coalesce()) {
    rows.push_back(fmt::format("{} {}={}", ToInteger(mutation.type), mutation.key, mutation.value));
  }
  return rows;
}

const GroupRecord kRecord{GroupRecordType::kPrepare, "gid", "rows",
                          LargeWriteId{Epoch{3}, LogIndex{300}}, 7};

TEST(CommitGroupTest, DecodesEveryFieldOfARecord) {
  const std::string payload = EncodeGroup(kRecord);
  CommitGroupReader reader(payload);
  const std::optional<GroupRecord> record = reader.ReadRecord();
  ASSERT_TRUE(record);
  EXPECT_EQ(record->type, kRecord.type);
  EXPECT_EQ(record->gid, kRecord.gid);
  EXPECT_EQ(record->mutation_list, kRecord.mutation_list);
  EXPECT_EQ(record->large_write_id, kRecord.large_write_id);
  EXPECT_EQ(record->chunk_number, kRecord.chunk_number);
  EXPECT_FALSE(reader.ReadRecord());
  EXPECT_OK(reader.GetStatus());
}

TEST(CommitGroupTest, RejectsEveryTruncatedRecord) {
  const std::string payload = EncodeGroup(kRecord);
  for (size_t size = 2; size < payload.size(); ++size) {
    CommitGroupReader reader(std::string_view(payload).substr(0, size));
    EXPECT_FALSE(reader.ReadRecord()) << size;
    EXPECT_EQ(reader.GetStatus().GetCode(), StatusCode::kDataCorrupted) << size;
  }
}

TEST(CommitGroupTest, RefusesAnUnknownFormatVersion) {
  std::string payload = EncodeGroup(kRecord);
  payload[0] = 2;
  CommitGroupReader reader(payload);
  EXPECT_FALSE(reader.ReadRecord());
  EXPECT_EQ(reader.GetStatus().GetCode(), StatusCode::kFeatureNotSupported);
}

TEST(MutationBatchTest, KeepsTheLastMutationOfEachKeyInKeyOrder) {
  using enum MutationType;
  EXPECT_THAT(
      CoalesceToText(EncodeMutations({{kPut, "tab2-long-common-prefix-b", "1"},
                                      {kPut, "tab1a", "2"},
                                      {kPut, "tab2-long-common-prefix-a", "3"},
                                      {kDelete, "tab1a"},
                                      {kPut, "tab2-long-common-prefix-b", "4"}})),
      ElementsAre("2 tab1a=", "1 tab2-long-common-prefix-a=3", "1 tab2-long-common-prefix-b=4"));
}

TEST(MutationBatchTest, DistinguishesKeysThatDifferOnlyInTrailingZeroBytes) {
  using namespace std::string_view_literals;
  EXPECT_EQ(CoalesceToText(EncodeMutations(
                {{MutationType::kPut, "tab1\0"sv, "long"}, {MutationType::kPut, "tab1", "short"}})),
            (std::vector<std::string>{"1 tab1=short", std::string("1 tab1\0=long"sv)}));
}

TEST(MutationBatchTest, OmitsTheRowsOfADroppedKeyspace) {
  using enum MutationType;
  EXPECT_THAT(CoalesceToText(EncodeMutations(
                  {{kPut, "tab1a", "1"}, {kPut, "tab2a", "2"}, {kDropKeyspace, "tab1"}})),
              ElementsAre("3 tab1=", "1 tab2a=2"));
}

}  // namespace
}  // namespace tallydb
