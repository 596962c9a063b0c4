#include "backup/archive_registry.h"

#include <algorithm>
#include <mutex>

#include "backup/group_state_rows.h"
#include "base/format_version.h"
#include "commit/pipeline/mutation_batch.h"
#include "commit/pipeline/publisher.h"
#include "commit/storage/offline_log.h"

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
  if (registration.is_exempt_as_non_voter) AppendVarint(value, 1);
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
  registration.is_exempt_as_non_voter = !reader.IsAtEnd() && reader.ReadVarint() != 0;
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

enum class Reachability : uint8_t { kNone, kOnlyAsNonVoter, kFull };

// kFull if the newest backup lists the archive of `row`, and no restore of another repository would
// take the end of other archives for that of the group. Also without any backup, because each
// backup reads the registry after its own registration.
Reachability GetReachabilityByBackups(const ArchiveRegistration& row, const BackupsByPath& backups,
                                      const Membership& membership) {
  if (backups.empty()) return Reachability::kFull;
  const auto lists_archive = [&](const BackupRegistration& backup) {
    return std::ranges::any_of(backup.archive_fingerprints, [&](const std::string& fingerprint) {
      return fingerprint == row.archive.fingerprint ||
             fingerprint == MakeListedFingerprint({.node_id = row.node_id, .archive = row.archive});
    });
  };
  const auto newest = std::ranges::max_element(
      backups, {}, [](const auto& backup) { return backup.second.end_index; });
  if (!lists_archive(newest->second)) return Reachability::kNone;
  if (std::ranges::all_of(backups, [&](const auto& backup) {
        return backup.second.archive_fingerprints.empty() || lists_archive(backup.second);
      }))
    return Reachability::kFull;
  // The first archive of a non-voter replaces none that a restore needs.
  const Member* member = membership.FindMember(row.node_id);
  return member != nullptr && member->role == MemberRole::kNonVoter &&
                 row.former_archive.path.empty()
             ? Reachability::kOnlyAsNonVoter
             : Reachability::kNone;
}

// A restore can omit the archive of another node that has no vote.
Reachability GetDirectoryReachability(const ArchiveRegistration& request,
                                      const std::map<NodeId, ArchiveRegistration>& registrations,
                                      const Membership& membership) {
  Reachability reachability = Reachability::kNone;
  for (const Member& member : membership.members) {
    const auto found = registrations.find(member.id);
    if ((!member.IsVoter() && member.id != request.node_id) || found == registrations.end() ||
        !found->second.is_reachable ||
        found->second.archive.fingerprint != request.archive.fingerprint)
      continue;
    if (!found->second.is_exempt_as_non_voter) return Reachability::kFull;
    reachability = Reachability::kOnlyAsNonVoter;
  }
  return reachability;
}

void RaiseReachability(ArchiveRegistration& row, Reachability reachability, GroupFormat format) {
  if (reachability == Reachability::kNone) return;
  if (reachability == Reachability::kFull || !row.is_reachable) {
    row.is_exempt_as_non_voter =
        reachability == Reachability::kOnlyAsNonVoter && format >= GroupFormat::kVersion5;
  }
  row.is_reachable = true;
}

void RevokeExemptionOfVoter(ArchiveRegistration& row, const Membership& membership) {
  const Member* member = membership.FindMember(row.node_id);
  if (row.is_exempt_as_non_voter && member != nullptr && member->role != MemberRole::kNonVoter)
    row.is_reachable = false;
}

Status CheckNoRepositoryIsAbandoned(const CommitNode& node, const std::string& group_id,
                                    const std::string& repository_path,
                                    const std::string& repository_id,
                                    const BackupRegistration& registration) {
  ASSIGN_OR_RETURN(const BackupsByPath backups, ListBackupsWithArchiveList(node, group_id));
  ASSIGN_OR_RETURN(const auto backups_by_id, ListBackupsByRepositoryId(node, group_id));
  const auto former = backups.find(repository_path);
  if (former == backups.end() || former->second.archive_fingerprints.empty() ||
      backups_by_id.contains(repository_id))
    return MakeOkStatus();
  ASSIGN_OR_RETURN(const auto registrations, ListArchiveRegistrations(node, group_id));
  // The former repository finds an archive that it lists, or that is reachable already.
  const auto is_found = [&](const std::string& listed_fingerprint) {
    return std::ranges::count(former->second.archive_fingerprints, listed_fingerprint) > 0 ||
           std::ranges::any_of(registrations, [&](const auto& entry) {
             const ArchiveRegistration& row = entry.second;
             return row.is_reachable && !row.archive.fingerprint.empty() &&
                    listed_fingerprint.starts_with(row.archive.fingerprint);
           });
  };
  if (std::ranges::all_of(registration.archive_fingerprints, is_found)) return MakeOkStatus();
  return MakeError(StatusCode::kInsufficientPrivilege,
                   "this backup would abandon the former repository at \"{}\"", repository_path);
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
  const GroupFormat format = node.GetGroupFormat();
  if (request.is_reachable) {
    // A successor file in an exempt archive passes on only the exemption.
    const bool inherits_exemption =
        row.is_exempt_as_non_voter && !request.former_archive.path.empty();
    if (is_same_archive) {
      RaiseReachability(
          row, inherits_exemption ? Reachability::kOnlyAsNonVoter : Reachability::kFull, format);
      if (row.former_archive.HasSamePathAndId(request.former_archive)) row.former_archive = {};
    }
  } else {
    if (!is_same_archive) {
      row = {request.node_id, request.archive, /*is_reachable=*/false,
             stored.is_reachable ? stored.archive : ArchiveReference(),
             stored.is_exempt_as_non_voter};
    } else if (stored.is_reachable && stored.archive.fingerprint != request.archive.fingerprint) {
      // A copy has the path of its original, so the original cannot get a successor file there.
      row = {request.node_id, request.archive};
    }
    row.archive.fingerprint = request.archive.fingerprint;
    RaiseReachability(
        row,
        request.archive.path.empty()
            ? Reachability::kFull
            : std::max(GetReachabilityByBackups(row, backups, status.membership),
                       GetDirectoryReachability(request, registrations, status.membership)),
        format);
  }
  RevokeExemptionOfVoter(row, status.membership);
  RETURN_IF_ERROR(CommitArchiveRow(node, status.epoch, group_id, stored, row));
  result.applied_index = node.GetStatus().applied_index;
  for (const auto& [path, backup] : backups) result.backup_end_indexes[path] = backup.end_index;
  return result;
}

Status RegisterBackup(CommitNode& node, const std::string& group_id,
                      const std::string& repository_path, const std::string& repository_id,
                      const BackupRegistration& registration, bool replaces_repository) {
  const std::lock_guard lock(GetRegistryMutex());
  // The command of release 0.4.0 never sets `replaces_repository`.
  if (!replaces_repository && node.GetGroupFormat() >= GroupFormat::kVersion5) {
    RETURN_IF_ERROR(
        CheckNoRepositoryIsAbandoned(node, group_id, repository_path, repository_id, registration));
  }
  RETURN_IF_ERROR(CommitBackupRows(node, group_id, repository_path, repository_id, registration));
  const CommitNodeStatus status = node.GetStatus();
  ASSIGN_OR_RETURN(const auto registrations, ListArchiveRegistrations(node, group_id));
  ASSIGN_OR_RETURN(const BackupsByPath backups, ListBackupsWithArchiveList(node, group_id));
  for (const auto& [node_id, stored] : registrations) {
    ArchiveRegistration row = stored;
    if (status.membership.FindMember(node_id) == nullptr) {
      row = {node_id,
             stored.archive};  // The backup omits this node, which `member add` can return.
    } else if (!backups.empty()) {
      RaiseReachability(row, GetReachabilityByBackups(row, backups, status.membership),
                        node.GetGroupFormat());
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
  const std::shared_ptr<const ReadView> view = node.GetReadView();
  if (!view) return MakeUnavailableError();
  ASSIGN_OR_RETURN(auto registrations, ReadArchiveRegistrations(*view->snapshot, group_id));
  const Membership membership = node.GetStatus().membership;
  for (auto& [node_id, row] : registrations) RevokeExemptionOfVoter(row, membership);
  return registrations;
}

Result<std::map<NodeId, ArchiveRegistration>> ReadArchiveRegistrations(
    const EngineSnapshot& snapshot, const std::string& group_id) {
  ASSIGN_OR_RETURN(const auto rows, ReadGroupStateRows(snapshot, MakeArchiveRowPrefix(group_id)));
  std::map<NodeId, ArchiveRegistration> registrations;
  for (const auto& [name, value] : rows) {
    ASSIGN_OR_RETURN(const ArchiveRegistration registration, DecodeArchiveRow(value));
    registrations[registration.node_id] = registration;
  }
  return registrations;
}

Result<std::set<std::string>> ListRegisteredPaths(const EngineSnapshot& snapshot, const Log* log,
                                                  LogIndex index, const std::string& group_id) {
  const std::string archive_prefix = MakeArchiveRowPrefix(group_id);
  const std::string backup_prefix = MakeBackupRowPrefix(group_id);
  ASSIGN_OR_RETURN(auto archive_rows, ReadGroupStateRows(snapshot, archive_prefix));
  ASSIGN_OR_RETURN(auto backup_rows, ReadGroupStateRows(snapshot, backup_prefix));
  const auto add_rows = [&](const LogEntry& entry) {
    MutationBatch batch;
    RETURN_IF_ERROR(batch.AddEntry(entry));
    for (const Mutation& row : batch.Coalesce()) {
      if (row.key.starts_with(archive_prefix))
        archive_rows[std::string(row.key.substr(archive_prefix.size()))] = row.value;
      if (row.key.starts_with(backup_prefix))
        backup_rows[std::string(row.key.substr(backup_prefix.size()))] = row.value;
    }
    return MakeOkStatus();
  };
  if (log != nullptr)
    RETURN_IF_ERROR(VisitEntries(*log, index + 1, log->GetLastPosition().index, add_rows));
  std::set<std::string> paths;
  for (const auto& [path, value] : backup_rows) paths.insert(path);
  for (const auto& [name, value] : archive_rows) {
    ASSIGN_OR_RETURN(const ArchiveRegistration row, DecodeArchiveRow(value));
    paths.insert({row.archive.path, row.former_archive.path});
  }
  paths.erase("");
  return paths;
}

}  // namespace tallydb::backup
