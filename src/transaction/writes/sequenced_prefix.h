#pragma once

// Lets a statement read the records that are sequenced but not yet published.

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "commit/commit_service.h"
#include "engine/mutation.h"
#include "transaction/barrier/publication_queue.h"
#include "transaction/locks/removal_history.h"

namespace tallydb {

class RecordSegment;
using RecordSegments = std::vector<std::shared_ptr<RecordSegment>>;  // Newest first.

// A complete prefix of the sequenced records: a published view, and every later record up to some
// record of the log entry GetLastIndex. Immutable.
class SequencedPrefix {
 public:
  const std::shared_ptr<const ReadView>& GetView() const { return view_; }
  LogIndex GetLastIndex() const { return removal_position_.index; }
  // Follows exactly the removals of the prefix.
  RemovalPosition GetRemovalPosition() const { return removal_position_; }

  // Returns the newest write of `key` that GetView lacks.
  std::optional<Mutation> FindWrite(std::string_view key) const;
  // Calls `visit` with every such write in `range`, newest first.
  void VisitWrites(const KeyRange& range, absl::FunctionRef<void(const Mutation&)> visit) const;
  // Scans the rows of the whole prefix, which must outlive the cursor.
  std::unique_ptr<EngineCursor> OpenCursor(KeyRange range, ScanDirection direction) const;

 private:
  friend class PendingRecords;

  // Returns the number of records of `segment` that belong to this prefix.
  size_t GetRecordCount(const RecordSegment& segment) const;

  std::shared_ptr<const ReadView> view_;
  std::shared_ptr<const RecordSegments> segments_;
  size_t newest_record_count_ = 0;  // Of the first segment, which can still grow.
  RemovalPosition removal_position_;
};

// Sequences the records of a primary and, while prefixes are being requested, retains copies of the
// unpublished ones. Thread-safe.
class PendingRecords {
 public:
  PendingRecords(CommitService& commit_service, const PublicationQueue& publications)
      : commit_service_(commit_service), publications_(publications) {}

  // Numbers `removals`, which are those of `record` or null.
  Result<LogIndex> Sequence(Epoch epoch, const TransactionRecord& record, RemovalList* removals);
  // Returns the prefix of all records so far, or null if an unpublished one is not retained.
  std::shared_ptr<const SequencedPrefix> TryTakePrefix();
  uint64_t GetRemovalCount() const { return removal_count_.load(); }

 private:
  std::shared_ptr<const RecordSegments> GetSegments();
  // Returns the replaced list.
  std::shared_ptr<const RecordSegments> ReplaceSegments(
      std::shared_ptr<const RecordSegments> segments) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  CommitService& commit_service_;
  const PublicationQueue& publications_;
  std::atomic<bool> is_retaining_ = false;

  // The calls of Sequence that are running without the mutex.
  alignas(64) std::atomic<uint32_t> unlocked_call_count_ = 0;
  // Every record of a later log entry is retained.
  std::atomic<LogIndex> last_omitted_index_{};
  std::atomic<uint64_t> removal_count_ = 0;

  std::atomic<size_t> records_since_last_prefix_ = 0;

  alignas(64) Mutex mutex_;  // Orders sequencing. No reader takes it.
  RecordSegment* newest_segment_ ABSL_GUARDED_BY(mutex_) = nullptr;

  alignas(64) Mutex segments_mutex_;  // Held only to copy the pointer.
  std::shared_ptr<const RecordSegments> segments_
      ABSL_GUARDED_BY(segments_mutex_);  // Null or not empty.
};

}  // namespace tallydb
