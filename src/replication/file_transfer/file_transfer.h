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
  FileServer(Transport& transport, FileSystem& file_system, const Clock& clock,
             ExecutorFactory& executor_factory);
  ~FileServer();

  // Exports the files directly in `directory` and returns the manifest for FileDownload. Blocks on
  // disk. When the download has finished, or has read nothing for `idle_timeout`, `release` runs
  // on the server's executor and can delete the directory. The destructor does not run it.
  Result<std::string> ExportDirectory(const std::string& directory, Duration idle_timeout,
                                      Task release);

 private:
  struct State;
  const std::unique_ptr<State> state_;
};

struct ExportedFile {
  std::string name;
  uint64_t size_bytes = 0;
  uint64_t tail_checksum = 0;  // Of the last 4 KiB.
};

struct FileDownloadOptions {
  std::string peer_address;
  std::string manifest;
  // Created if missing. After success it holds exactly the files of the manifest, synced.
  std::string directory;
  // Returns true if a file of this name has the same content in every export of the source, as an
  // SST file has while the source's engine stays open. An earlier download of such a file from the
  // same FileServer object is kept. Can be null.
  std::function<bool(std::string_view file_name)> is_reusable_file;
  // Called once for each file of the manifest; true leaves it out of the download. Can be null.
  std::function<bool(const ExportedFile& file)> is_omitted_file;
  uint64_t rate_limit_bytes_per_second = 0;  // Zero is unlimited.
  // Failed requests are retried at the same offset until none has succeeded for this long.
  Duration retry_timeout = std::chrono::seconds(10);
};

struct FileDownloadProgress {
  uint64_t copied_size_bytes = 0;
  uint64_t total_size_bytes = 0;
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
