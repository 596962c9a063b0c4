#include "commit/pipeline/pipeline.h"

#include <spdlog/spdlog.h>

namespace tallydb {

Pipeline::Pipeline(NodeContext& context, RecoveredState state, FailureHandler report_failure,
                   std::function<void(const std::string&)> request_seed)
    : context_(context),
      report_failure_(std::move(report_failure)),
      state_(std::move(state)),
      stager_(context, *state_.storage.engine, state_.staged_ids, MakeFailureHandler()),
      applier_(context, state_.storage, *state_.prepared_groups, stager_, state_.durable_point,
               MakeFailureHandler()),
      preparer_(
          context, *state_.storage.engine, *state_.prepared_groups,
          [this](LogEntry entry) {
            // After a step-down the entry is dropped, and the applier rolls back its prepare.
            driver_.HandleInput([&](Raft& raft, MonotonicTime now) {
              std::ignore = raft.AppendEntry(std::move(entry), now);
            });
          },
          MakeFailureHandler()),
      log_writer_(
          context, *state_.storage.log,
          [this](uint64_t write_id) {
            driver_.HandleInput(
                [&](Raft& raft, MonotonicTime now) { raft.HandleLogWritten(write_id, now); });
          },
          MakeFailureHandler()),
      driver_(context, {.engine = *state_.storage.engine,
                        .log_writer = log_writer_,
                        .applier = applier_,
                        .stager = stager_,
                        .wake_preparer = preparer_.GetWakeFunction(),
                        .read_log =
                            [this](const LogRead& read) {
                              read_executor_.Post([this, read] { ReadEntriesForReplica(read); });
                            },
                        .request_seed = std::move(request_seed)}),
      maintenance_(context, state_.storage, applier_, log_writer_, driver_, state_.durable_point,
                   MakeFailureHandler()),
      exporter_(context, state_.storage, applier_, maintenance_),
      read_executor_(context.environment.executor_factory, "log-read") {}

void Pipeline::Start(uint64_t random_seed) {
  Transport& transport = context_.environment.transport;
  transport.SetMessageHandler(
      [this](PeerMessage message) { HandlePeerMessage(std::move(message)); });
  transport.SetRpcHandler(
      kExportCheckpointMethod, [this](const std::string& request, RpcCallback respond) {
        const auto purpose =
            request == kSeedRequest ? CheckpointPurpose::kSeed : CheckpointPurpose::kBackup;
        exporter_.ExportCheckpoint(
            purpose, [respond = std::move(respond)](
                         const Result<CommitNode::ExportedCheckpoint>& result) mutable {
              if (!result.IsOk()) return respond(result.GetStatus());
              respond(EncodeExportedCheckpoint(*result));
            });
      });
  driver_.Start(std::move(state_.raft_state), random_seed);
  maintenance_.Start();
}

void Pipeline::Stop() {
  driver_.HaltReplication();
  context_.environment.transport.SetMessageHandler(nullptr);
  context_.environment.transport.SetRpcHandler(kExportCheckpointMethod, nullptr);
  driver_.Stop();
  stager_.Stop();
  preparer_.Stop();
  applier_.Stop();
  exporter_.Stop();
  maintenance_.Stop();
  read_executor_.Stop();
  log_writer_.Stop();
}

bool Pipeline::HoldsPosition(LogPosition position) const {
  return applier_.GetAppliedIndex() >= position.index ||
         state_.storage.log->FindEpoch(position.index) == position.epoch;
}

Status Pipeline::SyncForShutdown() {
  if (has_failed_) return MakeOkStatus();
  RETURN_IF_ERROR(state_.storage.log->ConfirmTail());
  return maintenance_.SyncEngine();
}

void Pipeline::CloseStorage() {
  std::unique_lock lock(storage_mutex_);
  const Storage storage = std::move(state_.storage);
  lock.unlock();
}

FailureHandler Pipeline::MakeFailureHandler() {
  return [this](Status status) { HandleFailure(std::move(status)); };
}

void Pipeline::HandleFailure(Status status) {
  if (has_failed_.exchange(true)) return;
  driver_.HaltReplication();
  report_failure_(std::move(status));
}

void Pipeline::HandlePeerMessage(PeerMessage message) {
  Status status;
  driver_.HandleInput(
      [&](Raft& raft, MonotonicTime now) { status = raft.HandleMessage(std::move(message), now); });
  if (!status.IsOk()) spdlog::warn("ignored a peer message: {}", status.GetMessage());
}

void Pipeline::ReadEntriesForReplica(const LogRead& read) {
  const Log& log = *state_.storage.log;
  Result<std::vector<LogEntry>> entries =
      log.ReadEntries(read.first_index, read.last_index, read.maximum_size_bytes);
  if (entries.GetStatus().GetCode() == StatusCode::kDataCorrupted) {
    // Reading one entry at a time finds the index of the damage.
    entries = log.ReadEntries(read.first_index, read.first_index, 1);
  }
  const StatusCode code = entries.GetStatus().GetCode();
  if (code == StatusCode::kDataCorrupted && maintenance_.DiscardDamagedEntry(read.first_index)) {
    spdlog::warn("a damaged log segment will be purged: {}", entries.GetStatus().GetMessage());
  } else if (!entries.IsOk() && code != StatusCode::kObjectNotInPrerequisiteState) {
    return HandleFailure(entries.GetStatus());
  }
  driver_.HandleInput([&](Raft& raft, MonotonicTime now) {
    raft.HandleLogRead(read, entries.IsOk() ? *std::move(entries) : std::vector<LogEntry>(), now);
  });
}

void Pipeline::WaitForStaging(LogPosition seal_position, StatusCallback callback) {
  driver_.WaitForCondition(
      [this, seal_position](Raft& raft, MonotonicTime) -> std::optional<Status> {
        if (raft.GetRole() != RaftRole::kPrimary || raft.GetEpoch() != seal_position.epoch) {
          return MakeNotPrimaryError(seal_position.epoch);
        }
        const LogIndex staged_index =
            std::min(stager_.GetStagedIndex(), raft.GetMajorityApplyProgress().staged_index);
        if (staged_index < seal_position.index) return std::nullopt;
        return MakeOkStatus();
      },
      std::move(callback));
}

void Pipeline::FlushBeforeIngestion(StatusCallback callback) {
  // A hung flush must not keep the caller from learning of a step-down.
  const MonotonicTime deadline = context_.GetTime() + std::chrono::seconds(2);
  const auto is_flushed = std::make_shared<std::atomic<bool>>(false);
  maintenance_.DrainMemtable([this, is_flushed] {
    driver_.HandleInput([&](Raft&, MonotonicTime) { *is_flushed = true; });
  });
  driver_.WaitForCondition(
      [is_flushed, deadline](Raft&, MonotonicTime now) {
        return *is_flushed || now >= deadline ? std::optional(MakeOkStatus()) : std::nullopt;
      },
      std::move(callback));
}

void Pipeline::ReadCommittedEntries(LogIndex first_index, size_t size_limit_bytes,
                                    ResultCallback<std::vector<LogEntry>> callback) {
  read_executor_.Post([this, first_index, size_limit_bytes,
                       callback = GuaranteedCallback(std::move(callback))]() mutable {
    const LogIndex last_index = applier_.GetAppliedIndex();
    if (first_index > last_index) return callback(std::vector<LogEntry>());
    callback(state_.storage.log->ReadEntries(first_index, last_index, size_limit_bytes));
  });
}

void Pipeline::FillStatus(CommitNodeStatus& status) {
  status.applied_index = applier_.GetAppliedIndex();
  driver_.FillStatus(status);
  maintenance_.FillStatus(status);
  status.recovery = state_.prepared_groups->GetRecoveryReport();

  const std::lock_guard lock(storage_mutex_);
  if (!state_.storage.log) return;
  status.first_log_index = state_.storage.log->GetStartPosition().index + 1;
  status.last_log_index = state_.storage.log->GetLastPosition().index;
  for (const SegmentSummary& segment : state_.storage.log->ListSegments()) {
    status.log_size_bytes += segment.size_bytes;
  }
  status.engine_statistics = state_.storage.engine->GetStatistics();
}

}  // namespace tallydb
