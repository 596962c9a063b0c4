#include "engine/rocks/durability_tracker.h"

#include <algorithm>

#include "engine/rocks/conversions.h"

namespace tallydb::rocks {

void DurabilityTracker::MarkApplied(LogIndex index, rocksdb::SequenceNumber sequence) {
  const std::lock_guard lock(mutex_);
  unflushed_boundaries_.push_back({sequence, index});
  AdvanceDurableIndex();
}

void DurabilityTracker::MarkFlushed(rocksdb::SequenceNumber sequence) {
  if (latch_->HasError()) return;  // The file system has masked a failed write of this flush.
  const std::lock_guard lock(mutex_);
  flushed_sequence_ = std::max(flushed_sequence_, sequence);
  AdvanceDurableIndex();
}

void DurabilityTracker::AdvanceDurableIndex() {
  while (!unflushed_boundaries_.empty() &&
         unflushed_boundaries_.front().sequence <= flushed_sequence_) {
    durable_index_ = std::max(durable_index_.load(), unflushed_boundaries_.front().index);
    unflushed_boundaries_.pop_front();
  }
}

void DurabilityTracker::OnFlushCompleted(rocksdb::DB* /*database*/,
                                         const rocksdb::FlushJobInfo& flush) {
  flushed_bytes_ += flush.table_properties.data_size;
  MarkFlushed(flush.largest_seqno);
}

void DurabilityTracker::OnCompactionCompleted(rocksdb::DB* /*database*/,
                                              const rocksdb::CompactionJobInfo& compaction) {
  compacted_bytes_ += compaction.stats.total_output_bytes;
}

void DurabilityTracker::OnStallConditionsChanged(const rocksdb::WriteStallInfo& stall) {
  const bool is_stalled = stall.condition.cur != rocksdb::WriteStallCondition::kNormal;
  if (!is_stalled_.exchange(is_stalled) && is_stalled) ++stall_count_;
}

void DurabilityTracker::OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/,
                                          rocksdb::Status* error) {
  std::ignore = latch_->Update(ConvertStatus(*error));
}

void DurabilityTracker::OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/,
                                             rocksdb::Status /*error*/,
                                             bool* resumes_automatically) {
  *resumes_automatically = false;
}

}  // namespace tallydb::rocks
