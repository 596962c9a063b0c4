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
    const auto state = reader.GetRowLocker().LockAndFollowRow(
        MakeRowKey(name), GetValueOrAbort(reader.GetReader().GetSnapshotPosition()),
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
  ASSERT_OK(reader->GetReader().TakeSnapshot());
  ASSERT_OK(Connect()->DecidePrepared({.gid = "exchange", .is_administrator = true}).GetStatus());

  EXPECT_EQ(FollowRow(*reader, "a"), "b=1");
  EXPECT_EQ(FollowRow(*reader, "b"), "a=2");
}

TEST_F(RowIdentityTest, FailsInsteadOfSkippingAMoveBeyondTheListLimit) {
  const auto reader = Begin();
  ASSERT_OK(reader->GetReader().TakeSnapshot());
  const auto mover = Begin();
  for (int index = 0; index < 10'000; ++index) {
    mover->RecordRowRemoval(MakeRowKey(std::to_string(index)), {});
  }
  MoveRow(*mover, "a", "c");
  ASSERT_OK(mover->Commit());

  EXPECT_EQ(FollowRow(*reader, "b"), "b=2");
  EXPECT_EQ(FollowRow(*reader, "a"), "40001");
}

TEST_F(RowIdentityTest, FailsInsteadOfUpdatingTheSuccessorOfAnOmittedDeletion) {
  const auto reader = Begin();
  ASSERT_OK(reader->GetReader().TakeSnapshot());
  const auto deleter = Begin();
  for (int index = 0; index < 10'000; ++index) {
    deleter->RecordRowRemoval(MakeRowKey(std::to_string(index)), {});
  }
  ASSERT_OK(WriteRow(*deleter, "a", "absent"));
  deleter->RecordRowRemoval(MakeRowKey("a"), {});
  ASSERT_OK(WriteRow(*deleter, "b", "3"));
  ASSERT_OK(deleter->Commit());
  EXPECT_EQ(FollowRow(*reader, "a"), "absent");
  CommitRows({{"a", "new"}});

  EXPECT_EQ(FollowRow(*reader, "b"), "b=3");
  EXPECT_EQ(FollowRow(*reader, "a"), "40001");
}

TEST_F(RowIdentityTest, PositionWithoutSnapshotPrecedesLaterRemovalsOfItsLogEntry) {
  GetService().SetPaused(true);
  CommitRows({{"b", "3"}});
  const auto reader = Begin();
  ASSERT_EQ(LockRow(*reader, "b"), "3");

  EXPECT_LT(reader->GetReader().GetNewestKnownPosition(),
            (RemovalPosition{reader->GetReplyBarrier().GetDependencyIndex(), 1}));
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
  EXPECT_EQ(GetValueOrAbort(prober->GetRowLocker().ProbeRow(MakeRowKey("a"), request, value)),
            LockedRowState::kPresent);
  EXPECT_EQ(GetValueOrAbort(prober->GetRowLocker().ProbeRow(MakeRowKey("b"), request, value)),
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
  EXPECT_TRUE(history.IsIncomplete(deleted_key, LogIndex{4}, /*includes_deletions=*/true));
}

TEST(RemovalHistoryTest, DeletionsOfABusyKeyspaceDoNotEvictThoseOfAnother) {
  const std::string account_key = MakeKey(kFirstUserKeyspace, "a");
  const std::string queue_prefix = MakeKey(KeyspaceId{20'000});
  RemovalHistory history(/*capacity_bytes=*/1 << 20);
  for (uint64_t index = 1; index < 20'000; ++index) {
    RemovalList removals;
    removals.Add(RowRemoval::Kind::kDeleted,
                 index == 1 ? account_key : queue_prefix + std::to_string(index));
    history.AddCommit(removals, LogIndex{index});
  }

  RemovalPosition position;
  EXPECT_TRUE(history.FindNextRemoval(account_key, position));
  EXPECT_FALSE(history.IsIncomplete(account_key, {}, /*includes_deletions=*/true));
  EXPECT_TRUE(history.IsIncomplete(queue_prefix, {}, /*includes_deletions=*/true));
}

}  // namespace
}  // namespace tallydb
