#include "engine/rocks/durability_tracker.h"

#include <rocksdb/db.h>

#include <algorithm>

#include "engine/rocks/conversions.h"
#include "engine/rocks/properties.h"

namespace tallydb::rocks {
namespace {

// RocksDB lists the families of an open database only with all their files. Instead, this compares
// the sum of a positive and increasing property over the families with that of the default one.
bool HasOneColumnFamily(rocksdb::DB& database) {
  const std::string& property = rocksdb::DB::Properties::kCurrentSuperVersionNumber;
  for (;;) {
    const uint64_t default_value = GetNumericProperty(database, property);
    uint64_t sum = 0;
    database.GetAggregatedIntProperty(property, &sum);
    if (GetNumericProperty(database, property) == default_value) return sum == default_value;
  }
}

}  // namespace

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

void DurabilityTracker::OnFlushCompleted(rocksdb::DB* database,
                                         const rocksdb::FlushJobInfo& flush) {
  flushed_bytes_ += flush.table_properties.data_size;
  if (HasOneColumnFamily(*database)) return MarkFlushed(flush.largest_seqno);
  std::ignore = latch_->Update(
      {StatusCode::kInternalError,
       "the database has several column families, so a flush does not determine a durable index"});
}

void DurabilityTracker::OnCompactionCompleted(rocksdb::DB* /*database*/,
                                              const rocksdb::CompactionJobInfo& compaction) {
  compacted_bytes_ += compaction.stats.total_output_bytes;
}

void DurabilityTracker::OnStallConditionsChanged(const rocksdb::WriteStallInfo& stall) {
  if (stall.condition.prev == rocksdb::WriteStallCondition::kNormal) ++stall_count_;
  ++stall_notification_count_;
}

// The start of a stall can be reported after its end, so a notification only prompts a query. The
// query takes the database mutex, which the usual call avoids.
bool DurabilityTracker::IsStalled(rocksdb::DB& database) {
  const uint64_t notification_count = stall_notification_count_;
  if (notification_count == checked_notification_count_) return false;
  using Properties = rocksdb::DB::Properties;
  for (const auto& name : {Properties::kIsWriteStopped, Properties::kActualDelayedWriteRate}) {
    uint64_t value = 0;
    if (database.GetIntProperty(name, &value) && value != 0) return true;
  }
  checked_notification_count_ = notification_count;
  return false;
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
