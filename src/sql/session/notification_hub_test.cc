#include "sql/session/notification_hub.h"

#include <gmock/gmock.h>

namespace tallydb::sql {
namespace {

class NotificationHubTest : public ::testing::Test {
 protected:
  static constexpr Epoch kEpoch{2};

  NotificationHubTest() { hub_.AddChannel(listener_, "jobs"); }

  void FinishCommit(NotificationHub::Ticket ticket, uint64_t index, const std::string& payload) {
    hub_.FinishCommit(ticket, kEpoch,
                      {{*hub_.ChargeNotification({1, "jobs", payload})}, LogIndex{index}});
  }

  std::string TakePayloads() {
    std::string payloads;
    for (const auto& notification : hub_.TakeNotifications(listener_).notifications)
      payloads += notification->payload;
    return payloads;
  }

  NotificationHub hub_{/*limit_bytes=*/10'000};
  int termination_count_ = 0;
  NotificationHub::Listener listener_{kEpoch, [] {}, [this] { ++termination_count_; }};
};

TEST_F(NotificationHubTest, DeliversInLogOrderWhenCommitsFinishInAnotherOrder) {
  const auto first_ticket = hub_.BeginCommit();
  const auto second_ticket = hub_.BeginCommit();
  FinishCommit(second_ticket, /*index=*/8, "b");
  EXPECT_EQ(TakePayloads(), "");
  FinishCommit(first_ticket, /*index=*/7, "a");
  EXPECT_EQ(TakePayloads(), "ab");
  EXPECT_EQ(hub_.GetUsedFraction(), 0);
}

TEST_F(NotificationHubTest, OrdersCommitsOfOneLogEntryByTicketAndPassesFailedOnes) {
  const auto first_ticket = hub_.BeginCommit();
  const auto failed_ticket = hub_.BeginCommit();
  FinishCommit(hub_.BeginCommit(), /*index=*/7, "b");
  hub_.FinishCommit(failed_ticket, kEpoch, {});
  FinishCommit(first_ticket, /*index=*/7, "a");
  EXPECT_EQ(TakePayloads(), "ab");
}

TEST_F(NotificationHubTest, OnlyDeliveryWithUnloggedCommitNeedsConfirmation) {
  hub_.FinishCommit(
      hub_.BeginCommit(), kEpoch,
      {{*hub_.ChargeNotification({1, "jobs", "a"})}, LogIndex{7}, /*needs_confirmation=*/true});
  FinishCommit(hub_.BeginCommit(), /*index=*/8, "b");
  EXPECT_TRUE(hub_.TakeNotifications(listener_).needs_confirmation);
  FinishCommit(hub_.BeginCommit(), /*index=*/9, "c");
  EXPECT_FALSE(hub_.TakeNotifications(listener_).needs_confirmation);
}

TEST_F(NotificationHubTest, NewListenerDependsOnMissedCommitsOfItsEpoch) {
  FinishCommit(hub_.BeginCommit(), /*index=*/7, "a");
  NotificationHub::Listener late_listener{kEpoch};
  NotificationHub::Listener next_epoch_listener{Epoch{3}};
  EXPECT_EQ(hub_.AddChannel(late_listener, "jobs"), LogIndex{7});
  EXPECT_EQ(hub_.AddChannel(next_epoch_listener, "jobs"), LogIndex{0});
}

TEST_F(NotificationHubTest, TerminatesListenerThatDoesNotReadAndSendsNothingAfterTheGap) {
  for (int index = 1; index < 100; ++index)
    FinishCommit(hub_.BeginCommit(), index, std::string(1000, 'x'));
  EXPECT_EQ(termination_count_, 1);
  EXPECT_EQ(TakePayloads(), "");
  EXPECT_EQ(hub_.GetUsedFraction(), 0);
}

}  // namespace
}  // namespace tallydb::sql
