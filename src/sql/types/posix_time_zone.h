#pragma once

#include <absl/time/internal/cctz/src/time_zone_posix.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>

namespace tallydb::sql {

// The rule of a POSIX specification that has daylight saving time. Abseil only parses it, because
// it never frees a zone that it has loaded. TimeZone describes the methods.
class PosixZoneRule {
 public:
  // `specification` is in upper case, such as "CET-1CEST,M3.5.0,M10.5.0/3". Returns null for any
  // other text.
  static std::shared_ptr<const PosixZoneRule> ParseSpecification(std::string specification);

  int GetOffsetSeconds(int64_t unix_seconds) const;
  int64_t ConvertToUnixSeconds(int64_t local_seconds) const;

 private:
  struct Transition {
    int64_t unix_seconds = 0;
    int offset_seconds = 0;  // From `unix_seconds` on.
  };

  // Returns the transitions of `year` in ascending order.
  std::array<Transition, 2> ComputeTransitions(int64_t year) const;
  // Returns the offset of the last transition at or before `seconds`. If `is_local_time`, each
  // transition is compared in the local time of its new offset. Stored index keys depend on this.
  int FindOffsetSeconds(int64_t seconds, bool is_local_time) const;

  absl::time_internal::cctz::PosixTimeZone fields_{};
};

}  // namespace tallydb::sql
