#include "server/node_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <sstream>
#include <variant>

#include "base/socket.h"
#include "server/toml_file.h"

namespace tallydb {
namespace {

constexpr int64_t kLargeLimit = 1'000'000'000;

struct IntegerField {
  int64_t NodeConfig::*member;
  int64_t minimum;
  int64_t maximum = kLargeLimit;
  bool allows_zero = false;
};
struct BooleanField {
  bool NodeConfig::*member;
};
struct TextField {
  std::string NodeConfig::*member;
  std::vector<std::string> choices;  // Empty allows any text.
};
struct AddressField {
  std::string NodeConfig::*member;
  bool allows_empty = false;
};
struct AddressListField {
  std::vector<std::string> NodeConfig::*member;
};

struct Setting {
  std::string_view name;
  std::variant<IntegerField, BooleanField, TextField, AddressField, AddressListField> field;
};

const std::vector<Setting>& GetSettings() {
// NOLINTNEXTLINE(bugprone-macro-parentheses)
#define SETTING(name, Field, ...)                   \
  Setting {                                         \
    #name, Field { &NodeConfig::name, __VA_ARGS__ } \
  }
  static const std::vector<Setting> settings = {
      SETTING(sql_address, AddressField),
      SETTING(peer_address, AddressField),
      SETTING(http_address, AddressField, /*allows_empty=*/true),
      SETTING(sql_listen_address, AddressField, /*allows_empty=*/true),
      SETTING(peer_listen_address, AddressField, /*allows_empty=*/true),
      SETTING(join_addresses, AddressListField),
      SETTING(is_voter, BooleanField),
      SETTING(preferred_primaries, AddressListField),
      SETTING(revoked_readers, TextField),
      SETTING(tls_mode, TextField, {"auto", "required", "optional", "off"}),
      SETTING(tls_certificate_file, TextField),
      SETTING(tls_key_file, TextField),
      SETTING(tls_groups, TextField),
      SETTING(authentication_timeout_seconds, IntegerField, 1, 600),
      SETTING(client_timeout_seconds, IntegerField, 1, 86'400),
      SETTING(max_connections, IntegerField, 1, 1'000'000),
      SETTING(max_pending_logins, IntegerField, 1, 1'000'000),
      SETTING(max_message_size_mb, IntegerField, 1, 1024),
      SETTING(memory_budget_mb, IntegerField, 32, kLargeLimit, /*allows_zero=*/true),
      SETTING(sql_thread_count, IntegerField, 0, 1024),
      SETTING(busy_poll_us, IntegerField, 0, 10'000),
      SETTING(lock_holder_priority_us, IntegerField, 0, 100'000),
      SETTING(early_lock_release, BooleanField),
      SETTING(disk_read_thread_count, IntegerField, 1, 4096),
      SETTING(apply_worker_count, IntegerField, 1, 256),
      SETTING(log_segment_size_mb, IntegerField, 1, 4096),
      SETTING(log_retention_seconds, IntegerField, 0),
      SETTING(log_archive_directory, TextField),
      SETTING(repository_key_file, TextField),
      SETTING(log_archive_interval_ms, IntegerField, 10),
      SETTING(log_retention_size_mb, IntegerField, 0),
      SETTING(minimum_free_space_mb, IntegerField, 0),
      SETTING(engine_sync_interval_ms, IntegerField, 1),
      SETTING(sync_engine_prepare, BooleanField),
      SETTING(election_timeout_ms, IntegerField, 50, 600'000),
      SETTING(read_lease, BooleanField),
      SETTING(disk_timeout_ms, IntegerField, 100),
      SETTING(max_primary_delay_ms, IntegerField, 1, 600'000),
      SETTING(max_apply_lag_ms, IntegerField, 10),
      SETTING(seed_rate_mb_per_second, IntegerField, 1),
      SETTING(scrub_rate_mb_per_second, IntegerField, 1),
      SETTING(scrub_interval_seconds, IntegerField, 1),
      SETTING(max_transaction_size_mb, IntegerField, 1, 65536),
      SETTING(max_prepared_transactions, IntegerField, 0),
      SETTING(outcome_retention_seconds, IntegerField, 1),
      SETTING(lock_timeout, TextField),
      SETTING(statement_timeout, TextField),
      SETTING(idle_in_transaction_session_timeout, TextField),
      SETTING(idle_session_timeout, TextField),
      SETTING(log_min_duration_statement, TextField),
      SETTING(audit_log, TextField, {"all", "changes", "off"}),
      SETTING(log_level, TextField, {"debug", "info", "warning", "error"}),
  };
#undef SETTING
  return settings;
}

template <typename... Arguments>
Status MakeConfigError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(StatusCode::kConfigFileError, format, std::forward<Arguments>(arguments)...);
}

template <typename Node>
std::string FormatToml(const Node& node) {
  std::ostringstream output;
  output << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return output.str();
}

// Each AssignField stores `text` in `config`, and returns the value as TOML.

Result<std::string> AssignField(const IntegerField& field, const std::string& text,
                                NodeConfig& config) {
  int64_t& value = config.*field.member;
  if (!absl::SimpleAtoi(text, &value) ||
      ((value < field.minimum || value > field.maximum) && !(value == 0 && field.allows_zero))) {
    return MakeConfigError("expected an integer from {} to {}", field.minimum, field.maximum);
  }
  return std::to_string(value);
}

Result<std::string> AssignField(const BooleanField& field, const std::string& text,
                                NodeConfig& config) {
  if (!absl::SimpleAtob(text, &(config.*field.member))) {
    return MakeConfigError("expected true or false");
  }
  return fmt::to_string(config.*field.member);
}

Result<std::string> AssignField(const TextField& field, const std::string& text,
                                NodeConfig& config) {
  std::string& value = config.*field.member;
  value = field.choices.empty() ? text : absl::AsciiStrToLower(text);
  if (!field.choices.empty() && std::ranges::count(field.choices, value) == 0) {
    return MakeConfigError("expected one of: {}", absl::StrJoin(field.choices, ", "));
  }
  return FormatToml(toml::value(value));
}

Result<std::string> AssignField(const AddressField& field, const std::string& text,
                                NodeConfig& config) {
  if (!(text.empty() && field.allows_empty) && !HostAndPort::Parse(text).IsOk()) {
    return MakeConfigError("expected HOST:PORT");
  }
  if (field.member == &NodeConfig::peer_address &&
      (text.starts_with("0.0.0.0:") || text.starts_with("[::]:"))) {
    return MakeConfigError(
        "other nodes cannot reach a wildcard; set peer_listen_address to it instead");
  }
  config.*field.member = text;
  return FormatToml(toml::value(text));
}

Result<std::string> AssignField(const AddressListField& field, const std::string& text,
                                NodeConfig& config) {
  std::vector<std::string>& addresses = config.*field.member;
  addresses = absl::StrSplit(text, absl::ByAnyChar(", "), absl::SkipEmpty());
  std::vector<std::string> elements;
  for (const std::string& address : addresses) {
    if (!HostAndPort::Parse(address).IsOk()) return MakeConfigError("expected a list of HOST:PORT");
    elements.push_back(FormatToml(toml::value(address)));
  }
  return fmt::format("[{}]", absl::StrJoin(elements, ", "));
}

Result<std::string> AssignSetting(std::string_view name, const std::string& text,
                                  NodeConfig& config) {
  if (name == "defer_contended_updates") {
    return MakeConfigError(
        "the setting {} was removed: delete it, and set row_locking = 'escrow' on the tables whose "
        "increments may share a lock",
        name);
  }
  const auto setting = std::ranges::find(GetSettings(), name, &Setting::name);
  if (setting == GetSettings().end()) return MakeConfigError("unknown setting \"{}\"", name);
  Result<std::string> toml_text = std::visit(
      [&](const auto& field) { return AssignField(field, text, config); }, setting->field);
  if (toml_text.IsOk()) return toml_text;
  return MakeConfigError("invalid value \"{}\" for {}: {}", text, name,
                         toml_text.GetStatus().GetMessage());
}

std::string ConvertToSettingText(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  const toml::array* array = node.as_array();
  if (array == nullptr) return FormatToml(node);
  std::vector<std::string> elements;
  for (const toml::node& element : *array) elements.push_back(ConvertToSettingText(element));
  return absl::StrJoin(elements, ",");
}

}  // namespace

Result<SettingTexts> ParseSettingTable(const toml::table& table) {
  SettingTexts settings;
  NodeConfig config;
  for (const auto& [key, node] : table) {
    const std::string& text = settings[std::string(key.str())] = ConvertToSettingText(node);
    const Status status = AssignSetting(key.str(), text, config).GetStatus();
    if (!status.IsOk()) return MakeTomlError(node, status.GetMessage());
  }
  return settings;
}

Result<SettingTexts> ParseSettingAssignments(const std::vector<std::string>& assignments) {
  SettingTexts settings;
  NodeConfig config;
  for (const std::string& assignment : assignments) {
    const size_t equals_index = assignment.find('=');
    if (equals_index == std::string::npos) {
      return MakeConfigError("invalid setting \"{}\": expected KEY=VALUE", assignment);
    }
    const std::string name = assignment.substr(0, equals_index);
    settings[name] = assignment.substr(equals_index + 1);
    RETURN_IF_ERROR(AssignSetting(name, settings[name], config).GetStatus());
  }
  return settings;
}

Result<NodeConfig> ParseNodeConfig(std::string_view text, const std::string& path) {
  ASSIGN_OR_RETURN(const toml::table table, ParseToml(text, path));
  ASSIGN_OR_RETURN(const SettingTexts settings, ParseSettingTable(table));
  NodeConfig config;
  for (const auto& [name, value] : settings) {
    RETURN_IF_ERROR(AssignSetting(name, value, config).GetStatus());
  }
  return config;
}

Result<std::string> UpdateConfigText(std::string_view text, const std::string& path,
                                     const SettingTexts& settings) {
  std::string result(text);
  NodeConfig config;
  for (const auto& [name, value] : settings) {
    ASSIGN_OR_RETURN(const toml::table table, ParseToml(result, path));
    ASSIGN_OR_RETURN(const std::string toml_text, AssignSetting(name, value, config));
    const std::string line = fmt::format("{} = {}", name, toml_text);
    const toml::node* old_value = table.get(name);
    if (old_value == nullptr) {
      if (!result.empty() && !result.ends_with('\n')) result.push_back('\n');
      result.append(line).push_back('\n');
    } else if (ConvertToSettingText(*old_value) != value) {
      std::vector<std::string> lines = absl::StrSplit(result, '\n');
      const auto first_line = lines.begin() + old_value->source().begin.line - 1;
      *first_line = line;
      lines.erase(first_line + 1, lines.begin() + old_value->source().end.line);
      result = absl::StrJoin(lines, "\n");
    }
  }
  return result;
}

std::vector<std::string> ListChangedSettings(const NodeConfig& left, const NodeConfig& right) {
  std::vector<std::string> names;
  for (const Setting& setting : GetSettings()) {
    const auto differs = [&](const auto& field) {
      return left.*field.member != right.*field.member;
    };
    if (std::visit(differs, setting.field)) names.emplace_back(setting.name);
  }
  return names;
}

std::vector<std::string_view> ListSettingNames() {
  std::vector<std::string_view> names;
  for (const Setting& setting : GetSettings()) names.push_back(setting.name);
  return names;
}

}  // namespace tallydb
