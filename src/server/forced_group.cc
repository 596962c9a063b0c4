#include "server/forced_group.h"

#include "backup/archive_registry.h"
#include "commit/storage/damage_registry.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/disk_confirmation.h"
#include "commit/storage/offline_log.h"
#include "engine/rocksdb_engine.h"

namespace tallydb {
namespace {

constexpr char kAppendLogHint[] =
    "If no other survivor has a log that is as recent, pass a copy of this directory to "
    "--append-log on one of them; see runbooks.md.";

Result<LogIndex> ReadAppliedIndex(const DataDirectory& directory, const DurablePoint& point) {
  const std::unique_ptr<EngineFactory> factory = CreateRocksDbEngineFactory({});
  ASSIGN_OR_RETURN(const auto engine,
                   factory->OpenEngine(directory.GetEnginePath(), EngineOpenMode::kReadOnly));
  RETURN_IF_ERROR(CheckEngineHoldsPoint(*engine, point));
  return engine->GetHighestWrittenIndex();
}

// A forced group has new credentials, so it needs no earlier vote.
Result<RaftPersistentState> ReadRaftStateIfIntact(const DataDirectory& directory) {
  Result<RaftPersistentState> state = directory.ReadRaftState();
  if (IsDamage(state.GetStatus()) || IsReadError(state.GetStatus())) return RaftPersistentState();
  return state;
}

Status CheckLogCoversEngine(const DataDirectory& directory, const DurablePoint& point,
                            const Log& log) {
  ASSIGN_OR_RETURN(const bool is_log_only, directory.IsLogOnly());
  if (is_log_only) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "a log-only node cannot found a group")
        .WithHint(std::string(kAppendLogHint));
  }
  ASSIGN_OR_RETURN(const bool is_waiting_for_seed, directory.IsWaitingForSeed());
  if (is_waiting_for_seed) {
    ASSIGN_OR_RETURN(const bool has_retained_copy, directory.HasRetainedCopy());
    constexpr char kRetainedCopyHint[] =
        "repeat it with --confirm, and with --append-log for a copy of the directory of each "
        "log-only voter. That restores the engine from before the seed.";
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the node stopped during a seed, so it has entries {} to {} but no engine",
                     log.GetStartPosition().index + 1, log.GetLastPosition().index)
        .WithHint(fmt::format(
            "Start this node and the other survivors, wait until `tallydb status` shows no "
            "seed, and repeat this step. That needs no primary. If the seed does not "
            "finish, {} {}",
            has_retained_copy ? kRetainedCopyHint : "this node cannot found the group.",
            kAppendLogHint));
  }
  const Result<LogIndex> applied_index = ReadAppliedIndex(directory, point);
  if (!applied_index.IsOk()) return Status(applied_index.GetStatus()).WithHint(kAppendLogHint);
  if (*applied_index <= log.GetLastPosition().index &&
      log.FindEpoch(point.position.index) == point.position.epoch) {
    return MakeOkStatus();
  }
  return MakeError(
             StatusCode::kDataCorrupted,
             "the engine needs entries {} to {} for whole transactions, but the log holds {} to {}",
             point.position.index, *applied_index, log.GetStartPosition().index + 1,
             log.GetLastPosition().index)
      .WithHint("Use another survivor, or restore a backup.");
}

Result<std::unique_ptr<Log>> OpenSurvivorLog(const DataDirectory& directory) {
  return Log::Open(GetPosixFileSystem(),
                   {.directory = directory.GetLogPath(), .accepts_lost_end_marker = true});
}

// Reads every entry after `index`.
Result<std::vector<Membership>> ReadMembershipsAfter(const Log& log, LogIndex index) {
  std::vector<Membership> memberships;
  RETURN_IF_ERROR(VisitEntries(
      log, index + 1, log.GetLastPosition().index, [&](const LogEntry& entry) -> Status {
        if (entry.GetType() != EntryType::kMembership) return MakeOkStatus();
        ASSIGN_OR_RETURN(Membership membership, DecodeMembership(entry.GetPayload()));
        memberships.push_back(std::move(membership));
        return MakeOkStatus();
      }));
  return memberships;
}

// True if `later_memberships` continue `membership` up to one that holds `node_id`. Node ids are
// random, so the memberships of unrelated groups share none.
bool HasJoinedLater(NodeId node_id, const Membership& membership,
                    const std::vector<Membership>& later_memberships) {
  const Membership* previous = &membership;
  for (const Membership& next : later_memberships) {
    if (std::ranges::none_of(next.members, [&](const Member& member) {
          return previous->FindMember(member.id) != nullptr;
        })) {
      return false;
    }
    if (next.FindMember(node_id) != nullptr) return true;
    previous = &next;
  }
  return false;
}

// Fails if the log of `source` can have lost committed entries after `last_position`.
Status CheckSourceLogIsComplete(const DataDirectory& source, const std::string& source_directory,
                                LogPosition last_position, bool accepts_missing_end_marker) {
  // The copy of a directory can lack the file.
  if (const Result<DurablePoint> point = source.ReadDurablePoint();
      point.IsOk() && point->position > last_position) {
    return MakeError(StatusCode::kDataCorrupted,
                     "the node in {} has committed epoch {}, index {}, but both logs end at or "
                     "before epoch {}, index {}",
                     source_directory, point->position.epoch, point->position.index,
                     last_position.epoch, last_position.index)
        .WithHint(
            "Use another survivor that reaches that position, or restore a backup whose archive "
            "does. To continue without those commits, pass a copy of only `identity` and `log/`, "
            "and keep the original: its engine has their rows.");
  }
  return CheckLogHasEndMarker(source_directory, last_position, accepts_missing_end_marker);
}

// True if `log` ends with the membership of an interrupted ForceNewGroup, and had reached
// `source_position` before it, in a group with `source_id`.
Result<bool> WasAppendedBeforeForcing(const DataDirectory& directory, const Log& log,
                                      const SurvivorState& state, NodeId source_id,
                                      LogPosition source_position) {
  ASSIGN_OR_RETURN(const DurablePoint point, directory.ReadDurablePoint());
  bool was_member = point.membership.membership.FindMember(source_id) != nullptr;
  LogPosition old_group_end = point.position;
  RETURN_IF_ERROR(VisitEntries(
      log, point.position.index + 1, log.GetLastPosition().index,
      [&](const LogEntry& entry) -> Status {
        if (entry.GetType() == EntryType::kMembership) {
          ASSIGN_OR_RETURN(const Membership membership, DecodeMembership(entry.GetPayload()));
          if (membership.members.size() == 1 && membership.FindMember(state.node_id) != nullptr)
            return MakeOkStatus();
          was_member |= membership.FindMember(source_id) != nullptr;
        }
        // A later entry shows that the new group has run.
        was_member &= entry.GetIndex() == old_group_end.index + 1;
        old_group_end = {entry.GetEpoch(), entry.GetIndex()};
        return MakeOkStatus();
      }));
  return was_member && old_group_end < log.GetLastPosition() && source_position <= old_group_end;
}

// Replaces the entries after `index` by those of `source`.
Status CopyEntriesAfter(const std::string& data_directory, const Log& source, LogIndex index) {
  constexpr size_t kBatchSizeBytes = size_t{4} << 20;
  const LogIndex last_index = source.GetLastPosition().index;
  return ContinueSurvivorLog(data_directory, index, [&]() -> Result<std::vector<LogEntry>> {
    if (index == last_index) return std::vector<LogEntry>();
    ASSIGN_OR_RETURN(auto entries, source.ReadEntries(index + 1, last_index, kBatchSizeBytes));
    index = entries.back().GetIndex();
    return entries;
  });
}

}  // namespace

Status CheckLogHasEndMarker(const std::string& data_directory, LogPosition last_position,
                            bool accepts_missing_end_marker) {
  const DataDirectory directory(GetPosixFileSystem(), data_directory);
  if (accepts_missing_end_marker ||
      Log::HasUsableEndMarker(GetPosixFileSystem(), directory.GetLogPath()))
    return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the log in {} has no usable end marker, so a damaged last write with "
                   "acknowledged commits after index {} cannot be detected",
                   data_directory, last_position.index)
      .WithHint(
          "If no other survivor and no archive reaches a later index, pass "
          "--accept-missing-end-marker, and compare the last commits with the clients' records.");
}

Result<LogPosition> ReadLastLogPosition(const std::string& data_directory) {
  const DataDirectory directory(GetPosixFileSystem(), data_directory);
  RETURN_IF_ERROR(directory.FinishSeedInstallation());
  const auto log = OpenLogReadOnly(GetPosixFileSystem(), data_directory);
  if (log.IsOk()) return (*log)->GetLastPosition();
  const auto marker = Log::ReadEndMarker(GetPosixFileSystem(), directory.GetLogPath());
  if (!marker) return log.GetStatus();
  return marker->last_position;
}

Result<SurvivorLoss> ReadSurvivorLoss(const std::string& data_directory,
                                      LogPosition last_position) {
  const DataDirectory directory(GetPosixFileSystem(), data_directory);
  ASSIGN_OR_RETURN(const RaftPersistentState raft_state, ReadRaftStateIfIntact(directory));
  const std::optional<LogPosition>& bound = raft_state.loss.position_bound;
  return SurvivorLoss{
      bound > last_position ? bound : std::nullopt,
      (raft_state.has_lost_entries && !bound) ||
          !Log::VerifyEndMarker(GetPosixFileSystem(), directory.GetLogPath()).IsOk()};
}

Result<SurvivorState> ReadSurvivorState(const std::string& data_directory) {
  const DataDirectory directory(GetPosixFileSystem(), data_directory);
  RETURN_IF_ERROR(directory.FinishSeedInstallation());
  ASSIGN_OR_RETURN(const auto log, OpenLogReadOnly(GetPosixFileSystem(), data_directory));
  ASSIGN_OR_RETURN(const DurablePoint point, directory.ReadDurablePoint());
  ASSIGN_OR_RETURN(const NodeId node_id, directory.ReadNodeId());
  RETURN_IF_ERROR(CheckLogCoversEngine(directory, point, *log));
  SurvivorState state{node_id, point.membership.membership,
                      directory.ReadAdvisoryFile(AdvisoryFile::kEngineDamage)};
  ASSIGN_OR_RETURN(const LogIndex applied_index, ReadAppliedIndex(directory, point));
  state.applied_index = std::max(applied_index, point.position.index);
  ASSIGN_OR_RETURN(const auto memberships, ReadMembershipsAfter(*log, point.position.index));
  if (!memberships.empty()) state.membership = memberships.back();
  return state;
}

Status VerifySurvivorEngine(const std::string& data_directory) {
  const DataDirectory directory(GetPosixFileSystem(), data_directory);
  const std::unique_ptr<EngineFactory> factory = CreateRocksDbEngineFactory({});
  ASSIGN_OR_RETURN(const auto engine,
                   factory->OpenEngine(directory.GetEnginePath(), EngineOpenMode::kReadOnly));
  Status status = engine->VerifyChecksums();
  if (status.IsOk()) return status;
  return std::move(status).WithHint(fmt::format(
      "{} If no survivor has an intact engine, restore a backup, or pass --accept-damaged-engine "
      "to serve the readable rows.",
      kAppendLogHint));
}

Result<std::set<std::string>> ReadSurvivorRepositoryPaths(const std::string& data_directory,
                                                          const std::string& group_id) {
  const DataDirectory directory(GetPosixFileSystem(), data_directory);
  ASSIGN_OR_RETURN(const auto log, OpenLogReadOnly(GetPosixFileSystem(), data_directory));
  ASSIGN_OR_RETURN(const DurablePoint point, directory.ReadDurablePoint());
  const std::unique_ptr<EngineFactory> factory = CreateRocksDbEngineFactory({});
  ASSIGN_OR_RETURN(const auto engine,
                   factory->OpenEngine(directory.GetEnginePath(), EngineOpenMode::kReadOnly));
  return backup::ListRegisteredPaths(*engine->TakeSnapshot(), log.get(), point.position.index,
                                     group_id);
}

Status ContinueSurvivorLog(const std::string& data_directory, LogIndex index,
                           absl::FunctionRef<Result<std::vector<LogEntry>>()> read_next_entries) {
  ASSIGN_OR_RETURN(std::vector<LogEntry> entries, read_next_entries());
  // A writable Open replaces a lost end marker, which a refused command must not do.
  if (entries.empty()) return MakeOkStatus();
  const DataDirectory directory(GetPosixFileSystem(), data_directory);
  Result<RaftPersistentState> raft_state = directory.ReadRaftState();
  ASSIGN_OR_RETURN(const auto log, OpenSurvivorLog(directory));
  RETURN_IF_ERROR(log->TruncateAfter(index));
  while (!entries.empty()) {
    // As on a replica, no entry has a later epoch than the node.
    if (raft_state.IsOk() && raft_state->epoch < entries.back().GetEpoch()) {
      raft_state->epoch = entries.back().GetEpoch();
      raft_state->voted_for = NodeId{};
      raft_state->voted_for_boot_nonce = 0;
      RETURN_IF_ERROR(directory.WriteRaftState(*raft_state));
    }
    RETURN_IF_ERROR(log->Append(entries));
    ASSIGN_OR_RETURN(entries, read_next_entries());
  }
  return MakeOkStatus();
}

Status AppendSurvivorLog(const std::string& data_directory, const SurvivorState& state,
                         const std::string& source_directory, bool accepts_missing_end_marker) {
  constexpr StatusCode kCode = StatusCode::kObjectNotInPrerequisiteState;
  FileSystem& file_system = GetPosixFileSystem();
  ASSIGN_OR_RETURN(const NodeId source_id,
                   DataDirectory(file_system, source_directory).ReadNodeId());
  Status membership_status =
      state.membership.FindMember(source_id) != nullptr
          ? MakeOkStatus()
          : MakeError(kCode, "node {} in {} is not a member of this node's group", source_id,
                      source_directory);
  const std::string source_log_path = DataDirectory(file_system, source_directory).GetLogPath();
  ASSIGN_OR_RETURN(const bool has_source_log, file_system.HasPath(source_log_path));
  if (!has_source_log) RETURN_IF_ERROR(membership_status);
  ASSIGN_OR_RETURN(const auto log, OpenLogReadOnly(file_system, data_directory));
  ASSIGN_OR_RETURN(const auto source, Log::Open(file_system, {.directory = source_log_path,
                                                              .is_read_only = true,
                                                              .reference_log = log.get()}));
  const LogPosition last_position = source->GetLastPosition();
  Status completeness_status = CheckSourceLogIsComplete(
      DataDirectory(file_system, source_directory), source_directory,
      std::max(last_position, log->GetLastPosition()), accepts_missing_end_marker);
  if (last_position <= log->GetLastPosition()) {
    if (membership_status.IsOk()) return completeness_status;
    ASSIGN_OR_RETURN(const bool is_repetition,
                     WasAppendedBeforeForcing(DataDirectory(file_system, data_directory), *log,
                                              state, source_id, last_position));
    return is_repetition ? completeness_status : membership_status;
  }

  LogIndex index = log->GetLastPosition().index;
  while (index > state.applied_index && source->FindEpoch(index) != log->FindEpoch(index))
    index = index - 1;
  if (source->FindEpoch(index) != log->FindEpoch(index)) {
    return MakeError(kCode,
                     "the entries {} to {} in {} do not continue this log, which ends at index {}",
                     source->GetStartPosition().index + 1, last_position.index, source_directory,
                     log->GetLastPosition().index);
  }
  // Damage to the source must not leave a part of its entries here.
  ASSIGN_OR_RETURN(const auto memberships, ReadMembershipsAfter(*source, index));
  if (!HasJoinedLater(source_id, state.membership, memberships)) RETURN_IF_ERROR(membership_status);
  RETURN_IF_ERROR(completeness_status);
  return CopyEntriesAfter(data_directory, *source, index);
}

Status RestoreRetainedEngine(const std::string& data_directory,
                             const std::vector<std::string>& source_directories,
                             bool accepts_missing_end_marker) {
  FileSystem& file_system = GetPosixFileSystem();
  const DataDirectory directory(file_system, data_directory);
  const DataDirectory copy(file_system, directory.GetRetainedCopyPath());
  ASSIGN_OR_RETURN(const auto log, OpenLogReadOnly(file_system, data_directory));
  ASSIGN_OR_RETURN(const bool has_retained_log, file_system.HasPath(copy.GetLogPath()));
  if (!has_retained_log) {
    // The node has stopped before it replaced its log.
    ASSIGN_OR_RETURN(const DurablePoint point, copy.ReadDurablePoint());
    if (log->FindEpoch(point.position.index) == point.position.epoch)
      return directory.RestoreRetainedCopy();
  }
  const LogPosition start = log->GetStartPosition();
  Status status =
      MakeError(StatusCode::kObjectNotInPrerequisiteState,
                "the engine from before the seed needs the entries up to index {}", start.index)
          .WithHint("Pass a copy of the directory of each log-only voter to --append-log.");
  for (auto source = source_directories.begin();; ++source) {
    ASSIGN_OR_RETURN(const SurvivorState state, ReadSurvivorState(copy.GetPath()));
    ASSIGN_OR_RETURN(const auto retained_log, OpenLogReadOnly(file_system, copy.GetPath()));
    if (retained_log->FindEpoch(start.index) == start.epoch) break;
    if (source == source_directories.end()) return status;
    // A log that starts too late does not matter if a later one has the entries.
    const Status append_status =
        AppendSurvivorLog(copy.GetPath(), state, *source, accepts_missing_end_marker);
    if (!append_status.IsOk()) status = append_status;
  }
  // The node keeps exactly the entries that it has acknowledged, so it can remain a voter.
  {
    ASSIGN_OR_RETURN(const auto retained_log, OpenSurvivorLog(copy));
    RETURN_IF_ERROR(retained_log->TruncateAfter(start.index));
  }
  RETURN_IF_ERROR(CopyEntriesAfter(copy.GetPath(), *log, start.index));
  return directory.RestoreRetainedCopy();
}

Status ForceNewGroup(const std::string& data_directory, const GroupCredentials& credentials,
                     const SettingTexts& settings) {
  FileSystem& file_system = GetPosixFileSystem();
  const DataDirectory directory(file_system, data_directory);
  ASSIGN_OR_RETURN(const SurvivorState survivor, ReadSurvivorState(data_directory));
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  ASSIGN_OR_RETURN(const NodeId node_id, directory.ReadNodeId());
  ASSIGN_OR_RETURN(const RaftPersistentState old_state, ReadRaftStateIfIntact(directory));
  ASSIGN_OR_RETURN(const auto log, OpenSurvivorLog(directory));

  // The credentials come first: the entry below must never reach the old group.
  RETURN_IF_ERROR(ReplaceFileAtomically(file_system, JoinPath(data_directory, kCredentialsFileName),
                                        credentials.pem_text));
  RETURN_IF_ERROR(UpdateNodeConfig(data_directory, settings));

  // The operator has chosen this directory, even if it is a copy.
  RETURN_IF_ERROR(
      DiskConfirmation(file_system, GetPosixFileIdentity, data_directory).MarkAsOriginal());

  const LogPosition last_position = log->GetLastPosition();
  const Epoch epoch{ToInteger(std::max(old_state.epoch, last_position.epoch)) + 1};
  RETURN_IF_ERROR(directory.WriteRaftState({.epoch = epoch, .has_joined = true}));
  Membership membership{{{node_id, config.peer_address, config.sql_address}}};
  membership.group_format = survivor.membership.group_format;
  const LogEntry entry = LogEntry::Create({epoch, last_position.index + 1}, EntryType::kMembership,
                                          GetSystemWallTime(), EncodeMembership(membership));
  return log->Append({&entry, 1});
}

}  // namespace tallydb
