#include "server/component_options.h"

#include <algorithm>

#include "backup/encryption.h"
#include "base/file_system.h"

namespace tallydb {
namespace {

// The shares of memory_budget_mb.
constexpr int kEnginePercent = 55;
constexpr int kRowCachePercent = 25;
constexpr int kLogCachePercent = 8;
constexpr int kWorkMemoryPercent = 12;

// An eighth of the memory leaves room for a local group of four nodes and the page cache.
uint64_t GetMemoryBudget(const NodeConfig& config, const MachineResources& machine) {
  if (config.memory_budget_mb != 0) return ConvertMebibytes(config.memory_budget_mb);
  return std::max(machine.memory_size_bytes / 8, ConvertMebibytes(128));
}

// A compaction of level 0 needs free space for up to 16 memtables, here 3% of the volume. The upper
// limit bounds the replay after a crash; see journal/decisions/engine-layout.md.
size_t GetMaximumMemtableBytes(const std::string& data_directory) {
  const Result<DiskSpace> space = GetPosixFileSystem().GetDiskSpace(data_directory);
  return std::clamp<size_t>(space.IsOk() ? space->total_bytes / 512 : 0, kSmallMemtableBytes,
                            ConvertMebibytes(512));
}

// Without either setting, the budget follows the machine, and so must the sizes that it has to
// hold. A row has up to 20 copies until it is compacted. Its COPY line can have twice its size.
void ScaleSizeLimits(ComponentOptions& options) {
  const uint64_t budget_bytes = options.memory_budget_bytes;
  pgwire::WireOptions& wire = options.wire;
  if (budget_bytes / 20 >= wire.maximum_message_size_bytes) return;
  options.scaled_limits = {
      .maximum_row_size_bytes = budget_bytes / 20 >> 20 << 20,
      .large_value_memory_bytes = std::min(options.large_value_memory_bytes, budget_bytes / 2)};
  wire.maximum_message_size_bytes = std::min(wire.maximum_message_size_bytes, budget_bytes / 8);
  wire.input_memory_limit_bytes = std::max(2 * wire.maximum_message_size_bytes, budget_bytes / 8);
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
                           .transaction = MakeTransactionOptions(config),
                           .wire = pgwire::MakeWireOptions(config, machine.core_count,
                                                           machine.descriptor_limit, budget_bytes)};
  options.governor_budget_bytes = std::max(budget_bytes, ConvertMebibytes(128));
  // Below 1.5 times the minimum free space, a node cannot take over from a degraded primary.
  options.spill = {.maximum_file_count = machine.descriptor_limit / 16,
                   .reserved_space_bytes = options.commit.minimum_free_space_bytes / 2 * 3,
                   .guaranteed_size_bytes = options.commit.minimum_free_space_bytes / 4};
  // A parameter of the maximum message size must fit together with a copy.
  options.large_value_memory_bytes =
      std::max(3 * options.wire.maximum_message_size_bytes, budget_bytes / 8);
  if (config.memory_budget_mb == 0 && config.max_message_size_mb == 0) ScaleSizeLimits(options);
  options.database.maximum_catalog_size_bytes = options.governor_budget_bytes / 8;
  options.engine.memory_budget_bytes = budget_bytes / 100 * kEnginePercent;
  options.engine.machine_memory_bytes = machine.memory_size_bytes;
  // At most an eighth of a memtable.
  options.commit.maximum_ingestion_batch_bytes =
      std::min<uint64_t>(options.engine.memory_budget_bytes / 64, ConvertMebibytes(8));
  options.engine.maximum_memtable_bytes = GetMaximumMemtableBytes(data_directory);
  // An earlier sync would flush a memtable that is not full.
  options.commit.engine_sync_size_bytes = std::max<uint64_t>(options.commit.engine_sync_size_bytes,
                                                             options.engine.GetMemtableSizeBytes());
  options.engine.background_thread_count =
      std::clamp(static_cast<int>(machine.core_count / 2), 2, 16);
  if (!config.log_archive_directory.empty()) options.commit.initial_purge_limit = LogIndex{};
  options.commit.data_directory = data_directory;
  options.commit.log_cache_size_bytes =
      std::min(budget_bytes / 100 * kLogCachePercent, ConvertMebibytes(128));
  options.transaction.temporary_directory = data_directory;
  options.transaction.row_cache_size_bytes = budget_bytes / 100 * kRowCachePercent;
  // The loader starts while a new primary needs its cores for the backlog of the failover.
  options.transaction.row_cache_load_share =
      std::min(static_cast<double>(machine.core_count) / 32, 1.0);
  options.transaction.work_memory_size_bytes = budget_bytes / 100 * kWorkMemoryPercent;
  options.transaction.prepare_memory_size_bytes = options.governor_budget_bytes / 2;
  options.database.default_settings = sql::ListDefaultSettings(config);
  options.database.access_audit = {config.audit_role, config.audit_superusers};
  if (options.database.access_audit.IsEnabled() && config.audit_log != "all") {
    return MakeError(StatusCode::kConfigFileError,
                     "audit_role and audit_superusers need audit_log = \"all\"");
  }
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
