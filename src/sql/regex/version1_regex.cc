#include "sql/regex/version1_regex.h"

#include <re2/re2.h>

#include <map>

namespace tallydb::sql {
namespace {

// Translates the escapes whose meaning differs between PostgreSQL and RE2.
std::string TranslateEscapesForRe2(std::string_view pattern) {
  constexpr std::string_view kPostgresqlEscapes = "yYZbB";
  constexpr std::string_view kRe2Escapes[] = {"\\b", "\\B", "\\z", "\\x08", "\\\\"};
  std::string translated;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] != '\\' || index + 1 == pattern.size()) {
      translated += pattern[index];
      continue;
    }
    const size_t escape_index = kPostgresqlEscapes.find(pattern[++index]);
    translated += escape_index == std::string_view::npos ? pattern.substr(index - 1, 2)
                                                         : kRe2Escapes[escape_index];
  }
  return translated;
}

}  // namespace

Result<std::shared_ptr<const RE2>> CompileVersion1Regex(std::string_view pattern,
                                                        bool ignores_case) {
  constexpr size_t kCacheCapacity = 16;
  constexpr int64_t kMemoryLimitBytes = 1 << 20;
  thread_local std::map<std::pair<std::string, bool>, std::shared_ptr<const RE2>> cache;
  std::pair key(std::string(pattern), ignores_case);
  if (const auto entry = cache.find(key); entry != cache.end()) return entry->second;

  RE2::Options options(RE2::Quiet);
  options.set_case_sensitive(!ignores_case);
  options.set_dot_nl(true);
  options.set_max_mem(kMemoryLimitBytes);
  options.set_longest_match(pattern.find("*?") == std::string_view::npos &&
                            pattern.find("+?") == std::string_view::npos);
  auto regex = std::make_shared<const RE2>(TranslateEscapesForRe2(pattern), options);
  if (regex->error_code() == RE2::ErrorBadPerlOp || regex->error_code() == RE2::ErrorBadEscape) {
    return MakeError(StatusCode::kFeatureNotSupported, "unsupported regular expression: {}",
                     regex->error());
  }
  if (!regex->ok()) return MakeRegexError(regex->error());
  if (cache.size() == kCacheCapacity) cache.clear();
  cache.emplace(std::move(key), regex);
  return regex;
}

MatchGroups FindVersion1Match(const RE2& regex, std::string_view text, size_t offset) {
  std::vector<re2::StringPiece> pieces(regex.NumberOfCapturingGroups() + 1);
  if (!regex.Match(text, offset, text.size(), RE2::UNANCHORED, pieces.data(),
                   static_cast<int>(pieces.size()))) {
    return {};
  }
  MatchGroups groups(pieces.size());
  for (size_t index = 0; index < pieces.size(); ++index) {
    if (const char* data = pieces[index].data()) groups[index].emplace(data, pieces[index].size());
  }
  return groups;
}

}  // namespace tallydb::sql
