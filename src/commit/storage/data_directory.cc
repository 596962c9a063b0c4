#include "commit/storage/data_directory.h"

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kIdentityFile = "identity";
constexpr std::string_view kRaftStateFile = "raft_state";
constexpr std::string_view kDurablePointFile = "durable_point";
constexpr std::string_view kSeedPointFile = "seed_point";

}  // namespace

std::string EncodeDurablePoint(const DurablePoint& point) {
  std::string bytes;
  AppendVarint(bytes, ToInteger(point.position.epoch));
  AppendVarint(bytes, ToInteger(point.position.index));
  AppendVarint(bytes, ToInteger(point.membership.index));
  if (point.membership.index != LogIndex{}) bytes += EncodeMembership(point.membership.membership);
  return bytes;
}

Result<DurablePoint> DecodeDurablePoint(std::string_view bytes) {
  ByteReader reader(bytes);
  DurablePoint point{.position = {Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}},
                     .membership = {.index = LogIndex{reader.ReadVarint()}}};
  if (reader.HasFailed() || point.membership.index > point.position.index) {
    return MakeError(StatusCode::kDataCorrupted, "malformed durable point");
  }
  if (point.membership.index != LogIndex{}) {
    ASSIGN_OR_RETURN(point.membership.membership, DecodeMembership(reader.GetRemaining()));
  }
  return point;
}

Status CheckEngineHoldsPoint(const Engine& engine, const DurablePoint& point) {
  if (engine.GetHighestWrittenIndex() >= point.position.index) return MakeOkStatus();
  return MakeError(StatusCode::kDataCorrupted,
                   "the engine ends at entry {}, but it once held entry {} durably",
                   engine.GetHighestWrittenIndex(), point.position.index)
      .WithHint("Erase the data directory and let the node join again, or restore a backup.");
}

Result<bool> DataDirectory::IsInitialized() const {
  return file_system_.HasPath(JoinPath(path_, kIdentityFile));
}

Status DataDirectory::Initialize(EngineFactory& engine_factory, NodeId node_id,
                                 const Membership& initial_membership,
                                 LogPosition base_position) const {
  ASSIGN_OR_RETURN(const bool is_initialized, IsInitialized());
  if (is_initialized) {
    return MakeError(StatusCode::kDuplicateFile, "directory {} already holds a node", path_);
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine,
                   engine_factory.OpenEngine(GetEnginePath(), EngineOpenMode::kCreate));
  // A directory that has lost only its identity file must not be mistaken for a new one.
  if (engine->GetHighestWrittenIndex() > base_position.index + 1) {
    return MakeError(StatusCode::kDataCorrupted, "directory {} holds data but no {} file", path_,
                     kIdentityFile);
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Log> log, ReplaceLog(base_position));
  DurablePoint point{.position = base_position};
  if (!initial_membership.members.empty()) {
    point.position = {Epoch{ToInteger(base_position.epoch) + 1}, base_position.index + 1};
    point.membership = {point.position.index, initial_membership};
    // The fixed time makes the entry identical on every founding member.
    const LogEntry entry = LogEntry::Create(point.position, EntryType::kMembership, WallTime(),
                                            EncodeMembership(initial_membership));
    RETURN_IF_ERROR(log->Append({&entry, 1}));
    RETURN_IF_ERROR(engine->Write(point.position.index, {}));
    RETURN_IF_ERROR(engine->Sync());
  }
  RETURN_IF_ERROR(WriteDurablePoint(point));
  RETURN_IF_ERROR(WriteRaftState({}));
  std::string identity;
  AppendBigEndian(identity, ToInteger(node_id));
  return WriteFile(kIdentityFile, identity);
}

Result<NodeId> DataDirectory::ReadNodeId() const {
  ASSIGN_OR_RETURN(const std::string identity, ReadRequiredFile(kIdentityFile));
  return NodeId{ByteReader(identity).ReadBigEndian<uint64_t>()};
}

Result<RaftPersistentState> DataDirectory::ReadRaftState() const {
  ASSIGN_OR_RETURN(const std::string bytes, ReadRequiredFile(kRaftStateFile));
  return DecodeRaftState(bytes);
}

Status DataDirectory::WriteRaftState(const RaftPersistentState& state) const {
  return WriteFile(kRaftStateFile, EncodeRaftState(state));
}

Result<DurablePoint> DataDirectory::ReadDurablePoint() const {
  ASSIGN_OR_RETURN(const std::string bytes, ReadRequiredFile(kDurablePointFile));
  return DecodeDurablePoint(bytes);
}

Status DataDirectory::WriteDurablePoint(const DurablePoint& point) const {
  return WriteFile(kDurablePointFile, EncodeDurablePoint(point));
}

Status DataDirectory::BeginSeedInstallation(const DurablePoint& point) const {
  return WriteFile(kSeedPointFile, EncodeDurablePoint(point));
}

Result<bool> DataDirectory::IsInstallingSeed() const {
  return file_system_.HasPath(JoinPath(path_, kSeedPointFile));
}

// Every step can be repeated after a crash.
Status DataDirectory::FinishSeedInstallation() const {
  ASSIGN_OR_RETURN(const bool is_installing, IsInstallingSeed());
  if (!is_installing) return MakeOkStatus();
  ASSIGN_OR_RETURN(const std::string bytes, ReadRequiredFile(kSeedPointFile));
  ASSIGN_OR_RETURN(const DurablePoint point, DecodeDurablePoint(bytes));
  ASSIGN_OR_RETURN(const bool has_seed, file_system_.HasPath(GetSeedPath()));
  if (has_seed) {
    RETURN_IF_ERROR(file_system_.Remove(GetEnginePath()));
    RETURN_IF_ERROR(file_system_.SyncDirectory(path_));
    RETURN_IF_ERROR(file_system_.Rename(GetSeedPath(), GetEnginePath()));
    RETURN_IF_ERROR(file_system_.SyncDirectory(path_));
  }
  RETURN_IF_ERROR(ReplaceLog(point.position).GetStatus());
  RETURN_IF_ERROR(WriteDurablePoint(point));
  RETURN_IF_ERROR(file_system_.Remove(JoinPath(path_, kSeedPointFile)));
  return file_system_.SyncDirectory(path_);
}

Result<std::string> DataDirectory::ReadRequiredFile(std::string_view name) const {
  const std::string path = JoinPath(path_, name);
  ASSIGN_OR_RETURN(std::optional<std::string> payload,
                   ReadStateFile(file_system_, path, kFormatVersion));
  if (!payload) return MakeError(StatusCode::kUndefinedFile, "file {} does not exist", path);
  return *std::move(payload);
}

Status DataDirectory::WriteFile(std::string_view name, std::string_view payload) const {
  return WriteStateFile(file_system_, JoinPath(path_, name), kFormatVersion, payload);
}

Result<std::unique_ptr<Log>> DataDirectory::ReplaceLog(LogPosition start) const {
  RETURN_IF_ERROR(file_system_.Remove(GetLogPath()));
  RETURN_IF_ERROR(file_system_.SyncDirectory(path_));
  ASSIGN_OR_RETURN(std::unique_ptr<Log> log, Log::Open(file_system_, {.directory = GetLogPath()}));
  if (start != LogPosition{}) RETURN_IF_ERROR(log->Reset(start));
  return log;
}

}  // namespace tallydb
