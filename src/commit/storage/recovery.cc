#include "commit/storage/recovery.h"

#include <spdlog/spdlog.h>

#include "base/direct_reader.h"
#include "commit/storage/offline_log.h"
#include "engine/null_engine.h"

namespace tallydb {
namespace {

// Returns OK if the node can discard the file that has the error `cause`, and else that error.
using DiscardCheck = absl::FunctionRef<Status(const Status& cause, const LogLoss&)>;

// Calls `read` until it has no read error. A file is damaged if reading it keeps failing while the
// disk accepts the write and the read of another file, and `check_report` accepts the error.
Status RepeatAfterReadErrors(const NodeContext& context,
                             absl::FunctionRef<Status(const Status&)> check_report,
                             absl::FunctionRef<Status()> read) {
  constexpr int kAttemptCount = 3;
  FileSystem& file_system = context.environment.file_system;
  const std::string probe_path = JoinPath(context.directory.GetPath(), "probe.tmp");
  for (int attempt_number = 1;; ++attempt_number) {
    Status status = read();
    if (!IsReadError(status)) return status;
    RETURN_IF_ERROR(WriteSyncedFile(file_system, probe_path, "probe"));
    RETURN_IF_ERROR(ReadWholeFile(file_system, probe_path).GetStatus());
    RETURN_IF_ERROR(file_system.Remove(probe_path));
    if (attempt_number == kAttemptCount) {
      RETURN_IF_ERROR(check_report(status));
      return {StatusCode::kDataCorrupted, std::string(status.GetMessage())};
    }
  }
}

// A node stores hours of log during a seed. Recovery must not read all of it for its memberships.
DurablePoint FindCommittedPoint(const NodeContext& context, const RecoveredState& state) {
  const auto payload = context.directory.ReadAdvisoryFile(AdvisoryFile::kCommittedPoint);
  const Result<DurablePoint> point = DecodeDurablePoint(payload.value_or(""));
  const bool is_usable =
      point.IsOk() && point->position.index > state.durable_point.position.index &&
      state.storage.log->FindEpoch(point->position.index) == point->position.epoch;
  return is_usable ? *point : state.durable_point;
}

// Opens the log, and reads the part after the committed point for its memberships.
Status OpenLog(const NodeContext& context, bool discards_damaged_suffix, LogIndex synced_index,
               RecoveredState& state) {
  const DurablePoint& point = state.durable_point;
  state.storage.log = nullptr;
  ASSIGN_OR_RETURN(state.storage.log,
                   Log::Open(context.environment.file_system,
                             {.directory = context.directory.GetLogPath(),
                              .segment_size_bytes = context.options.log_segment_size_bytes,
                              .discards_damaged_suffix = discards_damaged_suffix,
                              .synced_index = synced_index}));
  Log& log = *state.storage.log;
  if (discards_damaged_suffix && log.GetLastPosition().index < point.position.index) {
    RETURN_IF_ERROR(log.Reset(point.position));
  }
  if (log.FindEpoch(point.position.index) != point.position.epoch) {
    return MakeError(StatusCode::kDataCorrupted,
                     "log {} holds entries {} to {}, which do not continue engine_durable_index {}",
                     context.directory.GetLogPath(), log.GetStartPosition().index + 1,
                     log.GetLastPosition().index, point.position.index);
  }

  std::vector<MembershipRecord>& memberships = state.raft_state.memberships;
  memberships.clear();
  state.committed_point = FindCommittedPoint(context, state);
  const DurablePoint& start = state.committed_point;
  if (start.membership.index != LogIndex{}) memberships.push_back(start.membership);
  std::vector<uint64_t>& checksums = state.raft_state.checksums;
  checksums.clear();
  // Recovery does not need this entry, which can be purged or damaged.
  if (const auto entries = log.ReadEntries(start.position.index, start.position.index, 0);
      entries.IsOk())
    checksums.push_back(entries->front().GetChecksum());
  return VisitEntries(log, start.position.index + 1, log.GetLastPosition().index,
                      [&](const LogEntry& entry) -> Status {
                        checksums.push_back(entry.GetChecksum());
                        if (entry.GetType() != EntryType::kMembership) return MakeOkStatus();
                        ASSIGN_OR_RETURN(Membership membership,
                                         DecodeMembership(entry.GetPayload()));
                        memberships.push_back({entry.GetIndex(), std::move(membership)});
                        return MakeOkStatus();
                      });
}

// Returns `cause` if the durable point has no other voter that could repair this node.
Status CheckHasOtherVoter(const NodeContext& context, const DurablePoint& point,
                          const Status& cause) {
  const Membership& membership = point.membership.membership;
  if (membership.GetVoterCount() != 1 || !membership.IsVoter(context.node_id))
    return MakeOkStatus();
  return MakeError(cause.GetCode(),
                   "{}. This node was the only voter at entry {}. Restore it from a backup, or "
                   "replace it if the group has other voters now.",
                   cause.GetMessage(), point.position.index);
}

// Records that the log can lack acknowledged entries, so that the node catches up before it votes.
Status MarkEntriesLost(NodeContext& context, const Status& cause, const LogLoss& loss,
                       RecoveredState& state) {
  constexpr std::string_view kRemedy = "the node will catch up from its peers before it votes";
  if (context.is_rebuilding && state.storage.has_engine) {
    spdlog::info("{}: {}", kRemedy, cause.GetMessage());  // A new seed can be ahead of its log.
  } else {
    context.damage.ReportDamagedFile(cause, kRemedy);
  }
  state.raft_state.persistent_state.has_lost_entries = true;
  state.raft_state.persistent_state.loss = loss;
  return context.directory.WriteRaftState(state.raft_state.persistent_state);
}

Status ReadOrResetRaftState(NodeContext& context, bool excludes_old_disks,
                            DiscardCheck check_discard, RecoveredState& state) {
  RaftPersistentState& raft_state = state.raft_state.persistent_state;
  // The state can have held the bound of an earlier loss, so the end of the log is no bound.
  const LogLoss loss{.excludes_other_old_disks = excludes_old_disks};
  const auto check_report = [&](const Status& cause) { return check_discard(cause, loss); };
  Status status = RepeatAfterReadErrors(context, check_report, [&]() -> Status {
    ASSIGN_OR_RETURN(raft_state, context.directory.ReadRaftState());
    return MakeOkStatus();
  });
  if (!IsDamage(status)) return status;
  const DurablePoint& point = state.durable_point;
  RETURN_IF_ERROR(CheckHasOtherVoter(context, point, status));
  raft_state.epoch = point.position.epoch;
  raft_state.has_lost_vote = true;
  raft_state.has_joined = point.membership.membership.FindMember(context.node_id) != nullptr;
  return MarkEntriesLost(context, status, loss, state);
}

// A compaction or a replay that needs a bad sector stops each pipeline before its scrub has
// confirmed the damage.
Status ReadSuspectFiles(const NodeContext& context) {
  for (const std::string& name : context.damage.GetSuspectFiles()) {
    Status status = CheckFileIsReadable(context.environment.file_system,
                                        JoinPath(context.directory.GetEnginePath(), name));
    if (status.GetCode() == StatusCode::kUndefinedFile) continue;  // It was compacted.
    RETURN_IF_ERROR(std::move(status));
  }
  return MakeOkStatus();
}

Status OpenEngineUnlessDamaged(NodeContext& context, bool accepts_damaged_engine,
                               RecoveredState& state) {
  const DataDirectory& directory = context.directory;
  Storage& storage = state.storage;
  if (const auto message = directory.ReadAdvisoryFile(AdvisoryFile::kEngineDamage)) {
    context.damage.ReportEngineDamage(*message);
  }
  const bool has_peers =
      !ListPeerAddresses(context, state.durable_point.membership.membership).empty();
  ASSIGN_OR_RETURN(const bool is_waiting_for_seed, directory.IsWaitingForSeed());
  if (!is_waiting_for_seed && !context.options.is_log_only &&
      (!has_peers || accepts_damaged_engine || !context.damage.HasEngineDamage())) {
    const auto check_report = [](const Status&) { return MakeOkStatus(); };  // It removes no file.
    Status status = RepeatAfterReadErrors(context, check_report, [&]() -> Status {
      if (has_peers && !accepts_damaged_engine) RETURN_IF_ERROR(ReadSuspectFiles(context));
      ASSIGN_OR_RETURN(storage.engine, context.environment.engine_factory.OpenEngine(
                                           directory.GetEnginePath(), EngineOpenMode::kReadWrite));
      return CheckEngineHoldsPoint(*storage.engine, state.durable_point);
    });
    if (!IsDamage(status)) return status;
    if (!has_peers)
      return std::move(status).WithHint("This node has no peer. Restore it from a backup.");
    context.damage.ReportEngineDamage(status.GetMessage());
  }
  storage.engine = CreateNullEngine();
  storage.has_engine = false;
  return MakeOkStatus();
}

// Returns what is known if the log turns out to lack entries.
LogLoss AssessLogLoss(const RecoveredState& state, const std::optional<LogEndMarker>& marker) {
  const RaftPersistentState& raft_state = state.raft_state.persistent_state;
  const LogIndex applied_index = state.storage.engine->GetHighestWrittenIndex();
  // No acknowledgement has counted since an earlier loss, so its bound still holds.
  LogLoss loss = raft_state.loss;
  if (!raft_state.has_lost_entries && marker) loss.position_bound = marker->last_position;
  if (applied_index <= loss.applied_entry.index) return loss;
  loss.applied_entry = {
      .index = applied_index,
      .maximum_epoch = raft_state.has_lost_vote ? Epoch{UINT64_MAX} : raft_state.epoch};
  if (marker) {
    loss.applied_entry.maximum_epoch = marker->last_position.epoch;
    if (applied_index >= marker->epoch_start_index)
      loss.applied_entry.minimum_epoch = marker->last_position.epoch;
  }
  return loss;
}

Status OpenOrRepairLog(NodeContext& context, bool excludes_old_disks, DiscardCheck check_discard,
                       RecoveredState& state) {
  const bool had_lost_entries = state.raft_state.persistent_state.has_lost_entries;
  const LogIndex written_index = state.storage.engine->GetHighestWrittenIndex();
  const LogIndex applied_index = std::max(written_index, state.durable_point.position.index);
  // Opening the log replaces its marker.
  const std::optional<LogEndMarker> marker =
      Log::ReadEndMarker(context.environment.file_system, context.directory.GetLogPath());
  // Either the engine is a new seed and nothing is lost, or this log is the group's one old disk.
  const bool is_log_outdated = marker && marker->last_position.index < applied_index;
  LogLoss loss = AssessLogLoss(state, is_log_outdated ? std::nullopt : marker);
  loss.excludes_other_old_disks |= excludes_old_disks || (is_log_outdated && !had_lost_entries);
  const LogIndex synced_index = had_lost_entries || is_log_outdated ? LogIndex{} : applied_index;
  const auto check_report = [&](const Status& cause) { return check_discard(cause, loss); };
  const auto open_log = [&](bool discards_damaged_suffix) {
    return RepeatAfterReadErrors(context, check_report, [&] {
      return OpenLog(context, discards_damaged_suffix, synced_index, state);
    });
  };
  Status status = open_log(/*discards_damaged_suffix=*/false);
  if (status.GetCode() == StatusCode::kDataCorrupted) {
    RETURN_IF_ERROR(check_discard(status, loss));
    RETURN_IF_ERROR(MarkEntriesLost(context, status, loss, state));
    status = open_log(/*discards_damaged_suffix=*/true);
    if (status.GetCode() != StatusCode::kDataCorrupted) return status;
    // The manifest is damaged, or a segment is unreadable.
    state.storage.log = nullptr;
    RETURN_IF_ERROR(context.directory.ReplaceLog(state.durable_point.position).GetStatus());
    return open_log(/*discards_damaged_suffix=*/false);
  }
  RETURN_IF_ERROR(status);
  const LogIndex last_index = state.storage.log->GetLastPosition().index;
  if (state.storage.log->GetRecoveryReport().has_torn_tail)
    spdlog::info("discarded a torn write after entry {} of the log", last_index);
  if (written_index <= last_index ||
      (had_lost_entries && loss == state.raft_state.persistent_state.loss))
    return MakeOkStatus();
  const Status cause = MakeError(StatusCode::kDataCorrupted,
                                 "the engine holds entry {}, but log {} ends at entry {}",
                                 written_index, context.directory.GetLogPath(), last_index);
  if (!had_lost_entries) RETURN_IF_ERROR(CheckHasOtherVoter(context, state.durable_point, cause));
  return MarkEntriesLost(context, cause, loss, state);
}

// The assertion covers the present loss, if there is one, and no later one.
Status ConsumeOperatorAssertion(NodeContext& context, RecoveredState& state) {
  if (!context.confirmation) context.confirmation.emplace();
  if (RaftPersistentState& raft_state = state.raft_state.persistent_state;
      raft_state.has_lost_entries) {
    spdlog::warn("the file {} asserts that no voter runs on an older disk", kNoOldDiskFileName);
    raft_state.loss.excludes_other_old_disks = true;
    RETURN_IF_ERROR(context.directory.WriteRaftState(raft_state));
  }
  FileSystem& file_system = context.environment.file_system;
  RETURN_IF_ERROR(file_system.Remove(JoinPath(context.directory.GetPath(), kNoOldDiskFileName)));
  return file_system.SyncDirectory(context.directory.GetPath());
}

void DescribeLog(RecoveredState& state) {
  const Log& log = *state.storage.log;
  RaftInitialState& raft_state = state.raft_state;
  raft_state.base_position = log.GetStartPosition();
  raft_state.epoch_start_positions = log.ListEpochStarts();
  raft_state.last_index = log.GetLastPosition().index;
  for (const SegmentSummary& segment : log.ListSegments())
    raft_state.segment_sizes.emplace_back(segment.last_index, segment.size_bytes);
  // Only committed entries reach the engine.
  raft_state.commit_index = std::clamp(state.storage.engine->GetHighestWrittenIndex(),
                                       state.committed_point.position.index, raft_state.last_index);
  while (raft_state.memberships.size() > 1 &&
         raft_state.memberships[1].index <= raft_state.commit_index) {
    raft_state.memberships.erase(raft_state.memberships.begin());
  }
}

Status CheckPreparedBranches(RecoveredState& state) {
  Engine& engine = *state.storage.engine;
  const Log& log = *state.storage.log;
  const LogIndex durable_index =
      std::max(state.durable_point.position.index, engine.GetDurableIndex());
  RecoveryReport report;
  for (const BranchId& branch : engine.ListPrepared()) {
    const auto [epoch, index] = branch.position;
    const bool is_logged = log.FindEpoch(index) == epoch;
    if (is_logged && index > durable_index) {
      state.prepared_groups->AddRecovered(branch);
      ++(index <= state.raft_state.commit_index ? report.committed_count : report.in_doubt_count);
      continue;
    }
    // Up to `durable_index` the engine holds the entry's rows and only the decision was lost. A
    // commit would overwrite newer rows, which no replay would restore.
    RETURN_IF_ERROR(engine.Rollback(branch));
    state.prepared_groups->CountResolved(/*is_committed=*/is_logged);
    ++(is_logged ? report.committed_count : report.rolled_back_count);
  }
  spdlog::info(
      "recovery checked the prepared engine transactions against the log: committed={} "
      "rolled_back={} in_doubt={} engine_durable_index={} last_index={}",
      report.committed_count, report.rolled_back_count, report.in_doubt_count, durable_index,
      state.raft_state.last_index);
  return report.rolled_back_count == 0 ? MakeOkStatus() : engine.SyncPrepared();
}

}  // namespace

Status RepairStateFiles(NodeContext& context) {
  return context.directory.RepairStateFiles([&](const Status& cause) {
    context.damage.ReportDamagedFile(cause, "a damaged state file is written again");
  });
}

Result<bool> IsDirectoryCopy(const NodeContext& context, const DiskConfirmation& confirmation) {
  bool is_copy = true;
  const auto check_report = [](const Status&) { return MakeOkStatus(); };  // It removes no file.
  Status status = RepeatAfterReadErrors(context, check_report, [&]() -> Status {
    ASSIGN_OR_RETURN(is_copy, confirmation.IsDirectoryCopy());
    return MakeOkStatus();
  });
  if (!IsDamage(status)) RETURN_IF_ERROR(std::move(status));
  return is_copy;
}

std::vector<std::string> ListPeerAddresses(const NodeContext& context,
                                           const Membership& membership) {
  std::vector<std::string> addresses;
  for (const Member& member : membership.members) {
    if (member.id != context.node_id) addresses.push_back(member.peer_address);
  }
  if (membership.members.empty()) addresses = context.options.join_addresses;
  std::erase(addresses, context.options.peer_address);
  return addresses;
}

std::vector<std::string> ListOtherVoterAddresses(const NodeContext& context,
                                                 Membership membership) {
  std::erase_if(membership.members, [](const Member& member) { return !member.IsVoter(); });
  return ListPeerAddresses(context, membership);
}

Result<RecoveredState> RecoverNode(NodeContext& context, bool accepts_damaged_engine,
                                   DiscardPermission can_discard) {
  const DataDirectory& directory = context.directory;
  FileSystem& file_system = context.environment.file_system;
  // After a process crash or a failed sync, a replaced state file can be visible but not durable.
  RETURN_IF_ERROR(file_system.SyncDirectory(directory.GetPath()));
  RETURN_IF_ERROR(directory.FinishSeedInstallation());
  RETURN_IF_ERROR(file_system.Remove(directory.GetCheckpointsPath()));

  RecoveredState state{.prepared_groups = std::make_unique<PreparedGroups>()};
  ASSIGN_OR_RETURN(state.durable_point, directory.ReadDurablePoint());
  ASSIGN_OR_RETURN(const bool excludes_old_disks,
                   file_system.HasPath(JoinPath(directory.GetPath(), kNoOldDiskFileName)));
  const auto check_discard = [&](const Status& cause, const LogLoss& loss) {
    if (can_discard(loss, state.durable_point)) return MakeOkStatus();
    RETURN_IF_ERROR(CheckHasOtherVoter(context, state.durable_point, cause));
    return MakeError(cause.GetCode(), "{}. The node keeps the file. {}", cause.GetMessage(),
                     DescribeRepairCondition(loss));
  };
  RETURN_IF_ERROR(ReadOrResetRaftState(context, excludes_old_disks, check_discard, state));
  // The second copy of the Raft state must be current before the log gets an end marker.
  RETURN_IF_ERROR(RepairStateFiles(context));
  RETURN_IF_ERROR(OpenEngineUnlessDamaged(context, accepts_damaged_engine, state));
  RETURN_IF_ERROR(OpenOrRepairLog(context, excludes_old_disks, check_discard, state));
  DescribeLog(state);
  if (state.storage.has_engine)
    state.raft_state.engine_durable_index = state.durable_point.position.index;
  ASSIGN_OR_RETURN(state.raft_state.has_retained_engine, directory.HasRetainedCopy());
  RETURN_IF_ERROR(CheckPreparedBranches(state));
  ASSIGN_OR_RETURN(state.staged_ids, state.storage.engine->ListStaged());
  if (excludes_old_disks) RETURN_IF_ERROR(ConsumeOperatorAssertion(context, state));
  return state;
}

}  // namespace tallydb
