#include "sql/session/session_audit.h"

#include "sql/catalog/relation_usage.h"
#include "sql/session/session_context.h"
#include "transaction/connection_registry.h"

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

Status SessionAudit::RecordDefinition(const ParsedStatement& statement, const Status& outcome) {
  if (statement.GetNode().node_case == PG_QUERY__NODE__NODE_LOCK_STMT) return MakeOkStatus();
  // The message of an error can quote a constant.
  WriteRecord(ChangesRolesOrPrivileges(statement.GetNode()) ? "role" : "ddl",
              {{"statement", statement.GetNormalizedText()},
               {"sqlstate", outcome.IsOk() ? "00000" : FormatSqlState(outcome.GetCode())}});
  has_audited_statement_ = context_.GetBlock().GetState() != BlockState::kIdle;
  if (outcome.IsOk()) ++audited_statement_count_;
  if (++context_.GetNode().definition_count % kDefinitionsPerUsagePruning == 0)
    PruneRelationUsage(context_.GetCatalog());
  return outcome.IsOk() ? WaitForSpool() : MakeOkStatus();
}

void SessionAudit::WriteTransactionEnd(std::string_view outcome, std::string_view gid) {
  WriteRecord("transaction_end", {{"outcome", std::string(outcome)}, {"gid", std::string(gid)}});
  if (outcome == "rollback") return;
  // The transaction has ended, so a cancellation applies to the next statement.
  if (Status status = WaitForSpool(); status.GetCode() == StatusCode::kQueryCanceled)
    context_.GetTransactionConnection().Interrupt(std::move(status));
}

Status SessionAudit::WaitForSpool() {
  if (!HasUnspooledAuditRecords()) return MakeOkStatus();
  TransactionConnection& connection = context_.GetTransactionConnection();
  const auto is_spooled = std::make_shared<std::atomic<bool>>(false);
  NotifyWhenAuditRecordsAreSpooled([is_spooled, shared = connection.GetShared()] {
    *is_spooled = true;
    shared->GetWaiter().Signal();
  });
  return StatementWaiter(connection).WaitUntil([&] { return is_spooled->load(); });
}

void SessionAudit::RecordSavepointRollback(uint64_t savepoint_statement_count) {
  const uint64_t undone_count = std::exchange(audited_statement_count_, savepoint_statement_count) -
                                savepoint_statement_count;
  if (undone_count > 0)
    WriteRecord("savepoint_rollback", {{"statement_count", std::to_string(undone_count)}});
}

void SessionAudit::WriteRecord(std::string_view event, AuditFields fields) {
  fields.insert(fields.begin(), {{"user", std::string(context_.GetSessionUserName())},
                                 {"role", std::string(context_.GetUserName())},
                                 {"client", context_.GetTransport()->client_address.host},
                                 {"pid", std::to_string(context_.GetProcessId())}});
  WriteAuditRecord(AuditLevel::kChanges, event, fields);
}

}  // namespace tallydb::sql
