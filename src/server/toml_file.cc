#include "server/toml_file.h"

#include <algorithm>

namespace tallydb {

Result<toml::table> ParseToml(std::string_view text, const std::string& path) {
  try {
    return toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kConfigFileError, "{}:{}: {}", path, error.source().begin.line,
                     error.description());
  }
}

Status MakeTomlError(const toml::node& node, std::string_view message) {
  const toml::source_region& source = node.source();
  return MakeError(StatusCode::kConfigFileError, "{}:{}: {}", source.path ? *source.path : "",
                   source.begin.line, message);
}

Status CheckTomlKeys(const toml::table& table,
                     std::initializer_list<std::string_view> allowed_keys) {
  for (const auto& [key, node] : table) {
    if (std::ranges::count(allowed_keys, key.str()) > 0) continue;
    return MakeTomlError(node, fmt::format("unknown key \"{}\": expected one of: {}", key.str(),
                                           fmt::join(allowed_keys, ", ")));
  }
  return MakeOkStatus();
}

Result<int> GetTomlInteger(const toml::table& table, std::string_view key, int minimum,
                           int maximum) {
  const std::optional<int64_t> value = table[key].value_exact<int64_t>();
  if (value && *value >= minimum && *value <= maximum) return static_cast<int>(*value);
  return MakeTomlError(table.contains(key) ? *table.get(key) : table,
                       fmt::format("{} must be an integer from {} to {}", key, minimum, maximum));
}

Result<std::string> GetTomlString(const toml::table& table, std::string_view key) {
  const std::optional<std::string> value = table[key].value_exact<std::string>();
  if (value && !value->empty()) return *value;
  return MakeTomlError(table.contains(key) ? *table.get(key) : table,
                       fmt::format("{} must be a non-empty string", key));
}

Result<SettingTexts> GetTomlSettings(const toml::table& table) {
  const toml::node* settings = table.get("settings");
  if (settings == nullptr) return SettingTexts();
  if (!settings->is_table()) return MakeTomlError(*settings, "settings must be a table");
  return ParseSettingTable(*settings->as_table());
}

}  // namespace tallydb
