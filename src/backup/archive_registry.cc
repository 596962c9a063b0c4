#include "backup/archive_registry.h"

#include <algorithm>
#include <mutex>

#include "backup/backup_registry.h"
#include "backup/group_state_rows.h"
#include "base/format_version.h"
#include "commit/pipeline/publisher.h"

namespace tallydb::backup {
namespace {

constexpr uint8_t kArchiveRowFormatVersion = 1;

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

// True also without any backup, because each backup reads the registry after its own registration.
bool IsListedByNewestBackup(const ArchiveReference& archive,
                            const std::map<std::string, BackupRegistration>& backups) {
  const auto newest = std::ranges::max_element(
      backups, {}, [](const auto& backup) { return backup.second.end_index; });
  return newest == backups.end() ||
         std::ranges::count(newest->second.archive_fingerprints, archive.fingerprint) > 0;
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
  static std::mutex mutex;  // Serializes the reads and writes of the rows.
  const std::lock_guard lock(mutex);
  const CommitNodeStatus status = node.GetStatus();
  if (status.role != NodeRole::kPrimary) return MakeNotPrimaryError(status.epoch);
  RETURN_IF_ERROR(
      RequireGroupFormat(node.GetGroupFormat(), GroupFormat::kVersion4, "an archive registration"));
  ASSIGN_OR_RETURN(auto registrations, ListArchiveRegistrations(node, group_id));
  ASSIGN_OR_RETURN(auto backups, ListBackupsByRepositoryPath(node, group_id));
  std::erase_if(backups, [](const auto& backup) { return !backup.second.lists_archives; });

  const ArchiveRegistration& stored =
      registrations.try_emplace(request.node_id, ArchiveRegistration{request.node_id})
          .first->second;
  ArchiveRegistrationResult result{stored};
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
    }
    row.is_reachable |= request.archive.path.empty() ||
                        IsListedByNewestBackup(request.archive, backups) ||
                        IsDirectoryReachable(request, registrations, status.membership);
  }
  if (const std::string value = EncodeArchiveRow(row); value != EncodeArchiveRow(stored)) {
    const std::string key = fmt::format("{}{}", MakeArchiveRowPrefix(group_id), request.node_id);
    RETURN_IF_ERROR(CommitGroupStateRow(node, status.epoch, key, value));
  }
  result.applied_index = node.GetStatus().applied_index;
  for (const auto& [path, backup] : backups) result.backup_end_indexes[path] = backup.end_index;
  return result;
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
