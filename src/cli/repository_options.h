#pragma once

// The options of the commands that read a backup repository.

#include <string>

#include "backup/restore.h"
#include "cli/command.h"
#include "cli/progress.h"
#include "engine/rocksdb_engine.h"

namespace tallydb::cli {

struct RepositoryOptions {
  std::string repository_path;
  std::string archive_path;
  std::string key_path;
};

inline CLI::Option* AddKeyFileOption(CLI::App& command, std::string& key_path) {
  return AddPathOption(command, "--key-file", key_path, "The key of an encrypted repository");
}

// Adds --repository, which it returns, --archive and --key-file.
inline CLI::Option* AddRepositoryOptions(CLI::App& command, RepositoryOptions& options) {
  CLI::Option* repository = AddPathOption(command, "--repository", options.repository_path,
                                          "The directory that `tallydb backup` wrote");
  AddPathOption(command, "--archive", options.archive_path,
                "The group's log_archive_directory, if it is not the repository")
      ->needs(repository);
  AddKeyFileOption(command, options.key_path)->needs(repository);
  return repository;
}

inline backup::ProgressCallback MakeProgressCallback() {
  return std::bind_front(&ProgressPrinter::ReportProgress, ProgressPrinter());
}

inline Result<backup::Repository> OpenRepository(const std::string& path,
                                                 const std::string& key_path) {
  ASSIGN_OR_RETURN(const auto key, backup::RepositoryKey::Load(key_path));
  return backup::Repository::OpenExisting(path, key);
}

inline Result<backup::RestoreOptions> MakeRestoreOptions(const RepositoryOptions& options) {
  backup::RestoreOptions restore{.report_progress = MakeProgressCallback()};
  if (!options.archive_path.empty()) {
    ASSIGN_OR_RETURN(restore.archive, OpenRepository(options.archive_path, options.key_path));
  }
  return restore;
}

// Returns the repository of the backups and that of the archive.
inline Result<std::pair<backup::Repository, backup::Repository>> OpenRepositories(
    const RepositoryOptions& options) {
  ASSIGN_OR_RETURN(const auto repository,
                   OpenRepository(options.repository_path, options.key_path));
  ASSIGN_OR_RETURN(const backup::RestoreOptions restore_options, MakeRestoreOptions(options));
  ASSIGN_OR_RETURN(const auto archive, backup::SelectArchive(repository, restore_options));
  RETURN_IF_ERROR(archive.CheckGroupId(repository.GetGroupId()));
  return std::pair(repository, archive);
}

// Has enough memory to replay a long archive with few compactions.
inline std::unique_ptr<EngineFactory> CreateRestoreEngineFactory() {
  return CreateRocksDbEngineFactory(
      {.memory_budget_bytes = size_t{512} << 20, .background_thread_count = 4});
}

}  // namespace tallydb::cli
