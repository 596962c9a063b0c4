#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/client_transport.h"
#include "base/group_format.h"
#include "base/status.h"
#include "sql/session/client_connection.h"
#include "sql/session/session.h"
#include "sql/system/system_state.h"

namespace tallydb {
class TransactionManager;
}

namespace tallydb::sql {

class GroupAccess;

using SettingList = std::vector<std::pair<std::string, std::string>>;

struct AccessAuditOptions {
  std::string role_name;  // The tables on which this role has a privilege are audited.
  bool includes_superusers = false;

  bool IsEnabled() const { return !role_name.empty() || includes_superusers; }
};

struct DatabaseOptions {
  // Defaults of session settings, such as {"lock_timeout", "10s"}.
  SettingList default_settings;
  AccessAuditOptions access_audit;
  size_t maximum_session_count = 100;            // Only reported, as max_connections.
  size_t maximum_catalog_size_bytes = SIZE_MAX;  // Of its stored rows.
  bool is_log_only = false;                      // The node never has tables.
  // Supplies the rows of the replication view. Can be empty.
  std::function<std::vector<SystemState::GroupMember>()> list_group_members;
  std::function<SystemState::LogState()> get_log_state = [] { return SystemState::LogState(); };
  std::string data_directory;  // Only reported.
  // Returns an index that includes every acknowledged commit; a replica asks the primary. Can
  // suspend. If it is empty, a replica lists its prepared transactions without catching up.
  std::function<Result<LogIndex>()> fetch_read_index;
  // For pg_reload_conf. Can suspend.
  std::function<Status()> reload_configuration = MakeOkStatus;
  // For logical replication. Can be null; otherwise it must outlive the database.
  GroupAccess* group_access = nullptr;
};

struct SessionOptions {
  // Every pair of the StartupMessage: user, database, options, application_name and so on.
  SettingList startup_parameters;
  ClientTransport transport;
  // Makes the caller close the connection with kAdminShutdown, for pg_terminate_backend. Runs on
  // any thread while the session exists, and must not block. Can be empty.
  std::function<void(std::string message)> terminate;
  // Makes the caller call Session::SendNotifications soon, under the same conditions.
  std::function<void()> wake;

  // Returns an empty string for a missing startup parameter.
  std::string_view GetParameter(std::string_view name) const;
  std::string_view GetUserName() const { return GetParameter("user"); }
  std::string_view GetDatabaseName() const {
    return GetParameter("database").empty() ? GetUserName() : GetParameter("database");
  }
};

// The SQL state that the sessions of one node share: catalog and plan caches, sequence ranges and
// the session list. Thread-safe; a method that returns Status or Result can suspend.
class Database {
 public:
  // `transaction_manager` must outlive the database, and the database its sessions. Fails if a
  // default setting is invalid.
  static Result<std::unique_ptr<Database>> Create(TransactionManager& transaction_manager,
                                                  DatabaseOptions options);
  virtual ~Database() = default;

  // On the primary: commits the database name and the first superuser, unless they exist.
  // `password_verifier` is a result of MakeScramVerifier.
  virtual Status Bootstrap(std::string_view database_name, std::string_view user_name,
                           std::string_view password_verifier) = 0;

  // On the primary: commits a new password for `user_name`, and permits its login.
  virtual Status ResetPassword(std::string_view user_name, std::string_view password_verifier) = 0;
  // On the primary of a group below kMinimumGroupFormat, outside a fiber: commits what the catalog
  // must record before the format is raised. Such a group refuses logins. If a prepared
  // transaction blocks this method, it accepts sessions that only read and decide transactions.
  virtual Status PrepareGroupConversion(const std::stop_token& stop_token) = 0;
  // Call before the group is raised to kLatestGroupFormat. Fails until it has been converted.
  virtual Status PrepareFinalization() = 0;
  // On the primary, outside a fiber: runs the steps of sql/migration between GetCatalogFormat and
  // the group's format, and then raises the former. A call after an error resumes the work.
  virtual Status MigrateCatalog(const std::stop_token& stop_token) = 0;
  // Returns the replicated DatabaseDefinition::catalog_format. Fails as FindPasswordVerifier does.
  virtual Result<GroupFormat> GetCatalogFormat() = 0;
  // Takes the session limit, the audit options and the default settings of `options`. Open sessions
  // get them before their next transaction.
  virtual Status ReplaceSettings(const DatabaseOptions& options) = 0;

  // Returns the SCRAM verifier of `user_name`, or an empty string if that role does not exist, has
  // no password or cannot log in. kCannotConnectNow before Bootstrap or while the node recovers.
  virtual Result<std::string> FindPasswordVerifier(std::string_view user_name) = 0;
  // True for the role itself, and for its direct and indirect members. Fails as the above does.
  virtual Result<bool> IsMemberOfRole(std::string_view user_name, std::string_view role_name) = 0;

  // Returns a version that is at most that of the catalog which later calls read.
  virtual LogIndex GetCatalogVersion() { return {}; }
  // Fails on a replica unless the primary confirms within about two seconds that `version` is the
  // latest one.
  virtual Status ConfirmCatalogVersion(LogIndex /*version*/) { return {}; }

  // Returns null if the database has no replication slots.
  virtual ReplicationSlots* FindReplicationSlots() { return nullptr; }

  // Call after authentication. `connection` must outlive the session.
  virtual Result<std::unique_ptr<Session>> OpenSession(const SessionOptions& options,
                                                       ClientConnection& connection) = 0;
};

// Returns the error that Database::Create would return for options.default_settings.
Status ValidateDefaultSettings(const DatabaseOptions& options);

}  // namespace tallydb::sql
