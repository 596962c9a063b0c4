#include "base/thread_start.h"

#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include "base/executor.h"

namespace tallydb {

Result<std::jthread> StartThread(std::string_view name,
                                 absl::AnyInvocable<void(const std::stop_token&)> body) {
  try {
    return std::jthread(
        [name = std::string(name), body = std::move(body)](const std::stop_token& token) mutable {
          SetThreadName(name);
          body(token);
        });
  } catch (const std::system_error& error) {
    return MakeError(StatusCode::kInsufficientResources, "cannot start the thread {}: {}", name,
                     error.what())
        .WithHint("Raise the task limit of the server process.");
  }
}

void RunOnThreads(std::string_view name, size_t thread_count, absl::FunctionRef<void()> body) {
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < thread_count) {
    Result<std::jthread> thread = StartThread(name, [body](const std::stop_token&) { body(); });
    if (!thread.IsOk()) break;
    threads.push_back(*std::move(thread));
  }
  body();
}

}  // namespace tallydb
