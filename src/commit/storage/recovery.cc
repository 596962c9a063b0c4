#include "commit/storage/recovery.h"

#include <spdlog/spdlog.h>

#include "base/direct_reader.h"
#include "commit/storage/offline_log.h"
#include "engine/null_engine.h"

namespace tallydb {
namespace {

constexpr std::string_view kKeptFileHint =
    "The file is kept until a majority of the other voters have complete logs.";

// Calls `read` until it has no read error. A file is damaged if reading it keeps failing while the
// disk accepts the write and the read of another file, and `can_report_damage` agrees.
Status RepeatAfterReadErrors(const NodeContext& context,
                             absl::FunctionRef<bool()> can_report_damage,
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
      if (!can_report_damage()) return std::move(status).WithHint(std::string(kKeptFileHint));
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
Status OpenLog(const NodeContext& context, bool discards_damaged_suffix, RecoveredState& state) {
  const DurablePoint& point = state.durable_point;
  state.storage.log = nullptr;
  ASSIGN_OR_RETURN(state.storage.log,
                   Log::Open(context.environment.file_system,
                             {.directory = context.directory.GetLogPath(),
                              .segment_size_bytes = context.options.log_segment_size_bytes,
                              .discards_damaged_suffix = discards_damaged_suffix}));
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
  return VisitEntries(log, start.position.index + 1, log.GetLastPosition().index,
                      [&](const LogEntry& entry) -> Status {
                        if (entry.GetType() != EntryType::kMembership) return MakeOkStatus();
                        ASSIGN_OR_RETURN(Membership membership,
                                         DecodeMembership(entry.GetPayload()));
                        memberships.push_back({entry.GetIndex(), std::move(membership)});
                        return MakeOkStatus();
                      });
}

// Records that the log can lack acknowledged entries, so that the node catches up before it votes.
// Returns `cause` if no other voter can supply them.
Status MarkEntriesLost(NodeContext& context, Status cause, RecoveredState& state) {
  const Membership& membership = state.durable_point.membership.membership;
  if (membership.GetVoterCount() == 1 && membership.IsVoter(context.node_id)) {
    return std::move(cause).WithHint("This node is the only voter. Restore it from a backup.");
  }
  constexpr std::string_view kRemedy = "the node will catch up from its peers before it votes";
  if (context.is_rebuilding && state.storage.has_engine) {
    spdlog::info("{}: {}", kRemedy, cause.GetMessage());  // A new seed can be ahead of its log.
  } else {
    context.damage.ReportDamagedFile(cause, kRemedy);
  }
  state.raft_state.persistent_state.has_lost_entries = true;
  return context.directory.WriteRaftState(state.raft_state.persistent_state);
}

Status ReadOrResetRaftState(NodeContext& context, absl::FunctionRef<bool(LogFault)> can_discard,
                            RecoveredState& state) {
  RaftPersistentState& raft_state = state.raft_state.persistent_state;
  const auto can_report_damage = [&] { return can_discard(LogFault::kUnreadable); };
  Status status = RepeatAfterReadErrors(context, can_report_damage, [&]() -> Status {
    ASSIGN_OR_RETURN(raft_state, context.directory.ReadRaftState());
    return MakeOkStatus();
  });
  if (!IsDamage(status)) return status;
  const DurablePoint& point = state.durable_point;
  raft_state.epoch = point.position.epoch;
  raft_state.has_lost_vote = true;
  raft_state.has_joined = point.membership.membership.FindMember(context.node_id) != nullptr;
  return MarkEntriesLost(context, std::move(status), state);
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
  if (!is_waiting_for_seed &&
      (!has_peers || accepts_damaged_engine || !context.damage.HasEngineDamage())) {
    const auto can_report_damage = [] { return true; };  // The report removes no file.
    Status status = RepeatAfterReadErrors(context, can_report_damage, [&]() -> Status {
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

Status OpenOrRepairLog(NodeContext& context, absl::FunctionRef<bool(LogFault)> can_discard,
                       RecoveredState& state) {
  const auto can_report_damage = [&] { return can_discard(LogFault::kUnreadable); };
  const auto open_log = [&](bool discards_damaged_suffix) {
    return RepeatAfterReadErrors(context, can_report_damage,
                                 [&] { return OpenLog(context, discards_damaged_suffix, state); });
  };
  Status status = open_log(/*discards_damaged_suffix=*/false);
  if (status.GetCode() == StatusCode::kDataCorrupted) {
    if (!can_discard(LogFault::kCorrupted))
      return std::move(status).WithHint(std::string(kKeptFileHint));
    RETURN_IF_ERROR(MarkEntriesLost(context, std::move(status), state));
    status = open_log(/*discards_damaged_suffix=*/true);
    if (status.GetCode() != StatusCode::kDataCorrupted) return status;
    // The manifest is damaged, or a segment is unreadable.
    state.storage.log = nullptr;
    RETURN_IF_ERROR(context.directory.ReplaceLog(state.durable_point.position).GetStatus());
    return open_log(/*discards_damaged_suffix=*/false);
  }
  RETURN_IF_ERROR(status);
  const LogIndex written_index = state.storage.engine->GetHighestWrittenIndex();
  const LogIndex last_index = state.storage.log->GetLastPosition().index;
  if (written_index <= last_index) return MakeOkStatus();
  return MarkEntriesLost(context,
                         MakeError(StatusCode::kDataCorrupted,
                                   "the engine holds entry {}, but log {} ends at entry {}",
                                   written_index, context.directory.GetLogPath(), last_index),
                         state);
}

void DescribeLog(RecoveredState& state) {
  const Log& log = *state.storage.log;
  RaftInitialState& raft_state = state.raft_state;
  raft_state.base_position = log.GetStartPosition();
  raft_state.epoch_start_positions = log.ListEpochStarts();
  raft_state.last_index = log.GetLastPosition().index;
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
  const auto can_discard_file = [&](LogFault fault) {
    return can_discard(fault, state.durable_point);
  };
  RETURN_IF_ERROR(ReadOrResetRaftState(context, can_discard_file, state));
  RETURN_IF_ERROR(OpenEngineUnlessDamaged(context, accepts_damaged_engine, state));
  RETURN_IF_ERROR(OpenOrRepairLog(context, can_discard_file, state));
  DescribeLog(state);
  RETURN_IF_ERROR(CheckPreparedBranches(state));
  ASSIGN_OR_RETURN(state.staged_ids, state.storage.engine->ListStaged());
  RETURN_IF_ERROR(RepairStateFiles(context));
  return state;
}

}  // namespace tallydb
