#include "cli/snapshot_keepalive.h"

#include <gtest/gtest.h>

#include <future>

namespace tallydb::cli {
namespace {

struct UnreachableSnapshot final : EngineSnapshot {
  Result<ReadOutcome> Get(std::string_view, ReadTier, std::string&) const override {
    if (++read_count == 3) third_read.set_value();
    return MakeError(StatusCode::kConnectionFailure, "the node is unreachable");
  }
  std::unique_ptr<EngineCursor> OpenCursor(KeyRange, ScanDirection) const override {
    return nullptr;
  }
  Result<bool> HasNewerVersion(std::string_view) const override { return false; }

  mutable int read_count = 0;
  mutable std::promise<void> third_read;
};

TEST(SnapshotKeepaliveTest, RepeatsItsReadAfterErrors) {
  const auto snapshot = std::make_shared<const UnreachableSnapshot>();
  const std::future<void> third_read = snapshot->third_read.get_future();

  const std::jthread thread = StartSnapshotKeepalive(snapshot, std::chrono::milliseconds(1));

  EXPECT_EQ(third_read.wait_for(std::chrono::minutes(1)), std::future_status::ready);
}

TEST(SnapshotKeepaliveTest, RetainsSnapshotUntilThreadEnds) {
  auto snapshot = std::make_shared<const UnreachableSnapshot>();
  const std::weak_ptr<const EngineSnapshot> weak_snapshot = snapshot;
  std::jthread thread = StartSnapshotKeepalive(snapshot, std::chrono::hours(1));

  snapshot.reset();
  EXPECT_FALSE(weak_snapshot.expired());

  thread = {};
  EXPECT_TRUE(weak_snapshot.expired());
}

}  // namespace
}  // namespace tallydb::cli
