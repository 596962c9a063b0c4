#pragma once

#include <fcntl.h>

#include <cerrno>
#include <cstdint>

namespace tallydb {

// A log sync waits for the writes that precede it in the disk's queue.
inline constexpr uint64_t kWritebackStepBytes = 256 << 10;

// Starts the writeback of each whole step from `offset` to `end_offset` once the earlier ones have
// finished, and advances `offset`. Returns 0 or an errno. This makes nothing durable.
inline int WriteBackInSteps(int descriptor, uint64_t& offset, uint64_t end_offset,
                            bool waits_for_last_step = false) {
  const int flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE |
                    (waits_for_last_step ? SYNC_FILE_RANGE_WAIT_AFTER : 0);
  for (; offset + kWritebackStepBytes <= end_offset; offset += kWritebackStepBytes) {
    if (sync_file_range(descriptor, 0, static_cast<off_t>(offset + kWritebackStepBytes), flags) !=
        0) {
      return errno;
    }
  }
  return 0;
}

}  // namespace tallydb
