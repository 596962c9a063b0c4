#include "sql/session/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>
#include <initializer_list>

#include "sql/catalog/search_path.h"
#include "sql/session/postgresql_settings.h"
#include "sql/types/character_encoding.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumSettingSizeBytes = 8 << 10;
constexpr size_t kMaximumChangedSettingCount = 1000;

// One SET command. An apply function updates `values` and can normalize `text`.
struct SettingAssignment {
  std::string_view name;
  std::string text;
  SettingValues& values;
};

struct SettingDefinition {
  std::string_view name;
  std::string_view default_text;
  Status (*apply)(SettingAssignment&) = nullptr;  // Null if the setting cannot be changed.
  bool is_reported = false;
};

Status MakeInvalidValueError(std::string_view name, std::string_view text) {
  return MakeError(StatusCode::kInvalidParameterValue, "invalid value for parameter \"{}\": \"{}\"",
                   name, text);
}

Status MakeUnknownSettingError(std::string_view name) {
  if (IsPostgresqlSetting(name)) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "configuration parameter \"{}\" is not supported", name);
  }
  return MakeError(StatusCode::kUndefinedObject, "unrecognized configuration parameter \"{}\"",
                   name);
}

SessionSettings::ValuesPointer CopyWithRole(const SessionSettings::ValuesPointer& values,
                                            Oid role_id) {
  if (values->role_id == role_id) return values;
  auto copy = std::make_shared<SettingValues>(*values);
  copy->role_id = role_id;
  return copy;
}

Status MakeSettingLimitError() {
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "a session can have {} settings of {} bytes each", kMaximumChangedSettingCount,
                   kMaximumSettingSizeBytes);
}

Status CheckCustomSettingName(std::string_view name) {
  static const RE2 kName(
      R"([A-Za-z_\x80-\xFF][\w$\x80-\xFF]*(\.[A-Za-z_\x80-\xFF][\w$\x80-\xFF]*)+)", RE2::Latin1);
  if (RE2::FullMatch({name.data(), name.size()}, kName)) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidName, "invalid configuration parameter name \"{}\"", name)
      .WithDetail("A custom name consists of two or more identifiers, separated by periods.");
}

Status AcceptAnyValue(SettingAssignment&) { return MakeOkStatus(); }

// For a setting of which only `canonical_text` is implemented. The comma-separated items of the
// value must be among `spellings`.
Status RequireValue(SettingAssignment& assignment, std::string_view canonical_text,
                    std::initializer_list<std::string_view> spellings) {
  for (const auto item : absl::StrSplit(ConvertToLowercase(assignment.text), ',')) {
    if (std::ranges::count(spellings, std::string(absl::StripAsciiWhitespace(item))) == 0) {
      return MakeError(StatusCode::kFeatureNotSupported, "{} \"{}\" is not supported; use \"{}\"",
                       assignment.name, assignment.text, canonical_text);
    }
  }
  assignment.text = canonical_text;
  return MakeOkStatus();
}

template <Duration SettingValues::*kMember>
Status ApplyTimeout(SettingAssignment& assignment) {
  static constexpr std::pair<const char*, double> kUnitMilliseconds[] = {
      {"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}, {"us", 0.001}};
  const std::string text(absl::StripAsciiWhitespace(assignment.text));
  const size_t unit_offset = text.find_last_of("0123456789. ") + 1;
  const std::string unit = unit_offset == text.size() ? "ms" : text.substr(unit_offset);
  const auto* unit_entry = std::ranges::find_if(
      kUnitMilliseconds, [&](const auto& entry) { return unit == entry.first; });
  double count = 0;
  if (unit_entry == std::end(kUnitMilliseconds) ||
      !absl::SimpleAtod(text.substr(0, unit_offset), &count) ||
      !(count >= 0 && count * unit_entry->second <= INT32_MAX)) {
    return MakeInvalidValueError(assignment.name, assignment.text)
        .WithHint("Use 0 to 2147483647 milliseconds, or a unit: us, ms, s, min, h or d.");
  }
  const int64_t milliseconds = std::llround(count * unit_entry->second);
  assignment.values.*kMember = std::chrono::milliseconds(milliseconds);
  const auto& [largest_unit, size] = *std::ranges::find_if(
      kUnitMilliseconds,
      [&](const auto& entry) { return milliseconds % static_cast<int64_t>(entry.second) == 0; });
  assignment.text =
      milliseconds == 0 ? "0" : fmt::format("{:.0f}{}", milliseconds / size, largest_unit);
  return MakeOkStatus();
}

Status ApplyLoggedDuration(SettingAssignment& assignment) {
  if (assignment.text != "-1")
    return ApplyTimeout<&SettingValues::minimum_logged_duration>(assignment);
  assignment.values.minimum_logged_duration = Duration::max();
  return MakeOkStatus();
}

Status ApplyBoolean(SettingAssignment& assignment) {
  ASSIGN_OR_RETURN(const bool is_on, ParseBooleanSetting(assignment.name, assignment.text));
  assignment.text = is_on ? "on" : "off";
  return MakeOkStatus();
}

Status ApplyRowSecuritySetting(SettingAssignment& assignment) {
  RETURN_IF_ERROR(ApplyBoolean(assignment));
  assignment.values.refuses_policies = assignment.text == "off";
  return MakeOkStatus();
}

Status AcceptCost(SettingAssignment& assignment) {
  if (double cost = 0; absl::SimpleAtod(assignment.text, &cost) && cost >= 0) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidParameterValue, "invalid value for parameter \"{}\": \"{}\"",
                   assignment.name, assignment.text);
}

Status ApplyDefaultReadOnly(SettingAssignment& assignment) {
  RETURN_IF_ERROR(ApplyBoolean(assignment));
  assignment.values.is_read_only_by_default = assignment.text == "on";
  return MakeOkStatus();
}

Status ApplyDefaultIsolation(SettingAssignment& assignment) {
  ASSIGN_OR_RETURN(assignment.values.default_isolation_level,
                   ParseIsolationLevel(assignment.name, assignment.text));
  assignment.text = ConvertToLowercase(assignment.text);
  return MakeOkStatus();
}

Status ApplyTimeZone(SettingAssignment& assignment) {
  ASSIGN_OR_RETURN(NamedTimeZone time_zone, ParseTimeZone(assignment.text));
  assignment.values.time_zone = time_zone.zone;
  assignment.text = std::move(time_zone.name);
  return MakeOkStatus();
}

Status ApplyExtraFloatDigits(SettingAssignment& assignment) {
  int& digit_count = assignment.values.extra_float_digits;
  if (absl::SimpleAtoi(assignment.text, &digit_count) && digit_count >= -15 && digit_count <= 3) {
    return MakeOkStatus();
  }
  return MakeInvalidValueError(assignment.name, assignment.text);
}

Status ApplyMessageLevel(SettingAssignment& assignment) {
  static constexpr std::string_view kLevels[] = {"error",  "warning", "notice", "log",    "debug",
                                                 "debug1", "debug2",  "debug3", "debug4", "debug5"};
  const auto* level = std::ranges::find(kLevels, ConvertToLowercase(assignment.text));
  if (level == std::end(kLevels)) return MakeInvalidValueError(assignment.name, assignment.text);
  assignment.text = *level;
  // The first levels are the severities in descending order.
  assignment.values.minimum_notice_severity = static_cast<NoticeSeverity>(
      std::max<ptrdiff_t>(0, static_cast<int>(NoticeSeverity::kInfo) - (level - kLevels)));
  return MakeOkStatus();
}

Status ApplyClientEncoding(SettingAssignment& assignment) {
  ASSIGN_OR_RETURN(const CharacterEncoding* encoding, ResolveEncoding(assignment.text));
  assignment.values.client_encoding = encoding;
  const bool is_unconverted = absl::StrContains(ConvertToLowercase(assignment.text), "ascii");
  assignment.text = encoding != nullptr ? encoding->name : is_unconverted ? "SQL_ASCII" : "UTF8";
  return MakeOkStatus();
}

Status ApplyDateStyle(SettingAssignment& assignment) {
  const std::string text = ConvertToLowercase(assignment.text);
  const bool has_day_first = RE2::PartialMatch(text, R"(\b(dmy|euro))");
  const bool has_month_first = RE2::PartialMatch(text, R"(\b(mdy|us|noneuro))");
  if (has_day_first && has_month_first)
    return MakeInvalidValueError(assignment.name, assignment.text);
  RETURN_IF_ERROR(
      RequireValue(assignment, "ISO, MDY",
                   {"iso", "mdy", "us", "noneuro", "noneuropean", "dmy", "euro", "european"}));
  bool& is_day_before_month = assignment.values.styles.is_day_before_month;
  if (has_day_first || has_month_first) is_day_before_month = has_day_first;
  if (is_day_before_month) assignment.text = "ISO, DMY";
  return MakeOkStatus();
}

Status ApplyIntervalStyle(SettingAssignment& assignment) {
  const bool is_iso_8601 = ConvertToLowercase(assignment.text) == "iso_8601";
  assignment.values.styles.has_iso_8601_intervals = is_iso_8601;
  const std::string_view name = is_iso_8601 ? "iso_8601" : "postgres";
  return RequireValue(assignment, name, {name});
}

// For a setting that TallyDB implements only at its default value.
Status RequireDefaultValue(SettingAssignment& assignment) {
  const std::string default_text = *SettingValues().Get(assignment.name);
  if (default_text == "on" || default_text == "off") RETURN_IF_ERROR(ApplyBoolean(assignment));
  return RequireValue(assignment, default_text, {ConvertToLowercase(default_text)});
}

// As in PostgreSQL, it is printable ASCII: a startup message has no known encoding.
Status ApplyApplicationName(SettingAssignment& assignment) {
  assignment.text.resize(TruncateName(assignment.text).size());
  std::ranges::replace_if(
      assignment.text, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return MakeOkStatus();
}

Status ApplySearchPath(SettingAssignment& assignment) {
  if (!SplitIdentifiers(assignment.text, ',')) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "invalid value for parameter \"search_path\": \"{}\"", assignment.text)
        .WithDetail("List syntax is invalid.");
  }
  assignment.values.search_path = assignment.text;
  return MakeOkStatus();
}

constexpr bool kReported = true;

const SettingDefinition kDefinitions[] = {
    {"application_name", "", ApplyApplicationName, kReported},
    {"array_nulls", "on", RequireDefaultValue},
    {"autovacuum", "off"},
    {"autovacuum_max_workers", "0"},
    {"autovacuum_naptime", "1min"},
    {"autovacuum_vacuum_scale_factor", "0.2"},
    {"autovacuum_vacuum_threshold", "50"},
    {"backslash_quote", "safe_encoding", RequireDefaultValue},
    {"block_size", "8192"},
    {"bytea_output", "hex", RequireDefaultValue},
    {"client_encoding", "UTF8", ApplyClientEncoding, kReported},
    {"client_min_messages", "notice", ApplyMessageLevel},
    {"DateStyle", "ISO, MDY", ApplyDateStyle, kReported},
    {"default_transaction_isolation", "read committed", ApplyDefaultIsolation},
    {"default_transaction_read_only", "off", ApplyDefaultReadOnly, kReported},
    {"default_with_oids", "off", RequireDefaultValue},
    {"extra_float_digits", "1", ApplyExtraFloatDigits},
    {"idle_in_transaction_session_timeout", "0",
     ApplyTimeout<&SettingValues::idle_in_transaction_timeout>},
    {"idle_session_timeout", "0", ApplyTimeout<&SettingValues::idle_session_timeout>},
    {"integer_datetimes", "on", nullptr, kReported},
    {"IntervalStyle", "postgres", ApplyIntervalStyle, kReported},
    {"lc_collate", "C"},
    {"lc_ctype", "C.UTF-8"},
    {"lc_messages", "C", RequireDefaultValue},
    {"lc_monetary", "C", RequireDefaultValue},
    {"lc_numeric", "C", RequireDefaultValue},
    {"lc_time", "C", RequireDefaultValue},
    {"lock_timeout", "30s", ApplyTimeout<&SettingValues::lock_timeout>},
    {"log_min_duration_sample", "-1", RequireDefaultValue},
    {"log_min_duration_statement", "-1", ApplyLoggedDuration},
    {"max_identifier_length", "63"},
    {"max_index_keys", "32"},
    {"max_logical_replication_workers", "0"},  // Subscriptions need no pool of processes.
    {"max_parallel_workers", "0"},
    {"max_worker_processes", "0"},
    {"password_encryption", "scram-sha-256", RequireDefaultValue},
    {"plpgsql.check_asserts", "on", ApplyBoolean},
    {"plpgsql.extra_errors", "none", RequireDefaultValue},
    {"plpgsql.extra_warnings", "none", RequireDefaultValue},
    {"plpgsql.print_strict_params", "off", ApplyBoolean},
    {"plpgsql.variable_conflict", "error", RequireDefaultValue},
    {"quote_all_identifiers", "off", RequireDefaultValue},
    {"search_path", "\"$user\", public", ApplySearchPath},
    {"server_encoding", "UTF8", nullptr, kReported},
    {"server_version", "15.1 (TallyDB " TALLYDB_VERSION ")", nullptr, kReported},
    {"server_version_num", "150001"},
    {"session_replication_role", "origin", RequireDefaultValue},
    {"standard_conforming_strings", "on", RequireDefaultValue, kReported},
    {"statement_timeout", "0", ApplyTimeout<&SettingValues::statement_timeout>},
    {"TimeZone", "UTC", ApplyTimeZone, kReported},
    {"transaction_timeout", "0", RequireDefaultValue},
    {"transform_null_equals", "off", RequireDefaultValue},
    {"wal_level", "logical"},
    {"data_directory_mode", "0700"},  // pg_recvlogical reads it.
    // Drivers and pg_dump scripts set these. They have no effect; docs/sql-sessions.md says why.
    {"check_function_bodies", "on", ApplyBoolean},
    {"cpu_tuple_cost", "0.01", AcceptCost},
    {"cursor_tuple_fraction", "0.1", AcceptAnyValue},
    {"deadlock_timeout", "1s", AcceptAnyValue},
    {"default_statistics_target", "100", AcceptAnyValue},
    {"default_table_access_method", "heap", RequireDefaultValue},
    {"default_tablespace", "",
     [](SettingAssignment& set) {
       return RequireValue(set, "", {"", "pg_default"});
     }},
    {"default_transaction_deferrable", "off", ApplyBoolean},
    {"effective_cache_size", "4GB", AcceptAnyValue},
    {"enable_bitmapscan", "on", ApplyBoolean},
    {"enable_hashagg", "on", ApplyBoolean},
    {"enable_hashjoin", "on", ApplyBoolean},
    {"enable_indexonlyscan", "on", ApplyBoolean},
    {"enable_indexscan", "on", ApplyBoolean},
    {"enable_material", "on", ApplyBoolean},
    {"enable_mergejoin", "on", ApplyBoolean},
    {"enable_nestloop", "on", ApplyBoolean},
    {"enable_seqscan", "on", ApplyBoolean},
    {"enable_sort", "on", ApplyBoolean},
    {"escape_string_warning", "on", ApplyBoolean},
    {"jit", "off", ApplyBoolean},
    {"maintenance_work_mem", "64MB", AcceptAnyValue},
    {"max_parallel_maintenance_workers", "0", AcceptAnyValue},
    {"max_parallel_workers_per_gather", "0", AcceptAnyValue},
    {"plan_cache_mode", "auto", AcceptAnyValue},
    {"random_page_cost", "4", AcceptCost},
    {"synchronize_seqscans", "on", ApplyBoolean},
    {"row_security", "on", ApplyRowSecuritySetting},
    {"seq_page_cost", "1", AcceptCost},
    {"synchronous_commit", "on", AcceptAnyValue},
    {"temp_buffers", "8MB", AcceptAnyValue},
    {"transaction_deferrable", "off", ApplyBoolean},
    {"work_mem", "4MB", AcceptAnyValue},
    {"xmloption", "content", AcceptAnyValue},
};

const SettingDefinition* FindDefinition(std::string_view name) {
  const auto* definition = std::ranges::find_if(kDefinitions, [&](const auto& candidate) {
    return std::ranges::equal(candidate.name, name, {}, absl::ascii_tolower, absl::ascii_tolower);
  });
  return definition == std::end(kDefinitions) ? nullptr : definition;
}

constexpr std::string_view kNodeDefaultNames[] = {
    "lock_timeout", "statement_timeout", "idle_in_transaction_session_timeout",
    "idle_session_timeout", "log_min_duration_statement"};

uint8_t GetNodeDefaultMask(std::string_view name) {
  const auto* entry = std::ranges::find(kNodeDefaultNames, ConvertToLowercase(name));
  return entry == std::end(kNodeDefaultNames) ? 0 : 1 << (entry - kNodeDefaultNames);
}

constexpr std::string_view kIsolationLevelNames[] = {"read committed", "repeatable read",
                                                     "serializable"};

}  // namespace

SettingValues SettingValues::MakeDefaults() {
  SettingValues values;
  for (const SettingDefinition& definition : kDefinitions) {
    if (definition.apply == nullptr) continue;
    const Status status = values.Set(definition.name, definition.default_text);
    CHECK(status.IsOk(), "invalid default of {}: {}", definition.name, status.ToString());
  }
  return values;
}

Status SettingValues::Set(std::string_view name, std::string_view text) {
  if (name.size() + text.size() > kMaximumSettingSizeBytes ||
      texts.size() >= kMaximumChangedSettingCount) {
    return MakeSettingLimitError();
  }
  SettingAssignment assignment{name, std::string(text), *this};
  const SettingDefinition* definition = FindDefinition(name);
  // A startup message or a file can have any bytes, and current_setting returns them as text.
  RETURN_IF_ERROR(ValidateUtf8(name));
  if (definition == nullptr || definition->apply != ApplyApplicationName)
    RETURN_IF_ERROR(ValidateUtf8(text));
  if (definition == nullptr) {
    if (!IsCustomSetting(name)) return MakeUnknownSettingError(name);
    RETURN_IF_ERROR(CheckCustomSettingName(name));
  } else if (definition->apply == nullptr) {
    return MakeError(StatusCode::kCantChangeRuntimeParameter, "parameter \"{}\" cannot be changed",
                     name);
  } else {
    RETURN_IF_ERROR(definition->apply(assignment));
    overridden_default_mask |= GetNodeDefaultMask(name);
  }
  if (definition != nullptr && assignment.text == definition->default_text) {
    texts.erase(ConvertToLowercase(name));
  } else {
    texts[ConvertToLowercase(name)] = std::move(assignment.text);
  }
  return MakeOkStatus();
}

Result<std::string> SettingValues::Get(std::string_view name) const {
  if (const auto entry = texts.find(ConvertToLowercase(name)); entry != texts.end())
    return entry->second;
  const SettingDefinition* definition = FindDefinition(name);
  if (definition == nullptr) return MakeUnknownSettingError(name);
  return std::string(definition->default_text);
}

void SettingValues::VisitSettings(
    absl::FunctionRef<void(std::string_view, std::string_view, bool)> visit) const {
  for (const SettingDefinition& definition : kDefinitions) {
    const auto entry = texts.find(ConvertToLowercase(definition.name));
    visit(definition.name, entry == texts.end() ? definition.default_text : entry->second,
          definition.is_reported);
  }
}

bool IsCustomSetting(std::string_view name) { return name.find('.') != std::string_view::npos; }

std::string GetCanonicalSettingName(std::string_view name) {
  const SettingDefinition* definition = FindDefinition(name);
  return definition != nullptr ? std::string(definition->name) : ConvertToLowercase(name);
}

Status CheckCanChangeSetting(std::string_view name, bool is_superuser) {
  if (is_superuser || ConvertToLowercase(name) != "log_min_duration_statement")
    return MakeOkStatus();
  return MakeError(StatusCode::kInsufficientPrivilege, "permission denied to set parameter \"{}\"",
                   name);
}

Result<bool> ParseBooleanSetting(std::string_view name, std::string_view text) {
  EvaluationContext context;
  Value value;
  if (ParseText(context, {TypeId::kBool}, text, value).IsOk()) return value.GetBool();
  return MakeError(StatusCode::kInvalidParameterValue, "parameter \"{}\" requires a Boolean value",
                   name);
}

Result<IsolationLevel> ParseIsolationLevel(std::string_view name, std::string_view text) {
  const std::string level_name = ConvertToLowercase(text);
  if (level_name == "read uncommitted") return IsolationLevel::kReadCommitted;
  const auto* entry = std::ranges::find(kIsolationLevelNames, level_name);
  if (entry == std::end(kIsolationLevelNames)) return MakeInvalidValueError(name, text);
  return static_cast<IsolationLevel>(entry - kIsolationLevelNames);
}

std::string_view FormatIsolationLevel(IsolationLevel level) {
  return kIsolationLevelNames[static_cast<size_t>(level)];
}

void SessionSettings::SetRole(Oid role_id, bool is_local) {
  RestoreState({CopyWithRole(state_.current, role_id),
                is_local ? state_.after_commit : CopyWithRole(state_.after_commit, role_id)});
}

void SessionSettings::ResetAll() {
  RestoreState({CopyWithRole(initial_, state_.current->role_id),
                CopyWithRole(initial_, state_.after_commit->role_id)});
}

Status SessionSettings::Set(std::string_view name, std::optional<std::string_view> text,
                            bool is_local) {
  const int reset_mask = text ? 0 : GetNodeDefaultMask(name) & ~initial_->overridden_default_mask;
  std::string initial_text;
  if (!text) {
    Result<std::string> initial = initial_->Get(name);
    if (initial.IsOk()) initial_text = *std::move(initial);
    text = initial_text;
  }
  const auto make_changed_copy = [&](const ValuesPointer& values) -> Result<ValuesPointer> {
    auto copy = std::make_shared<SettingValues>(*values);
    RETURN_IF_ERROR(copy->Set(name, *text));
    copy->overridden_default_mask &= ~reset_mask;
    return copy;
  };
  State state{state_.current, state_.after_commit};
  ASSIGN_OR_RETURN(state.current, make_changed_copy(state_.current));
  if (!is_local && state_.after_commit == state_.current) {
    state.after_commit = state.current;
  } else if (!is_local) {
    ASSIGN_OR_RETURN(state.after_commit, make_changed_copy(state_.after_commit));
  }
  if (IsCustomSetting(name)) {
    const auto entry = custom_names_.insert(ConvertToLowercase(name)).first;
    if (custom_names_.size() > kMaximumChangedSettingCount) {
      custom_names_.erase(entry);
      return MakeSettingLimitError();
    }
  }
  RestoreState(std::move(state));
  return MakeOkStatus();
}

Result<std::string> SessionSettings::GetText(std::string_view name) const {
  Result<std::string> text = state_.current->Get(name);
  if (!text.IsOk() && custom_names_.contains(ConvertToLowercase(name))) return "";
  return text;
}

void SessionSettings::ReplaceDefaults(const SettingValues& defaults) {
  for (ValuesPointer* values : {&initial_, &committed_}) {
    auto copy = std::make_shared<SettingValues>(**values);
    const uint8_t overridden_mask = copy->overridden_default_mask;
    for (const std::string_view name : kNodeDefaultNames) {
      if ((overridden_mask & GetNodeDefaultMask(name)) == 0)
        std::ignore = copy->Set(name, *defaults.Get(name));
    }
    copy->overridden_default_mask = overridden_mask;
    *values = std::move(copy);
  }
  RestoreState({committed_, committed_});
}

void SessionSettings::RestoreState(State state) {
  if (state.current == state_.current) state.version = state_.version;
  if (state.version == 0) state.version = ++last_version_;
  std::swap(state_, state);
  if (state_.current != state.current) on_change_();
}

void SessionSettings::EndTransaction(bool is_committed) {
  if (state_.current == committed_ && state_.after_commit == committed_) return;
  if (is_committed) committed_ = state_.after_commit;
  RestoreState({committed_, committed_});
}

}  // namespace tallydb::sql
