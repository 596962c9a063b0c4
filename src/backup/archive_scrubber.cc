#include "backup/archive_scrubber.h"

#include "backup/restore_point.h"

namespace tallydb::backup {
namespace {

constexpr Duration kScrubStepDuration = std::chrono::milliseconds(50);

}  // namespace

void ArchiveScrubber::RestartScrub() {
  contiguous_index_ = relisted_index_ = verified_index_ = LogIndex{};
  next_scrub_time_.reset();
  point_file_names_.reset();
}

Result<ArchiveGap> ArchiveScrubber::FindGap(const Repository& repository, LogIndex start_index,
                                            NodeId writer_id) {
  EntryFiles archive = repository.GetArchive();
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
    const auto entries = archive.ReadEntries(verified_index_ + 1, kUnknownChecksum);
    if (!IsFileDamage(entries.GetStatus())) RETURN_IF_ERROR(entries.GetStatus());
    if (!entries.IsOk() || entries->empty())
      return ArchiveGap{verified_index_, contiguous_index_ - verified_index_};
    if (!point_file_names_) {
      ASSIGN_OR_RETURN(point_file_names_, ListRestorePointFiles(repository));
    }
    RETURN_IF_ERROR(RepairRestorePoints(repository, *point_file_names_, *entries, writer_id));
    verified_index_ = entries->back().GetIndex();
    if (GetSystemMonotonicTime() >= deadline) break;
  }
  ASSIGN_OR_RETURN(const LogIndex next_index, archive.FindNextIndex(contiguous_index_));
  return ArchiveGap{contiguous_index_,
                    next_index == LogIndex{} ? 0 : next_index - contiguous_index_ - 1};
}

}  // namespace tallydb::backup
