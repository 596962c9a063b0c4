#include "commit/pipeline_supervisor.h"

#include <spdlog/spdlog.h>

namespace tallydb {
namespace {

// After this many election timeouts without a donor, a damaged or retained engine is better than
// none.
constexpr int kDonorSearchTimeoutFactor = 10;

// The request is empty, and the response an encoded DurablePoint.
constexpr std::string_view kGetLogStartMethod = "get_log_start";

Status KeepStorage(Pipeline& /*pipeline*/) { return MakeOkStatus(); }

// Returns the zero time if `log` is empty.
WallTime FindNewestEntryTime(const Log& log) {
  WallTime time{};
  for (const SegmentSummary& segment : log.ListSegments())
    time = std::max(time, segment.last_entry_time);
  return time;
}

bool HasIntactEngine(const NodeContext& context, const Pipeline& pipeline) {
  return pipeline.HasEngine() && !context.damage.HasEngineDamage();
}

// The logs of log-only voters can continue such an engine if the donor of its seed is lost.
bool ShouldRetainEngine(const NodeContext& context, const Pipeline& pipeline,
                        const Membership& membership) {
  return membership.HasLogOnlyVoter() && HasIntactEngine(context, pipeline) &&
         pipeline.GetLog().GetLastPosition().index != LogIndex{};
}

// Fails unless `pipeline` needs a checkpoint at `position`, and its log can follow it.
Status CheckCheckpointIsUseful(const NodeContext& context, const Pipeline& pipeline,
                               LogPosition position) {
  const bool is_useful = HasIntactEngine(context, pipeline)
                             ? !pipeline.HoldsPosition(position)
                             : position.index >= pipeline.GetLog().GetStartPosition().index;
  if (is_useful) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the node has passed the checkpoint at entry {}", position.index);
}

// Recovery takes the log as committed as far as the engine holds entries. So a log that stays must
// have no entry up to `highest_written_index` that a later primary has replaced.
Status CheckLogAgreesWithCheckpoint(const Pipeline& pipeline,
                                    const CommitNode::ExportedCheckpoint& checkpoint,
                                    LogIndex highest_written_index) {
  const Log& log = pipeline.GetLog();
  const LogIndex index = std::min(highest_written_index, log.GetLastPosition().index);
  const LogIndex commit_index = std::max(checkpoint.point.position.index,
                                         pipeline.GetApplier().GetCommittedPoint().position.index);
  if (index <= commit_index || log.FindEpoch(index) >= checkpoint.epoch) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the seed holds entry {}, but the log is known to be committed only up to {}",
                   highest_written_index, commit_index);
}

// A node whose seed is ahead of its log does not vote until it has caught up. Its replaced log
// lacked the committed `seed_position`, and so every later commit. This bound lets one voter be its
// donor.
Status StorePositionBound(const DataDirectory& directory, LogPosition seed_position) {
  ASSIGN_OR_RETURN(RaftPersistentState state, directory.ReadRaftState());
  if (state.has_lost_entries) return MakeOkStatus();
  state.has_lost_entries = true;
  state.loss = {.position_bound = seed_position};
  return directory.WriteRaftState(state);
}

}  // namespace

PipelineSupervisor::PipelineSupervisor(NodeContext& context)
    : context_(context),
      random_(context.environment.random_seed),
      donor_search_start_time_(context.GetTime()),
      committed_point_time_(context.GetTime()),
      executor_(
          std::make_shared<StoppableExecutor>(context.environment.executor_factory, "recovery")),
      seeder_(context, executor_, *this) {}

PipelineSupervisor::~PipelineSupervisor() {
  context_.environment.transport.SetRpcHandler(kGetLogStartMethod, nullptr);
  executor_->Stop();
  if (const std::shared_ptr<Pipeline> pipeline = StopPipeline()) pipeline->CloseStorage();
}

Status PipelineSupervisor::Start() {
  ASSIGN_OR_RETURN(context_.node_id, context_.directory.ReadNodeId());
  ASSIGN_OR_RETURN(const bool is_log_only, context_.directory.IsLogOnly());
  if (is_log_only != context_.options.is_log_only) {
    return MakeError(
        StatusCode::kConfigFileError,
        "the node in \"{}\" was created with is_log_only={}; replace it to change that",
        context_.directory.GetPath(), is_log_only);
  }
  context_.environment.transport.SetRpcHandler(
      kGetLogStartMethod, [this](const std::string&, RpcCallback respond) {
        executor_->Post(
            [this, respond = std::move(respond)]() mutable { respond(AnswerLogStartRequest()); });
      });
  commit_record_ = std::make_unique<CommitRecord>(
      context_.environment.file_system, context_.environment.clock,
      context_.options.commit_record_path, context_.directory.GetPath(), context_.node_id);
  if (Status status = OpenPipeline(); !status.IsOk()) {
    if (!needed_permission_) return status;
    ScheduleReopen(status);
  }
  executor_->Post([this] {
    seeder_.ScheduleRemoval();
    CheckPeriodically();
  });
  return MakeOkStatus();
}

Status PipelineSupervisor::Shutdown() {
  executor_->Stop();
  const std::shared_ptr<Pipeline> pipeline = StopPipeline();
  seeder_.CancelAttempt();
  if (!pipeline) return MakeOkStatus();
  if (was_only_voter_) {
    RenewOrigin();
    RecordCommitIndex(pipeline->GetApplier().GetCommittedPoint().position.index,
                      pipeline->GetLog());
    commit_record_->Flush();
  }
  Status status = pipeline->SyncForShutdown();
  pipeline->CloseStorage();
  return status;
}

std::shared_ptr<Pipeline> PipelineSupervisor::GetPipeline() const {
  const std::lock_guard lock(mutex_);
  return pipeline_;
}

void PipelineSupervisor::FillStatus(CommitNodeStatus& status) const {
  status.is_log_only = context_.options.is_log_only;
  status.is_rebuilding = context_.is_rebuilding && !context_.options.is_log_only;
  status.seed_progress = seeder_.GetProgress();
  status.damage = context_.damage.GetStatus();
  status.statistics.reopen_count = reopen_count_;
  status.statistics.seed_count = seed_count_;
  const std::lock_guard lock(mutex_);
  status.last_error = last_error_;
}

Status PipelineSupervisor::OpenPipeline(const std::optional<LogLoss>& permitted_loss) {
  const std::lock_guard opening_lock(opening_mutex_);
  needed_permission_.reset();
  const auto can_discard = [&](const LogLoss& loss, const DurablePoint& point) {
    if (permitted_loss == loss) return true;
    // A node that was the only voter at `point` asks too, because the group can have grown.
    const Membership& membership = point.membership.membership;
    if (ListPeerAddresses(context_, membership).empty() &&
        ListPeerAddresses(context_, Membership()).empty())
      return membership.members.empty();
    needed_permission_ = {loss, point};
    return false;
  };
  RETURN_IF_ERROR(InspectOrigin());
  ASSIGN_OR_RETURN(RecoveredState state,
                   RecoverNode(context_, accepts_damaged_engine_, can_discard));
  if (!state.storage.has_engine) context_.is_rebuilding = true;
  InspectCommitRecord(state);
  state.raft_state.is_directory_copy = is_directory_copy_;
  state.raft_state.confirmation = context_.confirmation;
  // UpdateConfirmation repeats this after an error, and reports it.
  if (!context_.confirmation) {
    const Result<bool> has_confirmation = ConsumeConfirmation();
    if (has_confirmation.IsOk() && *has_confirmation) state.raft_state.confirmation.emplace();
  }
  open_time_ = context_.GetTime();

  // Runs `handler` on the executor, unless the pipeline has been stopped by then.
  const auto post_event = [this, number = ++pipeline_number_](auto handler) {
    executor_->Post([this, number, handler = std::move(handler)] {
      const std::shared_ptr<Pipeline> pipeline = GetPipeline();
      if (pipeline && number == pipeline_number_) handler(*pipeline);
    });
  };
  const auto pipeline = std::make_shared<Pipeline>(
      context_, std::move(state),
      [this, post_event](const Status& status) {
        post_event([this, status](Pipeline&) { HandlePipelineFailure(status); });
      },
      [this, post_event](const std::string& address) {
        post_event([this, address](Pipeline& current) { RequestSeed(current, address); });
      });
  {
    const std::lock_guard lock(mutex_);
    pipeline_ = pipeline;
    last_error_.clear();
  }
  pipeline->Start(random_());
  executor_->Post([this] { RemoveDiscardedEngine(); });
  return MakeOkStatus();
}

std::shared_ptr<Pipeline> PipelineSupervisor::StopPipeline() {
  const std::lock_guard opening_lock(opening_mutex_);
  retained_log_extender_.Cancel();
  std::unique_lock lock(mutex_);
  std::shared_ptr<Pipeline> pipeline = std::move(pipeline_);
  lock.unlock();
  if (pipeline) pipeline->Stop();
  return pipeline;
}

Status PipelineSupervisor::RestartPipeline(absl::FunctionRef<Status(Pipeline&)> change_storage) {
  const std::shared_ptr<Pipeline> pipeline = StopPipeline();
  if (!pipeline) return MakeUnavailableError();
  // After a failed write, the log in memory can differ from the log on the disk.
  Status status = pipeline->GetFailure();
  if (status.IsOk()) status = change_storage(*pipeline);
  pipeline->CloseStorage();
  const bool is_refused = status.GetCode() == StatusCode::kObjectNotInPrerequisiteState;
  const Status open_status = status.IsOk() || is_refused ? OpenPipeline() : status;
  if (open_status.IsOk()) return status;
  ScheduleReopen(open_status);
  return MakeUnavailableError();
}

void PipelineSupervisor::HandlePipelineFailure(const Status& status) {
  ScheduleReopen(status);
  StopPipeline()->CloseStorage();
  // Recovery must find an entry that the applier cannot read. After an error it fails again.
  if (IsDamage(status) || IsReadError(status)) {
    std::ignore = context_.directory.RemoveAdvisoryFile(AdvisoryFile::kCommittedPoint);
  }
}

void PipelineSupervisor::ScheduleReopen(const Status& cause) {
  std::unique_lock lock(mutex_);
  if (std::exchange(last_error_, cause.ToString()) != last_error_) {
    spdlog::error("the node stops serving and will recover from disk: {}", last_error_);
  }
  lock.unlock();
  executor_->PostAfter(context_.options.reopen_delay, [this] { ReopenPipeline(); });
}

void PipelineSupervisor::ReopenPipeline() {
  const auto reopen = [this](const std::optional<LogLoss>& permitted_loss) {
    ++reopen_count_;
    const Status status = OpenPipeline(permitted_loss);
    if (!status.IsOk()) ScheduleReopen(status);
  };
  if (!needed_permission_) return reopen(std::nullopt);
  log_discard_coordinator_.RequestPermission(
      needed_permission_->loss, needed_permission_->durable_point,
      [reopen, loss = needed_permission_->loss](const Status& permission) {
        reopen(permission.IsOk() ? std::optional(loss) : std::nullopt);
      });
}

void PipelineSupervisor::CheckPeriodically() {
  if (const std::shared_ptr<Pipeline> pipeline = GetPipeline()) {
    if (const Status status = UpdateConfirmation(*pipeline); !status.IsOk())
      spdlog::warn("cannot update the confirmation of this node: {}", status.GetMessage());
    RenewOriginOfOnlyVoter(*pipeline);
    const Status status = RepairEngine(*pipeline);
    if (!status.IsOk()) spdlog::warn("a step of the rebuild has failed: {}", status.GetMessage());
  }
  executor_->PostAfter(context_.options.maintenance_interval, [this] { CheckPeriodically(); });
}

Status PipelineSupervisor::InspectOrigin() {
  ASSIGN_OR_RETURN(is_directory_copy_, IsDirectoryCopy(context_, disk_confirmation_));
  if (commit_record_->GetPoint() && !is_directory_copy_) {
    // The record is written after the origin, so InspectCommitRecord needs to see its absence.
    ASSIGN_OR_RETURN(const bool has_origin_file, disk_confirmation_.HasOrigin());
    lacks_recorded_origin_ = !has_origin_file;
  }
  if (!lacks_recorded_origin_) RenewOrigin();
  return MakeOkStatus();
}

void PipelineSupervisor::InspectCommitRecord(const RecoveredState& state) {
  const RaftInitialState& raft_state = state.raft_state;
  const bool is_only_voter =
      !raft_state.memberships.empty() &&
      raft_state.memberships.back().membership.ListVoterIds() == std::vector{context_.node_id};
  was_only_voter_ |= is_only_voter;
  const std::optional<HistoryPoint> point = commit_record_->GetPoint();
  if (!point) {
    if (is_only_voter) RecordCommitIndex(raft_state.commit_index, *state.storage.log);
    return commit_record_->Flush();
  }
  if (!std::exchange(lacks_recorded_origin_, false) &&
      !(is_only_voter && commit_record_->IsAheadOfDirectory(raft_state.last_index)))
    return;
  if (FindNewestEntryTime(*state.storage.log) <= point->time) {
    spdlog::warn(
        "the log ends at entry {}, but {} shows that this node has since committed entry {}",
        raft_state.last_index, context_.options.commit_record_path, point->index);
    is_directory_copy_ = true;
  } else if (!is_directory_copy_) {
    // The directory has served since the record, as under a release that keeps none.
    commit_record_->StartGeneration();
    RenewOrigin();
  }
}

void PipelineSupervisor::RecordCommitIndex(LogIndex commit_index, const Log& log) {
  if (!is_directory_copy_ && has_origin_)
    commit_record_->Update(commit_index, FindNewestEntryTime(log));
}

Result<bool> PipelineSupervisor::ConsumeConfirmation() {
  ASSIGN_OR_RETURN(const bool has_confirmation, disk_confirmation_.ConsumeConfirmation());
  if (has_confirmation) commit_record_->StartGeneration();
  return has_confirmation;
}

void PipelineSupervisor::RenewOrigin() {
  if (is_directory_copy_) return;
  const Status status = disk_confirmation_.MarkAsOriginal();
  has_origin_ |= status.IsOk();
  if (status.IsOk()) return;
  // A node must run on a full disk, and the previous file stays valid.
  spdlog::warn("cannot renew the origin of the data directory: {}", status.GetMessage());
  origin_position_ = {};
}

// A copy of a running node holds the current file, which is valid again after a restore in place.
void PipelineSupervisor::RenewOriginOfOnlyVoter(Pipeline& pipeline) {
  bool needs_renewal = false;
  std::optional<LogIndex> commit_index;
  pipeline.GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
    const bool is_only_voter = raft.GetMembership().GetVoterCount() == 1;
    needs_renewal =
        (is_only_voter || was_only_voter_) && raft.GetLastPosition() != origin_position_;
    if (is_only_voter || was_only_voter_) commit_index = raft.GetCommitIndex();
    was_only_voter_ = is_only_voter;
    origin_position_ = raft.GetLastPosition();
  });
  if (needs_renewal) RenewOrigin();
  if (commit_index) RecordCommitIndex(*commit_index, pipeline.GetLog());
}

Status PipelineSupervisor::UpdateConfirmation(Pipeline& pipeline) {
  ASSIGN_OR_RETURN(const bool has_confirmation, ConsumeConfirmation());
  if (!has_confirmation && !is_directory_copy_) return MakeOkStatus();
  bool is_confirmed = false;
  pipeline.GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
    if (has_confirmation) raft.ConfirmDisk();
    is_confirmed = raft.IsConfirmed();
  });
  if (!is_confirmed) return MakeOkStatus();
  RETURN_IF_ERROR(disk_confirmation_.MarkAsOriginal());
  has_origin_ = true;
  is_directory_copy_ = false;
  return MakeOkStatus();
}

Status PipelineSupervisor::RepairEngine(Pipeline& pipeline) {
  if (context_.options.is_log_only) return MakeOkStatus();
  pipeline.CollectDamage();
  const bool is_damaged = context_.damage.HasEngineDamage();
  const std::optional<SeedProgress> progress = seeder_.GetProgress();
  const std::optional<uint64_t> missing_size_bytes =
      progress ? progress->download.total_size_bytes - progress->download.copied_size_bytes
               : seeder_.GetOversizedSeedBytes();
  const MonotonicTime now = context_.GetTime();
  if (pipeline.HasEngine() || missing_size_bytes) donor_search_start_time_ = now;
  if (!is_damaged) is_damage_stored_ = accepts_damaged_engine_ = false;
  if (pipeline.HasEngine() && !is_damaged) {
    is_discard_refused_ = false;
    return MakeOkStatus();
  }

  // The disk that holds a damaged engine can fail every request, which must not keep it in service.
  Status store_status = StoreRepairState(pipeline);
  if (pipeline.HasEngine()) {
    const Result<DurablePoint> stored_point = context_.directory.ReadDurablePoint();
    const DurablePoint point =
        stored_point.IsOk() ? *stored_point : pipeline.GetApplier().GetCommittedPoint();
    if (ListPeerAddresses(context_, point.membership.membership).empty()) return store_status;
    if (!accepts_damaged_engine_) return RestartPipeline(KeepStorage);
  }
  RETURN_IF_ERROR(store_status);
  if (missing_size_bytes) {
    // An eighth more is for the log that arrives meanwhile.
    required_seed_space_bytes_ =
        *missing_size_bytes / 8 * 9 + context_.options.minimum_free_space_bytes;
  }
  if (missing_size_bytes || is_discard_refused_) RETURN_IF_ERROR(FreeSpaceForSeed(pipeline));
  if (!is_discard_refused_) RequestSeed(pipeline, /*source_address=*/"");
  if (pipeline.HasEngine() || now - donor_search_start_time_ <
                                  kDonorSearchTimeoutFactor * context_.options.election_timeout) {
    return MakeOkStatus();
  }
  if (!is_damaged) return ExtendRetainedLog(pipeline);
  spdlog::warn("no peer offers a seed; the node uses the intact part of its engine meanwhile");
  accepts_damaged_engine_ = true;
  donor_search_start_time_ = now;  // A read error can be transient, so a failed open is repeated.
  return RestartPipeline(KeepStorage);
}

// The donor of the seed can have had the last other engine.
Status PipelineSupervisor::ExtendRetainedLog(Pipeline& pipeline) {
  donor_search_start_time_ = context_.GetTime();
  ASSIGN_OR_RETURN(const bool has_retained_copy, context_.directory.HasRetainedCopy());
  if (!has_retained_copy || retained_log_extender_.IsRunning()) return MakeOkStatus();
  Membership membership;
  NodeId primary_id{};
  if (!pipeline.GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
        membership = raft.GetMembership();
        primary_id = raft.GetPrimaryId();
      }))
    return MakeOkStatus();
  // A node that waits for space has not asked for a donor.
  const Member* primary = membership.FindMember(primary_id);
  if (membership.group_format < GroupFormat::kVersion5 ||
      (is_discard_refused_ && primary != nullptr && !primary->is_log_only &&
       primary_id != context_.node_id))
    return MakeOkStatus();
  // The log-only voters are asked first, because the others have offered no seed.
  std::ranges::stable_sort(membership.members, {}, &Member::is_log_only);
  spdlog::warn("no peer offers a seed; fetching the entries that continue the retained engine");
  retained_log_extender_.Start(
      ListOtherVoterAddresses(context_, std::move(membership)),
      [this](const Result<LogIndex>& verified_index) {
        // The next attempt, or the restored engine, needs the space of the interrupted seed.
        if (verified_index.IsOk() || verified_index.GetStatus().GetCode() == StatusCode::kDiskFull)
          seeder_.DiscardPartialSeed();
        const Status status = verified_index.IsOk() ? RestoreRetainedEngine(*verified_index)
                                                    : verified_index.GetStatus();
        if (!status.IsOk())
          spdlog::warn("cannot return to the retained engine: {}", status.GetMessage());
      });
  return MakeOkStatus();
}

Status PipelineSupervisor::RestoreRetainedEngine(LogIndex verified_index) {
  seeder_.CancelAttempt();
  seeder_.ScheduleRemoval();
  return RestartPipeline([&](Pipeline& stopped) {
    RETURN_IF_ERROR(retained_log_extender_.CopyRemainingEntries(stopped.GetLog(), verified_index));
    RETURN_IF_ERROR(StoreCommittedPoint(stopped));
    stopped.CloseStorage();
    RETURN_IF_ERROR(context_.directory.RestoreRetainedCopy());
    spdlog::info("returned to the retained engine");
    return MakeOkStatus();
  });
}

Status PipelineSupervisor::StoreRepairState(Pipeline& pipeline) {
  const DataDirectory& directory = context_.directory;
  if (const std::string damage = context_.damage.GetStatus().engine_damage;
      !damage.empty() && !std::exchange(is_damage_stored_, true)) {
    RETURN_IF_ERROR(directory.WriteAdvisoryFile(AdvisoryFile::kEngineDamage, damage));
  }
  if (pipeline.HasEngine() ||
      context_.GetTime() - committed_point_time_ < context_.options.engine_sync_interval) {
    return MakeOkStatus();
  }
  return StoreCommittedPoint(pipeline);
}

Status PipelineSupervisor::StoreCommittedPoint(const Pipeline& pipeline) {
  committed_point_time_ = context_.GetTime();
  return context_.directory.WriteAdvisoryFile(
      AdvisoryFile::kCommittedPoint, EncodeDurablePoint(pipeline.GetApplier().GetCommittedPoint()));
}

Status PipelineSupervisor::FreeSpaceForSeed(Pipeline& pipeline) {
  ASSIGN_OR_RETURN(const bool has_former_engine, context_.directory.HasAnyEngine());
  ASSIGN_OR_RETURN(const bool has_retained_copy, context_.directory.HasRetainedCopy());
  ASSIGN_OR_RETURN(const DiskSpace space,
                   context_.environment.file_system.GetDiskSpace(context_.directory.GetPath()));
  if (!has_former_engine || space.available_bytes >= required_seed_space_bytes_) {
    is_discard_refused_ = false;
    return MakeOkStatus();
  }
  Membership membership;
  if (!pipeline.GetDriver().HandleInput(
          [&](Raft& raft, MonotonicTime) { membership = raft.GetMembership(); })) {
    return MakeOkStatus();
  }
  const auto callback = [this](const Status& permission) { HandleDiscardPermission(permission); };
  if (!has_retained_copy) {
    engine_discard_coordinator_.RequestPermission(
        ListOtherVoterAddresses(context_, std::move(membership)), callback);
    return MakeOkStatus();
  }
  FileSystem& file_system = context_.environment.file_system;
  const std::optional<LogEndMarker> marker = Log::ReadEndMarker(
      file_system,
      DataDirectory(file_system, context_.directory.GetRetainedCopyPath()).GetLogPath());
  engine_discard_coordinator_.RequestOutdatedEnginePermission(
      std::move(membership),
      (marker ? marker->last_position : pipeline.GetLog().GetStartPosition()).index, callback);
  return MakeOkStatus();
}

void PipelineSupervisor::HandleDiscardPermission(const Status& permission) {
  const bool was_refused = std::exchange(is_discard_refused_, !permission.IsOk());
  const std::shared_ptr<Pipeline> pipeline = GetPipeline();
  if (!pipeline || pipeline->HasEngine() ||
      (!seeder_.GetProgress() && !seeder_.GetOversizedSeedBytes()))
    return;
  if (is_discard_refused_) {
    if (!was_refused) {
      spdlog::warn("the seed needs the space of the former engine, which must stay for now: {}",
                   permission.GetMessage());
    }
    return seeder_.CancelAttempt();
  }
  spdlog::info("removing the former engine: the seed needs {} MiB",
               required_seed_space_bytes_ >> 20);
  retained_log_extender_.Cancel();
  Status status = context_.directory.DiscardEngine();
  if (status.IsOk()) status = context_.directory.DiscardRetainedCopy();
  if (!status.IsOk()) return HandlePipelineFailure(status);
  pipeline->GetDriver().HandleInput(
      [](Raft& raft, MonotonicTime) { raft.HandleRetainedEngineDiscarded(); });
  RemoveDiscardedEngine();
}

// Removing terabytes takes minutes, so other tasks run between the steps.
void PipelineSupervisor::RemoveDiscardedEngine() {
  constexpr size_t kFilesPerStep = 16;
  FileSystem& file_system = context_.environment.file_system;
  // A discarded retained copy has its engine and its log in subdirectories.
  const DataDirectory discarded(file_system, context_.directory.GetDiscardedEnginePath());
  const Status status = [&]() -> Status {
    for (const std::string& directory :
         {discarded.GetEnginePath(), discarded.GetLogPath(), discarded.GetPath()}) {
      ASSIGN_OR_RETURN(const bool has_directory, file_system.HasPath(directory));
      if (!has_directory) continue;
      ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(directory));
      if (names.size() <= kFilesPerStep) {
        RETURN_IF_ERROR(file_system.Remove(directory));
        continue;
      }
      for (const std::string& name : std::span(names).first(kFilesPerStep)) {
        RETURN_IF_ERROR(file_system.Remove(JoinPath(directory, name)));
      }
      executor_->PostAfter(std::chrono::milliseconds(1), [this] { RemoveDiscardedEngine(); });
      break;
    }
    return MakeOkStatus();
  }();
  if (status.IsOk() || status.GetCode() == StatusCode::kUndefinedFile) return;
  spdlog::warn("cannot remove the discarded engine: {}", status.GetMessage());
  executor_->PostAfter(10 * context_.options.reopen_delay, [this] { RemoveDiscardedEngine(); });
}

void PipelineSupervisor::RequestSeed(Pipeline& pipeline, const std::string& source_address) {
  if (context_.options.is_log_only) return RequestLogStart(pipeline, source_address);
  SeedRequest request{.source_address = source_address,
                      .is_behind_purge_point = !source_address.empty()};
  Membership membership;
  const bool is_running = pipeline.GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
    membership = raft.GetMembership();
    request.peer_addresses = ListPeerAddresses(context_, membership);
    const Member* primary = membership.FindMember(raft.GetPrimaryId());
    if (source_address.empty() && primary != nullptr && primary->id != context_.node_id) {
      request.source_address = primary->peer_address;
    }
  });
  // Only the primary can name the best donor, and a new pipeline has yet to hear from it.
  const bool expects_primary =
      request.source_address.empty() &&
      context_.GetTime() - open_time_ < 2 * context_.options.election_timeout;
  if (!is_running || expects_primary) return;
  if (!request.is_behind_purge_point || !ShouldRetainEngine(context_, pipeline, membership) ||
      context_.disk_space_fitness == NodeFitness::kFit) {
    discards_outdated_engine_ = false;
    return seeder_.RequestSeed(std::move(request));
  }
  // Beside a retained copy, the volume can lack the space even for the new log.
  auto start_seed = [this, number = pipeline_number_.load(),
                     request = std::move(request)](const Status& permission) {
    if (number != pipeline_number_) return;
    discards_outdated_engine_ = permission.IsOk();
    if (!std::exchange(is_seed_refused_, !permission.IsOk()) && is_seed_refused_) {
      spdlog::warn("the seed needs the space of the engine, which must stay for now: {}",
                   permission.GetMessage());
    }
    permission.IsOk() ? seeder_.RequestSeed(request) : seeder_.CancelAttempt();
  };
  engine_discard_coordinator_.RequestOutdatedEnginePermission(
      std::move(membership), pipeline.GetLog().GetLastPosition().index, std::move(start_seed));
}

void PipelineSupervisor::RequestLogStart(Pipeline& pipeline, const std::string& source_address) {
  if (std::exchange(is_log_start_requested_, true)) return;
  // Only a node with an engine answers. A primary without one hands over, but a donor stays.
  std::vector<std::string> addresses = {source_address};
  pipeline.GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
    if (raft.GetPrimaryId() != NodeId{}) return;
    for (const Member& member : raft.GetMembership().members) {
      if (!member.is_log_only) addresses.emplace_back(raft.GetPeerAddress(member.id));
    }
  });
  // The transport can call back after this object is destroyed.
  context_.environment.transport.Call(
      addresses[log_start_request_count_++ % addresses.size()], kGetLogStartMethod, "",
      2 * context_.options.election_timeout,
      [this, executor = executor_](const Result<std::string>& response) {
        executor->Post([this, response] {
          is_log_start_requested_ = false;
          const Status status = RestartLog(response);
          if (!std::exchange(has_log_start_failed_, !status.IsOk()) && !status.IsOk())
            spdlog::warn("cannot start a new log yet: {}", status.GetMessage());
        });
      });
}

Result<std::string> PipelineSupervisor::AnswerLogStartRequest() const {
  const std::shared_ptr<Pipeline> pipeline = GetPipeline();
  if (!pipeline || !pipeline->HasEngine()) return MakeUnavailableError();
  ASSIGN_OR_RETURN(const DurablePoint point, context_.directory.ReadDurablePoint());
  return EncodeDurablePoint(point);
}

Status PipelineSupervisor::RestartLog(const Result<std::string>& response) {
  RETURN_IF_ERROR(response.GetStatus());
  ASSIGN_OR_RETURN(const DurablePoint point, DecodeDurablePoint(*response));
  return RestartPipeline([&](Pipeline& stopped) {
    // If another primary has sent the entries meanwhile, the log can hold later acknowledged ones.
    if (stopped.HoldsPosition(point.position)) return MakeOkStatus();
    spdlog::info("the log is behind the purge point; a new one starts after entry {}",
                 point.position.index);
    stopped.CloseStorage();
    return context_.directory.StartEmptyLogAt(point);
  });
}

Status PipelineSupervisor::PrepareForSeed(const ExportedCheckpoint& checkpoint,
                                          bool is_behind_purge_point) {
  const std::shared_ptr<Pipeline> pipeline = GetPipeline();
  if (!pipeline) return MakeUnavailableError();
  const DurablePoint& point = checkpoint.point;
  RETURN_IF_ERROR(CheckCheckpointIsUseful(context_, *pipeline, point.position));
  accepts_damaged_engine_ = false;
  donor_search_start_time_ = context_.GetTime();
  retained_log_extender_.Cancel();
  if (!pipeline->HasEngine() && !is_behind_purge_point) return MakeOkStatus();
  return RestartPipeline([&](Pipeline& stopped) {
    // If another primary has sent the entries meanwhile, the log can hold later acknowledged ones.
    if (!is_behind_purge_point || stopped.HoldsPosition(point.position)) return MakeOkStatus();
    const bool retains_engine =
        ShouldRetainEngine(context_, stopped, point.membership.membership) &&
        !discards_outdated_engine_;
    stopped.CloseStorage();
    if (retains_engine) RETURN_IF_ERROR(context_.directory.RetainEngine());
    return context_.directory.RestartLogAt(point);
  });
}

bool PipelineSupervisor::IsMissingEntries(LogPosition position, LogIndex last_index) const {
  const std::shared_ptr<Pipeline> pipeline = GetPipeline();
  return pipeline && last_index > position.index &&
         (!pipeline->HoldsPosition(position) ||
          pipeline->GetLog().GetLastPosition().index < last_index);
}

Status PipelineSupervisor::InstallSeed(const ExportedCheckpoint& checkpoint,
                                       LogIndex highest_written_index) {
  return RestartPipeline([&](Pipeline& stopped) {
    const DurablePoint& point = checkpoint.point;
    RETURN_IF_ERROR(CheckCheckpointIsUseful(context_, stopped, point.position));
    const bool keeps_log = stopped.HoldsPosition(point.position);
    if (keeps_log) {
      RETURN_IF_ERROR(CheckLogAgreesWithCheckpoint(stopped, checkpoint, highest_written_index));
      RETURN_IF_ERROR(StoreCommittedPoint(stopped));
    }
    stopped.CloseStorage();
    RETURN_IF_ERROR(AdoptEpoch(checkpoint.epoch));
    if (!keeps_log && highest_written_index > point.position.index)
      RETURN_IF_ERROR(StorePositionBound(context_.directory, point.position));
    // If the old engine survives an error below, so does the stored report of its damage.
    context_.damage.ClearEngineDamage();
    is_damage_stored_ = false;
    context_.is_rebuilding = true;
    RETURN_IF_ERROR(context_.directory.InstallSeed(point, keeps_log));
    ++seed_count_;
    spdlog::info("installed a seed at log index {}", point.position.index);
    return MakeOkStatus();
  });
}

// Recovery takes the log as committed as far as the engine holds entries. So the node must never
// again accept entries from a primary that is older than the checkpoint.
Status PipelineSupervisor::AdoptEpoch(Epoch epoch) {
  ASSIGN_OR_RETURN(RaftPersistentState state, context_.directory.ReadRaftState());
  if (state.epoch >= epoch) return MakeOkStatus();
  state.epoch = epoch;
  state.voted_for = NodeId{};
  state.voted_for_boot_nonce = 0;
  return context_.directory.WriteRaftState(state);
}

}  // namespace tallydb
