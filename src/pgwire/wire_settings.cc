#include "pgwire/wire_settings.h"

namespace tallydb::pgwire {
namespace {

// Under a low limit, the event loops and the peer connections alone would take a quarter.
uint64_t GetReservedDescriptorCount(uint64_t descriptor_limit, uint64_t event_loop_count) {
  constexpr uint64_t kFixedDescriptorCount = 32;
  constexpr uint64_t kDescriptorCountPerLoop = 4;
  return std::clamp(
      descriptor_limit / 8 + kFixedDescriptorCount + kDescriptorCountPerLoop * event_loop_count,
      descriptor_limit / 4, descriptor_limit / 4 * 3);
}

}  // namespace

SettingDeclarations DeclareSettings(WireSettings& settings) {
  return {
      RELOADABLE_SETTING(tls_mode, TextField, {"auto", "required", "optional", "off"}),
      RELOADABLE_SETTING(tls_certificate_file, TextField),
      RELOADABLE_SETTING(tls_key_file, TextField),
      RELOADABLE_SETTING(tls_groups, TextField),
      RELOADABLE_SETTING(tls_client_ca_file, TextField),
      RELOADABLE_SETTING(tls_client_crl_file, TextField),
      RELOADABLE_SETTING(hba_file, TextField),
      RELOADABLE_SETTING(authentication_timeout_seconds, IntegerField, 1, 600),
      SETTING(client_timeout_seconds, IntegerField, 1, 86'400),
      RELOADABLE_SETTING(max_connections, IntegerField, 1, 1'000'000),
      SETTING(max_pending_logins, IntegerField, 1, 1'000'000),
      SETTING(max_message_size_mb, IntegerField, 0, 1024),
      SETTING(sql_thread_count, IntegerField, 0, 1024),
      SETTING(busy_poll_us, IntegerField, 0, 10'000),
      SETTING(lock_holder_priority_us, IntegerField, 0, 100'000),
  };
}

WireOptions MakeWireOptions(const WireSettings& settings, size_t core_count,
                            uint64_t descriptor_limit, uint64_t memory_budget_bytes) {
  WireOptions options;
  options.event_loop_count =
      settings.sql_thread_count != 0 ? settings.sql_thread_count : (core_count + 1) / 2;
  if (settings.sql_thread_count == 0)
    options.remote_event_loop_count =
        std::max(core_count * 3 / 4, options.event_loop_count) - options.event_loop_count;
  options.busy_poll_duration = std::chrono::microseconds(settings.busy_poll_us);
  options.lock_holder_priority_duration =
      std::chrono::microseconds(settings.lock_holder_priority_us);
  options.maximum_session_count = settings.max_connections;
  options.maximum_pending_login_count = settings.max_pending_logins;
  options.maximum_socket_count =
      descriptor_limit -
      GetReservedDescriptorCount(descriptor_limit, options.GetMaximumEventLoopCount());
  if (settings.max_message_size_mb != 0)
    options.maximum_message_size_bytes = ConvertMebibytes(settings.max_message_size_mb);
  options.input_memory_limit_bytes =
      std::max(2 * options.maximum_message_size_bytes, memory_budget_bytes / 8);
  options.authentication_timeout = std::chrono::seconds(settings.authentication_timeout_seconds);
  options.client_timeout = std::chrono::seconds(settings.client_timeout_seconds);
  options.tls_requirement = settings.tls_mode == "required" ? TlsRequirement::kAlways
                            : settings.tls_mode == "auto"   ? TlsRequirement::kOffLoopback
                                                            : TlsRequirement::kNever;
  return options;
}

}  // namespace tallydb::pgwire
