#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"

namespace tallydb {

// A connected reader repeats its hold this often.
inline constexpr Duration kReaderHoldRenewalInterval = std::chrono::seconds(1);

// What a node keeps in memory so that remote readers of its log can continue after an idle period.
// Thread-safe.
class LogReaderState {
 public:
  // Keeps the entries from `first_index` on past log_retention. As a retention hold does, this
  // yields to the size limit of the log and to low disk space.
  void HoldEntries(LogIndex first_index, MonotonicTime expiry) {
    const std::lock_guard lock(mutex_);
    hold_expiries_[first_index] = expiry;
  }

  // Returns the highest index that no hold covers at `now`.
  LogIndex FindLastUnheldIndex(MonotonicTime now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(hold_expiries_, [&](const auto& hold) { return hold.second < now; });
    return hold_expiries_.empty() ? LogIndex{UINT64_MAX}
                                  : std::max(hold_expiries_.begin()->first, LogIndex{1}) - 1;
  }

  // Call before the committed entry at `index` becomes the last purged one.
  void SetPurgedChecksum(LogIndex index, uint64_t checksum) {
    const std::lock_guard lock(mutex_);
    purged_index_ = index;
    purged_checksum_ = checksum;
  }

  std::optional<uint64_t> FindPurgedChecksum(LogIndex index) const {
    const std::lock_guard lock(mutex_);
    return index == purged_index_ ? purged_checksum_ : std::nullopt;
  }

 private:
  mutable std::mutex mutex_;
  std::map<LogIndex, MonotonicTime> hold_expiries_;  // By first index.
  LogIndex purged_index_{};
  std::optional<uint64_t> purged_checksum_;
};

}  // namespace tallydb
