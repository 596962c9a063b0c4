#include "sql/types/time_zone.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include <cmath>
#include <filesystem>
#include <optional>

#include "sql/types/posix_time_zone.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

constexpr std::string_view kZoneDirectory = "/usr/share/zoneinfo/";
constexpr int kMaximumOffsetHours = 24;

// Abbreviations that mean the same in PostgreSQL's default set, with minutes east of Greenwich.
constexpr std::pair<std::string_view, int> kAbbreviations[] = {
    {"z", 0},      {"zulu", 0},   {"utc", 0},    {"ut", 0},     {"gmt", 0},    {"wet", 0},
    {"bst", 60},   {"cet", 60},   {"met", 60},   {"wat", 60},   {"cest", 120}, {"eet", 120},
    {"sast", 120}, {"eest", 180}, {"eat", 180},  {"hkt", 480},  {"awst", 480}, {"jst", 540},
    {"kst", 540},  {"acst", 570}, {"aest", 600}, {"aedt", 660}, {"nzst", 720}, {"nzdt", 780},
    {"brt", -180}, {"ast", -240}, {"edt", -240}, {"est", -300}, {"cdt", -300}, {"cst", -360},
    {"mdt", -360}, {"mst", -420}, {"pdt", -420}, {"pst", -480}, {"hst", -600}};

// The other abbreviations of that set. Each is between spaces.
constexpr std::string_view kUnsupportedAbbreviations =
    " acdt acsst act acwst adt aesst aft akdt akst almst almt amst amt anast anat arst art awsst "
    "azost azot azst azt bdst bdt bnt bort bot bra brst btt cadt cast cct cetdst chadt chast chut "
    "ckt clst clt cot cxt davt ddut easst east eetdst egst egt fet fjst fjt fkst fkt fnst fnt galt "
    "gamt gest get gft gilt gyt ict idt iot irkst irkt irt ist jayt kdt kgst kgt kost krast krat "
    "lhdt lhst ligt lint lkt magst magt mart mawt mest mesz metdst mez mht mmt mpt msd msk must "
    "mut mvt myt ndt nft novst novt npt nst nut nzt omsst omst pet petst pett pgt pht pkst pkt "
    "pmdt pmst pont pwt pyst pyt ret sadt sct sgt taht tft tjt tkt tmt tot trut tvt uct ulast ulat "
    "uyst uyt uzst uzt vet vlast vlat volt vut wadt wakt wast wdt wetdst wft wgst wgt xjt yakst "
    "yakt yapt yekst yekt ";

// Maps lower-case names to the names of the installed zones. Only these names reach the loader,
// which would otherwise open any path that a client supplies.
const absl::flat_hash_map<std::string, std::string>& GetZoneNames() {
  static const auto kNames = [] {
    absl::flat_hash_map<std::string, std::string> names;
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(kZoneDirectory, error), end;
         !error && entry != end; entry.increment(error)) {
      const std::string name = entry->path().string().substr(kZoneDirectory.size());
      if (absl::ascii_isupper(name.front())) {
        names.emplace(ConvertToLowercase(name), name);
      } else {
        entry.disable_recursion_pending();
      }
    }
    return names;
  }();
  return kNames;
}

std::optional<NamedTimeZone> FindNamedZone(std::string_view text) {
  const std::string lowercase_name = ConvertToLowercase(text);
  if (lowercase_name == "utc") return NamedTimeZone{TimeZone(), "UTC"};
  const auto entry = GetZoneNames().find(lowercase_name);
  if (absl::TimeZone zone; entry != GetZoneNames().end() && LoadTimeZone(entry->second, &zone)) {
    return NamedTimeZone{TimeZone(zone), entry->second};
  }
  static const RE2 kPosixOffset(
      R"((?:|[a-z]{3,}|<[^>]*>)([+-]?)(\d{1,2})(?::([0-5]?\d)(?::([0-5]?\d))?)?)");
  std::string sign;
  int hours = 0;
  std::string minutes;
  std::string seconds;
  if (!RE2::FullMatch(lowercase_name, kPosixOffset, &sign, &hours, &minutes, &seconds) ||
      hours >= kMaximumOffsetHours) {
    return std::nullopt;
  }
  const int west_seconds = hours * 3600 + std::stoi("0" + minutes) * 60 + std::stoi("0" + seconds);
  return NamedTimeZone{TimeZone::FromOffset(sign == "-" ? west_seconds : -west_seconds),
                       absl::AsciiStrToUpper(lowercase_name)};
}

std::optional<NamedTimeZone> FindZone(std::string_view text) {
  std::optional<NamedTimeZone> named_zone = FindNamedZone(text);
  if (named_zone) return named_zone;
  const std::string specification = absl::AsciiStrToUpper(std::string(text));
  if (auto rule = PosixZoneRule::ParseSpecification(specification))
    named_zone = {TimeZone(std::move(rule)), specification};
  return named_zone;
}

}  // namespace

TimeZone TimeZone::FromOffset(int offset_seconds) {
  TimeZone zone;
  zone.fixed_offset_seconds_ = offset_seconds;
  return zone;
}

int TimeZone::GetOffsetSeconds(int64_t unix_seconds) const {
  if (installed_zone_) return installed_zone_->At(absl::FromUnixSeconds(unix_seconds)).offset;
  return rule_ ? rule_->GetOffsetSeconds(unix_seconds) : fixed_offset_seconds_;
}

int64_t TimeZone::ConvertToUnixSeconds(absl::CivilSecond local_time) const {
  if (installed_zone_) {
    const absl::TimeZone::TimeInfo candidates = installed_zone_->At(local_time);
    return absl::ToUnixSeconds(std::max(candidates.pre, candidates.post));
  }
  const int64_t local_seconds = local_time - absl::CivilSecond();
  return rule_ ? rule_->ConvertToUnixSeconds(local_seconds) : local_seconds - fixed_offset_seconds_;
}

Result<NamedTimeZone> ParseTimeZone(std::string_view text) {
  if (double hours = 0; absl::SimpleAtod({text.data(), text.size()}, &hours) &&
                        std::abs(hours) < kMaximumOffsetHours) {
    const int minutes = static_cast<int>(std::lround(std::abs(hours) * 60));
    std::string offset = fmt::format("{:02}", minutes / 60);
    if (minutes % 60 != 0) offset += fmt::format(":{:02}", minutes % 60);
    const bool is_west = hours < 0;
    return NamedTimeZone{
        TimeZone::FromOffset((is_west ? -minutes : minutes) * 60),
        fmt::format("<{0}{2}>{1}{2}", is_west ? '-' : '+', is_west ? '+' : '-', offset)};
  }
  if (std::optional<NamedTimeZone> zone = FindZone(text)) return *std::move(zone);
  return MakeError(StatusCode::kInvalidParameterValue,
                   "invalid value for parameter \"TimeZone\": \"{}\"", text);
}

Result<TimeZone> ParseZoneSpecification(std::string_view text) {
  const std::string lowercase_name = ConvertToLowercase(text);
  for (const auto& [abbreviation, minutes] : kAbbreviations) {
    if (abbreviation == lowercase_name) return TimeZone::FromOffset(minutes * 60);
  }
  if (const std::optional<NamedTimeZone> zone = FindZone(text)) return zone->zone;
  if (ContainsWord(kUnsupportedAbbreviations, lowercase_name)) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "time zone abbreviation \"{}\" is not supported", text);
  }
  return MakeError(StatusCode::kInvalidParameterValue, "time zone \"{}\" not recognized", text);
}

}  // namespace tallydb::sql
