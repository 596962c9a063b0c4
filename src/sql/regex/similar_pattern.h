#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb::sql {

// Fails with 22025 if the argument of ESCAPE has several characters.
Status CheckEscapeString(std::string_view escape);

// Returns the regular expression for a pattern of SIMILAR TO. Its only group is the part between
// two escaped double quotes, if the pattern has them.
Result<std::string> TranslateSimilarPattern(std::string_view pattern, std::string_view escape);

}  // namespace tallydb::sql
