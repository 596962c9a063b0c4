#include "sql/session/session_context.h"

#include <absl/strings/ascii.h>

#include "sql/names/object_names.h"
#include "sql/types/time_zone.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/locks/table_locks.h"
#include "transaction/primary_state.h"
#include "transaction/two_phase/version1_locks.h"

namespace tallydb::sql {
namespace {

const char* FormatBoolean(bool flag) { return flag ? "on" : "off"; }

std::string MakeAdvisoryLockName(const SessionServices::AdvisoryLock& lock) {
  std::string name(1, lock.is_key_pair ? 'p' : 'k');
  AppendBigEndian(name, lock.key);
  return name;
}

}  // namespace

SessionContext::SessionContext(NodeState& node, ClientConnection& connection,
                               const SessionOptions& options, const Role& role,
                               std::string database_name,
                               const SessionSettings::ValuesPointer& settings)
    : node_(node),
      connection_(connection),
      process_id_(static_cast<int32_t>(node.transaction_manager.AllocateConnectionId())),
      role_id_(role.id),
      user_name_(role.name),
      database_name_(std::move(database_name)),
      client_address_(options.client_address),
      terminate_(options.terminate),
      wake_(options.wake),
      transactions_(node.transaction_manager, process_id_),
      catalog_(node.catalog_cache, transactions_,
               [this] {
                 return TransactionCatalog::NameSettings{settings_.Get()->search_path, GetRoleId(),
                                                         settings_.Get()->refuses_policies,
                                                         name_trust_};
               }),
      settings_(settings, [this] { ApplyChangedSettings(); }),
      evaluation_{.session = this},
      environment_{.statement = &idle_scope_,
                   .evaluation = &evaluation_,
                   .memory_budget = &node.transaction_manager.GetWorkMemoryBudget(),
                   .spill_directory = node.transaction_manager.GetOptions().temporary_directory},
      block_(*this) {
  ApplyChangedSettings();
  environment_.catalog = &catalog_;

  environment_.deferred_checks = &block_.GetDeferredChecks();
  const std::lock_guard lock(node_.sessions_mutex);
  node_.sessions[process_id_] = this;
}

SessionContext::~SessionContext() {
  AuditTransactionEnd("rollback");
  const std::lock_guard lock(node_.sessions_mutex);
  node_.sessions.erase(process_id_);
  node_.temporary_schema_ids.erase(catalog_.GetTemporarySchema().id);
}

void SessionContext::BeginMessage() {
  simple_query_text_ = {};
  evaluation_.statement_timestamp = ConvertToTimestamp(GetSystemWallTime());
  if (block_.GetState() == BlockState::kIdle) {
    evaluation_.transaction_timestamp = evaluation_.statement_timestamp;
    if (default_settings_version_ != node_.default_settings_version) [[unlikely]] {
      default_settings_version_ = node_.default_settings_version;
      settings_.ReplaceDefaults(*node_.default_settings.load());
    }
  }
  // A timeout that has expired between two messages has no effect.
  ClearExpiredTimeout();
  StartTimeout();
}

void SessionContext::StartTimeout() {
  const Duration timeout = settings_.Get()->statement_timeout;
  if (timeout == Duration::zero()) {
    deadline_ = kNoDeadline;
  } else if (deadline_ == kNoDeadline) {
    deadline_ = GetSystemMonotonicTime() + timeout;
  }
}

void SessionContext::ClearExpiredTimeout() {
  if (deadline_ == kNoDeadline || deadline_ > GetSystemMonotonicTime()) return;
  deadline_ = kNoDeadline;
  for (ActiveStatement* statement = current_statement_; statement != nullptr;
       statement = statement->GetOuterStatement()) {
    StatementOptions options = statement->GetScope().GetOptions();
    options.deadline = kNoDeadline;
    statement->GetScope().SetOptions(options);
  }
}

void SessionContext::ApplyChangedSettings() {
  const SettingValues& settings = *settings_.Get();
  evaluation_.time_zone = settings.time_zone;
  evaluation_.styles = settings.styles;
  evaluation_.client_encoding = settings.client_encoding;
  evaluation_.extra_float_digits = settings.extra_float_digits;
  for (ActiveStatement* statement = current_statement_; statement != nullptr;
       statement = statement->GetOuterStatement()) {
    statement->RefreshSettings();
  }
}

void SessionContext::SendNotice(NoticeSeverity severity, const Status& notice) {
  if (severity >= settings_.Get()->minimum_notice_severity) {
    connection_.SendNotice(severity, notice.GetFields());
  }
}

std::string_view SessionContext::GetUserName() {
  const Role* role = GetRoleId() != role_id_ ? GetCatalog().FindRole(GetRoleId()) : nullptr;
  return role != nullptr ? role->name : user_name_;
}

Status SessionContext::CheckConnectionLimit(const Role& role) const {
  if (role.connection_limit < 0 || role.is_superuser) return MakeOkStatus();
  const std::lock_guard lock(node_.sessions_mutex);
  const auto has_role = [&](const auto& entry) { return entry.second->role_id_ == role.id; };
  if (std::ranges::count_if(node_.sessions, has_role) <= role.connection_limit)
    return MakeOkStatus();
  return MakeError(StatusCode::kTooManyConnections, "too many connections for role \"{}\"",
                   role.name);
}

Status SessionContext::SetRole(std::string_view name, bool is_local) {
  if (definer_role_id_ != kNoObjectId)
    return {StatusCode::kInsufficientPrivilege,
            "cannot set parameter \"role\" within security-definer function"};
  const Role* role = nullptr;
  if (name != "none") {
    RETURN_IF_ERROR(catalog_.RefreshCatalog());
    role = GetCatalog().FindRole(name);
    if (role == nullptr)
      return MakeError(StatusCode::kInvalidParameterValue, "role \"{}\" does not exist", name);
    if (!GetCatalog().HasPrivilegesOfRole(role_id_, role->id))
      return MakeError(StatusCode::kInsufficientPrivilege, "permission denied to set role \"{}\"",
                       name);
  }
  settings_.SetRole(role != nullptr ? role->id : kNoObjectId, is_local);
  return MakeOkStatus();
}

void SessionContext::Cancel() {
  transactions_.Interrupt({StatusCode::kQueryCanceled, "canceling statement due to user request"});
}

bool SessionContext::IsInRecovery() { return !transactions_.TryAttachToPrimary(); }

Result<Oid> SessionContext::ResolveObjectName(TypeId alias_type, std::string_view name) {
  return sql::ResolveObjectName(GetCatalog(), alias_type, name);
}

std::string SessionContext::FormatObjectName(TypeId alias_type, Oid oid) {
  return sql::FormatObjectName(GetCatalog(), alias_type, oid);
}

Result<std::vector<SystemState::DefinitionCommand>> SessionContext::ListDefinitionCommands() {
  if (finished_commands_ != nullptr) return *finished_commands_;
  return MakeUnsupportedError(
      "pg_event_trigger_ddl_commands() outside an event trigger on ddl_command_end");
}

// ---- Settings ----

std::vector<SystemState::Setting> SessionContext::ListComputedSettings() {
  const IsolationLevel isolation_level = transactions_.IsInTransaction()
                                             ? transactions_.GetTransaction().GetIsolationLevel()
                                             : settings_.Get()->default_isolation_level;
  const Role* selected_role = GetCatalog().FindRole(settings_.Get()->role_id);
  return {
      {"in_hot_standby", FormatBoolean(IsInRecovery())},
      {"is_superuser", FormatBoolean(GetCatalog().IsSuperuser(
                           selected_role != nullptr ? selected_role->id : role_id_))},
      {"max_connections", std::to_string(node_.maximum_session_count)},
      {"max_prepared_transactions",
       std::to_string(node_.transaction_manager.GetOptions().maximum_prepared_transaction_count)},
      {"role", selected_role != nullptr ? selected_role->name : "none"},
      {"session_authorization", user_name_},
      {"transaction_isolation", std::string(FormatIsolationLevel(isolation_level))},
      {"transaction_read_only", FormatBoolean(block_.IsReadOnly() || IsInRecovery())},
  };
}

std::vector<SystemState::Setting> SessionContext::ListSettings() {
  std::vector<Setting> settings = ListComputedSettings();
  settings_.Get()->VisitSettings([&](std::string_view name, std::string_view text, bool) {
    settings.push_back({std::string(name), std::string(text), *SettingValues().Get(name)});
  });
  std::ranges::sort(settings, {},
                    [](const Setting& setting) { return absl::AsciiStrToLower(setting.name); });
  return settings;
}

Result<std::string> SessionContext::GetSetting(std::string_view name) {
  const std::string canonical_name = GetCanonicalSettingName(name);
  for (Setting& setting : ListComputedSettings()) {
    if (setting.name == canonical_name) return std::move(setting.value);
  }
  return settings_.GetText(name);
}

Status SessionContext::SetSetting(std::string_view name, std::optional<std::string_view> value,
                                  bool is_local) {
  const std::string canonical_name = GetCanonicalSettingName(name);
  if (canonical_name == "transaction_isolation") {
    if (!value) return block_.SetIsolationLevel(settings_.Get()->default_isolation_level);
    ASSIGN_OR_RETURN(const IsolationLevel level, ParseIsolationLevel(name, *value));
    return block_.SetIsolationLevel(level);
  }
  if (canonical_name == "transaction_read_only") {
    ASSIGN_OR_RETURN(const bool is_read_only, ParseBooleanSetting(name, value.value_or("off")));
    return block_.SetReadOnly(is_read_only);
  }
  if (canonical_name == "role") return SetRole(value.value_or("none"), is_local);
  if (canonical_name == "session_authorization") {
    if (!value || *value == user_name_) return SetRole("none", is_local);
    if (GetCatalog().IsSuperuser(role_id_))
      return MakeUnsupportedError("SET SESSION AUTHORIZATION");
    return {StatusCode::kInsufficientPrivilege, "permission denied to set session authorization"};
  }
  if (canonical_name == "session_replication_role" && !GetCatalog().IsSuperuser(GetRoleId()))
    return MakeError(StatusCode::kInsufficientPrivilege,
                     "permission denied to set parameter \"{}\"", name);
  for (const Setting& setting : ListComputedSettings()) {
    if (setting.name != canonical_name) continue;
    return MakeError(StatusCode::kCantChangeRuntimeParameter, "parameter \"{}\" cannot be changed",
                     name);
  }
  RETURN_IF_ERROR(CheckCanChangeSetting(name, GetCatalog().IsSuperuser(GetRoleId())));
  RETURN_IF_ERROR(settings_.Set(name, value, is_local));
  constexpr size_t kUsualSettingSizeBytes = 256;
  const bool is_large = name.size() + value.value_or("").size() > kUsualSettingSizeBytes;
  return is_large && !is_local ? AdmitRetainedObject(SIZE_MAX) : MakeOkStatus();
}

void SessionContext::ReportChangedParameters() {
  const bool is_replica = IsInRecovery();
  if (was_reported_as_replica_ != is_replica) {
    was_reported_as_replica_ = is_replica;
    connection_.SendParameterStatus("in_hot_standby", FormatBoolean(is_replica));
  }
  if (reported_settings_ == settings_.Get()) return;
  if (!reported_settings_) {
    connection_.SendParameterStatus("is_superuser",
                                    FormatBoolean(GetCatalog().IsSuperuser(role_id_)));
    connection_.SendParameterStatus("session_authorization", user_name_);
  }
  settings_.Get()->VisitSettings(
      [&](std::string_view name, std::string_view text, bool is_reported) {
        if (is_reported && (!reported_settings_ || *reported_settings_->Get(name) != text)) {
          connection_.SendParameterStatus(name, text);
        }
      });
  reported_settings_ = settings_.Get();
  const std::lock_guard lock(activity_.mutex);
  activity_.application_name = *reported_settings_->Get("application_name");
}

// ---- Sequences ----

Result<const Sequence*> SessionContext::OpenSequence(Oid sequence_id, PrivilegeSet privileges,
                                                     TableLockMode mode) {
  if (transactions_.IsOnPrimary()) {
    RETURN_IF_ERROR(GetStatement().LockTable(sequence_id, mode));
    // As in PostgreSQL, the lock of a sequence function belongs to the top-level transaction.
    if (mode == TableLockMode::kRowExclusive)
      TableLocks::RetainUntilTransactionEnd(transactions_.GetLocks().GetOwner(),
                                            {sequence_id, mode});
    RETURN_IF_ERROR(catalog_.RefreshCatalog());
  }
  const Catalog& catalog = GetCatalog();
  const Relation relation = catalog.FindRelation(sequence_id);
  if (relation.sequence == nullptr) {
    return MakeError(relation.Exists() ? StatusCode::kWrongObjectType : StatusCode::kUndefinedTable,
                     "\"{}\" is not a sequence", FormatObjectName(TypeId::kRegclass, sequence_id));
  }
  const Sequence& sequence = *relation.sequence;
  if ((catalog.GetPrivileges(GetRoleId(), sequence.access) & privileges) != 0) return &sequence;
  if (privileges == 0) return &sequence;
  return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for sequence {}",
                   sequence.name);
}

Result<SessionServices::SequenceState> SessionContext::ReadSequence(Oid sequence_id,
                                                                    bool accepts_usage) {
  const PrivilegeSet privileges = kPrivilegeSelect | (accepts_usage ? kPrivilegeUsage : 0);
  // As in PostgreSQL, pg_sequence_last_value() waits for ALTER SEQUENCE, and a SELECT does not.
  const TableLockMode mode =
      accepts_usage ? TableLockMode::kRowExclusive : TableLockMode::kAccessShare;
  SequenceAllocator::Position position;
  // A concurrent ALTER SEQUENCE can replace the counter, and delete its row during the read.
  for (ObjectId counter_id = kNoObjectId;;) {
    ASSIGN_OR_RETURN(const Sequence* sequence, OpenSequence(sequence_id, privileges, mode));
    if (std::exchange(counter_id, sequence->counter_id) == sequence->counter_id)
      return SequenceState{position.last_value, position.is_called};
    ASSIGN_OR_RETURN(position, transactions_.IsOnPrimary()
                                   ? node_.sequence_allocator.GetPosition(transactions_, *sequence)
                                   : ReadReservedPosition(GetStatement(), *sequence));
  }
}

Result<int64_t> SessionContext::AdvanceSequence(Oid sequence_id) {
  return DrawSequenceValue(sequence_id, kPrivilegeUsage | kPrivilegeUpdate);
}

Result<int64_t> SessionContext::AdvanceIdentitySequence(Oid sequence_id) {
  return DrawSequenceValue(sequence_id, 0);
}

Result<int64_t> SessionContext::DrawSequenceValue(Oid sequence_id, PrivilegeSet privileges) {
  RETURN_IF_ERROR(block_.CheckWritable("nextval()"));
  ASSIGN_OR_RETURN(const Sequence* sequence, OpenSequence(sequence_id, privileges));
  ASSIGN_OR_RETURN(const int64_t value, node_.sequence_allocator.AllocateValue(
                                            transactions_, *sequence, &GetStatement().GetWaiter()));
  last_sequence_id_ = sequence_id;
  return current_sequence_values_[sequence_id] = value;
}

Result<int64_t> SessionContext::GetCurrentSequenceValue(std::optional<Oid> sequence_id) {
  if (!sequence_id) {
    if (last_sequence_id_) {
      Result<int64_t> value = GetCurrentSequenceValue(last_sequence_id_);
      if (value.IsOk() || value.GetStatus().GetCode() != StatusCode::kUndefinedTable) return value;
    }
    return Status(StatusCode::kObjectNotInPrerequisiteState,
                  "lastval is not yet defined in this session");
  }
  ASSIGN_OR_RETURN(const Sequence* sequence,
                   OpenSequence(*sequence_id, kPrivilegeUsage | kPrivilegeSelect));
  const auto entry = current_sequence_values_.find(*sequence_id);
  if (entry != current_sequence_values_.end()) return entry->second;
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "currval of sequence \"{}\" is not yet defined in this session", sequence->name);
}

Status SessionContext::SetSequenceValue(Oid sequence_id, int64_t value, bool is_called) {
  RETURN_IF_ERROR(block_.CheckWritable("setval()"));
  ASSIGN_OR_RETURN(const Sequence* sequence, OpenSequence(sequence_id, kPrivilegeUpdate));
  if (value < sequence->minimum_value || value > sequence->maximum_value) {
    return MakeError(StatusCode::kNumericValueOutOfRange,
                     "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                     sequence->name, sequence->minimum_value, sequence->maximum_value);
  }
  RETURN_IF_ERROR(
      node_.sequence_allocator.SetPosition(transactions_, *sequence, {value, is_called}));
  if (is_called) current_sequence_values_[sequence_id] = value;
  return MakeOkStatus();
}

void SessionContext::DiscardSequenceValues() {
  current_sequence_values_.clear();
  last_sequence_id_.reset();
}

// ---- Advisory locks ----

Result<bool> SessionContext::AcquireAdvisoryLock(const AdvisoryLock& lock, bool should_wait) {
  const WaitPolicy policy = should_wait ? WaitPolicy::kWait : WaitPolicy::kNoWait;
  // A prepare of release 0.1.0 can hold the lock of the same text under another key.
  if (transactions_.IsOnPrimary() && transactions_.GetPrimary().has_restored_version1_locks) {
    Status status = GetStatement().LockTable(kHashedAdvisoryKeyLock.table_id,
                                             kHashedAdvisoryKeyLock.mode, policy);
    if (!should_wait && status.GetCode() == StatusCode::kLockNotAvailable) return false;
    RETURN_IF_ERROR(
        std::move(status).WithHint("Decide the transactions that were prepared before the upgrade: "
                                   "hashtext gave them other lock keys."));
  }
  return GetStatement().AcquireAdvisoryLock(MakeAdvisoryLockName(lock), lock.is_shared,
                                            !lock.is_transaction_scoped, policy);
}

bool SessionContext::ReleaseAdvisoryLock(const AdvisoryLock& lock) {
  if (transactions_.ReleaseSessionAdvisoryLock(MakeAdvisoryLockName(lock), lock.is_shared)) {
    return true;
  }
  SendNotice(NoticeSeverity::kWarning,
             MakeError(StatusCode::kWarning, "you don't own a lock of type {}",
                       lock.is_shared ? "ShareLock" : "ExclusiveLock"));
  return false;
}

}  // namespace tallydb::sql
