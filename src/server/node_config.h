#pragma once

// The settings of tallydb.toml. docs/configuration.md describes each one.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"
#include "base/tls_context.h"

namespace tallydb {

struct NodeConfig {
  std::string sql_address = "127.0.0.1:15432";
  std::string peer_address = "127.0.0.1:15442";
  std::string http_address = "127.0.0.1:15452";
  std::string sql_listen_address;
  std::string peer_listen_address;
  std::vector<std::string> join_addresses;
  bool is_voter = true;
  std::vector<std::string> preferred_primaries;
  std::string revoked_readers;

  std::string tls_mode = "auto";
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string tls_groups{kDefaultTlsGroups};
  int64_t authentication_timeout_seconds = 30;
  int64_t client_timeout_seconds = 60;
  int64_t max_connections = 12000;
  int64_t max_pending_logins = 12000;
  int64_t max_message_size_mb = 128;

  // Zero selects a value from the machine's memory or core count.
  int64_t memory_budget_mb = 0;
  int64_t sql_thread_count = 0;
  int64_t busy_poll_us = 100;
  int64_t lock_holder_priority_us = 500;
  bool early_lock_release = true;
  int64_t disk_read_thread_count = 64;
  int64_t apply_worker_count = 16;

  int64_t log_segment_size_mb = 64;
  int64_t log_retention_seconds = -1;  // Not set: 300, and longer for an absent member.
  int64_t log_retention_size_mb = 0;
  std::string log_archive_directory;
  std::string repository_key_file;
  int64_t log_archive_interval_ms = 1000;
  int64_t minimum_free_space_mb = 256;
  int64_t engine_sync_interval_ms = 30'000;
  bool sync_engine_prepare = false;

  int64_t election_timeout_ms = 1000;
  bool read_lease = false;
  int64_t disk_timeout_ms = 5000;
  int64_t max_primary_delay_ms = 50;
  int64_t max_apply_lag_ms = 500;
  int64_t seed_rate_mb_per_second = 200;
  int64_t scrub_rate_mb_per_second = 8;
  int64_t scrub_interval_seconds = 86400;

  int64_t max_transaction_size_mb = 2048;
  int64_t max_prepared_transactions = 100'000;
  int64_t outcome_retention_seconds = 7 * 24 * 3600;
  // Defaults of the SQL settings with these names; empty keeps the built-in default.
  std::string lock_timeout;
  std::string statement_timeout;
  std::string idle_in_transaction_session_timeout;
  std::string idle_session_timeout;
  std::string log_min_duration_statement;

  std::string log_level = "info";
  std::string audit_log = "all";

  std::string GetRepositoryKeyPath(const std::string& data_directory) const {
    return repository_key_file.empty() ? "" : JoinPath(data_directory, repository_key_file);
  }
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

std::vector<std::string> ListChangedSettings(const NodeConfig& left, const NodeConfig& right);
std::vector<std::string_view> ListSettingNames();

}  // namespace tallydb
