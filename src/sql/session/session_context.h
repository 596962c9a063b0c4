#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <string>

#include "base/audit_log.h"
#include "sql/routines/routine_host.h"
#include "sql/session/active_statement.h"
#include "sql/session/node_state.h"
#include "sql/session/statement_cache.h"
#include "sql/session/transaction_block.h"
#include "sql/system/system_state.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {

class StatementRunner;

// The identity, settings and transaction of one session, and the services that SQL functions and
// system views use. It is listed in NodeState::sessions while it exists.
class SessionContext final : public SessionServices, private SystemState {
 public:
  SessionContext(NodeState& node, ClientConnection& connection, const SessionOptions& options,
                 const Role& role, std::string database_name,
                 const SessionSettings::ValuesPointer& settings);
  ~SessionContext() override;

  NodeState& GetNode() { return node_; }
  ClientConnection& GetConnection() { return connection_; }
  TransactionConnection& GetTransactionConnection() { return transactions_; }
  // True during a statement, so that a command which starts then is nested.
  bool HasCurrentStatement() const { return current_statement_ != nullptr; }
  ActiveStatement* GetCurrentStatement() const { return current_statement_; }
  // Of the current statement. Without one, the scope cannot read or write.
  StatementScope& GetStatement() const { return *GetEnvironment().statement; }
  std::span<ActiveStatement* const> GetOpenStatements() const { return open_statements_; }
  TransactionCatalog& GetTransactionCatalog() { return catalog_; }
  SessionSettings& GetSettings() { return settings_; }
  TransactionBlock& GetBlock() { return block_; }
  EvaluationContext& GetEvaluationContext() { return evaluation_; }
  const ExecutionEnvironment& GetEnvironment() const {
    return current_statement_ != nullptr ? current_statement_->GetEnvironment() : environment_;
  }
  // The role whose privileges apply.
  ObjectId GetRoleId() const {
    if (definer_role_id_ != kNoObjectId) return definer_role_id_;
    const ObjectId selected_role_id = settings_.Get()->role_id;
    return selected_role_id != kNoObjectId ? selected_role_id : role_id_;
  }
  // The owner of the innermost running SECURITY DEFINER routine, or kNoObjectId.
  // Fails if the node has more sessions of `role`, including this one, than its limit.
  Status CheckConnectionLimit(const Role& role) const;

  ObjectId GetDefinerRoleId() const { return definer_role_id_; }
  void SetDefinerRoleId(ObjectId role_id) { definer_role_id_ = role_id; }
  NameTrust& GetNameTrust() { return name_trust_; }
  ObjectId GetSessionRoleId() const { return role_id_; }
  // Set while DDL runs. Functions that it calls must not use this table.
  std::optional<ObjectId>& GetAlteredTableId() { return altered_table_id_; }
  // Not null while event triggers on ddl_command_end run.
  const Result<std::vector<DefinitionCommand>>*& GetFinishedCommands() {
    return finished_commands_;
  }
  RoutineHost& GetRoutineHost() { return *routine_host_; }
  void SetStatementRunner(const StatementRunner& runner) { statement_runner_ = &runner; }
  void SetRoutineHost(RoutineHost& host) { routine_host_ = &host; }

  // Call first for each message of the client. Sets the statement timestamp and the deadline.
  void BeginMessage();
  // As in PostgreSQL, statement_timeout runs from the first message of a statement until it
  // completes, and not during the deferred work of a commit. StartTimeout keeps a running timeout.
  void StartTimeout();
  // Removes the deadline of the session and its running statements, if it has expired.
  void ClearExpiredTimeout();
  void StopTimeoutOutsideStatement() {
    if (!HasCurrentStatement()) deadline_ = kNoDeadline;
  }
  // `text` must stay valid until the end of the current message.
  void SetSimpleQueryText(std::string_view text) { simple_query_text_ = text; }
  StatementOptions MakeStatementOptions() const {
    return {.lock_timeout = settings_.Get()->lock_timeout, .deadline = deadline_};
  }
  void SendNotice(NoticeSeverity severity, const Status& notice);
  void DiscardSequenceValues();

  // These feed pg_stat_activity. ReportIdle also sends the parameters that have changed.
  void ReportActive(const ParsedStatementPointer& statement);
  void ReportIdle();
  // These feed pg_stat_statements and the log of slow statements, for the last ReportActive.
  void ReportCompletion(uint64_t row_count);
  void ReportFailure(const Status& error);
  void BeginReplicationWait();
  void EndReplicationWait();
  std::atomic<WaitEvent>& GetWaitEvent() { return activity_.wait_event; }
  // Audits a statement that defines objects, roles or privileges, and later its transaction's end.
  void AuditDefinition(const ParsedStatement& statement, const Status& outcome);
  // Counts the session's successful audited statements that no rollback to a savepoint has undone.
  uint64_t GetAuditedStatementCount() const { return audited_statement_count_; }
  void AuditSavepointRollback(uint64_t savepoint_statement_count);
  void AuditTransactionEnd(std::string_view outcome, std::string_view gid = {}) {
    if (std::exchange(has_audited_statement_, false)) [[unlikely]]
      WriteSessionAuditRecord("transaction_end",
                              {{"outcome", std::string(outcome)}, {"gid", std::string(gid)}});
  }
  // Thread-safe.
  void Cancel();
  void WakeConnection() const {
    if (wake_) wake_();
  }
  void TerminateConnection(std::string message) const {
    if (terminate_) terminate_(std::move(message));
  }

  const Catalog& GetCatalog() override { return *catalog_.Get(); }
  SystemState& GetSystemState() override { return *this; }
  Result<Oid> ResolveObjectName(TypeId alias_type, std::string_view name) override;
  std::string FormatObjectName(TypeId alias_type, Oid oid) override;
  RoutineCaller& GetRoutineCaller() override { return *routine_host_; }
  std::string_view GetUserName() override;
  Oid GetCurrentRoleId() override { return GetRoleId(); }
  std::string_view GetSessionUserName() override { return user_name_; }
  std::string_view GetDatabaseName() override { return database_name_; }
  int32_t GetProcessId() override { return process_id_; }
  std::string GetClientQuery() override {
    return simple_query_text_.empty() && activity_.statement
               ? activity_.statement->GetTree()->GetText()
               : std::string(simple_query_text_);
  }
  Result<std::string> GetSetting(std::string_view name) override;
  Status SetSetting(std::string_view name, std::optional<std::string_view> value,
                    bool is_local) override;
  Result<int64_t> AdvanceSequence(Oid sequence_id) override;
  Result<int64_t> AdvanceIdentitySequence(Oid sequence_id) override;
  Result<SequenceState> ReadSequence(Oid sequence_id, bool accepts_usage) override;
  Result<int64_t> GetCurrentSequenceValue(std::optional<Oid> sequence_id) override;
  Status SetSequenceValue(Oid sequence_id, int64_t value, bool is_called) override;
  Result<bool> AcquireAdvisoryLock(const AdvisoryLock& lock, bool should_wait) override;
  bool ReleaseAdvisoryLock(const AdvisoryLock& lock) override;
  void ReleaseAllAdvisoryLocks() override { transactions_.ReleaseSessionAdvisoryLocks(); }
  Status SleepFor(Duration duration) override { return GetStatement().Sleep(duration); }
  // See MemoryAccount::AdmitObject.
  Status AdmitRetainedObject(size_t held_count) {
    return StatementWaiter(transactions_, MakeStatementOptions()).AdmitRetainedObject(held_count);
  }
  Status CheckInterrupts() override { return GetStatement().CheckInterrupts(); }
  Result<bool> SignalConnection(int32_t process_id, bool should_terminate) override;
  Status AddNotification(std::string_view channel, std::string_view payload) override {
    return block_.GetNotifications().AddNotification(channel, payload);
  }
  std::vector<std::string> ListChannels() override {
    const auto& channels = block_.GetNotifications().GetChannels();
    return {channels.begin(), channels.end()};
  }
  bool IsInRecovery() override;
  Result<std::optional<uint64_t>> GetTransactionId(bool should_assign) override;
  Result<std::optional<std::string_view>> GetTransactionStatus(uint64_t transaction_id) override;
  LogIndex GetLastCommitIndex() override { return transactions_.GetLastCommitIndex(); }
  Result<LogIndex> GetAppliedIndex() override { return GetStatement().GetSnapshotIndex(); }
  Status WaitForIndex(LogIndex index) override { return GetStatement().WaitForIndex(index); }

 private:
  friend class ActiveStatement;

  // What other sessions see of this one.
  struct Activity {
    std::mutex mutex;
    std::atomic<bool> is_active = false;
    std::atomic<WaitEvent> wait_event = WaitEvent::kNone;
    std::atomic<BlockState> block_state = BlockState::kIdle;
    ParsedStatementPointer statement;
    std::string large_statement_text;  // Replaces a large `statement` in an idle session.
    std::string application_name;
    int64_t transaction_timestamp = 0;
    int64_t statement_timestamp = 0;
  };

  Result<std::vector<PreparedTransaction>> ListPreparedTransactions() override;
  Status VisitGidOutcomePage(KeyRange& remaining_gids,
                             absl::FunctionRef<Status(const GidOutcome&)> visit) override;
  std::vector<Connection> ListConnections() override;
  Result<int64_t> EstimateSizeBytes(std::span<const KeyspaceId> keyspaces) override;
  std::string_view GetClientHost() override { return client_address_; }

  std::vector<LockInfo> ListLocks() override;

  std::vector<LockWait> ListLockWaits() override;
  std::vector<LockWait> ListLockBlockers(int32_t process_id) override;
  LockWait DescribeLockWait(const LockWaitInfo& info);
  std::vector<LockContentionInfo> ListLockContention() override {
    return node_.transaction_manager.ListLockContention();
  }
  std::vector<StatementSummary> ListStatementSummaries() override;
  Status RunNodeCommand(NodeCommand command) override;
  std::vector<GroupMember> ListGroupMembers() override;
  std::vector<Setting> ListSettings() override;
  Result<std::vector<DefinitionCommand>> ListDefinitionCommands() override;
  void VisitPreparedStatements(NamedStatementVisitor visit) override;
  void VisitCursors(NamedStatementVisitor visit) override;

  Connection DescribeConnection(bool should_include_activity);
  void LogIfSlow(Duration duration, std::string_view subject);
  void WriteSessionAuditRecord(std::string_view event, AuditFields fields);
  void ReportChangedParameters();
  void ApplyChangedSettings();
  // Returns the settings that describe the session or its transaction instead of configuring it.
  Status SetRole(std::string_view name, bool is_local);

  std::vector<Setting> ListComputedSettings();
  // Locks the sequence against DDL. The role needs one of `privileges`, if there are any.
  Result<const Sequence*> OpenSequence(Oid sequence_id, PrivilegeSet privileges,
                                       TableLockMode mode = TableLockMode::kRowExclusive);
  Result<int64_t> DrawSequenceValue(Oid sequence_id, PrivilegeSet privileges);

  NodeState& node_;
  ClientConnection& connection_;
  const int32_t process_id_;
  const ObjectId role_id_;
  const std::string user_name_;
  const std::string database_name_;
  const std::string client_address_;
  const std::function<void(std::string)> terminate_;
  const std::function<void()> wake_;
  const WallTime connect_time_ = GetSystemWallTime();

  TransactionConnection transactions_;
  StatementScope idle_scope_{transactions_};  // Never begins.
  ActiveStatement* current_statement_ = nullptr;
  std::vector<ActiveStatement*> open_statements_;  // Between their Begin and End.
  MonotonicTime deadline_ = kNoDeadline;
  std::string_view simple_query_text_;
  RoutineHost* routine_host_ = nullptr;
  const StatementRunner* statement_runner_ = nullptr;
  std::optional<ObjectId> altered_table_id_;
  const Result<std::vector<DefinitionCommand>>* finished_commands_ = nullptr;
  ObjectId definer_role_id_ = kNoObjectId;
  NameTrust name_trust_;
  TransactionCatalog catalog_;
  SessionSettings settings_;
  EvaluationContext evaluation_;
  ExecutionEnvironment environment_;
  TransactionBlock block_;

  absl::flat_hash_map<ObjectId, int64_t> current_sequence_values_;
  std::optional<ObjectId> last_sequence_id_;

  SessionSettings::ValuesPointer reported_settings_;
  std::optional<bool> was_reported_as_replica_;
  Activity activity_;
  MonotonicTime statement_start_time_ = kNoDeadline;  // Until the statement's end is reported.
  MonotonicTime replication_wait_start_time_ = kNoDeadline;
  bool has_audited_statement_ = false;
  uint64_t audited_statement_count_ = 0;
  uint64_t default_settings_version_ = 0;
};

}  // namespace tallydb::sql
