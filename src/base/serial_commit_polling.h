#pragma once

// A client that sends one commit after another waits for a wakeup of each thread on the commit
// path. While the log receives such commits, those threads poll instead of sleeping. Larger commit
// groups turn this off, because they amortize the wakeups. See journal/event-loop-polling.md.

#include <absl/functional/function_ref.h>

#include <cstddef>

namespace tallydb {

// Applies to the process, and is off at its start.
void EnableSerialCommitPolling();

// Call after each log write.
void RecordLogWrite(size_t size_bytes);

// While commits are serial, calls `has_work` until it returns true, for at most about a
// millisecond. Returns at once if another thread needs this core.
void PollDuringSerialCommits(absl::FunctionRef<bool()> has_work);

}  // namespace tallydb
