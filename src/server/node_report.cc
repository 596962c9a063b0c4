#include "server/node_report.h"

#include <unistd.h>

#include <algorithm>

#include "replication/membership/failure_tolerance.h"
#include "server/node_components.h"
#include "server/node_directory.h"

namespace tallydb {
namespace {

using FloatSeconds = std::chrono::duration<double>;

void AddPreparedTransactions(const TransactionManager& manager, NodeReport& report) {
  const auto transactions = manager.ListLocalPreparedTransactions();
  if (!transactions.IsOk() || transactions->empty()) return;
  const auto& oldest =
      *std::ranges::min_element(*transactions, {}, &PreparedTransactionInfo::prepared_at);
  report.open_prepare_count = transactions->size();
  report.oldest_prepare_gid = oldest.gid;
  report.oldest_prepare_age_seconds =
      std::max(FloatSeconds(GetSystemWallTime() - oldest.prepared_at).count(), 0.0);
}

void AddSeedProgress(const SeedProgress& progress, NodeReport& report) {
  const FileDownloadProgress& download = progress.download;
  report.seed_donor = progress.donor_address;
  report.seed_received_bytes = download.copied_size_bytes;
  report.seed_total_bytes = download.total_size_bytes;
  if (download.bytes_per_second == 0) return;
  report.seed_remaining_seconds =
      static_cast<double>(download.total_size_bytes - download.copied_size_bytes) /
      download.bytes_per_second;
}

void AddFailureTolerance(const CommitNodeStatus& status, NodeReport& report) {
  FailureTolerance tolerance =
      ComputeFailureTolerance(status.membership, status.ListMemberStatuses());
  report.tolerated_machine_count = static_cast<int>(tolerance.machine_count);
  report.tolerated_zones = std::move(tolerance.tolerated_zones);
  report.critical_zones = std::move(tolerance.critical_zones);
  report.reduced_tolerance_causes = std::move(tolerance.causes);
}

}  // namespace

MemberReport MakeMemberReport(const Member& member, const CommitNodeStatus& status) {
  MemberReport report{ToInteger(member.id), member.peer_address, member.sql_address,
                      std::string(GetMemberRoleName(member.role))};
  report.is_address_reassigned = member.is_address_reassigned;
  report.zone = member.zone;
  report.is_log_only = member.is_log_only;
  report.successor_id = ToInteger(member.successor_id);
  if (member.id == status.node_id) {
    report.is_active = true;
    report.durable_index = ToInteger(status.last_log_index);
    report.applied_index = ToInteger(status.applied_index);
  }
  for (const ReplicaStatus& replica : status.replicas) {
    if (replica.member.id != member.id) continue;
    report.is_active = replica.is_active;
    report.durable_index = ToInteger(replica.durable_index);
    report.applied_index = ToInteger(replica.apply_progress.applied_index);
  }
  return report;
}

std::string_view GetServingRoleName(const NodeComponents& node) {
  if (node.config.is_log_only) {
    const CommitNodeStatus status = node.commit_node.GetStatus();
    return status.is_member && status.is_apply_lag_known && status.log_loss.empty()
               ? kLogOnlyRoleName
               : kUnavailableRoleName;
  }
  const NodeRole role = node.transaction_manager.GetRole();
  if (role == NodeRole::kUnavailable ||
      !node.database.FindPasswordVerifier(kAdministratorName).IsOk()) {
    return kUnavailableRoleName;
  }
  return role == NodeRole::kPrimary ? kPrimaryRoleName : kReplicaRoleName;
}

NodeReport CollectNodeReport(const NodeComponents& node) {
  std::string_view role_name = GetServingRoleName(node);
  const CommitNodeStatus status = node.commit_node.GetStatus();
  // The transaction manager learns of a step-down later, when `status.epoch` can be a successor's.
  if (role_name == kPrimaryRoleName && status.role != NodeRole::kPrimary)
    role_name = status.role == NodeRole::kReplica ? kReplicaRoleName : kUnavailableRoleName;
  NodeReport report{
      .version = TALLYDB_VERSION,
      .group_format = ToInteger(node.commit_node.GetGroupFormat()),
      .outcome_retention_seconds = node.config.outcome_retention_seconds,
      .pid = getpid(),
      .node_id = ToInteger(status.node_id),
      .sql_address = node.config.sql_address,
      .peer_address = node.config.peer_address,
      .role = std::string(role_name),
      .epoch = ToInteger(status.epoch),
      .primary_id = ToInteger(status.primary_id),
      .is_member = status.is_member,
      .is_log_only = status.is_log_only,
      .configured_zone = node.config.zone,
      .is_confirmed = status.is_confirmed,
      .needs_confirmation = status.needs_confirmation,
      .first_log_index = ToInteger(status.first_log_index),
      .last_log_index = ToInteger(status.last_log_index),
      .commit_index = ToInteger(status.commit_index),
      .applied_index = ToInteger(status.applied_index),
      .engine_durable_index = ToInteger(status.engine_durable_index),
      .log_size_bytes = status.log_size_bytes,
      .apply_lag_seconds = FloatSeconds(status.apply_lag).count(),
      .is_apply_lag_known = status.is_apply_lag_known &&
                            (status.role != NodeRole::kUnavailable || status.is_log_only),
      .session_count = node.wire_server.GetStatistics().session_count,
      .is_disk_space_low = status.is_disk_space_low,
      .recovery_committed_count = status.recovery.committed_count,
      .recovery_rolled_back_count = status.recovery.rolled_back_count,
      .recovery_in_doubt_count = status.recovery.in_doubt_count,
      .error = status.last_error,
      .log_loss = status.log_loss};
  if (const auto format = node.database.GetCatalogFormat(); format.IsOk())
    report.catalog_format = ToInteger(*format);
  report.upgrade_error = node.upgrade_service.GetLastError();
  for (const Member& member : status.membership.members) {
    report.members.push_back(MakeMemberReport(member, status));
  }
  if (status.role == NodeRole::kPrimary && status.primary_id == status.node_id) {
    AddFailureTolerance(status, report);
    report.tolerates_old_disk = status.old_disk_tolerance.IsOk();
    report.old_disk_risk = status.old_disk_tolerance.GetMessage();
    report.is_membership_changing = status.old_disk_tolerance.GetCode() == StatusCode::kObjectInUse;
    report.has_only_voter_copy_risk =
        status.old_disk_tolerance.GetCode() == StatusCode::kDuplicateObject;
  }
  if (node.log_archiver)
    report.archive_error = node.log_archiver->DescribeStall(status.applied_index);
  report.is_rebuilding = status.is_rebuilding;
  report.damage = status.damage.engine_damage;
  if (status.seed_progress) AddSeedProgress(*status.seed_progress, report);
  AddPreparedTransactions(node.transaction_manager, report);
  return report;
}

}  // namespace tallydb
