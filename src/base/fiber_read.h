#pragma once

#include <cstdint>
#include <span>

namespace tallydb {

// Fills `buffer` from the open file `descriptor`, and suspends the calling fiber meanwhile. Its
// event loop submits the read and receives the completion through io_uring, so no other thread is
// involved. Returns false if the read has failed, was short, or was not submitted: outside a fiber,
// with many reads pending, or where the kernel refuses io_uring.
bool TryReadInFiber(int descriptor, uint64_t offset, std::span<char> buffer);

// The calls of TryReadInFiber in this thread's fibers. It changes during a lookup only if that
// suspends.
inline constinit thread_local uint64_t fiber_read_count = 0;

}  // namespace tallydb
