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
};

// Adds --repository, which it returns, and --archive.
inline CLI::Option* AddRepositoryOptions(CLI::App& command, RepositoryOptions& options) {
  CLI::Option* repository = AddPathOption(command, "--repository", options.repository_path,
                                          "The directory that `tallydb backup` wrote");
  AddPathOption(command, "--archive", options.archive_path,
                "The group's log_archive_directory, if it is not the repository")
      ->needs(repository);
  return repository;
}

inline backup::ProgressCallback MakeProgressCallback() {
  return std::bind_front(&ProgressPrinter::ReportProgress, ProgressPrinter());
}

inline Result<backup::RestoreOptions> MakeRestoreOptions(const RepositoryOptions& options) {
  backup::RestoreOptions restore{.report_progress = MakeProgressCallback()};
  if (!options.archive_path.empty()) {
    ASSIGN_OR_RETURN(restore.archive, backup::Repository::OpenExisting(options.archive_path));
  }
  return restore;
}

// Has enough memory to replay a long archive with few compactions.
inline std::unique_ptr<EngineFactory> CreateRestoreEngineFactory() {
  return CreateRocksDbEngineFactory(
      {.memory_budget_bytes = size_t{512} << 20, .background_thread_count = 4});
}

}  // namespace tallydb::cli
