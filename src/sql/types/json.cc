#include "sql/types/json.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <vector>

#include "sql/types/errors.h"
#include "sql/types/large_values.h"
#include "sql/types/numeric.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

// Returns the offset after the string that starts at `offset`.
size_t SkipString(std::string_view json, size_t offset) {
  while ((offset = json.find('"', offset + 1)) != std::string_view::npos) {
    const size_t backslash_count = offset - 1 - json.find_last_not_of('\\', offset - 1);
    if (backslash_count % 2 == 0) return offset + 1;
  }
  return json.size();
}

// Tracks the nesting depth in the JSON text at `offset`. Returns the offset of the next token.
[[gnu::always_inline]] inline size_t SkipToken(std::string_view json, size_t offset, int& depth) {
  const char character = json[offset];
  if (character == '"') return SkipString(json, offset);
  if (character == '[' || character == '{') ++depth;
  if (character == ']' || character == '}') --depth;
  return offset + 1;
}

// Returns `text` with only the first two of any consecutive digits outside strings. Its syntax is
// valid if and only if that of `text` is, and its numbers are in the range of double.
std::string ShortenNumbers(std::string_view text) {
  std::string output;
  size_t digit_count = 0;
  int depth = 0;
  for (size_t offset = 0; offset < text.size();) {
    const size_t end = SkipToken(text, offset, depth);
    digit_count = absl::ascii_isdigit(text[offset]) ? digit_count + 1 : 0;
    if (digit_count <= 2) output += text.substr(offset, end - offset);
    offset = end;
  }
  return output;
}

// Rewrites a document. With `trims_numbers`, equal jsonb values give equal text. Checks the
// interrupts of `context` unless it is null.
class JsonCanonicalizer {
 public:
  JsonCanonicalizer(std::string& output, bool trims_numbers,
                    const EvaluationContext* context = nullptr)
      : output_(output), trims_numbers_(trims_numbers), context_(context) {}

  Status AppendValue(std::string_view json) {
    switch (GetJsonKind(json)) {
      case JsonKind::kString:
        return AppendString(UnescapeJsonString(json, arena_));
      case JsonKind::kNumber:
        return AppendNumber(json);
      case JsonKind::kArray:
        return AppendMembers(json);
      case JsonKind::kObject:
        // Only jsonb is trimmed, and its keys are sorted.
        return trims_numbers_ ? AppendMembers(json) : AppendSortedMembers(json);
      default:
        output_ += json;
        return MakeOkStatus();
    }
  }

 private:
  Status CheckInterrupts() const {
    return context_ == nullptr ? Status() : CheckElementInterrupts(*context_);
  }

  Status AppendString(std::string_view text) {
    RETURN_IF_ERROR(CheckJsonStringIsText(text));
    AppendJsonString(text, output_);
    return MakeOkStatus();
  }

  Status AppendNumber(std::string_view json) {
    Value number;
    RETURN_IF_ERROR(ParseNumeric(json, arena_, number));
    if (trims_numbers_) RETURN_IF_ERROR(TrimNumericScale(number, arena_, number));
    AppendNumericText(number, output_);
    return CheckValueSize(output_.size());
  }

  // Unescapes the keys and orders them by length, then by bytes. The last duplicate is kept.
  Status SortMembers(std::vector<JsonMember>& members) {
    for (JsonMember& member : members) {
      RETURN_IF_ERROR(CheckInterrupts());
      member.key = UnescapeJsonString(member.key, arena_);
    }
    if (std::ranges::adjacent_find(members, std::greater_equal(), GetJsonKeyRank) == members.end())
      return MakeOkStatus();
    std::ranges::reverse(members);
    RETURN_IF_ERROR(MergeSortMembers(members));
    members.erase(std::ranges::unique(members, {}, &JsonMember::key).begin(), members.end());
    return MakeOkStatus();
  }

  // A stable sort. After an interrupt, it finishes only the current run or merge.
  Status MergeSortMembers(std::span<JsonMember> members) {
    constexpr size_t kMaximumRunLength = 1024;
    Status status;
    const auto is_less = [&](const JsonMember& left, const JsonMember& right) {
      if (context_ != nullptr && status.IsOk()) status = CheckInterrupts();
      return GetJsonKeyRank(left) < GetJsonKeyRank(right);
    };
    if (members.size() <= kMaximumRunLength) {
      std::ranges::stable_sort(members, is_less);
      return status;
    }
    const std::span<JsonMember> first_half = members.first(members.size() / 2);
    RETURN_IF_ERROR(MergeSortMembers(first_half));
    RETURN_IF_ERROR(MergeSortMembers(members.subspan(first_half.size())));
    std::ranges::inplace_merge(members, members.begin() + std::ssize(first_half), is_less);
    return status;
  }

  Status AppendMember(std::optional<std::string_view> key, std::string_view value, bool is_first) {
    RETURN_IF_ERROR(CheckInterrupts());
    if (!is_first) output_ += ", ";
    if (key) {
      RETURN_IF_ERROR(AppendString(*key));
      output_ += ": ";
    }
    return AppendValue(value);
  }

  Status AppendMembers(std::string_view json) {
    output_ += json.front();
    bool is_first = true;
    for (const auto& [key, value] : JsonMemberRange(json)) {
      RETURN_IF_ERROR(
          AppendMember(key.empty() ? std::nullopt : std::optional(UnescapeJsonString(key, arena_)),
                       value, std::exchange(is_first, false)));
    }
    output_ += json.back();
    return MakeOkStatus();
  }

  Status AppendSortedMembers(std::string_view json) {
    constexpr size_t kUsualMemberCount = 8;
    constexpr size_t kMinimumChargedSizeBytes = 32 << 10;
    const size_t capacity =
        json.size() < kMinimumChargedSizeBytes ? kUsualMemberCount : CountJsonMembers(json);
    LargeValueCharge charge;
    RETURN_IF_ERROR(charge.GrowTo(capacity * sizeof(JsonMember)));
    std::vector<JsonMember> members;
    members.reserve(capacity);
    for (const JsonMember& member : JsonMemberRange(json)) members.push_back(member);
    RETURN_IF_ERROR(SortMembers(members));
    output_ += '{';
    for (const JsonMember& member : members)
      RETURN_IF_ERROR(AppendMember(member.key, member.value, &member == members.data()));
    output_ += '}';
    return MakeOkStatus();
  }

  std::string& output_;
  bool trims_numbers_;
  const EvaluationContext* context_;
  Arena arena_;
};

}  // namespace

Status CheckJsonDepth(std::string_view text) {
  int depth = 0;
  for (size_t offset = 0; offset < text.size();) {
    offset = SkipToken(text, offset, depth);
    if (depth > kMaximumJsonDepth) {
      return MakeError(StatusCode::kStatementTooComplex, "JSON nesting depth exceeds {}",
                       kMaximumJsonDepth);
    }
  }
  return MakeOkStatus();
}

Status ValidateJson(std::string_view text) {
  RETURN_IF_ERROR(CheckJsonDepth(text));
  // The library accepts a byte order mark; PostgreSQL does not. It refuses a number beyond the
  // range of double.
  if (text.starts_with('\xEF') ||
      (!nlohmann::json::accept(text) && !nlohmann::json::accept(ShortenNumbers(text)))) {
    return {StatusCode::kInvalidTextRepresentation, "invalid input syntax for type json"};
  }
  return MakeOkStatus();
}

Status AppendCanonicalJson(const EvaluationContext& context, std::string_view json,
                           std::string& output) {
  constexpr size_t kMinimumInterruptibleSizeBytes = 64 << 10;
  return JsonCanonicalizer(output, /*trims_numbers=*/false,
                           json.size() < kMinimumInterruptibleSizeBytes ? nullptr : &context)
      .AppendValue(json);
}

std::string TrimJsonNumbers(std::string_view json) {
  std::string output;
  const Status status = JsonCanonicalizer(output, /*trims_numbers=*/true).AppendValue(json);
  CHECK(status.IsOk(), "jsonb value is not canonical: {}", status.ToString());
  return output;
}

JsonKind GetJsonKind(std::string_view json) {
  switch (json.front()) {
    case '{':
      return JsonKind::kObject;
    case '[':
      return JsonKind::kArray;
    case '"':
      return JsonKind::kString;
    case 't':
    case 'f':
      return JsonKind::kBoolean;
    case 'n':
      return JsonKind::kNull;
    default:
      return JsonKind::kNumber;
  }
}

std::string_view GetJsonKindName(JsonKind kind) {
  constexpr std::string_view kNames[] = {"null", "string", "number", "boolean", "array", "object"};
  return kNames[static_cast<int>(kind) - static_cast<int>(JsonKind::kNull)];
}

bool JsonMemberReader::ReadNext(JsonMember& member) {
  member.key = {};
  size_t begin = offset_;
  int depth = 1;
  for (size_t offset = begin; offset < json_.size();) {
    const char character = json_[offset];
    const size_t next_offset = SkipToken(json_, offset, depth);
    if (depth == 0 || (depth == 1 && (character == ',' || character == ':'))) {
      member.value = TrimWhitespace(json_.substr(begin, offset - begin));
      offset_ = begin = next_offset;
      if (character != ':') return !member.value.empty();
      member.key = member.value;
    }
    offset = next_offset;
  }
  return false;
}

size_t CountJsonMembers(std::string_view json) {
  size_t member_count = 0;
  JsonMember member;
  for (JsonMemberReader reader(json); reader.ReadNext(member);) ++member_count;
  return member_count;
}

std::string_view UnescapeJsonString(std::string_view json, Arena& arena) {
  if (json.find('\\') == std::string_view::npos) return json.substr(1, json.size() - 2);
  return arena.CopyBytes(nlohmann::json::parse(json).get_ref<const std::string&>());
}

Status CheckJsonStringIsText(std::string_view contents) {
  if (contents.find('\0') == std::string_view::npos) return MakeOkStatus();
  return Status(StatusCode::kUntranslatableCharacter, "unsupported Unicode escape sequence")
      .WithDetail("\\u0000 cannot be converted to text.");
}

void AppendJsonString(std::string_view text, std::string& output) {
  const auto needs_escape = [](char character) {
    return static_cast<uint8_t>(character) < 0x20 || character == '"' || character == '\\';
  };
  if (std::ranges::none_of(text, needs_escape)) {
    output.append("\"").append(text) += '"';
    return;
  }
  output += nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace tallydb::sql
