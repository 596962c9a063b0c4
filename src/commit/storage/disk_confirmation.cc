#include "commit/storage/disk_confirmation.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb {
namespace {

constexpr uint32_t kFileIdentityFormatVersion = 1;

}  // namespace

Result<std::string> GetPosixFileIdentity(const std::string& path) {
  struct statx attributes {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &attributes) != 0)
    return MakeSystemError(errno, "statx", path);
  // The device number can change at a reboot. A new file can reuse the inode of a deleted one.
  std::string identity;
  AppendBigEndian<uint64_t>(identity, attributes.stx_ino);
  if ((attributes.stx_mask & STATX_BTIME) != 0) {
    AppendBigEndian<uint64_t>(identity, attributes.stx_btime.tv_sec);
    AppendBigEndian<uint32_t>(identity, attributes.stx_btime.tv_nsec);
  }
  return identity;
}

Result<bool> DiskConfirmation::IsDirectoryCopy() const {
  ASSIGN_OR_RETURN(const std::optional<bool> is_original, HoldsOwnIdentity(kOriginFileName));
  return !is_original.value_or(true);
}

Result<bool> DiskConfirmation::HasOrigin() const {
  return file_system_.HasPath(JoinPath(data_directory_, kOriginFileName));
}

Status DiskConfirmation::MarkAsOriginal() const { return WriteOwnIdentity(kOriginFileName); }

Status DiskConfirmation::WriteConfirmation() const {
  return WriteOwnIdentity(kConfirmationFileName);
}

Result<bool> DiskConfirmation::ConsumeConfirmation() const {
  ASSIGN_OR_RETURN(const std::optional<bool> is_valid, HoldsOwnIdentity(kConfirmationFileName));
  if (!is_valid) return false;
  const std::string path = JoinPath(data_directory_, kConfirmationFileName);
  RETURN_IF_ERROR(*is_valid ? file_system_.Rename(path, JoinPath(data_directory_, kOriginFileName))
                            : file_system_.Remove(path));
  RETURN_IF_ERROR(file_system_.SyncDirectory(data_directory_));
  if (*is_valid) spdlog::warn("the operator confirms that the data directory is not an older copy");
  return *is_valid;
}

Status DiskConfirmation::WriteOwnIdentity(std::string_view name) const {
  const std::string path = JoinPath(data_directory_, name);
  const std::string temporary_path = path + ".tmp";
  RETURN_IF_ERROR(file_system_.OpenFile(temporary_path, OpenMode::kCreate).GetStatus());
  ASSIGN_OR_RETURN(const std::string identity, get_file_identity_(temporary_path));
  RETURN_IF_ERROR(WriteSyncedFile(file_system_, temporary_path,
                                  EncodeState(kFileIdentityFormatVersion, identity)));
  RETURN_IF_ERROR(file_system_.Rename(temporary_path, path));
  return file_system_.SyncDirectory(data_directory_);
}

Result<std::optional<bool>> DiskConfirmation::HoldsOwnIdentity(std::string_view name) const {
  const std::string path = JoinPath(data_directory_, name);
  ASSIGN_OR_RETURN(const bool exists, file_system_.HasPath(path));
  if (!exists) return std::optional<bool>();
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(file_system_, path));
  ASSIGN_OR_RETURN(const std::string identity, get_file_identity_(path));
  return std::optional(content == EncodeState(kFileIdentityFormatVersion, identity));
}

}  // namespace tallydb
