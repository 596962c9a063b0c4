#pragma once

// Copies a directory of immutable files, such as an engine checkpoint, between nodes. The owner of
// the directory answers an RPC of its own with a manifest, and serves the chunks of its files.

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/executor.h"
#include "base/file_system.h"
#include "base/status.h"
#include "replication/transport/transport.h"

namespace tallydb {

inline constexpr std::string_view kReadFileMethod = "read_file";
inline constexpr uint32_t kFileChunkSizeBytes = 1 << 20;

// Serves exported directories through kReadFileMethod. Thread-safe.
class FileServer {
 public:
  // `handle_suspect_file`, if set, receives the name of each file that could not be read, or whose
  // copy failed its verification. It must not block.
  FileServer(Transport& transport, FileSystem& file_system, const Clock& clock,
             ExecutorFactory& executor_factory,
             std::function<void(const std::string& name)> handle_suspect_file = nullptr);
  ~FileServer();

  // Exports the record of files in `directory` (base/file_set.h) and its members, and returns the
  // manifest for FileDownload. Blocks on disk. When the download has finished, or has read nothing
  // for `idle_timeout`, `release` runs on the server's executor and can delete the directory. The
  // destructor does not run it.
  // With `removes_copied_files`, each file is removed as soon as the download has passed it.
  // `check_can_continue`, if set, runs before each read. Its error releases the export.
  Result<std::string> ExportDirectory(const std::string& directory, Duration idle_timeout,
                                      Task release, bool removes_copied_files = false,
                                      std::function<Status()> check_can_continue = nullptr);

 private:
  struct State;
  const std::unique_ptr<State> state_;
};

// Returns the checksum of the last 4 KiB of a file. Another size than `size_bytes` is
// kDataCorrupted.
Result<uint64_t> ComputeTailChecksum(FileSystem& file_system, const std::string& path,
                                     uint64_t size_bytes);

struct ExportedFile {
  std::string name;
  uint64_t size_bytes = 0;
  uint64_t tail_checksum = 0;
};

struct FileDownloadOptions {
  std::string peer_address;
  std::string manifest;
  // Created if missing. After success it holds exactly the files of the manifest, verified and
  // synced. A complete table file of an earlier download is kept if its name, its size and its last
  // 4 KiB, which hold its unique id, are the same.
  std::string directory;
  // Called once for each file of the manifest; true leaves it out of the download. Can be null.
  std::function<bool(const ExportedFile& file)> is_omitted_file;
  // Verifies the copy of a file that has no checksum in the manifest. Can be null.
  std::function<Status(std::string_view name, const std::string& path)> verify_file;
  // While it returns true, the download keeps the queues of the network and of both disks short,
  // at the cost of its rate. Can be null.
  std::function<bool()> has_foreground_load;
  uint64_t rate_limit_bytes_per_second = 0;  // Zero is unlimited.
  // Failed requests are retried at the same offset until none has succeeded for this long.
  Duration retry_timeout = std::chrono::seconds(10);
};

struct FileDownloadProgress {
  uint64_t copied_size_bytes = 0;
  uint64_t total_size_bytes = 0;
  // new_table_file_count and bytes_per_second omit the files of an earlier download.
  uint64_t new_table_file_count = 0;
  double bytes_per_second = 0;
};

// One download, on an executor of its own. The destructor cancels it.
class FileDownload {
 public:
  // `callback` runs once on that executor, unless cancelled, and must not destroy this object.
  FileDownload(FileDownloadOptions options, Transport& transport, FileSystem& file_system,
               const Clock& clock, ExecutorFactory& executor_factory,
               absl::AnyInvocable<void(Status)> callback);
  ~FileDownload();

  // Thread-safe.
  FileDownloadProgress GetProgress() const;

 private:
  class State;
  const std::shared_ptr<State> state_;
};

}  // namespace tallydb
