#pragma once

#include <vector>

#include "replication/raft/entry_sender.h"
#include "replication/raft/membership_proposer.h"
#include "replication/raft/primary_health_monitor.h"
#include "replication/raft/replica_set.h"
#include "replication/raft/round_scheduler.h"

namespace tallydb {

// The primary of one epoch. It records the replicas' responses, starts rounds, and decides commits
// and the confirmation of restarted members.
class RaftPrimary {
 public:
  explicit RaftPrimary(RaftContext& context);

  const ReplicaSet& GetReplicas() const { return replicas_; }
  MembershipProposer& GetProposer() { return proposer_; }

  void AppendEntry(LogEntry entry);
  Status HandleAppendResponse(const wire::Message& message);
  void HandleLogRead(const LogRead& read, std::vector<LogEntry> entries) {
    sender_.HandleLogRead(read, std::move(entries));
  }
  void HandleTimer();
  void HandlePeerUnreachable(std::string_view peer_address);
  void HandlePipelineStall() { health_monitor_.HandlePipelineStall(); }
  // Commit stage 4. Call when the local durable index has advanced.
  void AdvanceCommitIndex();
  void RequestRound(uint64_t round) { rounds_.RequestRound(round); }
  void SendResignation(NodeId successor_id);
  // Emits the messages and reads that the inputs since the last call have made possible.
  void Flush();

  // False if no quorum has responded within the election timeout.
  bool HasQuorum() const;
  MonotonicTime GetDeadline() const {
    return std::min({heartbeat_time_, commit_notice_time_, rounds_.GetDeadline()});
  }
  MonotonicTime GetLeaseExpiry() const;
  std::vector<ReplicaStatus> GetReplicaStatuses() const;
  Status CheckOldDiskTolerance() const;

 private:
  MonotonicTime GetQuorumContactTime() const;
  void RecordResponse(ReplicaProgress& replica, const wire::Message& message);
  void HandleReplicaRestart(ReplicaProgress& replica, uint64_t boot_nonce);
  void AdvanceConfirmation(ReplicaProgress& replica);
  void StartRound(RoundKind kind);
  void CompleteRounds();
  void SendHeartbeat(ReplicaProgress& replica, bool requests_response) {
    sender_.SendHeartbeat(replica, requests_response, health_monitor_.RequestsCommitDelays(),
                          health_monitor_.RequestsBandwidthProbes());
  }

  RaftContext& context_;
  const MonotonicTime start_time_ = context_.now;
  ReplicaSet replicas_{context_};
  EntrySender sender_{context_, replicas_};
  MembershipProposer proposer_{context_, replicas_};
  PrimaryHealthMonitor health_monitor_{context_, replicas_};

  RoundScheduler rounds_;
  MonotonicTime heartbeat_time_ = context_.now;
  // When to tell idle replicas the commit index, if no entry has carried it by then.
  MonotonicTime commit_notice_time_ = kNoDeadline;
};

}  // namespace tallydb
