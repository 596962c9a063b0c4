#include "sql/session/session_audit.h"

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

void SessionAudit::RecordDefinition(const ParsedStatement& statement, const Status& outcome) {
  if (statement.GetNode().node_case == PG_QUERY__NODE__NODE_LOCK_STMT) return;
  // The message of an error can quote a constant.
  WriteRecord(ChangesRolesOrPrivileges(statement.GetNode()) ? "role" : "ddl",
              {{"statement", statement.GetNormalizedText()},
               {"sqlstate", outcome.IsOk() ? "00000" : FormatSqlState(outcome.GetCode())}});
  has_audited_statement_ = context_.GetBlock().GetState() != BlockState::kIdle;
  if (outcome.IsOk()) ++audited_statement_count_;
  if (++context_.GetNode().definition_count % kDefinitionsPerUsagePruning == 0)
    PruneRelationUsage(context_.GetCatalog());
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
                                 {"client", context_.GetClientAddress()},
                                 {"pid", std::to_string(context_.GetProcessId())}});
  WriteAuditRecord(AuditLevel::kChanges, event, fields);
}

}  // namespace tallydb::sql
