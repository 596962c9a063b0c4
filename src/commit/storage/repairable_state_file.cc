#include "commit/storage/repairable_state_file.h"

#include <memory>
#include <vector>

#include "base/state_file.h"
#include "commit/storage/damage_registry.h"

namespace tallydb {

RepairableStateFile::RepairableStateFile(FileSystem& file_system, const std::string& path,
                                         uint32_t format_version)
    : file_system_(file_system), format_version_(format_version), paths_{path, path + ".copy"} {}

Result<bool> RepairableStateFile::HasAnyCopy() const {
  for (const std::string& path : paths_) {
    ASSIGN_OR_RETURN(const bool exists, file_system_.HasPath(path));
    if (exists) return true;
  }
  return false;
}

Result<std::string> RepairableStateFile::ReadPayload(absl::FunctionRef<bool()> is_copy_current) {
  const std::lock_guard lock(mutex_);
  Result<std::string> payload = ReadCopy(paths_.front());
  if (IsCopyDamaged(paths_.front(), payload.GetStatus()) && is_copy_current()) {
    if (Result<std::string> copy = ReadCopy(paths_.back()); copy.IsOk()) {
      // The disk works now, so a second failure is specific to the first copy.
      payload = ReadCopy(paths_.front());
      if (IsCopyDamaged(paths_.front(), payload.GetStatus())) payload = std::move(copy);
    }
  }
  payload_ = payload.IsOk() ? std::optional(*payload) : std::nullopt;
  return payload;
}

Status RepairableStateFile::WritePayload(std::string payload) {
  const std::lock_guard lock(mutex_);
  // An unchanged payload is written to measure the disk, for which one copy is enough.
  const bool is_unchanged = std::exchange(has_equal_copies_, false) && payload_ == payload;
  payload_.reset();
  // The log's thread writes the Raft state.
  std::vector<std::shared_ptr<void>> previous_files;
  for (const std::string& path : std::span(paths_).first(is_unchanged ? 1 : paths_.size())) {
    RETURN_IF_ERROR(
        WriteSyncedFile(file_system_, path + ".tmp", EncodeState(format_version_, payload)));
    previous_files.push_back(file_system_.DeferReclamation(path));
    RETURN_IF_ERROR(file_system_.Rename(path + ".tmp", path));
  }
  // The copies share this sync, because an election waits for it.
  RETURN_IF_ERROR(file_system_.SyncDirectory(GetParentDirectory(paths_.front())));
  has_equal_copies_ = true;
  payload_ = std::move(payload);
  return MakeOkStatus();
}

Status RepairableStateFile::VerifyCopies() const {
  for (const std::string& path : paths_) {
    Status status = ReadCopy(path).GetStatus();
    if (path == paths_.front() || status.GetCode() != StatusCode::kUndefinedFile) {
      RETURN_IF_ERROR(std::move(status));
    }
  }
  return MakeOkStatus();
}

Status RepairableStateFile::RepairCopies(absl::FunctionRef<void(const Status&)> report_damage) {
  const std::lock_guard lock(mutex_);
  if (!payload_) return MakeOkStatus();
  for (const std::string& path : paths_) {
    const Result<std::string> stored = ReadCopy(path);
    if (stored.IsOk() && *stored == *payload_) continue;
    if (IsCopyDamaged(path, stored.GetStatus())) report_damage(stored.GetStatus());
    RETURN_IF_ERROR(WriteStateFile(file_system_, path, format_version_, *payload_));
  }
  has_equal_copies_ = true;
  return MakeOkStatus();
}

Result<std::string> RepairableStateFile::ReadCopy(const std::string& path) const {
  ASSIGN_OR_RETURN(std::optional<std::string> payload,
                   ReadStateFile(file_system_, path, format_version_));
  if (!payload) return MakeError(StatusCode::kUndefinedFile, "file {} does not exist", path);
  return *std::move(payload);
}

bool RepairableStateFile::IsCopyDamaged(const std::string& path, const Status& read_status) const {
  if (path != paths_.front() && read_status.GetCode() == StatusCode::kUndefinedFile) return false;
  return IsDamage(read_status) || IsReadError(read_status);
}

}  // namespace tallydb
