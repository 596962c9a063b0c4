#include "backup/archive_set.h"

#include <algorithm>

#include "backup/history_check.h"
#include "backup/repository_search.h"
#include "backup/timed_task_runner.h"

namespace tallydb::backup {
namespace {

constexpr Duration kArchiveOpenTimeout = std::chrono::seconds(5);
constexpr std::string_view kAbandonedHistoryHint =
    "--to-index restores a state of the abandoned history. For the current one, move the backups "
    "and the archive of the abandoned history aside, and name the current archive with --archive.";

Result<Repository> OpenAndIdentifyArchive(const ArchiveReference& reference,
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

// The volume can be that of a lost machine, and hang.
Result<Repository> OpenReferencedArchive(const ArchiveReference& reference,
                                         const Repository& referrer) {
  return TimedTaskRunner().RunTask<Repository>(
      kArchiveOpenTimeout, [=] { return OpenAndIdentifyArchive(reference, referrer); });
}

Result<Repository> OpenSeparateArchive(const BackupDescription& backup,
                                       const Repository& repository) {
  const ArchiveReference reference{backup.separate_archive_path, backup.archives.node_archive_id};
  ASSIGN_OR_RETURN(Repository archive, OpenReferencedArchive(reference, repository));
  if (reference.id.empty() || !archive.IsSameDirectory(repository)) return archive;
  // `repository` was a copy of the archive. Only later entries show that it has replaced it.
  ASSIGN_OR_RETURN(const LogIndex last_index, archive.GetArchive().FindLastIndex());
  if (last_index > backup.end_position.index) return archive;
  return MakeError(StatusCode::kUndefinedFile, "\"{}\" is a copy of the node's repository",
                   reference.path);
}

// Returns the highest index that the node has recorded as archived, or 0.
LogIndex FindArchivedIndex(std::span<const ArchiveProgress> records, NodeId node_id) {
  LogIndex index{};
  for (const ArchiveProgress& record : records) {
    if (record.node_id == node_id) index = std::max(index, record.archived_index);
  }
  return index;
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
  set.repository_records_ = ListReadableProgress(repository);
  for (const Repository& archive : named_archives) {
    RETURN_IF_ERROR(archive.CheckGroupId(repository.GetGroupId()));
    set.AddRepository(archive);
  }
  std::map<std::tuple<NodeId, std::string, std::string>, MemberArchive> member_archives;
  bool is_member_archive = false;
  for (const BackupDirectory& backup : backups) {
    // The caller reads the description of each backup that it uses.
    const Result<BackupDescription> description = backup.ReadDescription();
    if (!description.IsOk()) continue;
    if (description->separate_archive_path.empty()) {
      set.AddRepository(repository);
    } else if (named_archives.empty()) {
      set.AddRequiredArchive(OpenSeparateArchive(*description, repository));
    }
    for (const MemberArchive& member : description->archives.members) {
      if (!named_archives.empty() || member.archive.path.empty()) continue;
      is_member_archive |= member.is_backup_repository;
      if (!member.is_backup_repository)
        member_archives[{member.node_id, member.archive.path, member.archive.id}] = member;
    }
    set.newest_backup_ = *description;
  }
  const SuccessorSearch search{repository, named_archives,
                               backups.empty() ? LogIndex{} : backups.front().GetEndIndex()};
  RETURN_IF_ERROR(set.ReadRecords(0, search, /*are_successors_required=*/true));

  const size_t required_count = set.repositories_.size();
  if (is_member_archive) set.AddRepository(repository);
  for (const auto& [key, member] : member_archives) set.AddMemberArchive(repository, member);
  if (set.repositories_.empty()) set.AddRepository(repository);
  // A repository that is no archive can have successor files too.
  if (named_archives.empty() && !set.HasRepository(repository)) {
    ASSIGN_OR_RETURN(const auto results, ListArchiveProgress(repository));
    std::vector<ArchiveProgress> records;
    for (const Result<ArchiveProgress>& record : results) {
      if (record.IsOk()) records.push_back(*record);
      if (!record.IsOk()) set.record_error_ = record.GetStatus();
    }
    set.AddSuccessors(repository, records, search, /*are_successors_required=*/false);
  }
  RETURN_IF_ERROR(set.ReadRecords(required_count, search, /*are_successors_required=*/false));
  // One volume can have another path on each machine.
  std::erase_if(set.unread_archives_, [&](const auto& unread) {
    return std::ranges::any_of(set.repositories_, [&](const Repository& archive) {
      return set.HasNodeWritten(archive, unread.first, unread.second);
    });
  });
  return set;
}

bool ArchiveSet::HasNodeWritten(const Repository& archive, NodeId node_id,
                                const ArchiveReference& reference) const {
  const Result<ArchiveProgress> record = ReadArchiveProgress(archive, node_id);
  return record.IsOk() && record->own_archive.HasSamePathAndId(reference) &&
         record->archived_index > newest_backup_.end_position.index;
}

bool ArchiveSet::HasRepository(const Repository& archive) const {
  return std::ranges::any_of(
      repositories_, [&](const Repository& other) { return other.IsSameDirectory(archive); });
}

void ArchiveSet::AddRepository(const Repository& archive) {
  if (!HasRepository(archive)) repositories_.push_back(archive);
}

void ArchiveSet::AddRequiredArchive(const Result<Repository>& archive) {
  if (archive.IsOk()) return AddRepository(*archive);
  availability_ =
      MakeError(archive.GetStatus().GetCode(), "the group's archive is not available: {}",
                archive.GetStatus().GetMessage())
          .WithHint("Mount it, or name it with --archive.");
}

void ArchiveSet::AddMemberArchive(const Repository& repository, const MemberArchive& member) {
  if (HasNodeWritten(repository, member.node_id, member.archive)) return AddRepository(repository);
  const Result<Repository> archive = OpenReferencedArchive(member.archive, repository);
  if (archive.IsOk()) AddRepository(*archive);
  // The member did not use `repository` at the backup, so it used a copy with the same path.
  if (!archive.IsOk() || archive->IsSameDirectory(repository))
    unread_archives_.emplace_back(member.node_id, member.archive);
}

Status ArchiveSet::ReadRecords(size_t first_number, const SuccessorSearch& search,
                               bool are_successors_required) {
  for (size_t number = first_number; number < repositories_.size(); ++number) {
    const Repository archive = repositories_[number];  // The vector grows below.
    ASSIGN_OR_RETURN(const auto records, ListArchiveProgress(archive));
    const size_t first_record_index = records_.size();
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
    }
    AddSuccessors(archive, std::span(records_).subspan(first_record_index), search,
                  are_successors_required);
  }
  return MakeOkStatus();
}

void ArchiveSet::AddSuccessors(const Repository& referrer, std::span<const ArchiveProgress> records,
                               const SuccessorSearch& search, bool are_successors_required) {
  for (const ArchiveProgress& record : records) {
    if (record.end_reason != ArchiveEndReason::kSettingChanged ||
        record.change_index < search.first_index)
      continue;
    const Result<Repository> successor =
        HasNodeWritten(search.repository, record.node_id, record.successor)
            ? Result<Repository>(search.repository)
            : OpenSuccessor(record.successor, referrer, search.named_archives);
    const LogIndex archived_index = FindArchivedIndex(records, record.node_id);
    if (successor.IsOk()) {
      AddRepository(*successor);
      continue;
    }
    // After a return, the node's entries in the successor can only fill a gap, which a reader
    // notices.
    if (archived_index > record.change_index) {
      has_omitted_successor_ = true;
      continue;
    }
    unread_archives_.emplace_back(record.node_id, record.successor);
    if (are_successors_required && archived_index != LogIndex{}) AddRequiredArchive(successor);
  }
}

void ArchiveSet::AddRegisteredArchive(NodeId node_id, const ArchiveReference& archive) {
  const bool is_read = std::ranges::any_of(repositories_, [&](const Repository& repository) {
    const Result<std::string> id = repository.ReadId();
    return HasNodeWritten(repository, node_id, archive) ||
           (id.IsOk() &&
            archive.HasSamePathAndId({NormalizeArchivePath(repository.GetPath()), *id}));
  });
  if (!is_read) unread_archives_.emplace_back(node_id, archive);
}

std::set<std::string> ArchiveSet::ListUnreadPaths() const {
  std::set<std::string> paths;
  for (const auto& [node_id, archive] : unread_archives_) paths.insert(archive.path);
  return paths;
}

std::set<NodeId> ArchiveSet::ListNodesWithUnreadArchive() const {
  std::set<NodeId> node_ids;
  for (const auto& [node_id, archive] : unread_archives_) node_ids.insert(node_id);
  return node_ids;
}

Status ArchiveSet::CheckVoterArchive(NodeId node_id) const {
  for (const auto& [owner_id, archive] : unread_archives_) {
    if (owner_id != node_id) continue;
    return MakeError(StatusCode::kUndefinedFile,
                     "member {} uses none of the available archives: its archive \"{}\" can have "
                     "later commits, and is not available",
                     node_id, archive.path);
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

bool ArchiveSet::HasGroupContinued(const ArchiveProgress& fork) const {
  const BackupArchives& archives = newest_backup_.archives;
  if (!archives.is_registered) return false;
  const LogIndex index = newest_backup_.end_position.index;
  // The removal of the node orders the two events without a clock.
  if (std::ranges::count(archives.members, fork.node_id, &MemberArchive::node_id) == 0)
    return index > std::max(fork.archived_index, fork.change_index);
  return fork.fork_time != WallTime{} && fork.IsAfterFork(index, newest_backup_.end_time);
}

Status ArchiveSet::CheckNotForkedBefore(LogIndex index) const {
  RETURN_IF_ERROR(CheckNotForkedBefore(index, records_));
  return CheckNotForkedBefore(index, repository_records_);
}

Status ArchiveSet::CheckNotForkedBefore(LogIndex index,
                                        std::span<const ArchiveProgress> records) const {
  for (const ArchiveProgress& record : records) {
    if (record.end_reason != ArchiveEndReason::kGroupForced || index <= record.change_index ||
        HasGroupContinued(record))
      continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "`force-new-group` has abandoned this history after index {}; the new group "
                     "{}",
                     record.change_index,
                     record.successor.path.empty()
                         ? "had no archive"
                         : fmt::format("archives to \"{}\"", record.successor.path))
        .WithHint(
            "Restore a backup of the new group. --to-index restores a state of the old one. If the "
            "old group continues, commit a transaction there and take a backup.");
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
