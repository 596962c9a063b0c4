#include "sql/catalog/inverted_index.h"

#include <xxhash.h>

#include <algorithm>

#include "base/format_version.h"
#include "engine/keyspace.h"
#include "sql/types/array.h"
#include "sql/types/errors.h"
#include "sql/types/json.h"
#include "sql/types/key_codec.h"
#include "sql/types/unicode.h"

namespace tallydb::sql {

namespace {

IndexToken HashTokenPart(std::string_view bytes, uint64_t seed) {
  return XXH64(bytes.data(), bytes.size(), seed);
}

IndexToken MakeNameToken(std::string_view name, size_t position) {
  return HashTokenPart(name, ~position);
}

IndexToken MakeValueToken(const Value& value, size_t position) {
  std::string key;
  AppendKeyValue(key, value);
  return HashTokenPart(key, position);
}

// An array adds nothing to the path, because a top-level array contains its bare scalars.
void AppendPathTokens(std::string_view json, uint64_t path_hash, std::vector<IndexToken>& tokens) {
  const JsonKind kind = GetJsonKind(json);
  if (kind == JsonKind::kNumber)
    return tokens.push_back(HashTokenPart(TrimJsonNumbers(json), path_hash));
  if (kind < JsonKind::kArray) return tokens.push_back(HashTokenPart(json, path_hash));
  for (const JsonMember& member : JsonMemberRange(json))
    AppendPathTokens(member.value,
                     member.key.empty() ? path_hash : HashTokenPart(member.key, path_hash), tokens);
}

void AppendNameTokens(std::string_view json, size_t position, std::vector<IndexToken>& tokens) {
  Arena arena;
  const auto append_if_string = [&](std::string_view part) {
    if (GetJsonKind(part) == JsonKind::kString)
      tokens.push_back(MakeNameToken(UnescapeJsonString(part, arena), position));
  };
  if (GetJsonKind(json) < JsonKind::kArray) return append_if_string(json);
  for (const JsonMember& member : JsonMemberRange(json))
    append_if_string(member.key.empty() ? member.value : member.key);
}

Status AppendTrigramTokens(std::string_view text, size_t position,
                           std::vector<IndexToken>& tokens) {
  ASSIGN_OR_RETURN(const std::string folded,
                   ConvertLetterCase(text, LetterCase::kLower, Collation::kDefault));
  for (size_t offset = 0; offset + 3 <= folded.size(); ++offset) {
    // A long text repeats most of its trigrams.
    if (tokens.size() == tokens.capacity()) {
      NormalizeTokens(tokens);
      tokens.reserve(2 * tokens.size() + 64);
    }
    tokens.push_back(HashTokenPart({&folded[offset], 3}, position));
  }
  return {};
}

Status AppendPatternTokens(std::string_view pattern, size_t position,
                           std::vector<IndexToken>& tokens) {
  std::string literal;
  for (size_t offset = 0; offset < pattern.size(); ++offset) {
    if (pattern[offset] == '%' || pattern[offset] == '_') {
      RETURN_IF_ERROR(AppendTrigramTokens(std::exchange(literal, {}), position, tokens));
    } else if (pattern[offset] != '\\' || ++offset < pattern.size()) {
      literal += pattern[offset];
    }
  }
  return AppendTrigramTokens(literal, position, tokens);
}

}  // namespace

TokenScheme GetTokenScheme(const Table& table, const IndexColumn& column) {
  if (column.operator_class == "jsonb_path_ops") return TokenScheme::kJsonPaths;
  if (column.operator_class == "gin_trgm_ops") return TokenScheme::kTrigrams;
  const TypeId type = table.GetKeyType(column).id;
  if (type == TypeId::kJsonb) return TokenScheme::kJsonPathsAndNames;
  return IsArrayType(type) ? TokenScheme::kElements : TokenScheme::kWholeValue;
}

Status AppendValueTokens(TokenScheme scheme, size_t position, const Value& value,
                         std::vector<IndexToken>& tokens) {
  if (value.IsNull()) return {};
  switch (scheme) {
    case TokenScheme::kJsonPathsAndNames:
      AppendNameTokens(value.GetBytes(), position, tokens);
      [[fallthrough]];
    case TokenScheme::kJsonPaths:
      AppendPathTokens(value.GetBytes(), position, tokens);
      break;
    case TokenScheme::kElements:
      for (const Value& element : ElementRange(value)) {
        if (!element.IsNull()) tokens.push_back(MakeValueToken(element, position));
        RETURN_IF_ERROR(CheckValueSize(tokens.size() * sizeof(IndexToken)));
      }
      break;
    case TokenScheme::kTrigrams:
      return AppendTrigramTokens(value.GetBytes(), position, tokens);
    case TokenScheme::kWholeValue:
      tokens.push_back(MakeValueToken(value, position));
  }
  return {};
}

Status AppendOperandTokens(TokenScheme scheme, size_t position, TokenOperator token_operator,
                           const Value& operand, std::vector<IndexToken>& tokens) {
  if (token_operator == TokenOperator::kLike)
    return AppendPatternTokens(operand.GetBytes(), position, tokens);
  if (scheme != TokenScheme::kJsonPathsAndNames)
    return AppendValueTokens(scheme, position, operand, tokens);
  // Most rows have the same keys, so names would only slow a containment search.
  if (token_operator == TokenOperator::kContains)
    return AppendValueTokens(TokenScheme::kJsonPaths, position, operand, tokens);
  ASSIGN_OR_RETURN(const std::vector<Value> names,
                   IsArrayType(operand.GetType()) ? TryGetElements(operand) : std::vector{operand});
  for (const Value& name : names) {
    if (!name.IsNull()) tokens.push_back(MakeNameToken(name.GetBytes(), position));
  }
  return {};
}

void NormalizeTokens(std::vector<IndexToken>& tokens) {
  std::ranges::sort(tokens);
  tokens.erase(std::unique(tokens.begin(), tokens.end()), tokens.end());
}

std::string MakeTokenPrefix(const Index& index, IndexToken token) {
  std::string prefix = MakeKey(index.keyspace);
  AppendBigEndian(prefix, token);
  return prefix;
}

}  // namespace tallydb::sql
