#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "sql/evaluator/routine_caller.h"
#include "sql/executor/statement.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {

class CompiledRoutine;
class Frame;

// The type of plpgsql::CompileRoutine, whose layer is above this one.
using PlpgsqlCompiler = Result<std::shared_ptr<CompiledRoutine>> (*)(
    const Catalog& catalog, const Routine& routine, std::span<const Type> parameter_types);

// The result of one statement, or the remaining rows of a cursor.
class RowSource {
 public:
  enum class Kind : uint8_t { kSelect, kModification, kUtility };

  virtual Kind GetKind() const = 0;
  virtual bool ReturnsRows() const = 0;
  // A record type with one field for each column.
  virtual const Type& GetRowType() const = 0;
  // Returns false after the last row. `row` is valid until the next call.
  virtual Result<bool> FetchRow(std::span<const Value>& row) = 0;
  // The rows written, or those fetched so far.
  virtual uint64_t GetRowCount() const = 0;

  const std::vector<Field>& GetFields() const { return GetRowType().descriptor->fields; }

  // Calls `visit`, which returns Status, with each remaining row.
  template <typename Visitor>
  Status VisitRows(Visitor visit) {
    for (std::span<const Value> row;;) {
      ASSIGN_OR_RETURN(const bool has_row, FetchRow(row));
      if (!has_row) return {};
      RETURN_IF_ERROR(visit(row));
    }
  }
  virtual bool LocksRows() const { return false; }
  virtual bool CanReadSettings() const { return false; }
  // Makes the later rows use the current settings of the session.
  virtual void RefreshSettings() {}
  // Promises that the caller runs nothing else before it has fetched every row.
  virtual void SetReadToEnd() {}
  Status DiscardRows() {
    SetReadToEnd();
    return VisitRows([](std::span<const Value>) { return MakeOkStatus(); });
  }

 protected:
  ~RowSource() = default;
};

// A statement runs as its rows are fetched, so a consumer calls FetchRow at least once.
using RowConsumer = absl::FunctionRef<Status(RowSource&)>;

// What routines need from the session that calls them. Any call can suspend the fiber.
class RoutineHost : public RoutineCaller {
 public:
  struct SetClause {
    std::string name;
    std::optional<std::string> value;  // Missing for RESET.
  };
  // The query of CREATE TABLE AS, with locked tables, if it reads variables.
  struct SourceQuery {
    std::shared_ptr<const CompiledStatement> plan;
    std::span<const Value> parameters;
  };
  using Action = absl::FunctionRef<Status()>;

  // In invocation.cc.
  Status CallFunction(const RoutineCall& call, Arguments arguments, Arena& arena,
                      Value& result) final;
  Result<std::unique_ptr<RowGenerator>> CallTableFunction(const RoutineCall& call,
                                                          Arguments arguments, CallSite site) final;
  Status CheckExecutePrivileges(std::span<const Routine* const> routines) final;
  Status CheckElementDomains(const Value& array, Oid type_oid) final;
  Result<Value> CallTrigger(const TriggerCall& call, Arena& arena) final;
  Status CallEventTrigger(const EventTrigger& trigger, std::string_view command_tag);
  Status RunReferentialAction(ObjectId role_id, Action action) final;
  Result<std::unique_ptr<RowGenerator>> OpenTransitionTable(ObjectId trigger_id,
                                                            bool reads_new_rows) final;
  int GetTriggerDepth() const final { return trigger_depth_; }

  // Returns the previous one, or null.
  const Frame* ExchangeInnermostFrame(const Frame* frame) {
    return std::exchange(innermost_frame_, frame);
  }

  PlpgsqlCompiler GetPlpgsqlCompiler() const { return plpgsql_compiler_; }
  bool IsInRoutine() const { return innermost_frame_ != nullptr; }
  // The actual type of the last result of a function that is declared to return `record`.
  Type& GetLastRecordType() { return last_record_type_; }

  virtual const std::shared_ptr<const Catalog>& GetCatalog() = 0;
  virtual ObjectId GetRoleId() = 0;
  // If true, every call needs RunWithRoutineSettings.
  virtual bool HasUntrustedRoles() = 0;
  // Those of the innermost statement.
  virtual const ExecutionEnvironment& GetEnvironment() = 0;
  virtual Status CheckInterrupts() = 0;

  // Runs `action` in a statement that is nested in the current one. If `is_read_only`, it sees what
  // the current one sees; otherwise it sees all earlier writes, and can have a newer snapshot.
  virtual Status RunStatement(bool is_read_only, Action action) = 0;
  // Locks the tables of `plan` for the innermost statement, after checking the privileges unless
  // `is_authorized`. Returns false if the catalog has changed meanwhile, so that `plan` is stale.
  virtual Result<bool> LockAndAuthorize(const CompiledStatement& plan, bool is_authorized) = 0;
  // Runs a statement that has no plan.
  virtual Status RunUtility(const std::shared_ptr<const ParseTree>& tree, const ParseNode& node,
                            const SourceQuery& source, RowConsumer consume) = 0;

  // Undoes the effects of `action` if it fails.
  virtual Status RunSubtransaction(Action action) = 0;
  // Call when an error leaves a volatile routine. The transaction cannot commit until a rollback
  // has undone the call.
  virtual void RecordFailedCall() = 0;
  // True for an error that ends the session, which no exception handler may catch.
  virtual bool IsFatal(const Status& error) = 0;
  // Call when a handler catches `error`. A missing privilege is audited. As in PostgreSQL,
  // statement_timeout is not raised again.
  virtual void RecordCaughtError(const Status& error) = 0;
  // Ends the transaction and starts another. Requires that no execution is open.
  virtual Status RestartTransaction(bool should_commit, bool is_chained) = 0;
  // Runs `action` with the SET clauses of `routine` and, for SECURITY DEFINER, as its owner.
  virtual Status RunWithRoutineSettings(const Routine& routine, Action action) = 0;
  // Checks a SET or RESET clause of a definition.
  virtual Result<SetClause> EvaluateSetClause(const PgQuery__VariableSetStmt& node) = 0;
  virtual bool IsSettingEnabled(std::string_view name, bool default_value) = 0;
  virtual Status SendNotice(NoticeSeverity severity, const Status& notice) = 0;

  virtual bool HasCursor(std::string_view name) = 0;
  virtual std::string GenerateCursorName() = 0;
  // Requires LockAndAuthorize for `plan`. The cursor sees what the innermost statement sees, and
  // copies `parameters`.
  virtual Status OpenCursor(std::string_view name, std::shared_ptr<const CompiledStatement> plan,
                            std::span<const Value> parameters) = 0;
  // `consume` must run no statement.
  virtual Status ReadCursor(std::string_view name, RowConsumer consume) = 0;
  virtual Status CloseCursor(std::string_view name) = 0;
  // Runs `action` and closes the cursor, whose remaining rows survive RestartTransaction until
  // then.
  virtual Status RunCursorLoop(std::string_view name, Action action) = 0;

 protected:
  explicit RoutineHost(PlpgsqlCompiler plpgsql_compiler) : plpgsql_compiler_(plpgsql_compiler) {}
  ~RoutineHost() = default;

 private:
  const PlpgsqlCompiler plpgsql_compiler_;
  const Frame* innermost_frame_ = nullptr;
  int trigger_depth_ = 0;
  const TriggerCall* trigger_call_ = nullptr;
  Type last_record_type_;
};

}  // namespace tallydb::sql
