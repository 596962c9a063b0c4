#include "sql/regex/similar_pattern.h"

#include <array>

#include "sql/regex/regex_parser.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

std::string_view ConsumeOneCharacter(std::string_view& text) {
  const std::string_view character = GetCharacterPrefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}

std::string_view TranslateSimilarCharacter(std::string_view character) {
  constexpr std::string_view kSpecialCharacters = "%_(\\.^$";
  constexpr std::string_view kTranslations[] = {".*", ".", "(?:", "\\\\", "\\.", "\\^", "\\$"};
  const size_t index = kSpecialCharacters.find(character[0]);
  return index == std::string_view::npos ? character : kTranslations[index];
}

// Copies the rest of a bracket expression, in which a leading ] is an ordinary character.
void CopyBracketExpression(std::string_view& pattern, std::string_view escape, std::string& regex) {
  if (escape != "^" && ConsumeCharacter(pattern, '^')) regex += '^';
  bool is_first = true;
  for (int depth = 1; depth > 0 && !pattern.empty(); is_first = false) {
    std::string_view character = ConsumeOneCharacter(pattern);
    if (character == escape) {
      regex += '\\';
      character = ConsumeOneCharacter(pattern);
    } else if (character == "[") {
      ++depth;
    } else if (character == "]" && !is_first) {
      --depth;
    }
    regex += character;
  }
}

}  // namespace

Status CheckEscapeString(std::string_view escape) {
  if (CountCharacters(escape) <= 1) return {};
  return Status(StatusCode::kInvalidEscapeSequence, "invalid escape string")
      .WithHint("Escape string must be empty or one character.");
}

Result<std::string> TranslateSimilarPattern(std::string_view pattern, std::string_view escape) {
  RETURN_IF_ERROR(CheckEscapeString(escape));
  RETURN_IF_ERROR(CheckRegexSize(pattern));
  // The part before the group is as short as possible, and the group as long as possible.
  constexpr std::array<std::string_view, 2> kSeparators = {"){1,1}?(", "){1,1}(?:"};
  size_t separator_count = 0;
  std::string regex = "^(?:";
  while (!pattern.empty()) {
    const std::string_view character = ConsumeOneCharacter(pattern);
    if (character != escape) {
      regex += TranslateSimilarCharacter(character);
      if (character == "[") CopyBracketExpression(pattern, escape, regex);
    } else if (ConsumeCharacter(pattern, '"')) {
      if (separator_count == kSeparators.size()) {
        return Status(StatusCode::kInvalidEscapeSequence,
                      "SIMILAR TO pattern has more than two escaped double quotes");
      }
      regex += kSeparators[separator_count++];
    } else if (!pattern.empty()) {
      regex.append("\\").append(ConsumeOneCharacter(pattern));
    }
  }
  return regex + ")$";
}

}  // namespace tallydb::sql
