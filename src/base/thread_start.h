#pragma once

// The operating system refuses a thread at a task limit, such as that of a control group. The
// constructors of std::thread and std::async then throw, so a server starts its threads here.

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <stop_token>
#include <string_view>
#include <thread>

#include "base/status.h"

namespace tallydb {

// Runs `body` on a new thread with `name`. Fails with kInsufficientResources, and destroys `body`,
// if the operating system refuses the thread.
Result<std::jthread> StartThread(std::string_view name,
                                 absl::AnyInvocable<void(const std::stop_token&)> body);

// Runs `body` concurrently on the calling thread and on up to `thread_count` - 1 new ones, as many
// as the operating system permits. Returns when all calls have returned.
void RunOnThreads(std::string_view name, size_t thread_count, absl::FunctionRef<void()> body);

}  // namespace tallydb
