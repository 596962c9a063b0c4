#include "transaction/barrier/confirmation_queue.h"

#include <gtest/gtest.h>

#include <future>

#include "base/event_loop.h"
#include "transaction/primary_state.h"
#include "transaction/testing/fake_commit_service.h"

namespace tallydb {
namespace {

class ConfirmationQueueTest : public testing::Test {
 protected:
  ConfirmationQueueTest() { service_.SetDefersConfirmations(true); }

  FakeCommitService service_;
  std::shared_ptr<ConfirmationQueue> queue_ =
      std::make_shared<ConfirmationQueue>(service_, Epoch{1}, /*witness_selector=*/0);
};

TEST_F(ConfirmationQueueTest, RequestsOfOnePollShareOneConfirmation) {
  service_.SetDefersConfirmations(false);
  std::promise<Status> promise;
  EventLoop loop("test");
  loop.Post([&] {
    queue_ = ConfirmationQueues(service_, Epoch{1}).GetCurrentQueue();
    const uint64_t number = queue_->RequestConfirmation();
    EXPECT_EQ(queue_->RequestConfirmation(), number);
    queue_->NotifyAtConfirmation(number,
                                 [&](Status status) { promise.set_value(std::move(status)); });
  });
  EXPECT_TRUE(promise.get_future().get().IsOk());
  EXPECT_EQ(service_.GetConfirmationCount(), 1);
}

TEST_F(ConfirmationQueueTest, RequestDoesNotJoinStartedConfirmation) {
  const uint64_t first_round = queue_->RequestConfirmation();
  const uint64_t second_round = queue_->RequestConfirmation();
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
    queue_->NotifyAtConfirmation(queue_->RequestConfirmation(), [&](const Status& status) {
      failure_count += status.IsOk() ? 0 : 1;
    });
  };
  wait_for_round();
  service_.FinishConfirmation(MakeStepDownError());
  wait_for_round();
  EXPECT_EQ(failure_count, 2);
}

}  // namespace
}  // namespace tallydb
