#include "base/executor.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

namespace tallydb {
namespace {

TEST(ThreadExecutorTest, RunsTaskOnceItsThreadCanStart) {
  ExecutorFactory& factory = GetThreadExecutorFactory();
  factory.CreateExecutor("first")->Post([] {});
  pthread_attr_t original_attributes;
  pthread_attr_t failing_attributes;
  ASSERT_EQ(pthread_getattr_default_np(&original_attributes), 0);
  pthread_attr_init(&failing_attributes);
  pthread_attr_setstacksize(&failing_attributes, size_t{1} << 60);  // Exceeds the address space.
  ASSERT_EQ(pthread_setattr_default_np(&failing_attributes), 0);

  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  const std::unique_ptr<Executor> executor = factory.CreateExecutor("delayed");
  EXPECT_NO_THROW(executor->Post([&] { promise.set_value(); }));
  EXPECT_NO_THROW(factory.CreateExecutor("destroyed")->Post([] {}));
  EXPECT_EQ(future.wait_for(std::chrono::milliseconds(150)), std::future_status::timeout);

  pthread_setattr_default_np(&original_attributes);
  pthread_attr_destroy(&original_attributes);
  pthread_attr_destroy(&failing_attributes);
  EXPECT_EQ(future.wait_for(std::chrono::seconds(30)), std::future_status::ready);
}

}  // namespace
}  // namespace tallydb
