#pragma once

#include <absl/functional/function_ref.h>
#include <absl/time/time.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/session_services.h"
#include "transaction/types.h"

namespace tallydb::sql {

// One value for each session setting. The typed members repeat the settings that statements read.
struct SettingValues {
  Duration statement_timeout{};  // Zero is unlimited, for each timeout.
  Duration lock_timeout{};
  Duration idle_in_transaction_timeout{};
  Duration idle_session_timeout{};
  Duration minimum_logged_duration = Duration::max();
  IsolationLevel default_isolation_level = IsolationLevel::kReadCommitted;
  bool is_read_only_by_default = false;
  bool refuses_policies = false;  // row_security is off.
  NoticeSeverity minimum_notice_severity = NoticeSeverity::kNotice;
  int extra_float_digits = 1;
  TextStyles styles;
  const CharacterEncoding* client_encoding = nullptr;
  TimeZone time_zone;
  std::string search_path;

  Oid role_id = 0;  // Set by SET ROLE.
  // By lower-case name: the settings that differ from their built-in default.
  std::map<std::string, std::string, std::less<>> texts;

  // One bit for each setting of the node's configuration that the session has overridden.
  uint8_t overridden_default_mask = 0;

  static SettingValues MakeDefaults();

  // Names are case-insensitive. A name with a period is a custom setting, which takes any value.
  Status Set(std::string_view name, std::string_view text);
  Result<std::string> Get(std::string_view name) const;
  // `is_reported` is true for the settings of ParameterStatus messages.
  void VisitSettings(
      absl::FunctionRef<void(std::string_view name, std::string_view text, bool is_reported)> visit)
      const;
};

bool IsCustomSetting(std::string_view name);
// Returns the spelling of `name` in the result of SHOW, such as "TimeZone".
std::string GetCanonicalSettingName(std::string_view name);
Status CheckCanChangeSetting(std::string_view name, bool is_superuser);
Result<bool> ParseBooleanSetting(std::string_view name, std::string_view text);
Result<IsolationLevel> ParseIsolationLevel(std::string_view name, std::string_view text);
std::string_view FormatIsolationLevel(IsolationLevel level);

// The settings of one session, which are transactional. Values are immutable and shared, so a
// transaction without SET costs nothing.
class SessionSettings {
 public:
  using ValuesPointer = std::shared_ptr<const SettingValues>;
  struct State {
    ValuesPointer current;
    ValuesPointer after_commit;  // Without the effects of SET LOCAL.
    uint32_t version = 0;        // Of `current`. RestoreState replaces 0 by a new one.
  };

  // `on_change` runs after each change of the current values.
  SessionSettings(const ValuesPointer& initial, std::function<void()> on_change)
      : initial_(initial),
        on_change_(std::move(on_change)),
        committed_(initial),
        state_{initial, initial, 1} {}

  const ValuesPointer& Get() const { return state_.current; }
  Result<std::string> GetText(std::string_view name) const;
  // Without `text`, restores the value that the session started with.
  Status Set(std::string_view name, std::optional<std::string_view> text, bool is_local);
  Oid GetInitialRoleId() const { return initial_->role_id; }
  void SetRole(Oid role_id, bool is_local);
  void ResetAll();  // Keeps the role.
  void DiscardAll() { RestoreState({initial_, initial_}); }

  // Outside a transaction: takes the node's `defaults`, except for overridden settings.
  void ReplaceDefaults(const SettingValues& defaults);

  const State& GetState() const { return state_; }
  void RestoreState(State state);
  void EndTransaction(bool is_committed);

 private:
  ValuesPointer initial_;
  const std::function<void()> on_change_;
  ValuesPointer committed_;
  State state_;
  uint32_t last_version_ = 1;
  // A custom setting stays defined, with an empty value, after its value is rolled back.
  std::set<std::string> custom_names_;
};

}  // namespace tallydb::sql
