#pragma once

#include <string>
#include <vector>

#include "replication/raft/bandwidth_comparison.h"
#include "replication/raft/health_probe.h"
#include "replication/raft/raft_context.h"
#include "replication/raft/voter_link_monitor.h"

namespace tallydb {

// The receiving side of log replication, the admission of a new node, and the news of its removal.
class RaftReplica {
 public:
  explicit RaftReplica(RaftContext& context);

  // Zero before the first request of the current epoch.
  NodeId GetPrimaryId() const;
  bool HasPrimaryAt(std::string_view address) const {
    return GetPrimaryId() != NodeId{} && primary_address_ == address;
  }
  MonotonicTime GetDeadline() const;

  // Requires a message of the current epoch.
  Status HandleAppendRequest(const wire::Message& message, std::vector<LogEntry> entries);
  // The log donor has advanced the commit index.
  void HandleFetchedEntries();
  void HandlePingResponse(NodeId sender_id) { link_monitor_.HandleResponse(sender_id); }
  void SendJoinRequest(std::string_view peer_address);
  void ForwardJoinRequest(const wire::JoinRequest& request);
  // The primary can have joined after the end of the sender's log.
  void RedirectMembershipQuery(const wire::Message& query);
  void HandlePrimaryRedirect(const wire::PrimaryRedirect& redirect) {
    redirect_address_ = redirect.peer_address();
  }
  void HandleRemovalNotice(const wire::RemovalNotice& notice);
  void HandlePing(const wire::Message& message) {
    if (message.ping().is_response()) bandwidth_probe_.HandleResponse(message.ping());
    health_probe_.HandlePing(message);
  }
  void HandleTimer();
  // Sends a response if one was requested or further entries have become durable.
  void Flush();

 private:
  bool IsJoining() const;
  bool HasMoved() const;
  void SendJoinRequests();
  void SendMembershipQueries();
  void ObserveCommitIndex(const wire::AppendRequest& request);
  // Requires a request for this process.
  void RecordCatchUpIndex(const wire::AppendRequest& request);
  // Returns true if the log has another entry at a position of the request, which is then handled.
  bool HandleConflictingEntry(const wire::AppendRequest& request,
                              const std::vector<LogEntry>& entries);
  void AdvanceCommitIndex(const wire::AppendRequest& request, LogIndex verified_index);
  // No entry after `bound` can equal the primary's.
  void RejectRequest(const wire::AppendRequest& request, LogPosition bound);
  void SendGrowthNotices();
  LogIndex GetDurableMatchIndex() const;
  void SendResponse(wire::Message& message);

  RaftContext& context_;
  VoterLinkMonitor link_monitor_{context_};
  // The fields up to next_join_time_ describe the primary of this epoch.
  Epoch primary_epoch_{};
  NodeId primary_id_{};
  std::string primary_address_;
  // The log equals the primary's up to this index.
  LogIndex received_index_{};
  LogIndex reported_durable_index_{};
  LogIndex primary_commit_index_{};
  uint64_t primary_commit_checksum_ = 0;
  uint64_t round_ = 0;
  int64_t primary_send_time_nanoseconds_ = 0;
  bool has_pending_response_ = false;
  MonotonicTime contact_time_ = context_.now;
  MonotonicTime next_join_time_;
  MonotonicTime next_query_time_;
  std::string redirect_address_;  // A further recipient of the next membership query, or empty.
  MonotonicTime next_growth_notice_time_ = context_.now;
  HealthProbe health_probe_{context_};
  BandwidthProbe bandwidth_probe_{context_};
};

}  // namespace tallydb
