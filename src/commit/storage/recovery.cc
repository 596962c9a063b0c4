#include "commit/storage/recovery.h"

#include <spdlog/spdlog.h>

#include "commit/storage/offline_log.h"

namespace tallydb {
namespace {

// Opens the log, and reads the part after the durable point for its memberships.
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
  if (point.membership.index != LogIndex{}) memberships.push_back(point.membership);
  return VisitEntries(log, point.position.index + 1, log.GetLastPosition().index,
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
Status MarkEntriesLost(const NodeContext& context, Status cause, RecoveredState& state) {
  const Membership& membership = state.durable_point.membership.membership;
  if (membership.GetVoterCount() == 1 && membership.IsVoter(context.node_id)) {
    return std::move(cause).WithHint("This node is the only voter. Restore it from a backup.");
  }
  spdlog::warn("the node will catch up from its peers before it votes: {}", cause.GetMessage());
  state.raft_state.persistent_state.has_lost_entries = true;
  return context.directory.WriteRaftState(state.raft_state.persistent_state);
}

Status OpenOrRepairLog(const NodeContext& context, RecoveredState& state) {
  Status status = OpenLog(context, /*discards_damaged_suffix=*/false, state);
  if (status.GetCode() == StatusCode::kDataCorrupted) {
    RETURN_IF_ERROR(MarkEntriesLost(context, std::move(status), state));
    return OpenLog(context, /*discards_damaged_suffix=*/true, state);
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
                                       state.durable_point.position.index, raft_state.last_index);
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

Result<RecoveredState> RecoverNode(const NodeContext& context) {
  const DataDirectory& directory = context.directory;
  FileSystem& file_system = context.environment.file_system;
  // After a process crash or a failed sync, a replaced state file can be visible but not durable.
  RETURN_IF_ERROR(file_system.SyncDirectory(directory.GetPath()));
  RETURN_IF_ERROR(directory.FinishSeedInstallation());
  RETURN_IF_ERROR(file_system.Remove(directory.GetCheckpointsPath()));

  RecoveredState state{.prepared_groups = std::make_unique<PreparedGroups>()};
  ASSIGN_OR_RETURN(state.raft_state.persistent_state, directory.ReadRaftState());
  ASSIGN_OR_RETURN(state.durable_point, directory.ReadDurablePoint());
  ASSIGN_OR_RETURN(state.storage.engine,
                   context.environment.engine_factory.OpenEngine(directory.GetEnginePath(),
                                                                 EngineOpenMode::kReadWrite));
  RETURN_IF_ERROR(CheckEngineHoldsPoint(*state.storage.engine, state.durable_point));
  RETURN_IF_ERROR(OpenOrRepairLog(context, state));
  DescribeLog(state);
  RETURN_IF_ERROR(CheckPreparedBranches(state));
  ASSIGN_OR_RETURN(state.staged_ids, state.storage.engine->ListStaged());
  return state;
}

}  // namespace tallydb
