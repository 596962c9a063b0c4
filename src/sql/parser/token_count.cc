#include "sql/parser/token_count.h"

#include <re2/re2.h>

namespace tallydb::sql {
namespace {

// Skips the rest of a block comment, which can nest.
void SkipCommentBody(re2::StringPiece& text) {
  static const RE2 kDelimiter(R"((/\*)|\*/)", RE2::Latin1);
  re2::StringPiece opening;
  for (int depth = 1; depth > 0; depth += opening.empty() ? -1 : 1) {
    if (!RE2::FindAndConsume(&text, kDelimiter, &opening)) return text.remove_prefix(text.size());
  }
}

}  // namespace

size_t EstimateTokenCount(std::string_view text, size_t maximum_count) {
  static const RE2 kToken(R"((?s)\s*(?:)"
                          R"(/\*|--[^\n\r]*|\$(?:[A-Za-z_\x80-\xFF][\w\x80-\xFF]*)?\$)"
                          R"(|[eE]'(?:[^'\\]|\\.|'\s*')*'|'(?:[^']|'\s*')*'|"(?:[^"]|"")*")"
                          R"(|[A-Za-z_\x80-\xFF][\w$\x80-\xFF]*|\$?\d[\d.]*|::|[<>=!]+|\S))",
                          RE2::Latin1);
  re2::StringPiece remaining(text.data(), text.size());
  size_t token_count = 0;
  for (; token_count < maximum_count; ++token_count) {
    const char* begin = remaining.data();
    if (!RE2::Consume(&remaining, kToken)) break;
    std::string_view token(begin, remaining.data());
    token.remove_prefix(token.find_first_not_of(" \t\n\f\r"));
    if (token == "/*") {
      SkipCommentBody(remaining);
    } else if (token.size() > 1 && token.front() == '$' && token.back() == '$') {
      const size_t end_offset = remaining.find({token.data(), token.size()});
      if (end_offset == re2::StringPiece::npos) break;
      remaining.remove_prefix(end_offset + token.size());
    }
  }
  return token_count;
}

}  // namespace tallydb::sql
