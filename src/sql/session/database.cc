#include "sql/session/database.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/writes/amounts.h"
#include "sql/migration/group_conversion.h"
#include "sql/publication/slot_commands.h"
#include "sql/session/apply/subscription_service.h"
#include "sql/session/catalog_migration.h"
#include "sql/session/migration_session.h"
#include "sql/session/node_state.h"
#include "sql/session/protocol_session.h"
#include "sql/system/system_objects.h"
#include "sql/types/time_zone.h"
#include "transaction/node_context.h"

namespace tallydb::sql {
namespace {

// Runs before main, because tools and tests resolve names without creating a Database.
[[maybe_unused]] const bool kAreSystemObjectsInstalled = (InstallSystemObjects(), true);

bool HasExpiredPassword(const Role& role) {
  return role.has_password_expiry &&
         role.password_expiry_timestamp < ConvertToTimestamp(GetSystemWallTime());
}

// Splits the `options` startup parameter at spaces. A backslash escapes the next character.
std::vector<std::string> SplitArguments(std::string_view text) {
  std::vector<std::string> arguments(1);
  for (size_t i = 0; i < text.size(); ++i) {
    if (!absl::ascii_isspace(text[i])) {
      arguments.back().push_back(text[i] == '\\' && i + 1 < text.size() ? text[++i] : text[i]);
    } else if (!arguments.back().empty()) {
      arguments.emplace_back();
    }
  }
  if (arguments.back().empty()) arguments.pop_back();
  return arguments;
}

// The values with which a session of `login_role` starts.
struct InitialSettings {
  Status Set(std::string_view name, std::string_view text) const {
    if (GetCanonicalSettingName(name) != "role") return values.Set(name, text);
    ASSIGN_OR_RETURN(values.role_id, ResolveRoleSetting(catalog, login_role.id, text));
    return MakeOkStatus();
  }
  Status SetFromClient(std::string_view name, std::string_view text) const {
    RETURN_IF_ERROR(CheckCanChangeSetting(name, login_role.is_superuser));
    return Set(name, text);
  }

  const Catalog& catalog;
  const Role& login_role;
  SettingValues& values;
};

// Applies "-c name=value", "-cname=value" and "--name=value".
Status ApplyCommandLineOptions(std::string_view text, const InitialSettings& settings) {
  const std::vector<std::string> arguments = SplitArguments(text);
  for (size_t i = 0; i < arguments.size(); ++i) {
    std::string argument = arguments[i];
    if (argument == "-c" && i + 1 < arguments.size()) argument += arguments[++i];
    const size_t separator_offset = argument.find('=');
    if (separator_offset == std::string::npos ||
        !(argument.starts_with("-c") || argument.starts_with("--"))) {
      return MakeError(StatusCode::kSyntaxError,
                       "invalid connection option \"{}\": expected -c name=value", argument);
    }
    std::string name = argument.substr(2, separator_offset - 2);
    std::ranges::replace(name, '-', '_');
    RETURN_IF_ERROR(settings.SetFromClient(name, argument.substr(separator_offset + 1)));
  }
  return MakeOkStatus();
}

// A startup parameter overrides `options`, which overrides the role, which overrides the database.
Status ApplyInitialSettings(const Catalog& catalog, const Role& role, const SessionOptions& options,
                            SettingValues& settings) {
  const InitialSettings initial_settings{catalog, role, settings};
  const DatabaseDefinition& database = catalog.GetDatabase();
  if (database.has_c_ctype) settings.texts["lc_ctype"] = "C";
  for (const auto* stored_settings : {&database.settings, &role.settings}) {
    for (const auto& [name, value] : *stored_settings) {
      // A stored value that this node rejects, such as a time zone, must not prevent every login.
      if (const Status status = initial_settings.Set(name, value); !status.IsOk())
        spdlog::warn("ignoring the stored setting {}={}: {}", name, value, status.GetMessage());
    }
  }
  for (const auto& [name, value] : options.startup_parameters) {
    if (name == "options") RETURN_IF_ERROR(ApplyCommandLineOptions(value, initial_settings));
  }
  for (const auto& [name, value] : options.startup_parameters) {
    if (name == "user" || name == "database" || name == "replication" || name == "options")
      continue;
    RETURN_IF_ERROR(initial_settings.SetFromClient(name, value));
  }
  return MakeOkStatus();
}

Result<std::shared_ptr<const SettingValues>> MakeDefaultSettings(const SettingList& settings) {
  SettingValues values = SettingValues::MakeDefaults();
  for (const auto& [name, value] : settings) RETURN_IF_ERROR(values.Set(name, value));
  values.overridden_default_mask = 0;
  return std::make_shared<const SettingValues>(std::move(values));
}

class NodeDatabase final : public Database {
 public:
  NodeDatabase(TransactionManager& transaction_manager, DatabaseOptions options,
               std::shared_ptr<const SettingValues> default_settings)
      : node_{transaction_manager, std::move(options), std::move(default_settings)} {}

  Status StartServices() {
    if (node_.options.group_access == nullptr) return MakeOkStatus();
    ASSIGN_OR_RETURN(subscription_thread_, StartSubscriptionService(node_));
    return MakeOkStatus();
  }

  Status Bootstrap(std::string_view database_name, std::string_view user_name,
                   std::string_view password_verifier) override {
    TransactionConnection connection(node_.transaction_manager,
                                     node_.transaction_manager.AllocateConnectionId());
    StatementScope statement(connection);
    TransactionCatalog catalog(node_.catalog_cache, connection);
    RETURN_IF_ERROR(connection.BeginTransaction(IsolationLevel::kReadCommitted));
    RETURN_IF_ERROR(statement.Begin({}));
    RETURN_IF_ERROR(catalog.RefreshCatalog());
    if (IsBootstrapped(*catalog.Get())) return MakeOkStatus();
    RETURN_IF_ERROR(statement.LockTable(kDatabaseObjectId, TableLockMode::kAccessExclusive));
    RETURN_IF_ERROR(catalog.RefreshCatalog());
    if (IsBootstrapped(*catalog.Get())) return MakeOkStatus();
    const AccessControl schema_access{.grants = {
                                          {kBootstrapRoleId, kPrivilegeUsage | kPrivilegeCreate},
                                          {kPublicRoleId, kPrivilegeUsage},
                                      }};
    catalog.Put(DatabaseDefinition{
        .name = std::string(database_name),
        .schema_access = schema_access,
        .catalog_format = connection.GetGroupFormat(),
        .has_version5_origin = connection.GetGroupFormat() >= GroupFormat::kVersion5});
    catalog.Put(Role{.id = kBootstrapRoleId,
                     .name = std::string(user_name),
                     .is_superuser = true,
                     .can_login = true,
                     .password_verifier = std::string(password_verifier)});
    RETURN_IF_ERROR(catalog.WriteChanges());
    RETURN_IF_ERROR(connection.Commit());
    return connection.GetReplyBarrier().Wait();
  }

  Status ResetPassword(std::string_view user_name, std::string_view password_verifier) override {
    TransactionConnection connection(node_.transaction_manager,
                                     node_.transaction_manager.AllocateConnectionId());
    StatementScope statement(connection);
    TransactionCatalog catalog(node_.catalog_cache, connection);
    RETURN_IF_ERROR(connection.BeginTransaction(IsolationLevel::kReadCommitted));
    RETURN_IF_ERROR(statement.Begin({.lock_timeout = std::chrono::seconds(5)}));
    for (ObjectId locked_id = kNoObjectId;;) {
      RETURN_IF_ERROR(catalog.RefreshCatalog());
      ASSIGN_OR_RETURN(const Role* stored_role, catalog.Get()->ResolveRole(user_name));
      Role role = *stored_role;
      if (IsPredefinedRole(role.id))
        return MakeError(StatusCode::kReservedName, "role name \"{}\" is reserved", user_name);
      if (std::exchange(locked_id, role.id) != role.id) {
        RETURN_IF_ERROR(statement.LockTable(role.id, TableLockMode::kShareUpdateExclusive));
        continue;
      }
      role.can_login = true;
      role.password_verifier = password_verifier;
      if (HasExpiredPassword(role)) {
        role.has_password_expiry = false;
        role.password_expiry_timestamp = 0;
      }
      catalog.Put(std::move(role));
      RETURN_IF_ERROR(catalog.WriteChanges());
      RETURN_IF_ERROR(connection.Commit());
      return connection.GetReplyBarrier().Wait();
    }
  }

  Status PrepareGroupConversion(const std::stop_token& stop_token) override {
    Status status = RunMigrationTransaction(node_, *node_.default_settings.load(), stop_token,
                                            StoreVersion1Origin);
    if (status.GetCode() != StatusCode::kLockNotAvailable) return status;
    node_.is_group_conversion_blocked = true;
    return MakeBlockedConversionError();
  }

  Status PrepareFinalization() override {
    const GroupFormat format = node_.transaction_manager.GetGroupFormat();
    if (format >= kMinimumGroupFormat) return MakeOkStatus();
    return node_.is_group_conversion_blocked ? MakeBlockedConversionError()
                                             : MakeUnconvertedGroupError(format);
  }

  Status MigrateCatalog(const std::stop_token& stop_token) override {
    ASSIGN_OR_RETURN(const auto catalog, node_.ReadLatestCatalog());
    ASSIGN_OR_RETURN(const SettingValues settings, MakeInitialSettings(node_, *catalog, Role()));
    return sql::MigrateCatalog(node_, settings, stop_token);
  }

  Result<GroupFormat> GetCatalogFormat() override {
    ASSIGN_OR_RETURN(const auto catalog, node_.ReadLatestCatalog());
    return catalog->GetDatabase().catalog_format;
  }

  Status ReplaceSettings(const DatabaseOptions& options) override {
    ASSIGN_OR_RETURN(node_.default_settings, MakeDefaultSettings(options.default_settings));
    node_.maximum_session_count = options.maximum_session_count;
    node_.access_audit = std::make_shared<const AccessAuditOptions>(options.access_audit);
    ++node_.default_settings_version;
    return MakeOkStatus();
  }

  Result<std::string> FindPasswordVerifier(std::string_view user_name) override {
    ASSIGN_OR_RETURN(const auto catalog, ReadCatalogForLogin());
    const Role* role = catalog->FindRole(user_name);
    if (role == nullptr || !role->can_login) return "";
    return HasExpiredPassword(*role) ? "" : role->password_verifier;
  }

  Result<bool> IsMemberOfRole(std::string_view user_name, std::string_view role_name) override {
    ASSIGN_OR_RETURN(const auto catalog, ReadCatalogForLogin());
    const Role* user = catalog->FindRole(user_name);
    const Role* role = catalog->FindRole(role_name);
    return user != nullptr && role != nullptr && catalog->IsMemberOfRole(user->id, role->id);
  }

  LogIndex GetCatalogVersion() override {
    return node_.transaction_manager.GetNodeContext().catalog_version;
  }

  Status ConfirmCatalogVersion(LogIndex version) override {
    constexpr auto kCatchUpTimeout = std::chrono::seconds(1);
    TransactionManager& manager = node_.transaction_manager;
    if (manager.GetRole() == NodeRole::kPrimary || !node_.options.fetch_read_index) return {};
    if (!node_.options.get_log_state().is_receiving)
      return {StatusCode::kCannotConnectNow, "it hears from no primary"};
    ASSIGN_OR_RETURN(const LogIndex index, node_.options.fetch_read_index());
    TransactionConnection connection(manager, manager.AllocateConnectionId());
    const StatementOptions options{.deadline = GetSystemMonotonicTime() + kCatchUpTimeout};
    if (!StatementWaiter(connection, options).WaitForIndex(index).IsOk())
      return MakeError(StatusCode::kCannotConnectNow, "it has not applied log entry {}", index);
    ASSIGN_OR_RETURN(const auto view, connection.GetPublishedView());
    if (view->catalog_index == version) return {};
    return {StatusCode::kCannotConnectNow, "its catalog has changed during the login"};
  }

  ReplicationSlots* FindReplicationSlots() override { return &node_.replication_slots; }

  Result<std::unique_ptr<Session>> OpenSession(const SessionOptions& options,
                                               ClientConnection& connection) override {
    const std::string_view user_name = options.GetUserName();
    const std::string_view database_name = options.GetDatabaseName();
    bool is_replication = false;
    for (const auto& [name, value] : options.startup_parameters) {
      if (name == "replication") {
        is_replication = value == "database";
        ASSIGN_OR_RETURN(const bool is_physical,
                         is_replication ? false : ParseBooleanSetting(name, value));
        if (is_physical) return MakeUnsupportedError("physical replication");
      }
    }
    ASSIGN_OR_RETURN(const auto catalog, ReadCatalogForLogin());
    const Role* role = catalog->FindRole(user_name);
    if (role == nullptr || !role->can_login) {
      return MakeError(StatusCode::kInvalidAuthorizationSpecification,
                       "role \"{}\" is not permitted to log in", user_name);
    }
    const std::string& expected_name = catalog->GetDatabase().name;
    if (database_name != expected_name) {
      return MakeError(StatusCode::kInvalidCatalogName, "database \"{}\" does not exist",
                       database_name)
          .WithHint(fmt::format("The database of this replica group is \"{}\".", expected_name));
    }
    if ((catalog->GetPrivileges(role->id, catalog->GetDatabase().access) & kPrivilegeConnect) ==
        0) {
      return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for database \"{}\"",
                       database_name)
          .WithDetail("User does not have CONNECT privilege.");
    }
    if (is_replication) RETURN_IF_ERROR(CheckReplicationPrivilege(*catalog, role->id));
    auto settings = std::make_shared<SettingValues>(*node_.default_settings.load());
    RETURN_IF_ERROR(ApplyInitialSettings(*catalog, *role, options, *settings));

    auto context = std::make_unique<SessionContext>(node_, connection, options, *role,
                                                    expected_name, std::move(settings));
    RETURN_IF_ERROR(context->CheckConnectionLimit(*role));

    RETURN_IF_ERROR(context->GetTransactionCatalog().RefreshCatalog());
    return CreateProtocolSession(std::move(context), is_replication);
  }

 private:
  static bool IsBootstrapped(const Catalog& catalog) { return !catalog.GetDatabase().name.empty(); }

  Result<std::shared_ptr<const Catalog>> ReadCatalogForLogin() {
    ASSIGN_OR_RETURN(auto catalog, node_.ReadLatestCatalog());
    const GroupFormat format = node_.transaction_manager.GetGroupFormat();
    if (format >= kMinimumGroupFormat || node_.is_group_conversion_blocked) return catalog;
    return MakeUnconvertedGroupError(format);
  }

  NodeState node_;
  std::jthread subscription_thread_;
};

}  // namespace

std::string_view SessionOptions::GetParameter(std::string_view name) const {
  const auto entry = std::ranges::find(startup_parameters, name, &SettingList::value_type::first);
  return entry != startup_parameters.end() ? entry->second : std::string_view();
}

Result<SettingValues> MakeInitialSettings(const NodeState& node, const Catalog& catalog,
                                          const Role& role) {
  SettingValues settings = *node.default_settings.load();
  RETURN_IF_ERROR(ApplyInitialSettings(catalog, role, {}, settings));
  return settings;
}

Status ValidateDefaultSettings(const DatabaseOptions& options) {
  return MakeDefaultSettings(options.default_settings).GetStatus();
}

Result<std::unique_ptr<Database>> Database::Create(TransactionManager& transaction_manager,
                                                   DatabaseOptions options) {
  ASSIGN_OR_RETURN(auto settings, MakeDefaultSettings(options.default_settings));
  transaction_manager.SetColumnCodec(GetColumnCodec());
  auto database =
      std::make_unique<NodeDatabase>(transaction_manager, std::move(options), std::move(settings));
  RETURN_IF_ERROR(database->StartServices());
  return std::unique_ptr<Database>(std::move(database));
}

}  // namespace tallydb::sql
