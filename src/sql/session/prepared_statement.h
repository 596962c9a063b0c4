#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/session/evictable_statement.h"
#include "sql/session/session_context.h"
#include "sql/session/statement_cache.h"

namespace tallydb::sql {

// A session's use of a parsed statement.
class PreparedStatement {
 public:
  PreparedStatement() = default;
  // For the cursor of a routine, which has no parsed statement and is never compiled again.
  explicit PreparedStatement(std::shared_ptr<const CompiledStatement> plan)
      : plan_(std::move(plan)) {}
  // Calls Analyze for a query. Its parameter types and result columns then stay the same through
  // later DDL.
  static Result<std::shared_ptr<PreparedStatement>> Create(SessionContext& context,
                                                           ParsedStatementPointer parsed);
  // Replaces the statement by one that runs once, and whose types are therefore not fixed.
  void Reset(ParsedStatementPointer parsed);

  const ParsedStatementPointer& GetParsed() const { return parsed_; }  // Null if it is empty.
  bool IsShow() const {
    return parsed_ && parsed_->GetNode().node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT;
  }
  const std::vector<Type>& GetParameterTypes() const {
    return plan_ ? plan_->parameter_types : declared_types_;
  }
  // Null unless the statement is a query that has been compiled.
  const std::shared_ptr<const CompiledStatement>& GetPlan() const { return plan_; }

  // The next two require a current statement that has begun.
  // Compiles the query for the session's current catalog, unless its plan already belongs to it.
  Status UpdatePlan(SessionContext& context);
  // Locks the tables of the query and checks the privileges. The plan is then current until the
  // transaction ends or runs DDL.
  Status LockAndAuthorize(SessionContext& context);

  // As LockAndAuthorize, in a statement of its own, and without the checks of the execution.
  Status Analyze(SessionContext& context);

  // For pg_prepared_statements and pg_cursors.
  void MarkAsFromSql() { is_from_sql_ = true; }
  SystemState::NamedStatement Describe(std::string name) const;

  bool ShouldUnloadWhenIdle() const;
  // Keeps only the text and the description. Load must precede any call but Describe.
  void Unload();
  Status Load();
  bool IsUnloaded() const { return !parsed_ && evictable_; }

 private:
  ParsedStatementPointer parsed_;
  std::shared_ptr<EvictableStatement> evictable_;  // From the first Unload on.
  std::vector<Type> declared_types_;               // Of a utility statement.
  std::shared_ptr<const CompiledStatement> plan_;
  // The context in which `plan_` has read literals such as 'today'. Null if it has none.
  std::shared_ptr<const EvaluationContext> literal_context_;
  int64_t creation_timestamp_ = 0;
  bool is_from_sql_ = false;
  bool has_fixed_types_ = false;
  ObjectId authorized_role_id_ = kNoObjectId;  // For `plan_`, whose catalog includes the grants.
};

// Precedes every execution of a plan. Checks the privileges of the current role, unless an earlier
// call has done so for that role and `tables`. Returns false if DDL has changed the catalog during
// a lock wait: `tables`, which belong to `catalog`, are then stale, and the caller must resolve
// them again.
Result<bool> LockTables(SessionContext& context, const Catalog& catalog,
                        std::span<const TableUse> tables, bool is_authorized = false);
// The same for the tables of `plan`. First waits for DDL on its routine_type_ids.
Result<bool> LockPlanTables(SessionContext& context, const CompiledStatement& plan,
                            bool is_authorized = false);

}  // namespace tallydb::sql
