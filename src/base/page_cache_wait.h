#pragma once

#include <cstddef>
#include <cstdint>

namespace tallydb {

// Suspends the calling fiber until a range of the open file `descriptor` is in the page cache. Its
// event loop submits the read and receives the completion through io_uring, so no other thread is
// involved. Returns false if the read has failed, or was not submitted: outside a fiber, for a
// large range, with many reads pending, or where the kernel refuses io_uring.
bool TryWaitForPageCache(int descriptor, uint64_t offset, size_t size_bytes);

}  // namespace tallydb
