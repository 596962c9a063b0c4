#include "sql/session/session_context.h"

#include "base/coding.h"
#include "sql/names/object_names.h"
#include "sql/types/strings.h"
#include "sql/types/time_zone.h"
#include "transaction/primary_state.h"
#include "transaction/two_phase/transaction_ids.h"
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
      transport_(std::make_shared<const ClientTransport>(options.transport)),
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
  environment_.caller_estimates = &caller_estimates_;
  ApplyChangedSettings();
  audit_.ReloadAccessOptions();
  environment_.catalog = &catalog_;

  environment_.deferred_checks = &block_.GetDeferredChecks();
  const std::lock_guard lock(node_.sessions_mutex);
  node_.sessions[process_id_] = this;
}

SessionContext::~SessionContext() {
  audit_.RecordTransactionEnd("rollback");
  const std::lock_guard lock(node_.sessions_mutex);
  node_.sessions.erase(process_id_);
  activity_.AddTotals(node_.closed_session_totals);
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
      audit_.ReloadAccessOptions();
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
  UpdateSettingsVersion();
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

Oid SessionContext::GetCurrentRoleId() {
  if (routine_host_ != nullptr) routine_host_->RecordRoleRead();
  return GetRoleId();
}

std::string_view SessionContext::GetUserName() {
  if (routine_host_ != nullptr) routine_host_->RecordRoleRead();
  return GetRoleName();
}

std::string_view SessionContext::GetRoleName() {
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

Result<ObjectId> ResolveRoleSetting(const Catalog& catalog, ObjectId login_role_id,
                                    std::string_view name) {
  if (name == "none") return kNoObjectId;
  const Role* role = catalog.FindRole(name);
  if (role == nullptr)
    return MakeError(StatusCode::kInvalidParameterValue, "role \"{}\" does not exist", name);
  if (!catalog.HasPrivilegesOfRole(login_role_id, role->id))
    return MakeError(StatusCode::kInsufficientPrivilege, "permission denied to set role \"{}\"",
                     name);
  return role->id;
}

Status SessionContext::SetRole(std::optional<std::string_view> name, bool is_local) {
  if (definer_role_id_ != kNoObjectId)
    return {StatusCode::kInsufficientPrivilege,
            "cannot set parameter \"role\" within security-definer function"};
  ObjectId selected_role_id = settings_.GetInitialRoleId();
  if (name) {
    if (*name != "none") RETURN_IF_ERROR(catalog_.RefreshCatalog());
    ASSIGN_OR_RETURN(selected_role_id, ResolveRoleSetting(GetCatalog(), role_id_, *name));
  }
  settings_.SetRole(selected_role_id, is_local);
  return MakeOkStatus();
}

void SessionContext::Cancel() {
  transactions_.Interrupt({StatusCode::kQueryCanceled, "canceling statement due to user request"});
}

bool SessionContext::IsInRecovery() { return !transactions_.TryAttachToPrimary(); }

Result<Oid> SessionContext::ResolveObjectName(TypeId alias_type, std::string_view name) {
  if (routine_host_ != nullptr) {
    routine_host_->RecordSearchPathRead(GetCatalog(), [&](const Catalog& catalog) {
      const Result<Oid> oid = sql::ResolveObjectName(catalog, alias_type, name);
      return oid.IsOk() ? std::optional(std::to_string(*oid)) : std::nullopt;
    });
  }
  return sql::ResolveObjectName(GetCatalog(), alias_type, name);
}

std::string SessionContext::FormatObjectName(TypeId alias_type, Oid oid, const Catalog* catalog) {
  if (catalog == nullptr) catalog = &GetCatalog();
  const auto format_name = [&](const Catalog& naming_catalog) {
    return sql::FormatObjectName(naming_catalog, alias_type, oid);
  };
  if (routine_host_ != nullptr) routine_host_->RecordSearchPathRead(*catalog, format_name);
  return format_name(*catalog);
}

Result<bool> SessionContext::SignalConnection(int32_t process_id, bool should_terminate) {
  const std::lock_guard lock(node_.sessions_mutex);
  const auto entry = node_.sessions.find(process_id);
  if (entry == node_.sessions.end()) return false;
  SessionContext& target = *entry->second;
  const Catalog& catalog = GetCatalog();
  const bool is_refused =
      (!catalog.HasPrivilegesOfRole(GetRoleId(), target.role_id_) &&
       !catalog.HasPrivilegesOfRole(GetRoleId(), kSignalBackendRoleId)) ||
      (catalog.IsSuperuser(target.role_id_) && !catalog.IsSuperuser(GetRoleId()));
  audit_.WriteRecord(is_refused ? "refused_administration" : "administration",
                     {{"command", should_terminate ? "pg_terminate_backend" : "pg_cancel_backend"},
                      {"arguments", std::to_string(process_id)}});
  if (is_refused) {
    return MakeError(StatusCode::kInsufficientPrivilege,
                     "permission denied to signal process {} of role \"{}\"", process_id,
                     target.user_name_);
  }
  if (!should_terminate) {
    target.Cancel();
    return true;
  }
  target.transactions_.Interrupt(
      {StatusCode::kAdminShutdown, "terminating connection due to administrator command"});
  target.TerminateConnection("terminating connection due to administrator command");
  return true;
}

Result<std::optional<uint64_t>> SessionContext::GetTransactionId(bool should_assign) {
  if (!should_assign && !transactions_.GetTransaction().GetId()) return std::optional<uint64_t>();
  ASSIGN_OR_RETURN(const uint64_t transaction_id, AssignTransactionId(GetStatement()));
  return std::optional(transaction_id);
}

Result<std::optional<std::string_view>> SessionContext::GetTransactionStatus(
    uint64_t transaction_id) {
  static constexpr std::optional<std::string_view> kNames[] = {"in progress", "committed",
                                                               "aborted", std::nullopt};
  // PostgreSQL reserves these two for its bootstrap and for frozen rows. No transaction has them.
  if (transaction_id == 1 || transaction_id == 2) return kNames[1];
  ASSIGN_OR_RETURN(const TransactionOutcome outcome,
                   FindTransactionOutcome(GetStatement(), transaction_id));
  return kNames[ToInteger(outcome)];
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
      {"max_replication_slots", std::to_string(kMaximumSlotCount)},
      {"max_wal_senders", std::to_string(node_.maximum_session_count)},
      {"max_prepared_transactions",
       std::to_string(node_.transaction_manager.GetOptions().maximum_prepared_transaction_count)},
      {"role", selected_role != nullptr ? selected_role->name : "none"},
      {"session_authorization", user_name_},
      {"transaction_isolation", std::string(FormatIsolationLevel(isolation_level))},
      {"transaction_read_only", FormatBoolean(block_.IsReadOnly() || IsInRecovery())},
  };
}

std::string SessionContext::EncodeSettings(const std::set<std::string>& custom_names) {
  std::string encoded;
  AppendVarint(encoded, definer_role_id_);
  AppendVarint(encoded, settings_.Get()->role_id);
  for (const std::string& name : custom_names) {
    const Result<std::string> text = settings_.GetText(name);
    AppendLengthPrefixed(encoded, name);
    AppendLengthPrefixed(encoded, text.IsOk() ? "=" + *text : "");
  }
  for (const auto& [name, text] : settings_.Get()->texts) {
    // PL/pgSQL reads its settings without GetSetting.
    if (IsCustomSetting(name) && !name.starts_with("plpgsql.")) continue;
    AppendLengthPrefixed(encoded, name);
    AppendLengthPrefixed(encoded, text);
  }
  return encoded;
}

Result<std::string> SessionContext::GetSetting(std::string_view name) {
  const std::string canonical_name = GetCanonicalSettingName(name);
  for (SettingReads* reads = setting_reads_; reads != nullptr; reads = reads->outer) {
    if (IsCustomSetting(name) && reads->names.size() < SettingReads::kMaximumNameCount)
      reads->names.insert(canonical_name);
  }
  if (ConvertToLowercase(name) == "data_directory") {
    if (GetCatalog().HasPrivilegesOfRole(GetRoleId(), kReadAllSettingsRoleId))
      return node_.options.data_directory;
    return Status(StatusCode::kInsufficientPrivilege,
                  "permission denied to examine \"data_directory\"");
  }
  for (SystemState::Setting& setting : ListComputedSettings()) {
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
  if (canonical_name == "role") return SetRole(value, is_local);
  if (canonical_name == "session_authorization") {
    if (!value) return SetRole(std::nullopt, is_local);
    if (*value == user_name_) return SetRole("none", is_local);
    if (GetCatalog().IsSuperuser(role_id_))
      return MakeUnsupportedError("SET SESSION AUTHORIZATION");
    return {StatusCode::kInsufficientPrivilege, "permission denied to set session authorization"};
  }
  if (canonical_name == "session_replication_role" && !GetCatalog().IsSuperuser(GetRoleId()))
    return MakeError(StatusCode::kInsufficientPrivilege,
                     "permission denied to set parameter \"{}\"", name);
  for (const SystemState::Setting& setting : ListComputedSettings()) {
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
                                    FormatBoolean(GetCatalog().IsSuperuser(GetRoleId())));
    connection_.SendParameterStatus("session_authorization", user_name_);
  }
  settings_.Get()->VisitSettings(
      [&](std::string_view name, std::string_view text, bool is_reported) {
        if (is_reported && (!reported_settings_ || *reported_settings_->Get(name) != text)) {
          connection_.SendParameterStatus(name, text);
        }
      });
  reported_settings_ = settings_.Get();
  activity_.SetApplicationName(std::string(*reported_settings_->Get("application_name")));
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
