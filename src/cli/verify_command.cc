#include "cli/command.h"
#include "cli/progress.h"
#include "cli/repository_options.h"
#include "commit/storage/verification.h"
#include "engine/rocksdb_engine.h"
#include "server/admin_protocol.h"
#include "server/node_directory.h"
#include "server/pid_file.h"
#include "sql/executor/index_builds/table_verification.h"

namespace tallydb::cli {
namespace {

struct VerifyOptions {
  std::string data_directory;
  RepositoryOptions source;
  bool prints_json = false;
};

// Returns the number of compared rows.
Result<uint64_t> CompareWithRepository(const VerifyOptions& options) {
  ASSIGN_OR_RETURN(const auto repository,
                   OpenRepository(options.source.repository_path, options.source.key_path));
  ASSIGN_OR_RETURN(const backup::RestoreOptions restore_options,
                   MakeRestoreOptions(options.source));
  ASSIGN_OR_RETURN(const GroupCredentials credentials,
                   LoadGroupCredentials(JoinPath(options.data_directory, kCredentialsFileName)));
  ASSIGN_OR_RETURN(const std::string group_id, GetGroupId(credentials));
  RETURN_IF_ERROR(repository.CheckGroupId(group_id));
  return CompareWithBackup(repository, restore_options, *CreateRestoreEngineFactory(),
                           options.data_directory, JoinPath(options.data_directory, "verify.tmp"));
}

Status RunVerify(const VerifyOptions& options) {
  ASSIGN_OR_RETURN(const PidFile pid_file, PidFile::OpenForObservation(options.data_directory));
  if (const std::optional<pid_t> pid = pid_file.FindOwner()) {
    return MakeError(StatusCode::kObjectInUse, "data directory \"{}\" is in use by process {}",
                     options.data_directory, *pid)
        .WithHint("Stop the node first, or run `tallydb compare`.");
  }
  ProgressPrinter progress;
  std::optional<uint64_t> table_count;
  const auto verify_rows = [&](const EngineSnapshot& snapshot, GroupFormat format) -> Status {
    ASSIGN_OR_RETURN(table_count, sql::VerifyTables(snapshot, format));
    return MakeOkStatus();
  };
  ASSIGN_OR_RETURN(
      const VerificationReport report,
      VerifyDataDirectory(
          GetPosixFileSystem(), *CreateRocksDbEngineFactory({}), options.data_directory,
          [&progress](double fraction) { progress.ReportProgress("verifying", fraction); },
          verify_rows));
  std::optional<uint64_t> backup_row_count;
  if (!options.source.repository_path.empty()) {
    ASSIGN_OR_RETURN(backup_row_count, CompareWithRepository(options));
  }
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(nlohmann::ordered_json{
                           {"first_log_index", report.first_log_index},
                           {"last_log_index", report.last_log_index},
                           {"engine_durable_index", report.engine_durable_index},
                           {"is_log_complete", report.is_log_complete},
                           {"record_count", report.record_count},
                           {"compared_key_count", report.compared_key_count},
                           {"are_tables_verified", table_count.has_value()},
                           {"backup_row_count", backup_row_count.value_or(0)},
                           {"prepared_branch_count", report.prepared_branch_count}}));
    return MakeOkStatus();
  }
  fmt::print(
      "OK: checksums are valid, and the engine equals a replay of log entries {} to {} ({} "
      "records) in {} {}.\n",
      report.first_log_index, report.last_log_index, report.record_count, report.compared_key_count,
      report.is_log_complete ? "keys, which are all keys" : "keys that these entries wrote");
  if (table_count) {
    fmt::print("OK: the rows of {} tables match their indexes, NOT NULL and CHECK constraints.\n",
               *table_count);
  } else {
    fmt::print("Indexes and constraints were not checked: that needs a clean shutdown.\n");
  }
  if (backup_row_count) {
    fmt::print("OK: all {} rows equal the backup plus the later log entries.\n", *backup_row_count);
  }
  return MakeOkStatus();
}

}  // namespace

void RegisterVerifyCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("verify", "Check the checksums, engine and log of a stopped node");
  VerifyOptions& options = BindCommand(command, RunVerify);
  AddPathOption(command, "--data-dir", options.data_directory, "The node's directory")->required();
  AddRepositoryOptions(command, options.source);
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
