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
  // As FindWrite, for the first such key of `range` in `direction`.
  std::optional<Mutation> FindFirstWrite(const KeyRange& range, ScanDirection direction) const;
  // Scans the rows of the whole prefix, which must outlive the cursor.
  std::unique_ptr<EngineCursor> OpenCursor(KeyRange range, ScanDirection direction) const;

 private:
  friend class PendingRecords;

  // Calls `visit` with each segment that has a record after GetView, and the number of its records
  // in this prefix, until it returns false.
  void VisitSegments(absl::FunctionRef<bool(RecordSegment&, size_t)> visit) const;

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
  // Returns the replaced list, if any, so that the caller can free it without the mutex.
  std::shared_ptr<const RecordSegments> RetainRecord(LogIndex index, std::string mutation_list)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  CommitService& commit_service_;
  const PublicationQueue& publications_;
  std::atomic<bool> is_retaining_ = false;

  // The calls of Sequence that are running without the mutex.
  alignas(64) std::atomic<uint32_t> unlocked_call_count_ = 0;
  // Every record of a later log entry is retained.
  std::atomic<LogIndex> last_omitted_index_{};
  std::atomic<uint64_t> removal_count_ = 0;

  alignas(64) Mutex mutex_;
  std::shared_ptr<const RecordSegments> segments_ ABSL_GUARDED_BY(mutex_);  // Null or not empty.
  size_t records_since_last_prefix_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace tallydb
