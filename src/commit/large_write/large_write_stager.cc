#include "commit/large_write/large_write_stager.h"

#include <algorithm>
#include <thread>

#include "base/hang_detector.h"
#include "engine/engine_common.h"

namespace tallydb {
namespace {

constexpr Duration kSmallCommitWindow = std::chrono::milliseconds(50);
constexpr Duration kMaximumBuildPause = std::chrono::milliseconds(20);
// Each keeps a file open, and its filter and index in memory.
constexpr size_t kMaximumEarlyBuildCount = 4;
// A commit deletes the chunk rows, after which damaged files cannot be built again.
constexpr Duration kMaximumVerificationAge = std::chrono::seconds(10);
constexpr size_t kVerificationReadSizeBytes = 16 * FileVerifier::kBlockSizeBytes;
constexpr std::string_view kStagingRemedy = "the files of a large transaction are built again";

}  // namespace

LargeWriteStager::LargeWriteStager(NodeContext& context, Engine& engine,
                                   const std::vector<StagingId>& staged_ids,
                                   FailureHandler handle_failure)
    : clock_(context.environment.clock),
      file_system_(context.environment.file_system),
      engine_path_(context.directory.GetEnginePath()),
      maximum_batch_bytes_(context.options.maximum_ingestion_batch_bytes),
      damage_(context.damage),
      engine_(engine),
      handle_failure_(std::move(handle_failure)),
      staged_ids_(staged_ids.begin(), staged_ids.end()),
      executor_(context.environment.executor_factory, "staging"),
      verification_executor_(context.environment.executor_factory, "staging-verify") {
  executor_.MarkBackground();
}

void LargeWriteStager::ReconcileStagedWrites(std::shared_ptr<const ReadView> view,
                                             std::set<LargeWriteId> sealed_ids) {
  // A node that never sees a large write never starts the thread.
  if (!has_reconciled_ && sealed_ids.empty() && GetStagedIds().empty()) return;
  has_reconciled_ = true;
  PostStep([this, view = std::move(view), sealed_ids = std::move(sealed_ids)] {
    return ReconcileFiles(*view, sealed_ids);
  });
}

void LargeWriteStager::ExtendFiles(std::shared_ptr<const EngineSnapshot> snapshot, LargeWriteId id,
                                   uint32_t chunk_count) {
  if (chunk_count <= 1 || uint64_t{chunk_count} * kChunkSizeBytes <= maximum_batch_bytes_) return;
  {
    const std::lock_guard lock(mutex_);
    if (uploads_.size() == kMaximumEarlyBuildCount && !uploads_.contains(id)) return;
    Upload& upload = uploads_[id];
    upload.chunk_count = chunk_count;
    upload.snapshot.swap(snapshot);
  }
  if (!snapshot) PostStep([this, id] { return AppendUploadedChunks(id); });
}

Status LargeWriteStager::AppendUploadedChunks(LargeWriteId id) {
  Upload upload;
  if (const std::lock_guard lock(mutex_); uploads_.contains(id))
    upload = std::exchange(uploads_[id], {});
  if (!upload.snapshot) return MakeOkStatus();
  // Each build keeps three copies of its widest row, so the others wait for their seal.
  if (!builders_.contains(id) &&
      std::ranges::any_of(builders_, [](const auto& entry) { return entry.second.HasWideChunk(); }))
    return MakeOkStatus();
  MonotonicTime resume_time = clock_.GetMonotonicTime();
  return builders_.try_emplace(id, engine_, id)
      .first->second.AppendChunks(*upload.snapshot, upload.chunk_count,
                                  [&] { return PaceBuild(resume_time); });
}

void LargeWriteStager::AbandonBuild(LargeWriteId id) {
  if (const std::lock_guard lock(mutex_); uploads_.erase(id) == 0) return;
  executor_.Post([this, id] { builders_.erase(id); });
}

void LargeWriteStager::VerifyBeforeCommit(LargeWriteId id, Task on_finished) {
  verification_executor_.Post([this, id, on_finished = std::move(on_finished)]() mutable {
    if (VerifyFiles(id).IsOk() && IsReadyForCommit(id)) return on_finished();
    // A build can be running, so only a failure on its thread shows damage.
    PostStep([this, id, on_finished = std::move(on_finished)]() mutable -> Status {
      if (GetStagedIds().contains(id) && !IsReadyForCommit(id)) {
        const Status status = VerifyFiles(id);
        if (!status.IsOk() && !is_stopping_) RETURN_IF_ERROR(ReplaceDamagedFiles(id, status));
      }
      on_finished();
      return MakeOkStatus();
    });
  });
}

bool LargeWriteStager::ExtendVerification(LargeWriteId id) {
  const std::lock_guard lock(mutex_);
  if (!HasRecentVerification(id)) return false;
  verification_times_[id] = clock_.GetMonotonicTime();
  return true;
}

void LargeWriteStager::EnsureStaged(LargeWriteId id, LogIndex commit_index, Task on_staged) {
  {
    const std::lock_guard lock(mutex_);
    minimum_discard_index_ = commit_index;
    committing_id_ = id;
  }
  if (IsReadyForCommit(id)) return on_staged();
  verification_executor_.Post(
      [this, id, snapshot = engine_.TakeSnapshot(), on_staged = std::move(on_staged)]() mutable {
        if (IsReadyForCommit(id)) return on_staged();  // VerifyBeforeCommit was running.
        if (GetStagedIds().contains(id)) {
          const Status status = VerifyFiles(id);
          if (is_stopping_) return;
          if (status.IsOk()) return on_staged();
          ForgetDamagedFiles(id, status);
        }
        PostStep([this, id, snapshot = std::move(snapshot),
                  on_staged = std::move(on_staged)]() mutable -> Status {
          RETURN_IF_ERROR(BuildFiles(*snapshot, id));
          const Status status = IsReadyForCommit(id) ? MakeOkStatus() : VerifyFiles(id);
          if (!status.IsOk()) return MakeStagedFilesError(status);
          on_staged();
          return MakeOkStatus();
        });
      });
}

void LargeWriteStager::ForgetDamagedFiles(LargeWriteId id, const Status& cause) {
  damage_.ReportDamagedFile(cause, kStagingRemedy);
  const std::lock_guard lock(mutex_);
  staged_ids_.erase(id);
  verification_times_.erase(id);
}

void LargeWriteStager::RebuildDamagedFiles(LargeWriteId id, Status cause) {
  PostStep([this, id, cause = std::move(cause)] { return ReplaceDamagedFiles(id, cause); });
}

Status LargeWriteStager::ReplaceDamagedFiles(LargeWriteId id, const Status& cause) {
  // The rows of a write are deleted together.
  const std::shared_ptr<const EngineSnapshot> snapshot = engine_.TakeSnapshot();
  ASSIGN_OR_RETURN(const std::vector<LargeWriteSummary> writes, ListLargeWrites(*snapshot));
  if (std::ranges::count(writes, id, &LargeWriteSummary::id) == 0) return MakeOkStatus();
  {
    const std::lock_guard lock(mutex_);
    if (id == committing_id_ || staged_ids_.erase(id) == 0) return MakeOkStatus();
    verification_times_.erase(id);
  }
  damage_.ReportDamagedFile(cause, kStagingRemedy);
  return BuildFiles(*snapshot, id);
}

void LargeWriteStager::Stop() {
  is_stopping_ = true;
  verification_executor_.Stop();
  executor_.Stop();
  builders_.clear();
  const std::lock_guard lock(mutex_);
  uploads_.clear();
}

std::set<LargeWriteId> LargeWriteStager::GetStagedIds() const {
  const std::lock_guard lock(mutex_);
  return staged_ids_;
}

bool LargeWriteStager::IsBatch(LargeWriteId id) const {
  const std::lock_guard lock(mutex_);
  return batch_ids_.contains(id);
}

void LargeWriteStager::PostStep(absl::AnyInvocable<Status()> step) {
  executor_.Post([this, step = std::move(step)]() mutable {
    if (is_stopping_) return;
    Status status = RunWithHangDetector(GetStagingStepHangDetector(), step);
    // The chunk rows are the only source of the files.
    if (status.GetCode() == StatusCode::kDataCorrupted)
      damage_.ReportEngineDamage(status.GetMessage());
    if (!status.IsOk() && !is_stopping_.exchange(true)) handle_failure_(std::move(status));
  });
}

Status LargeWriteStager::ReconcileFiles(const ReadView& view,
                                        const std::set<LargeWriteId>& sealed_ids) {
  for (const LargeWriteId id : GetStagedIds()) {
    if (sealed_ids.contains(id)) continue;
    {
      const std::lock_guard lock(mutex_);
      if (view.applied_index < minimum_discard_index_) break;
      staged_ids_.erase(id);
      verification_times_.erase(id);
    }
    RETURN_IF_ERROR(engine_.DiscardStaged(id));
  }
  if (const std::lock_guard lock(mutex_); view.applied_index >= minimum_discard_index_) {
    std::erase_if(batch_ids_, [&](LargeWriteId id) { return !sealed_ids.contains(id); });
  }
  for (const LargeWriteId id : sealed_ids) RETURN_IF_ERROR(BuildFiles(*view.snapshot, id));
  staged_index_ = view.applied_index;
  return MakeOkStatus();
}

// While small commits are applied, a build runs half of the time; see
// journal/decisions/large-transactions.md.
Status LargeWriteStager::PaceBuild(MonotonicTime& resume_time) {
  if (is_stopping_) return MakeError(StatusCode::kQueryCanceled, "staging was cancelled");
  ++progress_count_;
  const MonotonicTime now = clock_.GetMonotonicTime();
  if (now - small_commit_time_.load() < kSmallCommitWindow) {
    std::this_thread::sleep_for(std::min(now - resume_time, kMaximumBuildPause));
  }
  resume_time = clock_.GetMonotonicTime();
  return MakeOkStatus();
}

Status LargeWriteStager::BuildFiles(const EngineSnapshot& snapshot, LargeWriteId id) {
  if (GetStagedIds().contains(id) || IsBatch(id)) return MakeOkStatus();
  const auto builder = builders_.extract(builders_.try_emplace(id, engine_, id).first);
  {
    const std::lock_guard lock(mutex_);
    uploads_.erase(id);
  }
  ASSIGN_OR_RETURN(const auto chunks, ReadChunks(snapshot, id, maximum_batch_bytes_));
  if (chunks) {
    const std::lock_guard lock(mutex_);
    batch_ids_.insert(id);
    return MakeOkStatus();
  }
  MonotonicTime resume_time = clock_.GetMonotonicTime();
  RETURN_IF_ERROR(builder.mapped().FinishFiles(snapshot, [&] { return PaceBuild(resume_time); }));
  // The ingestion stalls the applier while it flushes the memtable, so that is flushed beforehand.
  RETURN_IF_ERROR(engine_.Sync());
  {
    const std::lock_guard lock(mutex_);
    staged_ids_.insert(id);
  }
  std::ignore = VerifyFiles(id);  // After a failure, the commit verifies and rebuilds them.
  return MakeOkStatus();
}

Status LargeWriteStager::VerifyFiles(LargeWriteId id) {
  {
    const std::lock_guard lock(mutex_);
    verification_times_.erase(id);
  }
  HangDetector& detector = GetTableReadHangDetector();
  ASSIGN_OR_RETURN(const std::vector<FileSetMember> files,
                   RunWithHangDetector(detector, [&] { return engine_.ListStagedFiles(id); }));
  for (const FileSetMember& file : files) {
    if (is_stopping_) return MakeError(StatusCode::kQueryCanceled, "verification was cancelled");
    FileVerifier verifier(file_system_, engine_path_, file);
    for (bool is_complete = false; !is_complete;) {
      const HangDetector::OperationScope operation(detector);
      // A log sync or a row's read can wait behind one read.
      const bool has_small_commits =
          clock_.GetMonotonicTime() - small_commit_time_.load() < kSmallCommitWindow;
      ASSIGN_OR_RETURN(is_complete,
                       verifier.VerifyNextBlock(has_small_commits ? FileVerifier::kBlockSizeBytes
                                                                  : kVerificationReadSizeBytes));
      ++progress_count_;
    }
  }
  const std::lock_guard lock(mutex_);
  if (staged_ids_.contains(id)) verification_times_[id] = clock_.GetMonotonicTime();
  return MakeOkStatus();
}

bool LargeWriteStager::IsReadyForCommit(LargeWriteId id) const {
  const std::lock_guard lock(mutex_);
  return batch_ids_.contains(id) || HasRecentVerification(id);
}

bool LargeWriteStager::HasRecentVerification(LargeWriteId id) const {
  const auto verification = verification_times_.find(id);
  return verification != verification_times_.end() &&
         clock_.GetMonotonicTime() - verification->second < kMaximumVerificationAge;
}

}  // namespace tallydb
