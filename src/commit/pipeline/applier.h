#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "commit/large_write/large_write_stager.h"
#include "commit/node_context.h"
#include "commit/pipeline/mutation_batch.h"
#include "commit/pipeline/prepared_groups.h"
#include "commit/pipeline/worker_pool.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

// Commit stage 5, replica apply and the replay of recovery: writes committed entries to the engine
// in log order, and publishes a snapshot after each batch.
//
// One batch runs at a time. Its workers write disjoint key ranges and the snapshot is taken after
// all have returned, so each snapshot is exactly a prefix of the log. Thread-safe.
class Applier {
 public:
  // Replays the entries after `start`. Without an engine it applies and publishes nothing, and only
  // follows the memberships of the entries after `committed_point`.
  Applier(NodeContext& context, Storage& storage, PreparedGroups& prepared_groups,
          LargeWriteStager& stager, const DurablePoint& start, const DurablePoint& committed_point,
          FailureHandler handle_failure);

  // Keeps the entries of `write` in memory, so that they need not be read back from the log.
  void CacheEntries(const LogWrite& write);
  // Nothing is published before `catch_up_index` is known and applied.
  void AdvanceCommitIndex(LogIndex commit_index, std::optional<LogIndex> catch_up_index,
                          bool is_elected);
  // Publishes the applied index again with a new snapshot, unless a batch is about to. The current
  // one retains what was deleted after its batch: dropped keyspaces, and chunks of large writes.
  void RefreshView();

  LogIndex GetAppliedIndex() const { return applied_index_; }
  // Returns the last committed entry that was applied or, without an engine, passed.
  DurablePoint GetCommittedPoint() const;
  uint64_t GetIngestionCount() const { return ingestion_count_; }
  // Requires an applied `index` at or after the start position.
  MembershipRecord GetMembershipAt(LogIndex index) const;
  // Returns the view at the latest comparison point, or nullptr.
  std::shared_ptr<const ReadView> GetComparisonView() const;
  void Stop();

 private:
  bool CanPublish() const;
  void ScheduleBatch(std::unique_lock<std::mutex>& lock);

  void RunBatch();
  bool MustWaitForCompaction() const;
  void RunBatchAfterCompaction();
  Status StartBatch();
  Status LoadEntries();
  Status AddToBatch(const LogEntry& entry);
  Status CommitPreparedGroups();
  Status WriteRowImages();
  void RunParts(size_t part_count, std::function<Status(size_t)> run_part);
  void StageAndIngest(LargeWriteId id, bool can_rebuild_files);
  void IngestLargeWrite(LargeWriteId id, bool can_rebuild_files);
  Status IngestChunks(LargeWriteId id);
  void FinishBatch(Status status);
  Status PublishBatch();
  Status CollectLargeWrites(const std::shared_ptr<const ReadView>& view);
  void RetainComparisonView(const std::shared_ptr<const ReadView>& view);

  NodeContext& context_;
  Log& log_;
  Engine& engine_;
  PreparedGroups& prepared_groups_;
  LargeWriteStager& stager_;
  const FailureHandler handle_failure_;
  const bool has_engine_;
  // An ingestion made the entries up to here durable. They are not replayed, because the chunks
  // that their replay needs can be gone.
  const LogIndex ingested_index_;
  // Below this index the engine can hold parts of later entries, or a reader saw a later state.
  const LogIndex minimum_publication_index_;
  std::atomic<LogIndex> applied_index_;
  std::atomic<uint64_t> ingestion_count_ = 0;

  mutable std::mutex mutex_;
  LogIndex commit_index_;
  LogPosition finished_position_;  // The end of the last finished batch.
  std::optional<LogIndex> catch_up_index_;
  bool is_elected_ = false;
  bool is_batch_scheduled_ = false;  // Stays set after an error.
  bool has_published_ = false;
  MonotonicTime last_batch_time_ = MonotonicTime::min();
  std::deque<LogEntry> cached_entries_;  // Consecutive.
  size_t cached_size_bytes_ = 0;
  std::vector<MembershipRecord> memberships_;  // Ascending.
  std::shared_ptr<const ReadView> comparison_view_;

  // Used only by the running batch.
  std::vector<LogEntry> entries_;  // Candidates for the batch, which takes a prefix of them.
  LogPosition batch_end_;
  LogIndex batch_commit_index_{};  // The commit index when the batch started.
  EntryEffects effects_;
  MutationBatch mutation_batch_;
  std::vector<BranchId> branches_;
  LogIndex catalog_index_{};

  StoppableExecutor executor_;
  WorkerPool workers_;
};

}  // namespace tallydb
