#pragma once

#include <toml++/toml.h>

#include <initializer_list>
#include <string>
#include <string_view>

#include "base/status.h"
#include "server/node_config.h"

namespace tallydb {

// A syntax error is kConfigFileError and names `path` and the line.
Result<toml::table> ParseToml(std::string_view text, const std::string& path);

// Returns kConfigFileError: "<path>:<line of `node`>: <message>".
Status MakeTomlError(const toml::node& node, std::string_view message);

// Fails if `table` has a key that is not in `allowed_keys`.
Status CheckTomlKeys(const toml::table& table,
                     std::initializer_list<std::string_view> allowed_keys);

// Both fail if `key` is missing or has another type.
Result<int> GetTomlInteger(const toml::table& table, std::string_view key, int minimum,
                           int maximum);
Result<std::string> GetTomlString(const toml::table& table, std::string_view key);

// Checks and converts the node settings in the optional subtable "settings".
Result<SettingTexts> GetTomlSettings(const toml::table& table);
// Checks and converts a table that has only node settings.
Result<SettingTexts> ParseSettingTable(const toml::table& table);

}  // namespace tallydb
