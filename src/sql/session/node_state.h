#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/sequence_allocator.h"
#include "sql/publication/replication_slots.h"
#include "sql/session/database.h"
#include "sql/session/notification_hub.h"
#include "sql/session/settings.h"
#include "sql/session/statement_statistics.h"
#include "transaction/transaction_manager.h"

namespace tallydb::sql {

class SessionContext;

// What the sessions of one node share. Thread-safe.
struct NodeState {
  // Fails with kCannotConnectNow before Database::Bootstrap, and while the node recovers.
  Result<std::shared_ptr<const Catalog>> ReadLatestCatalog();

  TransactionManager& transaction_manager;
  const DatabaseOptions options;
  std::atomic<std::shared_ptr<const SettingValues>> default_settings;
  std::atomic<std::shared_ptr<const AccessAuditOptions>> access_audit =
      std::make_shared<const AccessAuditOptions>(options.access_audit);
  std::atomic<uint64_t> default_settings_version = 0;  // Increases after a replacement of either.
  std::atomic<size_t> maximum_session_count = options.maximum_session_count;
  StatementStatistics statement_statistics;
  std::atomic<uint64_t> definition_count = 0;
  std::atomic<bool> is_group_conversion_blocked = false;  // See Database::PrepareGroupConversion.

  CatalogCache catalog_cache;
  SequenceAllocator sequence_allocator;
  ReplicationSlots replication_slots{transaction_manager, options.group_access};

  NotificationHub notification_hub{transaction_manager.GetWorkMemoryBudget().GetLimitBytes() / 2};

  std::mutex sessions_mutex;
  absl::btree_map<int32_t, SessionContext*> sessions;  // By process id.
  // With sessions_mutex. A reset subtracts the totals of the open sessions from the first.
  SystemState::SessionTotals closed_session_totals;
  WallTime statistics_reset_time = GetSystemWallTime();
  // With sessions_mutex: those that a session of this node uses or is dropping.
  std::set<ObjectId> temporary_schema_ids;
};

// Returns the settings with which a session of `role` starts if it has no client.
Result<SettingValues> MakeInitialSettings(const NodeState& node, const Catalog& catalog,
                                          const Role& role);

}  // namespace tallydb::sql
