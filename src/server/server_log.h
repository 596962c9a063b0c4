#pragma once

// The log of a server. Only a thread of its own writes to stderr, so a blocked reader stops
// nothing.

#include <cstdint>

namespace tallydb {

// Replaces the default logger. Call before any other thread starts.
void StartServerLog();
// The oldest lines are dropped while the queue is full.
uint64_t GetDroppedLogLineCount();
// Waits at most half a second for the queued lines. Returns false if stderr is blocked.
bool FlushServerLog();

}  // namespace tallydb
