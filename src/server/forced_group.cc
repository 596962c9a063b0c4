#include "server/forced_group.h"

#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "server/node_directory.h"

namespace tallydb {

Result<SurvivorState> ReadSurvivorState(const std::string& data_directory) {
  ASSIGN_OR_RETURN(const auto log, OpenLogReadOnly(GetPosixFileSystem(), data_directory));
  ASSIGN_OR_RETURN(const RaftPersistentState state,
                   DataDirectory(GetPosixFileSystem(), data_directory).ReadRaftState());
  return SurvivorState{log->GetLastPosition(), state.has_lost_entries};
}

Status ForceNewGroup(const std::string& data_directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const DataDirectory directory(file_system, data_directory);
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  ASSIGN_OR_RETURN(const NodeId node_id, directory.ReadNodeId());
  ASSIGN_OR_RETURN(const RaftPersistentState old_state, directory.ReadRaftState());
  RETURN_IF_ERROR(directory.FinishSeedInstallation());
  ASSIGN_OR_RETURN(const auto log, Log::Open(file_system, {.directory = directory.GetLogPath()}));

  // The credentials come first: the entry below must never reach the old group.
  ASSIGN_OR_RETURN(const GroupCredentials credentials, GenerateGroupCredentials());
  RETURN_IF_ERROR(ReplaceFileAtomically(file_system, JoinPath(data_directory, kCredentialsFileName),
                                        credentials.pem_text));
  RETURN_IF_ERROR(UpdateNodeConfig(data_directory, {{"is_voter", "true"}}));

  const LogPosition last_position = log->GetLastPosition();
  const Epoch epoch{ToInteger(std::max(old_state.epoch, last_position.epoch)) + 1};
  RETURN_IF_ERROR(directory.WriteRaftState({.epoch = epoch, .has_joined = true}));
  const Membership membership{{{node_id, config.peer_address, config.sql_address}}};
  const LogEntry entry = LogEntry::Create({epoch, last_position.index + 1}, EntryType::kMembership,
                                          GetSystemWallTime(), EncodeMembership(membership));
  return log->Append({&entry, 1});
}

}  // namespace tallydb
