#include "backup/history_check.h"

namespace tallydb::backup {

bool HistoryEnd::IsLaterThan(const HistoryEnd& other) const {
  return other.position.epoch != Epoch{} && position.epoch != Epoch{} &&
         (position.epoch > other.position.epoch || (time > other.time && other.time != WallTime{}));
}

HistoryEnd GetHistoryEnd(const LogEntry& entry) {
  return {entry.GetPosition(), entry.GetTime(), entry.GetChecksum()};
}

HistoryEnd GetHistoryEnd(const BackupDescription& description) {
  return {description.end_position, description.end_time, description.end_checksum,
          description.source};
}

Result<HistoryEnd> FindHistoryEnd(EntryFiles files) {
  ASSIGN_OR_RETURN(const LogIndex index, files.FindLastIndex());
  const auto entries = files.ReadEntries(index, kUnknownChecksum);
  if (entries.IsOk() && !entries->empty()) return GetHistoryEnd(entries->front());
  if (!IsFileDamage(entries.GetStatus())) RETURN_IF_ERROR(entries.GetStatus());
  const Result<EntryChecksum> checksum = files.FindChecksum(index);
  return HistoryEnd{.position = {Epoch{}, index},
                    .checksum = checksum.IsOk() ? *checksum : kUnknownChecksum};
}

Result<std::vector<HistoryEnd>> ListHistoryEnds(const Repository& repository) {
  std::vector<HistoryEnd> ends;
  ASSIGN_OR_RETURN(const HistoryEnd archive_end, FindHistoryEnd(repository.GetArchive()));
  if (archive_end.position.index != LogIndex{}) ends.push_back(archive_end);
  // The backups can belong to another user, or be damaged.
  const auto backups = repository.ListBackups();
  if (!backups.IsOk() || backups->empty()) return ends;
  if (const auto description = backups->back().ReadDescription(); description.IsOk())
    ends.push_back(GetHistoryEnd(*description));
  return ends;
}

Status CheckFilesShareHistory(const EntryFiles& files, const HistoryEnd& end,
                              std::string_view subject) {
  ASSIGN_OR_RETURN(const HistoryEnd files_end, FindHistoryEnd(files));
  if (files_end.position.index < end.position.index) {
    return files_end.IsLaterThan(end) ? MakeHistoryError(files_end.position.index, subject)
                                      : MakeOkStatus();
  }
  const Result<EntryChecksum> checksum = files.FindChecksum(end.position.index);
  if (IsFileDamage(checksum.GetStatus())) return MakeOkStatus();
  RETURN_IF_ERROR(checksum.GetStatus());
  return CheckSameHistory(end.position.index, *checksum, end.checksum, subject);
}

}  // namespace tallydb::backup
