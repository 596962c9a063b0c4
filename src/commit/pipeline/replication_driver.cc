#include "commit/pipeline/replication_driver.h"

#include <spdlog/spdlog.h>

#include "base/disk_read_limiter.h"
#include "commit/administration.h"
#include "replication/membership/quorum.h"

namespace tallydb {
namespace {

// Requests have timeouts, so their conditions are evaluated at least this often.
constexpr Duration kRequestPollInterval = std::chrono::milliseconds(20);
// Multiples of CommitOptions::disk_timeout.
constexpr int kStallPenaltyFactor = 5;
constexpr int kOverloadTimeoutFactor = 6;
// A multiple of CommitOptions::maximum_apply_lag, which the throttle keeps a majority within.
constexpr int kBacklogFactor = 3;
// Multiples of CommitOptions::election_timeout.
constexpr int kDiskProbeIntervalFactor = 3;
// An idle replica has reported a hung disk within this time.
constexpr int kDiskProbeReportFactor = kDiskProbeIntervalFactor + 3;
}  // namespace

ReplicationDriver::ReplicationDriver(NodeContext& context, Dependencies dependencies)
    : context_(context),
      dependencies_(std::move(dependencies)),
      timer_executor_(context.environment.executor_factory, "raft-timer") {}

void ReplicationDriver::Start(RaftInitialState initial_state, uint64_t random_seed) {
  const CommitOptions& options = context_.options;
  RaftOptions raft_options{.self = {.id = context_.node_id,
                                    .peer_address = options.peer_address,
                                    .sql_address = options.sql_address,
                                    .role = options.member_role,
                                    .zone = options.zone,
                                    .is_log_only = options.is_log_only},
                           .join_addresses = options.join_addresses,
                           .founding_check = options.founding_check,
                           .random_seed = random_seed,
                           .first_round = context_.next_round,
                           .election_timeout = options.election_timeout,
                           .uses_lease = options.read_lease,
                           .maximum_primary_delay = options.maximum_primary_delay,
                           .entry_cache_size_bytes = options.log_cache_size_bytes};
  context_.publisher.Start();
  {
    const std::lock_guard lock(mutex_);
    has_lost_entries_ = initial_state.persistent_state.has_lost_entries;
    was_primary_before_start_ = initial_state.persistent_state.primary_epoch != Epoch{};
    raft_ = std::make_unique<Raft>(std::move(raft_options), std::move(initial_state),
                                   context_.GetTime());
  }
  HandleInput([](Raft& raft, MonotonicTime now) { raft.HandleTimer(now); });
}

void ReplicationDriver::HaltReplication() {
  Completions completions;
  std::unique_lock lock(mutex_);
  if (!raft_) return;
  context_.sequencer.StopEpoch();
  context_.publisher.Stop();
  context_.epoch_prober->ClearState();
  raft_->ResignAsPrimary(NodeId{}, context_.GetTime());
  for (OutgoingMessage& message : raft_->TakeOutput().messages) {
    context_.environment.transport.Send(std::move(message));
  }
  context_.confirmation = raft_->GetConfirmation();
  raft_ = nullptr;
  FailConfirmations(completions);
  for (Request& request : std::exchange(requests_, {})) {
    completions.emplace_back(std::move(request.callback), MakeUnavailableError());
  }
  lock.unlock();
  context_.publisher.DeliverNotifications();
  for (auto& [callback, status] : completions) callback(std::move(status));
}

bool ReplicationDriver::HandleInput(absl::FunctionRef<void(Raft&, MonotonicTime)> input) {
  Completions completions;
  std::unique_lock lock(mutex_);
  if (!raft_) return false;
  const MonotonicTime now = context_.GetTime();
  raft_->SetApplyProgress({dependencies_.applier.GetAppliedIndex(),
                           dependencies_.stager.GetStagedIndex(), context_.is_rebuilding});
  UpdateFitness(now);
  input(*raft_, now);
  ProcessOutput(now, completions);
  lock.unlock();
  for (auto& [callback, status] : completions) callback(std::move(status));
  return true;
}

void ReplicationDriver::WaitForCondition(Condition condition, StatusCallback callback) {
  Request request{std::move(condition), std::move(callback)};
  if (!HandleInput([&](Raft&, MonotonicTime) { requests_.push_back(std::move(request)); })) {
    request.callback(MakeUnavailableError());
  }
}

void ReplicationDriver::ConfirmRound(Epoch epoch, uint64_t round, StatusCallback callback) {
  bool is_requested = false;
  HandleInput([&](Raft& raft, MonotonicTime) {
    is_requested = is_elected_ && epoch == epoch_;
    if (!is_requested) return;
    if (round > raft.GetConfirmedRound()) {
      ++context_.confirmation_wait_count;
      raft.RequestRound(round);
    }
    confirmations_.insert(std::ranges::upper_bound(confirmations_, round, {}, &Confirmation::round),
                          {round, std::move(callback)});
  });
  if (!is_requested) callback(MakeNotPrimaryError(epoch));
}

void ReplicationDriver::ProcessOutput(MonotonicTime now, Completions& completions) {
  EvaluateRequests(now, completions);
  RaftOutput output = raft_->TakeOutput();
  // The role and the lease change before any message is sent, and before the applier can see an
  // entry of another primary.
  UpdateRole(completions);
  // No read that arrives after a message was sent may rely on its round.
  if (context_.next_round != raft_->GetNextRound()) context_.next_round = raft_->GetNextRound();
  const uint64_t confirmed_round = raft_->GetConfirmedRound();
  if (context_.confirmed_round != confirmed_round) context_.confirmed_round = confirmed_round;
  context_.epoch_prober->CopyState(*raft_);
  context_.sequencer.SetReplicaDiskSpaceLevel(raft_->GetReplicaDiskSpaceLevel());
  ExecuteOutput(std::move(output));
  UpdateCommitIndex();
  UpdateThrottle(now);
  while (!confirmations_.empty() && confirmations_.front().round <= confirmed_round) {
    completions.emplace_back(std::move(confirmations_.front().callback), MakeOkStatus());
    confirmations_.pop_front();
  }
  ScheduleTimer(now);
}

void ReplicationDriver::EvaluateRequests(MonotonicTime now, Completions& completions) {
  if (context_.is_switchover_draining) context_.is_switchover_draining = false;
  for (auto request = requests_.begin(); request != requests_.end();) {
    if (std::optional<Status> result = request->condition(*raft_, now)) {
      completions.emplace_back(std::move(request->callback), *std::move(result));
      request = requests_.erase(request);
    } else {
      ++request;
    }
  }
}

void ReplicationDriver::UpdateRole(Completions& completions) {
  const bool is_elected = raft_->GetRole() == RaftRole::kPrimary;
  if (is_elected != is_elected_ || raft_->GetEpoch() != epoch_) {
    if (is_elected_) {
      spdlog::info("stepped down as the primary of epoch {}", epoch_);
      context_.sequencer.StopEpoch();
      FailConfirmations(completions);
    }
    epoch_ = raft_->GetEpoch();
    is_elected_ = is_elected;
    context_.publisher.SetConsensusState(epoch_, is_elected_);
    if (is_elected_) {
      inherited_index_ = raft_->GetLastPosition().index;
      first_commit_time_ = kNoDeadline;
      const LogIndex first_index = inherited_index_ + 1;
      spdlog::info("elected as the primary of epoch {} at log index {}", epoch_, first_index);
      context_.sequencer.StartEpoch({epoch_, first_index}, dependencies_.wake_preparer);
    }
    ScheduleNotifications();
  }
  if (raft_->HasDiverged() && !std::exchange(has_diverged_, true))
    spdlog::error("{}", raft_->DescribeLogLoss());
  if (raft_->NeedsConfirmation() && !std::exchange(has_needed_confirmation_, true))
    spdlog::warn("{}", raft_->DescribeLogLoss());
  if ((raft_->IsMember() && !has_diverged_) != is_member_) {
    is_member_ = !is_member_;
    spdlog::info(is_member_ ? "this node is a member of the group"
                            : "this node is not a member of the group, and refuses reads");
    context_.publisher.SetMember(is_member_);
    ScheduleNotifications();
  }
  // The lease of an only voter has no deadline, and so depends on no clock.
  const MonotonicTime lease_expiry = raft_->GetLeaseExpiry();
  context_.publisher.SetLeaseExpiry(context_.options.read_lease || lease_expiry == kNoDeadline
                                        ? lease_expiry
                                        : MonotonicTime::min());
  const NodeId primary_id = raft_->GetPrimaryId();
  if (!is_elected_ && primary_id != NodeId{} && std::exchange(followed_epoch_, epoch_) != epoch_) {
    spdlog::info("following node {}, the primary of epoch {}", primary_id, epoch_);
  }
  if (const NodeId id = raft_->GetLogDonorId();
      std::exchange(log_donor_id_, id) != id && id != NodeId{})
    spdlog::info("fetching the entries that precede the primary's log from node {}", id);
}

void ReplicationDriver::FailConfirmations(Completions& completions) {
  for (Confirmation& confirmation : confirmations_) {
    completions.emplace_back(std::move(confirmation.callback), MakeNotPrimaryError(epoch_));
  }
  confirmations_.clear();
}

void ReplicationDriver::ExecuteOutput(RaftOutput output) {
  if (output.state_to_persist) {
    const bool has_lost_entries = output.state_to_persist->has_lost_entries;
    if (std::exchange(has_lost_entries_, has_lost_entries) && !has_lost_entries) {
      spdlog::info("caught up after the loss of entries, at log index {}; the node votes again",
                   raft_->GetLastPosition().index);
    }
    is_writing_state_ = true;
    dependencies_.log_writer.EnqueueOperation(
        [this, state = *output.state_to_persist] {
          return context_.directory.WriteRaftState(state);
        },
        [this] {
          HandleInput([this](Raft& raft, MonotonicTime now) {
            is_writing_state_ = false;
            raft.HandleStatePersisted(now);
          });
        });
  }
  if (!output.log_writes.empty()) {
    for (const LogWrite& write : output.log_writes) dependencies_.applier.CacheEntries(write);
    dependencies_.log_writer.EnqueueWrites(std::move(output.log_writes));
  }
  // Sending under the mutex keeps the messages to one peer in order.
  for (OutgoingMessage& message : output.messages) {
    context_.environment.transport.Send(std::move(message));
  }
  for (const LogRead& read : output.log_reads) dependencies_.read_log(read);
  if (output.has_slow_disk_evidence && context_.environment.disk_read_limiter != nullptr)
    context_.environment.disk_read_limiter->ProtectLog();
  if (output.handover && !is_handing_over_) StartHandover(*output.handover);
  if (output.membership_to_append) {
    context_.sequencer.SequenceMembership(epoch_, *output.membership_to_append);
  }
  if (output.seed_source_address) dependencies_.request_seed(*output.seed_source_address);
  if (output.restart_reason) {
    timer_executor_.Post([this, reason = *std::move(output.restart_reason)] {
      dependencies_.handle_failure({StatusCode::kConnectionFailure, reason});
    });
  }
}

void ReplicationDriver::UpdateCommitIndex() {
  if (raft_->GetCommitIndex() == commit_index_ && raft_->GetCatchUpIndex() == catch_up_index_) {
    return;
  }
  commit_index_ = raft_->GetCommitIndex();
  catch_up_index_ = raft_->GetCatchUpIndex();
  dependencies_.applier.AdvanceCommitIndex(commit_index_, catch_up_index_, is_elected_);
}

void ReplicationDriver::UpdateLag(MonotonicTime now) {
  if (is_elected_) {
    lag_tracker_.AddCommit(commit_index_, now);
  } else if (const std::optional<CommitObservation> observation = raft_->GetCommitObservation()) {
    lag_tracker_.AddObservation(observation->commit_index, observation->time);
  }
  lag_tracker_.SetAppliedIndex(is_elected_ ? raft_->GetMajorityApplyProgress().applied_index
                                           : dependencies_.applier.GetAppliedIndex());
  const Duration maximum_lag = kBacklogFactor * context_.options.maximum_apply_lag;
  if (!is_elected_) {
    if (lag_tracker_.GetLag(now) > maximum_lag) backlog_end_index_ = commit_index_;
  } else if (commit_index_ > inherited_index_) {
    // A node that has observed no primary since its start does not know the age of its backlog.
    first_commit_time_ = std::min(first_commit_time_, now);
    if (now - first_commit_time_ > maximum_lag)
      backlog_end_index_ = std::max(backlog_end_index_, inherited_index_);
  }
}

void ReplicationDriver::UpdateThrottle(MonotonicTime now) {
  UpdateLag(now);
  Publisher& publisher = context_.publisher;
  const bool is_lagging =
      is_elected_ && lag_tracker_.GetLag(now) > context_.options.maximum_apply_lag;
  const bool is_overloaded = is_elected_ && dependencies_.engine.IsOverloaded();
  if (publisher.SetThrottleReason(ThrottleReason::kApplyLag, is_lagging)) ScheduleNotifications();
  if (publisher.SetThrottleReason(ThrottleReason::kEngineOverload, is_overloaded)) {
    ScheduleNotifications();
  }
  if (publisher.SetThrottleReason(ThrottleReason::kSwitchover, context_.is_switchover_draining)) {
    ScheduleNotifications();
  }
}

// Executors cannot cancel a timer, so a later deadline leaves the earlier timer in place.
void ReplicationDriver::ScheduleTimer(MonotonicTime now) {
  const Duration interval =
      requests_.empty() ? context_.options.election_timeout / 2 : kRequestPollInterval;
  const MonotonicTime deadline = std::clamp(raft_->GetNextDeadline(), now, now + interval);
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  timer_executor_.PostAfter(deadline - now, [this, deadline] { HandleTimer(deadline); });
}

void ReplicationDriver::HandleTimer(MonotonicTime deadline) {
  HandleInput([&](Raft& raft, MonotonicTime now) {
    if (deadline == timer_deadline_) timer_deadline_ = kNoDeadline;
    // A late timer means that the process was not running, so neither was its pipeline.
    if (const Duration pause = now - deadline;
        pause > context_.options.election_timeout / 10 && !is_disk_timeout_deferred_) {
      disk_grace_end_ =
          std::max(disk_grace_end_, now + std::min(pause, context_.options.disk_timeout));
    }
    {
      const std::lock_guard lock(context_.load_mutex);
      raft.SetLoad(context_.load);
    }
    CheckDiskTimeout(now);
    ProbeIdleDisk(now);
    CheckEngineOverload(now);
    raft.HandleTimer(now);
  });
}

void ReplicationDriver::CheckDiskTimeout(MonotonicTime now) {
  if (now < context_.delay_measurement_end.load() ||
      context_.sequencer.IsStalledSince(now - 2 * context_.options.maximum_primary_delay))
    raft_->HandlePipelineStall();
  const MonotonicTime limit = now - context_.options.disk_timeout;
  // The Raft state needs three syncs, and a log write two.
  const MonotonicTime log_limit =
      is_writing_state_ ? limit - context_.options.disk_timeout / 2 : limit;
  const bool is_log_hung =
      !ToleratesHungDiskProbe(now) && context_.log_timer.IsRunningSince(log_limit);
  const bool is_disk_hung = context_.prepare_timer.IsRunningSince(limit) || is_log_hung ||
                            context_.end_marker_timer.IsRunningSince(limit) ||
                            context_.apply_timer.IsRunningSince(limit);
  const bool is_stalled = is_disk_hung || IsPipelineStalled(now);
  is_disk_timeout_deferred_ = is_stalled && now < disk_grace_end_;
  if (is_disk_timeout_deferred_) return;
  const auto timeout_ms = context_.options.disk_timeout / std::chrono::milliseconds(1);
  if (std::exchange(is_disk_hung_, is_disk_hung) != is_disk_hung) {
    spdlog::warn("the disk {} within {} ms", is_disk_hung ? "does not respond" : "responds again",
                 timeout_ms);
  }
  if (is_elected_ && is_stalled) {
    spdlog::warn("the commit pipeline has made no progress for {} ms", timeout_ms);
    // The cause can be local and invisible on a replica, so other nodes go first for a while.
    stall_penalty_end_ = now + kStallPenaltyFactor * context_.options.disk_timeout;
    raft_->ResignAsPrimary(NodeId{}, now);
  }
}

// Without log writes, a hung disk would count for the failure tolerance until the next commit.
void ReplicationDriver::ProbeIdleDisk(MonotonicTime now) {
  if (std::exchange(idle_position_, raft_->GetLastPosition()) != idle_position_)
    idle_start_time_ = now;
  raft_->SetDiskStalled(IsDiskProbeOverdue(now));
  // On a full copy-on-write file system, the write would stop the node.
  if (disk_probe_start_time_ != kNoDeadline ||
      now < idle_start_time_ + kDiskProbeIntervalFactor * context_.options.election_timeout ||
      raft_->GetMembership().GetVoterCount() < 2 ||
      context_.sequencer.GetDiskSpaceLevel() != DiskSpaceLevel::kSufficient)
    return;
  disk_probe_start_time_ = now;
  dependencies_.log_writer.EnqueueDiskProbe([this] {
    HandleInput([this](Raft& raft, MonotonicTime finish_time) {
      disk_probe_start_time_ = kNoDeadline;
      idle_start_time_ = finish_time;
      raft.SetDiskStalled(false);
    });
  });
}

bool ReplicationDriver::IsDiskProbeOverdue(MonotonicTime now) const {
  return disk_probe_start_time_ <= now - context_.options.election_timeout;
}

// While no write waits for the probe, a primary still serves reads. It keeps its role unless the
// other voters are known to have disks that respond, and can elect a successor.
bool ReplicationDriver::ToleratesHungDiskProbe(MonotonicTime now) {
  if (!is_elected_ || is_writing_state_ || !dependencies_.log_writer.IsProbingWithoutQueuedWrites())
    return false;
  const Membership& membership = raft_->GetMembership();
  if (membership.group_format < GroupFormat::kVersion5 ||
      disk_probe_start_time_ > now - kDiskProbeReportFactor * context_.options.election_timeout)
    return true;
  size_t responsive_count = 0;
  bool has_successor = false;
  for (const ReplicaStatus& replica : raft_->GetReplicaStatuses()) {
    // A node with little disk space does not probe.
    if (!replica.member.IsVoter() || !replica.is_active || replica.is_disk_stalled ||
        replica.is_disk_space_low)
      continue;
    ++responsive_count;
    has_successor |= replica.member.IsFullVoter() && !replica.apply_progress.is_rebuilding;
  }
  // A shared stall does not end on all disks at the same moment.
  if (!has_successor || responsive_count < Quorum::GetMajoritySize(membership.GetVoterCount()))
    probe_tolerance_end_ = now + context_.options.disk_timeout;
  return now < probe_tolerance_end_;
}

// A stalled entry also reveals hung disks on a majority of the replicas.
bool ReplicationDriver::IsPipelineStalled(MonotonicTime now) const {
  // On slow disks that still respond, an entry can need two writes: the Raft state, then the log.
  const Duration timeout = context_.options.disk_timeout;
  const Duration write_duration = context_.GetLastLogWriteDuration();
  const MonotonicTime limit = now - timeout - 2 * std::min(write_duration, timeout);
  return raft_->GetSaturatedNetworkProgressTime() <= limit &&
         context_.sequencer.HasEntryAdmittedBefore(limit);
}

// An overloaded engine throttles the writers before they reach the pipeline. If the load is the
// cause, the replicas are overloaded too, and their penalty prevents a handover.
void ReplicationDriver::CheckEngineOverload(MonotonicTime now) {
  const Duration timeout = context_.options.disk_timeout;
  const bool is_overloaded = dependencies_.engine.IsOverloaded();
  if (is_overloaded) recovery_end_ = now + kStallPenaltyFactor * timeout;
  overload_start_time_ = is_overloaded ? std::min(overload_start_time_, now) : kNoDeadline;
  const bool has_timed_out = overload_start_time_ <= now - kOverloadTimeoutFactor * timeout;
  if (!std::exchange(has_overload_timed_out_, has_timed_out) && has_timed_out) {
    spdlog::warn(
        "the node cannot serve statements: the storage engine has been overloaded for {} ms",
        (now - overload_start_time_) / std::chrono::milliseconds(1));
  }
}

void ReplicationDriver::UpdateFitness(MonotonicTime now) {
  const bool is_blocked = context_.is_service_blocked || has_overload_timed_out_;
  if (is_blocked) recovery_end_ = now + kStallPenaltyFactor * context_.options.disk_timeout;
  raft_->SetServiceBlocked(context_.is_service_blocked);
  const bool is_eligible = !is_disk_hung_ && !context_.is_shutting_down;
  raft_->SetEligible(is_eligible);
  // A primary serves only after its backlog.
  const bool has_backlog = dependencies_.applier.GetAppliedIndex() < backlog_end_index_;
  const bool is_preferred =
      is_eligible && !context_.is_rebuilding && !has_backlog && now >= stall_penalty_end_;
  const NodeFitness disk_space_fitness = context_.disk_space_fitness;
  raft_->SetDiskSpaceLevel(context_.sequencer.GetDiskSpaceLevel());
  NodeFitness fitness =
      std::min(disk_space_fitness, is_preferred ? NodeFitness::kFit : NodeFitness::kMarginal);
  if (fitness == NodeFitness::kFit && now < recovery_end_) fitness = NodeFitness::kRecovering;
  raft_->SetFitness(is_blocked || (has_backlog && is_elected_) ? NodeFitness::kUnfit : fitness);
}

void ReplicationDriver::StartHandover(const Handover& handover) {
  spdlog::warn("handing over the primary role to node {}: {}", handover.successor_id,
               handover.reason);
  is_handing_over_ = true;
  ++context_.handover_count;
  // If all volumes have become slower, the former read rate must not cause another handover.
  if (context_.environment.disk_read_limiter != nullptr)
    context_.environment.disk_read_limiter->ResetPeakReadRate();
  requests_.push_back(
      {[this, condition = MakeHandover(context_, epoch_, handover)](Raft& raft,
                                                                    MonotonicTime now) mutable {
         std::optional<Status> result = condition(raft, now);
         is_handing_over_ = !result;
         return result;
       },
       [](const Status& status) { spdlog::info("handover: {}", status.ToString()); }});
}

// The caller of an input can hold a lock that the listener needs, so another thread notifies it.
void ReplicationDriver::ScheduleNotifications() {
  timer_executor_.Post([this] { context_.publisher.DeliverNotifications(); });
}

void ReplicationDriver::FillStatus(CommitNodeStatus& status) {
  HandleInput([&](Raft& raft, MonotonicTime now) {
    UpdateThrottle(now);
    status.primary_id = raft.GetPrimaryId();
    status.membership = raft.GetReportedMembership();
    status.replicas = raft.GetReplicaStatuses();
    status.commit_index = raft.GetCommitIndex();
    status.is_member = raft.IsMember();
    status.is_disk_stalled = IsDiskProbeOverdue(now);
    status.has_apply_backlog = raft.HasApplyBacklog();
    status.was_primary_before_start = was_primary_before_start_;
    status.is_confirmed = raft.IsConfirmed();
    status.needs_confirmation = raft.NeedsConfirmation();
    status.log_loss = raft.DescribeLogLoss();
    status.old_disk_tolerance = raft.CheckOldDiskTolerance();
    const std::optional<CommitObservation> observation = raft.GetCommitObservation();
    const Duration observation_age = now - (observation ? observation->time : start_time_);
    status.is_apply_lag_known =
        is_elected_ || (observation && observation_age < context_.options.election_timeout);
    status.apply_lag = lag_tracker_.GetLag(now);
    if (!status.is_apply_lag_known) status.apply_lag = std::max(status.apply_lag, observation_age);
  });
}

}  // namespace tallydb
