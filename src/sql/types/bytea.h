#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb::sql {

void AppendHex(std::string_view bytes, std::string& output);

// Allows white space between pairs of digits. Fails with 22023.
Result<std::string> DecodeHex(std::string_view text);

// Decodes bytea's escape format, with \\ and \ooo. Fails with 22P02.
Result<std::string> DecodeEscapedBytes(std::string_view text);

}  // namespace tallydb::sql
