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
  std::vector<std::string> archive_paths;
  std::string key_path;
};

inline CLI::Option* AddKeyFileOption(CLI::App& command, std::string& key_path) {
  return AddPathOption(command, "--key-file", key_path, "The key of an encrypted repository");
}

// Adds --repository, which it returns, --archive and --key-file.
inline CLI::Option* AddRepositoryOptions(CLI::App& command, RepositoryOptions& options) {
  CLI::Option* repository = AddPathOption(command, "--repository", options.repository_path,
                                          "The directory that `tallydb backup` wrote");
  command
      .add_option(
          "--archive", options.archive_paths,
          "A log_archive_directory of the group, if it is not the repository; can be repeated")
      ->type_name("PATH")
      ->default_str("")
      ->allow_extra_args(false)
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
  for (const std::string& path : options.archive_paths) {
    ASSIGN_OR_RETURN(backup::Repository archive, OpenRepository(path, options.key_path));
    restore.archives.push_back(std::move(archive));
  }
  return restore;
}

// Returns the repository of the backups and the archives that continue them.
inline Result<std::pair<backup::Repository, backup::ArchiveSet>> OpenRepositories(
    const RepositoryOptions& options) {
  ASSIGN_OR_RETURN(const auto repository,
                   OpenRepository(options.repository_path, options.key_path));
  ASSIGN_OR_RETURN(const backup::RestoreOptions restore_options, MakeRestoreOptions(options));
  ASSIGN_OR_RETURN(const auto backups, repository.ListBackups());
  if (backups.empty() && restore_options.archives.empty())
    return backup::MakeNoBackupError(repository);
  // Only the archives of older backups can be absent: a reader notices their missing entries.
  ASSIGN_OR_RETURN(
      const auto newest_archives,
      backup::ArchiveSet::Open(repository, std::span(backups).last(backups.empty() ? 0 : 1),
                               restore_options.archives));
  RETURN_IF_ERROR(newest_archives.CheckAvailable());
  ASSIGN_OR_RETURN(const auto archive,
                   backup::ArchiveSet::Open(repository, backups, restore_options.archives));
  return std::pair(repository, archive);
}

// Has enough memory to replay a long archive with few compactions.
inline std::unique_ptr<EngineFactory> CreateRestoreEngineFactory() {
  return CreateRocksDbEngineFactory(
      {.memory_budget_bytes = size_t{512} << 20, .background_thread_count = 4});
}

}  // namespace tallydb::cli
