#pragma once

// A retention hold is a replicated row that keeps log entries past log_retention on every node. It
// yields to the size limit of the log and to low disk space.

#include <algorithm>

#include "base/format_version.h"
#include "engine/snapshot.h"

namespace tallydb {

inline constexpr uint8_t kRetentionHoldVersion = 1;

inline std::string MakeRetentionHoldKey(std::string_view name) {
  return MakeKey(kLogConsumerKeyspace, "h").append(name);
}

// The hold covers the entries from `first_index` on.
inline std::string EncodeRetentionHold(LogIndex first_index) {
  std::string value(1, kRetentionHoldVersion);
  AppendVarint(value, ToInteger(first_index));
  return value;
}

// Returns the highest index that no hold covers. Blocks.
inline Result<LogIndex> FindLastUnheldIndex(const EngineSnapshot& snapshot) {
  const auto cursor =
      snapshot.OpenCursor(MakePrefixRange(MakeRetentionHoldKey("")), ScanDirection::kForward);
  for (LogIndex index{UINT64_MAX};;) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return index;
    ByteReader reader(cursor->GetValue());
    RETURN_IF_ERROR(CheckFormatVersion("retention hold", reader.ReadBigEndian<uint8_t>(),
                                       kRetentionHoldVersion));
    index = std::min(index, LogIndex{reader.ReadVarint()} - 1);
  }
}

}  // namespace tallydb
