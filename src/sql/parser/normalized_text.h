#pragma once

#include <string>
#include <string_view>

namespace tallydb::sql {

// Returns the first 16 KiB of `text` without comments, with single spaces, and with a parameter in
// place of each string constant and, if `replaces_numbers`, of each number.
std::string NormalizeStatementText(std::string_view text, bool replaces_numbers);

}  // namespace tallydb::sql
