#pragma once

// Letter case and character classes of the C.UTF-8 locale. PostgreSQL reads the same tables of the
// C library.

#include <clocale>
#include <cwctype>
#include <string>
#include <string_view>

#include "base/status.h"
#include "sql/types/collation.h"

namespace tallydb::sql {

// Returns the locale C or C.UTF-8. Fails if it is not installed.
Result<locale_t> GetCharacterLocale(Collation collation);

enum class LetterCase : uint8_t { kLower, kUpper, kInitialUpper };

// Converts each character by itself, so the number of characters does not change.
Result<std::string> ConvertLetterCase(std::string_view text, LetterCase letter_case,
                                      Collation collation);

}  // namespace tallydb::sql
