#include "sql/types/strings.h"

#include <absl/strings/ascii.h>

namespace tallydb::sql {

std::string ConvertToLowercase(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

}  // namespace tallydb::sql
