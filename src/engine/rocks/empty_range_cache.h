#pragma once

#include <rocksdb/types.h>
#include <rocksdb/write_batch.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tallydb::rocks {

// Remembers key ranges that hold only tombstones, such as the head of a queue table, so that a
// forward scan can seek past them. Thread-safe.
//
// Each write gets a number and then adds the keys that it puts to the ranges around them. A new
// range has missed the writes that were numbered before it, so it is only a candidate. It is
// verified when a snapshot that contains all those writes finds it empty. In every later snapshot,
// it then has no rows except at the added keys.
class EmptyRangeCache {
 public:
  struct SnapshotPosition {
    uint64_t finished_write_number = 0;  // The snapshot contains every write up to this one.
    rocksdb::SequenceNumber sequence = 0;
  };

  struct Stop {
    std::string key;
    bool is_put = false;  // Otherwise `key` is the end of the range.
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

  // If `key` is in a verified range, returns the first key from it on that can exist in `snapshot`.
  std::optional<Stop> FindNextStop(SnapshotPosition snapshot, std::string_view key);
  // Reports that `snapshot` has no row at a Stop with is_put.
  void RecordAbsentKey(SnapshotPosition snapshot, std::string_view key);
  // Reports that `snapshot` has no row in [begin, end).
  void RecordRange(SnapshotPosition snapshot, std::string_view begin, std::string_view end);

 private:
  struct VerifiedEnd {
    std::string key;
    rocksdb::SequenceNumber sequence = 0;  // Of the oldest snapshot that it applies to.
  };

  struct PutKey {
    static constexpr rocksdb::SequenceNumber kNotAbsent = UINT64_MAX;

    uint64_t write_number = 0;  // Of its last put.
    rocksdb::SequenceNumber absent_sequence =
        kNotAbsent;  // No snapshot from this one on has the key.
    size_t stop_count = 0;
  };

  // Lies within one keyspace.
  struct Range {
    // Returns null unless a verified part of the range contains `key` at `sequence`.
    const std::string* FindEnd(rocksdb::SequenceNumber sequence, std::string_view key) const;
    void Truncate(std::string end);
    void EraseOldAbsentKeys();

    std::string begin;
    std::string candidate_end;
    uint64_t missed_write_number = 0;  // The last write that may not have truncated candidate_end.
    std::array<VerifiedEnd, 3> verified_ends;  // Newest first; the others serve older snapshots.
    std::map<std::string, PutKey, std::less<>> put_keys;  // Within [begin, candidate_end).
    rocksdb::SequenceNumber minimum_sequence = 0;  // An older snapshot can have an erased put key.
    size_t new_absent_key_count = 0;               // Since EraseOldAbsentKeys.
    uint64_t last_use_number = 0;
  };

  struct Bucket {
    std::mutex mutex;
    std::vector<Range> ranges;
    uint64_t use_count = 0;
    std::atomic<bool> has_ranges = false;
  };

  class PutHandler;

  Bucket& GetBucket(std::string_view key);
  void AddPutKey(std::string_view key, uint64_t write_number);
  void EraseAllRanges();

  std::array<Bucket, 64> buckets_;  // By keyspace.
  std::atomic<bool> has_had_ranges_ = false;
  std::atomic<uint64_t> last_write_number_ = 0;
  std::mutex writes_mutex_;
  std::set<uint64_t> running_write_numbers_;
};

}  // namespace tallydb::rocks
