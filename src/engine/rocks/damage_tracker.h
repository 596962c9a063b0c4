#pragma once

#include <filesystem>
#include <mutex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "engine/rocks/conversions.h"

namespace tallydb::rocks {

// Keeps what failed reads have revealed about the table files. Unlike a write error, that does not
// stop the engine. Thread-safe.
class DamageTracker {
 public:
  // Converts the result of a read, and records it if it shows damage.
  Status ConvertReadStatus(const rocksdb::Status& read_status) {
    Status status = ConvertStatus(read_status);
    if (status.GetCode() == StatusCode::kDataCorrupted) {
      const std::lock_guard lock(mutex_);
      if (damage_.IsOk()) damage_ = status;
    }
    return status;
  }
  Status GetDamage() const {
    const std::lock_guard lock(mutex_);
    return damage_;
  }
  void ClearDamage() {
    const std::lock_guard lock(mutex_);
    damage_ = MakeOkStatus();
  }

  void AddSuspectFile(const std::string& path) {
    const std::lock_guard lock(mutex_);
    suspect_names_.insert(std::filesystem::path(path).filename());
  }
  std::vector<std::string> TakeSuspectFiles() {
    const std::lock_guard lock(mutex_);
    const std::set<std::string> names = std::exchange(suspect_names_, {});
    return {names.begin(), names.end()};
  }

 private:
  mutable std::mutex mutex_;
  Status damage_;
  std::set<std::string> suspect_names_;
};

}  // namespace tallydb::rocks
