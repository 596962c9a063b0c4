#include "transaction/isolation/serializable_validator.h"
#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

constexpr IsolationLevel kRepeatableRead = IsolationLevel::kRepeatableRead;
constexpr IsolationLevel kSerializable = IsolationLevel::kSerializable;

// The parameter is the size of the row cache: without one, versions come from the engine.
class IsolationTest : public TransactionFixture, public ::testing::WithParamInterface<size_t> {
 protected:
  IsolationTest() : TransactionFixture({.row_cache_size_bytes = GetParam()}) {
    CommitRows({{"a", "1"}, {"b", "2"}});
  }
};

INSTANTIATE_TEST_SUITE_P(RowCacheSizes, IsolationTest, ::testing::Values(0, 1 << 20));

TEST_P(IsolationTest, RepeatableReadRejectsNewerVersionWithEqualValue) {
  const auto transaction = Begin(kRepeatableRead);
  CommitRows({{"a", "1"}});
  EXPECT_EQ(LockRow(*transaction, "b"), "2");
  EXPECT_EQ(LockRow(*transaction, "a"), "40001");
}

TEST_P(IsolationTest, ReadOfAnOldSnapshotDoesNotHideANewerVersion) {
  const auto reader = Begin(kRepeatableRead);
  CommitRows({{"a", "absent"}, {"b", "3"}});
  // A large transaction installs no versions.
  Rows rows = {{"b", "4"}};
  for (int number = 0; number < 20000; ++number) rows[std::to_string(number)] = "0";
  CommitRows(rows);

  EXPECT_EQ(ReadRow(*reader, "a"), "1");
  EXPECT_EQ(ReadRow(*reader, "b"), "2");

  EXPECT_EQ(ReadRow(*Begin(), "a"), "absent");
  EXPECT_EQ(ReadRow(*Begin(), "b"), "4");
  EXPECT_EQ(ReadRow(*reader, "b"), "2");
  EXPECT_EQ(LockRow(*reader, "b"), "40001");
}

TEST_P(IsolationTest, SnapshotReadCachesTheRowForALock) {
  EXPECT_EQ(ReadRow(*Begin(), "a"), "1");
  const uint64_t miss_count = database_.GetManager().GetStatistics().row_cache_miss_count;
  EXPECT_EQ(LockRow(*Begin(), "a"), "1");
  EXPECT_EQ(database_.GetManager().GetStatistics().row_cache_miss_count - miss_count,
            GetParam() == 0 ? 1 : 0);
}

TEST_P(IsolationTest, RepeatableReadRejectsPendingDeletionAndIgnoresNewRow) {
  const auto transaction = Begin(kRepeatableRead);
  CommitRows({{"c", "3"}});
  GetService().SetPaused(true);
  CommitRows({{"a", "absent"}});
  EXPECT_EQ(LockRow(*transaction, "c"), "absent");
  EXPECT_EQ(ReadRow(*transaction, "a"), "1");
  EXPECT_EQ(LockRow(*transaction, "a"), "40001");
}

TEST_P(IsolationTest, OnlySerializableRejectsWriteSkewThroughPhantoms) {
  for (const IsolationLevel level : {kRepeatableRead, kSerializable}) {
    const auto first = Begin(level);
    const auto second = Begin(level);
    EXPECT_EQ(ScanRows(*first), ScanRows(*second));
    ASSERT_OK(WriteRow(*first, fmt::format("first{}", ToInteger(level)), "1"));
    ASSERT_OK(WriteRow(*second, fmt::format("second{}", ToInteger(level)), "1"));
    ASSERT_OK(first->Commit());
    EXPECT_EQ(FormatSqlState(second->Commit().GetCode()),
              level == kSerializable ? "40001" : "00000");
  }
}

TEST_P(IsolationTest, FailedValidationWaitsForTheConflictingCommit) {
  for (const bool is_prepare : {false, true}) {
    const auto first = Begin(kSerializable);
    const auto second = Begin(kSerializable);
    EXPECT_EQ(ReadRow(*second, "a"), ReadRow(*first, "a"));
    ASSERT_OK(WriteRow(*first, "a", "10"));
    ASSERT_OK(WriteRow(*second, "b", "20"));
    GetService().SetPaused(true);
    ASSERT_OK(first->Commit());

    EXPECT_EQ((is_prepare ? second->Prepare("gid") : second->Commit()).GetCode(),
              StatusCode::kSerializationFailure);

    EXPECT_EQ(second->GetReplyBarrier().GetDependencyIndex(),
              first->GetReplyBarrier().GetDependencyIndex());
    EXPECT_FALSE(second->GetReplyBarrier().IsPassed());
    GetService().SetPaused(false);
    ASSERT_OK(first->GetReplyBarrier().Wait());
    EXPECT_OK(second->GetReplyBarrier().Wait());
  }
}

TEST_P(IsolationTest, SerializableScanThatStopsEarlyIgnoresLaterKeys) {
  const auto reader = Begin(kSerializable);
  {
    const auto cursor = GetValueOrAbort(
        reader->Scan(MakeKeyspaceRange(kFirstUserKeyspace), ScanDirection::kForward));
    ASSERT_TRUE(GetValueOrAbort(cursor->Advance()));
  }
  const auto writer = Begin(kSerializable);
  ASSERT_OK(WriteRow(*writer, "b", "20"));
  ASSERT_OK(writer->Commit());
  ASSERT_OK(WriteRow(*reader, "z", "1"));
  EXPECT_OK(reader->Commit());
}

TEST_P(IsolationTest, DroppedKeyspaceConflictsWithSerializableReadsAtEveryLevel) {
  const KeyspaceId index_keyspace{ToInteger(kFirstUserKeyspace) + 1};
  const auto begin_reader = [&] {
    auto reader = Begin(kSerializable);
    EXPECT_OK(reader->Scan(MakeKeyspaceRange(index_keyspace), ScanDirection::kForward));
    EXPECT_OK(WriteRow(*reader, "a", "10"));
    return reader;
  };
  const auto drop_index = [&] {
    const auto schema_change = Begin();
    EXPECT_OK(schema_change->DropKeyspace(index_keyspace));
    return schema_change->Commit();
  };
  ASSERT_OK(begin_reader()->Prepare("gid"));
  EXPECT_EQ(drop_index().GetCode(), StatusCode::kSerializationFailure);
  ASSERT_OK(Connect()->DecidePrepared({"gid", Decision::kCommit, "user"}));

  const auto reader = begin_reader();
  ASSERT_OK(drop_index());
  EXPECT_EQ(reader->Commit().GetCode(), StatusCode::kSerializationFailure);
}

TEST_P(IsolationTest, ReadsOfPreparedSerializableTransactionStayProtectedAfterPromotion) {
  {
    const auto prepared = Begin(kSerializable);
    EXPECT_EQ(ReadRow(*prepared, "a"), "1");
    ASSERT_OK(WriteRow(*prepared, "b", "20"));
    ASSERT_OK(prepared->Prepare("gid"));
  }
  database_.ChangeRole(NodeRole::kPrimary);
  const auto writer = Begin(kSerializable);
  ASSERT_OK(WriteRow(*writer, "a", "10"));
  EXPECT_EQ(writer->Commit().GetCode(), StatusCode::kSerializationFailure);

  const auto reader = Begin(kSerializable);
  EXPECT_EQ(ReadRow(*reader, "b"), "2");
  ASSERT_OK(Connect()->DecidePrepared({"gid", Decision::kCommit, "user"}));
  ASSERT_OK(WriteRow(*reader, "a", "10"));
  EXPECT_EQ(reader->Commit().GetCode(), StatusCode::kSerializationFailure);
}

TEST(KeySetTest, StaysPreciseBetweenCoarseningsOfManyKeyspaces) {
  KeySet keys;
  for (uint32_t id = 0; id < 20'000; id += 2) keys.AddRange(MakeKeyspaceRange(KeyspaceId{id}));
  keys.AddKey(MakeKey(KeyspaceId{1}, "a"));

  EXPECT_TRUE(keys.ContainsKey(MakeKey(KeyspaceId{1}, "a")));
  EXPECT_FALSE(keys.ContainsKey(MakeKey(KeyspaceId{1}, "b")));
}

}  // namespace
}  // namespace tallydb
