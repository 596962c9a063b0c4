#pragma once

#include "base/file_system.h"
#include "base/setting_declaration.h"

namespace tallydb::backup {

// docs/configuration.md describes each setting.
struct ArchiveSettings {
  std::string log_archive_directory;
  std::string repository_key_file;
  int64_t log_archive_interval_ms = 1000;

  std::string GetRepositoryKeyPath(const std::string& data_directory) const {
    return repository_key_file.empty() ? "" : JoinPath(data_directory, repository_key_file);
  }
};

SettingDeclarations DeclareSettings(ArchiveSettings& settings);

}  // namespace tallydb::backup
