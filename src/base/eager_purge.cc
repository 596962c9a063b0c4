#include "base/eager_purge.h"

#include <fmt/format.h>

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size_bytes,
                                     void* new_value, size_t new_size_bytes);

namespace tallydb {

void SetEagerPurgeSize(size_t size_bytes) {
  unsigned arena_count = 0;
  size_t count_size_bytes = sizeof(arena_count);
  if (mallctl != nullptr) mallctl("arenas.narenas", &arena_count, &count_size_bytes, nullptr, 0);
  for (unsigned index = 0; index < arena_count; ++index) {
    mallctl(fmt::format("arena.{}.oversize_threshold", index).c_str(), nullptr, nullptr,
            &size_bytes, sizeof(size_bytes));
  }
}

}  // namespace tallydb
