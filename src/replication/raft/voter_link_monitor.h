#pragma once

#include <absl/container/btree_map.h>

#include "replication/raft/raft_context.h"

namespace tallydb {

// Finds the voters that do not answer this replica. Only an election needs those links, so without
// a ping their failure would first show when the primary fails.
class VoterLinkMonitor {
 public:
  explicit VoterLinkMonitor(RaftContext& context) : context_(context) {}

  // Call for each request of the primary. Pings the other voters once per election timeout.
  void HandlePrimaryContact(NodeId primary_id);
  // Call for each response to any ping.
  void HandleResponse(NodeId sender_id) { unanswered_ping_counts_.erase(sender_id); }
  void AddUnreachableVoters(wire::AppendResponse& response) const;

 private:
  RaftContext& context_;
  MonotonicTime ping_time_ = MonotonicTime::min();
  // A count does not grow during a pause of this process.
  absl::btree_map<NodeId, uint64_t> unanswered_ping_counts_;
};

}  // namespace tallydb
