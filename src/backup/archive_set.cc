#include "backup/archive_set.h"

#include <algorithm>

#include "backup/history_check.h"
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

// Release 0.2.0 reports no id.
bool IsSameArchive(const ArchiveReference& left, const ArchiveReference& right) {
  return left.path == right.path && (left.id.empty() || right.id.empty() || left.id == right.id);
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
  std::set<std::pair<std::string, std::string>> member_archives;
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
        member_archives.emplace(member.archive.path, member.archive.id);
    }
    set.newest_backup_ = *description;
  }
  std::vector<Repository> candidates(named_archives.begin(), named_archives.end());
  candidates.push_back(repository);
  const LogIndex first_index = backups.empty() ? LogIndex{} : backups.front().GetEndIndex();
  RETURN_IF_ERROR(set.ReadRecords(0, first_index, candidates, /*are_successors_required=*/true));

  const size_t required_count = set.repositories_.size();
  if (is_member_archive) set.AddRepository(repository);
  set.AddMemberArchives(repository, member_archives);
  if (set.repositories_.empty()) set.AddRepository(repository);
  // The records of an observed archive can name further ones.
  size_t read_count = required_count;
  do {
    RETURN_IF_ERROR(
        set.ReadRecords(read_count, first_index, candidates, /*are_successors_required=*/false));
    read_count = set.repositories_.size();
    if (named_archives.empty()) set.AddObservedArchives(repository);
  } while (read_count < set.repositories_.size());
  return set;
}

void ArchiveSet::AddObservedArchives(const Repository& repository) {
  std::vector<MemberArchive>& members = newest_backup_.archives.members;
  std::set<std::pair<std::string, std::string>> paths_and_ids;
  for (const ArchiveProgress& record : records_) {
    for (const auto& [node_id, archive, applied_index] : record.observed_archives) {
      const auto member = std::ranges::find(members, node_id, &MemberArchive::node_id);
      if (member == members.end() || applied_index < newest_backup_.end_position.index) continue;
      if (!member->archive.path.empty()) {
        if (!IsArchiveRecorded(node_id, archive)) paths_and_ids.emplace(archive.path, archive.id);
        continue;
      }
      if (applied_index == newest_backup_.end_position.index) continue;
      // CheckVoterArchive then requires an archive with the member's own progress record.
      member->is_known = false;
      // A copy of a shared repository has that record, and must not read the original.
      if (FindArchivedIndex(records_, node_id) <= newest_backup_.end_position.index)
        paths_and_ids.emplace(archive.path, archive.id);
    }
  }
  AddMemberArchives(repository, paths_and_ids);
}

void ArchiveSet::AddWrittenArchives(std::span<const ArchiveProgress> records) {
  for (const ArchiveProgress& record : records) {
    if (record.archived_index <= newest_backup_.end_position.index) continue;
    for (const ArchiveProgress& other : records) {
      // Release 0.2.0 stores no `own_archive`, so those of the archive's other writers apply.
      if (&other == &record || record.own_archive.path.empty())
        written_archives_.emplace_back(record.node_id, other.own_archive);
    }
  }
}

bool ArchiveSet::IsArchiveRecorded(NodeId node_id, const ArchiveReference& archive) const {
  const auto is_same = [&](const ArchiveReference& other) { return IsSameArchive(other, archive); };
  return std::ranges::any_of(newest_backup_.archives.members,
                             [&](const MemberArchive& member) {
                               return member.node_id == node_id && is_same(member.archive);
                             }) ||
         std::ranges::any_of(records_,
                             [&](const ArchiveProgress& record) {
                               return record.node_id == node_id && is_same(record.successor) &&
                                      record.change_index >= newest_backup_.end_position.index;
                             }) ||
         std::ranges::any_of(written_archives_, [&](const auto& written) {
           return written.first == node_id && is_same(written.second);
         });
}

bool ArchiveSet::HasObservedArchive(const ObservedArchive& observation) const {
  const auto& [node_id, reference, applied_index] = observation;
  if (IsArchiveRecorded(node_id, reference)) return true;
  // Without a recorded path, the member can have used the original of a copy in this set.
  const bool accepts_copy =
      std::ranges::none_of(newest_backup_.archives.members, [&](const MemberArchive& member) {
        return member.node_id == observation.node_id && !member.archive.path.empty();
      });
  if (accepts_copy && !reference.id.empty() && HasRepositoryId(reference.id)) return true;
  const Result<Repository> archive = OpenReferencedArchive(reference, repositories_.front());
  if (!archive.IsOk()) return false;
  // Release 0.2.0 reports no id, and its path can name another directory on this machine.
  const Result<ArchiveProgress> progress = ReadArchiveProgress(*archive, node_id);
  if (!progress.IsOk() || progress->archived_index == LogIndex{}) return false;
  const auto is_same = [&](const Repository& other) { return other.IsSameDirectory(*archive); };
  if (std::ranges::any_of(repositories_, is_same)) return true;
  const Result<std::string> id = archive->ReadId();
  return accepts_copy && id.IsOk() && !id->empty() && HasRepositoryId(*id);
}

Status ArchiveSet::CheckObservedArchive(NodeId node_id) const {
  LogIndex latest_index = newest_backup_.end_position.index;
  std::vector<ObservedArchive> observations;
  for (const ArchiveProgress& record : records_) {
    for (const ObservedArchive& observation : record.observed_archives) {
      if (observation.node_id != node_id) continue;
      observations.push_back(observation);
      latest_index = std::max(latest_index, observation.applied_index);
    }
  }
  for (const ObservedArchive& observation : observations) {
    if (observation.applied_index < latest_index || HasObservedArchive(observation)) continue;
    return MakeError(StatusCode::kUndefinedFile,
                     "the archive \"{}\" of voter {} can have later commits, and is not available",
                     observation.archive.path, node_id);
  }
  return MakeOkStatus();
}

bool ArchiveSet::HasGroupArchive() const {
  return std::ranges::any_of(
             newest_backup_.archives.members,
             [](const MemberArchive& member) { return !member.archive.path.empty(); }) ||
         std::ranges::any_of(records_, [&](const ArchiveProgress& record) {
           return record.archived_index > newest_backup_.end_position.index;
         });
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

void ArchiveSet::AddMemberArchives(
    const Repository& repository,
    const std::set<std::pair<std::string, std::string>>& paths_and_ids) {
  const Result<std::string> own_id = repository.ReadId();
  for (const auto& [path, id] : paths_and_ids) {
    if (own_id.IsOk() && !id.empty() && *own_id == id) AddRepository(repository);
    // Archives that began as copies of one repository have the same id.
    if (const auto archive = OpenReferencedArchive({path, id}, repository); archive.IsOk()) {
      AddRepository(*archive);
      if (!archive->IsSameDirectory(repository)) opened_archives_.emplace(path, id);
    } else if (!HasRepositoryId(id)) {
      unread_paths_.insert(path);
    }
  }
}

bool ArchiveSet::HasRepositoryId(const std::string& id) const {
  // CheckAvailable covers the archive of the backup's node.
  return id == newest_backup_.archives.node_archive_id ||
         std::ranges::any_of(repositories_, [&](const Repository& archive) {
           const Result<std::string> archive_id = archive.ReadId();
           return archive_id.IsOk() && *archive_id == id;
         });
}

bool ArchiveSet::HasMemberArchive(const MemberArchive& member) const {
  if (member.is_backup_repository ||
      opened_archives_.contains({member.archive.path, member.archive.id}))
    return true;
  if (member.archive.id == newest_backup_.archives.node_archive_id) {
    // The node's archive is the repository, and the member's is a copy that lacked the probe.
    if (newest_backup_.separate_archive_path.empty()) return false;
    // CheckAvailable covers the archive of the backup's node.
    if (member.archive.path == newest_backup_.separate_archive_path) return true;
  }
  // One volume can have another path on each machine.
  return HasRepositoryId(member.archive.id) &&
         FindArchivedIndex(records_, member.node_id) != LogIndex{};
}

Status ArchiveSet::ReadRecords(size_t first_number, LogIndex first_index,
                               std::span<const Repository> candidates,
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
    const auto added_records = std::span(records_).subspan(first_record_index);
    AddWrittenArchives(added_records);
    for (const ArchiveProgress& record : added_records) {
      if (record.end_reason != ArchiveEndReason::kSettingChanged) continue;
      if (record.change_index >= first_index) {
        const Result<Repository> successor = OpenSuccessor(record.successor, archive, candidates);
        // After a return, the successor can only fill a gap, which a reader notices.
        const bool has_returned =
            FindArchivedIndex(added_records, record.node_id) > record.change_index;
        if (successor.IsOk() || (are_successors_required && !has_returned))
          AddRequiredArchive(successor);
        if (successor.IsOk()) continue;
        unread_paths_.insert(record.successor.path);
      }
      LogIndex& change_index = unread_change_indexes_[record.node_id];
      change_index = std::max(change_index, record.change_index);
    }
  }
  return MakeOkStatus();
}

Status ArchiveSet::CheckVoterArchive(NodeId node_id) const {
  const std::vector<MemberArchive>& members = newest_backup_.archives.members;
  const auto member = std::ranges::find(members, node_id, &MemberArchive::node_id);
  const auto change = unread_change_indexes_.find(node_id);
  const LogIndex change_index =
      change == unread_change_indexes_.end() ? LogIndex{} : change->second;
  // A voter without an archive can have got one after the last archiving node had stopped.
  if (member != members.end() && member->is_known &&
      (!member->archive.path.empty() || !HasGroupArchive())) {
    if (!member->archive.path.empty() && !HasMemberArchive(*member)) {
      return MakeError(
          StatusCode::kUndefinedFile,
          "the archive \"{}\" of voter {} can have later commits, and is not available",
          member->archive.path, node_id);
    }
    if (change_index < newest_backup_.end_position.index) return CheckObservedArchive(node_id);
  }
  const LogIndex archived_index = FindArchivedIndex(records_, node_id);
  // A voter that left the archive before the backup of an idle group has reached its end index too.
  // One that was down during the backup can have restarted with any archive.
  if (archived_index > std::max(change_index, newest_backup_.end_position.index))
    return CheckObservedArchive(node_id);
  return MakeError(
      StatusCode::kUndefinedFile,
      "voter {} uses none of the available archives, and its own can have later commits", node_id);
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
  return archives.is_registered && newest_backup_.end_position.index > fork.archived_index &&
         std::ranges::count(archives.members, fork.node_id, &MemberArchive::node_id) == 0;
}

Status ArchiveSet::CheckNotForkedBefore(LogIndex index) const {
  for (const ArchiveProgress& record : records_) {
    if (record.end_reason != ArchiveEndReason::kGroupForced || index <= record.change_index ||
        HasGroupContinued(record))
      continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "`force-new-group` has abandoned this history after index {}; the new group "
                     "archives to \"{}\"",
                     record.change_index, record.successor.path)
        .WithHint(
            "Restore a backup of the new group. --to-index restores a state of the old one. If the "
            "old group continues, remove that member from it and take a backup.");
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
