#pragma once

#include "base/setting_declaration.h"
#include "sql/session/database.h"

namespace tallydb::sql {

// The node's defaults of the SQL settings with these names. Empty keeps the built-in default.
struct DatabaseSettings {
  std::string lock_timeout;
  std::string statement_timeout;
  std::string idle_in_transaction_session_timeout;
  std::string idle_session_timeout;
  std::string log_min_duration_statement;

  // See AccessAuditOptions.
  std::string audit_role;
  bool audit_superusers = false;
};

SettingDeclarations DeclareSettings(DatabaseSettings& settings);
// Returns DatabaseOptions::default_settings.
SettingList ListDefaultSettings(const DatabaseSettings& settings);

}  // namespace tallydb::sql
