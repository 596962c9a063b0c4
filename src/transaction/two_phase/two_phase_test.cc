#include "transaction/engine_reads.h"
#include "transaction/primary_state.h"
#include "transaction/testing/transaction_fixture.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {
namespace {

class TwoPhaseTest : public TransactionFixture {
 protected:
  explicit TwoPhaseTest(TransactionManagerOptions options = {.compact_lock_threshold = 8})
      : TransactionFixture(std::move(options)) {
    CommitRows({{"a", "1"}, {"b", "2"}});
  }

  Status PrepareRows(std::string_view gid, const Rows& rows) {
    const auto transaction = Begin();
    for (const auto& [name, value] : rows) RETURN_IF_ERROR(WriteRow(*transaction, name, value));
    return transaction->Prepare(gid);
  }

  std::vector<std::string> ListOutcomeOwners(const std::string& gid) {
    std::vector<std::string> owners;
    KeyRange gids{gid, gid + '\x01'};
    EXPECT_OK(VisitOutcomePage(*Begin(), gids, [&](const OutcomeInfo& outcome) {
      EXPECT_EQ(outcome.gid, gid);
      owners.push_back(outcome.owner);
      return MakeOkStatus();
    }));
    return owners;
  }

  // Returns the DecisionResult as a digit, or the SQLSTATE of the error.
  std::string DecidePrepared(std::string_view gid, Decision decision,
                             std::string_view user = "user") {
    const auto result = Connect()->DecidePrepared({gid, decision, user});
    return result.IsOk() ? std::to_string(ToInteger(*result))
                         : FormatSqlState(result.GetStatus().GetCode());
  }
};

TEST_F(TwoPhaseTest, PromotionRestoresEveryKindOfLock) {
  {
    const auto transaction = Begin();
    ASSERT_OK(WriteRow(*transaction, "a", "10"));
    ASSERT_EQ(LockRow(*transaction, "b", {RowLockMode::kShare}), "2");
    ASSERT_TRUE(GetValueOrAbort(transaction->Insert(MakeRowKey("c"), "3")));
    ASSERT_OK(transaction->LockTable(7, TableLockMode::kShare));
    ASSERT_OK(transaction->AcquireAdvisoryLock("name", false, false, WaitPolicy::kWait));
    ASSERT_OK(transaction->Prepare("gid"));
  }
  database_.ChangeRole(NodeRole::kReplica);
  EXPECT_EQ(GetValueOrAbort(ScanPreparedTransactions(*Begin())).at(0).gid, "gid");
  EXPECT_EQ(DecidePrepared("gid", Decision::kCommit), "08006");
  database_.ChangeRole(NodeRole::kPrimary);

  EXPECT_TRUE(IsLocked("a") && IsLocked("b") && IsLocked("c"));
  EXPECT_FALSE(IsLocked("b", RowLockMode::kShare));
  EXPECT_FALSE(Begin()->LockTable(7, TableLockMode::kRowExclusive, WaitPolicy::kNoWait).IsOk());
  EXPECT_FALSE(
      GetValueOrAbort(Begin()->AcquireAdvisoryLock("name", true, false, WaitPolicy::kNoWait)));
  EXPECT_EQ(ReadRow(*Begin(), "a"), "1");

  EXPECT_EQ(DecidePrepared("gid", Decision::kCommit), "0");
  EXPECT_EQ(ScanRows(*Begin()), (Rows{{"a", "10"}, {"b", "2"}, {"c", "3"}}));
  EXPECT_EQ(LockRow(*Begin(), "a"), "10");
  EXPECT_OK(Begin()->LockTable(7, TableLockMode::kAccessExclusive, WaitPolicy::kNoWait));
  EXPECT_TRUE(GetValueOrAbort(ScanPreparedTransactions(*Begin())).empty());
}

TEST_F(TwoPhaseTest, DecisionsAreIdempotentAndFinal) {
  ASSERT_OK(PrepareRows("gid", {{"a", "10"}}));
  EXPECT_EQ(PrepareRows("gid", {}).GetCode(), StatusCode::kDuplicateObject);
  EXPECT_EQ(DecidePrepared("gid", Decision::kCommit, "other"), "42501");
  EXPECT_EQ(DecidePrepared("gid", Decision::kCommit), "0");
  database_.ChangeRole(NodeRole::kPrimary);

  const size_t record_count = GetService().GetRecordCount();
  EXPECT_EQ(DecidePrepared("gid", Decision::kCommit), "1");
  EXPECT_EQ(DecidePrepared("gid", Decision::kRollback), "55000");
  EXPECT_EQ(DecidePrepared("unknown", Decision::kCommit), "42704");
  EXPECT_EQ(PrepareRows("gid", {}).GetCode(), StatusCode::kDuplicateObject);
  EXPECT_EQ(GetService().GetRecordCount(), record_count);
  EXPECT_EQ(GetService().GetConfirmationCount(), 3);
}

TEST_F(TwoPhaseTest, RollbackOfUnknownGidRejectsDelayedPrepare) {
  EXPECT_EQ(DecidePrepared("late", Decision::kRollback), "2");
  EXPECT_EQ(PrepareRows("late", {{"a", "10"}}).GetCode(), StatusCode::kDuplicateObject);
  EXPECT_FALSE(IsLocked("a"));
}

TEST_F(TwoPhaseTest, OnlyAnAdministratorRejectsTheFuturePrepareOfAnotherRole) {
  ASSERT_OK(
      Connect()->DecidePrepared({"gid2", Decision::kRollback, "other", /*is_administrator=*/true}));
  EXPECT_EQ(PrepareRows("gid2", {}).GetCode(), StatusCode::kDuplicateObject);

  EXPECT_EQ(DecidePrepared("gid", Decision::kRollback, "other"), "2");
  ASSERT_OK(PrepareRows("gid", {{"a", "10"}}));
  EXPECT_EQ(DecidePrepared("gid", Decision::kCommit), "0");
  EXPECT_EQ(DecidePrepared("gid", Decision::kRollback, "other"), "42501");
  EXPECT_EQ(ListOutcomeOwners("gid"), (std::vector<std::string>{"user", "other"}));
}

TEST_F(TwoPhaseTest, RepeatedCommitGivesAnIndexThatCoversItAndOutcomesFollowTheSnapshot) {
  ASSERT_OK(PrepareRows("gid", {{"a", "10"}}));
  const auto reader = Begin(IsolationLevel::kRepeatableRead);
  const std::array coordinators = {Connect(), Connect()};
  for (const auto& coordinator : coordinators)
    ASSERT_OK(coordinator->DecidePrepared({"gid", Decision::kCommit, "user"}));
  EXPECT_GE(coordinators[1]->GetLastCommitIndex(), coordinators[0]->GetLastCommitIndex());
  KeyRange gids{"gid", "gid\x01"};
  EXPECT_OK(VisitOutcomePage(*reader, gids, [](const OutcomeInfo&) {
    return MakeError(StatusCode::kInternalError, "the snapshot precedes the outcome");
  }));
}

TEST_F(TwoPhaseTest, RefusedDecisionIsTransientAndKeepsLocks) {
  ASSERT_OK(PrepareRows("gid", {{"a", "10"}}));
  GetService().SetSequenceError(MakeError(StatusCode::kDiskFull, "disk is full"));
  EXPECT_EQ(DecidePrepared("gid", Decision::kRollback), "08006");
  EXPECT_TRUE(IsLocked("a"));
  GetService().SetSequenceError({});
  EXPECT_EQ(DecidePrepared("gid", Decision::kRollback), "0");
  EXPECT_EQ(LockRow(*Begin(), "a"), "1");
}

TEST_F(TwoPhaseTest, ConcurrentOppositeDecisionsHaveOneOutcome) {
  for (int round = 0; round < 50; ++round) {
    const std::string gid = std::to_string(round);
    ASSERT_OK(PrepareRows(gid, {{gid, "committed"}}));
    auto commit = RunAsync([&] { return DecidePrepared(gid, Decision::kCommit); });
    const std::string rollback = DecidePrepared(gid, Decision::kRollback);
    const std::string outcome = commit.get() + " " + rollback + " " + ReadRow(*Begin(), gid);
    EXPECT_TRUE(outcome == "0 55000 committed" || outcome == "55000 0 absent") << outcome;
  }
}

TEST_F(TwoPhaseTest, CompactLocksSurvivePromotionAndTheirRowsAreDeleted) {
  Rows rows = {{"a", "10"}};
  for (int index = 0; index < 100; ++index) rows[fmt::format("row{}", index)] = "new";
  ASSERT_OK(PrepareRows("gid", rows));
  database_.ChangeRole(NodeRole::kPrimary);
  for (const auto& [name, value] : rows) EXPECT_TRUE(IsLocked(name)) << name;
  EXPECT_FALSE(IsLocked("b"));

  const auto waiter = Begin();
  auto value = RunAsync([&] { return LockRow(*waiter, "a"); });
  WaitForLockWaiters(1);
  const ConnectionId waiter_id = database_.GetManager().ListLockWaits().at(0).connection_id;
  EXPECT_EQ(
      database_.GetManager().FindLockWait(waiter_id).value_or(LockWaitInfo()).blockers.at(0).gid,
      "gid");
  EXPECT_EQ(DecidePrepared("gid", Decision::kCommit), "0");
  EXPECT_EQ(value.get(), "10");
  const auto reader = Begin();
  const auto cursor = GetValueOrAbort(
      reader->Scan(MakeKeyspaceRange(kPreparedLocksKeyspace), ScanDirection::kForward));
  EXPECT_FALSE(GetValueOrAbort(cursor->Advance()));
}

TEST_F(TwoPhaseTest, CompactLocksOfManyPreparesEndOnlyWithTheirOwner) {
  constexpr int kPrepareCount = 24;
  constexpr int kRowCount = 300;
  const auto expect_locks_from = [&](int first_open_number) {
    for (int number = 0; number < kPrepareCount; ++number) {
      for (int index = 0; index < kRowCount; ++index)
        ASSERT_EQ(IsLocked(fmt::format("{}-{}", number, index)), number >= first_open_number);
    }
  };
  for (int number = 0; number < kPrepareCount; ++number) {
    Rows rows;
    for (int index = 0; index < kRowCount; ++index) rows[fmt::format("{}-{}", number, index)] = "1";
    ASSERT_OK(PrepareRows(std::to_string(number), rows));
  }
  expect_locks_from(0);
  database_.ChangeRole(NodeRole::kPrimary);
  for (int number = 0; number < kPrepareCount; ++number) {
    if (number % 7 == 0) expect_locks_from(number);
    ASSERT_EQ(DecidePrepared(std::to_string(number), Decision::kRollback), "0");
  }
  expect_locks_from(kPrepareCount);
}

TEST_F(TwoPhaseTest, RestoredUpdateIsAKeyWriteOnlyIfItFollowedTheUpdateLock) {
  const auto writer = Begin();
  const RowLockRequest update_lock{.mode = RowLockMode::kUpdate, .is_lock_only = true};
  ASSERT_OK(WriteRow(*writer, "a", "10"));
  ASSERT_OK(writer->Begin({}));
  ASSERT_EQ(LockRow(*writer, "a", update_lock), "10");
  ASSERT_EQ(LockRow(*writer, "b", update_lock), "2");
  ASSERT_OK(WriteRow(*writer, "b", "20"));
  ASSERT_OK(writer->Prepare("gid"));
  database_.ChangeRole(NodeRole::kPrimary);

  const auto reader = Begin();
  const RemovalPosition position = GetValueOrAbort(reader->GetReader().GetSnapshotPosition());
  ASSERT_EQ(DecidePrepared("gid", Decision::kCommit), "0");
  for (const std::string_view name : {"a", "b"}) {
    std::string value;
    std::string moved_key;
    RowChanges changes;
    ASSERT_OK(reader->GetRowLocker().LockAndFollowRow(
        MakeRowKey(name), position, {RowLockMode::kKeyShare}, value, moved_key, &changes));
    EXPECT_EQ(changes.can_have_key_write, name == "b") << name;
  }
}

TEST_F(TwoPhaseTest, RestoredCompactLockDelaysAProbeOnlyIfItsRowIsWritten) {
  {
    const auto transaction = Begin();
    ASSERT_EQ(LockRow(*transaction, "b", {.mode = RowLockMode::kUpdate, .is_lock_only = true}),
              "2");
    ASSERT_OK(WriteRow(*transaction, "a", "10"));
    for (int index = 0; index < 20; ++index)
      ASSERT_OK(WriteRow(*transaction, fmt::format("row{}", index), "new"));
    ASSERT_OK(transaction->Prepare("gid"));
  }
  database_.ChangeRole(NodeRole::kPrimary);
  const auto probe_row = [&](std::string_view name) {
    std::string value;
    return GetValueOrAbort(Begin()->GetRowLocker().ProbeRow(
        MakeRowKey(name), {.wait_policy = WaitPolicy::kSkipLocked}, value));
  };
  EXPECT_EQ(probe_row("a"), LockedRowState::kSkipped);
  EXPECT_EQ(probe_row("b"), LockedRowState::kPresent);
  EXPECT_TRUE(IsLocked("b"));
}

TEST_F(TwoPhaseTest, SchemaChangeBehindPreparedTransactionLetsStatementsThrough) {
  const auto prepared = Begin();
  ASSERT_OK(prepared->LockTable(7, TableLockMode::kRowExclusive));
  ASSERT_OK(prepared->Prepare("gid"));
  auto status = RunAsync([&] { return Begin()->LockTable(7, TableLockMode::kAccessExclusive); });
  WaitForLockWaiters(1);
  EXPECT_OK(Begin()->LockTable(7, TableLockMode::kRowExclusive));
  EXPECT_EQ(DecidePrepared("gid", Decision::kCommit), "0");
  EXPECT_OK(status.get());
}

TEST_F(TwoPhaseTest, HoldDelaysOnlyCommitsAndEndsWhenOnePassesItsExpiry) {
  DecisionGate& gate = database_.GetManager().GetPrimaryState()->decision_gate;
  ASSERT_OK(gate.BeginHold(1, GetSystemMonotonicTime(), kNoDeadline));
  ASSERT_OK(PrepareRows("held", {{"a", "10"}}));
  ASSERT_OK(PrepareRows("aborted", {{"b", "10"}}));
  EXPECT_EQ(DecidePrepared("aborted", Decision::kRollback), "0");
  auto result = RunAsync([&] { return DecidePrepared("held", Decision::kCommit); });
  EXPECT_EQ(result.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  EXPECT_TRUE(gate.EndHold(1));
  EXPECT_EQ(result.get(), "0");

  ASSERT_OK(PrepareRows("late", {{"a", "11"}}));
  ASSERT_OK(gate.BeginHold(2, GetSystemMonotonicTime(), GetSystemMonotonicTime()));
  EXPECT_EQ(DecidePrepared("late", Decision::kCommit), "0");
  EXPECT_FALSE(gate.EndHold(2));
}

TEST_F(TwoPhaseTest, ExpiryIndexHasDecisionTimeOnlyFromFormat5) {
  GetService().SetGroupFormat(GroupFormat::kVersion4);
  EXPECT_EQ(DecidePrepared("first", Decision::kRollback), "2");
  GetService().SetGroupFormat(GroupFormat::kVersion5);
  EXPECT_EQ(DecidePrepared("second", Decision::kRollback), "2");
  const auto view = GetValueOrAbort(Begin()->GetPrimary().GetReadView());
  const auto cursor = view->snapshot->OpenCursor(MakeKeyspaceRange(kOutcomeExpiryKeyspace),
                                                 ScanDirection::kForward);
  std::vector<bool> has_time;
  while (GetValueOrAbort(AdvanceEngineCursor(*cursor))) {
    const auto outcome = GetValueOrAbort(DecodeOutcomeRow(cursor->GetKey(), cursor->GetValue()));
    has_time.push_back(outcome.decided_at != WallTime());
  }
  EXPECT_EQ(has_time, (std::vector{false, true}));
}

class OutcomeExpiryTest : public TwoPhaseTest {
 protected:
  OutcomeExpiryTest() : TwoPhaseTest({.outcome_retention = std::chrono::milliseconds(100)}) {}
};

TEST_F(OutcomeExpiryTest, ExpiresOutcomeButNeverOpenPrepare) {
  ASSERT_OK(PrepareRows("open", {{"a", "10"}}));
  EXPECT_EQ(DecidePrepared("decided", Decision::kRollback), "2");
  WaitUntil([&] { return ListOutcomeOwners("decided").empty(); });
  EXPECT_EQ(DecidePrepared("open", Decision::kCommit), "0");
}

TEST_F(OutcomeExpiryTest, RetainsEachOutcomeOfAReusedGid) {
  for (int round = 0; round < 5; ++round) {
    ASSERT_OK(PrepareRows("reused", {{"a", "10"}}));
    const MonotonicTime start_time = GetSystemMonotonicTime();
    EXPECT_EQ(DecidePrepared("reused", Decision::kCommit), "0");
    EXPECT_EQ(DecidePrepared("unknown", Decision::kRollback), "2");
    WaitUntil([&] { return ListOutcomeOwners("reused").empty(); });
    EXPECT_GE(GetSystemMonotonicTime() - start_time, std::chrono::milliseconds(100));
    WaitUntil([&] { return ListOutcomeOwners("unknown").empty(); });
  }
}

}  // namespace
}  // namespace tallydb
