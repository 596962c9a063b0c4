#include "engine/rocks/empty_range_cache.h"

#include <algorithm>

#include "engine/keyspace.h"

namespace tallydb::rocks {
namespace {

// Each put is compared with every range of its bucket.
constexpr size_t kMaximumBucketRangeCount = 16;
constexpr size_t kMaximumPutKeyCount = 2048;
// The absent keys that a range retains, so that it stays valid for slightly older snapshots.
constexpr size_t kRetainedAbsentKeyCount = 256;
// A range ends at a row that has been read this often, because an iterator reads lasting rows
// faster.
constexpr size_t kMaximumStopCount = 1024;

}  // namespace

class EmptyRangeCache::PutHandler final : public rocksdb::WriteBatch::Handler {
 public:
  PutHandler(EmptyRangeCache& cache, uint64_t write_number)
      : cache_(cache), write_number_(write_number) {}

  void Put(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/) override {
    cache_.AddPutKey(key.ToStringView(), write_number_);
  }
  rocksdb::Status MarkNoop(bool /*is_empty_batch*/) override { return {}; }
  rocksdb::Status MarkBeginPrepare(bool /*is_unprepared*/) override { return {}; }
  rocksdb::Status MarkEndPrepare(const rocksdb::Slice& /*name*/) override { return {}; }

 private:
  EmptyRangeCache& cache_;
  const uint64_t write_number_;
};

EmptyRangeCache::WriteScope::WriteScope(EmptyRangeCache& cache, const rocksdb::WriteBatch* batch)
    : cache_(cache) {
  {
    const std::lock_guard lock(cache.writes_mutex_);
    write_number_ = ++cache.last_write_number_;
    cache.running_write_numbers_.insert(write_number_);
  }
  if (!cache.has_had_ranges_) return;
  PutHandler handler(cache, write_number_);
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

const std::string* EmptyRangeCache::Range::FindEnd(rocksdb::SequenceNumber sequence,
                                                   std::string_view key) const {
  if (key < begin || sequence < minimum_sequence) return nullptr;
  for (const VerifiedEnd& end : verified_ends) {
    if (end.sequence <= sequence && key < end.key) return &end.key;
  }
  return nullptr;
}

void EmptyRangeCache::Range::Truncate(std::string end) {
  put_keys.erase(put_keys.lower_bound(end), put_keys.end());
  for (VerifiedEnd& verified : verified_ends) verified.key = std::min(verified.key, end);
  candidate_end = std::move(end);
}

void EmptyRangeCache::Range::EraseOldAbsentKeys() {
  new_absent_key_count = 0;
  std::vector<rocksdb::SequenceNumber> sequences;
  for (const auto& [key, put] : put_keys) {
    if (put.absent_sequence != PutKey::kNotAbsent) sequences.push_back(put.absent_sequence);
  }
  if (sequences.size() <= kRetainedAbsentKeyCount) return;
  std::ranges::sort(sequences, std::greater());
  minimum_sequence = std::max(minimum_sequence, sequences[kRetainedAbsentKeyCount]);
  std::erase_if(put_keys, [&](const auto& entry) {
    return entry.second.absent_sequence <= minimum_sequence;
  });
}

std::optional<EmptyRangeCache::Stop> EmptyRangeCache::FindNextStop(SnapshotPosition snapshot,
                                                                   std::string_view key) {
  if (key.size() < kKeyspacePrefixSizeBytes) return std::nullopt;
  Bucket& bucket = GetBucket(key);
  if (!bucket.has_ranges) return std::nullopt;
  const std::lock_guard lock(bucket.mutex);
  for (Range& range : bucket.ranges) {
    const std::string* end = range.FindEnd(snapshot.sequence, key);
    if (end == nullptr) continue;
    range.last_use_number = ++bucket.use_count;
    for (auto put = range.put_keys.lower_bound(key);
         put != range.put_keys.end() && put->first < *end; ++put) {
      if (put->second.absent_sequence <= snapshot.sequence) continue;
      Stop stop{put->first, /*is_put=*/true};
      if (++put->second.stop_count == kMaximumStopCount) range.Truncate(stop.key);
      return stop;
    }
    return Stop{*end};
  }
  return std::nullopt;
}

void EmptyRangeCache::RecordAbsentKey(SnapshotPosition snapshot, std::string_view key) {
  Bucket& bucket = GetBucket(key);
  const std::lock_guard lock(bucket.mutex);
  for (Range& range : bucket.ranges) {
    const auto entry = range.put_keys.find(key);
    if (entry == range.put_keys.end() ||
        entry->second.write_number > snapshot.finished_write_number)
      continue;
    entry->second.absent_sequence = std::min(entry->second.absent_sequence, snapshot.sequence);
    if (++range.new_absent_key_count == kRetainedAbsentKeyCount) range.EraseOldAbsentKeys();
  }
}

void EmptyRangeCache::RecordRange(SnapshotPosition snapshot, std::string_view begin,
                                  std::string_view end) {
  if (begin.size() < kKeyspacePrefixSizeBytes) return;
  const std::string keyspace_end = MakeKeyspaceRange(GetKeyspace(begin)).end;
  end = std::min<std::string_view>(end, keyspace_end);
  Bucket& bucket = GetBucket(begin);
  const std::lock_guard lock(bucket.mutex);
  std::vector<Range>& ranges = bucket.ranges;
  auto range = std::ranges::find_if(ranges, [&](const Range& other) {
    return other.begin == begin || (other.begin < begin && begin <= other.verified_ends[0].key);
  });
  if (range == ranges.end()) {
    if (ranges.size() == kMaximumBucketRangeCount) {
      ranges.erase(std::ranges::min_element(ranges, {}, &Range::last_use_number));
    }
    range = ranges.insert(ranges.end(),
                          {.begin = std::string(begin), .last_use_number = ++bucket.use_count});
    // A write that is numbered after the load below sees both flags.
    bucket.has_ranges = true;
    has_had_ranges_ = true;
  } else if (snapshot.finished_write_number >= range->missed_write_number) {
    auto& ends = range->verified_ends;
    VerifiedEnd verified{std::string(std::min<std::string_view>(end, range->candidate_end)),
                         std::max(snapshot.sequence, ends[0].sequence)};
    if (verified.key > ends[0].key) {
      std::shift_right(ends.begin(), ends.end(), 1);
      ends[0] = std::move(verified);
    }
  } else {
    return;
  }
  if (end <= range->candidate_end) return;
  range->candidate_end = end;
  range->missed_write_number = last_write_number_;
}

EmptyRangeCache::Bucket& EmptyRangeCache::GetBucket(std::string_view key) {
  return buckets_[ToInteger(GetKeyspace(key)) % buckets_.size()];
}

void EmptyRangeCache::AddPutKey(std::string_view key, uint64_t write_number) {
  Bucket& bucket = GetBucket(key);
  if (!bucket.has_ranges) return;
  const std::lock_guard lock(bucket.mutex);
  for (Range& range : bucket.ranges) {
    if (key < range.begin || key >= range.candidate_end) continue;
    PutKey& put = range.put_keys[std::string(key)];
    put.write_number = std::max(put.write_number, write_number);
    put.absent_sequence = PutKey::kNotAbsent;
    if (range.put_keys.size() > kMaximumPutKeyCount) range.Truncate(range.put_keys.rbegin()->first);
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
