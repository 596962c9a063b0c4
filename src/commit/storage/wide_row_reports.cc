#include "commit/storage/wide_row_reports.h"

#include <set>

#include "base/coding.h"
#include "replication/membership/quorum.h"

namespace tallydb {

void WideRowReports::ReportBacklog() {
  if (engine_.GetWideValueBacklog() == WideValueBacklog::kNone) return;
  engine_.DelayWideRows(GetReportLifetime());
  std::string primary_address;
  driver_.HandleInput([&](Raft& raft, MonotonicTime) {
    const Membership& membership = raft.GetMembership();
    const Member* primary = membership.FindMember(raft.GetPrimaryId());
    if (primary != nullptr && primary->id != context_.node_id &&
        membership.group_format >= GroupFormat::kVersion5)
      primary_address = primary->peer_address;
  });
  if (primary_address.empty()) return;
  std::string request;
  AppendVarint(request, ToInteger(context_.node_id));
  context_.environment.transport.Call(primary_address, kReportWideRowBacklogMethod,
                                      std::move(request), GetReportLifetime(),
                                      [](const Result<std::string>&) {});
}

void WideRowReports::HandleReport(const std::string& request) {
  driver_.HandleInput([&](Raft& raft, MonotonicTime now) {
    if (raft.GetRole() != RaftRole::kPrimary) return;
    report_times_[NodeId{ByteReader(request).ReadVarint()}] = now;
    std::erase_if(report_times_,
                  [&](const auto& report) { return now - report.second > GetReportLifetime(); });
    std::set<NodeId> current_ids = {context_.node_id};
    for (const ReplicaStatus& replica : raft.GetReplicaStatuses()) {
      if (replica.is_active && !report_times_.contains(replica.member.id))
        current_ids.insert(replica.member.id);
    }
    if (!Quorum(raft.GetMembership()).HasMajority([&](NodeId id) {
          return current_ids.contains(id);
        }))
      engine_.DelayWideRows(GetReportLifetime());
  });
}

}  // namespace tallydb
