#pragma once

#include "sql/session/node_state.h"
#include "sql/system/system_state.h"

namespace tallydb::sql {

class SessionContext;
class StatementRunner;

// The state of the node as the monitoring views show it to one session.
class SessionSystemState final : public SystemState {
 public:
  SessionSystemState(SessionContext& context, NodeState& node) : context_(context), node_(node) {}

  // Not null while event triggers on ddl_command_end run.
  const Result<std::vector<DefinitionCommand>>*& GetFinishedCommands() {
    return finished_commands_;
  }
  void SetStatementRunner(const StatementRunner& runner) { statement_runner_ = &runner; }

  StatementScope& GetStatement() override;
  ReplicationSlots& GetReplicationSlots() override { return node_.replication_slots; }
  bool HasCatalogChanges() override;
  Result<std::vector<PreparedTransaction>> ListPreparedTransactions() override;
  Status VisitGidOutcomePage(KeyRange& remaining_gids,
                             absl::FunctionRef<Status(const GidOutcome&)> visit) override;
  std::vector<Connection> ListConnections() override;
  Result<int64_t> EstimateSizeBytes(std::span<const KeyspaceId> keyspaces) override;
  const ClientTransport& GetTransport() override;
  std::vector<LockInfo> ListLocks() override;
  std::vector<LockWait> ListLockWaits() override;
  std::vector<LockWait> ListLockBlockers(int32_t process_id) override;
  std::vector<LockContentionInfo> ListLockContention() override {
    return node_.transaction_manager.ListLockContention();
  }
  std::vector<StatementSummary> ListStatementSummaries() override;
  Status RunNodeCommand(NodeCommand command) override;
  DatabaseStatistics GetDatabaseStatistics() override;
  LogState GetLogState() override { return node_.options.get_log_state(); }
  std::vector<GroupMember> ListGroupMembers() override;
  std::vector<Setting> ListSettings() override;
  Result<std::vector<DefinitionCommand>> ListDefinitionCommands() override;
  void VisitPreparedStatements(NamedStatementVisitor visit) override;
  void VisitCursors(NamedStatementVisitor visit) override;

 private:
  // Requires node_.sessions_mutex.
  SessionTotals AddOpenSessionTotals(SessionTotals totals) const;
  LockWait DescribeLockWait(const LockWaitInfo& info);

  SessionContext& context_;
  NodeState& node_;
  const StatementRunner* statement_runner_ = nullptr;
  const Result<std::vector<DefinitionCommand>>* finished_commands_ = nullptr;
};

}  // namespace tallydb::sql
