#pragma once

#include <string>
#include <string_view>

namespace tallydb::sql {

inline constexpr size_t kMaximumNormalizedSourceSizeBytes = 16 << 10;

// Returns the first 16 KiB of `text` without comments, with single spaces, and with a parameter in
// place of each string constant and, if `replaces_numbers`, of each number.
std::string NormalizeStatementText(std::string_view text, bool replaces_numbers);

}  // namespace tallydb::sql
