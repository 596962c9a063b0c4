#include <latch>

#include "base/event_loop.h"
#include "base/fiber.h"
#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

class LockQueueTest : public TransactionFixture {
 protected:
  // Queues waiter 0 on one event loop and the others on a second, whose thread releases the lock.
  // Returns the waiters' numbers in the order of their grants.
  std::vector<int> ListGrants(int waiter_count) {
    CommitRows({{"a", "1"}});
    const auto holder = Begin();
    EXPECT_EQ(LockRow(*holder, "a"), "1");
    std::vector<int> grants;
    std::latch finished(waiter_count);
    EventLoop other_loop("other");
    EventLoop releasing_loop("releasing");
    for (int number = 0; number < waiter_count; ++number) {
      Waiter queued;
      (number == 0 ? other_loop : releasing_loop).Post([&, number] {
        StartFiber([&, number] {
          auto transaction = Begin();
          EXPECT_EQ(LockRow(*transaction, "a"), "1");
          grants.push_back(number);
          transaction.reset();
          finished.count_down();
        });
        queued.Signal();
      });
      queued.Wait();
    }
    releasing_loop.Post([&] { holder->Rollback(); });
    finished.wait();
    return grants;
  }
};

TEST_F(LockQueueTest, ShortQueueIsServedInOrderOfArrival) {
  EXPECT_EQ(ListGrants(6), (std::vector{0, 1, 2, 3, 4, 5}));
}

TEST_F(LockQueueTest, LongQueuePassesOverItsFirstWaiterSixteenTimes) {
  std::vector<int> grants = ListGrants(100);
  EXPECT_EQ(std::ranges::find(grants, 0) - grants.begin(), 16);
  std::erase(grants, 0);
  EXPECT_TRUE(std::ranges::is_sorted(grants));
}

TEST_F(LockQueueTest, BypassLimitGrowsWithTheQueueUpToItsMaximum) {
  const std::vector<int> grants = ListGrants(700);
  EXPECT_EQ(std::ranges::find(grants, 0) - grants.begin(), 64);
}

}  // namespace
}  // namespace tallydb
