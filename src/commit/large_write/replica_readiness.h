#pragma once

// A replica that verifies the files of a large write, or flushes its memtable, while it applies the
// commit makes the primary throttle all writers. So the primary has the replicas do both before it
// sequences the commit. No commit depends on this: the applier still does whatever is missing.

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "commit/large_write/large_write_stager.h"
#include "commit/pipeline/replication_driver.h"
#include "commit/storage/maintenance.h"

namespace tallydb {

inline constexpr std::string_view kReadyLargeCommitMethod = "ready_large_commit";

// Answers kReadyLargeCommitMethod. Thread-safe, and does not block.
class ReadinessResponder {
 public:
  ReadinessResponder(LargeWriteStager& stager, Maintenance& maintenance)
      : stager_(stager), maintenance_(maintenance) {}

  void HandleRequest(const std::string& request, RpcCallback respond);

 private:
  Status StartVerification(LargeWriteId id);

  LargeWriteStager& stager_;
  Maintenance& maintenance_;

  std::mutex mutex_;
  bool is_verifying_ = false;
  LargeWriteId failed_id_;  // Until a response has reported that its verification failed.
};

// The primary's view of the replicas during the admission of one commit. Not thread-safe.
class ReplicaReadiness {
 public:
  // Starts the round in which the replicas verify the files of `id`.
  ReplicaReadiness(NodeContext& context, ReplicationDriver& driver, LargeWriteId id);

  // Starts a round in which each replica that has files flushes its memtable once.
  void StartFlushRound();
  // Sends the requests that are due. Returns true if the round need not be awaited any longer: a
  // majority, which includes this node, is ready, or each other voter has failed or stalled.
  bool PollRound();
  // True if a replica has reported that its commit is an ingestion of files.
  bool HasFiles() const;
  // True if a flush of this round took so long that its memtable can have filled again.
  bool HasLongFlush() const;

 private:
  struct Replica;

  void SendRequest(const std::string& address, const std::shared_ptr<Replica>& replica);

  NodeContext& context_;
  ReplicationDriver& driver_;
  const LargeWriteId id_;
  int flush_round_ = 0;
  // The transport can call back after this object is destroyed.
  const std::shared_ptr<std::mutex> mutex_ = std::make_shared<std::mutex>();
  std::map<NodeId, std::shared_ptr<Replica>> replicas_;
};

}  // namespace tallydb
