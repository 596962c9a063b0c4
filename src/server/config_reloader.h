#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "server/node_config.h"

namespace tallydb {

// The newest valid content of a running node's tallydb.toml. Thread-safe.
class ConfigReloader {
 public:
  // Takes the settings that need no restart, or changes nothing and fails.
  using ApplyFunction = std::function<Status(const NodeConfig&)>;

  ConfigReloader(std::string data_directory, const NodeConfig& initial_config, ApplyFunction apply);

  // Reads the file and the certificates again. Returns ListPendingSettings. Blocks.
  Result<std::vector<std::string>> Reload();

  std::shared_ptr<const NodeConfig> GetConfig() const { return config_; }
  // Returns the changed settings that take effect at the next start.
  std::vector<std::string> ListPendingSettings() const;
  bool HasLastReloadFailed() const { return has_last_reload_failed_; }
  // Returns the content of the configuration file, or of an access or TLS file that it names. After
  // a failed reload, that is the content at the last successful one, or at the start. Blocks.
  Result<std::string> ReadValidFile(const std::string& name) const;
  const std::string& GetDataDirectory() const { return data_directory_; }

 private:
  using FileContents = std::map<std::string, std::string>;  // By name.

  FileContents ReadFiles(const NodeConfig& config) const;

  const std::string data_directory_;
  const NodeConfig initial_config_;
  const ApplyFunction apply_;
  std::mutex reload_mutex_;
  std::atomic<std::shared_ptr<const NodeConfig>> config_;
  std::atomic<std::shared_ptr<const FileContents>> loaded_files_;
  std::atomic<bool> has_last_reload_failed_ = false;
};

}  // namespace tallydb
