#include "server/config_reloader.h"

#include <spdlog/spdlog.h>

#include "base/audit_log.h"
#include "server/node_directory.h"

namespace tallydb {

ConfigReloader::ConfigReloader(std::string data_directory, const NodeConfig& initial_config,
                               ApplyFunction apply)
    : data_directory_(std::move(data_directory)),
      initial_config_(initial_config),
      apply_(std::move(apply)),
      config_(std::make_shared<const NodeConfig>(initial_config)) {}

Result<std::vector<std::string>> ConfigReloader::Reload() {
  const std::lock_guard lock(reload_mutex_);
  Result<NodeConfig> config = LoadNodeConfig(data_directory_);
  if (config.IsOk()) {
    // This precedes the change, which can turn the audit log off.
    WriteAuditRecord(
        AuditLevel::kChanges, "reload",
        {{"settings", fmt::to_string(fmt::join(ListChangedSettings(*GetConfig(), *config), ","))}});
  }
  const Status status = config.IsOk() ? apply_(*config) : config.GetStatus();
  has_last_reload_failed_ = !status.IsOk();
  if (!status.IsOk()) {
    spdlog::error("the configuration was not reloaded: {}", status.GetMessage());
    return status;
  }
  config_ = std::make_shared<const NodeConfig>(*std::move(config));
  std::vector<std::string> pending_names = ListPendingSettings();
  spdlog::info("reloaded the configuration; settings that need a restart: [{}]",
               fmt::join(pending_names, ", "));
  return pending_names;
}

std::vector<std::string> ConfigReloader::ListPendingSettings() const {
  std::vector<std::string> names = ListChangedSettings(initial_config_, *GetConfig());
  std::erase_if(names, IsReloadableSetting);
  return names;
}

}  // namespace tallydb
