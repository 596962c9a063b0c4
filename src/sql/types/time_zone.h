#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"

namespace tallydb::sql {

inline constexpr int64_t kUnixSecondsAt2000 = 946'684'800;

// Returns `time` as a timestamptz: microseconds since 2000-01-01 00:00:00 UTC.
constexpr int64_t ConvertToTimestamp(WallTime time) {
  return time.time_since_epoch().count() - kUnixSecondsAt2000 * 1'000'000;
}

struct NamedTimeZone {
  absl::TimeZone zone;
  std::string name;  // The canonical spelling, for SHOW TimeZone.
};

// Parses a value of the TimeZone setting: an IANA name in any letter case, a number of hours east
// of Greenwich, or a POSIX offset such as "GMT+02:00" (west of Greenwich). Fails with 22023.
Result<NamedTimeZone> ParseTimeZone(std::string_view text);

// Parses the zone of a timestamp literal or of AT TIME ZONE: an abbreviation such as "CET", an IANA
// name or a POSIX offset. Fails with 22023.
Result<absl::TimeZone> ParseZoneSpecification(std::string_view text);

// True for a POSIX zone with seconds or daylight saving time, which release 0.1.0 rejects.
bool IsVersion2TimeZone(std::string_view text);

}  // namespace tallydb::sql
