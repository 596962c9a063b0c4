#pragma once

#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "commit/pipeline/pipeline.h"
#include "commit/seeding/discard_coordinator.h"
#include "commit/seeding/log_discard_coordinator.h"
#include "commit/seeding/retained_log_extender.h"
#include "commit/seeding/seeder.h"

namespace tallydb {

// Owns the current pipeline of a node, and replaces it after an error, after damage and for a seed.
// README.md describes these transitions. Thread-safe.
class PipelineSupervisor final : private SeedReceiver {
 public:
  explicit PipelineSupervisor(NodeContext& context);
  ~PipelineSupervisor() override;

  // As CommitNode::Open and CommitNode::Shutdown.
  Status Start();
  Status Shutdown();

  // Returns nullptr while the storage is closed.
  std::shared_ptr<Pipeline> GetPipeline() const;
  void FillStatus(CommitNodeStatus& status) const;

 private:
  using ExportedCheckpoint = CommitNode::ExportedCheckpoint;

  struct NeededPermission {
    LogLoss loss;
    DurablePoint durable_point;
  };

  // Except at the start and the end, the remaining methods run on the executor.
  Status OpenPipeline(const std::optional<LogLoss>& permitted_loss = std::nullopt);
  // Returns the stopped pipeline, or nullptr if there was none.
  std::shared_ptr<Pipeline> StopPipeline();
  // Stops the pipeline, passes it to `change_storage`, and opens a new one.
  Status RestartPipeline(absl::FunctionRef<Status(Pipeline&)> change_storage);
  void HandlePipelineFailure(const Status& status);
  void ScheduleReopen(const Status& cause);
  void ReopenPipeline();

  void CheckPeriodically();
  Status InspectOrigin();
  void InspectCommitRecord(const RecoveredState& state);
  void RenewOrigin();
  void RecordCommitIndex(LogIndex commit_index, const Log& log);
  Result<bool> ConsumeConfirmation();
  void RenewOriginOfOnlyVoter(Pipeline& pipeline);
  Status UpdateConfirmation(Pipeline& pipeline);
  Status RepairEngine(Pipeline& pipeline);
  Status ExtendRetainedLog(Pipeline& pipeline);
  Status RestoreRetainedEngine(LogIndex verified_index);
  Status StoreRepairState(Pipeline& pipeline);
  Status StoreCommittedPoint(const Pipeline& pipeline);
  Status FreeSpaceForSeed(Pipeline& pipeline);
  void HandleDiscardPermission(const Status& permission);
  void RemoveDiscardedEngine();
  // `source_address` is set if that node has purged entries that the log lacks.
  void RequestSeed(Pipeline& pipeline, const std::string& source_address);
  // A log-only node needs no seed, but a committed point after which its new log starts.
  void RequestLogStart(Pipeline& pipeline, const std::string& source_address);
  Result<std::string> AnswerLogStartRequest() const;
  Status RestartLog(const Result<std::string>& response);

  Status PrepareForSeed(const ExportedCheckpoint& checkpoint, bool is_behind_purge_point) override;
  bool IsMissingEntries(LogPosition position, LogIndex last_index) const override;
  Status InstallSeed(const ExportedCheckpoint& checkpoint, LogIndex highest_written_index) override;
  Status AdoptEpoch(Epoch epoch);

  NodeContext& context_;
  const DiskConfirmation disk_confirmation_{context_.environment.file_system,
                                            context_.environment.get_file_identity,
                                            context_.directory.GetPath()};
  std::mt19937_64 random_;
  std::atomic<uint64_t> pipeline_number_ = 0;
  std::atomic<uint64_t> reopen_count_ = 0;
  std::atomic<uint64_t> seed_count_ = 0;

  // Used only on the executor.
  bool accepts_damaged_engine_ = false;  // No peer has offered a seed.
  bool is_damage_stored_ = false;
  bool is_log_start_requested_ = false;
  bool has_log_start_failed_ = false;
  size_t log_start_request_count_ = 0;
  bool is_directory_copy_ = false;
  bool lacks_recorded_origin_ = false;           // A commit record exists, but no origin.
  bool has_origin_ = false;                      // This process has written the origin.
  std::unique_ptr<CommitRecord> commit_record_;  // Set by Start.
  bool was_only_voter_ = false;  // At the last periodic check, or the last recovery.
  LogPosition origin_position_;  // The end of the log at that check.
  uint64_t required_seed_space_bytes_ = 0;
  bool is_discard_refused_ = false;  // No seed starts meanwhile, because it would fill the disk.
  // The volume has no space to retain an intact engine, and the other voters have permitted or
  // refused its removal.
  bool discards_outdated_engine_ = false;
  bool is_seed_refused_ = false;
  std::optional<NeededPermission> needed_permission_;  // By the last recovery.
  MonotonicTime open_time_;
  MonotonicTime donor_search_start_time_;
  MonotonicTime committed_point_time_;

  // The first pipeline starts on the caller's thread, and can fail before that has returned.
  std::mutex opening_mutex_;
  mutable std::mutex mutex_;
  std::shared_ptr<Pipeline> pipeline_;
  std::string last_error_;

  const std::shared_ptr<StoppableExecutor> executor_;
  Seeder seeder_;
  DiscardCoordinator engine_discard_coordinator_{context_, executor_,
                                                 [this] { return GetPipeline(); }};
  LogDiscardCoordinator log_discard_coordinator_{context_, executor_,
                                                 [this] { return GetPipeline(); }};
  RetainedLogExtender retained_log_extender_{context_, executor_, [this] { return GetPipeline(); }};
};

}  // namespace tallydb
