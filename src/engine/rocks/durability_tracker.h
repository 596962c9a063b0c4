#pragma once

#include <rocksdb/listener.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "base/ids.h"
#include "engine/rocks/error_latch.h"

namespace tallydb::rocks {

// Translates completed flushes into a durable log index, and background errors into the latch.
// A flush sets the latch if the database has a second column family: that can have unflushed writes
// with lower sequence numbers, which the log must keep.
class DurabilityTracker final : public rocksdb::EventListener {
 public:
  explicit DurabilityTracker(std::shared_ptr<ErrorLatch> latch) : latch_(std::move(latch)) {}

  // The entries up to `index` wrote no sequence number above `sequence`.
  void MarkApplied(LogIndex index, rocksdb::SequenceNumber sequence);
  // Table files hold every write up to `sequence`.
  void MarkFlushed(rocksdb::SequenceNumber sequence);
  LogIndex GetDurableIndex() const { return durable_index_; }
  uint64_t GetFlushedBytes() const { return flushed_bytes_; }
  uint64_t GetCompactedBytes() const { return compacted_bytes_; }
  uint64_t GetStallCount() const { return stall_count_; }
  bool IsStalled(rocksdb::DB& database);

  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& flush) override;
  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& compaction) override;
  void OnStallConditionsChanged(const rocksdb::WriteStallInfo& stall) override;
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason reason, rocksdb::Status error,
                            bool* resumes_automatically) override;

 private:
  struct Boundary {
    rocksdb::SequenceNumber sequence;
    LogIndex index;
  };

  void AdvanceDurableIndex();  // Requires mutex_.

  const std::shared_ptr<ErrorLatch> latch_;
  std::mutex mutex_;
  std::deque<Boundary> unflushed_boundaries_;
  rocksdb::SequenceNumber flushed_sequence_ = 0;
  std::atomic<LogIndex> durable_index_{};
  std::atomic<uint64_t> flushed_bytes_ = 0;
  std::atomic<uint64_t> compacted_bytes_ = 0;
  std::atomic<uint64_t> stall_count_ = 0;
  // Counts the opening too, because a database can open in a stall without a notification.
  std::atomic<uint64_t> stall_notification_count_ = 1;
  // The value of that count before the last query that found no stall.
  std::atomic<uint64_t> checked_notification_count_ = 0;
};

}  // namespace tallydb::rocks
