#pragma once

#include "backup/log_archiver.h"
#include "base/memory_governor.h"
#include "commit/commit_node.h"
#include "pgwire/wire_server.h"
#include "server/config_reloader.h"
#include "server/node_config.h"
#include "server/read_index.h"
#include "server/upgrade_service.h"
#include "sql/session/database.h"
#include "transaction/transaction_manager.h"

namespace tallydb {

// The layers of a running node, for administration and monitoring.
struct NodeComponents {
  const NodeConfig& config;  // As at the start.
  CommitNode& commit_node;
  TransactionManager& transaction_manager;
  sql::Database& database;
  const pgwire::WireServer& wire_server;
  const std::optional<backup::LogArchiver>& log_archiver;
  const ReadIndexService& read_index_service;
  const std::string& group_id;
  const MemoryGovernor& memory_governor;
  ConfigReloader& config_reloader;
  const UpgradeService& upgrade_service;
  const std::string& data_directory;
};

}  // namespace tallydb
