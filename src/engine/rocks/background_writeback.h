#pragma once

#include <fcntl.h>

#include <atomic>
#include <memory>
#include <string>

#include "base/executor.h"
#include "base/socket.h"
#include "base/writeback.h"

namespace tallydb::rocks {

// Writes a growing file back in small steps, without blocking its writer. When memory reclaim meets
// a dirty page, the kernel writes back all dirty pages of the machine at once, and the log's syncs
// queue behind them. This promises no durability, and a sync of the file still reports each error.
class BackgroundWriteback {
 public:
  explicit BackgroundWriteback(std::string path)
      : state_(std::make_shared<State>(std::move(path))) {}

  // The file now has `size_bytes`. Not thread-safe.
  void RecordSize(uint64_t size_bytes) {
    const uint64_t end_offset = size_bytes / kWritebackStepBytes * kWritebackStepBytes;
    if (end_offset == state_->end_offset) return;
    state_->end_offset = end_offset;
    if (state_->is_posted.exchange(true)) return;
    // Never destroyed, so that the exit does not wait for the disk.
    static Executor* const executor =
        GetThreadExecutorFactory().CreateExecutor("writeback").release();
    executor->Post([state = state_] { state->WriteBack(); });
  }

 private:
  struct State {
    explicit State(std::string file_path) : path(std::move(file_path)) {}

    void WriteBack() {
      is_posted = false;
      // The file can have been deleted.
      const UniqueDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
      if (file.IsOpen()) WriteBackInSteps(file.Get(), start_offset, end_offset);
    }

    const std::string path;
    std::atomic<uint64_t> end_offset = 0;
    std::atomic<bool> is_posted = false;
    uint64_t start_offset = 0;  // Only the executor uses it.
  };

  const std::shared_ptr<State> state_;
};

}  // namespace tallydb::rocks
