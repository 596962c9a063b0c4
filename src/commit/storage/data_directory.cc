#include "commit/storage/data_directory.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr char kLogOnlyTag = 1;  // Follows the node id in the identity file.
constexpr std::string_view kIdentityFile = "identity";
constexpr std::string_view kRaftStateFile = "raft_state";
constexpr std::string_view kDurablePointFile = "durable_point";
constexpr std::string_view kSeedPointFile = "seed_point";
constexpr std::string_view kLogStartPointFile = "log_start_point";
constexpr std::string_view kRestoredCopyDirectory = "restored";
constexpr std::array kAdvisoryFileNames = {"engine_damage", "committed_point", "scrub_state",
                                           "seed_donor"};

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
                   engine.GetHighestWrittenIndex(), point.position.index);
}

DataDirectory::DataDirectory(FileSystem& file_system, std::string path)
    : file_system_(file_system),
      path_(std::move(path)),
      identity_file_(file_system, JoinPath(path_, kIdentityFile), kFormatVersion),
      raft_state_file_(file_system, JoinPath(path_, kRaftStateFile), kFormatVersion),
      durable_point_file_(file_system, JoinPath(path_, kDurablePointFile), kFormatVersion) {}

Result<bool> DataDirectory::IsInitialized() const { return identity_file_.HasAnyCopy(); }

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
  return WriteInitialState(engine.get(), node_id, initial_membership, base_position);
}

Status DataDirectory::InitializeLogOnly(NodeId node_id,
                                        const Membership& initial_membership) const {
  ASSIGN_OR_RETURN(const bool is_initialized, IsInitialized());
  ASSIGN_OR_RETURN(const bool has_engine, file_system_.HasPath(GetEnginePath()));
  const std::optional<LogEndMarker> marker = Log::ReadEndMarker(file_system_, GetLogPath());
  if (is_initialized || has_engine || (marker && marker->last_position.index > LogIndex{1}))
    return MakeError(StatusCode::kDuplicateFile, "directory {} already holds data of a node",
                     path_);
  return WriteInitialState(nullptr, node_id, initial_membership, {});
}

Result<bool> DataDirectory::IsLogOnly() const {
  ASSIGN_OR_RETURN(const std::string identity, identity_file_.ReadPayload());
  return identity.size() > sizeof(NodeId) && identity[sizeof(NodeId)] == kLogOnlyTag;
}

Status DataDirectory::WriteInitialState(Engine* engine, NodeId node_id,
                                        const Membership& initial_membership,
                                        LogPosition base_position) const {
  ASSIGN_OR_RETURN(const std::unique_ptr<Log> log, ReplaceLog(base_position));
  DurablePoint point{.position = base_position};
  if (!initial_membership.members.empty()) {
    point.position = {Epoch{ToInteger(base_position.epoch) + 1}, base_position.index + 1};
    point.membership = {point.position.index, initial_membership};
    // The fixed time makes the entry identical on every founding member.
    const LogEntry entry = LogEntry::Create(point.position, EntryType::kMembership, WallTime(),
                                            EncodeMembership(initial_membership));
    RETURN_IF_ERROR(log->Append({&entry, 1}));
    if (engine != nullptr) {
      RETURN_IF_ERROR(engine->Write(point.position.index, {}));
      RETURN_IF_ERROR(engine->Sync());
    }
  }
  RETURN_IF_ERROR(WriteDurablePoint(point));
  RETURN_IF_ERROR(WriteRaftState({}));
  std::string identity;
  AppendBigEndian(identity, ToInteger(node_id));
  if (engine == nullptr) identity += kLogOnlyTag;
  return identity_file_.WritePayload(identity);
}

Result<NodeId> DataDirectory::ReadNodeId() const {
  ASSIGN_OR_RETURN(const std::string identity, identity_file_.ReadPayload());
  return NodeId{ByteReader(identity).ReadBigEndian<uint64_t>()};
}

Result<RaftPersistentState> DataDirectory::ReadRaftState() const {
  // A release before 0.3.0 does not update the second copy, and leaves a log without an end marker.
  const auto is_copy_current = [this] {
    return Log::ReadEndMarker(file_system_, GetLogPath()).has_value();
  };
  ASSIGN_OR_RETURN(const std::string bytes, raft_state_file_.ReadPayload(is_copy_current));
  return DecodeRaftState(bytes);
}

Status DataDirectory::WriteRaftState(const RaftPersistentState& state) const {
  return raft_state_file_.WritePayload(EncodeRaftState(state));
}

Result<DurablePoint> DataDirectory::ReadDurablePoint() const {
  ASSIGN_OR_RETURN(const std::string bytes, durable_point_file_.ReadPayload());
  return DecodeDurablePoint(bytes);
}

Status DataDirectory::WriteDurablePoint(const DurablePoint& point) const {
  return durable_point_file_.WritePayload(EncodeDurablePoint(point));
}

Status DataDirectory::VerifyStateFiles() const {
  for (const auto* file : {&identity_file_, &raft_state_file_, &durable_point_file_}) {
    RETURN_IF_ERROR(file->VerifyCopies());
  }
  return MakeOkStatus();
}

Status DataDirectory::RepairStateFiles(absl::FunctionRef<void(const Status&)> report_damage) const {
  for (auto* file : {&identity_file_, &raft_state_file_, &durable_point_file_}) {
    RETURN_IF_ERROR(file->RepairCopies(report_damage));
  }
  return MakeOkStatus();
}

std::string DataDirectory::GetAdvisoryPath(AdvisoryFile file) const {
  return JoinPath(path_, kAdvisoryFileNames.at(ToInteger(file)));
}

std::optional<std::string> DataDirectory::ReadAdvisoryFile(AdvisoryFile file) const {
  auto payload = ReadStateFile(file_system_, GetAdvisoryPath(file), kFormatVersion);
  if (payload.IsOk()) return *std::move(payload);
  spdlog::warn("continuing without an advisory file: {}", payload.GetStatus().GetMessage());
  return std::nullopt;
}

Status DataDirectory::WriteAdvisoryFile(AdvisoryFile file, std::string_view payload) const {
  return WriteStateFile(file_system_, GetAdvisoryPath(file), kFormatVersion, payload);
}

Status DataDirectory::RemoveAdvisoryFile(AdvisoryFile file) const {
  RETURN_IF_ERROR(file_system_.Remove(GetAdvisoryPath(file)));
  return file_system_.SyncDirectory(path_);
}

Status DataDirectory::DiscardEngine() const {
  // The seed directory distinguishes a discarded engine from a lost one.
  RETURN_IF_ERROR(CreateDurableDirectory(file_system_, GetSeedPath()));
  return MovePath(GetEnginePath(), GetDiscardedEnginePath());
}

Status DataDirectory::MovePath(const std::string& from, const std::string& to) const {
  ASSIGN_OR_RETURN(const bool has_source, file_system_.HasPath(from));
  if (!has_source) return MakeOkStatus();
  RETURN_IF_ERROR(file_system_.Remove(to));
  RETURN_IF_ERROR(file_system_.SyncDirectory(GetParentDirectory(to)));
  RETURN_IF_ERROR(file_system_.Rename(from, to));
  RETURN_IF_ERROR(file_system_.SyncDirectory(GetParentDirectory(to)));
  if (GetParentDirectory(from) == GetParentDirectory(to)) return MakeOkStatus();
  return file_system_.SyncDirectory(GetParentDirectory(from));
}

Status DataDirectory::RetainEngine() const {
  const DataDirectory copy(file_system_, GetRetainedCopyPath());
  ASSIGN_OR_RETURN(const std::string identity, identity_file_.ReadPayload());
  ASSIGN_OR_RETURN(const DurablePoint point, ReadDurablePoint());
  RETURN_IF_ERROR(CreateDurableDirectory(file_system_, GetSeedPath()));
  RETURN_IF_ERROR(CreateDurableDirectory(file_system_, copy.GetPath()));
  RETURN_IF_ERROR(copy.identity_file_.WritePayload(identity));
  RETURN_IF_ERROR(copy.WriteDurablePoint(point));
  return MovePath(GetEnginePath(), copy.GetEnginePath());
}

Result<bool> DataDirectory::HasRetainedCopy() const {
  return file_system_.HasPath(DataDirectory(file_system_, GetRetainedCopyPath()).GetEnginePath());
}

Result<bool> DataDirectory::HasAnyEngine() const {
  ASSIGN_OR_RETURN(const bool has_engine, file_system_.HasPath(GetEnginePath()));
  return has_engine ? true : HasRetainedCopy();
}

Status DataDirectory::DiscardRetainedCopy() const {
  return MovePath(GetRetainedCopyPath(), GetDiscardedEnginePath());
}

Status DataDirectory::RestoreRetainedCopy() const {
  RETURN_IF_ERROR(MovePath(GetRetainedCopyPath(), JoinPath(path_, kRestoredCopyDirectory)));
  return FinishRestoration();
}

// Every step can be repeated after a crash.
Status DataDirectory::FinishRestoration() const {
  const DataDirectory copy(file_system_, JoinPath(path_, kRestoredCopyDirectory));
  ASSIGN_OR_RETURN(const bool has_engine, file_system_.HasPath(copy.GetEnginePath()));
  if (has_engine) {
    ASSIGN_OR_RETURN(const DurablePoint point, copy.ReadDurablePoint());
    RETURN_IF_ERROR(MovePath(copy.GetLogPath(), GetLogPath()));
    RETURN_IF_ERROR(WriteDurablePoint(point));
    RETURN_IF_ERROR(MovePath(copy.GetEnginePath(), GetEnginePath()));
  }
  return file_system_.Remove(copy.GetPath());
}

Status DataDirectory::RestartLogAt(const DurablePoint& point) const {
  RETURN_IF_ERROR(DiscardEngine());
  return StartEmptyLogAt(point);
}

Status DataDirectory::StartEmptyLogAt(const DurablePoint& point) const {
  RETURN_IF_ERROR(WriteStateFile(file_system_, JoinPath(path_, kLogStartPointFile), kFormatVersion,
                                 EncodeDurablePoint(point)));
  return FinishLogReplacement(kLogStartPointFile);
}

Status DataDirectory::InstallSeed(const DurablePoint& point, bool keeps_log) const {
  if (!keeps_log) {
    RETURN_IF_ERROR(WriteStateFile(file_system_, JoinPath(path_, kSeedPointFile), kFormatVersion,
                                   EncodeDurablePoint(point)));
    return FinishLogReplacement(kSeedPointFile);
  }
  RETURN_IF_ERROR(DiscardEngine());
  RETURN_IF_ERROR(WriteDurablePoint(point));
  return MoveSeedToEngine();
}

Status DataDirectory::MoveSeedToEngine() const {
  RETURN_IF_ERROR(DiscardEngine());
  for (const AdvisoryFile file :
       {AdvisoryFile::kEngineDamage, AdvisoryFile::kScrubState, AdvisoryFile::kSeedDonor}) {
    RETURN_IF_ERROR(RemoveAdvisoryFile(file));
  }
  RETURN_IF_ERROR(file_system_.Rename(GetSeedPath(), GetEnginePath()));
  return file_system_.SyncDirectory(path_);
}

Result<bool> DataDirectory::IsInstallingSeed() const {
  return file_system_.HasPath(JoinPath(path_, kSeedPointFile));
}

Result<bool> DataDirectory::IsWaitingForSeed() const {
  ASSIGN_OR_RETURN(const bool has_engine, file_system_.HasPath(GetEnginePath()));
  if (has_engine) return false;
  return file_system_.HasPath(GetSeedPath());
}

Status DataDirectory::FinishSeedInstallation() const {
  RETURN_IF_ERROR(FinishRestoration());
  RETURN_IF_ERROR(FinishLogReplacement(kLogStartPointFile));
  RETURN_IF_ERROR(FinishLogReplacement(kSeedPointFile));
  ASSIGN_OR_RETURN(const bool has_engine, file_system_.HasPath(GetEnginePath()));
  return has_engine ? DiscardRetainedCopy() : MakeOkStatus();
}

// Every step can be repeated after a crash.
Status DataDirectory::FinishLogReplacement(std::string_view intent_name) const {
  const std::string intent_path = JoinPath(path_, intent_name);
  ASSIGN_OR_RETURN(const std::optional<std::string> intent,
                   ReadStateFile(file_system_, intent_path, kFormatVersion));
  if (!intent) return MakeOkStatus();
  ASSIGN_OR_RETURN(const DurablePoint point, DecodeDurablePoint(*intent));
  ASSIGN_OR_RETURN(const bool has_seed, file_system_.HasPath(GetSeedPath()));
  if (has_seed && intent_name == kSeedPointFile) RETURN_IF_ERROR(MoveSeedToEngine());
  ASSIGN_OR_RETURN(const bool has_retained_copy, HasRetainedCopy());
  if (has_retained_copy) {
    // Only the first log continues the retained engine.
    const std::string path = DataDirectory(file_system_, GetRetainedCopyPath()).GetLogPath();
    ASSIGN_OR_RETURN(const bool has_retained_log, file_system_.HasPath(path));
    if (!has_retained_log) RETURN_IF_ERROR(MovePath(GetLogPath(), path));
  }
  RETURN_IF_ERROR(ReplaceLog(point.position).GetStatus());
  RETURN_IF_ERROR(WriteDurablePoint(point));
  RETURN_IF_ERROR(file_system_.Remove(intent_path));
  return file_system_.SyncDirectory(path_);
}

Result<std::unique_ptr<Log>> DataDirectory::ReplaceLog(LogPosition start) const {
  RETURN_IF_ERROR(file_system_.Remove(GetLogPath()));
  RETURN_IF_ERROR(file_system_.SyncDirectory(path_));
  ASSIGN_OR_RETURN(std::unique_ptr<Log> log, Log::Open(file_system_, {.directory = GetLogPath()}));
  if (start != LogPosition{}) RETURN_IF_ERROR(log->Reset(start));
  return log;
}

}  // namespace tallydb
