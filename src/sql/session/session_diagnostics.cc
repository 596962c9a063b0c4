// The part of SessionContext that feeds the statistics, the log of slow statements and the audit
// log.

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/fiber.h"
#include "sql/catalog/relation_usage.h"
#include "sql/session/session_context.h"

namespace tallydb::sql {
namespace {

constexpr uint64_t kDefinitionsPerUsagePruning = 256;

bool ChangesRolesOrPrivileges(const ParseNode& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
    case PG_QUERY__NODE__NODE_GRANT_STMT:
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
      return true;
    default:
      return false;
  }
}

}  // namespace

void SessionContext::ReportCompletion(uint64_t row_count) {
  const MonotonicTime start_time = std::exchange(statement_start_time_, kNoDeadline);
  if (start_time == kNoDeadline) return;
  const Duration duration = GetSystemMonotonicTime() - start_time;
  node_.statement_statistics.RecordExecution(activity_.statement->GetIdentity(), GetRoleId(),
                                             duration, row_count);
  LogIfSlow(duration, "statement");
}

void SessionContext::ReportFailure(const Status& error) {
  const MonotonicTime start_time = std::exchange(statement_start_time_, kNoDeadline);
  if (start_time == kNoDeadline) return;
  LogIfSlow(GetSystemMonotonicTime() - start_time,
            fmt::format("error {} in statement", FormatSqlState(error.GetCode())));
}

void SessionContext::BeginReplicationWait() {
  activity_.wait_event.store(WaitEvent::kReplication, std::memory_order_relaxed);
  if (settings_.Get()->minimum_logged_duration != Duration::max())
    replication_wait_start_time_ = std::min(replication_wait_start_time_, GetSystemMonotonicTime());
}

void SessionContext::EndReplicationWait() {
  activity_.wait_event.store(WaitEvent::kNone, std::memory_order_relaxed);
  const MonotonicTime start_time = std::exchange(replication_wait_start_time_, kNoDeadline);
  if (start_time != kNoDeadline)
    LogIfSlow(GetSystemMonotonicTime() - start_time, "replication wait after statement");
}

void SessionContext::LogIfSlow(Duration duration, std::string_view subject) {
  if (duration < settings_.Get()->minimum_logged_duration) [[likely]]
    return;
  spdlog::warn("pid={} user=\"{}\" duration: {:.3f} ms  {}: {}", process_id_,
               absl::Utf8SafeCEscape(user_name_),
               std::chrono::duration<double, std::milli>(duration).count(), subject,
               absl::Utf8SafeCEscape(activity_.statement ? activity_.statement->GetIdentity()->text
                                                         : "<large>"));
}

void SessionContext::AuditDefinition(const ParsedStatement& statement, const Status& outcome) {
  if (statement.GetNode().node_case == PG_QUERY__NODE__NODE_LOCK_STMT) return;
  // The message of an error can quote a constant.
  WriteSessionAuditRecord(
      ChangesRolesOrPrivileges(statement.GetNode()) ? "role" : "ddl",
      {{"statement", statement.GetNormalizedText()},
       {"sqlstate", outcome.IsOk() ? "00000" : FormatSqlState(outcome.GetCode())}});
  has_audited_statement_ = block_.GetState() != BlockState::kIdle;
  if (outcome.IsOk()) ++audited_statement_count_;
  if (++node_.definition_count % kDefinitionsPerUsagePruning == 0) PruneRelationUsage(GetCatalog());
}

void SessionContext::AuditSavepointRollback(uint64_t savepoint_statement_count) {
  const uint64_t undone_count = std::exchange(audited_statement_count_, savepoint_statement_count) -
                                savepoint_statement_count;
  if (undone_count > 0)
    WriteSessionAuditRecord("savepoint_rollback",
                            {{"statement_count", std::to_string(undone_count)}});
}

void SessionContext::WriteSessionAuditRecord(std::string_view event, AuditFields fields) {
  fields.insert(fields.begin(), {{"user", user_name_},
                                 {"role", std::string(GetUserName())},
                                 {"client", client_address_},
                                 {"pid", std::to_string(process_id_)}});
  WriteAuditRecord(AuditLevel::kChanges, event, fields);
}

std::vector<SystemState::StatementSummary> SessionContext::ListStatementSummaries() {
  std::vector<StatementSummary> summaries;
  RunBlocking([&] { summaries = node_.statement_statistics.ListSummaries(); });
  return summaries;
}

Status SessionContext::RunNodeCommand(NodeCommand command) {
  static constexpr const char* kFunctionNames[] = {"pg_stat_statements_reset", "pg_stat_reset",
                                                   "pg_reload_conf"};
  const char* const name = kFunctionNames[ToInteger(command)];
  const bool is_permitted = GetCatalog().IsSuperuser(GetRoleId());
  WriteSessionAuditRecord(is_permitted ? "administration" : "refused_administration",
                          {{"command", name}});
  if (!is_permitted)
    return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for function {}", name);
  if (command == NodeCommand::kReloadConfiguration) return node_.options.reload_configuration();
  if (command == NodeCommand::kResetRelationUsage) {
    ResetRelationUsage();
  } else {
    node_.statement_statistics.Reset();
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
