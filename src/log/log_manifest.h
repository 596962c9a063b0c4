#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file_system.h"
#include "base/ids.h"

namespace tallydb {

inline constexpr uint32_t kLogFormatVersion = 1;

struct Segment {
  uint64_t number = 0;  // Names the file; never reused once a batch has been written.
  uint64_t salt = 0;    // Seeds the checksums, so the old content of a recycled file is invalid.
  LogIndex first_index{};
  LogIndex last_index{};  // The file can hold later entries, which were truncated.
  WallTime last_entry_time{};
  uint64_t size_bytes = 0;
  bool is_salt_known = true;  // False only in a result of ReconstructManifest.

  std::optional<uint64_t> GetKnownSalt() const {
    return is_salt_known ? std::optional(salt) : std::nullopt;
  }
  bool IsEmpty() const { return last_index < first_index; }
};

// The structure of a log. One atomic replacement of its file performs a rotation, a truncation, a
// purge or a reset. In the file, the last segment's last_index is a lower bound.
struct LogManifest {
  LogPosition start;
  std::vector<Segment> segments;          // Contiguous; the last one receives appends.
  std::vector<LogPosition> epoch_starts;  // The first retained position of each epoch.

  LogIndex GetLastIndex() const {
    return segments.empty() ? start.index : segments.back().last_index;
  }
  std::optional<Epoch> FindEpoch(LogIndex index) const;
  // Returns nullptr if no retained entry has `index`.
  const Segment* FindSegment(LogIndex index) const;

  // Records an entry of the last segment.
  void AddEntry(LogPosition position, WallTime time);
  // Also removes an empty last segment.
  void RemoveEntriesAfter(LogIndex last_index);
  // Never removes the last segment.
  void RemoveSegmentsThrough(LogIndex index);
};

Status WriteLogManifest(FileSystem& file_system, const std::string& directory,
                        const LogManifest& manifest);
Result<std::optional<LogManifest>> ReadLogManifest(FileSystem& file_system,
                                                   const std::string& directory);
Result<LogManifest> DecodeLogManifest(std::string_view payload);

}  // namespace tallydb
