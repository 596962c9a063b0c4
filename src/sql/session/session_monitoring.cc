// The part of SessionContext that the monitoring views and functions use.

#include <absl/strings/ascii.h>

#include "base/fiber.h"
#include "sql/session/evictable_statement.h"
#include "sql/session/session_context.h"
#include "sql/session/statement_runner.h"
#include "sql/types/strings.h"
#include "sql/types/time_zone.h"
#include "transaction/two_phase/transaction_ids.h"
#include "transaction/two_phase/two_phase.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumReportedQuerySizeBytes = 1024;

WallTime ConvertToWallTime(int64_t timestamp) {
  return WallTime(std::chrono::microseconds(timestamp) + std::chrono::seconds(kUnixSecondsAt2000));
}

std::string FormatQueryText(const ParsedStatement& statement) {
  const ParseTree& tree = *statement.GetTree();
  for (size_t i = 0; i < tree.GetStatementCount(); ++i) {
    const auto kind = tree.GetStatement(i).node_case;
    if (kind == PG_QUERY__NODE__NODE_CREATE_ROLE_STMT ||
        kind == PG_QUERY__NODE__NODE_ALTER_ROLE_STMT) {
      return "<role statement>";  // It can contain a password.
    }
  }
  return std::string(GetBytePrefix(tree.GetText(), kMaximumReportedQuerySizeBytes));
}

const char* FormatIdleState(BlockState state) {
  if (state == BlockState::kIdle) return "idle";
  return state == BlockState::kFailed ? "idle in transaction (aborted)" : "idle in transaction";
}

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

void SessionContext::ReportActive(const ParsedStatementPointer& statement) {
  statement_start_time_ = GetSystemMonotonicTime();
  const std::lock_guard lock(activity_.mutex);
  activity_.is_active.store(true, std::memory_order_relaxed);
  activity_.statement = statement;
  activity_.transaction_timestamp = evaluation_.transaction_timestamp;
  activity_.statement_timestamp = evaluation_.statement_timestamp;
}

void SessionContext::ReportIdle() {
  statement_start_time_ = kNoDeadline;
  activity_.is_active.store(false, std::memory_order_relaxed);
  activity_.block_state.store(block_.GetState(), std::memory_order_relaxed);
  if (activity_.statement && EvictableStatement::IsLarge(*activity_.statement)) {
    const ParsedStatementPointer statement = activity_.statement;  // Destroyed without the mutex.
    const std::lock_guard lock(activity_.mutex);
    activity_.large_statement_text = FormatQueryText(*statement);
    activity_.statement.reset();
  }
  ReportChangedParameters();
}

// Runs on the thread of another session.
SystemState::Connection SessionContext::DescribeConnection(bool should_include_activity) {
  const std::lock_guard lock(activity_.mutex);
  if (!should_include_activity) {
    return {.process_id = process_id_,
            .user_name = user_name_,
            .application_name = activity_.application_name,
            .query = "<insufficient privilege>"};
  }
  const WaitEvent wait_event = activity_.wait_event;
  const bool is_active = activity_.is_active || wait_event == WaitEvent::kReplication;
  const BlockState block_state = activity_.block_state;
  Connection connection{.process_id = process_id_,
                        .user_name = user_name_,
                        .application_name = activity_.application_name,
                        .client_address = client_address_,
                        .state = is_active ? "active" : FormatIdleState(block_state),
                        .connect_time = connect_time_,
                        .wait_event = is_active ? wait_event : WaitEvent::kClientRead};
  connection.query =
      activity_.statement ? FormatQueryText(*activity_.statement) : activity_.large_statement_text;
  if (connection.query.empty()) return connection;

  connection.query_start_time = ConvertToWallTime(activity_.statement_timestamp);
  if (is_active || block_state != BlockState::kIdle) {
    connection.transaction_start_time = ConvertToWallTime(activity_.transaction_timestamp);
  }
  return connection;
}

std::vector<SystemState::Connection> SessionContext::ListConnections() {
  const bool reads_all = GetCatalog().HasPrivilegesOfRole(GetRoleId(), kReadAllStatisticsRoleId);
  std::vector<Connection> connections;
  const std::lock_guard lock(node_.sessions_mutex);
  connections.reserve(node_.sessions.size());
  for (const auto& [process_id, session] : node_.sessions) {
    connections.push_back(session->DescribeConnection(
        reads_all || GetCatalog().HasPrivilegesOfRole(GetRoleId(), session->role_id_)));
  }
  return connections;
}

Result<bool> SessionContext::SignalConnection(int32_t process_id, bool should_terminate) {
  const std::lock_guard lock(node_.sessions_mutex);
  const auto entry = node_.sessions.find(process_id);
  if (entry == node_.sessions.end()) return false;
  SessionContext& target = *entry->second;
  const Catalog& catalog = GetCatalog();
  const bool is_refused =
      (!catalog.HasPrivilegesOfRole(GetRoleId(), target.role_id_) &&
       !catalog.HasPrivilegesOfRole(GetRoleId(), kSignalBackendRoleId)) ||
      (catalog.IsSuperuser(target.role_id_) && !catalog.IsSuperuser(GetRoleId()));
  WriteSessionAuditRecord(
      is_refused ? "refused_administration" : "administration",
      {{"command", should_terminate ? "pg_terminate_backend" : "pg_cancel_backend"},
       {"arguments", std::to_string(process_id)}});
  if (is_refused) {
    return MakeError(StatusCode::kInsufficientPrivilege,
                     "permission denied to signal process {} of role \"{}\"", process_id,
                     target.user_name_);
  }
  if (!should_terminate) {
    target.Cancel();
    return true;
  }
  target.transactions_.Interrupt(
      {StatusCode::kAdminShutdown, "terminating connection due to administrator command"});
  target.TerminateConnection("terminating connection due to administrator command");
  return true;
}

Result<std::vector<SystemState::PreparedTransaction>> SessionContext::ListPreparedTransactions() {
  // A transaction manager discards its decision for a branch that a recovery scan omits.
  if (!transactions_.IsOnPrimary() && node_.options.fetch_read_index) {
    RETURN_IF_ERROR(CatchUpWithPrimary(GetStatement().GetWaiter(), node_.options));
  }
  ASSIGN_OR_RETURN(auto infos, ScanPreparedTransactions(GetStatement()));
  std::vector<PreparedTransaction> transactions;
  transactions.reserve(infos.size());
  for (PreparedTransactionInfo& info : infos) {
    transactions.push_back({std::move(info.gid), std::move(info.owner), info.prepared_at});
  }
  return transactions;
}

Result<std::optional<uint64_t>> SessionContext::GetTransactionId(bool should_assign) {
  if (!should_assign && !transactions_.GetTransaction().GetId()) return std::optional<uint64_t>();
  ASSIGN_OR_RETURN(const uint64_t transaction_id, AssignTransactionId(GetStatement()));
  return std::optional(transaction_id);
}

Result<std::optional<std::string_view>> SessionContext::GetTransactionStatus(
    uint64_t transaction_id) {
  static constexpr std::optional<std::string_view> kNames[] = {"in progress", "committed",
                                                               "aborted", std::nullopt};
  // PostgreSQL reserves these two for its bootstrap and for frozen rows. No transaction has them.
  if (transaction_id == 1 || transaction_id == 2) return kNames[1];
  ASSIGN_OR_RETURN(const TransactionOutcome outcome,
                   FindTransactionOutcome(GetStatement(), transaction_id));
  return kNames[ToInteger(outcome)];
}

Status SessionContext::VisitGidOutcomePage(KeyRange& remaining_gids,
                                           absl::FunctionRef<Status(const GidOutcome&)> visit) {
  return VisitOutcomePage(GetStatement(), remaining_gids, [&](OutcomeInfo outcome) {
    const Catalog& catalog = GetCatalog();
    const Role* owner = catalog.FindRole(outcome.owner);
    const bool is_visible =
        outcome.owner.empty() || catalog.IsSuperuser(GetRoleId()) ||
        (owner != nullptr && catalog.HasPrivilegesOfRole(GetRoleId(), owner->id));
    if (!is_visible) return MakeOkStatus();
    return visit(ConvertOutcome(std::move(outcome)));
  });
}

Result<int64_t> SessionContext::EstimateSizeBytes(std::span<const KeyspaceId> keyspaces) {
  Result<int64_t> size_bytes = 0;
  RunBlocking([&] { size_bytes = node_.transaction_manager.EstimateSizeBytes(keyspaces); });
  return size_bytes;
}

std::vector<LockInfo> SessionContext::ListLocks() {
  std::vector<LockInfo> locks;
  RunBlocking([&] { locks = node_.transaction_manager.ListLocks(); });
  return locks;
}

SystemState::LockWait SessionContext::DescribeLockWait(const LockWaitInfo& info) {
  // A table lock is reported as the bare prefix of the table's rows.
  const Table* table = GetCatalog().FindTable(info.table_id);
  return {.process_id = static_cast<int32_t>(info.connection_id),
          .key = table != nullptr ? MakeKey(table->keyspace) : info.key,
          .wait_duration = info.wait_duration};
}

std::vector<SystemState::LockWait> SessionContext::ListLockWaits() {
  std::vector<LockWait> waits;
  for (const LockWaitInfo& info : node_.transaction_manager.ListLockWaits())
    waits.push_back(DescribeLockWait(info));
  return waits;
}

std::vector<SystemState::LockWait> SessionContext::ListLockBlockers(int32_t process_id) {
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

void SessionContext::VisitPreparedStatements(NamedStatementVisitor visit) {
  for (const auto& [name, statement] : statement_runner_->GetNamedStatements())
    visit(statement->Describe(name));
}

void SessionContext::VisitCursors(NamedStatementVisitor visit) {
  for (const auto& [name, portal] : statement_runner_->GetPortals().GetNamedPortals()) {
    NamedStatement cursor = portal->statement->Describe(name);
    cursor.creation_timestamp = portal->creation_timestamp;
    cursor.is_holdable = portal->is_holdable;
    visit(cursor);
  }
}

std::vector<SystemState::GroupMember> SessionContext::ListGroupMembers() {
  const auto& list_group_members = node_.options.list_group_members;
  return list_group_members ? list_group_members() : std::vector<GroupMember>();
}

}  // namespace tallydb::sql
