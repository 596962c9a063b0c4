#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "commit/large_write/replica_readiness.h"
#include "commit/pipeline/applier.h"
#include "commit/storage/maintenance.h"

namespace tallydb {

// Admits the commits of large writes one at a time. An ingestion stops all other commits while it
// runs, and adds about ten files to level 0 of the engine. So each commit waits until the previous
// one is applied, small commits have had their turn, and compactions have caught up. Thread-safe.
class LargeCommitQueue {
 public:
  LargeCommitQueue(NodeContext& context, const Engine& engine, const Applier& applier,
                   LargeWriteStager& stager, Maintenance& maintenance, ReplicationDriver& driver);

  // As CommitService::FlushBeforeLargeCommit.
  void WaitForAdmission(LargeWriteId id, StatusCallback callback);
  void Stop();

 private:
  struct Waiter {
    LargeWriteId id;
    Epoch epoch;
    bool has_files;  // Otherwise its commit adds no file, and needs no flush.
    GuaranteedCallback<Status> callback;
  };
  struct Flush {
    std::atomic<bool> is_finished;
    std::atomic<bool> is_long = false;
  };
  using Step = void (LargeCommitQueue::*)();

  // The steps of one admission, in their order.
  void WaitForCompactions();
  void VerifyStagedFiles();
  void DrainMemtables();
  void FlushMemtables();
  void RepeatLongFlush();
  void AdmitFirstWaiter();
  void YieldToSmallCommits();

  // Returns true if this node and the replicas have finished the current round.
  bool PollNodes(bool is_primary_finished);
  // Runs `next_step` once `condition` holds, `deadline` has passed or the node has stepped down.
  void PollUntil(std::function<bool()> condition, MonotonicTime deadline, Step next_step);

  NodeContext& context_;
  const Engine& engine_;
  const Applier& applier_;
  LargeWriteStager& stager_;
  Maintenance& maintenance_;
  ReplicationDriver& driver_;

  // Used only on the executor.
  std::deque<Waiter> waiters_;
  bool is_admitting_ = false;
  std::optional<ReplicaReadiness> replicas_;
  std::shared_ptr<Flush> flush_;  // That of this node.
  int flush_count_ = 0;
  MonotonicTime flush_deadline_;
  MonotonicTime admission_time_;

  StoppableExecutor executor_;
};

}  // namespace tallydb
