#pragma once

#include <cstddef>
#include <string_view>

namespace tallydb::sql {

// Returns about the number of tokens in `text`, or `maximum_count` if that is less. A comment is
// one token, and an operator or a number with an exponent can be several.
// Allocates nothing, unlike libpg_query's scanner, which needs 60 bytes for each token.
size_t EstimateTokenCount(std::string_view text, size_t maximum_count);

}  // namespace tallydb::sql
