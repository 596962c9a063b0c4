#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/session/session_context.h"
#include "sql/session/statement_cache.h"

namespace tallydb::sql {

// A session's use of a parsed statement.
class PreparedStatement {
 public:
  PreparedStatement() = default;
  // Compiles a query. Its parameter and result types then stay the same through later DDL.
  static Result<std::shared_ptr<PreparedStatement>> Create(SessionContext& context,
                                                           ParsedStatementPointer parsed);
  // Replaces the statement by one that runs once, and whose types are therefore not fixed.
  void Reset(ParsedStatementPointer parsed);

  // Lets DDL change the result types until the tables are next locked, because the client cannot
  // know them yet.
  void DeferResultTypes() { has_deferred_result_types_ = true; }
  bool HasDeferredResultTypes() const { return has_deferred_result_types_; }

  const ParsedStatementPointer& GetParsed() const { return parsed_; }  // Null if it is empty.
  const std::vector<TypeId>& GetParameterTypes() const {
    return plan_ ? plan_->parameter_types : declared_types_;
  }
  // Null unless the statement is a query that has been compiled.
  const std::shared_ptr<const CompiledStatement>& GetPlan() const { return plan_; }

  // Compiles the query for the session's current catalog, unless its plan already belongs to it.
  Status UpdatePlan(SessionContext& context);
  // Call after TransactionBlock::BeginStatement. Locks the tables of the query and checks the
  // privileges. The plan is then current until the transaction ends or runs DDL.
  Status LockAndAuthorize(SessionContext& context);
  // The same without the checks, which belong to the execution.
  Status LockDescribedTables(SessionContext& context);

 private:
  ParsedStatementPointer parsed_;
  std::vector<TypeId> declared_types_;  // Of a utility statement.
  std::shared_ptr<const CompiledStatement> plan_;
  bool has_fixed_types_ = false;
  bool has_deferred_result_types_ = false;
  bool is_authorized_ = false;  // For `plan_`, whose catalog includes the grants.
};

// Returns false if DDL has changed the catalog during a lock wait: `tables`, which belong to
// `catalog`, are then stale, and the caller must resolve them again.
Result<bool> LockTables(SessionContext& context, const Catalog& catalog,
                        std::span<const TableUse> tables);
Status CheckTablePrivileges(SessionContext& context, std::span<const TableUse> tables);

}  // namespace tallydb::sql
