// A lock request finds the row that its statement has read, whatever has happened to its key.

#include "transaction/locks/removal_history.h"
#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

class RowIdentityTest : public TransactionFixture {
 protected:
  void SetUp() override { CommitRows({{"a", "1"}, {"b", "2"}}); }

  static void MoveRow(TestConnection& mover, std::string_view name, std::string_view new_name) {
    ASSERT_OK(mover.Begin({}));
    const std::string value = LockRow(mover, name, {RowLockMode::kUpdate});
    mover.RecordRowRemoval(MakeRowKey(name), MakeRowKey(new_name));
    ASSERT_OK(mover.Delete(MakeRowKey(name)));
    ASSERT_TRUE(GetValueOrAbort(mover.Insert(MakeRowKey(new_name), value, true)));
  }

  // Returns "name=value" of the row that has `name` in the snapshot, "absent", or a SQLSTATE.
  static std::string FollowRow(TestConnection& reader, std::string_view name) {
    std::string value;
    std::string key;
    const auto state =
        reader.LockAndFollowRow(MakeRowKey(name), GetValueOrAbort(reader.GetSnapshotIndex()),
                                {.expects_row = true}, value, key);
    if (!state.IsOk()) return FormatSqlState(state.GetStatus().GetCode());
    if (!HasValue(*state)) return "absent";
    return (key.empty() ? std::string(name) : key.substr(kKeyspacePrefixSizeBytes)) + "=" + value;
  }
};

TEST_F(RowIdentityTest, FollowsKeysThatARestoredPrepareExchanges) {
  auto mover = Begin();
  MoveRow(*mover, "a", "temporary");
  MoveRow(*mover, "b", "a");
  MoveRow(*mover, "temporary", "b");
  ASSERT_OK(mover->Prepare("exchange"));
  database_.ChangeRole(NodeRole::kPrimary);
  const auto reader = Begin();
  ASSERT_OK(reader->TakeSnapshot());
  ASSERT_OK(Connect()->DecidePrepared({.gid = "exchange", .is_administrator = true}).GetStatus());

  EXPECT_EQ(FollowRow(*reader, "a"), "b=1");
  EXPECT_EQ(FollowRow(*reader, "b"), "a=2");
}

TEST_F(RowIdentityTest, FailsInsteadOfSkippingAMoveBeyondTheListLimit) {
  const auto reader = Begin();
  ASSERT_OK(reader->TakeSnapshot());
  const auto mover = Begin();
  for (int index = 0; index < 10'000; ++index) {
    mover->RecordRowRemoval(MakeRowKey(std::to_string(index)), {});
  }
  MoveRow(*mover, "a", "c");
  ASSERT_OK(mover->Commit());

  EXPECT_EQ(FollowRow(*reader, "b"), "b=2");
  EXPECT_EQ(FollowRow(*reader, "a"), "40001");
}

TEST_F(RowIdentityTest, ProbeWaitsOnlyForRowsThatARestoredPrepareWrites) {
  auto holder = Begin();
  ASSERT_EQ(LockRow(*holder, "a", {.mode = RowLockMode::kUpdate, .is_lock_only = true}), "1");
  ASSERT_OK(WriteRow(*holder, "b", "3"));
  ASSERT_OK(holder->Prepare("holder"));
  database_.ChangeRole(NodeRole::kPrimary);

  const auto prober = Begin();
  const RowLockRequest request{.wait_policy = WaitPolicy::kSkipLocked};
  std::string value;
  EXPECT_EQ(GetValueOrAbort(prober->ProbeRow(MakeRowKey("a"), request, value)),
            LockedRowState::kPresent);
  EXPECT_EQ(GetValueOrAbort(prober->ProbeRow(MakeRowKey("b"), request, value)),
            LockedRowState::kSkipped);
}

TEST(RemovalHistoryTest, EvictedMoveMakesOnlyItsKeyspaceIncomplete) {
  const std::string moved_key = MakeKey(kFirstUserKeyspace, "a");
  const std::string deleted_key = MakeKey(KeyspaceId{20'000}, "a");
  RemovalList removals;
  removals.Add(RowRemoval::Kind::kMoved, moved_key, MakeKey(kFirstUserKeyspace, "b"));
  removals.Add(RowRemoval::Kind::kDeleted, deleted_key);
  RemovalHistory history(/*capacity_bytes=*/0);

  history.AddCommit(removals, LogIndex{5});

  EXPECT_TRUE(history.IsIncomplete(moved_key, LogIndex{4}));
  EXPECT_FALSE(history.IsIncomplete(moved_key, LogIndex{5}));
  EXPECT_FALSE(history.IsIncomplete(deleted_key, LogIndex{4}));
}

}  // namespace
}  // namespace tallydb
