#include "commit/seeding/checkpoint_exporter.h"

#include <spdlog/spdlog.h>

#include "engine/checkpoint.h"

namespace tallydb {
namespace {

constexpr Duration kDownloadIdleTimeout = std::chrono::seconds(30);
constexpr int kMaximumOpenBackupCount = 32;

}  // namespace

std::string EncodeExportedCheckpoint(const CommitNode::ExportedCheckpoint& checkpoint) {
  std::string bytes;
  AppendLengthPrefixed(bytes, EncodeDurablePoint(checkpoint.point));
  AppendVarint(bytes, ToInteger(checkpoint.epoch));
  return bytes + checkpoint.manifest;
}

Result<CommitNode::ExportedCheckpoint> DecodeExportedCheckpoint(std::string_view bytes) {
  ByteReader reader(bytes);
  ASSIGN_OR_RETURN(DurablePoint point, DecodeDurablePoint(reader.ReadLengthPrefixed()));
  const Epoch epoch{reader.ReadVarint()};
  if (reader.HasFailed()) {
    return MakeError(StatusCode::kProtocolViolation, "malformed checkpoint description");
  }
  return CommitNode::ExportedCheckpoint{std::move(point), epoch,
                                        std::string(reader.GetRemaining())};
}

CheckpointExporter::CheckpointExporter(NodeContext& context, Storage& storage, Applier& applier,
                                       Maintenance& maintenance)
    : context_(context),
      storage_(storage),
      applier_(applier),
      maintenance_(maintenance),
      file_server_(std::in_place, context.environment.transport, context.environment.file_system,
                   context.environment.clock, context.environment.executor_factory,
                   [&context](const std::string& name) { context.damage.AddSuspectFile(name); }),
      executor_(context.environment.executor_factory, "checkpoint") {}

void CheckpointExporter::ExportCheckpoint(CheckpointPurpose purpose, std::string receiver_damage,
                                          ResultCallback<CommitNode::ExportedCheckpoint> callback) {
  executor_.Post([this, purpose, receiver_damage = std::move(receiver_damage),
                  callback = GuaranteedCallback(std::move(callback))]() mutable {
    callback(CreateExport(purpose, receiver_damage));
  });
}

void CheckpointExporter::Stop() {
  executor_.Stop();
  file_server_.reset();
}

// A seed of release 0.1.0 can have copied one damaged file to every node. Each receiver that lacks
// space would then discard its engine for a copy that fails.
Status CheckpointExporter::VerifyFilesNamedIn(const std::string& message) {
  const CommitEnvironment& environment = context_.environment;
  for (const FileSetMember& file : storage_.engine->ListTableFiles()) {
    if (message.find(file.name) == std::string::npos) continue;
    Status status = VerifyEngineFile(environment.file_system, environment.engine_factory,
                                     context_.directory.GetEnginePath(), file);
    if (!status.IsOk()) context_.damage.AddSuspectFile(file.name);
    RETURN_IF_ERROR(std::move(status));
  }
  return MakeOkStatus();
}

Result<CommitNode::ExportedCheckpoint> CheckpointExporter::CreateExport(
    CheckpointPurpose purpose, const std::string& receiver_damage) {
  if (purpose == CheckpointPurpose::kBackup && open_backup_count_ >= kMaximumOpenBackupCount) {
    return MakeError(StatusCode::kProgramLimitExceeded, "node {} already serves {} backups",
                     context_.options.peer_address, kMaximumOpenBackupCount);
  }
  context_.damage.CollectFindings(*storage_.engine);
  if (context_.damage.HasEngineDamage()) {
    return MakeError(StatusCode::kDataCorrupted, "node {} is damaged: {}",
                     context_.options.peer_address, context_.damage.GetStatus().engine_damage);
  }
  // No node finishes its recovery before a majority votes and holds a no-op entry, and that
  // majority can need a seed first.
  // An engine that is ahead of the log can hold entries that the group lacks.
  const bool can_seed_voters =
      purpose == CheckpointPurpose::kSeed &&
      storage_.engine->GetHighestWrittenIndex() <= storage_.log->GetLastPosition().index &&
      applier_.GetAppliedIndex() >= storage_.engine->GetDurableIndex();
  if (context_.publisher.GetRoleAndEpoch().first == NodeRole::kUnavailable && !can_seed_voters) {
    return MakeError(StatusCode::kCannotConnectNow, "the node has not finished its recovery");
  }
  RETURN_IF_ERROR(VerifyFilesNamedIn(receiver_damage));
  const std::string parent = context_.directory.GetCheckpointsPath();
  RETURN_IF_ERROR(context_.environment.file_system.CreateDirectory(parent));
  const std::string directory = JoinPath(parent, std::to_string(++checkpoint_count_));
  Result<CommitNode::ExportedCheckpoint> checkpoint = ExportToDirectory(purpose, directory);
  if (!checkpoint.IsOk()) RemoveCheckpoint(directory);
  return checkpoint;
}

// A checkpoint retains the files that compactions replace, so a backup ends when the disk becomes
// full. A disk that was already full can be backed up.
std::function<Status()> CheckpointExporter::MakeSpaceCheck() const {
  const auto is_space_low = [this] { return context_.disk_space_fitness == NodeFitness::kUnfit; };
  return [this, is_space_low, was_low = is_space_low()]() mutable {
    const bool is_low = is_space_low();
    if (std::exchange(was_low, is_low) || !is_low) return MakeOkStatus();
    return MakeError(StatusCode::kDiskFull,
                     "node {} has released the checkpoint, because its disk is full",
                     context_.options.peer_address);
  };
}

Result<CommitNode::ExportedCheckpoint> CheckpointExporter::ExportToDirectory(
    CheckpointPurpose purpose, const std::string& directory) {
  const bool is_backup = purpose == CheckpointPurpose::kBackup;
  std::shared_ptr<void> log_retention = maintenance_.RetainLog();
  Result<LogIndex> created_index = storage_.engine->CreateCheckpoint(directory);
  if (created_index.GetStatus().GetCode() == StatusCode::kDataCorrupted) {
    context_.damage.ReportEngineDamage(created_index.GetStatus().GetMessage());
  }
  ASSIGN_OR_RETURN(const LogIndex index, std::move(created_index));
  const std::optional<Epoch> epoch = storage_.log->FindEpoch(index);
  if (!epoch) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "entry {} was purged while its checkpoint was created", index);
  }
  ASSIGN_OR_RETURN(std::string manifest,
                   file_server_->ExportDirectory(
                       directory, kDownloadIdleTimeout,
                       [this, directory, is_backup, log_retention = std::move(log_retention)] {
                         RemoveCheckpoint(directory);
                         if (is_backup) --open_backup_count_;
                       },
                       /*removes_copied_files=*/true, is_backup ? MakeSpaceCheck() : nullptr));
  if (is_backup) ++open_backup_count_;
  return CommitNode::ExportedCheckpoint{{{*epoch, index}, applier_.GetMembershipAt(index)},
                                        context_.publisher.GetRoleAndEpoch().second,
                                        std::move(manifest)};
}

void CheckpointExporter::RemoveCheckpoint(const std::string& directory) {
  const Status status = context_.environment.file_system.Remove(directory);
  if (!status.IsOk()) spdlog::warn("cannot remove a checkpoint: {}", status.GetMessage());
}

}  // namespace tallydb
