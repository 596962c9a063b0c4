#include "commit/pipeline/pipeline.h"

#include <spdlog/spdlog.h>

#include "base/serial_commit_polling.h"
#include "commit/administration.h"
#include "commit/seeding/seed_donors.h"

namespace tallydb {

Pipeline::Pipeline(NodeContext& context, RecoveredState state, FailureHandler report_failure,
                   std::function<void(const std::string&)> request_seed)
    : context_(context),
      report_failure_(std::move(report_failure)),
      state_(std::move(state)),
      stager_(context, *state_.storage.engine, state_.staged_ids, MakeFailureHandler()),
      applier_(context, state_.storage, *state_.prepared_groups, stager_, state_.durable_point,
               state_.committed_point, MakeFailureHandler()),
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
          context, *state_.storage.log, [this](uint64_t write_id) { HandleLogWritten(write_id); },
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
                        .request_seed = std::move(request_seed),
                        .handle_failure = MakeFailureHandler()}),
      maintenance_(context, state_.storage, applier_, log_writer_, driver_, state_.durable_point,
                   MakeFailureHandler()),
      exporter_(context, state_.storage, applier_, maintenance_),
      large_commit_queue_(context, *state_.storage.engine, applier_, stager_, maintenance_,
                          driver_),
      readiness_responder_(stager_, maintenance_),
      scrubber_(context, state_.storage, stager_, log_writer_, maintenance_, MakeFailureHandler()),
      read_executor_(context.environment.executor_factory, "log-read") {}

void Pipeline::Start(uint64_t random_seed) {
  Transport& transport = context_.environment.transport;
  transport.SetMessageHandler(
      [this](PeerMessage message) { HandlePeerMessage(std::move(message)); });
  transport.SetUnreachableHandler([this](const std::string& address) {
    driver_.HandleInput(
        [&](Raft& raft, MonotonicTime now) { raft.HandlePeerUnreachable(address, now); });
  });
  transport.SetRpcHandler(kExportCheckpointMethod, [this](const std::string& request,
                                                          RpcCallback respond) {
    const auto purpose =
        request.starts_with(kSeedRequest) ? CheckpointPurpose::kSeed : CheckpointPurpose::kBackup;
    exporter_.ExportCheckpoint(purpose, /*receiver_damage=*/request,
                               [respond = std::move(respond)](
                                   const Result<CommitNode::ExportedCheckpoint>& result) mutable {
                                 if (!result.IsOk()) return respond(result.GetStatus());
                                 respond(EncodeExportedCheckpoint(*result));
                               });
  });
  transport.SetRpcHandler(kListSeedDonorsMethod, [this](const std::string&, RpcCallback respond) {
    respond(ListSeedDonors());
  });
  if (HasEngine()) {
    transport.SetRpcHandler(kReportWideRowBacklogMethod,
                            [this](const std::string& request, RpcCallback respond) {
                              maintenance_.GetWideRowReports().HandleReport(request);
                              respond(std::string());
                            });
    transport.SetRpcHandler(kReadyLargeCommitMethod,
                            [this](const std::string& request, RpcCallback respond) {
                              readiness_responder_.HandleRequest(request, std::move(respond));
                            });
  }
  transport.SetLoopCallHandler(kProbeLastEntryMethod, [this] {
    if (auto* polling = context_.environment.serial_polling) polling->RecordControlMessage();
    return context_.epoch_prober->MakeResponse();
  });
  driver_.Start(std::move(state_.raft_state), random_seed);
  maintenance_.Start();
  scrubber_.Start();
  if (!HasEngine()) {
    driver_.WaitForCondition(MakeHandoverToEngine(context_.options.election_timeout),
                             [](const Status&) {});
  }
}

void Pipeline::Stop() {
  driver_.HaltReplication();
  context_.environment.transport.SetMessageHandler(nullptr);
  context_.environment.transport.SetUnreachableHandler(nullptr);
  context_.environment.transport.SetRpcHandler(kExportCheckpointMethod, nullptr);
  context_.environment.transport.SetRpcHandler(kListSeedDonorsMethod, nullptr);
  context_.environment.transport.SetRpcHandler(kReadyLargeCommitMethod, nullptr);
  context_.environment.transport.SetRpcHandler(kReportWideRowBacklogMethod, nullptr);
  context_.environment.transport.SetLoopCallHandler(kProbeLastEntryMethod, nullptr);
  driver_.Stop();
  large_commit_queue_.Stop();
  scrubber_.Stop();
  stager_.Stop();
  preparer_.Stop();
  applier_.Stop();
  exporter_.Stop();
  maintenance_.Stop();
  read_executor_.Stop();
  log_writer_.Stop();
  CollectDamage();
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
  failure_ = status;
  driver_.HaltReplication();
  report_failure_(std::move(status));
}

void Pipeline::HandleLogWritten(uint64_t write_id) {
  LogIndex commit_index{};
  driver_.HandleInput([&](Raft& raft, MonotonicTime now) {
    raft.HandleLogWritten(write_id, now);
    commit_index = raft.GetCommitIndex();
  });
  // A decided entry is published next on this thread, and the next group then needs no wakeup.
  const LogPosition position = state_.storage.log->GetLastPosition();
  if (position.index > commit_index) context_.sequencer.HandleLogSync(position);
}

void Pipeline::HandlePeerMessage(PeerMessage message) {
  if (auto* polling = context_.environment.serial_polling; polling && message.entries.empty())
    polling->RecordControlMessage();
  Status status;
  driver_.HandleInput(
      [&](Raft& raft, MonotonicTime now) { status = raft.HandleMessage(std::move(message), now); });
  if (!status.IsOk()) spdlog::warn("ignored a peer message: {}", status.GetMessage());
}

void Pipeline::ReadEntriesForReplica(const LogRead& read, bool is_retry) {
  const Log& log = *state_.storage.log;
  Result<std::vector<LogEntry>> entries =
      log.ReadEntries(read.first_index, read.last_index, read.maximum_size_bytes);
  if (entries.GetStatus().GetCode() == StatusCode::kDataCorrupted ||
      IsReadError(entries.GetStatus())) {
    // Reading one entry at a time finds the index of the damage.
    entries = log.ReadEntries(read.first_index, read.first_index, 1);
  }
  const StatusCode code = entries.GetStatus().GetCode();
  const bool is_damaged =
      code == StatusCode::kDataCorrupted ||
      (IsReadError(entries.GetStatus()) && maintenance_.ConfirmUnreadableEntry(read.first_index));
  if (is_damaged && maintenance_.DiscardDamagedEntry(read.first_index)) {
    context_.damage.ReportDamagedFile(entries.GetStatus(), "a damaged log segment will be purged");
  } else if (!entries.IsOk() && code != StatusCode::kObjectNotInPrerequisiteState) {
    // No peer repairs the log of an only voter, so its recovery must not read this segment.
    if (IsReadError(entries.GetStatus()) && state_.storage.has_engine &&
        applier_.GetMembershipAt(applier_.GetAppliedIndex()).membership.ListVoterIds().size() ==
            1) {
      return maintenance_.ReportFailureAfterRotation(entries.GetStatus());
    }
    // A recovery that fails in the open segment needs another voter's log. Without one, the node
    // keeps running, and Raft seeds the replica after repeated failed reads.
    const bool can_seed_replica = IsReadError(entries.GetStatus()) && state_.storage.has_engine &&
                                  read.first_index >= log.ListSegments().back().first_index &&
                                  read.first_index <= applier_.GetAppliedIndex();
    if (!can_seed_replica) return HandleFailure(entries.GetStatus());
    if (!IsOnlyActiveHolderOfLog()) {
      if (is_retry) return HandleFailure(entries.GetStatus());
      // A voter that has just failed counts as active for one election timeout.
      return read_executor_.PostAfter(context_.options.election_timeout, [this, read] {
        ReadEntriesForReplica(read, /*is_retry=*/true);
      });
    }
    spdlog::warn("cannot read log entry {} for a replica: {}", read.first_index,
                 entries.GetStatus().GetMessage());
  }
  driver_.HandleInput([&](Raft& raft, MonotonicTime now) {
    raft.HandleLogRead(read, entries.IsOk() ? *std::move(entries) : std::vector<LogEntry>(), now);
  });
}

bool Pipeline::IsOnlyActiveHolderOfLog() {
  const LogIndex applied_index = applier_.GetAppliedIndex();
  bool is_only_holder = false;
  driver_.HandleInput([&](Raft& raft, MonotonicTime) {
    is_only_holder =
        raft.GetRole() == RaftRole::kPrimary &&
        std::ranges::none_of(raft.GetReplicaStatuses(), [&](const ReplicaStatus& replica) {
          return replica.member.IsVoter() && replica.is_active &&
                 replica.durable_index >= applied_index;
        });
  });
  return is_only_holder;
}

void Pipeline::WaitForStaging(LogPosition seal_position, StatusCallback callback) {
  driver_.WaitForCondition(
      [this, seal_position, start_time = context_.GetTime(), deadline = kNoDeadline](
          Raft& raft, MonotonicTime now) mutable -> std::optional<Status> {
        if (raft.GetRole() != RaftRole::kPrimary || raft.GetEpoch() != seal_position.epoch) {
          return MakeNotPrimaryError(seal_position.epoch);
        }
        if (stager_.GetStagedIndex() < seal_position.index) return std::nullopt;
        // Beside log-only voters, the writers do not wait for an engine that hangs at the commit.
        // Such an engine can still apply small commits.
        if (raft.GetMembership().HasLogOnlyVoter())
          deadline = std::min(deadline, now + (now - start_time) + context_.options.disk_timeout);
        if (raft.GetMajorityApplyProgress().staged_index < seal_position.index && now < deadline)
          return std::nullopt;
        return MakeOkStatus();
      },
      std::move(callback));
}

Result<std::string> Pipeline::ListSeedDonors() {
  // Until the receiver follows the log, the grace period retains what a new checkpoint lacks.
  maintenance_.RetainLog();
  Result<std::string> donors = MakeUnavailableError();
  driver_.HandleInput([&](Raft& raft, MonotonicTime) {
    donors =
        EncodeSeedDonors(raft, context_.options.peer_address, GetLog().GetStartPosition().index);
  });
  return donors;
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
