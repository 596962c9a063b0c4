#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "commit/large_write/large_write_rows.h"
#include "commit/node_context.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

// Keeps the engine's staged files equal to the sealed large writes, off the commit path. The files
// are derived from the chunk rows, so they are rebuilt after a seed or a crash. A write that fits
// the memtable gets no files. Thread-safe.
class LargeWriteStager {
 public:
  LargeWriteStager(NodeContext& context, Engine& engine, const std::vector<StagingId>& staged_ids,
                   FailureHandler handle_failure);

  // `sealed_ids` are the writes that an entry after view->applied_index can commit. Builds their
  // files, discards all others, and then advances GetStagedIndex to that index.
  void ReconcileStagedWrites(std::shared_ptr<const ReadView> view,
                             std::set<LargeWriteId> sealed_ids);
  // Starts or continues the build of `id` before its seal. `snapshot` has `chunk_count` of its
  // chunks.
  void ExtendFiles(std::shared_ptr<const EngineSnapshot> snapshot, LargeWriteId id,
                   uint32_t chunk_count);
  // Removes the unfinished files that ExtendFiles has built for the obsolete write `id`.
  void AbandonBuild(LargeWriteId id);
  // Reads the files of `id` from the disk, so that an EnsureStaged shortly afterwards need not.
  // Waits for their build, and builds damaged ones again. Calls `on_finished` on any thread, unless
  // the pipeline fails.
  void VerifyBeforeCommit(LargeWriteId id, Task on_finished);
  // Keeps a recent verification of `id` from expiring while its commit waits for other nodes.
  // Returns false if there is none.
  bool ExtendVerification(LargeWriteId id);
  // Builds the files of `id` unless they exist and are intact, then calls `on_staged` on any
  // thread. They are kept until ReconcileStagedWrites at or after `commit_index`.
  void EnsureStaged(LargeWriteId id, LogIndex commit_index, Task on_staged);

  // Both handle files of `id` that have failed a verification with `cause`. After the first, the
  // next EnsureStaged builds them again. The second does so now, unless their commit has begun.
  void ForgetDamagedFiles(LargeWriteId id, const Status& cause);
  void RebuildDamagedFiles(LargeWriteId id, Status cause);

  // Declares that a transaction other than a large write is being applied, which slows builds down.
  void RecordSmallCommit() { small_commit_time_ = clock_.GetMonotonicTime(); }

  LogIndex GetStagedIndex() const { return staged_index_; }
  // Grows while a build or a verification advances.
  uint64_t GetProgressCount() const { return progress_count_; }
  std::set<LargeWriteId> GetStagedIds() const;
  // True if `id` is staged without files, so that its commit is an Engine::IngestBatch.
  bool IsBatch(LargeWriteId id) const;
  void Stop();

 private:
  struct Upload {
    std::shared_ptr<const EngineSnapshot> snapshot;  // Set while a step is posted.
    uint32_t chunk_count = 0;
  };

  Status AppendUploadedChunks(LargeWriteId id);
  Status ReconcileFiles(const ReadView& view, const std::set<LargeWriteId>& sealed_ids);
  Status PaceBuild(MonotonicTime& resume_time);
  Status BuildFiles(const EngineSnapshot& snapshot, LargeWriteId id);
  Status ReplaceDamagedFiles(LargeWriteId id, const Status& cause);
  Status VerifyFiles(LargeWriteId id);
  // True for a batch, and for files that have recently passed VerifyFiles.
  bool IsReadyForCommit(LargeWriteId id) const;
  bool HasRecentVerification(LargeWriteId id) const;  // Requires the mutex.
  void PostStep(absl::AnyInvocable<Status()> step);

  const Clock& clock_;
  FileSystem& file_system_;
  const std::string engine_path_;
  const uint64_t maximum_batch_bytes_;
  DamageRegistry& damage_;
  Engine& engine_;
  const FailureHandler handle_failure_;
  std::atomic<LogIndex> staged_index_{};
  std::atomic<MonotonicTime> small_commit_time_{};
  std::atomic<uint64_t> progress_count_ = 0;
  std::atomic<bool> has_reconciled_ = false;
  std::atomic<bool> is_stopping_ = false;

  std::map<LargeWriteId, StagedFileBuilder> builders_;  // Used only on the executor.

  mutable std::mutex mutex_;
  std::map<LargeWriteId, Upload> uploads_;  // Those whose build has begun before the seal.
  std::set<LargeWriteId> staged_ids_;
  std::map<LargeWriteId, MonotonicTime> verification_times_;  // Of a subset of staged_ids_.
  std::set<LargeWriteId> batch_ids_;
  LogIndex minimum_discard_index_{};
  LargeWriteId committing_id_;
  StoppableExecutor executor_;
  // A commit must not wait behind the build of another large write.
  StoppableExecutor verification_executor_;
};

}  // namespace tallydb
