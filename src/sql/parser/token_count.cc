#include "sql/parser/token_count.h"

#include <re2/re2.h>

#include <algorithm>
#include <array>

namespace tallydb::sql {
namespace {

bool IsScannerOperatorCharacter(char character) {
  static constexpr auto kIsOperator = [] {
    std::array<bool, 256> is_operator{};
    for (const unsigned char member : std::string_view("~!@#^&|`?+-*/%<>="))
      is_operator[member] = true;
    return is_operator;
  }();
  return kIsOperator[static_cast<unsigned char>(character)];
}

size_t CountLeadingOperatorCharacters(re2::StringPiece text) {
  return std::ranges::find_if_not(text, IsScannerOperatorCharacter) - text.begin();
}

// Skips the rest of a block comment, which can nest.
void SkipCommentBody(re2::StringPiece& text, const ScanCost& limit, ScanCost& cost) {
  static const RE2 kDelimiter(R"((/\*)|\*/)", RE2::Latin1);
  re2::StringPiece opening = "/*";
  for (int depth = 1; depth > 0 && cost.lookahead_bytes <= limit.lookahead_bytes;
       depth += opening.empty() ? -1 : 1) {
    if (!opening.empty()) cost.lookahead_bytes += CountLeadingOperatorCharacters(text);
    if (!RE2::FindAndConsume(&text, kDelimiter, &opening)) return text.remove_prefix(text.size());
  }
}

}  // namespace

bool HasOperatorRun(std::string_view text, size_t length) {
  size_t run_length = 0;
  return std::ranges::any_of(text, [&](char character) {
    run_length = IsScannerOperatorCharacter(character) ? run_length + 1 : 0;
    return run_length >= length;
  });
}

ScanCost EstimateScanCost(std::string_view text, const ScanCost& limit) {
  static const RE2 kToken(R"((?s)\s*(?:)"
                          R"(/\*|--[^\n\r]*|\$(?:[A-Za-z_\x80-\xFF][\w\x80-\xFF]*)?\$)"
                          R"(|[eE]'(?:[^'\\]|\\.|'\s*')*'|'(?:[^']|'\s*')*'|"(?:[^"]|"")*")"
                          R"(|[A-Za-z_\x80-\xFF][\w$\x80-\xFF]*|\$?\d[\d.]*|::|[<>=!]+|\S))",
                          RE2::Latin1);
  re2::StringPiece remaining(text.data(), text.size());
  ScanCost cost;
  for (; cost.token_count <= limit.token_count && cost.lookahead_bytes <= limit.lookahead_bytes;
       ++cost.token_count) {
    const char* begin = remaining.data();
    if (!RE2::Consume(&remaining, kToken)) break;
    std::string_view token(begin, remaining.data());
    token.remove_prefix(token.find_first_not_of(" \t\n\f\r"));
    if (token == "/*") {
      SkipCommentBody(remaining, limit, cost);
    } else if (token == "+" || token == "-") {
      cost.lookahead_bytes += CountLeadingOperatorCharacters(remaining);
    } else if (token.size() > 1 && token.front() == '$' && token.back() == '$') {
      const size_t end_offset = remaining.find({token.data(), token.size()});
      if (end_offset == re2::StringPiece::npos) break;
      remaining.remove_prefix(end_offset + token.size());
    }
  }
  return cost;
}

}  // namespace tallydb::sql
