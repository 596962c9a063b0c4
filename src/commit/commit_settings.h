#pragma once

#include "base/setting_declaration.h"
#include "commit/commit_options.h"

namespace tallydb {

// docs/configuration.md describes each setting.
struct CommitSettings {
  std::string sql_address = "127.0.0.1:15432";
  std::string peer_address = "127.0.0.1:15442";
  std::vector<std::string> join_addresses;
  bool is_voter = true;
  bool is_log_only = false;
  std::string zone;
  bool accept_reduced_tolerance = false;

  int64_t log_segment_size_mb = 64;
  int64_t log_retention_seconds = -1;  // Not set: 300, and longer for an absent member.
  int64_t log_retention_size_mb = 0;
  int64_t minimum_free_space_mb = 256;
  int64_t apply_worker_count = 16;
  int64_t engine_sync_interval_ms = 30'000;
  bool sync_engine_prepare = false;

  int64_t election_timeout_ms = 1000;
  bool read_lease = false;
  int64_t disk_timeout_ms = 5000;
  int64_t max_primary_delay_ms = 50;
  int64_t max_apply_lag_ms = 500;
  int64_t seed_rate_mb_per_second = 500;
  int64_t scrub_rate_mb_per_second = 8;
  int64_t scrub_interval_seconds = 86400;
};

SettingDeclarations DeclareSettings(CommitSettings& settings);
// The caller adds the data directory and the memory limits.
CommitOptions MakeCommitOptions(const CommitSettings& settings);

}  // namespace tallydb
