#pragma once

#include <cstddef>
#include <optional>

#include "base/fiber.h"

namespace tallydb::sql {

// Parsing or compiling a longer text would hold up the event loop.
inline constexpr size_t kMaximumInlineSizeBytes = 4096;

// Returns the result of `function`. Unless `is_inline`, it runs on a blocking thread, whose stack
// is also larger than that of a fiber.
template <typename Function>
auto RunInlineIf(bool is_inline, Function function) {
  if (is_inline) return function();
  std::optional<decltype(function())> result;
  RunBlocking([&] { result.emplace(function()); }, BlockingWork::kComputation);
  return *std::move(result);
}

}  // namespace tallydb::sql
