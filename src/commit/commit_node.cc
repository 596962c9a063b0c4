#include "commit/commit_node.h"

#include "commit/administration.h"
#include "commit/large_write/large_write_uploader.h"
#include "commit/pipeline_supervisor.h"

namespace tallydb {
namespace {

// Passes each request to the part of the node that serves it.
class RecoveringNode final : public CommitNode {
 public:
  RecoveringNode(CommitOptions options, const CommitEnvironment& environment)
      : context_(std::move(options), environment) {}

  Status Start() { return supervisor_.Start(); }
  Status Shutdown() override { return supervisor_.Shutdown(); }
  void BeginShutdown() override { context_.is_shutting_down = true; }

  void SetServiceBlocked(bool is_blocked) override { context_.is_service_blocked = is_blocked; }

  void SetLoad(const NodeLoad& load) override {
    const std::lock_guard lock(context_.load_mutex);
    context_.load = load;
  }

  void MeasureCommitDelays(Duration duration) override {
    context_.delay_measurement_end = context_.GetTime() + duration;
  }

  void SetListener(CommitListener* listener) override { context_.publisher.SetListener(listener); }

  std::shared_ptr<const ReadView> GetReadView() const override {
    return context_.publisher.GetReadView();
  }

  Result<LogIndex> Sequence(Epoch epoch, const TransactionRecord& record) override {
    return context_.sequencer.SequenceRecord(
        epoch,
        {.type = static_cast<GroupRecordType>(record.type),
         .gid = record.type == RecordType::kCommit ? std::string_view() : record.gid,
         .mutation_list = record.mutation_list,
         .large_write_id = record.large_write_id,
         .change_list = record.change_list},
        record.sequenced_callback, record.commit_interval, record.segment_change_count);
  }

  void ExpediteEntry(LogIndex index) override { context_.sequencer.ExpediteEntry(index); }

  GroupFormat GetGroupFormat() const override { return context_.publisher.GetGroupFormat(); }
  bool IsThrottled() const override { return context_.publisher.IsThrottled(); }

  void NotifyWhenUnthrottled(Epoch epoch, StatusCallback callback) override {
    context_.publisher.NotifyWhenWritable(epoch, LogIndex{}, std::move(callback));
  }

  bool HasLease(Epoch epoch) const override { return context_.publisher.HasLease(epoch); }

  uint64_t GetNextRound() const override { return context_.next_round; }

  void ConfirmRound(Epoch epoch, uint64_t round, StatusCallback callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->GetDriver().ConfirmRound(epoch, round, std::move(callback));
  }

  bool IsRoundConfirmed(Epoch epoch, uint64_t round) const override {
    // The epoch is read last, so the round cannot belong to a later epoch.
    return round <= context_.confirmed_round && context_.publisher.IsPrimaryOf(epoch);
  }

  bool ProbeEpoch(Epoch epoch, size_t selector, ProbeCallback callback) override {
    const bool is_sent = context_.epoch_prober->SendProbe(context_.environment.transport, epoch,
                                                          selector, std::move(callback));
    if (is_sent) ++context_.confirmation_wait_count;
    return is_sent;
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

  void FlushBeforeLargeCommit(LargeWriteId id, StatusCallback callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->GetLargeCommitQueue().WaitForAdmission(id, std::move(callback));
  }

  CommitNodeStatus GetStatus() const override {
    CommitNodeStatus status{.node_id = context_.node_id};
    if (const std::shared_ptr<Pipeline> pipeline = GetPipeline()) pipeline->FillStatus(status);
    std::tie(status.role, status.epoch) = context_.publisher.GetRoleAndEpoch();
    status.is_throttled = IsThrottled();
    status.is_service_blocked = context_.is_service_blocked;
    status.statistics = {.logged_bytes = context_.logged_bytes,
                         .applied_mutation_count = context_.applied_mutation_count,
                         .purged_segment_count = context_.purged_segment_count,
                         .handover_count = context_.handover_count,
                         .confirmation_wait_count = context_.confirmation_wait_count,
                         .engine_prepare = context_.prepare_timer.GetTiming(),
                         .log_write = context_.log_timer.GetTiming(),
                         .end_marker_sync = context_.end_marker_timer.GetTiming(),
                         .engine_commit = context_.apply_timer.GetTiming(),
                         .engine_sync = context_.engine_sync_timer.GetTiming()};
    context_.sequencer.FillStatistics(status.statistics);
    supervisor_.FillStatus(status);
    return status;
  }

  void TransferPrimary(NodeId successor_id, Duration timeout, StatusCallback callback) override {
    RunRequest(MakeSwitchover(context_, successor_id, timeout), std::move(callback));
  }

  void SetMember(const Member& member, Duration timeout, StatusCallback callback,
                 ToleranceCheck check) override {
    RunRequest(MakeMemberUpdate(context_, member, check, timeout), std::move(callback));
  }

  void RemoveMember(NodeId id, Duration timeout, StatusCallback callback,
                    ToleranceCheck check) override {
    RunRequest(MakeMemberRemoval(context_, id, check, timeout), std::move(callback));
  }

  void SetZones(const ZoneAssignments& zones, Duration timeout, StatusCallback callback,
                ToleranceCheck check) override {
    RunRequest(MakeZoneChange(context_, zones, check, timeout), std::move(callback));
  }

  void RaiseGroupFormat(GroupFormat format, Duration timeout, StatusCallback callback) override {
    RunRequest(MakeGroupFormatChange(context_, format, timeout), std::move(callback));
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

  void VerifyStagedFiles(StatusCallback callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->GetScrubber().VerifyStagedFiles(std::move(callback));
  }

  void ExportCheckpoint(ResultCallback<ExportedCheckpoint> callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->GetExporter().ExportCheckpoint(CheckpointPurpose::kBackup, /*receiver_damage=*/"",
                                             std::move(callback));
  }

  void ReadCommittedEntries(LogIndex first_index, size_t size_limit_bytes,
                            ResultCallback<std::vector<LogEntry>> callback) override {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->ReadCommittedEntries(first_index, size_limit_bytes, std::move(callback));
  }

  void SetPurgeLimit(LogIndex index) override { context_.purge_limit = index; }

  void HoldEntries(LogIndex first_index) override {
    context_.log_readers.HoldEntries(
        first_index,
        context_.GetTime() + context_.options.log_retention + 2 * kReaderHoldRenewalInterval);
  }

  std::optional<uint64_t> FindPurgedChecksum(LogIndex index) const override {
    return context_.log_readers.FindPurgedChecksum(index);
  }

 private:
  std::shared_ptr<Pipeline> GetPipeline() const { return supervisor_.GetPipeline(); }

  void RunRequest(ReplicationDriver::Condition condition, StatusCallback callback) {
    const std::shared_ptr<Pipeline> pipeline = GetPipeline();
    if (!pipeline) return callback(MakeUnavailableError());
    pipeline->GetDriver().WaitForCondition(std::move(condition), std::move(callback));
  }

  NodeContext context_;
  LargeWriteUploader uploader_{context_};
  PipelineSupervisor supervisor_{context_};
};

}  // namespace

Result<std::unique_ptr<CommitNode>> CommitNode::Open(CommitOptions options,
                                                     const CommitEnvironment& environment) {
  auto node = std::make_unique<RecoveringNode>(std::move(options), environment);
  RETURN_IF_ERROR(node->Start());
  return node;
}

}  // namespace tallydb
