#include "replication/testing/raft_test_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

// That evidence makes the node call DiskReadLimiter::ProtectLog.
class SlowDiskEvidenceTest : public RaftTestGroup {
 protected:
  // Returns whether the primary reports it during `duration` of commits with these log delays.
  bool HasEvidenceAfter(Duration duration, Duration primary_delay, Duration replica_delay) {
    const size_t primary = WaitForPrimary();
    for (size_t index = 0; index < machines_.size(); ++index) {
      GetNode(index).GetProcess().SetTaskDelay(RaftTestNode::kLogExecutorName,
                                               index == primary ? primary_delay : replica_delay);
    }
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      GetNode(primary).AppendEntry("entry");
      scheduler_.RunFor(100ms);
    }
    return GetNode(primary).HasSlowDiskEvidence();
  }
};

TEST_F(SlowDiskEvidenceTest, AppearsSoonAfterOnlyThePrimaryHasSlowSyncs) {
  StartGroup(4);
  EXPECT_FALSE(HasEvidenceAfter(2s, 2ms, 2ms));
  EXPECT_TRUE(HasEvidenceAfter(1s, 200ms, 2ms));
}

TEST_F(SlowDiskEvidenceTest, IsAbsentIfEveryVoterHasSlowSyncs) {
  StartGroup(4);
  EXPECT_FALSE(HasEvidenceAfter(10s, 80ms, 80ms));
}

}  // namespace
}  // namespace tallydb
