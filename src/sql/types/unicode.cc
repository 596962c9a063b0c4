#include "sql/types/unicode.h"

#include <utf8cpp/utf8/unchecked.h>

#include "sql/types/strings.h"

namespace tallydb::sql {

Result<locale_t> GetCharacterLocale(Collation collation) {
  static auto* const kAsciiLocale = newlocale(LC_CTYPE_MASK, "C", nullptr);
  if (HasOnlyAsciiLetters(collation)) return kAsciiLocale;
  static auto* const kLocale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  if (kLocale != nullptr) return kLocale;
  return Status(StatusCode::kFeatureNotSupported, "the locale C.UTF-8 is not installed")
      .WithHint("Install the package libc-bin and restart the node.");
}

Result<std::string> ConvertLetterCase(std::string_view text, LetterCase letter_case,
                                      Collation collation) {
  ASSIGN_OR_RETURN(auto* const locale, GetCharacterLocale(collation));
  std::string converted;
  converted.reserve(text.size());
  bool is_upper = letter_case != LetterCase::kLower;
  while (!text.empty()) {
    wint_t character = ConsumeCodePoint(text);
    character = is_upper ? towupper_l(character, locale) : towlower_l(character, locale);
    utf8::unchecked::append(character, std::back_inserter(converted));
    if (letter_case == LetterCase::kInitialUpper) is_upper = iswalnum_l(character, locale) == 0;
  }
  return converted;
}

}  // namespace tallydb::sql
