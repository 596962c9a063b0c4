#pragma once

// Derives the options of each component from the settings and the machine's resources.

#include <cstddef>
#include <cstdint>
#include <string>

#include "commit/commit_options.h"
#include "engine/rocksdb_engine.h"
#include "pgwire/wire_options.h"
#include "server/node_config.h"
#include "sql/session/database.h"
#include "transaction/transaction_manager.h"

namespace tallydb {

// What this process can use, after its CPU affinity and its control group's limits.
struct MachineResources {
  size_t core_count = 1;
  uint64_t memory_size_bytes = 0;
  uint64_t descriptor_limit = 1024;
};

// Also raises the process's descriptor limit.
MachineResources DetectMachineResources();

struct ComponentOptions {
  uint64_t memory_budget_bytes = 0;
  uint64_t large_value_memory_bytes = 0;
  RocksDbOptions engine;
  CommitOptions commit;
  TransactionManagerOptions transaction;
  sql::DatabaseOptions database;
  pgwire::WireOptions wire;  // Without a TLS context.
};

ComponentOptions MakeComponentOptions(const NodeConfig& config, const std::string& data_directory,
                                      const MachineResources& machine);

}  // namespace tallydb
