#include "base/stage_pool.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <future>
#include <latch>

namespace tallydb {
namespace {

class StagePoolTest : public ::testing::Test {
 protected:
  std::promise<bool> result_;
  std::latch start_latch_{2};
  StagePool pool_{nullptr};
  std::unique_ptr<Executor> second_ = pool_.CreateStage();
  std::unique_ptr<Executor> first_ = pool_.CreateStage();
};

TEST_F(StagePoolTest, IdleStageContinuesOnPostingThread) {
  first_->PostAfter(std::chrono::milliseconds(1), [&] {
    second_->Post([&, id = std::this_thread::get_id()] {
      result_.set_value(std::this_thread::get_id() == id);
    });
  });
  EXPECT_TRUE(result_.get_future().get());
}

TEST_F(StagePoolTest, ThreadsHaveShorterTimeSlices) {
  const auto get_time_slice = [] {
    std::array<uint64_t, 6> attributes{};  // A sched_attr.
    EXPECT_EQ(syscall(SYS_sched_getattr, 0, attributes.data(), sizeof(attributes), 0), 0);
    return attributes[3];
  };
  const uint64_t default_slice = get_time_slice();
  if (default_slice == 0) GTEST_SKIP() << "Linux before 6.12 has no time slice for each thread";
  first_->Post([&] { result_.set_value(get_time_slice() < default_slice); });
  EXPECT_TRUE(result_.get_future().get());
}

TEST_F(StagePoolTest, DelayedTaskStartsNoThread) {
  const auto count_threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  const auto initial_count = count_threads();
  first_->PostAfter(std::chrono::hours(1), [] {});
  EXPECT_LE(count_threads(), initial_count);
}

TEST_F(StagePoolTest, BlockedSuccessorDoesNotBlockItsPredecessor) {
  first_->Post([&] {
    second_->Post([&] { start_latch_.arrive_and_wait(); });
    first_->Post([&] {
      start_latch_.arrive_and_wait();
      result_.set_value(true);
    });
  });
  EXPECT_EQ(result_.get_future().wait_for(std::chrono::seconds(60)), std::future_status::ready);
}

TEST_F(StagePoolTest, EachStageRunsItsTasksInOrder) {
  constexpr int kTaskCount = 20'000;
  int first_count = 0;
  int second_count = 0;
  for (int number = 0; number < kTaskCount; ++number) {
    first_->Post([&, number] {
      EXPECT_EQ(first_count++, number);
      second_->Post([&, number] {
        EXPECT_EQ(second_count++, number);
        if (number == kTaskCount - 1) result_.set_value(true);
      });
    });
  }
  result_.get_future().wait();
  EXPECT_EQ(second_count, kTaskCount);
}

TEST_F(StagePoolTest, DestructorWaitsForRunningTask) {
  bool has_finished = false;
  first_->Post([&] {
    start_latch_.arrive_and_wait();
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    has_finished = true;
  });
  start_latch_.arrive_and_wait();
  first_.reset();
  EXPECT_TRUE(has_finished);
}

}  // namespace
}  // namespace tallydb
