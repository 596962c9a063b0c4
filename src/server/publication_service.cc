#include "server/publication_service.h"

#include <spdlog/spdlog.h>

#include "backup/log_service.h"
#include "base/fiber.h"
#include "base/wait_for_callback.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb {
namespace {

// Each method has its own thread, because the creation of a slot waits for prepares.
constexpr std::string_view kCreateSlotMethod = "create_slot";
constexpr std::string_view kChangeSlotMethod = "change_slot";
constexpr Duration kCreateSlotTimeout = std::chrono::seconds(30);
constexpr Duration kPeerCallTimeout = std::chrono::seconds(5);
constexpr Duration kMaintenanceInterval = std::chrono::seconds(1);

void ScheduleMaintenance(Executor& executor, sql::ReplicationSlots& slots) {
  executor.PostAfter(kMaintenanceInterval, [&] {
    const Status status = slots.RunMaintenance();
    if (!status.IsOk() && status.GetCode() != StatusCode::kConnectionFailure)
      spdlog::warn("the maintenance of replication slots failed: {}", status.GetMessage());
    ScheduleMaintenance(executor, slots);
  });
}

void ScheduleLeaseRenewal(Executor& executor, sql::ReplicationSlots& slots) {
  executor.PostAfter(kMaintenanceInterval, [&] {
    slots.RenewLocalLeases();
    ScheduleLeaseRenewal(executor, slots);
  });
}

bool IsPurged(const Status& status) {
  return status.GetCode() == StatusCode::kObjectNotInPrerequisiteState;
}

}  // namespace

Result<std::vector<LogEntry>> PublicationGroupAccess::ReadEntries(LogIndex first_index) {
  constexpr size_t kReadSizeBytes = 1 << 20;
  Result<std::vector<LogEntry>> entries = std::vector<LogEntry>();
  RunBlocking([&] {
    entries = WaitForCallback<Result<std::vector<LogEntry>>>([&](auto callback) {
      node_.ReadCommittedEntries(first_index, kReadSizeBytes, std::move(callback));
    });
  });
  if (!IsPurged(entries.GetStatus())) return entries;
  Status error = entries.GetStatus();
  CommitNodeStatus status = node_.GetStatus();
  // Otherwise a paused member would delay each batch by its timeout.
  std::ranges::stable_partition(
      status.membership.members,
      [id = last_source_id_.load()](const Member& member) { return member.id == id; });
  for (const Member& member : status.membership.members) {
    if (member.id == status.node_id) continue;
    Result<backup::RemoteEntries> remote = backup::RemoteEntries();
    RunBlocking([&] {
      remote = backup::ReadRemoteEntries(transport_, member.peer_address, first_index,
                                         backup::kUnknownChecksum, kPeerCallTimeout);
    });
    if (remote.IsOk() && !remote->entries.empty()) {
      last_source_id_ = member.id;
      return std::move(remote->entries);
    }
    // A member that has just restarted can have an entry that it has not applied again yet.
    if (!IsPurged(remote.GetStatus())) {
      error = MakeError(
          StatusCode::kCannotConnectNow, "cannot read log entry {} from node {}: {}", first_index,
          member.id,
          remote.IsOk() ? "it is not applied there yet" : remote.GetStatus().GetMessage());
    }
  }
  return error;
}

uint64_t PublicationGroupAccess::GetSegmentLimitBytes() {
  const CommitNodeStatus status = node_.GetStatus();
  if (status.is_disk_space_low) return 0;
  return retention_size_bytes_ != 0 ? retention_size_bytes_ : status.available_disk_bytes / 2;
}

sql::HistoryCheck PublicationGroupAccess::CheckArchivedHistory() {
  using enum sql::HistoryCheck;
  constexpr Duration kComparisonTimeout = std::chrono::seconds(10);
  if (!archiver_) return kSame;
  if (comparison_deadline_ == kNoDeadline) {
    compared_index_ = node_.GetStatus().applied_index;
    comparison_deadline_ = GetSystemMonotonicTime() + kComparisonTimeout;
  }
  if (archiver_->GetArchivedIndex() >= compared_index_) return kSame;
  if (archiver_->GetActivity().failure_count == 0)
    return GetSystemMonotonicTime() < comparison_deadline_ ? kPending : kUnavailable;
  return archiver_->ReadArchiveState(/*probe_id=*/0).is_diverged ? kDiverged : kUnavailable;
}

Result<std::string> PublicationGroupAccess::ForwardSlotRequest(const std::string& request,
                                                               bool can_wait) {
  const CommitNodeStatus status = node_.GetStatus();
  const auto primary = std::ranges::find(status.membership.members, status.primary_id, &Member::id);
  if (primary == status.membership.members.end())
    return MakeError(StatusCode::kCannotConnectNow, "no primary is known in epoch {}",
                     status.epoch);
  Result<std::string> response = std::string();
  RunBlocking([&] {
    response = CallAndWait(transport_, primary->peer_address,
                           can_wait ? kCreateSlotMethod : kChangeSlotMethod, request,
                           can_wait ? kCreateSlotTimeout : kPeerCallTimeout);
  });
  return response;
}

Status CheckSlotsSurviveRemoval(Transport& transport, CommitNode& node,
                                const TransactionManager& manager, NodeId node_id) {
  const CommitNodeStatus status = node.GetStatus();
  const Member* removed_member = status.membership.FindMember(node_id);
  const auto view = manager.GetPublishedView();
  if (removed_member == nullptr || !view.IsOk()) return {};  // The removal reports the error.
  ASSIGN_OR_RETURN(const auto slots,
                   sql::ListSlots(*(*view)->snapshot, manager.GetOptions().history_id));
  for (const sql::ReplicationSlot& slot : slots) {
    const LogIndex index = sql::GetLogIndex(slot.confirmed_lsn);
    const auto has_entry = [&](const Member& member) {
      if (member.id == status.node_id) return index >= status.first_log_index;
      const auto remote = backup::ReadRemoteEntries(transport, member.peer_address, index,
                                                    backup::kUnknownChecksum, kPeerCallTimeout);
      // A member that has not applied the entry can be in a seed, which omits it.
      return remote.IsOk() &&
             (!remote->entries.empty() || member.id == node_id || index > status.applied_index ||
              (member.IsVoter() && index >= status.first_log_index));
    };
    if (slot.is_lost || (node_id != status.node_id && index >= status.first_log_index) ||
        std::ranges::any_of(
            status.membership.members,
            [&](const Member& member) { return member.id != node_id && has_entry(member); }) ||
        !has_entry(*removed_member))
      continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "only node {} has the log that replication slot \"{}\" needs", node_id,
                     slot.name)
        .WithHint("Run the slot's consumer until it has caught up, or advance or drop the slot.");
  }
  return {};
}

SlotService::SlotService(Transport& transport, sql::ReplicationSlots& slots)
    : transport_(transport) {
  const auto add_executor = [&](std::string_view name) {
    return executors_.emplace_back(GetThreadExecutorFactory().CreateExecutor(name)).get();
  };
  for (const std::string_view method : {kCreateSlotMethod, kChangeSlotMethod}) {
    transport_.SetRpcHandler(method, [&slots, executor = add_executor(method)](
                                         std::string request, RpcCallback respond) {
      executor->Post(
          [&slots, request = std::move(request), respond = std::move(respond)]() mutable {
            respond(slots.ServeRequest(request));
          });
    });
  }
  ScheduleMaintenance(*add_executor("slots"), slots);
  // The maintenance can wait for a peer for longer than a lease lasts.
  ScheduleLeaseRenewal(*add_executor("slot_leases"), slots);
}

SlotService::~SlotService() {
  for (const std::string_view method : {kCreateSlotMethod, kChangeSlotMethod})
    transport_.SetRpcHandler(method, nullptr);
}

}  // namespace tallydb
