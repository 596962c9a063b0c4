#pragma once

#include "base/setting_declaration.h"
#include "base/tls_context.h"
#include "pgwire/wire_options.h"

namespace tallydb::pgwire {

// docs/configuration.md describes each setting.
struct WireSettings {
  std::string tls_mode = "auto";
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string tls_groups{kDefaultTlsGroups};
  std::string tls_client_ca_file;
  std::string tls_client_crl_file;
  std::string hba_file;

  int64_t authentication_timeout_seconds = 30;
  int64_t client_timeout_seconds = 60;
  int64_t max_connections = 12000;
  int64_t max_pending_logins = 12000;
  int64_t max_message_size_mb = 0;  // Zero selects 128, or less on a small machine.

  int64_t sql_thread_count = 0;  // Zero selects a value from the core count.
  int64_t busy_poll_us = 100;
  int64_t lock_holder_priority_us = 500;
};

SettingDeclarations DeclareSettings(WireSettings& settings);
// The caller adds the TLS context and the access rules.
WireOptions MakeWireOptions(const WireSettings& settings, size_t core_count,
                            uint64_t descriptor_limit, uint64_t memory_budget_bytes);

}  // namespace tallydb::pgwire
