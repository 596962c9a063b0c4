#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/socket.h"
#include "base/status.h"

namespace tallydb {

// tallydb.pid of a data directory. The process that uses the directory holds a POSIX lock on it, so
// a file that a crash or a disk copy left behind means nothing.
class PidFile {
 public:
  // Locks the directory for this process. Fails with kObjectInUse if another process has it.
  static Result<PidFile> Acquire(const std::string& data_directory);
  // Observes the lock from another process: closing the file would release the caller's own lock.
  static Result<PidFile> OpenForObservation(const std::string& data_directory);

  // Returns the other process that holds the lock.
  std::optional<pid_t> FindOwner() const;
  // Both require Acquire. The lock lasts as long as the object.
  Status WriteProcessId() const;
  void Remove() const;

 private:
  PidFile(std::string path, UniqueDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  std::string path_;
  UniqueDescriptor descriptor_;  // Not open if OpenForObservation found no file.
};

}  // namespace tallydb
