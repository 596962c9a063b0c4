#pragma once

// Lets AddressSanitizer see the lifetimes of objects inside a reused buffer. Without that sanitizer
// the functions do nothing.

#include <absl/base/config.h>

#include <cstddef>

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#endif

namespace tallydb {

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
inline constexpr bool kHasAddressSanitizer = true;
inline void PoisonMemory(const void* address, size_t size_bytes) {
  __asan_poison_memory_region(address, size_bytes);
}
inline void UnpoisonMemory(const void* address, size_t size_bytes) {
  __asan_unpoison_memory_region(address, size_bytes);
}
#else
inline constexpr bool kHasAddressSanitizer = false;
inline void PoisonMemory(const void* /*address*/, size_t /*size_bytes*/) {}
inline void UnpoisonMemory(const void* /*address*/, size_t /*size_bytes*/) {}
#endif

}  // namespace tallydb
