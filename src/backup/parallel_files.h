#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/status.h"
#include "base/thread_start.h"

namespace tallydb::backup {

// Calls `process_file` with each index below `file_count`, on several threads. No call starts after
// a failure. Returns the error of the lowest index.
inline Status ProcessFilesInParallel(size_t file_count,
                                     absl::FunctionRef<Status(size_t index)> process_file) {
  constexpr size_t kThreadCount = 4;
  std::vector<Status> statuses(file_count);
  std::atomic<size_t> next_index = 0;
  RunOnThreads("backup-files", kThreadCount, [&] {
    for (size_t index = next_index++; index < file_count; index = next_index++) {
      statuses[index] = process_file(index);
      if (!statuses[index].IsOk()) next_index = file_count;
    }
  });
  const auto failure = std::ranges::find_if_not(statuses, &Status::IsOk);
  return failure == statuses.end() ? MakeOkStatus() : std::move(*failure);
}

}  // namespace tallydb::backup
