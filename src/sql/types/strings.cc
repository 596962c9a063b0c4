#include "sql/types/strings.h"

#include <absl/strings/ascii.h>
#include <utf8cpp/utf8/unchecked.h>

namespace tallydb::sql {

std::string ConvertToLowercase(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

char32_t DecodeMultibyteCharacter(std::string_view bytes) {
  constexpr char32_t kReplacementCharacter = 0xFFFD;
  return utf8::is_valid(bytes.begin(), bytes.end()) ? utf8::unchecked::peek_next(bytes.begin())
                                                    : kReplacementCharacter;
}

}  // namespace tallydb::sql
