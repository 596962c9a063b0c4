#include "server/pid_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/file_system.h"

namespace tallydb {
namespace {

constexpr std::string_view kPidFileName = "tallydb.pid";
constexpr struct flock kWholeFileLock {
  .l_type = F_WRLCK, .l_whence = SEEK_SET
};

}  // namespace

Result<PidFile> PidFile::Acquire(const std::string& data_directory) {
  const std::string path = JoinPath(data_directory, kPidFileName);
  while (true) {
    UniqueDescriptor descriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!descriptor.IsOpen()) return MakeSystemError(errno, "open", path);
    PidFile file(path, std::move(descriptor));
    if (fcntl(file.descriptor_.Get(), F_SETLK, &kWholeFileLock) != 0) {
      if (errno != EAGAIN && errno != EACCES) return MakeSystemError(errno, "lock", path);
      return MakeError(StatusCode::kObjectInUse, "data directory \"{}\" is in use by process {}",
                       data_directory, file.FindOwner().value_or(0));
    }
    // The previous owner can have removed the file between the open and the lock.
    struct stat attributes {};
    if (fstat(file.descriptor_.Get(), &attributes) != 0)
      return MakeSystemError(errno, "stat", path);
    if (attributes.st_nlink > 0) return file;
  }
}

Result<PidFile> PidFile::OpenForObservation(const std::string& data_directory) {
  std::string path = JoinPath(data_directory, kPidFileName);
  UniqueDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.IsOpen() && errno != ENOENT) return MakeSystemError(errno, "open", path);
  return PidFile(std::move(path), std::move(descriptor));
}

std::optional<pid_t> PidFile::FindOwner() const {
  struct flock lock = kWholeFileLock;
  if (fcntl(descriptor_.Get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

Status PidFile::WriteProcessId() const {
  const std::string text = fmt::format("{}\n", getpid());
  if (ftruncate(descriptor_.Get(), 0) != 0 ||
      pwrite(descriptor_.Get(), text.data(), text.size(), 0) < 0) {
    return MakeSystemError(errno, "write", path_);
  }
  return MakeOkStatus();
}

void PidFile::Remove() const { unlink(path_.c_str()); }

}  // namespace tallydb
