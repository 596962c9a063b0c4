#include "backup/archive_set.h"

#include <algorithm>

#include "backup/history_check.h"

namespace tallydb::backup {
namespace {

constexpr std::string_view kAbandonedHistoryHint =
    "--to-index restores a state of the abandoned history. For the current one, move the backups "
    "and the archive of the abandoned history aside, and name the current archive with --archive.";

Result<Repository> OpenReferencedArchive(const ArchiveReference& reference,
                                         const Repository& referrer) {
  ASSIGN_OR_RETURN(Repository archive, Repository::OpenExisting(reference.path, referrer.GetKey()));
  RETURN_IF_ERROR(archive.CheckGroupId(referrer.GetGroupId()));
  if (reference.id.empty()) return archive;
  ASSIGN_OR_RETURN(const std::string id, archive.ReadId());
  if (id == reference.id) return archive;
  return MakeError(
      StatusCode::kUndefinedFile,
      "\"{}\" is another repository than the node's: its id is \"{}\", expected \"{}\"",
      reference.path, id, reference.id);
}

// A successor that began as a copy of `former` has the same id.
Result<Repository> OpenSuccessor(const ArchiveReference& reference, const Repository& former,
                                 std::span<const Repository> candidates) {
  for (const Repository& candidate : candidates) {
    const Result<std::string> id = candidate.ReadId();
    if (id.IsOk() && *id == reference.id && !candidate.IsSameDirectory(former)) return candidate;
  }
  return OpenReferencedArchive(reference, former);
}

}  // namespace

Result<ArchiveSet> ArchiveSet::Open(const Repository& repository,
                                    std::span<const BackupDirectory> backups,
                                    std::span<const Repository> named_archives) {
  ArchiveSet set;
  for (const Repository& archive : named_archives) {
    RETURN_IF_ERROR(archive.CheckGroupId(repository.GetGroupId()));
    set.AddRepository(archive);
  }
  std::map<std::string, ArchiveReference> member_archives;
  for (const BackupDirectory& backup : backups) {
    // The caller reads the description of each backup that it uses.
    const Result<BackupDescription> description = backup.ReadDescription();
    if (!description.IsOk()) continue;
    if (description->separate_archive_path.empty()) {
      set.AddRepository(repository);
    } else if (named_archives.empty()) {
      set.AddRequiredArchive(OpenReferencedArchive(
          {description->separate_archive_path, description->archives.node_archive_id}, repository));
    }
    for (const ArchiveReference& reference : description->archives.member_archives) {
      if (named_archives.empty()) member_archives[reference.id] = reference;
    }
  }
  std::vector<Repository> candidates(named_archives.begin(), named_archives.end());
  candidates.push_back(repository);
  const LogIndex first_index = backups.empty() ? LogIndex{} : backups.front().GetEndIndex();
  RETURN_IF_ERROR(set.ReadRecords(0, first_index, candidates, /*are_successors_required=*/true));

  const size_t required_count = set.repositories_.size();
  for (const auto& [id, reference] : member_archives) {
    const Result<std::string> own_id = repository.ReadId();
    const Result<Repository> archive = own_id.IsOk() && *own_id == id
                                           ? Result<Repository>(repository)
                                           : OpenReferencedArchive(reference, repository);
    if (archive.IsOk()) {
      set.AddRepository(*archive);
    } else {
      set.unread_paths_.push_back(reference.path);
      if (reference.is_required) {
        set.voter_availability_ = MakeError(
            archive.GetStatus().GetCode(),
            "the archive of another voter can have later commits, and is not available: {}",
            archive.GetStatus().GetMessage());
      }
    }
  }
  if (set.repositories_.empty()) set.AddRepository(repository);
  RETURN_IF_ERROR(
      set.ReadRecords(required_count, first_index, candidates, /*are_successors_required=*/false));
  return set;
}

void ArchiveSet::AddRepository(const Repository& archive) {
  const auto is_same = [&](const Repository& other) { return other.IsSameDirectory(archive); };
  if (std::ranges::none_of(repositories_, is_same)) repositories_.push_back(archive);
}

void ArchiveSet::AddRequiredArchive(const Result<Repository>& archive) {
  if (archive.IsOk()) return AddRepository(*archive);
  availability_ =
      MakeError(archive.GetStatus().GetCode(), "the group's archive is not available: {}",
                archive.GetStatus().GetMessage())
          .WithHint("Mount it, or name it with --archive.");
}

Status ArchiveSet::ReadRecords(size_t first_number, LogIndex first_index,
                               std::span<const Repository> candidates,
                               bool are_successors_required) {
  for (size_t number = first_number; number < repositories_.size(); ++number) {
    const Repository archive = repositories_[number];  // The vector grows below.
    ASSIGN_OR_RETURN(const auto records, ListArchiveProgress(archive));
    for (const Result<ArchiveProgress>& record : records) {
      if (!record.IsOk()) {
        record_error_ = Status(record.GetStatus())
                            .WithHint(
                                "The file shows whether the archive is current, and its node "
                                "replaces it. A restore with --to-index does not need it.");
        continue;
      }
      records_.push_back(*record);
      if (record->diverged_index != LogIndex{}) {
        record_error_ =
            MakeError(StatusCode::kObjectNotInPrerequisiteState,
                      "the group has abandoned the history in \"{}\": they differ at index {}",
                      archive.GetPath(), record->diverged_index)
                .WithHint(std::string(kAbandonedHistoryHint));
      }
      if (record->end_reason != ArchiveEndReason::kSettingChanged ||
          record->change_index < first_index)
        continue;
      const Result<Repository> successor = OpenSuccessor(record->successor, archive, candidates);
      if (successor.IsOk() || are_successors_required) {
        AddRequiredArchive(successor);
      } else {
        unread_paths_.push_back(record->successor.path);
      }
    }
  }
  return MakeOkStatus();
}

EntryFiles ArchiveSet::GetFiles() const {
  EntryFiles files = repositories_.front().GetArchive();
  for (const Repository& archive : GetRepositories().subspan(1))
    files.AddReadPath(archive.GetArchivePath());
  return files;
}

Result<LogIndex> ArchiveSet::FindEndIndex() const {
  ASSIGN_OR_RETURN(LogIndex end_index, GetFiles().FindLastIndex());
  for (const ArchiveProgress& record : records_)
    end_index = std::max(end_index, record.archived_index);
  return end_index;
}

Status ArchiveSet::CheckNodeIsMember() const {
  LogIndex removed_index{};
  LogIndex member_index{};
  for (const ArchiveProgress& record : records_) {
    LogIndex& index =
        record.end_reason == ArchiveEndReason::kNodeRemoved ? removed_index : member_index;
    index = std::max(index, record.archived_index);
  }
  ASSIGN_OR_RETURN(const LogIndex last_index, GetFiles().FindLastIndex());
  if (removed_index <= member_index || removed_index < last_index) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the archive ends at index {}, because its node was removed from the group",
                   removed_index);
}

Status ArchiveSet::CheckNotForkedBefore(LogIndex index) const {
  for (const ArchiveProgress& record : records_) {
    if (record.end_reason != ArchiveEndReason::kGroupForced || index <= record.change_index)
      continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "`force-new-group` has abandoned this history after index {}; the new group "
                     "archives to \"{}\"",
                     record.change_index, record.successor.path)
        .WithHint("Restore a backup of the new group. --to-index restores a state of the old one.");
  }
  return MakeOkStatus();
}

Status ArchiveSet::CheckCurrentHistory(const BackupDescription& newest_backup) const {
  RETURN_IF_ERROR(record_error_);
  const auto check_archives = [&](const HistoryEnd& end, const Repository* owner) -> Status {
    for (const Repository& archive : repositories_) {
      if (&archive == owner) continue;
      Status status = CheckFilesShareHistory(
          archive.GetArchive(), end,
          fmt::format("the archive in {} and {}", archive.GetPath(),
                      owner == nullptr ? "the newest backup" : "that in " + owner->GetPath()));
      if (status.GetCode() == StatusCode::kDataCorrupted)
        return std::move(status).WithHint(std::string(kAbandonedHistoryHint));
      RETURN_IF_ERROR(status);
    }
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(check_archives(GetHistoryEnd(newest_backup), nullptr));
  for (const Repository& archive : repositories_) {
    ASSIGN_OR_RETURN(const HistoryEnd end, FindHistoryEnd(archive.GetArchive()));
    RETURN_IF_ERROR(check_archives(end, &archive));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::backup
