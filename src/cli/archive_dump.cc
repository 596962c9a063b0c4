#include "cli/archive_dump.h"

#include <algorithm>

#include "server/change_stream/snapshot_service.h"

namespace tallydb::cli {
namespace {

struct IndexRange {
  LogIndex first_index{UINT64_MAX};
  LogIndex last_index{};
};

// Times need not ascend, so the range covers every entry between the two, and can have others.
Result<IndexRange> ResolveDumpRange(const ArchiveDumpOptions& options,
                                    const backup::EntryFiles& files) {
  IndexRange range;
  if (options.first_time) {
    ASSIGN_OR_RETURN(const WallTime time, backup::ParseTargetTime(*options.first_time));
    RETURN_IF_ERROR(files.VisitTimeRanges(
        time - WallTime::duration(1), [&](const backup::EntryTimeRange& entries) {
          if (entries.minimum_time >= time)
            range.first_index = std::min(range.first_index, entries.first_index);
        }));
  } else {
    ASSIGN_OR_RETURN(range.first_index, options.first_index ? LogIndex{*options.first_index}
                                                            : files.FindNextIndex(LogIndex{}));
  }
  if (options.last_time) {
    ASSIGN_OR_RETURN(const WallTime time, backup::ParseTargetTime(*options.last_time));
    RETURN_IF_ERROR(files.VisitTimeRanges(time, [&](const backup::EntryTimeRange& entries) {
      if (entries.maximum_time <= time)
        range.last_index = std::max(range.last_index, entries.last_index);
    }));
  } else {
    ASSIGN_OR_RETURN(range.last_index,
                     options.last_index ? LogIndex{*options.last_index} : files.FindLastIndex());
  }
  return range;
}

Result<bool> ChangesCatalog(const LogEntry& entry) {
  bool changes_catalog = false;
  RETURN_IF_ERROR(VisitRecords(entry, [&](const GroupRecord& record) {
    ByteReader reader(record.mutation_list);
    while (const std::optional<Mutation> mutation = ReadMutation(reader))
      changes_catalog |= GetKeyspace(mutation->key) == kCatalogKeyspace;
    return MakeOkStatus();
  }));
  return changes_catalog;
}

// These two return the index up to which `formatter` knows the schema changes.

Result<LogIndex> LoadGroupCatalog(const AdminTarget& target, LogIndex first_index,
                                  LogFormatter& formatter) {
  std::string address = target.node_address;
  if (address.empty()) {
    ASSIGN_OR_RETURN(const NodeReport primary,
                     target.client.WaitForPrimary(target.group_addresses, 5 * kStatusTimeout));
    address = primary.peer_address;
  }
  ASSIGN_OR_RETURN(const RemoteSnapshot state,
                   OpenRemoteSnapshot(target.client.GetTransport(), address));
  RETURN_IF_ERROR(formatter.LoadCatalog(*state.snapshot, first_index));
  return state.applied_index;
}

Result<LogIndex> LoadBackupCatalog(const backup::Repository& repository, LogIndex first_index,
                                   LogFormatter& formatter) {
  ASSIGN_OR_RETURN(const auto backups, repository.ListBackups());
  if (backups.empty() || !repository.GetKey().IsEmpty()) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "\"{}\" has no unencrypted backup with the table definitions",
                     repository.GetPath())
        .WithHint("Name a running node of the group with --data-dir, --dir or --peer.");
  }
  ASSIGN_OR_RETURN(const backup::BackupDescription description, backups.back().ReadDescription());
  const std::unique_ptr<EngineFactory> factory = CreateRocksDbEngineFactory({});
  ASSIGN_OR_RETURN(const auto engine,
                   factory->OpenEngine(backups.back().GetEnginePath(), EngineOpenMode::kReadOnly));
  RETURN_IF_ERROR(formatter.LoadCatalog(*engine->TakeSnapshot(),
                                        std::min(first_index, description.checkpoint_index + 1)));
  return description.checkpoint_index;
}

}  // namespace

Status DumpArchive(const ArchiveDumpOptions& options, const AdminTarget* target, LogFormat format,
                   OutputWriter write_output) {
  ASSIGN_OR_RETURN(const auto repositories, OpenRepositories(options.source));
  const auto& [repository, archive] = repositories;
  if (target != nullptr) RETURN_IF_ERROR(repository.CheckGroupId(target->client.GetGroupId()));
  backup::EntryFiles files = archive.GetFiles();
  ASSIGN_OR_RETURN(const IndexRange range, ResolveDumpRange(options, files));
  if (range.first_index == LogIndex{})
    return MakeError(StatusCode::kUndefinedFile, "\"{}\" holds no archived entry",
                     archive.GetRepositories().front().GetPath());
  LogFormatter formatter(format, /*is_resumed=*/false);
  ASSIGN_OR_RETURN(const LogIndex catalog_index,
                   target != nullptr ? LoadGroupCatalog(*target, range.first_index, formatter)
                                     : LoadBackupCatalog(repository, range.first_index, formatter));
  backup::EntryChecksum checksum = backup::kUnknownChecksum;
  for (LogIndex index = std::min(range.first_index, catalog_index + 1);
       index <= range.last_index;) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, files.ReadEntries(index, checksum));
    if (entries.empty())
      return MakeError(StatusCode::kDataCorrupted, "log entry {} is missing from the archive",
                       index);
    for (auto entry = entries.begin(); entry != entries.end() && index <= range.last_index;
         ++entry, ++index) {
      checksum = entry->GetChecksum();
      const bool is_printed = index >= range.first_index;
      ASSIGN_OR_RETURN(const bool is_formatted, is_printed ? true : ChangesCatalog(*entry));
      std::string lines;
      if (is_formatted) RETURN_IF_ERROR(formatter.AppendEntry(*entry, lines).GetStatus());
      if (is_printed) RETURN_IF_ERROR(write_output(lines));
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::cli
