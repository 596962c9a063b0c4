#pragma once

#include <fmt/format.h>

#include <string_view>

namespace tallydb {

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* condition,
                                     std::string_view message);

}  // namespace tallydb

// Aborts on a violated invariant, in release builds too. Client or peer input must never fail one.
// Usage: CHECK(index > 0, "index={}", index);
#define CHECK(condition, ...)                                                                  \
  do {                                                                                         \
    if (!(condition)) [[unlikely]] {                                                           \
      ::tallydb::AbortOnFailedCheck(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                          \
  } while (false)
