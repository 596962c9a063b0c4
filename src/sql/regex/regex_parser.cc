#include "sql/regex/regex_parser.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "base/fiber.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

Status MakeUnsupportedRegexError(std::string_view feature) {
  return MakeError(StatusCode::kFeatureNotSupported, "{} in a regular expression is not supported",
                   feature);
}

void AppendRegexChild(RegexNode& parent, RegexNode child) {
  if (parent.preference == MatchPreference::kNone) parent.preference = child.preference;
  parent.has_capture |= child.has_capture;
  parent.has_mixed_preferences |=
      child.has_mixed_preferences ||
      (child.preference != MatchPreference::kNone && child.preference != parent.preference);
  parent.children.push_back(std::move(child));
}

class RegexParser {
 public:
  RegexParser(std::string_view pattern, RegexOptions options, locale_t locale, locale_t case_locale)
      : remaining_(pattern),
        options_(options),
        syntax_{.locale = locale},
        case_locale_(case_locale) {}

  Result<RegexSyntax> Parse() && {
    RETURN_IF_ERROR(ParseEmbeddedOptions());
    if (options_.is_literal) {
      while (!remaining_.empty()) AppendRegexChild(syntax_.root, MakeLiteral(ReadCharacter()));
      return std::move(syntax_);
    }
    ASSIGN_OR_RETURN(syntax_.root, ParseAlternation());
    if (!remaining_.empty()) return MakeRegexError("parentheses () not balanced");
    return std::move(syntax_);
  }

 private:
  using Kind = RegexNode::Kind;
  static constexpr int kMaximumDepth = 100;
  static constexpr int kMaximumRepetitionCount = 255;

  bool ConsumePrefix(std::string_view prefix) {
    if (!remaining_.starts_with(prefix)) return false;
    remaining_.remove_prefix(prefix.size());
    return true;
  }

  char PeekByte(size_t offset) const {
    return offset < remaining_.size() ? remaining_[offset] : '\0';
  }

  // Returns 0 at the end of the pattern.
  char32_t ReadCharacter() { return remaining_.empty() ? 0 : ConsumeCodePoint(remaining_); }

  std::optional<uint32_t> ReadNumber(int base, size_t minimum_digit_count,
                                     size_t maximum_digit_count) {
    const std::string_view digits = remaining_.substr(0, maximum_digit_count);
    uint32_t number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
    const size_t digit_count = end - digits.begin();
    if (error != std::errc() || digit_count < minimum_digit_count || number >= INT32_MAX)
      return std::nullopt;
    remaining_.remove_prefix(digit_count);
    return number;
  }

  void SkipComments() {
    while (ConsumePrefix("(?#")) {
      remaining_.remove_prefix(std::min(remaining_.find(')'), remaining_.size()));
      ConsumePrefix(")");
    }
  }

  bool IsAtQuantifier() const {
    return IsOneOf(PeekByte(0), "*+?") || (PeekByte(0) == '{' && absl::ascii_isdigit(PeekByte(1)));
  }

  Status ParseEmbeddedOptions() {
    if (options_.is_literal || ConsumePrefix("***=")) {
      options_.is_literal = true;
      return {};
    }
    ConsumePrefix("***:");
    if (!absl::ascii_isalpha(PeekByte(2)) || !ConsumePrefix("(?")) return {};
    while (!ConsumePrefix(")")) {
      ASSIGN_OR_RETURN(const bool is_option, options_.ApplyFlag(ReadCharacter()));
      if (!is_option) return MakeRegexError("invalid embedded option");
    }
    return {};
  }

  CharacterSet MakeEmptySet() const {
    return {syntax_.locale, case_locale_, options_.ignores_case};
  }

  RegexNode AddSet(CharacterSet set) {
    set.Finish();
    syntax_.sets.push_back(std::move(set));
    return {.kind = Kind::kSet, .index = static_cast<int>(syntax_.sets.size()) - 1};
  }

  RegexNode AddNegatedSet(CharacterSet set) {
    if (options_.stops_at_newline) set.AddCharacter('\n');
    set.Negate();
    return AddSet(std::move(set));
  }

  RegexNode MakeLiteral(char32_t character) {
    CharacterSet set = MakeEmptySet();
    set.AddCharacter(character);
    return AddSet(std::move(set));
  }

  Result<RegexNode> ParseAlternation() {
    if (++depth_ > kMaximumDepth || IsStackNearlyFull()) {
      return MakeRegexError("parentheses are nested too deeply");
    }
    RegexNode alternation{.kind = Kind::kAlternation, .preference = MatchPreference::kLongest};
    do {
      ASSIGN_OR_RETURN(RegexNode branch, ParseSequence());
      AppendRegexChild(alternation, std::move(branch));
    } while (ConsumePrefix("|"));
    --depth_;
    if (alternation.children.size() == 1) return std::move(alternation.children[0]);
    return alternation;
  }

  Result<RegexNode> ParseSequence() {
    RegexNode sequence;
    for (SkipComments(); !remaining_.empty() && !IsOneOf(remaining_[0], "|)"); SkipComments()) {
      if (const RegexAssertion assertion = ParseAssertion(); assertion != RegexAssertion::kNone) {
        AppendRegexChild(sequence, {.kind = Kind::kAssertion, .assertion = assertion});
        continue;
      }
      ASSIGN_OR_RETURN(RegexNode atom, ParseAtom());
      SkipComments();
      if (IsAtQuantifier()) RETURN_IF_ERROR(ApplyQuantifier(atom));
      AppendRegexChild(sequence, std::move(atom));
    }
    return sequence;
  }

  RegexAssertion ParseAssertion() {
    using enum RegexAssertion;
    if (ConsumePrefix("^")) return options_.anchors_at_newline ? kLineStart : kTextStart;
    if (ConsumePrefix("$")) return options_.anchors_at_newline ? kLineEnd : kTextEnd;
    static constexpr std::pair<std::string_view, RegexAssertion> kAssertions[] = {
        {"\\A", kTextStart},     {"\\Z", kTextEnd},      {"\\m", kWordStart},
        {"\\M", kWordEnd},       {"\\y", kWordBoundary}, {"\\Y", kNoWordBoundary},
        {"[[:<:]]", kWordStart}, {"[[:>:]]", kWordEnd}};
    for (const auto& [text, assertion] : kAssertions) {
      if (ConsumePrefix(text)) return assertion;
    }
    return kNone;
  }

  Result<RegexNode> ParseAtom() {
    if (IsAtQuantifier()) return MakeRegexError("quantifier operand invalid");
    if (ConsumePrefix("(")) return ParseGroup();
    if (ConsumePrefix("[")) return ParseBracketExpression();
    if (ConsumePrefix(".")) return AddNegatedSet(MakeEmptySet());
    if (CharacterSet set = MakeEmptySet(); ParseClassEscape(set)) return AddSet(std::move(set));
    ASSIGN_OR_RETURN(const char32_t character, ParseCharacter());
    return MakeLiteral(character);
  }

  Result<RegexNode> ParseGroup() {
    for (const std::string_view prefix : {"?=", "?!", "?<=", "?<!"}) {
      if (ConsumePrefix(prefix)) return MakeUnsupportedRegexError("lookaround");
    }
    const int group_index = ConsumePrefix("?:") ? 0 : ++syntax_.group_count;
    ASSIGN_OR_RETURN(RegexNode body, ParseAlternation());
    if (!ConsumePrefix(")")) return MakeRegexError("parentheses () not balanced");
    if (group_index == 0) return body;
    RegexNode capture{.kind = Kind::kCapture, .index = group_index, .has_capture = true};
    AppendRegexChild(capture, std::move(body));
    return capture;
  }

  // Parses the rest of {m}, {m,} or {m,n}. Returns false for {m}, which has no preference.
  Result<bool> ParseBounds(RegexNode& repetition) {
    const auto read_count = [&] {
      return static_cast<int>(ReadNumber(10, 1, SIZE_MAX).value_or(INT32_MAX));
    };
    repetition.minimum_count = read_count();
    const bool has_comma = ConsumePrefix(",");
    if (!has_comma) repetition.maximum_count = repetition.minimum_count;
    if (has_comma && PeekByte(0) != '}') repetition.maximum_count = read_count();
    const int largest_count = repetition.maximum_count.value_or(repetition.minimum_count);
    if (!ConsumePrefix("}") || largest_count > kMaximumRepetitionCount ||
        repetition.minimum_count > largest_count) {
      return MakeRegexError("invalid repetition count(s)");
    }
    return has_comma;
  }

  Status ApplyQuantifier(RegexNode& atom) {
    RegexNode repetition{.kind = Kind::kRepetition};
    const char32_t symbol = ReadCharacter();
    bool has_preference = true;
    if (symbol == '+') repetition.minimum_count = 1;
    if (symbol == '?') repetition.maximum_count = 1;
    if (symbol == '{') {
      ASSIGN_OR_RETURN(has_preference, ParseBounds(repetition));
    }
    const bool is_lazy = ConsumePrefix("?");
    if (has_preference) {
      repetition.preference = is_lazy ? MatchPreference::kShortest : MatchPreference::kLongest;
    }
    AppendRegexChild(repetition, std::exchange(atom, {}));
    if (repetition.maximum_count != 0) atom = std::move(repetition);
    return {};
  }

  // Adds the class of an escape such as \d to `set`. Returns false if there is no such escape.
  bool ParseClassEscape(CharacterSet& set) {
    if (PeekByte(0) != '\\') return false;
    for (const std::string_view name : {"digit", "space", "word"}) {
      if (absl::ascii_tolower(PeekByte(1)) != name[0]) continue;
      set.AddClass(name, /*is_complement=*/PeekByte(1) != name[0]);
      remaining_.remove_prefix(2);
      return true;
    }
    return false;
  }

  std::optional<uint32_t> ReadCharacterCode(char32_t escape) {
    if (escape == 'u') return ReadNumber(16, 4, 4);
    if (escape == 'U') return ReadNumber(16, 8, 8);
    if (escape == 'x') return ReadNumber(16, 1, 255);
    if (escape == '0') return ReadNumber(8, 1, 2).value_or(0);
    if (escape == 'c' && !remaining_.empty()) return ReadCharacter() & 0x1F;
    if (const size_t index = std::u32string_view(U"abBefnrtv").find(escape);
        index != std::u32string_view::npos) {
      return U"\a\b\\\033\f\n\r\t\v"[index];
    }
    if (escape == 0 || iswalnum_l(escape, syntax_.locale) != 0) return std::nullopt;
    return escape;
  }

  // Parses a plain or escaped character.
  Result<char32_t> ParseCharacter() {
    if (!ConsumePrefix("\\")) return ReadCharacter();
    const char32_t escape = ReadCharacter();
    if (escape >= '1' && escape <= '9') return MakeUnsupportedRegexError("a back reference");
    if (const std::optional<uint32_t> code = ReadCharacterCode(escape)) return char32_t{*code};
    return MakeRegexError("invalid escape \\ sequence");
  }

  // Returns the character of an item that can bound a range. Adds any other item to `set`.
  Result<std::optional<char32_t>> ParseBracketItem(CharacterSet& set) {
    std::optional<char32_t> character;
    if (remaining_.empty()) return MakeRegexError("brackets [] not balanced");
    if (ParseClassEscape(set)) return character;
    const char delimiter = PeekByte(1);
    if (PeekByte(0) != '[' || !IsOneOf(delimiter, ":.=")) {
      ASSIGN_OR_RETURN(character, ParseCharacter());
      return character;
    }
    const size_t end = remaining_.find(std::string{delimiter, ']'}, 2);
    if (end == std::string_view::npos) return MakeRegexError("brackets [] not balanced");
    const std::string_view name = remaining_.substr(2, end - 2);
    remaining_.remove_prefix(end + 2);
    if (delimiter == ':') {
      if (!set.AddClass(name)) return MakeRegexError("invalid character class");
      return character;
    }
    if (name.empty()) return MakeRegexError("invalid collating element");
    if (CountCharacters(name) > 1) return MakeUnsupportedRegexError("a named collating element");
    character = GetFirstCodePoint(name);
    if (delimiter == '=') set.AddCharacter(*std::exchange(character, std::nullopt));
    return character;
  }

  bool IsAtRangeOperator() const { return PeekByte(0) == '-' && PeekByte(1) != ']'; }

  Result<RegexNode> ParseBracketExpression() {
    CharacterSet set = MakeEmptySet();
    const bool is_negated = ConsumePrefix("^");
    do {
      ASSIGN_OR_RETURN(const std::optional<char32_t> first, ParseBracketItem(set));
      if (first && IsAtRangeOperator()) {
        ConsumePrefix("-");
        ASSIGN_OR_RETURN(const std::optional<char32_t> last, ParseBracketItem(set));
        if (!last || *last < *first) return MakeRegexError("invalid character range");
        set.AddRange(*first, *last);
      } else if (first) {
        set.AddCharacter(*first);
      }
      if (IsAtRangeOperator()) return MakeRegexError("invalid character range");
    } while (!ConsumePrefix("]"));
    return is_negated ? AddNegatedSet(std::move(set)) : AddSet(std::move(set));
  }

  std::string_view remaining_;
  RegexOptions options_;
  RegexSyntax syntax_;
  locale_t case_locale_;
  int depth_ = 0;
};

}  // namespace

Result<bool> RegexOptions::ApplyFlag(char32_t flag) {
  const auto is_one_of = [flag](std::u32string_view flags) {
    return flags.find(flag) != std::u32string_view::npos;
  };
  if (is_one_of(U"bex")) {
    return MakeUnsupportedRegexError(fmt::format("the option \"{}\"", static_cast<char>(flag)));
  }
  if (is_one_of(U"ci")) ignores_case = flag == 'i';
  if (is_one_of(U"mnpsw")) {
    stops_at_newline = is_one_of(U"mnp");
    anchors_at_newline = is_one_of(U"mnw");
  }
  is_literal |= flag == 'q';
  return is_one_of(U"cimnpqstw");
}

Status MakeRegexError(std::string_view reason) {
  return MakeError(StatusCode::kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

Status CheckRegexSize(std::string_view pattern) {
  if (pattern.size() <= kMaximumRegexSizeBytes) return {};
  return MakeRegexError(fmt::format("pattern has {} bytes, and the limit is {}", pattern.size(),
                                    kMaximumRegexSizeBytes));
}

Result<RegexSyntax> ParseRegex(std::string_view pattern, RegexOptions options) {
  RETURN_IF_ERROR(CheckRegexSize(pattern));
  ASSIGN_OR_RETURN(auto* const locale, GetCharacterLocale(options.collation));
  const Collation case_collation =
      options.collation == Collation::kVersion1 ? Collation::kDefault : options.collation;
  ASSIGN_OR_RETURN(auto* const case_locale, GetCharacterLocale(case_collation));
  return RegexParser(pattern, options, locale, case_locale).Parse();
}

}  // namespace tallydb::sql
