#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>

#include "base/status.h"

namespace tallydb::sql {

// Returns the zone of an upper-case POSIX specification that has daylight saving time, such as
// "CET-1CEST,M3.5.0,M10.5.0/3", and nothing for any other text. Abseil never frees a zone, so this
// fails with 54000 after 1,000 different specifications. Thread-safe.
Result<std::optional<absl::TimeZone>> LoadPosixTimeZone(std::string specification);

// Abseil applies such a rule only after 1970. Returns the duration from `unix_seconds` to a time
// that has the same offset in `zone` and for which Abseil knows it.
absl::Duration GetZoneLookupShift(const absl::TimeZone& zone, int64_t unix_seconds);

}  // namespace tallydb::sql
