#include <set>

#include "base/socket.h"
#include "cli/archive_dump.h"
#include "cli/change_follower.h"
#include "cli/command.h"
#include "cli/earlier_key_modifiers.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "engine/rocksdb_engine.h"

namespace tallydb::cli {
namespace {

// A running node can delete a table file while the engine is being opened.
constexpr int kEngineOpenAttemptCount = 5;

struct DumpOptions : FollowOptions {
  TargetOptions target;
  ArchiveDumpOptions archive;
  bool follows = false;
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
  const Result<bool> is_log_only = DataDirectory(GetPosixFileSystem(), path).IsLogOnly();
  if (is_log_only.IsOk() && *is_log_only) return MakeLogOnlyNodeError();
  for (int attempt = 1;; ++attempt) {
    auto engine = factory.OpenEngine(DataDirectory(GetPosixFileSystem(), path).GetEnginePath(),
                                     EngineOpenMode::kReadOnly);
    if (engine.IsOk() || attempt == kEngineOpenAttemptCount) return engine;
  }
}

// Repeats the open if the running node purges a segment during it.
Result<std::unique_ptr<Log>> OpenLogForDump(const std::string& path) {
  constexpr int kLogOpenAttemptCount = 5;
  RaiseDescriptorLimit();
  for (int attempt = 1;; ++attempt) {
    auto log = OpenLogReadOnly(GetPosixFileSystem(), path, /*keeps_segments_open=*/true);
    if (log.GetStatus().GetCode() != StatusCode::kObjectNotInPrerequisiteState ||
        attempt == kLogOpenAttemptCount)
      return log;
  }
}

Status WritePurgedPrepares(const EngineSnapshot& snapshot, const Log& log,
                           LogFormatter& formatter) {
  // Only the gids of open prepares are kept, because the log can hold millions.
  ASSIGN_OR_RETURN(std::set<std::string> purged_gids, ListOpenPrepareGids(snapshot));
  if (purged_gids.empty()) return MakeOkStatus();
  std::set<std::pair<LargeWriteId, uint32_t>> logged_chunks;
  const auto note_record = [&](const GroupRecord& record) {
    if (record.type == GroupRecordType::kPrepare) purged_gids.erase(std::string(record.gid));
    if (record.type == GroupRecordType::kLargeWriteChunk && record.large_write_id) {
      logged_chunks.emplace(*record.large_write_id, record.chunk_number);
    }
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(
      VisitEntries(log, log.GetStartPosition().index + 1, log.GetLastPosition().index,
                   [&](const LogEntry& entry) { return VisitRecords(entry, note_record); }));
  const OpenTransactionFilter filter{
      [&](const PreparedTransactionInfo& info) { return purged_gids.contains(info.gid); },
      [&](LargeWriteId id, uint32_t number) {
        return !logged_chunks.contains({id, number});
      }};
  return formatter.WriteOpenTransactions(snapshot, filter, WriteOutput);
}

// Appends the earlier table definitions that the entries from `first_index` on store.
Status AppendLoggedHistory(const Log& log, LogIndex first_index, std::string& mutation_list) {
  const auto append_rows = [&](const GroupRecord& record) {
    if (record.type == GroupRecordType::kLargeWriteChunk) return MakeOkStatus();
    for (ByteReader reader(record.mutation_list); const auto mutation = ReadMutation(reader);) {
      if (mutation->type == MutationType::kPut &&
          GetKeyspace(mutation->key) == kTableHistoryKeyspace)
        AppendMutation(mutation_list, *mutation);
    }
    return MakeOkStatus();
  };
  return VisitEntries(log, first_index, log.GetLastPosition().index,
                      [&](const LogEntry& entry) { return VisitRecords(entry, append_rows); });
}

Status DumpFiles(const DumpOptions& options) {
  const std::string& path = options.target.data_directory;
  if (path.empty()) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "without --follow, --data-dir or --repository is required");
  }
  LogFormatter formatter(options.prints_json ? LogFormat::kJson : LogFormat::kText,
                         /*is_resumed=*/false);
  const std::unique_ptr<EngineFactory> engine_factory = CreateRocksDbEngineFactory({});
  // The engine's files can lack any schema change after this point, and have later ones: a replica
  // bypasses the write-ahead log.
  const Result<DurablePoint> point = DataDirectory(GetPosixFileSystem(), path).ReadDurablePoint();
  const Result<std::unique_ptr<Engine>> engine = OpenEngineReadOnly(*engine_factory, path);
  ASSIGN_OR_RETURN(const std::unique_ptr<Log> log, OpenLogForDump(path));
  const LogIndex retained_index = log->GetStartPosition().index + 1;
  const LogIndex first_index{options.first_index.value_or(ToInteger(retained_index))};
  if (first_index < retained_index) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "log index {} was purged: the log starts at {}", first_index, retained_index);
  }
  if (first_index > LogIndex{1}) formatter.MarkKeysUnknown();
  const LogIndex replay_index =
      point.IsOk() ? std::max(point->position.index + 1, retained_index) : retained_index;
  const LogIndex catalog_index = std::min(replay_index, first_index);
  // The log of a node with a damaged engine is still printed, as are the entries before a damaged
  // one; the command then fails.
  Status history_status;
  if (engine.IsOk()) {
    const std::shared_ptr<const EngineSnapshot> snapshot = (*engine)->TakeSnapshot();
    std::string logged_history;
    history_status = AppendLoggedHistory(*log, replay_index, logged_history);
    RETURN_IF_ERROR(formatter.LoadCatalog(*snapshot, catalog_index, logged_history));
    if (!options.first_index) {
      RETURN_IF_ERROR(WritePurgedPrepares(*snapshot, *log, formatter));
    }
  }
  const auto visit_earlier_records = [&](EarlierKeyModifiers::RecordVisitor visit) -> Result<bool> {
    RETURN_IF_ERROR(VisitEntries(*log, retained_index, first_index - 1, [&](const LogEntry& entry) {
      return VisitRecords(entry, visit);
    }));
    return retained_index == LogIndex{1};
  };
  EarlierKeyModifiers key_modifiers;
  RETURN_IF_ERROR(
      VisitEntries(*log, catalog_index, log->GetLastPosition().index, [&](const LogEntry& entry) {
        if (entry.GetIndex() < first_index) return formatter.SkipEntry(entry);
        if (history_status.IsOk())
          history_status =
              key_modifiers.UpdateFormatter({&entry, 1}, visit_earlier_records, formatter);
        return formatter.WriteEntry(entry, WriteOutput);
      }));
  RETURN_IF_ERROR(engine.GetStatus());
  RETURN_IF_ERROR(history_status);
  return formatter.GetDefinitionStatus();
}

Status DumpRepository(const DumpOptions& options) {
  ArchiveDumpOptions archive = options.archive;
  archive.first_index = options.first_index;
  const LogFormat format = options.prints_json ? LogFormat::kJson : LogFormat::kText;
  const TargetOptions& names = options.target;
  if (names.data_directory.empty() && names.cluster_directory.empty() && names.peer_address.empty())
    return DumpArchive(archive, nullptr, format, WriteOutput);
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTargetWithTables(names));
  return DumpArchive(archive, &target, format, WriteOutput);
}

Status RunDump(const DumpOptions& options) {
  if (!options.archive.source.repository_path.empty()) return DumpRepository(options);
  if (!options.follows) return DumpFiles(options);
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTargetWithTables(options.target));
  return FollowChanges(target, options, WriteOutput);
}

}  // namespace

void RegisterLogCommand(CLI::App& app) {
  CLI::App& log = *app.add_subcommand("log", "Read the replication log");
  log.require_subcommand(1);
  CLI::App& dump = *log.add_subcommand("dump", "Print one line per transaction");
  DumpOptions& options = BindCommand(dump, RunDump);
  AddTargetOptions(dump, options.target);
  CLI::Option* first_index =
      dump.add_option("--from-index", options.first_index, "Default: the first retained entry")
          ->check(CheckPositiveInteger);
  CLI::Option* follow =
      dump.add_flag("--follow", options.follows,
                    "Stream committed transactions from a running node, as JSON lines");
  CLI::Option* from_now = dump.add_flag("--from-now", options.starts_now,
                                        "Start with the open prepares and the next entry")
                              ->needs(follow)
                              ->excludes(first_index);
  dump.add_option("--resume", options.resume_token,
                  "Start with the line that had this resume_token")
      ->type_name("TOKEN")
      ->needs(follow)
      ->excludes(first_index)
      ->excludes(from_now);
  dump.add_flag("--ignore-history", options.ignores_history,
                "Accept --follow --from-index, which cannot detect another history")
      ->needs(first_index);
  dump.get_option_group("Target")->require_option(0, 1);
  CLI::Option* repository = AddRepositoryOptions(dump, options.archive.source)->excludes(follow);
  dump.add_option("--from-time", options.archive.first_time, "Such as \"2027-01-06 09:30:00+01\"")
      ->needs(repository)
      ->excludes(first_index);
  CLI::Option* last_index =
      dump.add_option("--to-index", options.archive.last_index, "The last entry to print")
          ->needs(repository);
  dump.add_option("--to-time", options.archive.last_time, "As --from-time")
      ->needs(repository)
      ->excludes(last_index);
  AddTimeoutOption(dump, options.timeout_seconds);
  AddJsonFlag(dump, options.prints_json);
}

}  // namespace tallydb::cli
