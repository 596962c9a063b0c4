#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <mutex>
#include <optional>
#include <string>

#include "base/file_system.h"

namespace tallydb {

// A state file (base/state_file.h) that keeps its last payload in memory, and has a second
// copy on the disk. After a crash in WritePayload, either copy can hold the previous payload.
// Thread-safe.
class RepairableStateFile {
 public:
  RepairableStateFile(FileSystem& file_system, const std::string& path, uint32_t format_version);

  Result<bool> HasAnyCopy() const;
  // Reads the second copy if the first one is missing, damaged or unreadable.
  Result<std::string> ReadPayload(absl::FunctionRef<bool()> is_copy_current = [] { return true; });
  Status WritePayload(std::string payload);

  // Fails if a copy is damaged, or the first one is missing.
  Status VerifyCopies() const;
  // Replaces each copy that differs from the payload in memory, and reports the damaged ones.
  Status RepairCopies(absl::FunctionRef<void(const Status&)> report_damage);

 private:
  Result<std::string> ReadCopy(const std::string& path) const;
  // Earlier releases write no second copy, so its absence is no damage.
  bool IsCopyDamaged(const std::string& path, const Status& read_status) const;

  FileSystem& file_system_;
  const uint32_t format_version_;
  const std::array<std::string, 2> paths_;
  std::mutex mutex_;
  std::optional<std::string> payload_;
  bool has_equal_copies_ = false;
};

}  // namespace tallydb
