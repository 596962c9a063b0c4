#include "server/admin_service.h"

#include <spdlog/spdlog.h>

#include "backup/backup_registry.h"
#include "base/wait_for_callback.h"
#include "commit/storage/commit_record.h"
#include "commit/storage/verification.h"
#include "server/admin_protocol.h"
#include "server/group_settings.h"
#include "server/key_rotation.h"
#include "server/publication_service.h"
#include "server/restore_point_steps.h"

namespace tallydb {
namespace {

ToleranceCheck GetToleranceCheck(const auto& request) {
  return request.accepts_reduced_tolerance ? ToleranceCheck::kSkipped : ToleranceCheck::kRequired;
}

Result<EmptyMessage> TransferPrimary(CommitNode& node, const MemberRequest& request) {
  RETURN_IF_ERROR(WaitForCallback<Status>([&](StatusCallback callback) {
    node.TransferPrimary(NodeId{request.node_id}, std::chrono::milliseconds(request.timeout_ms),
                         std::move(callback));
  }));
  return EmptyMessage{};
}

Result<EmptyMessage> RemoveMember(CommitNode& node, const MemberRequest& request) {
  RETURN_IF_ERROR(WaitForCallback<Status>([&](StatusCallback callback) {
    node.RemoveMember(NodeId{request.node_id}, std::chrono::milliseconds(request.timeout_ms),
                      std::move(callback), GetToleranceCheck(request));
  }));
  return EmptyMessage{};
}

Result<EmptyMessage> SetZones(CommitNode& node, const ZonesRequest& request) {
  ZoneAssignments zones;
  for (const auto& [id, zone] : request.zones) zones[NodeId{id}] = zone;
  RETURN_IF_ERROR(WaitForCallback<Status>([&](StatusCallback callback) {
    node.SetZones(zones, std::chrono::milliseconds(request.timeout_ms), std::move(callback),
                  GetToleranceCheck(request));
  }));
  return EmptyMessage{};
}

Result<EmptyMessage> SetMember(CommitNode& node, const MemberRequest& request) {
  Member member{NodeId{request.node_id}, request.peer_address, request.sql_address,
                request.is_voter ? MemberRole::kVoter : MemberRole::kNonVoter,
                NodeId{request.predecessor_id}};
  member.zone = request.zone;
  member.is_log_only = request.is_log_only;
  member.are_only_voter_copies_deleted = request.are_only_voter_copies_deleted;
  RETURN_IF_ERROR(WaitForCallback<Status>([&](StatusCallback callback) {
    node.SetMember(member, std::chrono::milliseconds(request.timeout_ms), std::move(callback),
                   GetToleranceCheck(request));
  }));
  return EmptyMessage{};
}

Result<std::vector<KeyspaceSummary>> SummarizeKeyspaces(CommitNode& node, LogIndex index) {
  ASSIGN_OR_RETURN(const auto view, node.GetComparisonView(index));
  ASSIGN_OR_RETURN(const auto checksums,
                   ComputeKeyspaceChecksums(*view->snapshot, view->group_format));
  RETURN_IF_ERROR(WaitForCallback<Status>(
      [&](StatusCallback callback) { node.VerifyStagedFiles(std::move(callback)); }));
  std::vector<KeyspaceSummary> summaries;
  summaries.reserve(checksums.size());
  for (const auto& [keyspace, checksum] : checksums) {
    summaries.push_back({ToInteger(keyspace), checksum.row_count, checksum.checksum});
  }
  return summaries;
}

Result<RepositoryReport> DescribeRepository(const NodeComponents& node,
                                            const BackupRequest& request) {
  const std::string& path = request.repository_path;
  ASSIGN_OR_RETURN(const auto backups,
                   backup::ListBackupsByRepositoryPath(node.commit_node, node.group_id));
  RepositoryReport report{.was_used = backups.contains(path),
                          .requires_encryption = !node.config.repository_key_file.empty(),
                          .node_id = ToInteger(node.commit_node.GetStatus().node_id)};
  if (const Result<uint64_t> generation =
          ReadDirectoryGeneration(GetPosixFileSystem(), node.data_directory);
      generation.IsOk()) {
    report.has_generation = true;
    report.generation = *generation;
  }
  ASSIGN_OR_RETURN(const auto registrations,
                   backup::ListBackupsByRepositoryId(node.commit_node, node.group_id));
  if (const auto entry = registrations.find(request.repository_id); entry != registrations.end()) {
    report.registered_index = ToInteger(entry->second.end_index);
    report.lists_archives = entry->second.lists_archives;
  }
  ASSIGN_OR_RETURN(const auto archives,
                   backup::ListArchiveRegistrations(node.commit_node, node.group_id));
  const Membership membership = node.commit_node.GetStatus().membership;
  for (const auto& [node_id, row] : archives) {
    report.was_used |= row.archive.path == path;
    const Member* member = membership.FindMember(node_id);
    // A former member's row is reachable if it was removed after the latest backup's registration.
    if (row.archive.path.empty() || (member == nullptr && !row.is_reachable)) continue;
    const bool is_voter = member == nullptr || member->role != MemberRole::kNonVoter;
    report.registered_archives.push_back(
        {.node_id = node_id, .is_voter = is_voter, .archive = row.archive});
  }
  if (node.log_archiver) {
    const backup::ArchiveState state = node.log_archiver->ReadArchiveState(request.probe_id);
    report.archive_path = state.archive.path;
    report.is_archive_available = state.has_probe.has_value();
    report.has_probe = state.has_probe.value_or(false);
    report.archive_id = state.archive.id;
    report.archive_fingerprint = state.archive.fingerprint;
    report.archived_index = ToInteger(state.archived_index);
    report.is_archive_diverged = state.is_diverged;
    report.archive_key_fingerprint = node.log_archiver->GetKey().FormatFingerprint();
    report.was_used |= report.archive_path == path && !report.archive_id.empty();
  }
  return report;
}

}  // namespace

template <typename Request, typename Response, typename Handler>
void AdminService::Register(AdminMethod<Request, Response> method, Executor& executor,
                            Handler handler) {
  const auto run = [handler](const std::string& text) -> Result<std::string> {
    ASSIGN_OR_RETURN(const Request request, DecodeAdminMessage<Request>(text));
    ASSIGN_OR_RETURN(const Response response, Result<Response>(handler(request)));
    return EncodeAdminMessage(response);
  };
  method_names_.push_back(method.name);
  transport_.SetRpcHandler(method.name, [&executor, run](std::string text, RpcCallback respond) {
    executor.Post([run, text = std::move(text), respond = std::move(respond)]() mutable {
      respond(run(text));
    });
  });
}

AdminService::AdminService(Transport& transport, const NodeComponents& node,
                           Executor& scan_executor)
    : transport_(transport),
      node_(node),
      status_executor_(GetThreadExecutorFactory().CreateExecutor("admin-status")),
      membership_executor_(GetThreadExecutorFactory().CreateExecutor("admin-members")),
      restore_point_executor_(GetThreadExecutorFactory().CreateExecutor("admin-points")),
      backup_executor_(GetThreadExecutorFactory().CreateExecutor("admin-backup")) {
  CommitNode& commit_node = node.commit_node;
  // A joining node takes a peer with a status but without this method for one of release 0.1.0.
  Register(kGetGroupSettingsMethod, *backup_executor_, [this](const HostMessage& request) {
    return CollectGroupSettings(node_, request.host);
  });
  Register(kReloadMethod, *backup_executor_,
           [this](EmptyMessage) { return node_.config_reloader.Reload(); });
  Register(kResetPasswordMethod, *backup_executor_,
           [this](const PasswordRequest& request) -> Result<EmptyMessage> {
             RETURN_IF_ERROR(node_.database.ResetPassword(request.role, request.password_verifier));
             return EmptyMessage{};
           });
  Register(kRotateKeyMethod, *backup_executor_,
           [this](const KeyRotationRequest& request) -> Result<EmptyMessage> {
             RETURN_IF_ERROR(
                 RotateNodeKey(node_.config_reloader.GetDataDirectory(), transport_, request));
             return EmptyMessage{};
           });
  Register(kGetStatusMethod, *status_executor_,
           [this](EmptyMessage) { return CollectNodeReport(node_); });
  Register(kPromoteMethod, *membership_executor_, [&commit_node](const MemberRequest& request) {
    spdlog::info("an administrator requests a switchover to node {}", request.node_id);
    return TransferPrimary(commit_node, request);
  });
  Register(
      kSetMemberMethod, *membership_executor_,
      [this, &commit_node](const MemberRequest& request) -> Result<EmptyMessage> {
        spdlog::info("an administrator adds node {}: is_voter={}, predecessor_id={}",
                     request.node_id, request.is_voter, request.predecessor_id);
        RETURN_IF_ERROR(CheckSlotsSurviveRemoval(transport_, commit_node, node_.transaction_manager,
                                                 NodeId{request.predecessor_id}));
        return SetMember(commit_node, request);
      });
  Register(kRemoveMemberMethod, *membership_executor_,
           [this, &commit_node](const MemberRequest& request) -> Result<EmptyMessage> {
             spdlog::info("an administrator removes node {}", request.node_id);
             RETURN_IF_ERROR(CheckSlotsSurviveRemoval(
                 transport_, commit_node, node_.transaction_manager, NodeId{request.node_id}));
             return RemoveMember(commit_node, request);
           });
  Register(kSetZonesMethod, *membership_executor_, [&commit_node](const ZonesRequest& request) {
    spdlog::info("an administrator sets the zones of {} members", request.zones.size());
    return SetZones(commit_node, request);
  });
  Register(kFinalizeUpgradeMethod, *membership_executor_,
           [this, &commit_node](const MemberRequest& request) -> Result<EmptyMessage> {
             spdlog::info("an administrator finalizes the upgrade");
             RETURN_IF_ERROR(node_.database.PrepareFinalization());
             RETURN_IF_ERROR(WaitForCallback<Status>([&](StatusCallback callback) {
               commit_node.FinalizeUpgrade(std::chrono::milliseconds(request.timeout_ms),
                                           std::move(callback));
             }));
             return EmptyMessage{};
           });
  Register(kLogComparisonPointMethod, scan_executor,
           [&commit_node](EmptyMessage) -> Result<IndexMessage> {
             ASSIGN_OR_RETURN(const LogIndex index, commit_node.LogComparisonPoint());
             return IndexMessage{ToInteger(index)};
           });
  Register(kSummarizeKeyspacesMethod, scan_executor, [&commit_node](IndexMessage request) {
    return SummarizeKeyspaces(commit_node, LogIndex{request.index});
  });
  Register(kFetchReadIndexMethod, *backup_executor_, [this](EmptyMessage) -> Result<IndexMessage> {
    ASSIGN_OR_RETURN(const LogIndex index, node_.read_index_service.FetchReadIndex());
    return IndexMessage{ToInteger(index)};
  });
  Register(kRestorePointMethod, *restore_point_executor_,
           [this](const RestorePointRequest& request) -> Result<IndexMessage> {
             ASSIGN_OR_RETURN(const LogIndex index,
                              RunRestorePointStep(node_.transaction_manager, request));
             return IndexMessage{ToInteger(index)};
           });
  Register(kSyncPointMethod, *restore_point_executor_,
           [this](const SyncPointRequest& request) -> Result<EmptyMessage> {
             const auto primary = node_.transaction_manager.GetPrimaryState();
             if (!primary)
               return MakeError(StatusCode::kConnectionFailure, "this node is not the primary");
             RETURN_IF_ERROR(LogSyncPointStep(*primary, request.point_id, request.step));
             return EmptyMessage{};
           });
  Register(kDescribeRepositoryMethod, *backup_executor_,
           [this](const BackupRequest& request) { return DescribeRepository(node_, request); });
  Register(kRegisterArchiveMethod, *backup_executor_,
           [this](const backup::ArchiveRegistration& request) {
             return backup::RegisterArchive(node_.commit_node, node_.group_id, request);
           });
  Register(kRegisterBackupMethod, *backup_executor_,
           [this](const BackupRequest& request) -> Result<EmptyMessage> {
             RETURN_IF_ERROR(backup::RegisterBackup(
                 node_.commit_node, node_.group_id, request.repository_path, request.repository_id,
                 {LogIndex{request.end_index}, NodeId{request.node_id}, request.archive_id,
                  request.lists_archives, request.archive_fingerprints},
                 request.replaces_repository));
             return EmptyMessage{};
           });
}

AdminService::~AdminService() {
  for (const std::string_view name : method_names_) transport_.SetRpcHandler(name, nullptr);
}

}  // namespace tallydb
