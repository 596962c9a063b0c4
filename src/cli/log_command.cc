#include <random>

#include "base/fiber.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "engine/rocksdb_engine.h"
#include "server/log_formatter.h"

namespace tallydb::cli {
namespace {

// A running node can delete a table file while the engine is being opened.
constexpr int kEngineOpenAttemptCount = 5;
constexpr auto kReadTimeout = std::chrono::seconds(10);

struct DumpOptions {
  TargetOptions target;
  std::optional<uint64_t> first_index;
  bool follows = false;
  int timeout_seconds = 60;
  bool prints_json = false;
};

Status WriteOutput(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return MakeOkStatus();
  }
  return MakeSystemError(errno, "write", "standard output");
}

Result<std::unique_ptr<Engine>> OpenEngineReadOnly(EngineFactory& factory,
                                                   const std::string& path) {
  for (int attempt = 1;; ++attempt) {
    auto engine = factory.OpenEngine(DataDirectory(GetPosixFileSystem(), path).GetEnginePath(),
                                     EngineOpenMode::kReadOnly);
    if (engine.IsOk() || attempt == kEngineOpenAttemptCount) return engine;
  }
}

Status DumpFiles(const DumpOptions& options) {
  const std::string& path = options.target.data_directory;
  if (path.empty()) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "without --follow, --data-dir is required");
  }
  LogFormatter formatter(options.prints_json ? LogFormat::kJson : LogFormat::kText);
  const std::unique_ptr<EngineFactory> engine_factory = CreateRocksDbEngineFactory({});
  const Result<std::unique_ptr<Engine>> engine = OpenEngineReadOnly(*engine_factory, path);
  ASSIGN_OR_RETURN(const std::unique_ptr<Log> log, OpenLogReadOnly(GetPosixFileSystem(), path));
  const LogIndex retained_index = log->GetStartPosition().index + 1;
  const LogIndex first_index{options.first_index.value_or(ToInteger(retained_index))};
  if (first_index < retained_index) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "log index {} was purged: the log starts at {}", first_index, retained_index);
  }
  // The log of a node with a damaged engine is still printed; the command then fails.
  if (engine.IsOk()) {
    const std::shared_ptr<const EngineSnapshot> snapshot = (*engine)->TakeSnapshot();
    RETURN_IF_ERROR(formatter.LoadCatalog(*snapshot, first_index));
    if (!options.first_index) {
      RETURN_IF_ERROR(formatter.WritePurgedPrepares(*snapshot, *log, WriteOutput));
    }
  }
  RETURN_IF_ERROR(
      VisitEntries(*log, first_index, log->GetLastPosition().index, [&](const LogEntry& entry) {
        std::string lines;
        RETURN_IF_ERROR(formatter.AppendEntry(entry, lines));
        return WriteOutput(lines);
      }));
  return engine.GetStatus();
}

// Committed entries are equal on all nodes, so after a failure the next node continues the stream.
Status FollowChanges(const DumpOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  const std::chrono::seconds timeout(options.timeout_seconds);
  const std::vector<std::string> addresses =
      target.node_address.empty() ? target.group_addresses : std::vector{target.node_address};
  ChangeRequest next{std::random_device()(), options.first_index.value_or(0)};
  MonotonicTime deadline = GetSystemMonotonicTime() + timeout;
  for (size_t address_index = 0, refusal_count = 0;;) {
    const Result<ChangeBatch> batch =
        target.client.Call(addresses[address_index], kReadChangesMethod, next, kReadTimeout);
    if (batch.IsOk()) {
      RETURN_IF_ERROR(WriteOutput(batch->json_lines));
      if (std::exchange(next.index, batch->next_index) == batch->next_index)
        SleepFor(kPollInterval);
      deadline = GetSystemMonotonicTime() + timeout;
      refusal_count = 0;
      continue;
    }
    const StatusCode code = batch.GetStatus().GetCode();
    refusal_count +=
        code != StatusCode::kConnectionFailure && code != StatusCode::kCannotConnectNow;
    if (refusal_count >= addresses.size() || GetSystemMonotonicTime() >= deadline) {
      return Status(batch.GetStatus()).WithDetail(fmt::format("The next index is {}.", next.index));
    }
    address_index = (address_index + 1) % addresses.size();
    SleepFor(kPollInterval);
  }
}

Status RunDump(const DumpOptions& options) {
  return options.follows ? FollowChanges(options) : DumpFiles(options);
}

}  // namespace

void RegisterLogCommand(CLI::App& app) {
  CLI::App& log = *app.add_subcommand("log", "Read the replication log");
  log.require_subcommand(1);
  CLI::App& dump = *log.add_subcommand("dump", "Print one line per transaction");
  DumpOptions& options = BindCommand(dump, RunDump);
  AddTargetOptions(dump, options.target);
  dump.add_option("--from-index", options.first_index, "Default: the first retained entry")
      ->check(CLI::PositiveNumber.description(""));
  dump.add_flag("--follow", options.follows,
                "Stream committed transactions from a running node, as JSON lines");
  AddTimeoutOption(dump, options.timeout_seconds);
  AddJsonFlag(dump, options.prints_json);
}

}  // namespace tallydb::cli
