#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <memory>
#include <optional>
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

class PosixZoneRule;

// An installed zone, a POSIX rule or a fixed offset. The default is UTC.
class TimeZone {
 public:
  TimeZone() = default;
  explicit TimeZone(absl::TimeZone installed_zone) : installed_zone_(installed_zone) {}
  explicit TimeZone(std::shared_ptr<const PosixZoneRule> rule) : rule_(std::move(rule)) {}
  // All offsets are east of Greenwich.
  static TimeZone FromOffset(int offset_seconds);

  int GetOffsetSeconds(int64_t unix_seconds) const;
  // Returns the later instant: the offset before a skipped hour, and that after a repeated one.
  int64_t ConvertToUnixSeconds(absl::CivilSecond local_time) const;

 private:
  std::optional<absl::TimeZone> installed_zone_;
  std::shared_ptr<const PosixZoneRule> rule_;
  int fixed_offset_seconds_ = 0;
};

struct NamedTimeZone {
  TimeZone zone;
  std::string name;  // The canonical spelling, for SHOW TimeZone.
};

// Parses a value of the TimeZone setting: an IANA name in any letter case, a number of hours east
// of Greenwich, or a POSIX offset such as "GMT+02:00" (west of Greenwich). Fails with 22023.
Result<NamedTimeZone> ParseTimeZone(std::string_view text);

// Parses the zone of a timestamp literal or of AT TIME ZONE: an abbreviation such as "CET", an IANA
// name or a POSIX offset. Fails with 22023.
Result<TimeZone> ParseZoneSpecification(std::string_view text);

}  // namespace tallydb::sql
