#include "base/fiber.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "base/event_loop.h"
#include "base/spill_file.h"
#include "base/testing/status_assertions.h"

namespace tallydb {
namespace {

using std::chrono::milliseconds;

// Runs each of `bodies` on its own fiber of one loop, and returns when all have finished.
void RunFibers(const std::vector<std::function<void()>>& bodies) {
  std::latch finished(static_cast<ptrdiff_t>(bodies.size()));
  EventLoop loop("test");
  for (const auto& body : bodies) {
    loop.Post([&] {
      StartFiber([&] {
        body();
        finished.count_down();
      });
    });
  }
  finished.wait();
}

TEST(FiberTest, WaitTimesOutWithoutSignalAndConsumesEarlierSignal) {
  const auto body = [] {
    Waiter waiter;
    EXPECT_FALSE(waiter.Wait(GetSystemMonotonicTime() + milliseconds(2)));
    waiter.Signal();
    waiter.Signal();
    EXPECT_TRUE(waiter.Wait());
    EXPECT_FALSE(waiter.Wait(GetSystemMonotonicTime()));
  };
  body();
  RunFibers({body});
}

TEST(FiberTest, FiberAndThreadAlternateWithoutLosingSignals) {
  constexpr int kRoundCount = 5000;
  Waiter fiber_waiter;
  Waiter thread_waiter;
  int counter = 0;
  std::thread thread([&] {
    for (int round = 0; round < kRoundCount; ++round) {
      thread_waiter.Wait();
      ++counter;
      fiber_waiter.Signal();
    }
  });
  RunFibers({[&] {
    for (int round = 0; round < kRoundCount; ++round) {
      thread_waiter.Signal();
      while (!fiber_waiter.Wait(GetSystemMonotonicTime())) {
      }
      EXPECT_EQ(counter, round + 1);
    }
  }});
  thread.join();
}

TEST(FiberTest, BlockingCallAndBusyFiberLetOtherFibersRun) {
  std::latch unblocked(1);
  bool has_last_fiber_run = false;
  bool has_blocking_call_returned = false;
  RunFibers({[&] {
               RunBlocking([&] { unblocked.wait(); });
               has_blocking_call_returned = true;
             },
             [&] {
               while (!has_last_fiber_run) YieldIfTimeSliceExpired();
             },
             [&] {
               EXPECT_FALSE(has_blocking_call_returned);
               has_last_fiber_run = true;
               unblocked.count_down();
             }});
  EXPECT_TRUE(has_blocking_call_returned);
}

int RecurseUntilStackIsFull() {
  volatile char frame[1000] = {1};
  return IsStackNearlyFull() ? 0 : RecurseUntilStackIsFull() + frame[0];
}

TEST(FiberTest, ReportsNearlyFullStackBeforeOverflow) {
  RunFibers({[] { EXPECT_GT(RecurseUntilStackIsFull(), 500); }});
}

TEST(SpillFileTest, ReadsBlocksBackAndDetectsWrongChecksum) {
  RunFibers({[] {
    const auto file = GetValueOrAbort(SpillFile::Create(testing::TempDir()));
    auto first_handle = GetValueOrAbort(file->AppendBlock("first"));
    const auto second_handle = GetValueOrAbort(file->AppendBlock("second block"));
    std::string bytes;
    ASSERT_OK(file->ReadBlock(second_handle, bytes));
    EXPECT_EQ(bytes, "second block");
    ++first_handle.offset;
    EXPECT_EQ(file->ReadBlock(first_handle, bytes).GetCode(), StatusCode::kDataCorrupted);
  }});
}

}  // namespace
}  // namespace tallydb
