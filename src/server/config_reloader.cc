#include "server/config_reloader.h"

#include <spdlog/spdlog.h>

#include "base/audit_log.h"
#include "base/file_system.h"
#include "server/node_directory.h"

namespace tallydb {

ConfigReloader::ConfigReloader(std::string data_directory, const NodeConfig& initial_config,
                               ApplyFunction apply)
    : data_directory_(std::move(data_directory)),
      initial_config_(initial_config),
      apply_(std::move(apply)),
      config_(std::make_shared<const NodeConfig>(initial_config)),
      loaded_files_(std::make_shared<const FileContents>(ReadFiles(initial_config))) {}

ConfigReloader::FileContents ConfigReloader::ReadFiles(const NodeConfig& config) const {
  FileContents files;
  for (const std::string& name :
       {std::string(kConfigFileName), config.hba_file, config.tls_client_ca_file,
        config.tls_client_crl_file, config.tls_certificate_file, config.tls_key_file}) {
    if (name.empty()) continue;
    if (auto content = ReadWholeFile(GetPosixFileSystem(), JoinPath(data_directory_, name));
        content.IsOk())
      files[name] = *std::move(content);
  }
  return files;
}

Result<std::string> ConfigReloader::ReadValidFile(const std::string& name) const {
  if (!HasLastReloadFailed())
    return ReadWholeFile(GetPosixFileSystem(), JoinPath(data_directory_, name));
  const std::shared_ptr<const FileContents> files = loaded_files_;
  if (const auto file = files->find(name); file != files->end()) return file->second;
  return MakeError(StatusCode::kCannotConnectNow, "the last reload of \"{}\" has failed",
                   data_directory_);
}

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
  if (status.IsOk()) loaded_files_ = std::make_shared<const FileContents>(ReadFiles(*config));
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
