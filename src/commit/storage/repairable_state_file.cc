#include "commit/storage/repairable_state_file.h"

#include "base/state_file.h"
#include "commit/storage/damage_registry.h"

namespace tallydb {

RepairableStateFile::RepairableStateFile(FileSystem& file_system, const std::string& path,
                                         uint32_t format_version, bool has_copy)
    : file_system_(file_system), format_version_(format_version), paths_{path} {
  if (has_copy) paths_.push_back(path + ".copy");
}

Result<bool> RepairableStateFile::HasAnyCopy() const {
  for (const std::string& path : paths_) {
    ASSIGN_OR_RETURN(const bool exists, file_system_.HasPath(path));
    if (exists) return true;
  }
  return false;
}

Result<std::string> RepairableStateFile::ReadPayload() {
  const std::lock_guard lock(mutex_);
  Result<std::string> payload = ReadCopy(paths_.front());
  if (paths_.size() > 1 && IsCopyDamaged(paths_.front(), payload.GetStatus())) {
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
  payload_.reset();
  for (const std::string& path : paths_) {
    RETURN_IF_ERROR(WriteStateFile(file_system_, path, format_version_, payload));
  }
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
