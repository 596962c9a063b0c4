#include "commit/pipeline/epoch_prober.h"

#include <gtest/gtest.h>

#include "base/coding.h"
#include "replication/testing/raft_test_group.h"

namespace tallydb {
namespace {

class EpochProberTest : public RaftTestGroup {
 protected:
  std::string ProbeNode(size_t index) {
    EpochProber prober;
    prober.CopyState(GetRaft(index));
    return prober.MakeResponse();
  }
  bool IsConfirmation(size_t witness_index, std::string_view response) {
    prober_.CopyState(GetRaft(0));
    return prober_.IsConfirmation(GetRaft(0).GetEpoch(), GetRaft(witness_index).GetBootNonce(),
                                  response);
  }

  EpochProber prober_;
};

TEST_F(EpochProberTest, WitnessWithForgottenEntryConfirmsNoRead) {
  StartGroup(4);
  scheduler_.RunFor(std::chrono::seconds(1));
  EXPECT_TRUE(IsConfirmation(1, ProbeNode(1)));
  // Node 0 has sent this entry, and has then returned to a memory snapshot.
  network_.IsolateAddress(GetAddress(0));
  const LogPosition last = GetRaft(0).GetLastPosition();
  StopNodes({1});
  machines_[1].disk.entries.push_back(
      LogEntry::Create({last.epoch, last.index + 1}, EntryType::kCommitGroup, {}, "forgotten"));
  RestartNode(1);
  // Keeps the epoch and the boot nonce of the witness, which the restart has replaced.
  const std::string header = ProbeNode(2).substr(0, 2 * sizeof(uint64_t));
  const std::string response = header + ProbeNode(1).substr(header.size());
  EXPECT_FALSE(IsConfirmation(2, response));
  GetNode(0).AppendEntry("reused");
  GetNode(0).AppendEntry("later");
  EXPECT_FALSE(IsConfirmation(2, response));
  EXPECT_TRUE(IsConfirmation(2, ProbeNode(2)));
}

TEST_F(EpochProberTest, WitnessOfLaterEpochConfirmsNoRead) {
  StartGroup(4);
  scheduler_.RunFor(std::chrono::seconds(1));
  const std::string response = ProbeNode(1);
  EXPECT_TRUE(IsConfirmation(1, response));
  // The witness has voted in the next epoch, and has no entry of it yet.
  std::string later_epoch;
  AppendBigEndian(later_epoch, ToInteger(GetRaft(1).GetEpoch()) + 1);
  EXPECT_FALSE(IsConfirmation(1, later_epoch + response.substr(later_epoch.size())));
}

TEST_F(EpochProberTest, LaggingWitnessConfirmsRead) {
  StartGroup(4);
  scheduler_.RunFor(std::chrono::seconds(1));
  const std::string response = ProbeNode(1);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(CommitEntry(0, std::to_string(count)));
    EXPECT_TRUE(IsConfirmation(1, response));
    EXPECT_TRUE(IsConfirmation(1, ProbeNode(1)));
  }
}

TEST_F(EpochProberTest, ResponseOfAnotherProcessConfirmsNoRead) {
  StartGroup(4);
  EXPECT_TRUE(IsConfirmation(1, ProbeNode(1)));
  EXPECT_FALSE(IsConfirmation(2, ProbeNode(1)));
}

}  // namespace
}  // namespace tallydb
