#include "sql/session/literal_extractor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <optional>

namespace tallydb::sql {
namespace {

// Later literals stay in the text: the protocol's own limit on parameters.
constexpr size_t kMaximumLiteralCount = 65535;

constexpr bool IsWordStart(char character) {
  const int lower_case = character | 0x20;
  return (lower_case >= 'a' && lower_case <= 'z') || character == '_' || (character & 0x80) != 0;
}

bool IsWordPart(char character) {
  static constexpr std::array<bool, 256> kIsWordPart = [] {
    std::array<bool, 256> flags{};
    for (int code = 0; code < 256; ++code)
      flags[code] =
          IsWordStart(static_cast<char>(code)) || (code >= '0' && code <= '9') || code == '$';
    return flags;
  }();
  return kIsWordPart[static_cast<uint8_t>(character)];
}

// `keyword` is in lower case.
[[gnu::always_inline]] inline bool IsKeyword(std::string_view word, std::string_view keyword) {
  return word.size() == keyword.size() && (word[0] | 0x20) == keyword[0] &&
         std::ranges::equal(word, keyword, {}, absl::ascii_tolower);
}

class Extractor {
 public:
  Extractor(std::string_view text, StatementTemplate& statement,
            std::span<const std::string> retained_literals)
      : text_(text), statement_(statement), retained_literals_(retained_literals) {}

  // Returns the offset of the statement's end: a semicolon or the end of the text.
  std::optional<size_t> ScanStatement() {
    while (offset_ < text_.size() && (text_[offset_] != ';' || depth_ != 0)) {
      const char character = text_[offset_];
      if (absl::ascii_isspace(character)) {
        ++offset_;
      } else if (character == '-' && Peek(1) == '-') {
        offset_ = std::min(text_.find_first_of("\r\n", offset_), text_.size());
      } else if (character == '/' && Peek(1) == '*') {
        if (!SkipBlockComment()) return std::nullopt;
      } else {
        if (!has_token_) copied_offset_ = offset_;
        has_token_ = true;
        if (!ScanToken(character)) return std::nullopt;
        token_end_offset_ = offset_;
      }
    }
    statement_.text.append(text_, copied_offset_, token_end_offset_ - copied_offset_);
    return offset_;
  }

 private:
  char Peek(size_t distance) const {
    return offset_ + distance < text_.size() ? text_[offset_ + distance] : '\0';
  }

  bool SkipBlockComment() {
    const size_t end_offset = text_.find("*/", offset_ + 2);
    const bool is_nested = text_.find("/*", offset_ + 2) <= end_offset;
    offset_ = end_offset + 2;
    return end_offset != std::string_view::npos && !is_nested;
  }

  bool ScanToken(char character) {
    const bool follows_operator = std::exchange(expects_operand_, false);
    const bool follows_type_name = std::exchange(is_after_type_name_, false);
    if (IsWordStart(character)) return ScanWord();
    if (character == '\'' || character == '"') return ScanQuotedText(follows_type_name);
    if (absl::ascii_isdigit(character) || (character == '.' && absl::ascii_isdigit(Peek(1))) ||
        (character == '-' && follows_operator && absl::ascii_isdigit(Peek(1)))) {
      return ScanNumber();
    }
    ++offset_;
    if (character == '(') ++depth_;
    if (character == ')' && --depth_ < column_number_depth_) column_number_depth_ = kNoDepth;
    // After these characters and a space, a minus sign can only be a sign.
    expects_operand_ = character == '(' || character == ',' ||
                       ((character == '=' || character == '+' || character == '-' ||
                         character == '<' || character == '>') &&
                        Peek(0) == ' ');
    return character != '$';
  }

  bool ScanWord() {
    const size_t begin_offset = offset_;
    offset_ = std::find_if_not(text_.begin() + offset_, text_.end(),
                               [](char character) { return IsWordPart(character); }) -
              text_.begin();
    const std::string_view word = text_.substr(begin_offset, offset_ - begin_offset);
    if (IsKeyword(word, "by") || IsKeyword(word, "distinct")) {
      if (column_number_depth_ == kNoDepth) column_number_depth_ = depth_;
    } else if (depth_ == column_number_depth_ &&
               (IsKeyword(word, "limit") || IsKeyword(word, "where"))) {
      column_number_depth_ = kNoDepth;
    }
    is_after_type_name_ = IsKeyword(word, "interval") || IsKeyword(word, "date") ||
                          IsKeyword(word, "timestamp") || IsKeyword(word, "timestamptz");
    // A prefix of a quoted token, as in E'\n' or U&"name".
    return Peek(0) != '\'' && !(Peek(0) == '&' && IsKeyword(word, "u"));
  }

  bool ScanQuotedText(bool follows_type_name) {
    const size_t begin_offset = offset_;
    const char quote = text_[offset_];
    do {
      offset_ = text_.find(quote, offset_ + 1);
      if (offset_ == std::string_view::npos) return false;
      ++offset_;
    } while (Peek(0) == quote);
    if (quote == '\'' && !follows_type_name) {
      AddLiteral(begin_offset,
                 {.text = text_.substr(begin_offset + 1, offset_ - begin_offset - 2)});
    }
    return quote == '"' || !IsWordPart(Peek(0));
  }

  bool ScanNumber() {
    const size_t begin_offset = offset_++;
    while (absl::ascii_isdigit(Peek(0)) || Peek(0) == '.') ++offset_;
    Literal literal{TypeId::kNumeric, text_.substr(begin_offset, offset_ - begin_offset)};
    if (IsWordPart(Peek(0))) return false;  // An exponent, or trailing junk.
    const auto [end, error] =
        std::from_chars(literal.text.data(), text_.data() + offset_, literal.integer);
    if (error == std::errc() && end == text_.data() + offset_) {
      literal.type = std::in_range<int32_t>(literal.integer) ? TypeId::kInt4 : TypeId::kInt8;
    } else if (std::ranges::count(literal.text, '.') > 1) {
      return false;
    }
    // A cast binds more tightly than the sign, so that "-1::text" is not a negative literal.
    const size_t next_offset = literal.text.front() == '-'
                                   ? text_.find_first_not_of(" \t\r\n\f", offset_)
                                   : std::string_view::npos;
    const bool can_precede_cast = next_offset != std::string_view::npos &&
                                  std::string_view(":/-").find(text_[next_offset]) != text_.npos;
    if (!can_precede_cast) AddLiteral(begin_offset, literal);
    return true;
  }

  void AddLiteral(size_t begin_offset, const Literal& literal) {
    // The type of these numbers depends on the minus signs that precede them.
    if (literal.text.ends_with("2147483648") || literal.text.ends_with("9223372036854775808"))
      return;
    if (column_number_depth_ != kNoDepth || statement_.literals.size() == kMaximumLiteralCount ||
        std::ranges::find(retained_literals_, literal.text) != retained_literals_.end()) {
      return;
    }
    statement_.literals.push_back(literal);
    statement_.text.append(text_, copied_offset_, begin_offset - copied_offset_);
    // The space keeps the parameter apart from a preceding word, as in "SELECT.5".
    if (begin_offset > 0 && IsWordPart(text_[begin_offset - 1])) statement_.text.push_back(' ');
    statement_.text.push_back('$');
    const fmt::format_int number(statement_.literals.size());
    statement_.text.append(number.data(), number.size());
    copied_offset_ = offset_;
  }

  static constexpr int kNoDepth = std::numeric_limits<int>::min();

  const std::string_view text_;
  StatementTemplate& statement_;
  const std::span<const std::string> retained_literals_;
  size_t offset_ = 0;
  size_t copied_offset_ = 0;  // The text before it is in the template.
  size_t token_end_offset_ = 0;
  bool has_token_ = false;
  bool expects_operand_ = false;
  bool is_after_type_name_ = false;
  int depth_ = 0;  // Of parentheses.
  // The depth of the ORDER BY, GROUP BY or DISTINCT ON clause that is open.
  int column_number_depth_ = kNoDepth;
};

}  // namespace

std::string Literal::Unescape() const {
  return absl::StrReplaceAll(std::string(text), {{"''", "'"}});
}

bool ExtractLiterals(std::string_view& remaining_text, StatementTemplate& statement,
                     std::span<const std::string> retained_literals) {
  statement.text.clear();
  statement.literals.clear();
  const std::optional<size_t> end_offset =
      Extractor(remaining_text, statement, retained_literals).ScanStatement();
  if (!end_offset) return false;
  statement.source_text = remaining_text.substr(0, *end_offset);
  remaining_text.remove_prefix(std::min(*end_offset + 1, remaining_text.size()));
  return true;
}

}  // namespace tallydb::sql
