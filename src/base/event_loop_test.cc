#include "base/event_loop.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <latch>
#include <semaphore>

#include "base/event_batching.h"
#include "base/socket.h"

namespace tallydb {
namespace {

TEST(EventLoopTest, LowPriorityBacklogRunsInOrderAndLetsLaterWorkPass) {
  constexpr int kTaskCount = 100;
  constexpr int kLaterTaskId = -1;
  std::vector<int> task_ids;
  std::latch finished(kTaskCount + 1);
  const auto record_task = [&](int task_id) {
    task_ids.push_back(task_id);
    finished.count_down();
  };
  EventLoop loop("test");
  loop.Post([&] {
    for (int task_id = 0; task_id < kTaskCount; ++task_id) {
      loop.PostLowPriority([&, task_id] {
        if (task_id == 0) loop.PostAfterPoll([&] { record_task(kLaterTaskId); });
        record_task(task_id);
      });
    }
  });
  finished.wait();

  EXPECT_LT(std::ranges::find(task_ids, kLaterTaskId) - task_ids.begin(), kTaskCount / 4);
  std::erase(task_ids, kLaterTaskId);
  EXPECT_TRUE(std::ranges::is_sorted(task_ids));
}

TEST(EventLoopTest, LowPriorityBatchEndsEarlyUnlessAFiberHasYielded) {
  for (const bool has_yielded_fiber : {false, true}) {
    std::vector<std::string> order;
    std::latch finished(2);
    const auto record_task = [&](const char* name) {
      order.emplace_back(name);
      finished.count_down();
    };
    EventLoop loop("test");
    loop.Post([&] {
      loop.PostLowPriority([&] {
        if (has_yielded_fiber) loop.PostAfterYield([] {});
        loop.PostAfterPoll([&] { record_task("poll"); });
        loop.EndLowPriorityBatch();
      });
      loop.PostLowPriority([&] { record_task("next task"); });
    });
    finished.wait();
    EXPECT_EQ(order.front(), has_yielded_fiber ? "next task" : "poll");
  }
}

TEST(EventLoopTest, LowPriorityTaskRunsWhileOtherWorkNeverEnds) {
  std::latch finished(1);
  bool has_run = false;
  std::function<void()> repeat_work;
  EventLoop loop("test");
  repeat_work = [&] { has_run ? finished.count_down() : loop.PostAfterPoll(repeat_work); };
  loop.Post([&] {
    repeat_work();
    loop.PostLowPriority([&] { has_run = true; });
  });
  finished.wait();
  EXPECT_TRUE(has_run);
}

TEST(EventLoopTest, ConsecutiveHandoffsPrecedeOtherWorkWithoutStarvingIt) {
  std::latch finished(1);
  int handoff_count = 0;
  bool has_other_task_run = false;
  std::function<void()> repeat_handoff;
  EventLoop loop("test");
  repeat_handoff = [&] {
    if (has_other_task_run) return finished.count_down();
    ++handoff_count;
    loop.PostHandoff(repeat_handoff);
  };
  loop.Post([&] {
    loop.PostLowPriority(repeat_handoff);
    loop.PostLowPriority([&] { has_other_task_run = true; });
  });
  finished.wait();
  EXPECT_EQ(handoff_count, 66);  // The first task, one ordinary posted task, and the limit of 64.
}

TEST(EventLoopTest, PostedTaskEndsAPauseThatIoEventsDoNotEnd) {
  struct Source : IoHandler {
    void HandleIoEvents(uint32_t /*epoll_events*/) override {
      std::this_thread::sleep_for(EventBatching::kWindowDuration / 50);
      handled.release();
    }
    UniqueDescriptor descriptor{eventfd(1, EFD_CLOEXEC)};
    std::counting_semaphore<> handled{0};
  };
  std::array<Source, 100> sources;
  EventLoop loop("test", {}, {}, /*batch_interval=*/std::chrono::years(1));
  loop.Post([&] {
    for (Source& source : sources)
      EXPECT_TRUE(loop.Watch(source.descriptor.Get(), EPOLLIN | EPOLLET, source).IsOk());
  });
  for (Source& source : sources) source.handled.acquire();

  eventfd_write(sources[0].descriptor.Get(), 1);
  ASSERT_FALSE(sources[0].handled.try_acquire_for(std::chrono::milliseconds(50)));
  loop.Post([] {});
  sources[0].handled.acquire();
}

}  // namespace
}  // namespace tallydb
