#pragma once

#include <optional>
#include <string>

#include "sql/routines/routine_host.h"
#include "sql/session/active_statement.h"
#include "sql/session/node_state.h"
#include "sql/session/session_activity.h"
#include "sql/session/session_audit.h"
#include "sql/session/session_sequences.h"
#include "sql/session/session_system_state.h"
#include "sql/session/statement_cache.h"
#include "sql/session/transaction_block.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {

// The identity, settings and transaction of one session, and the services that SQL functions use.
// It is listed in NodeState::sessions while it exists.
class SessionContext final : public SessionServices {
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
  SessionActivity& GetActivity() { return activity_; }
  SessionAudit& GetAudit() { return audit_; }
  SessionSequences& GetSequences() { return sequences_; }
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
  std::string_view GetRoleName();
  // Fails if the node has more sessions of `role`, including this one, than its limit.
  Status CheckConnectionLimit(const Role& role) const;

  // The owner of the innermost running SECURITY DEFINER routine, or kNoObjectId.
  ObjectId GetDefinerRoleId() const { return definer_role_id_; }
  void SetDefinerRoleId(ObjectId role_id) {
    definer_role_id_ = role_id;
    UpdateSettingsVersion();
  }
  NameTrust& GetNameTrust() { return name_trust_; }
  ObjectId GetSessionRoleId() const { return role_id_; }
  const std::shared_ptr<const ClientTransport>& GetTransport() const { return transport_; }
  // Set while DDL runs. Functions that it calls must not use this table.
  std::optional<ObjectId>& GetAlteredTableId() { return altered_table_id_; }
  RoutineHost& GetRoutineHost() { return *routine_host_; }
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
  // Sends ParameterStatus for each reported setting that has changed since the last call.
  void ReportChangedParameters();
  // Returns the settings that describe the session or its transaction instead of configuring it.
  std::vector<SystemState::Setting> ListComputedSettings();

  // Thread-safe.
  void Cancel();
  void WakeConnection() const {
    if (wake_) wake_();
  }
  void TerminateConnection(std::string message) const {
    if (terminate_) terminate_(std::move(message));
  }

  const Catalog& GetCatalog() override { return *catalog_.Get(); }
  SessionSystemState& GetSystemState() override { return system_state_; }
  Result<Oid> ResolveObjectName(TypeId alias_type, std::string_view name) override;
  std::string FormatObjectName(TypeId alias_type, Oid oid, const Catalog* catalog) override;
  RoutineCaller& GetRoutineCaller() override { return *routine_host_; }
  std::string_view GetUserName() override;
  Oid GetCurrentRoleId() override;
  SettingReads*& GetSettingReads() override { return setting_reads_; }
  std::string EncodeSettings(const std::set<std::string>& custom_names) override;
  std::string_view GetSessionUserName() override { return user_name_; }
  std::string_view GetDatabaseName() override { return database_name_; }
  int32_t GetProcessId() override { return process_id_; }
  std::string GetClientQuery() override {
    return simple_query_text_.empty() && activity_.FindStatement()
               ? activity_.FindStatement()->GetTree()->GetText()
               : std::string(simple_query_text_);
  }
  Result<std::string> GetSetting(std::string_view name) override;
  Status SetSetting(std::string_view name, std::optional<std::string_view> value,
                    bool is_local) override;
  Result<int64_t> AdvanceSequence(Oid sequence_id) override {
    return sequences_.AdvanceSequence(sequence_id, kPrivilegeUsage | kPrivilegeUpdate);
  }
  Result<int64_t> AdvanceIdentitySequence(Oid sequence_id) override {
    return sequences_.AdvanceSequence(sequence_id, /*privileges=*/0);
  }
  Result<SequenceState> ReadSequence(Oid sequence_id, bool accepts_usage) override {
    return sequences_.ReadSequence(sequence_id, accepts_usage);
  }
  Result<int64_t> GetCurrentSequenceValue(std::optional<Oid> sequence_id) override {
    return sequences_.GetCurrentValue(sequence_id);
  }
  Status SetSequenceValue(Oid sequence_id, int64_t value, bool is_called) override {
    return sequences_.SetValue(sequence_id, value, is_called);
  }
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
  void RecordUnplannedWrite(Oid table_id) override { audit_.RecordUnplannedWrite(table_id); }
  bool IsInRecovery() override;
  void RegisterRandomUuid(std::span<char, 16> uuid) override {
    transactions_.RegisterRandomUuid(uuid);
  }
  Result<std::optional<uint64_t>> GetTransactionId(bool should_assign) override;
  Result<std::optional<std::string_view>> GetTransactionStatus(uint64_t transaction_id) override;
  LogIndex GetLastCommitIndex() override { return transactions_.GetLastCommitIndex(); }
  Result<LogIndex> GetAppliedIndex() override {
    return GetStatement().GetReader().GetSnapshotIndex();
  }
  Status WaitForIndex(LogIndex index) override { return GetStatement().WaitForIndex(index); }

 private:
  friend class ActiveStatement;

  void ApplyChangedSettings();
  void UpdateSettingsVersion() {
    evaluation_.settings_version =
        (static_cast<uint64_t>(definer_role_id_) << 32) | settings_.GetState().version;
  }
  // Without `name`, selects the role that the session started with.
  Status SetRole(std::optional<std::string_view> name, bool is_local);

  NodeState& node_;
  ClientConnection& connection_;
  const int32_t process_id_;
  const ObjectId role_id_;
  const std::string user_name_;
  const std::string database_name_;
  const std::shared_ptr<const ClientTransport> transport_;
  const std::function<void(std::string)> terminate_;
  const std::function<void()> wake_;

  TransactionConnection transactions_;
  StoredEstimates* caller_estimates_ = nullptr;
  StatementScope idle_scope_{transactions_};  // Never begins.
  ActiveStatement* current_statement_ = nullptr;
  std::vector<ActiveStatement*> open_statements_;  // Between their Begin and End.
  MonotonicTime deadline_ = kNoDeadline;
  std::string_view simple_query_text_;
  RoutineHost* routine_host_ = nullptr;
  std::optional<ObjectId> altered_table_id_;
  ObjectId definer_role_id_ = kNoObjectId;
  NameTrust name_trust_;
  SettingReads* setting_reads_ = nullptr;
  TransactionCatalog catalog_;
  SessionSettings settings_;
  EvaluationContext evaluation_;
  ExecutionEnvironment environment_;
  TransactionBlock block_;
  SessionActivity activity_{*this};
  SessionAudit audit_{*this};
  SessionSequences sequences_{*this};
  SessionSystemState system_state_{*this, node_};

  SessionSettings::ValuesPointer reported_settings_;
  std::optional<bool> was_reported_as_replica_;
  uint64_t default_settings_version_ = 0;
};

// Returns SettingValues::role_id for the value `name` of the setting "role".
Result<ObjectId> ResolveRoleSetting(const Catalog& catalog, ObjectId login_role_id,
                                    std::string_view name);

}  // namespace tallydb::sql
