#pragma once

// The settings of tallydb.toml. docs/configuration.md describes each one.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "backup/archive_settings.h"
#include "base/status.h"
#include "commit/commit_settings.h"
#include "pgwire/wire_settings.h"
#include "sql/session/database_settings.h"
#include "transaction/transaction_settings.h"

namespace tallydb {

// The settings of each component, and those of the server itself.
struct NodeConfig : CommitSettings,
                    backup::ArchiveSettings,
                    TransactionSettings,
                    sql::DatabaseSettings,
                    pgwire::WireSettings {
  std::string http_address = "127.0.0.1:15452";
  std::string sql_listen_address;
  std::string peer_listen_address;
  std::vector<std::string> preferred_primaries;
  std::string revoked_readers;

  int64_t memory_budget_mb = 0;  // Zero selects a value from the machine's memory.
  int64_t disk_read_thread_count = 64;

  std::string log_level = "info";
  std::string audit_log = "all";

  const std::string& GetSqlListenAddress() const {
    return sql_listen_address.empty() ? sql_address : sql_listen_address;
  }
  const std::string& GetPeerListenAddress() const {
    return peer_listen_address.empty() ? peer_address : peer_listen_address;
  }
};

// Setting name -> value, as on a command line: strings have no quotes, and a list has commas.
using SettingTexts = std::map<std::string, std::string>;

// Parses "KEY=VALUE" arguments and checks each key and value.
Result<SettingTexts> ParseSettingAssignments(const std::vector<std::string>& assignments);

// Parses the content of a configuration file. An error names `path`, the line and the key.
Result<NodeConfig> ParseNodeConfig(std::string_view text, const std::string& path);

// Returns `text` with `settings` assigned. Other lines, comments included, stay as they are.
Result<std::string> UpdateConfigText(std::string_view text, const std::string& path,
                                     const SettingTexts& settings);

std::vector<std::string> ListChangedSettings(NodeConfig left, NodeConfig right);
std::vector<std::string_view> ListSettingNames();
bool IsReloadableSetting(std::string_view name);

}  // namespace tallydb
