#include "sql/session/session_system_state.h"

#include <absl/strings/ascii.h>

#include "base/fiber.h"
#include "sql/catalog/relation_usage.h"
#include "sql/session/evictable_statement.h"
#include "sql/session/session_context.h"
#include "sql/session/statement_runner.h"
#include "transaction/two_phase/two_phase.h"

namespace tallydb::sql {
namespace {

SystemState::GidOutcome ConvertOutcome(OutcomeInfo outcome) {
  return {std::move(outcome.gid), outcome.decision == Decision::kCommit, outcome.decided_at};
}

Status CatchUpWithPrimary(StatementWaiter& waiter, const DatabaseOptions& options) {
  constexpr auto kElectionWaitTimeout = std::chrono::seconds(5);
  constexpr auto kReadIndexRetryDelay = std::chrono::milliseconds(50);
  const MonotonicTime deadline = GetSystemMonotonicTime() + kElectionWaitTimeout;
  while (true) {
    const Result<LogIndex> index = options.fetch_read_index();
    if (index.IsOk()) return waiter.WaitForIndex(*index);
    if (GetSystemMonotonicTime() >= deadline) {
      return MakeError(StatusCode::kCannotConnectNow,
                       "this replica cannot confirm its prepared transactions with a primary: {}",
                       index.GetStatus().GetMessage())
          .WithHint("`tallydb log dump` shows the prepares that this node has.");
    }
    SleepFor(kReadIndexRetryDelay);
    RETURN_IF_ERROR(waiter.CheckInterrupts());
  }
}

}  // namespace

const ClientTransport& SessionSystemState::GetTransport() { return *context_.GetTransport(); }

std::vector<SystemState::Connection> SessionSystemState::ListConnections() {
  const bool reads_all = context_.GetCatalog().HasPrivilegesOfRole(context_.GetCurrentRoleId(),
                                                                   kReadAllStatisticsRoleId);
  std::vector<Connection> connections;
  const std::lock_guard lock(node_.sessions_mutex);
  connections.reserve(node_.sessions.size());
  for (const auto& [process_id, session] : node_.sessions) {
    connections.push_back(session->GetActivity().DescribeConnection(
        reads_all || context_.GetCatalog().HasPrivilegesOfRole(context_.GetCurrentRoleId(),
                                                               session->GetSessionRoleId())));
  }
  return connections;
}

Result<std::vector<SystemState::PreparedTransaction>>
SessionSystemState::ListPreparedTransactions() {
  // A transaction manager discards its decision for a branch that a recovery scan omits.
  if (!context_.GetTransactionConnection().IsOnPrimary() && node_.options.fetch_read_index) {
    RETURN_IF_ERROR(CatchUpWithPrimary(context_.GetStatement().GetWaiter(), node_.options));
  }
  ASSIGN_OR_RETURN(auto infos, ScanPreparedTransactions(context_.GetStatement()));
  std::vector<PreparedTransaction> transactions;
  transactions.reserve(infos.size());
  for (PreparedTransactionInfo& info : infos) {
    transactions.push_back({std::move(info.gid), std::move(info.owner), info.prepared_at});
  }
  return transactions;
}

Status SessionSystemState::VisitGidOutcomePage(KeyRange& remaining_gids,
                                               absl::FunctionRef<Status(const GidOutcome&)> visit) {
  return VisitOutcomePage(context_.GetStatement(), remaining_gids, [&](OutcomeInfo outcome) {
    const Catalog& catalog = context_.GetCatalog();
    const Role* owner = catalog.FindRole(outcome.owner);
    const bool is_visible =
        outcome.owner.empty() || catalog.IsSuperuser(context_.GetCurrentRoleId()) ||
        (owner != nullptr && catalog.HasPrivilegesOfRole(context_.GetCurrentRoleId(), owner->id));
    if (!is_visible) return MakeOkStatus();
    return visit(ConvertOutcome(std::move(outcome)));
  });
}

Result<int64_t> SessionSystemState::EstimateSizeBytes(std::span<const KeyspaceId> keyspaces) {
  Result<int64_t> size_bytes = 0;
  RunBlocking([&] { size_bytes = node_.transaction_manager.EstimateSizeBytes(keyspaces); });
  return size_bytes;
}

std::vector<LockInfo> SessionSystemState::ListLocks() {
  std::vector<LockInfo> locks;
  RunBlocking([&] { locks = node_.transaction_manager.ListLocks(); });
  return locks;
}

SystemState::LockWait SessionSystemState::DescribeLockWait(const LockWaitInfo& info) {
  // A table lock is reported as the bare prefix of the table's rows.
  const Table* table = context_.GetCatalog().FindTable(info.table_id);
  return {.process_id = static_cast<int32_t>(info.connection_id),
          .key = table != nullptr ? MakeKey(table->keyspace) : info.key,
          .wait_duration = info.wait_duration};
}

std::vector<SystemState::LockWait> SessionSystemState::ListLockWaits() {
  std::vector<LockWait> waits;
  for (const LockWaitInfo& info : node_.transaction_manager.ListLockWaits())
    waits.push_back(DescribeLockWait(info));
  return waits;
}

std::vector<SystemState::LockWait> SessionSystemState::ListLockBlockers(int32_t process_id) {
  std::vector<LockWait> waits;
  const std::optional<LockWaitInfo> info = node_.transaction_manager.FindLockWait(process_id);
  if (!info) return waits;
  const LockWait wait = DescribeLockWait(*info);
  for (const LockHolderInfo& blocker : info->blockers) {
    LockWait& pair = waits.emplace_back(wait);
    if (blocker.connection_id == 0) {
      pair.blocking_gid = blocker.gid;
    } else {
      pair.blocking_process_id = static_cast<int32_t>(blocker.connection_id);
    }
  }
  return waits;
}

void SessionSystemState::VisitPreparedStatements(NamedStatementVisitor visit) {
  for (const auto& [name, statement] : statement_runner_->GetNamedStatements())
    visit(statement->Describe(name));
}

void SessionSystemState::VisitCursors(NamedStatementVisitor visit) {
  for (const auto& [name, portal] : statement_runner_->GetPortals().GetNamedPortals()) {
    NamedStatement cursor = portal->statement->Describe(name);
    cursor.creation_timestamp = portal->creation_timestamp;
    cursor.is_holdable = portal->is_holdable;
    visit(cursor);
  }
}

SystemState::SessionTotals SessionSystemState::AddOpenSessionTotals(SessionTotals totals) const {
  for (const auto& [process_id, session] : node_.sessions) session->GetActivity().AddTotals(totals);
  return totals;
}

SystemState::DatabaseStatistics SessionSystemState::GetDatabaseStatistics() {
  const std::lock_guard lock(node_.sessions_mutex);
  return {AddOpenSessionTotals(node_.closed_session_totals), node_.statistics_reset_time,
          node_.sessions.size()};
}

std::vector<SystemState::GroupMember> SessionSystemState::ListGroupMembers() {
  const auto& list_group_members = node_.options.list_group_members;
  return list_group_members ? list_group_members() : std::vector<GroupMember>();
}

std::vector<SystemState::StatementSummary> SessionSystemState::ListStatementSummaries() {
  std::vector<StatementSummary> summaries;
  RunBlocking([&] { summaries = node_.statement_statistics.ListSummaries(); });
  return summaries;
}

Status SessionSystemState::RunNodeCommand(NodeCommand command) {
  static constexpr const char* kFunctionNames[] = {"pg_stat_statements_reset", "pg_stat_reset",
                                                   "pg_reload_conf"};
  const char* const name = kFunctionNames[ToInteger(command)];
  const bool is_permitted = context_.GetCatalog().IsSuperuser(context_.GetCurrentRoleId());
  context_.GetAudit().WriteRecord(is_permitted ? "administration" : "refused_administration",
                                  {{"command", name}});
  if (!is_permitted)
    return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for function {}", name);
  if (command == NodeCommand::kReloadConfiguration) return node_.options.reload_configuration();
  if (command == NodeCommand::kResetRelationUsage) {
    ResetRelationUsage();
    const std::lock_guard lock(node_.sessions_mutex);
    const SessionTotals open = AddOpenSessionTotals({});
    node_.closed_session_totals = {-open.session_count, -open.commit_count, -open.rollback_count,
                                   -open.deadlock_count};
    node_.statistics_reset_time = GetSystemWallTime();
  } else {
    node_.statement_statistics.Reset();
  }
  return MakeOkStatus();
}

Result<std::vector<SystemState::DefinitionCommand>> SessionSystemState::ListDefinitionCommands() {
  if (finished_commands_ != nullptr) return *finished_commands_;
  return MakeUnsupportedError(
      "pg_event_trigger_ddl_commands() outside an event trigger on ddl_command_end");
}

std::vector<SystemState::Setting> SessionSystemState::ListSettings() {
  std::vector<Setting> settings = context_.ListComputedSettings();
  context_.GetSettings().Get()->VisitSettings(
      [&](std::string_view name, std::string_view text, bool) {
        settings.push_back({std::string(name), std::string(text), *SettingValues().Get(name)});
      });
  std::ranges::sort(settings, {},
                    [](const Setting& setting) { return absl::AsciiStrToLower(setting.name); });
  return settings;
}

bool SessionSystemState::HasCatalogChanges() {
  return !context_.GetTransactionCatalog().GetChanges().objects.empty();
}

StatementScope& SessionSystemState::GetStatement() { return context_.GetStatement(); }

}  // namespace tallydb::sql
