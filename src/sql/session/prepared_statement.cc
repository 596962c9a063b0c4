#include "sql/session/prepared_statement.h"

#include <algorithm>

namespace tallydb::sql {

Result<std::shared_ptr<PreparedStatement>> PreparedStatement::Create(
    SessionContext& context, ParsedStatementPointer parsed) {
  auto statement = std::make_shared<PreparedStatement>();
  statement->parsed_ = std::move(parsed);
  if (statement->parsed_ && statement->parsed_->IsQuery()) {
    RETURN_IF_ERROR(context.GetTransactionCatalog().RefreshCatalog());
    RETURN_IF_ERROR(statement->UpdatePlan(context));
    statement->has_fixed_types_ = true;
  } else if (statement->parsed_) {
    statement->declared_types_ = statement->parsed_->GetDeclaredTypes();
  }
  return statement;
}

void PreparedStatement::Reset(ParsedStatementPointer parsed) {
  if (parsed == parsed_) return;
  parsed_ = std::move(parsed);
  plan_.reset();
}

Status PreparedStatement::UpdatePlan(SessionContext& context) {
  const std::shared_ptr<const Catalog>& catalog = context.GetTransactionCatalog().Get();
  if (plan_ && plan_->catalog == catalog) return MakeOkStatus();
  ASSIGN_OR_RETURN(auto plan, parsed_->GetPlan(catalog));
  if (has_fixed_types_) {
    if (plan->parameter_types != plan_->parameter_types) {
      ASSIGN_OR_RETURN(plan, CompileStatement(parsed_->GetNode(), parsed_->GetTree()->GetText(),
                                              catalog, plan_->parameter_types));
    }
    if (!has_deferred_result_types_ &&
        !std::ranges::equal(plan->result_columns, plan_->result_columns, {}, &ResultColumn::type,
                            &ResultColumn::type)) {
      return {StatusCode::kFeatureNotSupported, "cached plan must not change result type"};
    }
  }
  plan_ = std::move(plan);
  is_authorized_ = false;
  return MakeOkStatus();
}

Status PreparedStatement::LockAndAuthorize(SessionContext& context) {
  for (bool is_plan_current = false; !is_plan_current;) {
    RETURN_IF_ERROR(UpdatePlan(context));
    if (!plan_->write_command_name.empty()) {
      RETURN_IF_ERROR(context.GetBlock().CheckWritable(plan_->write_command_name));
    }
    if (!is_authorized_) RETURN_IF_ERROR(CheckTablePrivileges(context, plan_->tables));
    is_authorized_ = true;
    ASSIGN_OR_RETURN(is_plan_current, LockTables(context, *plan_->catalog, plan_->tables));
  }
  has_deferred_result_types_ = false;
  return MakeOkStatus();
}

Status PreparedStatement::LockDescribedTables(SessionContext& context) {
  for (bool is_plan_current = false; !is_plan_current;) {
    RETURN_IF_ERROR(UpdatePlan(context));
    // A role without the privileges must not delay DDL.
    if (!is_authorized_ && !CheckTablePrivileges(context, plan_->tables).IsOk()) break;
    ASSIGN_OR_RETURN(is_plan_current, LockTables(context, *plan_->catalog, plan_->tables));
  }
  has_deferred_result_types_ = false;
  return MakeOkStatus();
}

Result<bool> LockTables(SessionContext& context, const Catalog& catalog,
                        std::span<const TableUse> tables) {
  StatementScope& statement = context.GetStatement();
  // A replica reads the catalog and the rows from one snapshot.
  if (!statement.GetConnection().IsOnPrimary()) return true;
  for (const TableUse& use : tables) {
    RETURN_IF_ERROR(statement.LockTable(use.table->id, use.GetLockMode()));
  }
  TransactionCatalog& transaction_catalog = context.GetTransactionCatalog();
  RETURN_IF_ERROR(transaction_catalog.RefreshCatalog());
  if (transaction_catalog.Get().get() != &catalog) return false;
  if (statement.GetIsolationLevel() != IsolationLevel::kReadCommitted) {
    for (const TableUse& use : tables) {
      RETURN_IF_ERROR(transaction_catalog.CheckSnapshotCoversTable(statement, use.table->id));
    }
  }
  return true;
}

Status CheckTablePrivileges(SessionContext& context, std::span<const TableUse> tables) {
  for (const TableUse& use : tables) {
    const PrivilegeSet privileges =
        context.GetCatalog().GetPrivileges(context.GetRoleId(), use.table->access);
    if ((use.required_privileges & ~privileges) != 0) {
      return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for table {}",
                       use.table->name);
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
