#pragma once

// json is stored as typed and jsonb as PostgreSQL prints it, so both are valid JSON text and share
// their accessors. Except for the two checks, every function requires valid JSON without
// surrounding white space.

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "sql/types/arena.h"

namespace tallydb::sql {

struct EvaluationContext;

inline constexpr int kMaximumJsonDepth = 100;

// In the sort order of jsonb. The numbers are stored in keys.
enum class JsonKind : uint8_t { kNull = 2, kString, kNumber, kBoolean, kArray, kObject };

struct JsonMember {
  std::string_view key;  // With its quotes; empty for an array element.
  std::string_view value;
};

// The order of the keys in jsonb. Requires an unescaped `member.key`.
inline std::pair<size_t, std::string_view> GetJsonKeyRank(const JsonMember& member) {
  return {member.key.size(), member.key};
}

// Fails with 54001 above kMaximumJsonDepth.
Status CheckJsonDepth(std::string_view text);
// Includes CheckJsonDepth. Fails with 22P02.
Status ValidateJson(std::string_view text);

// Appends the jsonb form: keys sorted and unique, numbers as numeric, minimal string escapes.
// Can suspend the calling fiber if `json` is large.
Status AppendCanonicalJson(const EvaluationContext& context, std::string_view json,
                           std::string& output);

// Returns the jsonb `json` without trailing fractional zeros in its numbers.
std::string TrimJsonNumbers(std::string_view json);

JsonKind GetJsonKind(std::string_view json);
std::string_view GetJsonKindName(JsonKind kind);

// Requires an array or an object.
std::vector<JsonMember> SplitJsonContainer(std::string_view json);

// Returns the contents of the string `json`, as a view into it or into `arena`.
std::string_view UnescapeJsonString(std::string_view json, Arena& arena);

// Fails with 22P05 if the unescaped `contents` of a string have a NUL character.
Status CheckJsonStringIsText(std::string_view contents);

// Appends the UTF-8 `text` as a JSON string.
void AppendJsonString(std::string_view text, std::string& output);

}  // namespace tallydb::sql
