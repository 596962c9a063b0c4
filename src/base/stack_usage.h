#pragma once

#include <cstddef>
#include <cstdint>

namespace tallydb {

// Returns the unused stack space of the calling fiber or thread. Defined in fiber.cc.
size_t GetFreeStackSizeBytes();

// Counts the stack pages that a recursion without IsStackNearlyFull has made resident.
void MeasureDeepStackUsage();

// At its next suspension, the calling fiber returns the stack pages below its frames to the kernel.
void ReleaseUnusedStackPages();

// Limits the pages beyond the usual depth that all fibers keep for reuse. The default is unlimited.
void SetDeepStackLimit(int64_t limit_bytes);

}  // namespace tallydb
