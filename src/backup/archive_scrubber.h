#pragma once

#include <set>

#include "backup/repository.h"
#include "base/clock.h"

namespace tallydb::backup {

struct ArchiveGap {
  LogIndex previous_index{};  // The last entry that a restore reaches.
  // Zero if there is no gap. For a damaged file, all entries from it to the next missing one.
  uint64_t entry_count = 0;
};

// Finds the first missing or damaged entries of an archive. Not thread-safe.
class ArchiveScrubber {
 public:
  // `interval` is the time between two reads of all files.
  explicit ArchiveScrubber(Duration interval) : interval_(interval) {}

  // Returns the first known gap after `start_index`. Each call reads files for a bounded time,
  // and replaces the lost files of the restore points in them as `writer_id`.
  Result<ArchiveGap> FindGap(const Repository& repository, LogIndex start_index, NodeId writer_id);
  // The next FindGap starts again with the first file.
  void RestartScrub();

 private:
  const Duration interval_;
  LogIndex contiguous_index_{};  // The names of files cover every entry up to it.
  LogIndex relisted_index_{};    // Cycles up to `contiguous_index_`, one directory for each call.
  LogIndex verified_index_{};
  std::optional<std::set<std::string>> point_file_names_;  // Listed once for each scrub.
  std::optional<MonotonicTime> next_scrub_time_;           // Unset during a scrub.
};

}  // namespace tallydb::backup
