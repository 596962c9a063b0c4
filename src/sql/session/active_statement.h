#pragma once

#include <optional>
#include <span>

#include "sql/executor/statement.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

class SessionContext;

// One statement from its start to its end, however it was sent: its snapshot, the catalog version
// that belongs to it, its timeouts and its execution. A session can have any number, nested or
// interleaved. The object can be reused after End.
class ActiveStatement {
 public:
  // Makes a statement the session's current one, with the deadline of the client's message. Every
  // method that returns a Status requires an Activation, so no deadline outlives its message.
  class Activation {
   public:
    explicit Activation(ActiveStatement& statement);
    Activation(const Activation&) = delete;
    ~Activation();

   private:
    ActiveStatement& statement_;
  };

  explicit ActiveStatement(SessionContext& context);
  ActiveStatement(const ActiveStatement&) = delete;
  ~ActiveStatement() { End(); }

  StatementScope& GetScope() { return scope_; }
  const ExecutionEnvironment& GetEnvironment() const { return environment_; }
  // Returns the statement that was current before the Activation, or nullptr.
  ActiveStatement* GetOuterStatement() const { return outer_statement_; }
  bool HasBegun() const { return has_begun_; }

  // Starts an implicit transaction if there is none, fixes the writes that the statement sees, and
  // moves the session to its catalog version. `snapshot` applies inside an outer statement, which
  // must not end first. Can be called again, also in a later transaction.
  Status Begin(NestedSnapshot snapshot = NestedSnapshot::kNewSnapshot);
  // As Begin, for a statement that can outlive the outer one, such as that of a cursor.
  Status BeginDetached();
  // As Begin, for a statement that only resolves names and locks tables.
  Status BeginAnalysis();
  // Call in each later Activation of a statement that has begun.
  Status Resume();
  // Call before the transaction ends, or rolls back to a savepoint that precedes Begin.
  void End();
  // As End, for a CALL or DO that continues in the next transaction without a snapshot.
  void EndScope();
  // As End, after the successful execution or description of `plan`.
  void Complete(const CompiledStatement& plan);

  // The caller has locked the tables of `plan`. Both arguments must live until the end.
  // StatementExecution describes `is_read_to_end`.
  void StartExecution(const CompiledStatement& plan, std::span<const Value> parameters,
                      bool is_read_to_end = false);
  // For a cursor, after StartExecution.
  Status LockPartitionsAndTakeSnapshot() {
    RETURN_IF_ERROR(execution_->LockPartitions());
    return scope_.GetReader().TakeSnapshot();
  }
  void SetReadToEnd() { execution_->SetReadToEnd(); }
  bool IsExecuting() const { return execution_.has_value(); }
  // Returns false, and completes the statement, after the last row.
  Result<bool> FetchRow();
  // Valid until the next FetchRow.
  std::span<const Value> GetRow() const { return execution_->GetRow(); }
  // The count of the command tag, after FetchRow has returned false.
  uint64_t GetRowCount() const { return row_count_; }

  // The tables that DDL of this session must not change before End. StartExecution sets them.
  void SetUsedTables(std::span<const TableUse> tables) { used_tables_ = tables; }
  std::span<const TableUse> GetUsedTables() const { return used_tables_; }
  // Applies the session's current settings to the rest of the execution.
  void RefreshSettings() {
    if (execution_) execution_->RefreshSettings();
  }

 private:
  Status BeginScope(StatementScope* parent, NestedSnapshot snapshot);
  ActiveStatement* FindParentStatement() const;
  void ReleaseResources();

  SessionContext& context_;
  StatementScope scope_;
  ExecutionEnvironment environment_;
  ActiveStatement* outer_statement_ = nullptr;
  bool is_activated_ = false;
  bool has_begun_ = false;
  bool is_scope_ended_ = false;  // From EndScope until the next Begin.
  std::span<const TableUse> used_tables_;
  const CompiledStatement* plan_ = nullptr;
  std::optional<StatementExecution> execution_;
  uint64_t row_count_ = 0;
};

// A statement that is the current one for the lifetime of a local variable.
class ScopedStatement final : public ActiveStatement {
 public:
  using ActiveStatement::ActiveStatement;

 private:
  const Activation activation_{*this};
};

}  // namespace tallydb::sql
