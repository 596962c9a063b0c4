#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>

#include "commit/large_write/large_commit_queue.h"
#include "commit/large_write/large_write_stager.h"
#include "commit/pipeline/applier.h"
#include "commit/pipeline/engine_preparer.h"
#include "commit/pipeline/log_writer.h"
#include "commit/pipeline/replication_driver.h"
#include "commit/seeding/checkpoint_exporter.h"
#include "commit/storage/maintenance.h"
#include "commit/storage/recovery.h"
#include "commit/storage/scrubber.h"

namespace tallydb {

// The commit pipeline over one opening of the log and the engine:
//
//   1. Sequencer          orders records into commit groups (it outlives the pipeline)
//   2. EnginePreparer     prepares each group in the engine
//   3. LogWriter          writes and syncs its log entry, while the entry goes to the replicas
//   4. ReplicationDriver  decides: the entry is durable here and on a majority
//   5. Applier            commits it in the engine, in log order, and publishes a snapshot
//
// Without an engine (Storage::has_engine), only the log and Raft run.
//
// The first error halts all stages; the node then closes the pipeline and recovers into a new one.
// Thread-safe. Requests after a halt fail with kConnectionFailure.
class Pipeline {
 public:
  // Neither handler can block. `report_failure` is called at most once.
  Pipeline(NodeContext& context, RecoveredState state, FailureHandler report_failure,
           std::function<void(const std::string& peer_address)> request_seed);

  void Start(uint64_t random_seed);
  // Halts the stages and waits for their threads. Blocks.
  void Stop();
  // These require Stop. SyncForShutdown does nothing after an error.
  Status GetFailure() const { return failure_; }
  Status SyncForShutdown();
  void CloseStorage();

  // These must not overlap with CloseStorage, or follow it.
  bool HasEngine() const { return state_.storage.has_engine; }
  const Log& GetLog() const { return *state_.storage.log; }
  bool HoldsPosition(LogPosition position) const;
  void CollectDamage() { context_.damage.CollectFindings(*state_.storage.engine); }

  ReplicationDriver& GetDriver() { return driver_; }
  const Applier& GetApplier() const { return applier_; }
  CheckpointExporter& GetExporter() { return exporter_; }
  LargeCommitQueue& GetLargeCommitQueue() { return large_commit_queue_; }
  Scrubber& GetScrubber() { return scrubber_; }
  // Succeeds when this node and a majority have built the files of the large write sealed at
  // `seal_position`, so that its commit stalls no node that decides commits.
  void WaitForStaging(LogPosition seal_position, StatusCallback callback);
  void ReadCommittedEntries(LogIndex first_index, size_t size_limit_bytes,
                            ResultCallback<std::vector<LogEntry>> callback);
  void FillStatus(CommitNodeStatus& status);

 private:
  FailureHandler MakeFailureHandler();
  void HandleFailure(Status status);
  void HandleLogWritten(uint64_t write_id);
  void HandlePeerMessage(PeerMessage message);
  Result<std::string> ListSeedDonors();
  void ReadEntriesForReplica(const LogRead& read, bool is_retry = false);
  // True on a primary if no voter that responds holds every applied entry.
  bool IsOnlyActiveHolderOfLog();

  NodeContext& context_;
  const FailureHandler report_failure_;
  std::atomic<bool> has_failed_ = false;
  Status failure_;
  std::mutex storage_mutex_;  // Excludes CloseStorage for callers outside the stages.
  RecoveredState state_;

  LargeWriteStager stager_;
  Applier applier_;
  EnginePreparer preparer_;
  LogWriter log_writer_;
  ReplicationDriver driver_;
  Maintenance maintenance_;
  CheckpointExporter exporter_;
  LargeCommitQueue large_commit_queue_;
  ReadinessResponder readiness_responder_;
  Scrubber scrubber_;
  StoppableExecutor read_executor_;
};

}  // namespace tallydb
