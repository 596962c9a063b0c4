#include "sql/executor/records/record_sorter.h"

#include <algorithm>
#include <map>
#include <random>

#include "base/testing/status_assertions.h"
#include "sql/executor/records/record_index.h"
#include "transaction/statement_scope.h"
#include "transaction/testing/test_database.h"

namespace tallydb::sql {
namespace {

using OwnedRecord = std::pair<std::string, std::string>;

// The parameter is the memory budget.
class RecordSorterTest : public testing::TestWithParam<size_t> {
 protected:
  // Keys repeat, share long prefixes and contain zero bytes. Payloads are distinct.
  static std::vector<OwnedRecord> MakeRecords(size_t count) {
    std::mt19937 random(count);
    std::vector<OwnedRecord> records(count);
    for (size_t index = 0; index < count; ++index) {
      records[index].first =
          std::string(random() % 20, '\0') + std::to_string(random() % 300).substr(1);
      records[index].second = std::to_string(index) + std::string(random() % 100, 'x');
    }
    return records;
  }

  void ExpectStableSort(size_t record_count, size_t read_limit) {
    std::vector<OwnedRecord> records = MakeRecords(record_count);
    RecordSorter sorter(environment_);
    sorter.SetReadLimit(read_limit);
    for (const auto& [key, payload] : records) {
      if (sorter.IsCandidate(key)) {
        ASSERT_OK(sorter.Add({key, payload}));
      }
    }
    ASSERT_OK(sorter.Finish());
    std::ranges::stable_sort(records, {}, &OwnedRecord::first);
    Record record;
    for (const OwnedRecord& expected :
         std::span(records).first(std::min(record_count, read_limit))) {
      ASSERT_TRUE(GetValueOrAbort(sorter.ReadNext(record)));
      ASSERT_EQ(OwnedRecord(record.key, record.payload), expected);
    }
    if (record_count <= read_limit) {
      EXPECT_FALSE(GetValueOrAbort(sorter.ReadNext(record)));
    }
    sorter.Clear();
    EXPECT_EQ(budget_.GetUsedBytes(), 0);
  }

  TestDatabase database_;
  TransactionConnection connection_{database_.GetManager(), /*connection_id=*/1};
  StatementScope statement_{connection_};
  MemoryBudget budget_{GetParam()};
  const std::string directory_ = testing::TempDir();
  ExecutionEnvironment environment_{&statement_, nullptr, &budget_, directory_};
};

TEST_P(RecordSorterTest, SortsStably) {
  for (const size_t record_count : {0, 1, 100, 50'000}) ExpectStableSort(record_count, SIZE_MAX);
}

TEST_P(RecordSorterTest, KeepsTheRecordsWithinItsReadLimit) {
  for (const size_t read_limit : {0, 1, 70, 3000}) ExpectStableSort(20'000, read_limit);
}

TEST_P(RecordSorterTest, IndexFindsEachRecordOfAKeyInOrder) {
  RecordIndex index(environment_);
  std::map<std::string, std::vector<std::string>> expected_payloads = {{"absent", {}}};
  for (const auto& [key, payload] : MakeRecords(20'000)) {
    ASSERT_OK(index.Add({key, payload}));
    expected_payloads[key].push_back(payload);
  }
  ASSERT_OK(index.Finish());
  EXPECT_EQ(index.IsSpilled(), GetParam() < (8 << 20));
  const auto read_all = [&](std::optional<std::string_view> key) {
    std::vector<std::string> payloads;
    index.Seek(key);
    for (std::string_view payload; GetValueOrAbort(index.ReadNext(payload));) {
      payloads.emplace_back(payload);
    }
    return payloads;
  };
  for (const auto& [key, payloads] : expected_payloads) ASSERT_EQ(read_all(key), payloads);
  EXPECT_EQ(read_all(std::nullopt).size(), 20'000);
}

INSTANTIATE_TEST_SUITE_P(Budgets, RecordSorterTest, testing::Values(0, 2 << 20, 256 << 20));

}  // namespace
}  // namespace tallydb::sql
