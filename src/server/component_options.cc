#include "server/component_options.h"

#include <algorithm>

#include "backup/encryption.h"

namespace tallydb {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

// The shares of memory_budget_mb.
constexpr int kEnginePercent = 55;
constexpr int kRowCachePercent = 25;
constexpr int kLogCachePercent = 8;
constexpr int kWorkMemoryPercent = 12;

constexpr uint64_t ConvertMebibytes(int64_t size_mb) {
  return static_cast<uint64_t>(size_mb) << 20;
}

// An eighth of the memory leaves room for a local group of four nodes and the page cache.
uint64_t GetMemoryBudget(const NodeConfig& config, const MachineResources& machine) {
  if (config.memory_budget_mb != 0) return ConvertMebibytes(config.memory_budget_mb);
  return std::max(machine.memory_size_bytes / 8, ConvertMebibytes(128));
}

CommitOptions MakeCommitOptions(const NodeConfig& config) {
  CommitOptions options;
  options.peer_address = config.peer_address;
  options.sql_address = config.sql_address;
  options.member_role = config.is_voter ? MemberRole::kVoter : MemberRole::kNonVoter;
  options.join_addresses = config.join_addresses;
  options.log_segment_size_bytes = ConvertMebibytes(config.log_segment_size_mb);
  options.retains_log_for_absent_members = config.log_retention_seconds < 0;
  if (config.log_retention_seconds >= 0)
    options.log_retention = seconds(config.log_retention_seconds);
  options.log_retention_size_bytes = ConvertMebibytes(config.log_retention_size_mb);
  if (!config.log_archive_directory.empty()) options.initial_purge_limit = LogIndex{};
  options.apply_worker_count = config.apply_worker_count;
  options.sync_engine_prepare = config.sync_engine_prepare;
  options.engine_sync_interval = milliseconds(config.engine_sync_interval_ms);
  options.read_lease = config.read_lease;
  options.election_timeout = milliseconds(config.election_timeout_ms);
  options.disk_timeout = milliseconds(config.disk_timeout_ms);
  options.maximum_primary_delay = milliseconds(config.max_primary_delay_ms);
  options.maximum_apply_lag = milliseconds(config.max_apply_lag_ms);
  options.minimum_free_space_bytes = ConvertMebibytes(config.minimum_free_space_mb);
  options.seed_bytes_per_second = ConvertMebibytes(config.seed_rate_mb_per_second);
  options.scrub_bytes_per_second = ConvertMebibytes(config.scrub_rate_mb_per_second);
  options.scrub_interval = std::chrono::seconds(config.scrub_interval_seconds);
  // The transaction layer enforces the setting; the encoded write set is somewhat larger.
  return options;
}

// Under a low limit, the event loops and the peer connections alone would take a quarter.
uint64_t GetReservedDescriptorCount(uint64_t descriptor_limit, uint64_t event_loop_count) {
  constexpr uint64_t kFixedDescriptorCount = 32;
  constexpr uint64_t kDescriptorCountPerLoop = 4;
  return std::clamp(
      descriptor_limit / 8 + kFixedDescriptorCount + kDescriptorCountPerLoop * event_loop_count,
      descriptor_limit / 4, descriptor_limit / 4 * 3);
}

pgwire::WireOptions MakeWireOptions(const NodeConfig& config, const MachineResources& machine,
                                    uint64_t memory_budget_bytes) {
  pgwire::WireOptions options;
  options.event_loop_count =
      config.sql_thread_count != 0 ? config.sql_thread_count : (machine.core_count + 1) / 2;
  options.busy_poll_duration = microseconds(config.busy_poll_us);
  options.lock_holder_priority_duration = microseconds(config.lock_holder_priority_us);
  options.maximum_session_count = config.max_connections;
  options.maximum_pending_login_count = config.max_pending_logins;
  options.maximum_socket_count =
      machine.descriptor_limit -
      GetReservedDescriptorCount(machine.descriptor_limit, options.event_loop_count);
  options.maximum_message_size_bytes = ConvertMebibytes(config.max_message_size_mb);
  options.input_memory_limit_bytes =
      std::max(2 * options.maximum_message_size_bytes, memory_budget_bytes / 8);
  options.authentication_timeout = seconds(config.authentication_timeout_seconds);
  options.client_timeout = seconds(config.client_timeout_seconds);
  options.tls_requirement = config.tls_mode == "required" ? pgwire::TlsRequirement::kAlways
                            : config.tls_mode == "auto"   ? pgwire::TlsRequirement::kOffLoopback
                                                          : pgwire::TlsRequirement::kNever;
  return options;
}

sql::SettingList ListDefaultSqlSettings(const NodeConfig& config) {
  sql::SettingList settings = {
      {"lock_timeout", config.lock_timeout},
      {"statement_timeout", config.statement_timeout},
      {"idle_in_transaction_session_timeout", config.idle_in_transaction_session_timeout},
      {"idle_session_timeout", config.idle_session_timeout},
      {"log_min_duration_statement", config.log_min_duration_statement}};
  std::erase_if(settings, [](const auto& setting) { return setting.second.empty(); });
  return settings;
}

}  // namespace

Result<ComponentOptions> MakeComponentOptions(const NodeConfig& config,
                                              const std::string& data_directory,
                                              const MachineResources& machine) {
  if (ConvertMebibytes(config.memory_budget_mb) > machine.memory_size_bytes) {
    return MakeError(StatusCode::kConfigFileError,
                     "memory_budget_mb={} exceeds the {} MiB of this machine or control group",
                     config.memory_budget_mb, machine.memory_size_bytes >> 20);
  }
  const uint64_t budget_bytes = GetMemoryBudget(config, machine);
  ComponentOptions options{.memory_budget_bytes = budget_bytes,
                           .commit = MakeCommitOptions(config),
                           .wire = MakeWireOptions(config, machine, budget_bytes)};
  options.governor_budget_bytes = std::max(budget_bytes, ConvertMebibytes(128));
  // Below 1.5 times the minimum free space, a node cannot take over from a degraded primary.
  options.spill = {.maximum_file_count = machine.descriptor_limit / 16,
                   .reserved_space_bytes = options.commit.minimum_free_space_bytes / 2 * 3,
                   .guaranteed_size_bytes = options.commit.minimum_free_space_bytes / 4};
  // A parameter of the maximum message size must fit together with a copy.
  options.large_value_memory_bytes =
      std::max(3 * options.wire.maximum_message_size_bytes, budget_bytes / 8);
  options.database.maximum_catalog_size_bytes = options.governor_budget_bytes / 8;
  options.engine.memory_budget_bytes = budget_bytes / 100 * kEnginePercent;
  options.engine.machine_memory_bytes = machine.memory_size_bytes;
  // An eighth of a memtable.
  options.commit.maximum_ingestion_batch_bytes =
      std::min<uint64_t>(options.engine.memory_budget_bytes / 64, ConvertMebibytes(8));
  options.engine.background_thread_count =
      std::clamp(static_cast<int>(machine.core_count / 2), 2, 16);
  options.commit.data_directory = data_directory;
  options.commit.log_cache_size_bytes =
      std::min(budget_bytes / 100 * kLogCachePercent, ConvertMebibytes(128));
  options.transaction.temporary_directory = data_directory;
  options.transaction.row_cache_size_bytes = budget_bytes / 100 * kRowCachePercent;
  options.transaction.work_memory_size_bytes = budget_bytes / 100 * kWorkMemoryPercent;
  options.transaction.maximum_transaction_size_bytes =
      ConvertMebibytes(config.max_transaction_size_mb);
  options.transaction.maximum_prepared_transaction_count = config.max_prepared_transactions;
  options.transaction.prepare_memory_size_bytes = options.governor_budget_bytes / 2;
  options.transaction.releases_locks_early = config.early_lock_release;
  options.transaction.outcome_retention = seconds(config.outcome_retention_seconds);
  options.database.default_settings = ListDefaultSqlSettings(config);
  return options;
}

Status ValidateChangedArchiveKey(const NodeConfig& old_config, const NodeConfig& config,
                                 const std::string& data_directory) {
  if (config.log_archive_directory.empty() ||
      (!old_config.log_archive_directory.empty() &&
       old_config.repository_key_file == config.repository_key_file))
    return MakeOkStatus();
  return backup::RepositoryKey::Load(config.GetRepositoryKeyPath(data_directory)).GetStatus();
}

}  // namespace tallydb
