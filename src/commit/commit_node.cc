#include "commit/commit_node.h"

#include <spdlog/spdlog.h>

#include <random>

#include "commit/administration.h"
#include "commit/large_write/large_write_uploader.h"
#include "commit/pipeline/pipeline.h"
#include "commit/seeding/seeder.h"

namespace tallydb {
namespace {

// Owns the current pipeline, and replaces it after an error or for a seed.
class RecoveringNode final : public CommitNode {
 public:
  RecoveringNode(CommitOptions options, const CommitEnvironment& environment)
      : context_(std::move(options), environment),
        random_(environment.random_seed),
        executor_(std::make_shared<StoppableExecutor>(environment.executor_factory, "recovery")),
        seeder_(context_, executor_,
                [this](const ExportedCheckpoint& checkpoint) { ReplaceStorage(checkpoint); }) {}

  ~RecoveringNode() override {
    executor_->Stop();
    if (const std::shared_ptr<Pipeline> pipeline = StopPipeline()) pipeline->CloseStorage();
  }

  Status Start() {
    ASSIGN_OR_RETURN(context_.node_id, context_.directory.ReadNodeId());
    return OpenPipeline();
  }

  Status Shutdown() override {
    executor_->Stop();
    const std::shared_ptr<Pipeline> pipeline = StopPipeline();
    if (!pipeline) return MakeOkStatus();
    Status status = pipeline->SyncForShutdown();
    pipeline->CloseStorage();
    return status;
  }

  void SetListener(CommitListener* listener) override { context_.publisher.SetListener(listener); }

  std::shared_ptr<const ReadView> GetReadView() const override {
    return context_.publisher.GetReadView();
  }

  Result<LogIndex> Sequence(Epoch epoch, const TransactionRecord& record) override {
    return context_.sequencer.SequenceRecord(
        epoch, {.type = static_cast<GroupRecordType>(record.type),
                .gid = record.type == RecordType::kCommit ? std::string_view() : record.gid,
                .mutation_list = record.mutation_list,
                .large_write_id = record.large_write_id});
  }

  GroupFormat GetGroupFormat() const override { return context_.publisher.GetGroupFormat(); }
  bool IsThrottled() const override { return context_.publisher.IsThrottled(); }

  void NotifyWhenUnthrottled(Epoch epoch, StatusCallback callback) override {
    context_.publisher.NotifyWhenWritable(epoch, LogIndex{}, std::move(callback));
  }

  bool HasLease(Epoch epoch) const override { return context_.publisher.HasLease(epoch); }

  void ConfirmEpoch(Epoch epoch, StatusCallback callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->GetDriver().ConfirmEpoch(epoch, std::move(callback));
  }

  Result<LargeWriteId> BeginLargeWrite(Epoch epoch, std::string_view schema_mutations) override {
    return uploader_.BeginWrite(epoch, schema_mutations);
  }

  void AppendChunk(LargeWriteId id, std::string mutation_list, StatusCallback callback) override {
    uploader_.AppendChunk(id, mutation_list, std::move(callback));
  }

  void FinishLargeWrite(LargeWriteId id, StatusCallback callback) override {
    const Result<LogIndex> seal_index = uploader_.SealWrite(id);
    if (!seal_index.IsOk()) return callback(seal_index.GetStatus());
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->WaitForStaging({id.epoch, *seal_index}, std::move(callback));
  }

  void AbortLargeWrite(LargeWriteId id) override { uploader_.AbortWrite(id); }

  void FlushBeforeLargeCommit(StatusCallback callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->FlushBeforeIngestion(std::move(callback));
  }

  CommitNodeStatus GetStatus() const override {
    CommitNodeStatus status{.node_id = context_.node_id};
    if (const std::shared_ptr<Pipeline> pipeline = GetPipeline()) pipeline->FillStatus(status);
    std::tie(status.role, status.epoch) = context_.publisher.GetRoleAndEpoch();
    status.is_throttled = IsThrottled();
    status.seed_progress = seeder_.GetProgress();
    status.statistics = {.logged_bytes = context_.logged_bytes,
                         .applied_mutation_count = context_.applied_mutation_count,
                         .purged_segment_count = context_.purged_segment_count,
                         .reopen_count = reopen_count_,
                         .seed_count = seed_count_,
                         .engine_prepare = context_.prepare_timer.GetTiming(),
                         .log_write = context_.log_timer.GetTiming(),
                         .engine_commit = context_.apply_timer.GetTiming(),
                         .engine_sync = context_.engine_sync_timer.GetTiming()};
    context_.sequencer.FillStatistics(status.statistics);
    const std::lock_guard lock(mutex_);
    status.last_error = last_error_;
    return status;
  }

  void TransferPrimary(NodeId successor_id, Duration timeout, StatusCallback callback) override {
    RunRequest(MakeSwitchover(context_, successor_id, timeout), std::move(callback));
  }

  void SetMember(const Member& member, Duration timeout, StatusCallback callback) override {
    RunRequest(MakeMemberUpdate(context_, member, timeout), std::move(callback));
  }

  void RemoveMember(NodeId id, Duration timeout, StatusCallback callback) override {
    RunRequest(MakeMemberRemoval(context_, id, timeout), std::move(callback));
  }

  void FinalizeUpgrade(Duration timeout, StatusCallback callback) override {
    RunRequest(MakeUpgradeFinalization(context_, timeout), std::move(callback));
  }

  Result<LogIndex> LogComparisonPoint() override {
    return context_.sequencer.SequenceRecord(context_.publisher.GetPrimaryEpoch(),
                                             {.type = GroupRecordType::kComparisonPoint});
  }

  Result<std::shared_ptr<const ReadView>> GetComparisonView(LogIndex index) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return MakeUnavailableError();
    std::shared_ptr<const ReadView> view = pipeline->GetApplier().GetComparisonView();
    if (view && view->applied_index == index) return view;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the node has no view at comparison point {}; its applied index is {}", index,
                     pipeline->GetApplier().GetAppliedIndex());
  }

  void ExportCheckpoint(ResultCallback<ExportedCheckpoint> callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->GetExporter().ExportCheckpoint(CheckpointPurpose::kBackup, std::move(callback));
  }

  void ReadCommittedEntries(LogIndex first_index, size_t size_limit_bytes,
                            ResultCallback<std::vector<LogEntry>> callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->ReadCommittedEntries(first_index, size_limit_bytes, std::move(callback));
  }

  void SetPurgeLimit(LogIndex index) override { context_.purge_limit = index; }

 private:
  std::shared_ptr<Pipeline> GetPipeline() const {
    const std::lock_guard lock(mutex_);
    return pipeline_;
  }

  void RunRequest(ReplicationDriver::Condition condition, StatusCallback callback) {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->GetDriver().WaitForCondition(std::move(condition), std::move(callback));
  }

  Status OpenPipeline() {
    const std::lock_guard opening_lock(opening_mutex_);
    ASSIGN_OR_RETURN(RecoveredState state, RecoverNode(context_));
    ASSIGN_OR_RETURN(const bool has_partial_seed,
                     context_.environment.file_system.HasPath(context_.directory.GetSeedPath()));
    if (has_partial_seed) seeder_.ScheduleRemoval();
    const auto pipeline = std::make_shared<Pipeline>(
        context_, std::move(state),
        [this, number = ++pipeline_number_](const Status& status) {
          executor_->Post([this, number, status] { HandlePipelineFailure(number, status); });
        },
        [this](const std::string& peer_address) { seeder_.RequestSeed(peer_address); });
    {
      const std::lock_guard lock(mutex_);
      pipeline_ = pipeline;
      last_error_.clear();
    }
    pipeline->Start(random_());
    return MakeOkStatus();
  }

  // Returns the stopped pipeline, or nullptr if there was none.
  std::shared_ptr<Pipeline> StopPipeline() {
    const std::lock_guard opening_lock(opening_mutex_);
    std::unique_lock lock(mutex_);
    std::shared_ptr<Pipeline> pipeline = std::move(pipeline_);
    lock.unlock();
    if (pipeline) pipeline->Stop();
    seeder_.Cancel();
    return pipeline;
  }

  void HandlePipelineFailure(uint64_t pipeline_number, const Status& status) {
    // A seed can have replaced the failed pipeline.
    if (pipeline_number != pipeline_number_ || !GetPipeline()) return;
    ScheduleReopen(status);
    StopPipeline()->CloseStorage();
  }

  void ScheduleReopen(const Status& cause) {
    std::unique_lock lock(mutex_);
    if (std::exchange(last_error_, cause.ToString()) != last_error_) {
      spdlog::error("the node stops serving and will recover from disk: {}", last_error_);
    }
    lock.unlock();
    executor_->PostAfter(context_.options.reopen_delay, [this] { ReopenPipeline(); });
  }

  void ReopenPipeline() {
    ++reopen_count_;
    const Status status = OpenPipeline();
    if (!status.IsOk()) ScheduleReopen(status);
  }

  void ReplaceStorage(const ExportedCheckpoint& checkpoint) {
    const std::shared_ptr<Pipeline> pipeline = StopPipeline();
    // If another primary has sent the entries meanwhile, the log can hold later acknowledged ones.
    const bool is_needed = !pipeline->HoldsPosition(checkpoint.point.position);
    pipeline->CloseStorage();
    const Status status =
        is_needed ? InstallSeed(context_.directory, checkpoint)
                  : context_.environment.file_system.Remove(context_.directory.GetSeedPath());
    if (!status.IsOk()) return ScheduleReopen(status);
    if (is_needed) {
      ++seed_count_;
      spdlog::info("installed a seed at log index {}", checkpoint.point.position.index);
    }
    ReopenPipeline();
  }

  NodeContext context_;
  LargeWriteUploader uploader_{context_};
  std::mt19937_64 random_;
  std::atomic<uint64_t> pipeline_number_ = 0;
  std::atomic<uint64_t> reopen_count_ = 0;
  std::atomic<uint64_t> seed_count_ = 0;

  // The first pipeline starts on the caller's thread, and can fail before that has returned.
  std::mutex opening_mutex_;
  mutable std::mutex mutex_;
  std::shared_ptr<Pipeline> pipeline_;
  std::string last_error_;

  const std::shared_ptr<StoppableExecutor> executor_;
  Seeder seeder_;
};

}  // namespace

Result<std::unique_ptr<CommitNode>> CommitNode::Open(CommitOptions options,
                                                     const CommitEnvironment& environment) {
  auto node = std::make_unique<RecoveringNode>(std::move(options), environment);
  RETURN_IF_ERROR(node->Start());
  return node;
}

}  // namespace tallydb
