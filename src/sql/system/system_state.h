#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/client_transport.h"
#include "base/clock.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/wait_event.h"
#include "engine/keyspace.h"
#include "sql/types/type.h"
#include "transaction/types.h"

namespace tallydb {
class StatementScope;
}

namespace tallydb::sql {

class ReplicationSlots;

// The state of the node that the monitoring views show. Any call can suspend the calling fiber.
class SystemState {
 public:
  struct PreparedTransaction {
    std::string gid;
    std::string owner;
    WallTime prepare_time;
  };

  struct GidOutcome {
    std::string gid;
    bool is_committed = false;
    WallTime decision_time;
  };

  struct Connection {
    int32_t process_id = 0;
    uint32_t role_id = 0;
    std::string user_name;
    std::string application_name;
    std::shared_ptr<const ClientTransport> transport;  // Null without the privilege.
    std::string state;  // "active", "idle", "idle in transaction" or "... (aborted)".
    std::string query;
    std::optional<WallTime> connect_time;
    std::optional<WallTime> transaction_start_time;
    std::optional<WallTime> query_start_time;
    WaitEvent wait_event = WaitEvent::kNone;
    std::optional<WallTime> state_change_time;
    bool is_sender = false;  // It has run a command of the replication protocol.
  };

  struct SessionTotals {
    uint64_t session_count = 0;
    uint64_t commit_count = 0;
    uint64_t rollback_count = 0;
    uint64_t deadlock_count = 0;
  };

  struct DatabaseStatistics {
    SessionTotals totals;  // Since `reset_time`.
    WallTime reset_time;
    size_t open_session_count = 0;
  };

  struct LogState {
    bool is_receiving = false;  // From a primary.
    // On a replica: it has applied what the primary had committed at this time.
    std::optional<WallTime> replay_time;
    LogIndex archived_index{};
    std::optional<WallTime> last_archive_time;
    uint64_t archive_failure_count = 0;
    std::optional<WallTime> last_archive_failure_time;
  };

  struct ExecutionTotals {
    uint64_t call_count = 0;
    uint64_t row_count = 0;
    double total_ms = 0;
    double total_squared_ms = 0;
    double minimum_ms = std::numeric_limits<double>::infinity();
    double maximum_ms = 0;
  };

  struct StatementSummary {
    uint32_t role_id = 0;
    uint64_t query_id = 0;
    std::string text;
    ExecutionTotals totals;
  };

  // One pair of a waiting connection and a transaction that blocks it.
  struct LockWait {
    int32_t process_id = 0;
    std::string key;  // The locked key, with its keyspace prefix.
    std::optional<int32_t> blocking_process_id;
    std::optional<std::string> blocking_gid;
    Duration wait_duration{};
  };

  struct GroupMember {
    NodeId node_id{};
    std::string sql_address;
    bool is_primary = false;
    bool is_voter = false;
    Epoch epoch{};
    std::optional<LogIndex> durable_index;  // Missing where this node does not know it.
    std::optional<LogIndex> applied_index;
    // Only the primary knows these of its replicas.
    bool is_streaming = false;
    bool is_catching_up = false;
    Duration apply_lag{};
  };

  struct Setting {
    std::string name;
    std::string value;
    std::optional<std::string> default_value;  // Missing for a computed setting.
  };

  // A prepared statement or a cursor of the session.
  struct NamedStatement {
    std::string name;
    std::optional<std::string> text;  // Missing for the cursor of a routine.
    int64_t creation_timestamp = 0;
    std::vector<int64_t> parameter_type_oids;
    bool is_from_sql = false;
    bool is_holdable = false;
  };
  using NamedStatementVisitor = absl::FunctionRef<void(const NamedStatement&)>;

  virtual ~SystemState() = default;

  virtual StatementScope& GetStatement() = 0;
  virtual ReplicationSlots& GetReplicationSlots() = 0;
  // True if the open transaction has run DDL.
  virtual bool HasCatalogChanges() = 0;

  virtual Result<std::vector<PreparedTransaction>> ListPreparedTransactions() = 0;
  // Visits the next retained outcomes; see VisitOutcomePage. Stops at the first error of `visit`.
  virtual Status VisitGidOutcomePage(KeyRange& remaining_gids,
                                     absl::FunctionRef<Status(const GidOutcome&)> visit) = 0;
  // Of another role's connection, only an administrator gets more than the names.
  virtual std::vector<Connection> ListConnections() = 0;
  virtual std::vector<LockInfo> ListLocks() = 0;

  // Returns one element for each waiter, without a blocker.
  virtual std::vector<LockWait> ListLockWaits() = 0;
  // Returns one element for each blocker of one connection.
  virtual std::vector<LockWait> ListLockBlockers(int32_t process_id) = 0;
  virtual std::vector<LockContentionInfo> ListLockContention() = 0;
  virtual Result<int64_t> EstimateSizeBytes(std::span<const KeyspaceId> keyspaces) = 0;
  virtual const ClientTransport& GetTransport() = 0;

  virtual std::vector<StatementSummary> ListStatementSummaries() = 0;
  enum class NodeCommand : uint8_t {
    kResetStatementStatistics,
    kResetRelationUsage,
    kReloadConfiguration
  };
  // For superusers only.
  virtual Status RunNodeCommand(NodeCommand command) = 0;

  virtual DatabaseStatistics GetDatabaseStatistics() = 0;
  virtual LogState GetLogState() = 0;
  virtual std::vector<GroupMember> ListGroupMembers() = 0;
  virtual std::vector<Setting> ListSettings() = 0;

  // A row of pg_event_trigger_ddl_commands.
  struct DefinitionCommand {
    Oid system_table_oid = 0;
    Oid object_oid = 0;
    std::string tag;
    std::string object_type;
    std::string schema_name;  // Empty for an object that is in no schema.
    std::string object_identity;
  };
  // Fails outside an event trigger on ddl_command_end.
  virtual Result<std::vector<DefinitionCommand>> ListDefinitionCommands() = 0;

  virtual void VisitPreparedStatements(NamedStatementVisitor visit) = 0;
  virtual void VisitCursors(NamedStatementVisitor visit) = 0;
};

}  // namespace tallydb::sql
