#pragma once

// Derives the options of each component from the settings and the machine's resources.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/spill_file.h"
#include "commit/commit_options.h"
#include "engine/rocksdb_engine.h"
#include "pgwire/wire_options.h"
#include "server/machine_resources.h"
#include "server/node_config.h"
#include "sql/session/database.h"
#include "transaction/transaction_manager.h"

namespace tallydb {

// They apply unless a transaction has read a wider row, which was stored under other limits.
struct ScaledSizeLimits {
  uint64_t maximum_row_size_bytes = 0;
  uint64_t large_value_memory_bytes = 0;
};

struct ComponentOptions {
  uint64_t memory_budget_bytes = 0;
  uint64_t large_value_memory_bytes = 0;
  std::optional<ScaledSizeLimits> scaled_limits;  // Set on a small machine with default settings.
  // Has a minimum, because a node needs memory that does not depend on its budget.
  uint64_t governor_budget_bytes = 0;
  SpillFile::Limits spill;
  RocksDbOptions engine;
  CommitOptions commit;
  TransactionManagerOptions transaction;
  sql::DatabaseOptions database;
  pgwire::WireOptions wire;  // Without a TLS context.
};

// Fails if the memory budget exceeds the memory of `machine`.
Result<ComponentOptions> MakeComponentOptions(const NodeConfig& config,
                                              const std::string& data_directory,
                                              const MachineResources& machine);

// Loads the key of the node's archive as a start does, unless `old_config` uses the same key file.
Status ValidateChangedArchiveKey(const NodeConfig& old_config, const NodeConfig& config,
                                 const std::string& data_directory);

}  // namespace tallydb
