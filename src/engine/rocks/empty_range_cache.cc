#include "engine/rocks/empty_range_cache.h"

#include <algorithm>

#include "engine/keyspace.h"

namespace tallydb::rocks {
namespace {

// Each put is compared with every range of its bucket.
constexpr size_t kMaximumBucketRangeCount = 16;

}  // namespace

class EmptyRangeCache::PutHandler final : public rocksdb::WriteBatch::Handler {
 public:
  explicit PutHandler(EmptyRangeCache& cache) : cache_(cache) {}

  void Put(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/) override {
    cache_.TruncateRanges(key.ToStringView());
  }
  rocksdb::Status MarkNoop(bool /*is_empty_batch*/) override { return {}; }
  rocksdb::Status MarkBeginPrepare(bool /*is_unprepared*/) override { return {}; }
  rocksdb::Status MarkEndPrepare(const rocksdb::Slice& /*name*/) override { return {}; }

 private:
  EmptyRangeCache& cache_;
};

EmptyRangeCache::WriteScope::WriteScope(EmptyRangeCache& cache, const rocksdb::WriteBatch* batch)
    : cache_(cache) {
  {
    const std::lock_guard lock(cache.writes_mutex_);
    write_number_ = ++cache.last_write_number_;
    cache.running_write_numbers_.insert(write_number_);
  }
  if (!cache.has_had_ranges_) return;
  PutHandler handler(cache);
  if (batch == nullptr || !batch->Iterate(&handler).ok()) cache.EraseAllRanges();
}

EmptyRangeCache::WriteScope::~WriteScope() {
  const std::lock_guard lock(cache_.writes_mutex_);
  cache_.running_write_numbers_.erase(write_number_);
}

uint64_t EmptyRangeCache::GetFinishedWriteNumber() {
  const std::lock_guard lock(writes_mutex_);
  return running_write_numbers_.empty() ? last_write_number_.load()
                                        : *running_write_numbers_.begin() - 1;
}

bool EmptyRangeCache::FindRangeEnd(SnapshotPosition snapshot, std::string_view key,
                                   std::string& end) {
  if (key.size() < kKeyspacePrefixSizeBytes) return false;
  Bucket& bucket = GetBucket(key);
  if (!bucket.has_ranges) return false;
  const std::lock_guard lock(bucket.mutex);
  const auto range = std::ranges::find(bucket.ranges, key, &Range::begin);
  if (range == bucket.ranges.end()) return false;
  for (const VerifiedEnd& verified : range->verified_ends) {
    if (verified.sequence > snapshot.sequence || verified.key <= key) continue;
    end = verified.key;
    return true;
  }
  return false;
}

void EmptyRangeCache::RecordRange(SnapshotPosition snapshot, std::string_view begin,
                                  std::string_view end) {
  if (begin.size() < kKeyspacePrefixSizeBytes) return;
  const std::string keyspace_end = MakeKeyspaceRange(GetKeyspace(begin)).end;
  end = std::min<std::string_view>(end, keyspace_end);
  Bucket& bucket = GetBucket(begin);
  const std::lock_guard lock(bucket.mutex);
  std::vector<Range>& ranges = bucket.ranges;
  auto range = std::ranges::find(ranges, begin, &Range::begin);
  if (range == ranges.end()) {
    if (ranges.size() == kMaximumBucketRangeCount) {
      ranges.erase(std::ranges::min_element(ranges, {}, &Range::missed_write_number));
    }
    range = ranges.insert(ranges.end(), {.begin = std::string(begin)});
    // A write that is numbered after the load below sees both flags.
    bucket.has_ranges = true;
    has_had_ranges_ = true;
  } else if (snapshot.finished_write_number >= range->missed_write_number) {
    auto& ends = range->verified_ends;
    std::shift_right(ends.begin(), ends.end(), 1);
    ends[0] = {std::string(std::min<std::string_view>(end, range->candidate_end)),
               snapshot.sequence};
  } else {
    return;
  }
  range->candidate_end = end;
  range->missed_write_number = last_write_number_;
}

EmptyRangeCache::Bucket& EmptyRangeCache::GetBucket(std::string_view key) {
  return buckets_[ToInteger(GetKeyspace(key)) % buckets_.size()];
}

void EmptyRangeCache::TruncateRanges(std::string_view key) {
  Bucket& bucket = GetBucket(key);
  if (!bucket.has_ranges) return;
  const std::lock_guard lock(bucket.mutex);
  for (Range& range : bucket.ranges) {
    if (key < range.begin) continue;
    if (key < range.candidate_end) range.candidate_end = key;
    for (VerifiedEnd& verified : range.verified_ends) {
      if (key < verified.key) verified.key = key;
    }
  }
}

void EmptyRangeCache::EraseAllRanges() {
  for (Bucket& bucket : buckets_) {
    const std::lock_guard lock(bucket.mutex);
    bucket.ranges.clear();
    bucket.has_ranges = false;
  }
}

}  // namespace tallydb::rocks
