#include "backup/target_time.h"

#include <absl/time/time.h>

#include <algorithm>

namespace tallydb::backup {
namespace {

struct TimeSplit {
  void AddLaterIndex(LogIndex index) {
    if (first_later_index == LogIndex{} || index < first_later_index) first_later_index = index;
  }

  LogIndex last_earlier_index{};  // The last entry at or before the target time, or 0.
  LogIndex first_later_index{};   // The first entry after it, or 0.
  WallTime latest_time{};
};

Result<TimeSplit> SplitAtTime(const EntryFiles& files, WallTime target_time) {
  TimeSplit split;
  RETURN_IF_ERROR(files.VisitTimeRanges(target_time, [&](const EntryTimeRange& range) {
    split.latest_time = std::max(split.latest_time, range.maximum_time);
    if (range.maximum_time <= target_time) {
      split.last_earlier_index = std::max(split.last_earlier_index, range.last_index);
    } else {
      split.AddLaterIndex(range.first_index);
    }
  }));
  return split;
}

// `split` comes from the names of files, which only a read authenticates.
Status AuthenticateSplit(EntryFiles files, const TimeSplit& split, WallTime target_time) {
  for (const LogIndex index : {split.last_earlier_index, split.first_later_index}) {
    if (index == LogIndex{}) continue;
    ASSIGN_OR_RETURN(const auto entries, files.ReadEntries(index, kUnknownChecksum));
    if (entries.empty() ||
        (entries.front().GetTime() > target_time) != (index == split.first_later_index)) {
      return MakeError(StatusCode::kDataCorrupted,
                       "the name of an archive file has a wrong time for entry {}", index);
    }
  }
  return MakeOkStatus();
}

// The entries before a backup can have been removed from the archive, with a step of the clock.
Status AddBackupTimes(const Repository& repository, WallTime target_time, TimeSplit& split) {
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  for (const BackupDirectory& backup : backups) {
    const LogIndex index = backup.GetEndIndex();
    if (index >= split.last_earlier_index) break;
    // Without a checksum, `end_time` is only an upper bound.
    const Result<BackupDescription> description = backup.ReadDescription();
    if (description.IsOk() && description->end_checksum != kUnknownChecksum &&
        description->end_time > target_time) {
      split.AddLaterIndex(index);
    }
  }
  return MakeOkStatus();
}

// For a target before the first archived entry, at `first_index`.
Result<LogIndex> FindBackupBeforeArchive(const Repository& repository, LogIndex first_index,
                                         WallTime target_time) {
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  for (const BackupDirectory& backup : backups) {
    if (backup.GetEndIndex() + 1 != first_index) continue;
    ASSIGN_OR_RETURN(const BackupDescription description, backup.ReadDescription());
    if (description.end_time <= target_time) return description.end_position.index;
  }
  return MakeError(StatusCode::kInvalidParameterValue,
                   "the target is before the oldest archived entry, at index {}", first_index);
}

// For a target after the last archived entry.
Result<LogIndex> FindIdleEnd(const ArchiveSet& archive, const TimeSplit& split,
                             WallTime target_time) {
  WallTime end_time = split.latest_time;
  for (const ArchiveProgress& record : archive.GetProgressRecords()) {
    // The clock of an earlier record can have been ahead of that of the last entry.
    if (record.confirmed_index == split.last_earlier_index) {
      end_time = std::max(end_time, record.confirmed_time);
    }
  }
  if (end_time > target_time) return split.last_earlier_index;
  return MakeError(StatusCode::kInvalidParameterValue,
                   "the repository ends before the target, at index {} and {}",
                   split.last_earlier_index, FormatUtcTime(end_time));
}

}  // namespace

Result<LogIndex> ResolveTargetTime(const Repository& repository, const ArchiveSet& archive,
                                   WallTime target_time) {
  ASSIGN_OR_RETURN(TimeSplit split, SplitAtTime(archive.GetFiles(), target_time));
  if (!repository.GetKey().IsEmpty())
    RETURN_IF_ERROR(AuthenticateSplit(archive.GetFiles(), split, target_time));
  RETURN_IF_ERROR(AddBackupTimes(repository, target_time, split));
  const LogIndex earlier_index = split.last_earlier_index;
  const LogIndex later_index = split.first_later_index;
  if (earlier_index == LogIndex{} && later_index == LogIndex{}) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "a restore to a time needs an archive, but \"{}\" holds none",
                     archive.GetRepositories().front().GetPath());
  }
  if (earlier_index == LogIndex{})
    return FindBackupBeforeArchive(repository, later_index, target_time);
  if (later_index == LogIndex{}) return FindIdleEnd(archive, split, target_time);
  if (later_index == earlier_index + 1) return earlier_index;
  if (later_index > earlier_index) return MakeMissingEntryError(earlier_index + 1);
  return MakeError(StatusCode::kInvalidParameterValue,
                   "the target time is ambiguous, because a primary's clock went back: entry {} is "
                   "later than the target, but entry {} is not",
                   later_index, earlier_index)
      .WithHint(
          fmt::format("Choose --to-index between {} and {}.", later_index - 1, earlier_index));
}

std::string FormatUtcTime(WallTime time) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E6S+00", absl::FromChrono(time), absl::UTCTimeZone());
}

Result<WallTime> ParseTargetTime(const std::string& text) {
  for (const char* format : {"%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%d%ET%H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return WallTime(WallTime::duration(absl::ToUnixMicros(time)));
    }
  }
  return MakeError(StatusCode::kInvalidDatetimeFormat,
                   "\"{}\" is not a time with a UTC offset, such as \"2027-01-06 09:30:00+01\"",
                   text);
}

}  // namespace tallydb::backup
