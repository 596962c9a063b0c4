#pragma once

#include <rocksdb/types.h>
#include <rocksdb/write_batch.h>

#include <array>
#include <atomic>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tallydb::rocks {

// Remembers key ranges that hold only tombstones, such as the head of a queue table, so that a
// forward scan can seek past them. Thread-safe.
//
// Each write gets a number and then truncates every range at the keys that it puts. A new range
// has missed the writes that were numbered before it, so it is only a candidate. It is verified
// when a snapshot that contains all those writes finds it empty, and is then empty in every later
// snapshot too.
class EmptyRangeCache {
 public:
  struct SnapshotPosition {
    uint64_t finished_write_number = 0;  // The snapshot contains every write up to this one.
    rocksdb::SequenceNumber sequence = 0;
  };

  // Must exist from before a write that can add rows until that write is visible.
  class WriteScope {
   public:
    // `batch` is null if the written keys are unknown.
    WriteScope(EmptyRangeCache& cache, const rocksdb::WriteBatch* batch);
    WriteScope(const WriteScope&) = delete;
    ~WriteScope();

   private:
    EmptyRangeCache& cache_;
    uint64_t write_number_;
  };

  // Call before the snapshot is taken.
  uint64_t GetFinishedWriteNumber();

  // If a range that starts at `key` is empty in `snapshot`, sets `end` to its end and returns true.
  bool FindRangeEnd(SnapshotPosition snapshot, std::string_view key, std::string& end);
  // Reports that `snapshot` has no row in [begin, end).
  void RecordRange(SnapshotPosition snapshot, std::string_view begin, std::string_view end);

 private:
  struct VerifiedEnd {
    std::string key;
    rocksdb::SequenceNumber sequence = 0;  // Of the oldest snapshot that it applies to.
  };

  // Lies within one keyspace.
  struct Range {
    std::string begin;
    std::string candidate_end;
    uint64_t missed_write_number = 0;  // The last write that may not have truncated candidate_end.
    std::array<VerifiedEnd, 3> verified_ends;  // Newest first; the others serve older snapshots.
  };

  struct Bucket {
    std::mutex mutex;
    std::vector<Range> ranges;
    std::atomic<bool> has_ranges = false;
  };

  class PutHandler;

  Bucket& GetBucket(std::string_view key);
  void TruncateRanges(std::string_view key);
  void EraseAllRanges();

  std::array<Bucket, 64> buckets_;  // By keyspace.
  std::atomic<bool> has_had_ranges_ = false;
  std::atomic<uint64_t> last_write_number_ = 0;
  std::mutex writes_mutex_;
  std::set<uint64_t> running_write_numbers_;
};

}  // namespace tallydb::rocks
