#include "backup/archive_registry.h"

#include <algorithm>
#include <mutex>

#include "backup/group_state_rows.h"
#include "base/format_version.h"
#include "commit/pipeline/publisher.h"

namespace tallydb::backup {
namespace {

constexpr uint8_t kArchiveRowFormatVersion = 1;

using BackupsByPath = std::map<std::string, BackupRegistration>;

// Serializes the registrations of archives and of backups, so that the later one sees the earlier.
std::mutex& GetRegistryMutex() {
  static std::mutex mutex;
  return mutex;
}

// A restored group has the rows of its origin, but another id.
std::string MakeArchiveRowPrefix(const std::string& group_id) {
  return MakeKey(kGroupStateKeyspace, fmt::format("archive:{}:", group_id));
}

std::string EncodeArchiveRow(const ArchiveRegistration& registration) {
  std::string value = {kArchiveRowFormatVersion};
  AppendVarint(value, ToInteger(registration.node_id));
  AppendVarint(value, registration.is_reachable ? 1 : 0);
  for (const ArchiveReference* archive : {&registration.archive, &registration.former_archive}) {
    for (const std::string* text : {&archive->path, &archive->id, &archive->fingerprint})
      AppendLengthPrefixed(value, *text);
  }
  return value;
}

Result<ArchiveRegistration> DecodeArchiveRow(std::string_view value) {
  ByteReader reader(value);
  RETURN_IF_ERROR(CheckFormatVersion("archive registration", reader.ReadBigEndian<uint8_t>(),
                                     kArchiveRowFormatVersion));
  ArchiveRegistration registration{.node_id = NodeId{reader.ReadVarint()},
                                   .is_reachable = reader.ReadVarint() != 0};
  for (ArchiveReference* archive : {&registration.archive, &registration.former_archive}) {
    for (std::string* text : {&archive->path, &archive->id, &archive->fingerprint})
      *text = reader.ReadLengthPrefixed();
  }
  if (!reader.HasFailed()) return registration;
  return MakeError(StatusCode::kDataCorrupted, "an archive registration is truncated at {} bytes",
                   value.size());
}

Status CommitArchiveRow(CommitNode& node, Epoch epoch, const std::string& group_id,
                        const ArchiveRegistration& stored, const ArchiveRegistration& row) {
  const std::string value = EncodeArchiveRow(row);
  if (value == EncodeArchiveRow(stored)) return MakeOkStatus();
  const std::string key = fmt::format("{}{}", MakeArchiveRowPrefix(group_id), row.node_id);
  return CommitGroupStateRow(node, epoch, key, value);
}

Result<BackupsByPath> ListBackupsWithArchiveList(const CommitNode& node,
                                                 const std::string& group_id) {
  ASSIGN_OR_RETURN(BackupsByPath backups, ListBackupsByRepositoryPath(node, group_id));
  std::erase_if(backups, [](const auto& backup) { return !backup.second.lists_archives; });
  return backups;
}

// True if the newest backup lists the archive of `row`, and no restore of another repository would
// take the end of other archives for that of the group. True also without any backup, because each
// backup reads the registry after its own registration.
bool IsListedByBackups(const ArchiveRegistration& row, const BackupsByPath& backups,
                       const Membership& membership) {
  if (backups.empty()) return true;
  const auto lists_archive = [&](const BackupRegistration& backup) {
    return std::ranges::any_of(backup.archive_fingerprints, [&](const std::string& fingerprint) {
      return fingerprint == row.archive.fingerprint ||
             fingerprint == MakeListedFingerprint({.node_id = row.node_id, .archive = row.archive});
    });
  };
  const auto newest = std::ranges::max_element(
      backups, {}, [](const auto& backup) { return backup.second.end_index; });
  if (!lists_archive(newest->second)) return false;
  // The first archive of a non-voter replaces none that a restore needs.
  const Member* member = membership.FindMember(row.node_id);
  if (member != nullptr && member->role == MemberRole::kNonVoter && row.former_archive.path.empty())
    return true;
  return std::ranges::all_of(backups, [&](const auto& backup) {
    return backup.second.archive_fingerprints.empty() || lists_archive(backup.second);
  });
}

// A restore can omit the archive of another node that has no vote.
bool IsDirectoryReachable(const ArchiveRegistration& request,
                          const std::map<NodeId, ArchiveRegistration>& registrations,
                          const Membership& membership) {
  return std::ranges::any_of(membership.members, [&](const Member& member) {
    const auto found = registrations.find(member.id);
    return (member.IsVoter() || member.id == request.node_id) && found != registrations.end() &&
           found->second.is_reachable &&
           found->second.archive.fingerprint == request.archive.fingerprint;
  });
}

}  // namespace

Result<ArchiveRegistrationResult> RegisterArchive(CommitNode& node, const std::string& group_id,
                                                  const ArchiveRegistration& request) {
  const std::lock_guard lock(GetRegistryMutex());
  const CommitNodeStatus status = node.GetStatus();
  if (status.role != NodeRole::kPrimary) return MakeNotPrimaryError(status.epoch);
  RETURN_IF_ERROR(
      RequireGroupFormat(node.GetGroupFormat(), GroupFormat::kVersion4, "an archive registration"));
  ASSIGN_OR_RETURN(auto registrations, ListArchiveRegistrations(node, group_id));
  ASSIGN_OR_RETURN(const BackupsByPath backups, ListBackupsWithArchiveList(node, group_id));

  const ArchiveRegistration& stored =
      registrations.try_emplace(request.node_id, ArchiveRegistration{request.node_id})
          .first->second;
  ArchiveRegistrationResult result{stored};
  if (request.IsQuery()) return result;
  ArchiveRegistration& row = result.registration;
  const bool is_same_archive = stored.archive.HasSamePathAndId(request.archive);
  if (request.is_reachable) {
    row.is_reachable |= is_same_archive;
    if (is_same_archive && row.former_archive.HasSamePathAndId(request.former_archive))
      row.former_archive = {};
  } else {
    if (!is_same_archive) {
      row = {request.node_id, request.archive, /*is_reachable=*/false,
             stored.is_reachable ? stored.archive : ArchiveReference()};
    } else if (stored.is_reachable && stored.archive.fingerprint != request.archive.fingerprint) {
      // A copy has the path of its original, so the original cannot get a successor file there.
      row = {request.node_id, request.archive};
    }
    row.archive.fingerprint = request.archive.fingerprint;
    row.is_reachable |= request.archive.path.empty() ||
                        IsListedByBackups(row, backups, status.membership) ||
                        IsDirectoryReachable(request, registrations, status.membership);
  }
  RETURN_IF_ERROR(CommitArchiveRow(node, status.epoch, group_id, stored, row));
  result.applied_index = node.GetStatus().applied_index;
  for (const auto& [path, backup] : backups) result.backup_end_indexes[path] = backup.end_index;
  return result;
}

Status RegisterBackup(CommitNode& node, const std::string& group_id,
                      const std::string& repository_path, const std::string& repository_id,
                      const BackupRegistration& registration) {
  const std::lock_guard lock(GetRegistryMutex());
  RETURN_IF_ERROR(CommitBackupRows(node, group_id, repository_path, repository_id, registration));
  const CommitNodeStatus status = node.GetStatus();
  ASSIGN_OR_RETURN(const auto registrations, ListArchiveRegistrations(node, group_id));
  ASSIGN_OR_RETURN(const BackupsByPath backups, ListBackupsWithArchiveList(node, group_id));
  for (const auto& [node_id, stored] : registrations) {
    ArchiveRegistration row = stored;
    if (status.membership.FindMember(node_id) == nullptr) {
      row = {node_id,
             stored.archive};  // The backup omits this node, which `member add` can return.
    } else {
      row.is_reachable |= !backups.empty() && IsListedByBackups(row, backups, status.membership);
    }
    RETURN_IF_ERROR(CommitArchiveRow(node, status.epoch, group_id, stored, row));
  }
  return MakeOkStatus();
}

std::string MakeListedFingerprint(const MemberArchive& member) {
  const std::string& fingerprint = member.archive.fingerprint;
  return member.is_voter ? fingerprint : fmt::format("{}:{}", fingerprint, member.node_id);
}

Result<std::map<NodeId, ArchiveRegistration>> ListArchiveRegistrations(
    const CommitNode& node, const std::string& group_id) {
  ASSIGN_OR_RETURN(const auto rows, ReadGroupStateRows(node, MakeArchiveRowPrefix(group_id)));
  std::map<NodeId, ArchiveRegistration> registrations;
  for (const auto& [name, value] : rows) {
    ASSIGN_OR_RETURN(const ArchiveRegistration registration, DecodeArchiveRow(value));
    registrations[registration.node_id] = registration;
  }
  return registrations;
}

}  // namespace tallydb::backup
