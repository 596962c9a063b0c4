#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

class StatementScopeTest : public TransactionFixture {
 protected:
  StatementScopeTest() { CommitRows({{"a", "1"}, {"b", "2"}}); }

  static std::string GetRow(StatementScope& statement, std::string_view name) {
    std::string value;
    const Result<bool> is_present = statement.Get(MakeRowKey(name), value);
    if (!is_present.IsOk()) return FormatSqlState(is_present.GetStatus().GetCode());
    return *is_present ? value : "absent";
  }

  // Returns a connection whose open statement has overwritten a pending version of "a".
  std::unique_ptr<TestConnection> OverwritePendingVersion() {
    GetService().SetPaused(true);
    CommitRows({{"a", "10"}});
    auto connection = Begin();
    EXPECT_OK(WriteRow(*connection, "a", "11"));
    return connection;
  }
};

TEST_F(StatementScopeTest, InterleavedStatementsKeepTheirSnapshotsAndWriteVisibility) {
  const auto connection = Begin();
  StatementScope portal(connection->GetConnection());
  ASSERT_OK(portal.Begin({}));
  ASSERT_OK(portal.GetReader().TakeSnapshot());
  CommitRows({{"b", "20"}});
  const Savepoint savepoint = GetValueOrAbort(connection->GetTransaction().CreateSavepoint());
  ASSERT_OK(WriteRow(*connection, "a", "10"));

  EXPECT_EQ(ReadRow(*connection, "a") + " " + ReadRow(*connection, "b"), "10 20");
  EXPECT_EQ(GetRow(portal, "a") + " " + GetRow(portal, "b"), "1 2");
  connection->GetTransaction().RollbackToSavepoint(savepoint);
  EXPECT_EQ(GetRow(portal, "a"), "1");

  connection->Rollback();
  ASSERT_OK(connection->BeginTransaction(IsolationLevel::kReadCommitted));
  EXPECT_EQ(GetRow(portal, "a"), "XX000");
}

TEST_F(StatementScopeTest, NestedStatementSeesNewOrParentSnapshot) {
  const auto parent = Begin();
  ASSERT_OK(WriteRow(*parent, "a", "10"));
  StatementScope nested(parent->GetConnection());
  ASSERT_OK(nested.BeginNested(*parent, NestedSnapshot::kNewSnapshot));
  EXPECT_EQ(GetRow(nested, "a") + " " + GetRow(nested, "b"), "10 2");
  CommitRows({{"b", "20"}});

  ASSERT_OK(nested.BeginNested(*parent, NestedSnapshot::kParentSnapshot));
  EXPECT_EQ(GetRow(nested, "a") + " " + GetRow(nested, "b"), "1 2");
  ASSERT_OK(nested.BeginNested(*parent, NestedSnapshot::kNewSnapshot));
  EXPECT_EQ(GetRow(nested, "b"), "20");
  EXPECT_EQ(GetRow(*parent, "b"), "2");

  EXPECT_FALSE(GetValueOrAbort(parent->IsWrittenByLaterStatement(MakeRowKey("a"))));
  ASSERT_OK(nested.Put(MakeRowKey("a"), "11"));
  EXPECT_TRUE(GetValueOrAbort(parent->IsWrittenByLaterStatement(MakeRowKey("a"))));
}

TEST_F(StatementScopeTest, OnlyFinishedWritePassesTheReplyBarrier) {
  const auto connection = OverwritePendingVersion();
  connection->EndSuccessfulWrite();
  EXPECT_TRUE(connection->GetReplyBarrier().IsPassed());
  ASSERT_OK(connection->Begin({}));
  EXPECT_FALSE(connection->GetReplyBarrier().IsPassed());
}

TEST_F(StatementScopeTest, WriteThatRevealsAReadWaitsForTheReplyBarrier) {
  const std::vector<std::function<void(TestConnection&)>> reads = {
      [](TestConnection& connection) { EXPECT_EQ(LockRow(connection, "b"), "2"); },
      [](TestConnection& connection) { EXPECT_EQ(LockRow(connection, "c"), "absent"); },
      [](TestConnection& connection) { EXPECT_OK(connection.Insert(MakeRowKey("b"), "3")); },
      [](TestConnection& connection) {
        EXPECT_OK(connection.AcquireAdvisoryLock("name", false, false, WaitPolicy::kNoWait));
      },
      [](TestConnection& connection) {
        StatementScope nested(connection.GetConnection());
        EXPECT_OK(nested.BeginNested(connection, NestedSnapshot::kNewSnapshot));
        nested.EndSuccessfulWrite();
      },
  };
  for (size_t index = 0; index < reads.size(); ++index) {
    const auto connection = OverwritePendingVersion();
    reads[index](*connection);
    connection->EndSuccessfulWrite();
    EXPECT_FALSE(connection->GetReplyBarrier().IsPassed()) << "index=" << index;
  }
}

// The protocol layer tests the barrier for the earlier replies of a pipeline during a lock wait.
TEST_F(StatementScopeTest, GrantAfterATestOfTheReplyBarrierRaisesItAgain) {
  GetService().SetPaused(true);
  for (const bool is_advisory : {false, true}) {
    const auto acquire_lock = [&](TestConnection& connection) {
      if (!is_advisory) return LockRow(connection, "a") != "absent";
      return GetValueOrAbort(
          connection.AcquireAdvisoryLock("name", false, false, WaitPolicy::kWait));
    };
    const auto holder = Begin();
    ASSERT_TRUE(acquire_lock(*holder));
    ASSERT_OK(WriteRow(*holder, "a", "10"));
    const auto waiter = Begin();
    auto is_granted = RunAsync([&] { return acquire_lock(*waiter); });
    WaitForLockWaiters(1);
    EXPECT_TRUE(waiter->GetReplyBarrier().IsPassed());
    ASSERT_OK(holder->Commit());
    ASSERT_TRUE(is_granted.get());
    EXPECT_FALSE(waiter->GetReplyBarrier().IsPassed()) << "is_advisory=" << is_advisory;
  }
}

TEST_F(StatementScopeTest, CancellationDoesNotReplaceATermination) {
  const auto connection = Begin();
  connection->Interrupt({StatusCode::kAdminShutdown, "terminated"});
  connection->Interrupt({StatusCode::kQueryCanceled, "canceled"});
  EXPECT_EQ(connection->Begin({}).GetCode(), StatusCode::kAdminShutdown);
}

// Such a statement can have read the catalog, or a session lock that it already holds.
TEST_F(StatementScopeTest, StatementThatReadsNoRowStillConfirmsTheEpoch) {
  GetService().SetHasLease(false);
  const auto connection = Begin();
  connection->End();
  database_.ChangeRole(NodeRole::kReplica);
  EXPECT_EQ(connection->GetReplyBarrier().Wait().GetCode(), StatusCode::kConnectionFailure);
}

// The fake service confirms no round with an entry, so the read must request one afterwards.
TEST_F(StatementScopeTest, ReadThatPrefersAnEntryRequestsNoConfirmationWhileOneIsPending) {
  GetService().SetHasLease(false);
  GetService().SetPaused(true);
  const auto writer = Begin();
  ASSERT_OK(WriteRow(*writer, "a", "10"));
  ASSERT_OK(writer->Commit());
  const auto reader = Begin();
  ReplyBarrier& barrier = reader->GetReplyBarrier();
  barrier.BeginRequest();
  ASSERT_OK(reader->Begin({}));
  EXPECT_EQ(GetRow(*reader, "b"), "2");
  reader->End();
  const size_t confirmation_count = GetService().GetConfirmationCount();

  barrier.SetPrefersEntryConfirmation(true);
  EXPECT_FALSE(barrier.IsPassed());
  EXPECT_EQ(GetService().GetConfirmationCount(), confirmation_count);
  GetService().SetPaused(false);
  EXPECT_OK(barrier.Wait());
  EXPECT_EQ(GetService().GetConfirmationCount(), confirmation_count + 1);
}

TEST_F(StatementScopeTest, WaitForIndexFailsIfTheTransactionSnapshotLacksIt) {
  const auto reader = Begin(IsolationLevel::kRepeatableRead);
  const LogIndex snapshot_index = GetValueOrAbort(reader->GetReader().GetSnapshotIndex());
  auto status = RunAsync([&] { return Begin()->WaitForIndex(snapshot_index + 1); });
  CommitRows({{"a", "10"}});
  EXPECT_OK(status.get());
  EXPECT_OK(reader->WaitForIndex(snapshot_index));
  EXPECT_EQ(reader->WaitForIndex(snapshot_index + 1).GetCode(), StatusCode::kSerializationFailure);
}

}  // namespace
}  // namespace tallydb
