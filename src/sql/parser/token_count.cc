#include "sql/parser/token_count.h"

#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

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

struct LeadingToken {
  std::string_view whitespace;
  std::string_view text;

  bool IsDollarQuote() const {
    return text.size() > 1 && text.front() == '$' && text.back() == '$';
  }
};

// Removes the first token from `remaining`, and returns it with the whitespace before it. Returns
// only the opening delimiter of a block comment or a dollar-quoted string, and nullopt at the end.
std::optional<LeadingToken> ConsumeToken(re2::StringPiece& remaining, const ScanCost& limit,
                                         ScanCost& cost) {
  static const RE2 kToken(R"((?s)\s*(?:)"
                          R"(/\*|--[^\n\r]*|\$(?:[A-Za-z_\x80-\xFF][\w\x80-\xFF]*)?\$)"
                          R"(|[eE]'(?:[^'\\]|\\.|'\s*')*'|'(?:[^']|'\s*')*'|"(?:[^"]|"")*")"
                          R"(|[A-Za-z_\x80-\xFF][\w$\x80-\xFF]*|\$?\d[\d.]*|::|[<>=!]+|\S))",
                          RE2::Latin1);
  const char* begin = remaining.data();
  if (!RE2::Consume(&remaining, kToken)) return std::nullopt;
  const std::string_view match(begin, remaining.data());
  const size_t offset = match.find_first_not_of(" \t\n\f\r");
  const LeadingToken token{match.substr(0, offset), match.substr(offset)};
  if (token.text == "/*") {
    SkipCommentBody(remaining, limit, cost);
  } else if (token.IsDollarQuote()) {
    const size_t end_offset = remaining.find({token.text.data(), token.text.size()});
    if (end_offset == re2::StringPiece::npos) return std::nullopt;
    remaining.remove_prefix(end_offset + token.text.size());
  }
  return token;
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
  re2::StringPiece remaining(text.data(), text.size());
  ScanCost cost;
  for (; cost.token_count <= limit.token_count && cost.lookahead_bytes <= limit.lookahead_bytes;
       ++cost.token_count) {
    const std::optional<LeadingToken> token = ConsumeToken(remaining, limit, cost);
    if (!token) break;
    if (token->text == "+" || token->text == "-")
      cost.lookahead_bytes += CountLeadingOperatorCharacters(remaining);
  }
  return cost;
}

std::string CompactStatementText(std::string_view text, size_t maximum_size_bytes) {
  constexpr size_t kMaximumTokenSizeBytes = 128;
  re2::StringPiece remaining(text.data(), text.size());
  ScanCost cost;  // The parser has already limited it.
  std::string result;
  std::string_view separator;
  while (result.size() < maximum_size_bytes) {
    const std::optional<LeadingToken> token = ConsumeToken(remaining, {SIZE_MAX, SIZE_MAX}, cost);
    if (!token) break;
    const bool is_comment = token->text == "/*" || token->text.starts_with("--");
    // A line break continues a string constant.
    if (token->whitespace.find_first_of("\n\r") != std::string_view::npos) separator = "\n";
    if (separator.empty() && (is_comment || !token->whitespace.empty())) separator = " ";
    if (is_comment) continue;
    result += std::exchange(separator, {});
    std::string prefix(token->text.substr(0, kMaximumTokenSizeBytes));
    const bool is_truncated = prefix.size() < token->text.size();
    if (token->IsDollarQuote() || (is_truncated && token->text.ends_with('\''))) {
      prefix = " '' ";
    } else if (is_truncated && token->text.ends_with('"')) {
      std::erase(prefix, '"');
      prefix.insert(0, 1, '"').push_back('"');
    }
    result += prefix;
  }
  return result;
}

}  // namespace tallydb::sql
