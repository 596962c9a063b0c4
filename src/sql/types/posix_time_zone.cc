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

int PosixZoneRule::GetOffsetSeconds(int64_t unix_seconds) const {
  // The time of a transition can move it into an adjacent year.
  for (int64_t year = (absl::CivilSecond() + unix_seconds).year() + 1;; --year) {
    const auto [first, second] = ComputeTransitions(year);
    if (second.unix_seconds <= unix_seconds) return second.offset_seconds;
    if (first.unix_seconds <= unix_seconds) return first.offset_seconds;
  }
}

int64_t PosixZoneRule::ConvertToUnixSeconds(int64_t local_seconds) const {
  const auto [smaller_offset, larger_offset] = std::minmax(fields_.std_offset, fields_.dst_offset);
  const auto is_valid_offset = [&](int64_t offset_seconds) {
    return GetOffsetSeconds(local_seconds - offset_seconds) == offset_seconds;
  };
  const bool uses_smaller_offset =
      is_valid_offset(smaller_offset) || !is_valid_offset(larger_offset);
  return local_seconds - (uses_smaller_offset ? smaller_offset : larger_offset);
}

}  // namespace tallydb::sql
