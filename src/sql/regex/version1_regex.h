#pragma once

// The regular expressions of release 0.1.0, which its stored expressions keep. They are RE2's.

#include <memory>
#include <string_view>

#include "sql/regex/regex_matcher.h"

namespace re2 {
class RE2;
}

namespace tallydb::sql {

// Uses a small cache of the calling thread. Fails with 2201B or 0A000.
Result<std::shared_ptr<const re2::RE2>> CompileVersion1Regex(std::string_view pattern,
                                                             bool ignores_case);

// Returns the first match at or after `offset` and its groups, or no group if there is none.
// Requires that text.data() is not null.
MatchGroups FindVersion1Match(const re2::RE2& regex, std::string_view text, size_t offset);

}  // namespace tallydb::sql
