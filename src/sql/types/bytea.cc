#include "sql/types/bytea.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <charconv>

#include "sql/types/strings.h"

namespace tallydb::sql {

void AppendHex(std::string_view bytes, std::string& output) {
  output += absl::BytesToHexString({bytes.data(), bytes.size()});
}

Result<std::string> DecodeHex(std::string_view text) {
  std::string bytes;
  for (ConsumeWhile(text, " \t\r\n"); !text.empty(); ConsumeWhile(text, " \t\r\n")) {
    const std::string_view pair = text.substr(0, 2);
    uint8_t byte = 0;
    const char* end = std::from_chars(pair.begin(), pair.end(), byte, 16).ptr;
    if (end != pair.end()) {
      return MakeError(StatusCode::kInvalidParameterValue, "invalid hexadecimal digit: \"{}\"",
                       GetCharacterPrefix({end, text.end()}, 1));
    }
    if (pair.size() < 2) {
      return Status(StatusCode::kInvalidParameterValue,
                    "invalid hexadecimal data: odd number of digits");
    }
    bytes += static_cast<char>(byte);
    text.remove_prefix(2);
  }
  return bytes;
}

Result<std::string> DecodeEscapedBytes(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    if (!ConsumeCharacter(text, '\\') || text.starts_with('\\')) {
      bytes += text.front();
      text.remove_prefix(1);
      continue;
    }
    const std::string_view digits = text.substr(0, 3);
    uint8_t byte = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), byte, 8);
    if (error != std::errc() || end - digits.begin() != 3) {
      return Status(StatusCode::kInvalidTextRepresentation, "invalid input syntax for type bytea");
    }
    bytes += static_cast<char>(byte);
    text.remove_prefix(3);
  }
  return bytes;
}

}  // namespace tallydb::sql
