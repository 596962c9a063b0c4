#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace tallydb::sql {

struct ScanCost {
  // A comment is one token, and an operator or a number with an exponent can be several.
  size_t token_count = 0;
  // At each "/*", "+" and "-", the scanner reads all operator characters that follow.
  size_t lookahead_bytes = 0;
};

// Returns the approximate cost of scanning `text`. Stops when either field exceeds its `limit`.
// Allocates nothing, unlike libpg_query's scanner, which needs 60 bytes for each token.
ScanCost EstimateScanCost(std::string_view text, const ScanCost& limit);

// True if `text`, including its strings, has `length` consecutive operator characters.
bool HasOperatorRun(std::string_view text, size_t length);

// Returns the first tokens of `text`, about `maximum_size_bytes` of them, without comments and
// repeated whitespace. A long string constant becomes empty, and any other long token is truncated.
std::string CompactStatementText(std::string_view text, size_t maximum_size_bytes);

}  // namespace tallydb::sql
