#pragma once

// Compilation and execution of SELECT, VALUES, INSERT, UPDATE, DELETE and EXPLAIN of those.

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/executor/execution_environment.h"
#include "sql/parser/parser.h"
#include "sql/tree/statement_description.h"
#include "sql/types/value.h"

namespace tallydb::sql {

struct StatementPlan;
class VariableResolver;

// Immutable, so connections can share it. Valid only for the catalog that it was compiled with.
struct CompiledStatement : StatementDescription {
  std::shared_ptr<const Catalog> catalog;
  std::shared_ptr<const StatementPlan> plan;
};

// For a statement in the body of a routine.
struct RoutineContext {
  VariableResolver* variables = nullptr;
  bool should_plan = true;  // Otherwise the statement is only analyzed, and cannot be executed.
};

// Returns true if CompileStatement handles this kind of statement.
bool IsCompilableStatement(const ParseNode& statement);

// `statement` is a node of `tree`, which the result can retain.
// The type of a parameter that is kUnknown in `parameter_types`, or beyond it, is inferred.
// Without `literal_context`, a literal that depends on the session is read in each execution.
Result<std::shared_ptr<const CompiledStatement>> CompileStatement(
    const ParseNode& statement, std::shared_ptr<const ParseTree> tree,
    std::shared_ptr<const Catalog> catalog, std::span<const Type> parameter_types = {},
    const EvaluationContext* literal_context = nullptr, const RoutineContext& routine = {});

// Returns false if the compilation could fail with constants in place of `parameters`.
bool CanFoldParameters(const CompiledStatement& statement, std::span<const Value> parameters);
// Checks the literals whose domain constraints need a session, as an execution does at its start.
Status RunLiteralChecks(const CompiledStatement& statement, const EvaluationContext& context);
bool HasLiteralChecks(const CompiledStatement& statement);
// Returns true for an INSERT that neither scans nor updates a table.
bool IsInsertWithoutReads(const CompiledStatement& statement);

// One execution of a statement, which produces its rows on demand. A data-modifying statement does
// all its writes in the first FetchRow call. After an error only the destructor may be called.
// Destroy it before its transaction ends.
class StatementExecution {
 public:
  // `parameters` has one value, NULL or of the right type, for each of parameter_types. The
  // statement and the data of the parameters must outlive the execution. If `is_read_to_end`, the
  // caller runs nothing else before it has fetched every row, so rows can be computed before they
  // are fetched.
  StatementExecution(const CompiledStatement& statement, const ExecutionEnvironment& environment,
                     std::span<const Value> parameters, bool is_read_to_end = false);
  StatementExecution(const StatementExecution&) = delete;
  ~StatementExecution();

  // Sets `is_read_to_end` for the remaining rows.
  void SetReadToEnd();
  // The first FetchRow does this. Call it earlier if the snapshot is taken earlier.
  Status LockPartitions();
  // Returns false when the statement is complete, at once if it returns no rows. Can suspend.
  Result<bool> FetchRow();
  // One value for each of result_columns; valid until the next FetchRow call.
  std::span<const Value> GetRow() const;
  // The count of the command tag: the rows written, or the rows fetched so far by a SELECT.
  uint64_t GetRowCount() const;
  // Reads the settings and timestamps of the environment's evaluation context again.
  // `is_new_statement` also discards the values that are stable within one statement.
  void RefreshSettings(bool is_new_statement = false);

 private:
  class State;
  State* state_;  // From a thread-local pool, so that a statement allocates no memory.
};

}  // namespace tallydb::sql
