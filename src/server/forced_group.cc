#include "server/forced_group.h"

#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "engine/rocksdb_engine.h"

namespace tallydb {
namespace {

Status CheckLogCoversEngine(const DataDirectory& directory, const DurablePoint& point,
                            const Log& log) {
  ASSIGN_OR_RETURN(const bool is_waiting_for_seed, directory.IsWaitingForSeed());
  if (is_waiting_for_seed) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the node stopped during a seed, so it has entries {} to {} but no engine",
                     log.GetStartPosition().index + 1, log.GetLastPosition().index)
        .WithHint(
            "Use another survivor, or restore a backup. `tallydb log dump` prints those entries.");
  }
  const std::unique_ptr<EngineFactory> factory = CreateRocksDbEngineFactory({});
  ASSIGN_OR_RETURN(const auto engine,
                   factory->OpenEngine(directory.GetEnginePath(), EngineOpenMode::kReadOnly));
  RETURN_IF_ERROR(CheckEngineHoldsPoint(*engine, point));
  if (engine->GetHighestWrittenIndex() <= log.GetLastPosition().index &&
      log.FindEpoch(point.position.index) == point.position.epoch) {
    return MakeOkStatus();
  }
  return MakeError(
             StatusCode::kDataCorrupted,
             "the engine needs entries {} to {} for whole transactions, but the log holds {} to {}",
             point.position.index, engine->GetHighestWrittenIndex(),
             log.GetStartPosition().index + 1, log.GetLastPosition().index)
      .WithHint("Use another survivor, or restore a backup.");
}

}  // namespace

Result<SurvivorState> ReadSurvivorState(const std::string& data_directory) {
  const DataDirectory directory(GetPosixFileSystem(), data_directory);
  RETURN_IF_ERROR(directory.FinishSeedInstallation());
  ASSIGN_OR_RETURN(const auto log, OpenLogReadOnly(GetPosixFileSystem(), data_directory));
  ASSIGN_OR_RETURN(const RaftPersistentState raft_state, directory.ReadRaftState());
  ASSIGN_OR_RETURN(const DurablePoint point, directory.ReadDurablePoint());
  ASSIGN_OR_RETURN(const NodeId node_id, directory.ReadNodeId());
  RETURN_IF_ERROR(CheckLogCoversEngine(directory, point, *log));
  SurvivorState state{log->GetLastPosition(), raft_state.has_lost_entries, node_id,
                      point.membership.membership,
                      directory.ReadAdvisoryFile(AdvisoryFile::kEngineDamage)};
  RETURN_IF_ERROR(VisitEntries(*log, point.position.index + 1, state.last_position.index,
                               [&](const LogEntry& entry) -> Status {
                                 if (entry.GetType() != EntryType::kMembership)
                                   return MakeOkStatus();
                                 ASSIGN_OR_RETURN(state.membership,
                                                  DecodeMembership(entry.GetPayload()));
                                 return MakeOkStatus();
                               }));
  return state;
}

Status ForceNewGroup(const std::string& data_directory, const GroupCredentials& credentials,
                     const SettingTexts& settings) {
  FileSystem& file_system = GetPosixFileSystem();
  const DataDirectory directory(file_system, data_directory);
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  ASSIGN_OR_RETURN(const NodeId node_id, directory.ReadNodeId());
  ASSIGN_OR_RETURN(const RaftPersistentState old_state, directory.ReadRaftState());
  ASSIGN_OR_RETURN(const auto log, Log::Open(file_system, {.directory = directory.GetLogPath()}));

  // The credentials come first: the entry below must never reach the old group.
  RETURN_IF_ERROR(ReplaceFileAtomically(file_system, JoinPath(data_directory, kCredentialsFileName),
                                        credentials.pem_text));
  RETURN_IF_ERROR(UpdateNodeConfig(data_directory, settings));

  const LogPosition last_position = log->GetLastPosition();
  const Epoch epoch{ToInteger(std::max(old_state.epoch, last_position.epoch)) + 1};
  RETURN_IF_ERROR(directory.WriteRaftState({.epoch = epoch, .has_joined = true}));
  const Membership membership{{{node_id, config.peer_address, config.sql_address}}};
  const LogEntry entry = LogEntry::Create({epoch, last_position.index + 1}, EntryType::kMembership,
                                          GetSystemWallTime(), EncodeMembership(membership));
  return log->Append({&entry, 1});
}

}  // namespace tallydb
