#include "transaction/barrier/confirmation_queue.h"

#include <gtest/gtest.h>

#include "transaction/primary_state.h"
#include "transaction/testing/fake_commit_service.h"

namespace tallydb {
namespace {

class ConfirmationQueueTest : public testing::Test {
 protected:
  ConfirmationQueueTest() { service_.SetDefersConfirmations(true); }

  uint64_t RequestNextRound() {
    const uint64_t round = service_.GetNextRound();
    queue_->RequestRound(round);
    return round;
  }

  FakeCommitService service_;
  std::shared_ptr<ConfirmationQueue> queue_ =
      std::make_shared<ConfirmationQueue>(service_, Epoch{1});
};

TEST_F(ConfirmationQueueTest, RequestsForOneRoundShareOneCall) {
  const uint64_t first_round = RequestNextRound();
  const uint64_t second_round = RequestNextRound();
  queue_->RequestRound(second_round);
  service_.FinishConfirmation(MakeOkStatus());
  EXPECT_TRUE(queue_->IsConfirmed(first_round));
  EXPECT_FALSE(queue_->IsConfirmed(second_round));
  service_.FinishConfirmation(MakeOkStatus());
  EXPECT_TRUE(queue_->IsConfirmed(second_round));
  EXPECT_EQ(service_.GetConfirmationCount(), 2);
}

// The round of a request can be confirmed before the step-down, so the barrier would pass the read.
TEST_F(ConfirmationQueueTest, FormerPrimaryReadsNoViewOfALaterEpoch) {
  const PrimaryState primary(service_, GetSystemClock(), Epoch{1}, LogIndex{1}, 1 << 20);
  EXPECT_TRUE(primary.GetReadView().IsOk());
  service_.PublishLaterEpochEntry();
  EXPECT_EQ(primary.GetReadView().GetStatus().GetCode(), StatusCode::kConnectionFailure);
}

TEST_F(ConfirmationQueueTest, FailedRoundFailsPresentAndLaterWaiters) {
  int failure_count = 0;
  const auto wait_for_round = [&] {
    queue_->NotifyAtRound(queue_->GetCurrentShard(), RequestNextRound(),
                          [&](const Status& status) { failure_count += status.IsOk() ? 0 : 1; });
  };
  wait_for_round();
  service_.FinishConfirmation(MakeStepDownError());
  wait_for_round();
  EXPECT_EQ(failure_count, 2);
}

}  // namespace
}  // namespace tallydb
