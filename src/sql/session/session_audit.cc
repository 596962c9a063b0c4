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

bool HasDirectGrant(const Table& table, ObjectId role_id) {
  return table.access.grants.contains(role_id) ||
         std::ranges::any_of(table.columns,
                             [&](const Column& column) { return column.grants.contains(role_id); });
}

bool HasGrantOnPartition(const Catalog& catalog, const Table& table, ObjectId role_id) {
  return std::ranges::any_of(catalog.GetPartitions(table.id).ListAll(),
                             [&](const Table* partition) {
                               return HasDirectGrant(*partition, role_id) ||
                                      HasGrantOnPartition(catalog, *partition, role_id);
                             });
}

// The rows of a partition are also rows of its partitioned table.
bool IsTableAudited(const Catalog& catalog, const Table& table, ObjectId role_id) {
  for (const Table* ancestor = &table; ancestor != nullptr;
       ancestor = catalog.FindTable(ancestor->partition_bound.parent_id)) {
    if (HasDirectGrant(*ancestor, role_id)) return true;
  }
  return table.IsPartitioned() && HasGrantOnPartition(catalog, table, role_id);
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

void SessionAudit::WriteRecord(std::string_view event, AuditFields fields, AuditLevel level) {
  fields.insert(fields.begin(), {{"user", std::string(context_.GetSessionUserName())},
                                 {"role", std::string(context_.GetRoleName())},
                                 {"client", context_.GetTransport()->client_address.host},
                                 {"pid", std::to_string(context_.GetProcessId())}});
  WriteAuditRecord(level, event, fields);
}

void SessionAudit::ReloadAccessOptions() {
  access_options_ = context_.GetNode().access_audit;
  if (!access_options_->IsEnabled()) access_options_.reset();
}

std::string SessionAudit::DescribeClientStatement() const {
  const ParsedStatement* statement = context_.GetActivity().FindStatement();
  return statement != nullptr ? statement->GetShortNormalizedText() : "";
}

bool SessionAudit::IsAuditedSuperuser() const {
  const Catalog& catalog = context_.GetCatalog();
  return access_options_ && access_options_->includes_superusers &&
         (catalog.IsSuperuser(context_.GetSessionRoleId()) ||
          catalog.IsSuperuser(context_.GetRoleId()));
}

void SessionAudit::WriteSuperuserStatement(const ParsedStatement& statement) {
  if (IsAuditedSuperuser())
    WriteRecord("superuser", {{"statement", statement.GetNormalizedText()}}, AuditLevel::kAll);
}

void SessionAudit::RecordReplicationCommand(std::string_view text) {
  if (IsAuditedSuperuser())
    WriteRecord("superuser", {{"statement", std::string(text)}}, AuditLevel::kAll);
}

void SessionAudit::WriteTableAccess(std::span<const TableUse> tables) {
  if (access_options_->role_name.empty()) return;
  const Catalog& catalog = context_.GetCatalog();
  const Role* role = catalog.FindRole(access_options_->role_name);
  if (role == nullptr) return;
  for (const TableUse& use : tables) {
    // The check of a foreign key shows no row, and its action has its own record.
    if (use.is_implicit || !IsTableAudited(catalog, *use.table, role->id)) continue;
    const Schema* schema = catalog.FindSchema(use.table->schema_id);
    WriteRecord(use.is_written ? "write" : "read",
                {{"schema", schema != nullptr ? schema->name : ""},
                 {"table", use.table->name},
                 {"statement", DescribeClientStatement()}},
                AuditLevel::kAll);
  }
}

void SessionAudit::RecordUnplannedWrite(ObjectId table_id) {
  const Table* table = access_options_ ? context_.GetCatalog().FindTable(table_id) : nullptr;
  if (table != nullptr) WriteTableAccess({{TableUse{.table = table, .is_written = true}}});
}

void SessionAudit::RecordDenial(const Status& error) {
  if (error.GetCode() == StatusCode::kInsufficientPrivilege)
    WriteRecord("denied", {{"statement", DescribeClientStatement()}}, AuditLevel::kAll);
}

}  // namespace tallydb::sql
