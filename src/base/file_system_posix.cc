#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <filesystem>

#include "base/file_reclaimer.h"
#include "base/file_system.h"

namespace tallydb {
namespace {

Status CheckSystemCall(int result, std::string_view operation, const std::string& path) {
  return result == 0 ? MakeOkStatus() : MakeSystemError(errno, operation, path);
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::string path, bool is_direct)
      : descriptor_(descriptor), path_(std::move(path)), is_direct_(is_direct) {}
  ~PosixFile() override { close(descriptor_); }

  Result<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    size_t total_bytes = 0;
    while (total_bytes < buffer.size()) {
      const ssize_t read_bytes = pread(descriptor_, buffer.data() + total_bytes,
                                       buffer.size() - total_bytes, offset + total_bytes);
      if (read_bytes == 0) break;
      if (read_bytes > 0) {
        total_bytes += read_bytes;
      } else {
        RETURN_IF_ERROR(HandleTransferError(errno, "read"));
      }
    }
    return total_bytes;
  }

  Status Write(uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t written_bytes = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
      if (written_bytes >= 0) {
        bytes.remove_prefix(written_bytes);
        offset += written_bytes;
      } else {
        RETURN_IF_ERROR(HandleTransferError(errno, "write"));
      }
    }
    return MakeOkStatus();
  }

  Status Truncate(uint64_t size_bytes) override {
    return CheckSystemCall(ftruncate(descriptor_, size_bytes), "truncate", path_);
  }

  Status Sync() override { return CheckSystemCall(fdatasync(descriptor_), "sync", path_); }

  Status WriteBack() override {
    const int flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE;
    RETURN_IF_ERROR(CheckSystemCall(sync_file_range(descriptor_, 0, 0, flags), "sync", path_));
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
    return MakeOkStatus();
  }

  Status SyncWithMetadata() { return CheckSystemCall(fsync(descriptor_), "sync", path_); }

  Result<uint64_t> GetSizeBytes() override {
    struct stat attributes;
    RETURN_IF_ERROR(CheckSystemCall(fstat(descriptor_, &attributes), "stat", path_));
    return attributes.st_size;
  }

 private:
  // Returns OK if the transfer can be repeated. A device with sectors larger than kSectorSizeBytes
  // rejects a direct transfer with EINVAL before any I/O; the file then uses the page cache.
  Status HandleTransferError(int error_number, std::string_view operation) {
    if (error_number == EINTR) return MakeOkStatus();
    if (error_number == EINVAL && is_direct_.exchange(false)) {
      return CheckSystemCall(fcntl(descriptor_, F_SETFL, 0), "disable O_DIRECT on", path_);
    }
    return MakeSystemError(error_number, operation, path_);
  }

  const int descriptor_;
  const std::string path_;
  std::atomic<bool> is_direct_;
};

Result<std::unique_ptr<PosixFile>> OpenPosixFile(const std::string& path, OpenMode mode) {
  const bool is_read_only = mode == OpenMode::kReadOnly || mode == OpenMode::kDirectReadOnly;
  int flags = O_CLOEXEC | (is_read_only ? O_RDONLY : O_RDWR);
  if (mode == OpenMode::kCreate) flags |= O_CREAT | O_TRUNC;
  const int descriptor = open(path.c_str(), flags, 0600);
  if (descriptor < 0) return MakeSystemError(errno, "open", path);
  const bool is_direct = (mode == OpenMode::kDirect || mode == OpenMode::kDirectReadOnly) &&
                         fcntl(descriptor, F_SETFL, O_DIRECT) == 0;
  return std::make_unique<PosixFile>(descriptor, path, is_direct);
}

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    ASSIGN_OR_RETURN(auto file, OpenPosixFile(path, mode));
    return file;
  }

  Result<bool> HasPath(const std::string& path) override {
    std::error_code error;
    const bool exists = std::filesystem::exists(path, error);
    if (error) return MakeSystemError(error.value(), "stat", path);
    return exists;
  }

  Result<std::vector<std::string>> ListDirectory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator iterator(path, error), end; !error && iterator != end;
         iterator.increment(error)) {
      names.push_back(iterator->path().filename());
    }
    if (error) return MakeSystemError(error.value(), "list", path);
    std::ranges::sort(names);
    return names;
  }

  Status CreateDirectory(const std::string& path) override {
    if (mkdir(path.c_str(), 0700) == 0 || errno == EEXIST) return MakeOkStatus();
    return MakeSystemError(errno, "create directory", path);
  }

  Status Rename(const std::string& from, const std::string& to) override {
    return CheckSystemCall(rename(from.c_str(), to.c_str()), "rename", from);
  }

  Status Remove(const std::string& path) override {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    return error ? MakeSystemError(error.value(), "remove", path) : MakeOkStatus();
  }

  Status RemoveGradually(const std::string& path) override {
    const std::shared_ptr<void> small_file = DeferReclamation(path);
    Status status;
    RemoveFileGradually(path, [&] { status = Remove(path); });
    return status;
  }

  std::shared_ptr<void> DeferReclamation(const std::string& path) override {
    // Such a descriptor does not count for IsFileOpen.
    const int descriptor = open(path.c_str(), O_PATH | O_CLOEXEC);
    if (descriptor < 0) return nullptr;
    return {this, [descriptor](void*) { PostFileRelease([descriptor] { close(descriptor); }); }};
  }

  bool IsFileOpen(const std::string& path) override {
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return false;
    const bool is_open = ProbeWriteLease(descriptor) == EAGAIN;
    close(descriptor);
    return is_open;
  }

  Status SyncDirectory(const std::string& path) override {
    ASSIGN_OR_RETURN(const auto directory, OpenPosixFile(path, OpenMode::kReadOnly));
    return directory->SyncWithMetadata();
  }

  Result<DiskSpace> GetDiskSpace(const std::string& path) override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    if (error) return MakeSystemError(error.value(), "get the free space of", path);
    return DiskSpace{.available_bytes = space.available, .total_bytes = space.capacity};
  }
};

}  // namespace

Status CreateHardLink(const std::string& source_path, const std::string& path) {
  return CheckSystemCall(link(source_path.c_str(), path.c_str()), "link " + source_path + " to",
                         path);
}

FileSystem& GetPosixFileSystem() {
  static auto* const file_system = new PosixFileSystem;
  return *file_system;
}

}  // namespace tallydb
