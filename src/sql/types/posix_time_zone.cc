#include "sql/types/posix_time_zone.h"

#include <absl/time/civil_time.h>
#include <re2/re2.h>

#include <algorithm>

namespace tallydb::sql {
namespace {

using absl::time_internal::cctz::PosixTransition;

absl::CivilDay ComputeTransitionDay(const PosixTransition::Date& date, int64_t year) {
  if (date.fmt == PosixTransition::N) return absl::CivilDay(year) + date.n.day;
  if (date.fmt == PosixTransition::J) {
    const absl::CivilDay common_year_day = absl::CivilDay(1970) + (date.j.day - 1);
    return absl::CivilDay(year, common_year_day.month(), common_year_day.day());
  }
  constexpr int kLastWeek = 5;
  const auto weekday = static_cast<absl::Weekday>((date.m.weekday + 6) % 7);  // Monday is 0.
  const absl::CivilDay week_end = date.m.week == kLastWeek
                                      ? absl::CivilDay(year, date.m.month + 1)
                                      : absl::CivilDay(year, date.m.month, 1 + 7 * date.m.week);
  return absl::PrevWeekday(week_end, weekday);
}

int64_t ComputeTransitionLocalSeconds(const PosixTransition& transition, int64_t year) {
  return (absl::CivilSecond(ComputeTransitionDay(transition.date, year)) - absl::CivilSecond()) +
         transition.time.offset;
}

}  // namespace

std::shared_ptr<const PosixZoneRule> PosixZoneRule::ParseSpecification(std::string specification) {
  constexpr size_t kMaximumSizeBytes = 255;
  // Abseil's parser accepts an incomplete date, such as "M3", and leaves it uninitialized.
  static const RE2 kForm(R"(([A-Z]{3,}|<[^>]*>)[+-]?\d[\d:]*([A-Z]{3,}|<[^>]*>)[-+\d:]*)"
                         R"(((,(M\d+\.\d+\.\d+|J?\d+)(/[-+\d:]+)?){2})?)");
  if (specification.size() > kMaximumSizeBytes || !RE2::FullMatch(specification, kForm))
    return nullptr;
  if (specification.find(',') == std::string::npos) specification += ",M3.2.0,M11.1.0";
  auto rule = std::make_shared<PosixZoneRule>();
  return ParsePosixSpec(specification, &rule->fields_) ? rule : nullptr;
}

std::array<PosixZoneRule::Transition, 2> PosixZoneRule::ComputeTransitions(int64_t year) const {
  const Transition start{
      ComputeTransitionLocalSeconds(fields_.dst_start, year) - fields_.std_offset,
      static_cast<int>(fields_.dst_offset)};
  const Transition end{ComputeTransitionLocalSeconds(fields_.dst_end, year) - fields_.dst_offset,
                       static_cast<int>(fields_.std_offset)};
  if (start.unix_seconds < end.unix_seconds) return {start, end};
  return {end, start};
}

int PosixZoneRule::FindOffsetSeconds(int64_t seconds, bool is_local_time) const {
  // The time of a transition can move it into an adjacent year.
  for (int64_t year = (absl::CivilSecond() + seconds).year() + 1;; --year) {
    const auto [first, second] = ComputeTransitions(year);
    for (const Transition& transition : {second, first}) {
      if (transition.unix_seconds + (is_local_time ? transition.offset_seconds : 0) <= seconds)
        return transition.offset_seconds;
    }
  }
}

int PosixZoneRule::GetOffsetSeconds(int64_t unix_seconds) const {
  return FindOffsetSeconds(unix_seconds, /*is_local_time=*/false);
}

int64_t PosixZoneRule::ConvertToUnixSeconds(int64_t local_seconds) const {
  return local_seconds - FindOffsetSeconds(local_seconds, /*is_local_time=*/true);
}

}  // namespace tallydb::sql
