// Abseil evaluates a POSIX rule only as the footer of a zone file (RFC 8536), so this builds one.

#include "sql/types/posix_time_zone.h"

#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <re2/re2.h>

#include <mutex>
#include <set>

namespace tallydb::sql {
namespace {

using absl::time_internal::cctz::ZoneInfoSource;

constexpr std::string_view kPosixZonePrefix = "posix:";

class PosixZoneFile final : public ZoneInfoSource {
 public:
  explicit PosixZoneFile(std::string_view specification) {
    AppendHeader(0);
    AppendHeader(1);
    // A transition in 1970, after which the rule applies; its type index, that type, and its name.
    bytes_.append(8 + 1 + 6 + 1, '\0');
    bytes_ += fmt::format("\n{}\n", specification);
  }

  size_t Read(void* buffer, size_t size_bytes) override {
    size_bytes = bytes_.copy(static_cast<char*>(buffer), size_bytes);
    Skip(size_bytes);
    return size_bytes;
  }

  int Skip(size_t size_bytes) override {
    bytes_.erase(0, size_bytes);
    return 0;
  }

 private:
  // `count` is the number of transitions, of types and of abbreviation bytes.
  void AppendHeader(char count) {
    bytes_.append("TZif2").append(15 + 3 * 4, '\0');
    for (int index = 0; index < 3; ++index) bytes_.append(3, '\0').push_back(count);
  }

  std::string bytes_;
};

std::unique_ptr<ZoneInfoSource> OpenZoneFile(
    const std::string& name,
    const std::function<std::unique_ptr<ZoneInfoSource>(const std::string&)>& open_installed_file) {
  if (!name.starts_with(kPosixZonePrefix)) return open_installed_file(name);
  return std::make_unique<PosixZoneFile>(name.substr(kPosixZonePrefix.size()));
}

Status RegisterPosixZone(const std::string& specification) {
  constexpr size_t kMaximumZoneCount = 1000;
  static std::mutex mutex;
  static std::set<std::string> specifications;
  const std::lock_guard lock(mutex);
  if (specifications.size() < kMaximumZoneCount) specifications.insert(specification);
  if (specifications.contains(specification)) return {};
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "node has loaded {} different POSIX time zones", kMaximumZoneCount)
      .WithHint("Use an IANA name, such as Europe/Berlin.");
}

}  // namespace

absl::Duration GetZoneLookupShift(const absl::TimeZone& zone, int64_t unix_seconds) {
  // The calendar repeats every 400 years, and the first timestamp is within 17 periods of 1970.
  constexpr int64_t kShiftDayCount = int64_t{17} * 146'097;
  constexpr int64_t kSecondYearUnixSeconds = int64_t{366} * 86'400;
  const bool needs_shift =
      unix_seconds < kSecondYearUnixSeconds && zone.name().starts_with(kPosixZonePrefix);
  return absl::Hours(needs_shift ? kShiftDayCount * 24 : 0);
}

Result<std::optional<absl::TimeZone>> LoadPosixTimeZone(std::string specification) {
  constexpr size_t kMaximumSizeBytes = 255;
  static const RE2 kForm(R"(([A-Z]{3,}|<[^>]*>)[+-]?\d[\d:]*([A-Z]{3,}|<[^>]*>)[-+\d:]*(,.+,.+)?)");
  std::optional<absl::TimeZone> zone;
  if (specification.size() > kMaximumSizeBytes || !RE2::FullMatch(specification, kForm))
    return zone;
  if (specification.find(',') == std::string::npos) specification += ",M3.2.0,M11.1.0";
  RETURN_IF_ERROR(RegisterPosixZone(specification));
  if (!absl::LoadTimeZone(std::string(kPosixZonePrefix) + specification, &zone.emplace()))
    zone.reset();
  return zone;
}

}  // namespace tallydb::sql

// Abseil's extension point: this definition replaces its weak one.
absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory = tallydb::sql::OpenZoneFile;
