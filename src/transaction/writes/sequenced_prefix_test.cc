#include "transaction/writes/sequenced_prefix.h"

#include <random>

#include "transaction/primary_state.h"
#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

class SequencedPrefixTest : public TransactionFixture {
 protected:
  SequencedPrefixTest() {
    EXPECT_EQ(TakePrefix(), nullptr);  // The first request starts the retention.
    CommitRows({{"a", "1"}, {"b", "2"}});
    GetService().SetPaused(true);
  }

  std::shared_ptr<const SequencedPrefix> TakePrefix() {
    return Begin()->GetPrimary().pending_records.TryTakePrefix();
  }

  static void ExpectRows(const SequencedPrefix& prefix, const Rows& rows, const std::string& begin,
                         const std::string& end) {
    std::vector<std::pair<std::string, std::string>> expected(rows.lower_bound(begin),
                                                              rows.lower_bound(end));
    for (const auto direction : {ScanDirection::kForward, ScanDirection::kBackward}) {
      decltype(expected) actual;
      const auto cursor = prefix.OpenCursor({MakeRowKey(begin), MakeRowKey(end)}, direction);
      while (GetValueOrAbort(cursor->Advance(ReadTier::kAllowDisk)) == ReadOutcome::kFound)
        actual.emplace_back(cursor->GetKey().substr(kKeyspacePrefixSizeBytes), cursor->GetValue());
      ASSERT_EQ(actual, expected);
      std::ranges::reverse(expected);
    }
  }

  void CommitMove(const std::string& old_name, const std::string& new_name,
                  const std::string& value) {
    const auto writer = Begin();
    ASSERT_OK(WriteRow(*writer, old_name, "absent"));
    ASSERT_OK(WriteRow(*writer, new_name, value));
    writer->RecordRowRemoval(MakeRowKey(old_name), MakeRowKey(new_name));
    ASSERT_OK(writer->Commit());
  }
};

TEST_F(SequencedPrefixTest, EachPrefixKeepsTheRowsOfItsTime) {
  std::mt19937 random(1);
  const auto draw_name = [&] { return std::to_string(random() % 700); };
  Rows rows = {{"a", "1"}, {"b", "2"}};
  std::vector<std::pair<std::shared_ptr<const SequencedPrefix>, Rows>> prefixes;
  for (int step = 1; step <= 4000; ++step) {
    const Rows writes = {{draw_name(), std::to_string(step)}, {draw_name(), "absent"}};
    CommitRows(writes);
    for (const auto& [name, value] : writes) {
      rows[name] = value;
      if (value == "absent") rows.erase(name);
    }
    GetService().SetPaused(step % 1300 != 0);
    if (step % 64 == 0) prefixes.emplace_back(TakePrefix(), rows);
  }
  std::ranges::shuffle(prefixes, random);
  for (const auto& [prefix, expected] : prefixes) {
    ExpectRows(*prefix, expected, "", "z");
    ExpectRows(*prefix, expected, "25", "47");
    for (const auto& [name, value] : expected) {
      const auto write = prefix->FindWrite(MakeRowKey(name));
      ASSERT_TRUE(!write || write->value == value) << "name=" << name;
    }
  }
}

TEST_F(SequencedPrefixTest, OmittedRecordDeniesPrefixesUntilItIsPublished) {
  CommitRows({{"large", std::string(300 << 10, 'x')}});
  CommitRows({{"a", "10"}});
  EXPECT_EQ(TakePrefix(), nullptr);
  GetService().SetPaused(false);
  EXPECT_NE(TakePrefix(), nullptr);

  GetService().SetPaused(true);
  for (int count = 0; count < 17000; ++count) CommitRows({{"a", "11"}});
  EXPECT_EQ(TakePrefix(), nullptr);
  CommitRows({{"a", "12"}});
  EXPECT_EQ(TakePrefix(), nullptr);
  GetService().SetPaused(false);
  ExpectRows(*TakePrefix(), {{"a", "12"}}, "a", "b");
}

TEST_F(SequencedPrefixTest, NestedReadDoesNotWaitAndDependsOnTheWholePrefix) {
  CommitRows({{"a", "10"}, {"b", "absent"}});
  const auto parent = Begin();
  EXPECT_EQ(LockRow(*parent, "a"), "10");
  const LogIndex lock_dependency = parent->GetReplyBarrier().GetDependencyIndex();
  CommitRows({{"c", "3"}});
  StatementScope nested(parent->GetConnection());
  ASSERT_OK(nested.BeginNested(*parent, NestedSnapshot::kNewSnapshot));
  std::string value;
  EXPECT_FALSE(GetValueOrAbort(nested.Get(MakeRowKey("b"), value)));
  EXPECT_TRUE(GetValueOrAbort(nested.Get(MakeRowKey("c"), value)));
  nested.End();
  EXPECT_TRUE(GetValueOrAbort(parent->Get(MakeRowKey("c"), value)));
  parent->End();
  parent->Rollback();
  EXPECT_EQ(parent->GetReplyBarrier().GetDependencyIndex(), lock_dependency + 1);
  database_.ChangeRole(NodeRole::kReplica);
  EXPECT_EQ(parent->GetReplyBarrier().Wait().GetCode(), StatusCode::kConnectionFailure);
}

TEST_F(SequencedPrefixTest, LockFollowsOnlyTheMovesAfterThePrefix) {
  CommitMove("b", "c", "2");
  CommitRows({{"a", "10"}, {"b", "new"}});
  const auto parent = Begin();
  EXPECT_EQ(LockRow(*parent, "a"), "10");
  StatementScope nested(parent->GetConnection());
  ASSERT_OK(nested.BeginNested(*parent, NestedSnapshot::kNewSnapshot));
  ASSERT_OK(nested.GetReader().TakeSnapshot());
  CommitMove("b", "d", "new");
  std::string value;
  std::string moved_key;
  ASSERT_OK(nested.GetRowLocker().LockAndFollowRow(
      MakeRowKey("b"), GetValueOrAbort(nested.GetReader().GetSnapshotPosition()), {}, value,
      moved_key));
  EXPECT_EQ(moved_key, MakeRowKey("d"));
}

}  // namespace
}  // namespace tallydb
