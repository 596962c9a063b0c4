#include "cli/archive_dump.h"

#include <algorithm>

#include "cli/earlier_key_modifiers.h"
#include "server/change_stream/snapshot_service.h"

namespace tallydb::cli {
namespace {

struct IndexRange {
  LogIndex first_index{UINT64_MAX};
  LogIndex last_index{};
};

Status MakeMissingArchiveEntryError(LogIndex index) {
  return MakeError(StatusCode::kDataCorrupted, "log entry {} is missing from the archive", index);
}

// The entry at `index` borders on a range that `split_time` limits. If its file is damaged or
// missing, it can belong to the range.
Status CheckEntryTimeIsKnown(backup::EntryFiles files, WallTime split_time, LogIndex index) {
  ASSIGN_OR_RETURN(const LogIndex first_index, files.FindNextIndex(LogIndex{}));
  ASSIGN_OR_RETURN(const LogIndex last_index, files.FindLastIndex());
  index = std::clamp(index, first_index, last_index);
  bool is_known = index == LogIndex{};
  RETURN_IF_ERROR(files.VisitTimeRanges(split_time, [&](const backup::EntryTimeRange& entries) {
    is_known |= entries.first_index <= index && index <= entries.last_index;
  }));
  if (is_known) return MakeOkStatus();
  RETURN_IF_ERROR(files.ReadEntries(index, backup::kUnknownChecksum).GetStatus());
  return MakeMissingArchiveEntryError(index);
}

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
    RETURN_IF_ERROR(
        CheckEntryTimeIsKnown(files, time - WallTime::duration(1), range.first_index - 1));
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
    RETURN_IF_ERROR(CheckEntryTimeIsKnown(files, time, range.last_index + 1));
  } else {
    ASSIGN_OR_RETURN(range.last_index,
                     options.last_index ? LogIndex{*options.last_index} : files.FindLastIndex());
  }
  return range;
}

// Visits the archived records before `end_index`, and skips missing entries. Returns whether none
// was missing.
Result<bool> VisitEarlierRecords(backup::EntryFiles files, LogIndex end_index,
                                 EarlierKeyModifiers::RecordVisitor visit) {
  ASSIGN_OR_RETURN(LogIndex index, files.FindNextIndex(LogIndex{}));
  bool is_complete = index == LogIndex{1};
  while (index != LogIndex{} && index < end_index) {
    ASSIGN_OR_RETURN(const auto entries, files.ReadEntries(index, backup::kUnknownChecksum));
    if (entries.empty()) {
      is_complete = false;
      ASSIGN_OR_RETURN(index, files.FindNextIndex(index));
    }
    for (auto entry = entries.begin(); entry != entries.end() && index < end_index;
         ++entry, ++index)
      RETURN_IF_ERROR(VisitRecords(*entry, visit));
  }
  return is_complete;
}

// Each Load function returns the index up to which `formatter` knows the schema changes.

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
                                   LogFormatter& formatter, backup::EntryFiles& files) {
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
  // After an expiry, only the backup has the entries between its checkpoint and its end.
  files.AddReadPath(backups.back().GetLogPath());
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
  if (range.first_index > LogIndex{1}) formatter.MarkKeysUnknown();
  ASSIGN_OR_RETURN(const LogIndex catalog_index,
                   target != nullptr
                       ? LoadGroupCatalog(*target, range.first_index, formatter)
                       : LoadBackupCatalog(repository, range.first_index, formatter, files));
  const auto visit_earlier_records = [&](EarlierKeyModifiers::RecordVisitor visit) -> Result<bool> {
    ASSIGN_OR_RETURN(const bool is_complete, VisitEarlierRecords(files, range.first_index, visit));
    return is_complete || catalog_index < range.first_index;
  };
  EarlierKeyModifiers key_modifiers;
  Status history_status;  // Damage before the range fails the command only after its output.
  backup::EntryChecksum checksum = backup::kUnknownChecksum;
  for (LogIndex index = std::min(range.first_index, catalog_index + 1);
       index <= range.last_index;) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, files.ReadEntries(index, checksum));
    if (entries.empty()) return MakeMissingArchiveEntryError(index);
    for (auto entry = entries.begin(); entry != entries.end() && index <= range.last_index;
         ++entry, ++index) {
      checksum = entry->GetChecksum();
      if (index >= range.first_index && history_status.IsOk())
        history_status =
            key_modifiers.UpdateFormatter({entry, 1}, visit_earlier_records, formatter);
      RETURN_IF_ERROR(index < range.first_index ? formatter.SkipEntry(*entry)
                                                : formatter.WriteEntry(*entry, write_output));
    }
  }
  RETURN_IF_ERROR(history_status);
  return formatter.GetDefinitionStatus();
}

}  // namespace tallydb::cli
