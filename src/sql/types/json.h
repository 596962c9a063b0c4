#pragma once

// json is stored as typed and jsonb as PostgreSQL prints it, so both are valid JSON text and share
// their accessors. Except for the two checks, every function requires valid JSON without
// surrounding white space.

#include <iterator>
#include <string>
#include <string_view>
#include <utility>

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

// The members of an array or an object, for one pass. A list of them would need 32 bytes for a
// member of two.
class JsonMemberReader {
 public:
  explicit JsonMemberReader(std::string_view json) : json_(json) {}

  // Returns false after the last member.
  bool ReadNext(JsonMember& member);

 private:
  std::string_view json_;
  size_t offset_ = 1;
};

// The same members for a range-based loop.
class JsonMemberRange {
 public:
  explicit JsonMemberRange(std::string_view json) : reader_(json) { ++*this; }

  JsonMemberRange begin() const { return *this; }
  static std::default_sentinel_t end() { return {}; }
  const JsonMember& operator*() const { return member_; }
  void operator++() { has_member_ = reader_.ReadNext(member_); }
  bool operator==(std::default_sentinel_t /*end*/) const { return !has_member_; }

 private:
  JsonMemberReader reader_;
  JsonMember member_;
  bool has_member_ = false;
};

// Requires an array or an object.
size_t CountJsonMembers(std::string_view json);

// Returns the contents of the string `json`, as a view into it or into `arena`.
std::string_view UnescapeJsonString(std::string_view json, Arena& arena);

// Fails with 22P05 if the unescaped `contents` of a string have a NUL character.
Status CheckJsonStringIsText(std::string_view contents);

// Appends the UTF-8 `text` as a JSON string.
void AppendJsonString(std::string_view text, std::string& output);

}  // namespace tallydb::sql
