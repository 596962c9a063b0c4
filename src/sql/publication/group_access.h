#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "log/log_entry.h"

namespace tallydb::sql {

// The comparison of the primary's log with its archive, which detects a return to volume snapshots.
enum class HistoryCheck : uint8_t {
  kPending,
  kUnavailable,  // The archive is not readable now.
  kSame,         // Also without an archive.
  kDiverged,
};

// What publishing needs from the replica group. Thread-safe. Every method can suspend or block.
class GroupAccess {
 public:
  virtual ~GroupAccess() = default;

  // Returns committed entries from `first_index`, or none if that entry is not applied yet. Fails
  // with kObjectNotInPrerequisiteState if every member has purged it.
  virtual Result<std::vector<LogEntry>> ReadEntries(LogIndex first_index) = 0;
  virtual LogIndex GetFirstLocalIndex() = 0;
  // The space that the segments of large change lists can occupy. Zero if disk space is low.
  virtual uint64_t GetSegmentLimitBytes() = 0;
  // Requires that this node is the primary. Calls are serialized.
  virtual HistoryCheck CheckArchivedHistory() = 0;
  // Returns the result of ReplicationSlots::ServeRequest on the primary.
  virtual Result<std::string> ForwardSlotRequest(const std::string& request, bool can_wait) = 0;
};

}  // namespace tallydb::sql
