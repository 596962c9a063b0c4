#include "sql/session/database_settings.h"

namespace tallydb::sql {

SettingDeclarations DeclareSettings(DatabaseSettings& settings) {
  return {
      RELOADABLE_SETTING(lock_timeout, TextField),
      RELOADABLE_SETTING(statement_timeout, TextField),
      RELOADABLE_SETTING(idle_in_transaction_session_timeout, TextField),
      RELOADABLE_SETTING(idle_session_timeout, TextField),
      RELOADABLE_SETTING(log_min_duration_statement, TextField),
      RELOADABLE_SETTING(audit_role, TextField),
      RELOADABLE_SETTING(audit_superusers, BooleanField),
  };
}

SettingList ListDefaultSettings(const DatabaseSettings& settings) {
  SettingList defaults = {
      {"lock_timeout", settings.lock_timeout},
      {"statement_timeout", settings.statement_timeout},
      {"idle_in_transaction_session_timeout", settings.idle_in_transaction_session_timeout},
      {"idle_session_timeout", settings.idle_session_timeout},
      {"log_min_duration_statement", settings.log_min_duration_statement}};
  std::erase_if(defaults, [](const auto& setting) { return setting.second.empty(); });
  return defaults;
}

}  // namespace tallydb::sql
