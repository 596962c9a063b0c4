#pragma once

#include <vector>

#include "replication/raft/entry_cache.h"
#include "replication/raft/replica_set.h"

namespace tallydb {

// The primary's append requests: one entry stream for each replica, and heartbeats.
class EntrySender {
 public:
  EntrySender(RaftContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  void CacheEntry(LogEntry entry) { cache_.AppendEntry(std::move(entry)); }
  // Call after `replica` has taken the positions of `response`.
  void HandleResponse(ReplicaProgress& replica, const wire::AppendResponse& response);
  void HandleLogRead(const LogRead& read, std::vector<LogEntry> entries);
  // Call at each heartbeat.
  void RetryStalledStreams();
  void SendHeartbeat(ReplicaProgress& replica, bool requests_response, bool requests_commit_delay,
                     bool requests_bandwidth_probe);
  // Emits the messages and reads that the inputs since the last call have made possible.
  void FlushStreams();

 private:
  // No entry up to this index can be sent.
  LogIndex GetLastUnsendableIndex() const;
  void HandleRejection(ReplicaProgress& replica, const wire::AppendResponse::Rejection& rejection);
  void FlushStream(ReplicaProgress& replica);
  // Sends a probe if `entries` is empty.
  void SendEntries(ReplicaProgress& replica, std::vector<LogEntry> entries);
  void FillRequest(ReplicaProgress& replica, wire::AppendRequest& request) const;

  RaftContext& context_;
  ReplicaSet& replicas_;
  EntryCache cache_{context_.options.entry_cache_size_bytes};
  int failed_read_count_ = 0;
  // Entries up to this index failed to read repeatedly; a replica that needs them is seeded.
  LogIndex unreadable_index_{};
};

}  // namespace tallydb
