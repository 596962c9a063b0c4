#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace tallydb {

// An open file. Every method can block on the disk. Thread-safe.
class File {
 public:
  virtual ~File() = default;
  // Fills `buffer` from `offset` and returns the byte count, which is short only at the file's end.
  virtual Result<size_t> Read(uint64_t offset, std::span<char> buffer) = 0;
  virtual Status Write(uint64_t offset, std::string_view bytes) = 0;
  virtual Status Truncate(uint64_t size_bytes) = 0;
  // Makes the content and size durable, but not the name. After a failure the unsynced writes can
  // be lost although they are readable and a later Sync succeeds, so never retry.
  virtual Status Sync() = 0;
  // For a long sequential write. Waits for the previous call's writeback, evicts those pages from
  // the page cache, and starts the next writeback. It makes nothing durable, and fails like Sync.
  virtual Status WriteBack() { return MakeOkStatus(); }
  virtual Result<uint64_t> GetSizeBytes() = 0;
};

enum class OpenMode : uint8_t {
  kReadOnly,
  kReadWrite,
  kCreate,  // Creates the file with mode 0600, or truncates it.
  // As kReadWrite, bypassing the page cache if the file system can. Offsets and sizes must be
  // multiples of kSectorSizeBytes, and buffer addresses multiples of kDirectBufferAlignment.
  kDirect,
  kDirectReadOnly,  // Use it through DirectReader (direct_reader.h).
};

inline constexpr size_t kSectorSizeBytes = 512;
inline constexpr size_t kDirectBufferAlignment = 4096;

struct DiskSpace {
  uint64_t available_bytes = 0;
  uint64_t total_bytes = 0;
};

// A missing path is kUndefinedFile. A created, renamed or removed name is durable only after
// SyncDirectory of its parent. Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual Result<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) = 0;
  virtual Result<bool> HasPath(const std::string& path) = 0;
  // Returns the sorted names of the files and directories in `path`.
  virtual Result<std::vector<std::string>> ListDirectory(const std::string& path) = 0;
  // Creates one directory with mode 0700. Succeeds if it exists.
  virtual Status CreateDirectory(const std::string& path) = 0;
  // Renames a file, replacing `to` atomically, or a directory, if `to` does not exist.
  virtual Status Rename(const std::string& from, const std::string& to) = 0;
  // Removes a file, or a directory with its content. Succeeds if `path` does not exist.
  virtual Status Remove(const std::string& path) = 0;
  // Removes a file without waiting until its space is free; see base/file_reclaimer.h.
  virtual Status RemoveGradually(const std::string& path) { return Remove(path); }
  // While the result lives, removing or replacing the file at `path` frees none of its blocks. A
  // background thread frees them afterwards: with the mount option `discard`, that waits for the
  // disk.
  virtual std::shared_ptr<void> DeferReclamation(const std::string& /*path*/) { return nullptr; }
  // True if any process has the file open; false if that is unknown.
  virtual bool IsFileOpen(const std::string& /*path*/) { return false; }
  virtual Status SyncDirectory(const std::string& path) = 0;
  virtual Result<DiskSpace> GetDiskSpace(const std::string& path) = 0;
};

FileSystem& GetPosixFileSystem();

std::string JoinPath(std::string_view directory, std::string_view name);
std::string GetParentDirectory(std::string_view path);

// True if `status` is, or quotes, the error of a File::Read.
bool IsReadError(const Status& status);

Result<std::string> ReadWholeFile(FileSystem& file_system, const std::string& path);
// Creates or truncates `path`, writes `content` and syncs the file, but not its directory.
Status WriteSyncedFile(FileSystem& file_system, const std::string& path, std::string_view content);
// Durable on return. A crash leaves the old or the new content.
Status ReplaceFileAtomically(FileSystem& file_system, const std::string& path,
                             std::string_view content);
// On the POSIX file system. An existing `path` is kDuplicateFile.
Status CreateHardLink(const std::string& source_path, const std::string& path);
// Creates `path` if it is missing, and syncs its parent.
Status CreateDurableDirectory(FileSystem& file_system, const std::string& path);

}  // namespace tallydb
