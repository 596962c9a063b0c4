// LIKE and regular expressions.

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <memory>

#include "sql/functions/registry.h"
#include "sql/types/array.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

// On a mismatch only the last % is extended, so the time is at most the product of the two sizes.
Result<bool> MatchLike(const Value& value, Text pattern, bool ignores_case) {
  const auto skip_character = [is_binary = value.GetType() == kBytea](Text& remaining) {
    remaining.remove_prefix(is_binary ? 1 : GetCharacterPrefix(remaining, 1).size());
  };
  Text text = value.GetBytes();
  std::optional<std::pair<Text, Text>> restart;  // The text and pattern after the last %.
  while (!text.empty()) {
    if (ConsumeCharacter(pattern, '%')) {
      if (pattern.empty()) return true;
      restart = {text, pattern};
      continue;
    }
    if (ConsumeCharacter(pattern, '_')) {
      skip_character(text);
      continue;
    }
    if (ConsumeCharacter(pattern, '\\') && pattern.empty()) {
      return Status(StatusCode::kInvalidEscapeSequence,
                    "LIKE pattern must not end with escape character");
    }
    if (!pattern.empty() &&
        (ignores_case ? absl::ascii_tolower(text.front()) == absl::ascii_tolower(pattern.front())
                      : text.front() == pattern.front())) {
      text.remove_prefix(1);
      pattern.remove_prefix(1);
    } else if (restart) {
      skip_character(restart->first);
      std::tie(text, pattern) = *restart;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == Text::npos;
}

// Rewrites a pattern with an ESCAPE clause to use the backslash.
Result<std::string> ConvertLikeEscape(Text pattern, Text escape) {
  if (CountCharacters(escape) > 1) {
    return Status(StatusCode::kInvalidEscapeSequence, "invalid escape string")
        .WithHint("Escape string must be empty or one character.");
  }
  std::string converted;
  for (bool is_escaped = false; !pattern.empty();) {
    const Text character = GetCharacterPrefix(pattern, 1);
    pattern.remove_prefix(character.size());
    const bool is_escape = !is_escaped && character == escape;
    if (is_escape || (character == "\\" && !is_escaped)) converted += '\\';
    if (!is_escape) converted += character;
    is_escaped = is_escape;
  }
  return converted;
}

// Translates the escapes whose meaning differs between PostgreSQL and RE2.
std::string TranslateRegex(Text pattern) {
  std::string translated;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] != '\\' || index + 1 == pattern.size()) {
      translated += pattern[index];
      continue;
    }
    constexpr Text kPostgresqlEscapes = "yYZbB";
    constexpr Text kRe2Escapes[] = {"\\b", "\\B", "\\z", "\\x08", "\\\\"};
    const size_t escape_index = kPostgresqlEscapes.find(pattern[++index]);
    translated +=
        escape_index == Text::npos ? pattern.substr(index - 1, 2) : kRe2Escapes[escape_index];
  }
  return translated;
}

// The result is valid until the next call on this thread.
Result<const RE2*> CompileRegex(Text pattern, bool ignores_case) {
  constexpr size_t kCacheCapacity = 16;
  constexpr int64_t kMemoryLimitBytes = 1 << 20;
  thread_local absl::flat_hash_map<std::pair<std::string, bool>, std::unique_ptr<RE2>> cache;
  if (cache.size() > kCacheCapacity) cache.clear();
  std::unique_ptr<RE2>& regex = cache[{std::string(pattern), ignores_case}];
  if (regex == nullptr) {
    RE2::Options options(RE2::Quiet);
    options.set_case_sensitive(!ignores_case);
    options.set_dot_nl(true);
    options.set_max_mem(kMemoryLimitBytes);
    // PostgreSQL prefers the longest match unless the expression has a non-greedy quantifier.
    options.set_longest_match(pattern.find("*?") == Text::npos && pattern.find("+?") == Text::npos);
    regex = std::make_unique<RE2>(TranslateRegex(pattern), options);
  }
  if (regex->ok()) return regex.get();
  const bool is_unsupported =
      regex->error_code() == RE2::ErrorBadPerlOp || regex->error_code() == RE2::ErrorBadEscape;
  return MakeError(
      is_unsupported ? StatusCode::kFeatureNotSupported : StatusCode::kInvalidRegularExpression,
      "{} regular expression: {}", is_unsupported ? "unsupported" : "invalid", regex->error());
}

Text GetFlags(Arguments flags) { return flags.empty() ? "" : flags[0].GetBytes(); }

Result<const RE2*> CompileRegexWithFlags(Text pattern, Text flags, Text allowed_flags) {
  if (flags.find_first_not_of(allowed_flags) != Text::npos) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "regular expression options \"{}\" are not supported", flags);
  }
  return CompileRegex(pattern, flags.find('i') != Text::npos);
}

// Returns the whole match and its groups; nothing if there is no match at or after `offset`.
std::vector<re2::StringPiece> FindMatch(const RE2& regex, Text text, size_t offset = 0) {
  std::vector<re2::StringPiece> groups(regex.NumberOfCapturingGroups() + 1);
  // A group that took no part has a null pointer, so the text must not have one.
  if (!regex.Match(text.empty() ? "" : text, offset, text.size(), RE2::UNANCHORED, groups.data(),
                   static_cast<int>(groups.size()))) {
    groups.clear();
  }
  return groups;
}

// Returns the groups of the first match, or the whole match if the pattern has no group.
Result<std::vector<Value>> ExtractGroups(Text text, Text pattern, Text flags) {
  ASSIGN_OR_RETURN(const RE2* regex, CompileRegexWithFlags(pattern, flags, "i"));
  const std::vector<re2::StringPiece> groups = FindMatch(*regex, text);
  std::vector<Value> values;
  for (size_t index = groups.size() > 1 ? 1 : 0; index < groups.size(); ++index) {
    const Text group(groups[index].data(), groups[index].size());
    values.push_back(group.data() == nullptr ? Value() : Value::MakeText(group));
  }
  return values;
}

void AppendReplacement(Text replacement, const std::vector<re2::StringPiece>& groups,
                       std::string& output) {
  for (size_t index = 0; index < replacement.size(); ++index) {
    const char next = index + 1 < replacement.size() ? replacement[index + 1] : '\0';
    if (replacement[index] == '\\' && (next == '&' || (next >= '1' && next <= '9'))) {
      const size_t group = next == '&' ? 0 : next - '0';
      if (group < groups.size()) groups[group].AppendToString(&output);
      ++index;
    } else {
      output += replacement[index];
      if (replacement[index] == '\\' && next == '\\') ++index;
    }
  }
}

Result<std::string> ReplaceMatches(Text text, Text pattern, Text replacement, Text flags) {
  ASSIGN_OR_RETURN(const RE2* regex, CompileRegexWithFlags(pattern, flags, "gi"));
  std::string output;
  size_t copied_size = 0;
  for (size_t offset = 0; offset <= text.size();) {
    const std::vector<re2::StringPiece> groups = FindMatch(*regex, text, offset);
    if (groups.empty()) break;
    const size_t match_offset = text.empty() ? 0 : groups[0].data() - text.data();
    output += text.substr(copied_size, match_offset - copied_size);
    AppendReplacement(replacement, groups, output);
    RETURN_IF_ERROR(CheckValueSize(output.size()));
    offset = copied_size = match_offset + groups[0].size();
    if (flags.find('g') == Text::npos) break;
    if (groups[0].empty()) {
      offset += std::max<size_t>(GetCharacterPrefix(text.substr(offset), 1).size(), 1);
    }
  }
  return output.append(text.substr(copied_size));
}

template <bool kIgnoresCase, bool kIsNegated>
void RegisterMatchOperators(FunctionRegistry& registry) {
  const auto make_name = [](Text symbol) {
    return fmt::format("{}{}{}", kIsNegated ? "!" : "", symbol, kIgnoresCase ? "*" : "");
  };
  const auto like = [](const Value& value, Text pattern) -> Result<bool> {
    ASSIGN_OR_RETURN(const bool matches, MatchLike(value, pattern, kIgnoresCase));
    return matches != kIsNegated;
  };
  if (!kIgnoresCase) registry.Add<kBool>(make_name("~~"), {kBytea, kBytea}, like);
  for (const TypeId type : {kText, kBpchar, kName}) {
    registry.Add<kBool>(make_name("~~"), {type, kText}, like);
    registry.Add<kBool>(make_name("~"), {type, kText}, [](Text text, Text pattern) -> Result<bool> {
      ASSIGN_OR_RETURN(const RE2* regex, CompileRegex(pattern, kIgnoresCase));
      return RE2::PartialMatch(text, *regex) != kIsNegated;
    });
  }
}

}  // namespace

void RegisterPatternFunctions(FunctionRegistry& registry) {
  RegisterMatchOperators<false, false>(registry);
  RegisterMatchOperators<false, true>(registry);
  RegisterMatchOperators<true, false>(registry);
  RegisterMatchOperators<true, true>(registry);
  registry.Add<kText>("like_escape", {kText, kText},
                      [](Text pattern, Text escape) { return ConvertLikeEscape(pattern, escape); });
  registry.Add<kText>("substring", {kText, kText}, [](Text text, Text pattern) -> Result<Value> {
    ASSIGN_OR_RETURN(const std::vector<Value> groups, ExtractGroups(text, pattern, ""));
    return groups.empty() ? Value() : groups[0];
  });
  constexpr TypeId kTextArray = MakeArrayType(kText);
  const auto match = [](EvaluationContext& context, Text text, Text pattern,
                        Arguments flags) -> Result<Value> {
    ASSIGN_OR_RETURN(const std::vector<Value> groups,
                     ExtractGroups(text, pattern, GetFlags(flags)));
    return groups.empty() ? Value() : MakeArray(kTextArray, groups, *context.arena);
  };
  registry.Add<kTextArray>("regexp_match", {kText, kText}, match);
  registry.Add<kTextArray>("regexp_match", {kText, kText, kText}, match);
  const auto replace = [](Text text, Text pattern, Text replacement, Arguments flags) {
    return ReplaceMatches(text, pattern, replacement, GetFlags(flags));
  };
  registry.Add<kText>("regexp_replace", {kText, kText, kText}, replace);
  registry.Add<kText>("regexp_replace", {kText, kText, kText, kText}, replace);
}

}  // namespace tallydb::sql
