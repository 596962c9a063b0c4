#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

using std::chrono::milliseconds;

class LockingTest : public TransactionFixture {
 protected:
  LockingTest() { CommitRows({{"a", "1"}, {"b", "2"}}); }
};

TEST_F(LockingTest, RowModesConflictAsInPostgreSql) {
  const std::array<std::string_view, 4> expected_conflicts = {"...X", "..XX", ".XXX", "XXXX"};
  for (int held = 0; held < 4; ++held) {
    const auto holder = Begin();
    ASSERT_EQ(LockRow(*holder, "a", {static_cast<RowLockMode>(held)}), "1");
    std::string conflicts;
    for (int mode = 0; mode < 4; ++mode)
      conflicts += IsLocked("a", static_cast<RowLockMode>(mode)) ? 'X' : '.';
    EXPECT_EQ(conflicts, expected_conflicts[held]);
  }
}

TEST_F(LockingTest, NextWriterReadsPendingVersionButItsReplyWaits) {
  GetService().SetPaused(true);
  CommitRows({{"a", "10"}});
  const auto second = Begin();
  EXPECT_EQ(LockRow(*second, "a"), "10");
  EXPECT_FALSE(second->GetReplyBarrier().IsPassed());
  EXPECT_EQ(ReadRow(*Begin(), "a"), "1");

  GetService().SetPaused(false);
  EXPECT_OK(second->GetReplyBarrier().Wait());
}

TEST_F(LockingTest, StepDownFailsDependentsOfLostPendingVersion) {
  GetService().SetPaused(true);
  CommitRows({{"a", "10"}, {"new", "5"}});
  const auto dependent = Begin();
  EXPECT_EQ(LockRow(*dependent, "a"), "10");
  ASSERT_OK(dependent->Put(MakeRowKey("a"), "11"));
  const auto inserter = Begin();
  EXPECT_FALSE(GetValueOrAbort(inserter->Insert(MakeRowKey("new"), "6")));
  inserter->Rollback();

  database_.ChangeRole(NodeRole::kPrimary);

  EXPECT_EQ(inserter->GetReplyBarrier().Wait().GetCode(), StatusCode::kConnectionFailure);
  EXPECT_EQ(dependent->Commit().GetCode(), StatusCode::kConnectionFailure);
  EXPECT_EQ(LockRow(*Begin(), "a"), "1");
  EXPECT_EQ(LockRow(*Begin(), "new"), "absent");
}

TEST_F(LockingTest, SnapshotAfterLockIncludesCommitThatOnlyLockedTheRow) {
  GetService().SetPaused(true);
  const auto first = Begin();
  ASSERT_EQ(LockRow(*first, "a", {RowLockMode::kUpdate}), "1");
  ASSERT_OK(WriteRow(*first, "b", "20"));
  ASSERT_OK(first->Commit());
  const auto second = Begin();
  ASSERT_EQ(LockRow(*second, "a", {RowLockMode::kUpdate}), "1");
  EXPECT_FALSE(second->GetReplyBarrier().IsPassed());

  auto value = RunAsync([&] { return ReadRow(*second, "b"); });
  GetService().SetPaused(false);
  EXPECT_EQ(value.get(), "20");
}

TEST_F(LockingTest, ReadWithoutLeaseConfirmsEpochBeforeReply) {
  const auto reader = Begin();
  EXPECT_EQ(ReadRow(*reader, "a"), "1");
  GetService().SetHasLease(false);
  GetService().SetDefersConfirmations(true);
  EXPECT_FALSE(reader->GetReplyBarrier().IsPassed());

  // A round that started before a later read does not confirm that read.
  EXPECT_OK(reader->Begin({}));
  EXPECT_EQ(ReadRow(*reader, "a"), "1");
  GetService().FinishConfirmation(MakeOkStatus());
  EXPECT_FALSE(reader->GetReplyBarrier().IsPassed());
  GetService().FinishConfirmation(MakeOkStatus());
  EXPECT_OK(reader->GetReplyBarrier().Wait());
  EXPECT_EQ(GetService().GetConfirmationCount(), 2);
}

TEST_F(LockingTest, UpdateDoesNotWaitForUncommittedInsert) {
  const auto inserter = Begin();
  ASSERT_TRUE(GetValueOrAbort(inserter->Insert(MakeRowKey("c"), "3")));
  EXPECT_EQ(LockRow(*Begin(), "c"), "absent");
  EXPECT_TRUE(IsLocked("c"));
}

TEST_F(LockingTest, WaitEndsWithTimeoutInterruptOrStepDown) {
  const auto holder = Begin();
  ASSERT_EQ(LockRow(*holder, "a"), "1");
  const auto waiter = Begin();
  ASSERT_OK(waiter->Begin({.lock_timeout = milliseconds(10)}));
  EXPECT_EQ(LockRow(*waiter, "a"), "55P03");

  ASSERT_OK(waiter->Begin({}));
  auto interrupted = RunAsync([&] { return LockRow(*waiter, "a"); });
  WaitForLockWaiters(1);
  waiter->Interrupt(MakeError(StatusCode::kQueryCanceled, "canceled"));
  EXPECT_EQ(interrupted.get(), "57014");

  auto deposed = RunAsync([&] { return LockRow(*waiter, "a"); });
  WaitForLockWaiters(1);
  database_.ChangeRole(NodeRole::kReplica);
  EXPECT_EQ(deposed.get(), "08006");
  EXPECT_EQ(LockRow(*Begin(), "a"), "25006");
}

TEST_F(LockingTest, ThrottledWriterHonorsItsDeadlineAndResumesLater) {
  GetService().SetThrottled(true);
  const auto writer = Begin();
  ASSERT_OK(writer->Begin({.deadline = GetSystemMonotonicTime() + milliseconds(10)}));
  EXPECT_EQ(LockRow(*writer, "a"), "57014");

  ASSERT_OK(writer->Begin({}));
  auto value = RunAsync([&] { return LockRow(*writer, "a"); });
  EXPECT_EQ(value.wait_for(milliseconds(5)), std::future_status::timeout);
  GetService().SetThrottled(false);
  EXPECT_EQ(value.get(), "1");
}

TEST_F(LockingTest, SchemaChangeIsTheVictimOfADeadlockWithAStatementThatPassedIt) {
  const auto first = Begin();
  const auto second = Begin();
  ASSERT_EQ(LockRow(*first, "a"), "1");
  const auto idle_holder = Begin();
  ASSERT_OK(idle_holder->LockTable(7, TableLockMode::kRowExclusive));
  auto first_state = RunAsync([&] {
    const Status status = first->LockTable(7, TableLockMode::kAccessExclusive);
    first->Rollback();
    return FormatSqlState(status.GetCode());
  });
  WaitForLockWaiters(1);
  EXPECT_OK(second->LockTable(7, TableLockMode::kRowExclusive));
  EXPECT_EQ(LockRow(*second, "a"), "1");
  second->Rollback();
  idle_holder->Rollback();
  EXPECT_EQ(first_state.get(), "40P01");
}

TEST_F(LockingTest, RollbackToSavepointRestoresWritesAndLockModes) {
  const auto transaction = Begin();
  ASSERT_EQ(LockRow(*transaction, "a", {RowLockMode::kKeyShare}), "1");
  const Savepoint savepoint = GetValueOrAbort(transaction->GetTransaction().CreateSavepoint());
  ASSERT_OK(WriteRow(*transaction, "a", "10"));
  ASSERT_OK(WriteRow(*transaction, "b", "20"));
  transaction->GetTransaction().RollbackToSavepoint(savepoint);

  EXPECT_EQ(ReadRow(*transaction, "a"), "1");
  EXPECT_FALSE(IsLocked("a"));
  EXPECT_TRUE(IsLocked("a", RowLockMode::kUpdate));
  EXPECT_FALSE(IsLocked("b", RowLockMode::kUpdate));
}

TEST_F(LockingTest, StrongTableLockWaitsForSequencedCommitsAndBlocksWeakOnes) {
  GetService().SetPaused(true);
  CommitRows({{"a", "10"}});
  const auto schema_change = Begin();
  auto status =
      RunAsync([&] { return schema_change->LockTable(7, TableLockMode::kAccessExclusive); });
  WaitUntil([&] {
    return !Begin()->LockTable(7, TableLockMode::kAccessShare, WaitPolicy::kNoWait).IsOk();
  });
  EXPECT_EQ(status.wait_for(milliseconds(5)), std::future_status::timeout);
  GetService().SetPaused(false);
  ASSERT_OK(status.get());
  EXPECT_OK(Begin()->LockTable(8, TableLockMode::kAccessShare, WaitPolicy::kNoWait));
}

TEST_F(LockingTest, SessionAdvisoryLockOutlivesTransactionsAndCounts) {
  const auto holder = Begin();
  const auto try_lock = [&] {
    return GetValueOrAbort(Begin()->AcquireAdvisoryLock("name", true, false, WaitPolicy::kNoWait));
  };
  for (const bool is_session_level : {true, true, false}) {
    ASSERT_TRUE(GetValueOrAbort(
        holder->AcquireAdvisoryLock("name", false, is_session_level, WaitPolicy::kNoWait)));
  }
  ASSERT_OK(holder->Commit());
  EXPECT_TRUE(holder->ReleaseSessionAdvisoryLock("name", false));
  EXPECT_FALSE(try_lock());
  EXPECT_TRUE(holder->ReleaseSessionAdvisoryLock("name", false));
  EXPECT_TRUE(try_lock());
  EXPECT_FALSE(holder->ReleaseSessionAdvisoryLock("name", false));
}

}  // namespace
}  // namespace tallydb
