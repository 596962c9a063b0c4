#pragma once

#include <cstdint>
#include <vector>

#include "sql/catalog/schema_objects.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// The tokens of a GIN index, which has one entry for each row and token. A token is the hash of a
// part of a value, so a match needs a recheck of the row. The hashes are part of the stored format.

using IndexToken = uint64_t;

enum class TokenScheme : uint8_t {
  kJsonPaths,          // Each scalar with the keys above it.
  kJsonPathsAndNames,  // Also each top-level key or string.
  kElements,
  kTrigrams,  // Each three adjacent bytes of the text in lower case.
  kWholeValue,
};

// The operator of a condition whose left operand is the indexed value.
enum class TokenOperator : uint8_t {
  kContains,
  kOverlaps,
  kHasAllNames,
  kHasAnyName,
  kLike,
  kEquals
};

TokenScheme GetTokenScheme(const Table& table, const IndexColumn& column);

// Appends the tokens of `value` in the index column at `position`, possibly with duplicates.
Status AppendValueTokens(TokenScheme scheme, size_t position, const Value& value,
                         std::vector<IndexToken>& tokens);

// Appends tokens of which a row needs all, or one if NeedsOnlyOneToken, to satisfy the operator
// with `operand`, which is not NULL.
Status AppendOperandTokens(TokenScheme scheme, size_t position, TokenOperator token_operator,
                           const Value& operand, std::vector<IndexToken>& tokens);

constexpr bool NeedsOnlyOneToken(TokenOperator token_operator) {
  return token_operator == TokenOperator::kOverlaps || token_operator == TokenOperator::kHasAnyName;
}

// Sorts `tokens` and removes duplicates.
void NormalizeTokens(std::vector<IndexToken>& tokens);

// Returns the part of the key of an entry that precedes the locator of its row.
std::string MakeTokenPrefix(const Index& index, IndexToken token);

}  // namespace tallydb::sql
