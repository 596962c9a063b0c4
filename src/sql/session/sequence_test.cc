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

}  // namespace
}  // namespace tallydb::sql
