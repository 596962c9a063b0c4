#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"

namespace tallydb {

// A state file (base/state_file.h) that keeps its last payload in memory, and can have a second
// copy on the disk. After a crash, that copy can hold the previous payload. Thread-safe.
class RepairableStateFile {
 public:
  RepairableStateFile(FileSystem& file_system, const std::string& path, uint32_t format_version,
                      bool has_copy);

  Result<bool> HasAnyCopy() const;
  // Reads the second copy if the first one is missing, damaged or unreadable.
  Result<std::string> ReadPayload();
  Status WritePayload(std::string payload);

  // Fails if a copy is damaged, or the first one is missing.
  Status VerifyCopies() const;
  // Replaces each copy that differs from the payload in memory, and reports the damaged ones.
  Status RepairCopies(absl::FunctionRef<void(const Status&)> report_damage);

 private:
  Result<std::string> ReadCopy(const std::string& path) const;
  // Release 0.1.0 writes no second copy, so its absence is no damage.
  bool IsCopyDamaged(const std::string& path, const Status& read_status) const;

  FileSystem& file_system_;
  const uint32_t format_version_;
  std::vector<std::string> paths_;
  std::mutex mutex_;
  std::optional<std::string> payload_;
};

}  // namespace tallydb
