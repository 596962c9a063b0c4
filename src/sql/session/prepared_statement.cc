#include "sql/session/prepared_statement.h"

#include <algorithm>

#include "sql/catalog/latest_access.h"

namespace tallydb::sql {
namespace {

Status CheckResultIsUnchanged(const CompiledStatement& plan,
                              const CompiledStatement& previous_plan) {
  const auto is_same_column = [](const ResultColumn& left, const ResultColumn& right) {
    // RowDescription does not include the fields of a record.
    return left.name == right.name && GetTypeOid(left.type) == GetTypeOid(right.type) &&
           left.type.modifier == right.type.modifier;
  };
  if (std::ranges::equal(plan.result_columns, previous_plan.result_columns, is_same_column))
    return MakeOkStatus();
  Status error(StatusCode::kFeatureNotSupported, "cached plan must not change result type");
  error.GetMutableFields().routine_name = "RevalidateCachedQuery";  // pgJDBC then prepares again.
  return error;
}

// Returns true if `catalog` has the search path of `plan` and its definition of every used table.
bool HasSameTables(const CompiledStatement& plan, const Catalog& catalog) {
  return plan.catalog->GetSearchPath() == catalog.GetSearchPath() &&
         std::ranges::all_of(plan.tables, [&](const TableUse& use) {
           return catalog.FindTable(use.table->id) == use.table;
         });
}

// A statement that names no column, such as SELECT count(*), needs the privilege on any column.
bool HasColumnPrivileges(SessionContext& context, const TableUse& use, PrivilegeSet privileges) {
  // No privilege can be granted on a system column.
  if (use.column_privileges.empty() || (use.column_privileges.back() & privileges) != 0)
    return false;
  PrivilegeSet any_column_privileges = 0;
  for (size_t index = 0; index < use.table->columns.size(); ++index) {
    const PrivilegeSet granted_privileges =
        context.GetCatalog().GetColumnPrivileges(context.GetRoleId(), use.table->columns[index]);
    if ((use.column_privileges[index] & privileges & ~granted_privileges) != 0) return false;
    any_column_privileges |= granted_privileges;
  }
  return (privileges & ~any_column_privileges) == 0;
}

Status CheckTablePrivileges(SessionContext& context, std::span<const TableUse> tables) {
  for (const TableUse& use : tables) {
    const PrivilegeSet privileges =
        context.GetCatalog().GetPrivileges(context.GetRoleId(), use.table->access);
    const PrivilegeSet missing_privileges = use.required_privileges & ~privileges;
    if (missing_privileges != 0 && !HasColumnPrivileges(context, use, missing_privileges)) {
      return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for table {}",
                       use.table->name);
    }
  }
  return MakeOkStatus();
}

Status CheckSnapshotHasLatestAccess(SessionContext& context, std::span<const TableUse> tables) {
  const TransactionCatalog& catalog = context.GetTransactionCatalog();
  const LatestAccess* latest = catalog.FindLatestAccess();
  if (latest == nullptr) return {};
  // The session's role decides SET ROLE.
  std::vector<ObjectId> role_ids = {context.GetRoleId(), context.GetSessionRoleId()};
  // The privileges and policies of a view's owner apply to its tables.
  bool reads_view = false;
  for (const TableUse& use : tables) {
    if (use.table->kind != TableKind::kView) continue;
    reads_view = true;
    role_ids.push_back(use.table->access.owner_id);
  }
  for (const TableUse& use : tables) {
    RETURN_IF_ERROR(CheckPoliciesAreUnchanged(
        *use.table, reads_view ? kNoObjectId : context.GetRoleId(), *latest));
    if (!use.is_implicit)
      RETURN_IF_ERROR(
          CheckTableAccessIsUnchanged(*catalog.GetCommitted(), *latest, use.table->id, role_ids));
  }
  return {};
}

// Analysis checks the privileges of a view's owner. On a replica it combines the snapshot's view
// with the latest grants, which can refuse what every committed catalog permits.
Status CheckRefusalIsCurrent(SessionContext& context, const ParsedStatement& parsed) {
  const TransactionCatalog& catalog = context.GetTransactionCatalog();
  if (catalog.FindLatestAccess() == nullptr ||
      catalog.GetCommitted()->FindRole(context.GetRoleId()) == nullptr)
    return {};
  const auto plan = CompileStatement(
      parsed.GetNode(), parsed.GetTree(),
      catalog.GetCommitted()->ShareWithSearchPath(context.GetCatalog().GetSearchPath()),
      parsed.GetDeclaredTypes(), &context.GetEvaluationContext());
  return plan.IsOk() ? CheckSnapshotHasLatestAccess(context, (*plan)->tables) : Status();
}

// Returns the query that determines the parameter types of a utility statement, or nullptr.
const ParseNode* FindParameterizedQuery(const ParseNode& statement) {
  if (statement.node_case != PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT &&
      statement.node_case != PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT)
    return nullptr;
  const ParseNode* query = FindInnerQuery(statement);
  return IsCompilableStatement(*query) ? query : nullptr;
}

}  // namespace

Result<std::shared_ptr<PreparedStatement>> PreparedStatement::Create(
    SessionContext& context, ParsedStatementPointer parsed) {
  auto statement = std::make_shared<PreparedStatement>();
  statement->creation_timestamp_ = context.GetEvaluationContext().statement_timestamp;
  if (!parsed) return statement;
  const ParsedStatement& source = *parsed;
  statement->parsed_ = std::move(parsed);
  if (source.IsQuery()) {
    RETURN_IF_ERROR(statement->Analyze(context));
    statement->has_fixed_types_ = true;
  } else if (const ParseNode* node = FindParameterizedQuery(source.GetNode())) {
    ASSIGN_OR_RETURN(const auto query,
                     Create(context, source.GetInnerQuery(*node, source.GetDeclaredTypes())));
    statement->declared_types_ = query->GetParameterTypes();
  } else {
    statement->declared_types_ = source.GetDeclaredTypes();
  }
  return statement;
}

void PreparedStatement::Reset(ParsedStatementPointer parsed) {
  if (parsed == parsed_ && !(plan_ && plan_->has_context_literals)) return;
  parsed_ = std::move(parsed);
  plan_.reset();
  literal_context_.reset();
}

Status PreparedStatement::UpdatePlan(SessionContext& context) {
  const std::shared_ptr<const Catalog>& catalog = context.GetTransactionCatalog().Get();
  if (plan_ && plan_->catalog == catalog) return MakeOkStatus();
  // DDL on other tables must not change the value of a literal.
  const EvaluationContext& literal_context = literal_context_ && HasSameTables(*plan_, *catalog)
                                                 ? *literal_context_
                                                 : context.GetEvaluationContext();
  auto analyzed = parsed_->GetPlan(catalog, literal_context);
  if (analyzed.GetStatus().GetCode() == StatusCode::kInsufficientPrivilege)
    RETURN_IF_ERROR(CheckRefusalIsCurrent(context, *parsed_));
  // Inference can fail for a statement that is valid with the fixed types.
  if (has_fixed_types_ &&
      (!analyzed.IsOk() || (*analyzed)->parameter_types != plan_->parameter_types) &&
      analyzed.GetStatus().GetCode() != StatusCode::kQueryCanceled) {
    analyzed = CompileStatement(parsed_->GetNode(), parsed_->GetTree(), catalog,
                                plan_->parameter_types, &literal_context);
  }
  ASSIGN_OR_RETURN(auto plan, std::move(analyzed));
  if (has_fixed_types_) RETURN_IF_ERROR(CheckResultIsUnchanged(*plan, *plan_));
  literal_context_ = plan->has_context_literals
                         ? std::make_shared<const EvaluationContext>(literal_context)
                         : nullptr;
  plan_ = std::move(plan);
  authorized_role_id_ = kNoObjectId;
  return MakeOkStatus();
}

SystemState::NamedStatement PreparedStatement::Describe(std::string name) const {
  SystemState::NamedStatement description{.name = std::move(name),
                                          .creation_timestamp = creation_timestamp_,
                                          .is_from_sql = is_from_sql_};
  if (parsed_ || evictable_)
    description.text = parsed_ ? parsed_->GetTree()->GetText() : evictable_->GetText();
  for (const auto& type : GetParameterTypes())
    description.parameter_type_oids.push_back(GetTypeOid(type));
  return description;
}

bool PreparedStatement::ShouldUnloadWhenIdle() const {
  // The text of a tree lacks the gid of ParsedStatement::CopyWithGid.
  return parsed_ && EvictableStatement::IsLarge(*parsed_) &&
         parsed_->GetNode().node_case != PG_QUERY__NODE__NODE_TRANSACTION_STMT &&
         !(plan_ && plan_->has_context_literals);
}

void PreparedStatement::Unload() {
  if (!evictable_) evictable_ = EvictableStatement::Share(parsed_);
  parsed_.reset();
  if (!plan_) return;
  // Without a catalog, the description is never taken for a current plan.
  CompiledStatement description{StatementDescription(*plan_)};
  description.tables.clear();
  plan_ = std::make_shared<const CompiledStatement>(std::move(description));
}

Status PreparedStatement::Load() {
  ASSIGN_OR_RETURN(parsed_, evictable_->Load());
  return MakeOkStatus();
}

Status PreparedStatement::LockAndAuthorize(SessionContext& context) {
  for (bool is_plan_current = false; !is_plan_current;) {
    RETURN_IF_ERROR(UpdatePlan(context));
    if (!plan_->write_command_name.empty()) {
      RETURN_IF_ERROR(context.GetBlock().CheckPlanIsWritable(*plan_));
    }
    ASSIGN_OR_RETURN(is_plan_current,
                     LockPlanTables(context, *plan_, authorized_role_id_ == context.GetRoleId()));
    authorized_role_id_ = context.GetRoleId();
  }
  context.GetAudit().RecordAccess(plan_->tables);
  return context.GetBlock().CheckSuspendedWrites(*plan_);
}

Status PreparedStatement::Analyze(SessionContext& context) {
  ScopedStatement analysis(context);
  RETURN_IF_ERROR(analysis.BeginAnalysis());
  for (bool is_plan_current = false; !is_plan_current;) {
    RETURN_IF_ERROR(UpdatePlan(context));
    // A role without the privileges must not delay DDL.
    if (authorized_role_id_ != context.GetRoleId() &&
        !CheckTablePrivileges(context, plan_->tables).IsOk())
      break;
    ASSIGN_OR_RETURN(is_plan_current, LockPlanTables(context, *plan_, /*is_authorized=*/true));
  }
  analysis.Complete(*plan_);
  return MakeOkStatus();
}

Result<bool> LockTables(SessionContext& context, const Catalog& catalog,
                        std::span<const TableUse> tables, bool is_authorized) {
  if (!is_authorized) RETURN_IF_ERROR(CheckTablePrivileges(context, tables));
  StatementScope& statement = context.GetStatement();
  // A replica reads the catalog and the rows from one snapshot.
  if (!statement.GetConnection().IsOnPrimary()) {
    RETURN_IF_ERROR(CheckSnapshotHasLatestAccess(context, tables));
    return true;
  }
  for (const TableUse& use : tables) {
    if (!use.is_implicit) RETURN_IF_ERROR(statement.LockTable(use.table->id, use.GetLockMode()));
  }
  TransactionCatalog& transaction_catalog = context.GetTransactionCatalog();
  RETURN_IF_ERROR(transaction_catalog.RefreshCatalog());
  if (transaction_catalog.Get().get() != &catalog) return false;
  // The snapshot is that of the transaction, or that of the caller of a stable function.
  if (statement.GetReader().FindSnapshot() != nullptr) {
    for (const TableUse& use : tables) {
      if (use.is_implicit) continue;
      RETURN_IF_ERROR(transaction_catalog.CheckSnapshotCoversTable(statement, use.table->id));
    }
    return transaction_catalog.Get().get() == &catalog;
  }
  return true;
}

Result<bool> LockPlanTables(SessionContext& context, const CompiledStatement& plan,
                            bool is_authorized) {
  if (!is_authorized) RETURN_IF_ERROR(CheckTablePrivileges(context, plan.tables));
  StatementScope& statement = context.GetStatement();
  if (!plan.routine_type_ids.empty() && statement.GetConnection().IsOnPrimary()) {
    const size_t lock_count = statement.GetTableLockCount();
    for (const ObjectId id : plan.routine_type_ids) {
      // The routine can itself wait for a relation, whose holder can then change its columns.
      const Table* table = plan.catalog->FindTable(id);
      const bool is_relation = table != nullptr && table->kind != TableKind::kCompositeType;
      RETURN_IF_ERROR(statement.LockTable(is_relation ? id : GetTypeMembersLockId(id),
                                          TableLockMode::kAccessShare));
      // Otherwise two calls of a routine that locks the table exclusively would deadlock.
      statement.ReleaseUnusedTableLocks(lock_count);
    }
  }
  return LockTables(context, *plan.catalog, plan.tables, /*is_authorized=*/true);
}

}  // namespace tallydb::sql
