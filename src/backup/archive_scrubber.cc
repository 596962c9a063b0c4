#include "backup/archive_scrubber.h"

namespace tallydb::backup {
namespace {

constexpr Duration kScrubStepDuration = std::chrono::milliseconds(50);

}  // namespace

void ArchiveScrubber::RestartScrub() {
  contiguous_index_ = relisted_index_ = verified_index_ = LogIndex{};
  next_scrub_time_.reset();
}

Result<ArchiveGap> ArchiveScrubber::FindGap(EntryFiles archive, LogIndex start_index) {
  const MonotonicTime now = GetSystemMonotonicTime();
  if (next_scrub_time_ && now >= *next_scrub_time_) RestartScrub();
  if (relisted_index_ < start_index || relisted_index_ >= contiguous_index_)
    relisted_index_ = start_index;
  ASSIGN_OR_RETURN(const LogIndex listed_index,
                   archive.FindContiguousEnd(relisted_index_, relisted_index_ + 1));
  if (listed_index == relisted_index_) contiguous_index_ = listed_index;
  relisted_index_ = listed_index;
  ASSIGN_OR_RETURN(contiguous_index_,
                   archive.FindContiguousEnd(std::max(contiguous_index_, start_index)));
  verified_index_ = std::max(verified_index_, start_index);
  const MonotonicTime deadline = GetSystemMonotonicTime() + kScrubStepDuration;
  while (!next_scrub_time_) {
    if (verified_index_ >= contiguous_index_) {
      next_scrub_time_ = now + interval_;
      break;
    }
    ASSIGN_OR_RETURN(const LogIndex index,
                     archive.FindIntactEnd(verified_index_, verified_index_ + 1));
    if (index == verified_index_) return ArchiveGap{index, contiguous_index_ - index};
    verified_index_ = index;
    if (GetSystemMonotonicTime() >= deadline) break;
  }
  ASSIGN_OR_RETURN(const LogIndex next_index, archive.FindNextIndex(contiguous_index_));
  return ArchiveGap{contiguous_index_,
                    next_index == LogIndex{} ? 0 : next_index - contiguous_index_ - 1};
}

}  // namespace tallydb::backup
