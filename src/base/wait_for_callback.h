#pragma once

#include <future>
#include <utility>

namespace tallydb {

// Calls `start` with a callback, and blocks the thread until that callback has received its value.
template <typename Value, typename Start>
Value WaitForCallback(Start start) {
  std::promise<Value> promise;
  std::future<Value> future = promise.get_future();
  start(
      [promise = std::move(promise)](Value value) mutable { promise.set_value(std::move(value)); });
  return future.get();
}

}  // namespace tallydb
