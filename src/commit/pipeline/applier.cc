#include "commit/pipeline/applier.h"

#include <algorithm>

#include "base/memory_account.h"

namespace tallydb {
namespace {

constexpr size_t kBatchSizeLimitBytes = size_t{2} << 20;
constexpr Duration kOverloadDelay = std::chrono::milliseconds(50);
constexpr Duration kComparisonViewRetention = std::chrono::minutes(1);

bool CanHaveWideRow(const LogEntry& entry) {
  return entry.GetEncoded().size() >= MemoryAccount::kWideRowSizeBytes ||
         FindCommittedLargeWrite(entry);
}

}  // namespace

Applier::Applier(NodeContext& context, Storage& storage, PreparedGroups& prepared_groups,
                 LargeWriteStager& stager, const DurablePoint& start,
                 const DurablePoint& committed_point, FailureHandler handle_failure)
    : context_(context),
      log_(*storage.log),
      engine_(*storage.engine),
      prepared_groups_(prepared_groups),
      stager_(stager),
      handle_failure_(std::move(handle_failure)),
      has_engine_(storage.has_engine),
      ingested_index_(engine_.GetDurableIndex()),
      minimum_publication_index_(
          std::max(engine_.GetHighestWrittenIndex(), context.publisher.GetPublishedIndex())),
      applied_index_(start.position.index),
      commit_index_(start.position.index),
      memberships_{start.membership},
      batch_end_(start.position),
      executor_(context.environment.executor_factory.CreateStageExecutor("apply")),
      workers_(context.environment.executor_factory, executor_,
               context.options.apply_worker_count) {
  engine_.MarkApplied(std::max(start.position.index, ingested_index_));
  if (!has_engine_) {
    batch_end_ = committed_point.position;
    memberships_.push_back(committed_point.membership);
  }
  finished_position_ = batch_end_;
}

void Applier::Stop() {
  executor_.Stop();
  workers_.Stop();
  context_.apply_timer.Stop();
  const std::lock_guard lock(mutex_);
  comparison_view_ = nullptr;
}

void Applier::CacheEntries(const LogWrite& write) {
  const std::lock_guard lock(mutex_);
  while (write.truncate_after_index && !cached_entries_.empty() &&
         cached_entries_.back().GetIndex() > *write.truncate_after_index) {
    cached_size_bytes_ -= cached_entries_.back().GetEncoded().size();
    cached_entries_.pop_back();
  }
  for (const LogEntry& entry : write.entries) {
    cached_size_bytes_ += entry.GetEncoded().size();
    cached_entries_.push_back(entry);
  }
  while (!cached_entries_.empty() &&
         (cached_entries_.front().GetIndex() <= finished_position_.index ||
          cached_size_bytes_ > context_.options.log_cache_size_bytes)) {
    cached_size_bytes_ -= cached_entries_.front().GetEncoded().size();
    cached_entries_.pop_front();
  }
}

void Applier::AdvanceCommitIndex(LogIndex commit_index, std::optional<LogIndex> catch_up_index,
                                 bool is_elected) {
  std::unique_lock lock(mutex_);
  commit_index_ = std::max(commit_index_, commit_index);
  catch_up_index_ = catch_up_index;
  is_elected_ = is_elected;
  if (!is_batch_scheduled_) ScheduleBatch(lock);
}

void Applier::RefreshView() {
  std::unique_lock lock(mutex_);
  if (!has_published_ || std::exchange(is_batch_scheduled_, true)) return;
  lock.unlock();
  executor_.Post([this] { RunBatch(); });
}

DurablePoint Applier::GetCommittedPoint() const {
  std::unique_lock lock(mutex_);
  const LogPosition position = finished_position_;
  lock.unlock();
  return {position, GetMembershipAt(position.index)};
}

MembershipRecord Applier::GetMembershipAt(LogIndex index) const {
  const std::lock_guard lock(mutex_);
  return *std::prev(std::ranges::upper_bound(memberships_, index, {}, &MembershipRecord::index));
}

std::shared_ptr<const ReadView> Applier::GetComparisonView() const {
  const std::lock_guard lock(mutex_);
  return comparison_view_;
}

bool Applier::CanPublish() const {
  return has_published_ ||
         (has_engine_ && catch_up_index_ &&
          applied_index_ >= std::max(*catch_up_index_, minimum_publication_index_));
}

void Applier::ScheduleBatch(std::unique_lock<std::mutex>& lock) {
  is_batch_scheduled_ =
      finished_position_.index < commit_index_ || (!has_published_ && CanPublish());
  if (!is_batch_scheduled_) return;
  const MonotonicTime now = context_.GetTime();
  MonotonicTime start_time = now;
  if (!is_elected_) {
    // A replica that waits for its engine lags, which makes the primary throttle the writers.
    const Duration interval =
        engine_.IsOverloaded() ? kOverloadDelay : context_.options.replica_apply_interval;
    const bool has_backlog = batch_end_.index < batch_commit_index_ && interval != kOverloadDelay;
    if (!has_backlog) start_time = std::max(now, last_batch_time_ + interval);
  }
  last_batch_time_ = start_time;
  lock.unlock();
  if (start_time == now) return executor_.Post([this] { RunBatch(); });
  executor_.PostAfter(start_time - now, [this] { RunBatch(); });
}

void Applier::RunBatch() {
  context_.apply_timer.Start();
  Status status = StartBatch();
  if (!status.IsOk()) FinishBatch(std::move(status));
}

// The primary's writers do not wait for a minority, nor for a replica that catches up.
bool Applier::MustWaitForCompaction() const {
  if (engine_.GetWideValueBacklog() != WideValueBacklog::kCritical) return false;
  const std::lock_guard lock(mutex_);
  return !is_elected_;
}

void Applier::RunBatchAfterCompaction() {
  engine_.ExpediteCompactions();
  executor_.PostAfter(kOverloadDelay, [this] {
    if (MustWaitForCompaction()) return RunBatchAfterCompaction();
    RunBatch();
  });
}

// Unless it returns an error, this leads to a call of FinishBatch or RunBatch.
Status Applier::StartBatch() {
  effects_ = {};
  mutation_batch_.Clear();
  branches_.clear();
  RETURN_IF_ERROR(LoadEntries());
  if (entries_.empty() || !has_engine_) {
    for (const LogEntry& entry : entries_) RETURN_IF_ERROR(AddToBatch(entry));
    FinishBatch(MakeOkStatus());
    return MakeOkStatus();
  }
  if (MustWaitForCompaction() && std::ranges::any_of(entries_, CanHaveWideRow)) {
    entries_.clear();
    context_.apply_timer.Stop();
    RunBatchAfterCompaction();
    return MakeOkStatus();
  }
  const LogEntry& first_entry = entries_.front();
  if (prepared_groups_.FindBranchCount(first_entry.GetPosition())) return CommitPreparedGroups();
  const std::optional<LargeWriteId> large_write_id = FindCommittedLargeWrite(first_entry);
  if (!large_write_id || first_entry.GetIndex() <= ingested_index_) return WriteRowImages();

  RETURN_IF_ERROR(AddToBatch(first_entry));
  RETURN_IF_ERROR(mutation_batch_.AddEntry(first_entry));
  effects_ = mutation_batch_.GetEffects();
  StageAndIngest(*large_write_id, /*can_rebuild_files=*/true);
  return MakeOkStatus();
}

Status Applier::LoadEntries() {
  const LogIndex first_index = batch_end_.index + 1;
  std::unique_lock lock(mutex_);
  batch_commit_index_ = commit_index_;
  if (first_index > commit_index_) return MakeOkStatus();
  if (cached_entries_.empty() || cached_entries_.front().GetIndex() > first_index) {
    lock.unlock();
    ASSIGN_OR_RETURN(entries_,
                     log_.ReadEntries(first_index, batch_commit_index_, kBatchSizeLimitBytes));
    return MakeOkStatus();
  }
  size_t size_bytes = 0;
  for (LogIndex index = first_index; index <= commit_index_ && size_bytes < kBatchSizeLimitBytes;
       ++index) {
    entries_.push_back(cached_entries_.at(index - cached_entries_.front().GetIndex()));
    size_bytes += entries_.back().GetEncoded().size();
  }
  return MakeOkStatus();
}

Status Applier::AddToBatch(const LogEntry& entry) {
  CHECK(entry.GetIndex() == batch_end_.index + 1, "entry {} does not follow entry {}",
        entry.GetIndex(), batch_end_.index);
  batch_end_ = entry.GetPosition();
  if (entry.GetType() != EntryType::kMembership) return MakeOkStatus();
  ASSIGN_OR_RETURN(Membership membership, DecodeMembership(entry.GetPayload()));
  const std::lock_guard lock(mutex_);
  memberships_.push_back({entry.GetIndex(), std::move(membership)});
  return MakeOkStatus();
}

// The batch is either one group with parallel branches, or groups that commit one after another.
Status Applier::CommitPreparedGroups() {
  bool is_parallel = false;
  for (const LogEntry& entry : entries_) {
    const std::optional<size_t> branch_count =
        prepared_groups_.FindBranchCount(entry.GetPosition());
    if (!branch_count || (*branch_count > 1 && !branches_.empty())) break;
    RETURN_IF_ERROR(AddToBatch(entry));
    const PreparedGroup group = prepared_groups_.TakeCommitted(entry.GetPosition());
    branches_.insert(branches_.end(), group.branches.begin(), group.branches.end());
    effects_.Add(group.effects);
    context_.applied_mutation_count += group.mutation_count;
    is_parallel = *branch_count > 1;
    if (is_parallel || effects_.is_comparison_point) break;
  }
  stager_.RecordSmallCommit();
  if (is_parallel) {
    RunParts(branches_.size(), [this](size_t number) { return engine_.Commit(branches_[number]); });
    return MakeOkStatus();
  }
  for (const BranchId& branch : branches_) RETURN_IF_ERROR(engine_.Commit(branch));
  FinishBatch(MakeOkStatus());
  return MakeOkStatus();
}

Status Applier::WriteRowImages() {
  for (const LogEntry& entry : entries_) {
    if (entry.GetIndex() <= ingested_index_) {
      RETURN_IF_ERROR(AddToBatch(entry));
      continue;
    }
    if (prepared_groups_.FindBranchCount(entry.GetPosition()) || FindCommittedLargeWrite(entry)) {
      break;
    }
    RETURN_IF_ERROR(AddToBatch(entry));
    // The recovery rule: commit the entry's recovered engine transactions, and write its rows even
    // so. A crash can have lost some of its branches, and the commit can overwrite the rows of a
    // later entry that survived; the replay of that entry restores them.
    for (const BranchId& branch : prepared_groups_.TakeCommitted(entry.GetPosition()).branches) {
      RETURN_IF_ERROR(engine_.Commit(branch));
    }
    RETURN_IF_ERROR(mutation_batch_.AddEntry(entry));
    if (mutation_batch_.GetEffects().is_comparison_point) break;
  }
  effects_ = mutation_batch_.GetEffects();
  const std::span<const Mutation> mutations = mutation_batch_.Coalesce();
  context_.applied_mutation_count += mutations.size();
  if (!mutations.empty() && GetKeyspace(mutations.back().key) >= kFirstUserKeyspace) {
    stager_.RecordSmallCommit();
  }
  const size_t part_count = context_.GetPartCount(mutations.size());
  RunParts(part_count, [this, mutations, part_count](size_t number) {
    if (mutations.empty()) return MakeOkStatus();
    return engine_.Write(batch_end_.index, GetPart(mutations, number, part_count));
  });
  return MakeOkStatus();
}

void Applier::RunParts(size_t part_count, std::function<Status(size_t)> run_part) {
  workers_.RunParts(part_count, std::move(run_part),
                    [this](Status status) { FinishBatch(std::move(status)); });
}

void Applier::StageAndIngest(LargeWriteId id, bool can_rebuild_files) {
  context_.apply_timer.Stop();  // A build can take longer than the disk timeout.
  stager_.EnsureStaged(id, batch_end_.index, [this, id, can_rebuild_files] {
    executor_.Post([this, id, can_rebuild_files] { IngestLargeWrite(id, can_rebuild_files); });
  });
}

void Applier::IngestLargeWrite(LargeWriteId id, bool can_rebuild_files) {
  context_.apply_timer.Start();
  Status status = stager_.IsBatch(id)
                      ? IngestChunks(id)
                      : engine_.Ingest(batch_end_.index, id, mutation_batch_.Coalesce());
  if (can_rebuild_files && status.GetCode() == StatusCode::kObjectNotInPrerequisiteState) {
    stager_.ForgetDamagedFiles(id, status);
    return StageAndIngest(id, /*can_rebuild_files=*/false);
  }
  ++ingestion_count_;
  FinishBatch(std::move(status));
}

Status Applier::IngestChunks(LargeWriteId id) {
  ASSIGN_OR_RETURN(const auto chunks, ReadChunks(*engine_.TakeSnapshot(), id, UINT64_MAX));
  MutationBatch batch;
  for (const std::string& chunk : *chunks) RETURN_IF_ERROR(batch.AddMutationList(chunk));
  RETURN_IF_ERROR(batch.AddEntry(entries_.front()));
  return engine_.IngestBatch(batch_end_.index, batch.Coalesce());
}

void Applier::FinishBatch(Status status) {
  entries_.clear();
  if (status.IsOk() && has_engine_) status = PublishBatch();
  context_.apply_timer.Stop();
  if (!status.IsOk()) return handle_failure_(std::move(status));
  std::unique_lock lock(mutex_);
  finished_position_ = batch_end_;
  if (context_.options.is_log_only) applied_index_ = batch_end_.index;
  ScheduleBatch(lock);
}

Status Applier::PublishBatch() {
  for (const BranchId& branch : prepared_groups_.TakeSuperseded(batch_end_)) {
    RETURN_IF_ERROR(engine_.Rollback(branch));
  }
  // An entry without rows stores its index too, so that recovery can recognize an older engine.
  if (engine_.GetHighestWrittenIndex() < batch_end_.index) {
    RETURN_IF_ERROR(engine_.Write(batch_end_.index, {}));
  }
  if (batch_end_.index > ingested_index_) engine_.MarkApplied(batch_end_.index);

  std::unique_lock lock(mutex_);
  applied_index_ = batch_end_.index;
  if (!CanPublish()) return MakeOkStatus();
  const bool is_first_publication = !std::exchange(has_published_, true);
  // A joining node can publish before it knows a membership, and a published format never
  // decreases.
  const Membership& membership = memberships_.back().membership;
  const GroupFormat group_format =
      membership.members.empty() ? GroupFormat::kVersion1 : membership.group_format;
  lock.unlock();

  // The primary throttles commits for a voter's backlog once its rebuild has ended.
  if (context_.is_rebuilding && batch_end_.index >= batch_commit_index_)
    context_.is_rebuilding = false;
  if (effects_.changes_catalog || is_first_publication) catalog_index_ = batch_end_.index;
  const auto view = std::make_shared<const ReadView>(ReadView{
      engine_.TakeSnapshot(), batch_end_.index, catalog_index_, group_format, batch_end_.epoch});
  if (effects_.is_comparison_point) RetainComparisonView(view);
  context_.publisher.PublishView(view, batch_end_.epoch);
  context_.sequencer.HandlePublication(batch_end_);
  context_.publisher.DeliverNotifications();
  if (effects_.changes_large_write_state || is_first_publication) return CollectLargeWrites(view);
  if (effects_.uploaded_chunk_count > 0)
    stager_.ExtendFiles(view->snapshot, effects_.uploaded_id, effects_.uploaded_chunk_count);
  return MakeOkStatus();
}

// Deletes the rows of obsolete large writes, and has the files of the sealed ones built.
Status Applier::CollectLargeWrites(const std::shared_ptr<const ReadView>& view) {
  ASSIGN_OR_RETURN(const std::vector<LargeWriteSummary> writes, ListLargeWrites(*view->snapshot));
  std::string deletions;
  std::set<LargeWriteId> sealed_ids;
  for (const LargeWriteSummary& write : writes) {
    if (write.IsObsolete(batch_end_.epoch)) {
      AppendLargeWriteDeletions(deletions, write);
      stager_.AbandonBuild(write.id);
    } else if (write.state != LargeWriteState::kUploading) {
      sealed_ids.insert(write.id);
    }
  }
  stager_.ReconcileStagedWrites(view, std::move(sealed_ids));
  if (deletions.empty()) return MakeOkStatus();
  mutation_batch_.Clear();
  RETURN_IF_ERROR(mutation_batch_.AddMutationList(deletions));
  return engine_.Write(batch_end_.index, mutation_batch_.Coalesce());
}

void Applier::RetainComparisonView(const std::shared_ptr<const ReadView>& view) {
  executor_.PostAfter(kComparisonViewRetention, [this, index = view->applied_index] {
    const std::lock_guard lock(mutex_);
    if (comparison_view_ && comparison_view_->applied_index == index) comparison_view_ = nullptr;
  });
  const std::lock_guard lock(mutex_);
  comparison_view_ = view;
}

}  // namespace tallydb
