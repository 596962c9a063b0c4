#pragma once

#include <cstddef>

namespace tallydb {

// The default of SetEagerPurgeSize.
inline constexpr size_t kDefaultEagerPurgeSizeBytes = 8 << 20;

// Makes jemalloc return a free extent of at least `size_bytes` to the kernel at once, instead of
// within its decay time. Affects only the arenas that threads have already used.
void SetEagerPurgeSize(size_t size_bytes);

}  // namespace tallydb
