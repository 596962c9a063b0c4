#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

TEST(SequenceTest, ExtendedRangesHaveNoGapAndAreNotRepeatedAfterFailover) {
  constexpr int kClientCount = 4;
  constexpr int kValueCountPerClient = 30'000;
  TestNode node;
  ASSERT_TRUE(TestClient(node).Query("CREATE SEQUENCE s INCREMENT 3").error.IsOk());
  int64_t previous_maximum = 0;
  for (int epoch = 0; epoch < 3; ++epoch) {
    std::array<ClientOutput, kClientCount> outputs;
    std::array<std::jthread, kClientCount> threads;
    for (int index = 0; index < kClientCount; ++index) {
      threads[index] = std::jthread([&, index] {
        outputs[index] = TestClient(node).Query(
            fmt::format("SELECT nextval('s') FROM generate_series(1, {})", kValueCountPerClient));
      });
    }
    for (std::jthread& thread : threads) thread.join();
    std::set<int64_t> values;
    for (const ClientOutput& output : outputs) {
      for (const std::string& line : output.lines) values.insert(std::stoll(line));
    }
    ASSERT_EQ(values.size(), kClientCount * kValueCountPerClient);
    EXPECT_EQ(*values.rbegin() - *values.begin(), 3 * (values.size() - 1));
    EXPECT_GT(*values.begin(), std::exchange(previous_maximum, *values.rbegin()));
    node.GetStorage().ChangeRole(NodeRole::kPrimary);
  }
}

TEST(SequenceTest, BusySequenceReservesTheNextRangeEarly) {
  TestNode node;
  ASSERT_TRUE(TestClient(node).Query("CREATE SEQUENCE s").error.IsOk());
  // The fifth range ends at 10,912.
  ASSERT_EQ(
      TestClient(node).Query("SELECT max(nextval('s')) FROM generate_series(1, 10911)").lines.at(0),
      "10911");
  node.GetStorage().ChangeRole(NodeRole::kPrimary);
  EXPECT_GT(std::stoll(TestClient(node).Query("SELECT nextval('s')").lines.at(0)), 10'913);
}

TEST(SequenceTest, LargeRangeShrinksWithTheRateInsteadOfToTheMinimum) {
  TestNode node;
  ASSERT_TRUE(TestClient(node).Query("CREATE SEQUENCE s").error.IsOk());
  const auto take_values = [&](int value_count) {
    const std::string query =
        fmt::format("SELECT max(nextval('s')) FROM generate_series(1, {})", value_count);
    return std::stoll(TestClient(node).Query(query).lines.at(0));
  };
  // The sixth range has 32,768 values and ends at 43,680. Its extension starts at 39,584.
  take_values(30'000);
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));
  ASSERT_EQ(take_values(10'000), 40'000);
  node.GetStorage().ChangeRole(NodeRole::kPrimary);
  EXPECT_THAT(take_values(1), testing::AllOf(testing::Gt(44'000), testing::Lt(43'680 + 32'768)));
}

}  // namespace
}  // namespace tallydb::sql
