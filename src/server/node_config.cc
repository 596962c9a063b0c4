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

// The fields of the result point into `settings`.
SettingDeclarations DeclareNodeSettings(NodeConfig& settings) {
  SettingDeclarations declarations = {
      SETTING(http_address, AddressField, /*allows_empty=*/true),
      SETTING(sql_listen_address, AddressField, /*allows_empty=*/true),
      SETTING(peer_listen_address, AddressField, /*allows_empty=*/true),
      RELOADABLE_SETTING(preferred_primaries, AddressListField),
      RELOADABLE_SETTING(revoked_readers, TextField),
      SETTING(memory_budget_mb, IntegerField, 32, kLargestSettingValue, /*allows_zero=*/true),
      SETTING(disk_read_thread_count, IntegerField, 1, 4096),
      RELOADABLE_SETTING(audit_log, TextField, {"all", "changes", "off"}),
      RELOADABLE_SETTING(log_level, TextField, {"debug", "info", "warning", "error"}),
  };
  for (const SettingDeclarations& part :
       {DeclareSettings(static_cast<CommitSettings&>(settings)),
        DeclareSettings(static_cast<TransactionSettings&>(settings)),
        backup::DeclareSettings(settings), sql::DeclareSettings(settings),
        pgwire::DeclareSettings(settings)}) {
    declarations.insert(declarations.end(), part.begin(), part.end());
  }
  return declarations;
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

// Each AssignField stores `text` in `field.value`, and returns the value as TOML.

Result<std::string> AssignField(const IntegerField& field, const std::string& text) {
  int64_t& value = *field.value;
  if (!absl::SimpleAtoi(text, &value) ||
      ((value < field.minimum || value > field.maximum) && !(value == 0 && field.allows_zero))) {
    return MakeConfigError("expected an integer from {} to {}", field.minimum, field.maximum);
  }
  return std::to_string(value);
}

Result<std::string> AssignField(const BooleanField& field, const std::string& text) {
  if (!absl::SimpleAtob(text, field.value)) {
    return MakeConfigError("expected true or false");
  }
  return fmt::to_string(*field.value);
}

Result<std::string> AssignField(const TextField& field, const std::string& text) {
  std::string& value = *field.value;
  value = field.choices.empty() ? text : absl::AsciiStrToLower(text);
  if (!field.choices.empty() && std::ranges::count(field.choices, value) == 0) {
    return MakeConfigError("expected one of: {}", absl::StrJoin(field.choices, ", "));
  }
  if (field.check_value != nullptr) RETURN_IF_ERROR(field.check_value(value));
  return FormatToml(toml::value(value));
}

Result<std::string> AssignField(const AddressField& field, const std::string& text) {
  if (!(text.empty() && field.allows_empty) && !HostAndPort::Parse(text).IsOk()) {
    return MakeConfigError("expected HOST:PORT");
  }
  if (!field.wildcard_error.empty() &&
      (text.starts_with("0.0.0.0:") || text.starts_with("[::]:"))) {
    return MakeConfigError("{}", field.wildcard_error);
  }
  *field.value = text;
  return FormatToml(toml::value(text));
}

Result<std::string> AssignField(const AddressListField& field, const std::string& text) {
  std::vector<std::string>& addresses = *field.value;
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
  const SettingDeclarations declarations = DeclareNodeSettings(config);
  const auto setting = std::ranges::find(declarations, name, &SettingDeclaration::name);
  if (setting == declarations.end()) return MakeConfigError("unknown setting \"{}\"", name);
  Result<std::string> toml_text =
      std::visit([&](const auto& field) { return AssignField(field, text); }, setting->field);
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

std::vector<std::string> ListChangedSettings(NodeConfig left, NodeConfig right) {
  std::vector<std::string> names;
  const SettingDeclarations right_settings = DeclareNodeSettings(right);
  auto right_setting = right_settings.begin();
  for (const SettingDeclaration& setting : DeclareNodeSettings(left)) {
    const auto differs = [&]<typename Field>(const Field& field) {
      return *field.value != *std::get<Field>(right_setting->field).value;
    };
    if (std::visit(differs, setting.field)) names.emplace_back(setting.name);
    ++right_setting;
  }
  return names;
}

std::vector<std::string_view> ListSettingNames() {
  std::vector<std::string_view> names;
  for (NodeConfig config; const SettingDeclaration& setting : DeclareNodeSettings(config))
    names.push_back(setting.name);
  return names;
}

bool IsReloadableSetting(std::string_view name) {
  NodeConfig config;
  return std::ranges::any_of(DeclareNodeSettings(config), [&](const SettingDeclaration& setting) {
    return setting.name == name && setting.is_reloadable;
  });
}

}  // namespace tallydb
