#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/statement.h"
#include "sql/executor/writes/deferred_checks.h"
#include "sql/session/session_notifications.h"
#include "sql/session/settings.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

class SessionContext;

enum class BlockState : uint8_t {
  kIdle,
  kImplicit,  // Commits at the end of the Query message, or at Sync.
  kExplicit,  // After BEGIN.
  kFailed,    // After an error in kExplicit, until ROLLBACK or ROLLBACK TO SAVEPOINT.
};

// The transaction state machine of a session. It ends or rolls back the row changes, the catalog
// changes and the settings together. The caller closes its cursors before any of them.
class TransactionBlock {
 public:
  explicit TransactionBlock(SessionContext& context);

  BlockState GetState() const { return state_; }
  bool IsInBlock() const { return state_ >= BlockState::kExplicit; }
  // Also true in a Query message with several statements, and in a function.
  bool CanHaveSeveralStatements() const;
  // True if a CALL or DO of the client can end the transaction.
  bool IsSingleStatementTransaction() const {
    return !IsInBlock() && !is_in_multi_statement_query_;
  }
  void SetIsInMultiStatementQuery(bool is_in_query) { is_in_multi_statement_query_ = is_in_query; }
  // Call when a portal has started. An implicit transaction that only Parse, Bind and Describe have
  // used does not count for CheckOutsideTransaction.
  void RecordExecution() { has_executed_ = state_ != BlockState::kIdle; }
  bool HasExecuted() const { return has_executed_; }

  // Starts an implicit transaction in kIdle. Fails in kFailed.
  Status EnsureStarted();
  Status CheckNotFailed() const;
  // Fails unless the state is kIdle, or Rollback would undo no statement. `command_name` is for the
  // message.
  Status CheckOutsideTransaction(std::string_view command_name) const;
  // Requires !IsInBlock. Adopts an implicit transaction.
  Status Begin();
  // Begin for AND CHAIN. Unlike the modes of SET TRANSACTION, these remain after an error.
  Status BeginChained(IsolationLevel isolation_level, bool is_read_only);

  // Each leaves the block in kIdle, whatever it returns. Commit and Prepare require kImplicit or
  // kExplicit.
  Status Commit();
  Status Prepare(std::string_view gid, std::string_view owner, std::string_view database);
  void Rollback();

  // After an error: undoes the work since the last savepoint, or all of it.
  void Abort();
  // Makes Commit and Prepare fail, unless a rollback to an earlier savepoint precedes them.
  void RecordFailedCall() { has_failed_call_ = state_ != BlockState::kIdle; }

  Status CreateSavepoint(std::string_view name);
  Status ReleaseSavepoint(std::string_view name);
  Status RollbackToSavepoint(std::string_view name);
  // Starts at 1 and increases with each savepoint. The second method returns the number that was
  // current before `name` was created.
  uint64_t GetSavepointNumber() const { return savepoint_number_; }
  Result<uint64_t> FindSavepointNumber(std::string_view name) const;
  // As FindSavepointNumber for the last savepoint; 0 if there is none.
  uint64_t GetLastSavepointNumber() const {
    return savepoints_.empty() ? 0 : savepoints_.back().number;
  }

  // True if `table` had its current keyspace, uncommitted, when the last savepoint was created.
  bool IsKeyspaceOlderThanSavepoint(const Table& table) const;

  // Of the open transaction or, in kFailed, those that AND CHAIN would copy.
  IsolationLevel GetIsolationLevel() const { return isolation_level_; }
  bool IsReadOnly() const { return is_read_only_; }
  bool IsReadOnlyOutsideSavepoints() const {
    return savepoints_.empty() ? is_read_only_ : savepoints_.front().is_read_only;
  }
  Status SetReadOnly(bool is_read_only);
  Status SetIsolationLevel(IsolationLevel level);
  // Fails in a read-only transaction and on a replica. `command_name` is for the message.
  Status CheckWritable(std::string_view command_name) const;
  // As CheckWritable, but a read-only transaction on the primary can write temporary tables.
  Status CheckPlanIsWritable(const CompiledStatement& plan) const;
  Status CheckTablesAreWritable(std::span<const TableUse> tables,
                                std::string_view command_name) const;

  // PostgreSQL hides the writes of a portal that has reached its row limit until a command
  // completes. Here they are visible at once, so a statement that could see them gets 0A000.
  void RecordSuspendedWrites(std::span<const TableUse> tables);
  void ClearSuspendedWrites() { suspended_write_table_ids_.clear(); }
  Status CheckSuspendedWrites(const CompiledStatement& plan) const;
  SessionNotifications& GetNotifications() {
    if (!notifications_) notifications_ = std::make_unique<SessionNotifications>(context_);
    return *notifications_;
  }
  // Does nothing inside a transaction.
  void SendReceivedNotifications() {
    if (notifications_ && state_ == BlockState::kIdle) notifications_->SendReceivedNotifications();
  }

  DeferredChecks& GetDeferredChecks() { return deferred_checks_; }
  // Call before SET CONSTRAINTS. As in PostgreSQL, only the last savepoint saves the modes, and its
  // release discards them.
  void SaveConstraintModes();
  // Runs the foreign key checks and triggers that are no longer deferred or, if `is_commit`, all.
  Status RunDeferredChecks(bool is_commit);

  // For ActiveStatement: EnsureStarted, after which the transaction's modes cannot change.
  Status RegisterStatement();

 private:
  struct NamedSavepoint {
    std::string name;
    uint64_t number = 0;
    Savepoint position;
    TransactionCatalog::Changes catalog_changes;
    SessionSettings::State settings;
    bool is_read_only = false;
    DeferredChecks::Savepoint deferred_checks;
    SessionNotifications::Savepoint notifications;
    bool has_failed_call = false;
    uint64_t audited_statement_count = 0;
  };

  Result<size_t> FindSavepoint(std::string_view name) const;
  void RestoreLastSavepoint();
  Status FinishWrites(bool is_prepare);
  void Finish(bool is_committed);

  SessionContext& context_;
  const ExecutionEnvironment environment_;
  TransactionConnection& transactions_;
  TransactionCatalog& catalog_;
  SessionSettings& settings_;
  DeferredChecks deferred_checks_{environment_};
  std::unique_ptr<SessionNotifications> notifications_;  // Null until its first use.
  BlockState state_ = BlockState::kIdle;
  IsolationLevel isolation_level_ = IsolationLevel::kReadCommitted;
  bool is_read_only_ = false;
  // The modes before BEGIN or SET TRANSACTION has changed them.
  IsolationLevel initial_isolation_level_ = IsolationLevel::kReadCommitted;
  bool is_initially_read_only_ = false;
  bool has_statement_ = false;
  bool has_executed_ = false;
  bool has_failed_call_ = false;
  Status temporary_object_status_;  // The error of Prepare for work that was rolled back.
  bool is_in_multi_statement_query_ = false;
  uint64_t savepoint_number_ = 1;
  std::vector<NamedSavepoint> savepoints_;
  std::vector<ObjectId> suspended_write_table_ids_;
};

}  // namespace tallydb::sql
