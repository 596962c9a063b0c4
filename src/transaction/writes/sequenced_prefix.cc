#include "transaction/writes/sequenced_prefix.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <span>

#include "transaction/locks/row_cache.h"

namespace tallydb {

// Consecutive records, with a hash index of their writes. One thread at a time appends. Readers
// take no lock, because nothing but a bucket's head and the record count is written twice.
class RecordSegment {
 public:
  static constexpr size_t kMaximumSizeBytes = 256 << 10;
  static constexpr size_t kMaximumWriteCount = 4096;

  // The first 16 bytes of a key, padded with zeros. Their order agrees with that of the keys.
  using KeyPrefix = std::pair<uint64_t, uint64_t>;
  struct Write {
    KeyPrefix key_prefix;
    uint32_t key_hash = 0;
    uint32_t offset = 0;  // In the mutation list.
    uint16_t record_number = 0;
    uint16_t older_write_count = 0;  // The position of the bucket's previous write plus 1, or 0.
  };
  struct Record {
    LogIndex index{};
    std::string mutation_list;
    uint64_t removal_count = 0;  // Of the primary, including this record's.
    size_t write_count = 0;      // Of the segment, including this record's.
  };
  // Selects those of the first `record_count` records that follow `published_index`.
  struct Visibility {
    size_t record_count;
    LogIndex published_index;
  };

  static KeyPrefix MakeKeyPrefix(std::string_view key) {
    std::array<char, sizeof(KeyPrefix)> bytes{};
    key.copy(bytes.data(), bytes.size());
    return {LoadBigEndian<uint64_t>(bytes.data()),
            LoadBigEndian<uint64_t>(&bytes[sizeof(uint64_t)])};
  }

  size_t GetRecordCount() const { return record_count_.load(); }
  const Record& GetRecord(size_t number) const { return records_[number]; }

  // CanAddRecord and AddRecord require the sequencing mutex of PendingRecords.
  bool CanAddRecord(size_t write_count) const {
    return GetRecordCount() < records_.size() && size_bytes_ < kMaximumSizeBytes &&
           write_count_ + write_count <= writes_.size();
  }
  void AddRecord(Record record, std::span<const Write> writes) {
    const size_t record_number = GetRecordCount();
    for (Write write : writes) {
      std::atomic<uint16_t>& bucket = buckets_[write.key_hash % buckets_.size()];
      write.record_number = static_cast<uint16_t>(record_number);
      write.older_write_count = bucket.load(std::memory_order_relaxed);
      writes_[write_count_++] = write;
      bucket.store(static_cast<uint16_t>(write_count_), std::memory_order_release);
    }
    size_bytes_ += record.mutation_list.size();
    record.write_count = write_count_;
    records_[record_number] = std::move(record);
    record_count_.store(record_number + 1, std::memory_order_release);
  }

  std::optional<Mutation> FindWrite(std::string_view key, uint32_t key_hash,
                                    Visibility visibility) const {
    for (size_t count = buckets_[key_hash % buckets_.size()].load(std::memory_order_acquire);
         count > 0;) {
      const Write& write = writes_[count - 1];
      count = write.older_write_count;
      if (write.record_number >= visibility.record_count || write.key_hash != key_hash) continue;
      if (records_[write.record_number].index <= visibility.published_index) break;
      if (const Mutation mutation = DecodeWrite(write); mutation.key == key) return mutation;
    }
    return std::nullopt;
  }

  // Calls `visit` with each write in `range`, newest first.
  void VisitWrites(const KeyRange& range, Visibility visibility,
                   absl::FunctionRef<void(const Mutation&)> visit) const {
    const auto records = std::span(records_).first(visibility.record_count);
    const auto first =
        std::ranges::upper_bound(records, visibility.published_index, {}, &Record::index);
    const size_t published_count = first == records.begin() ? 0 : std::prev(first)->write_count;
    const KeyPrefix lowest = MakeKeyPrefix(range.begin);
    const KeyPrefix highest = MakeKeyPrefix(range.end);
    for (size_t count = records.back().write_count; count > published_count; --count) {
      const Write& write = writes_[count - 1];
      if (write.key_prefix < lowest || write.key_prefix > highest) continue;
      const Mutation mutation = DecodeWrite(write);
      if (mutation.key >= range.begin && mutation.key < range.end) visit(mutation);
    }
  }

 private:
  Mutation DecodeWrite(const Write& write) const {
    ByteReader reader(
        std::string_view(records_[write.record_number].mutation_list).substr(write.offset));
    return ReadMutation(reader).value();
  }

  std::array<std::atomic<uint16_t>, kMaximumWriteCount> buckets_{};
  std::array<Write, kMaximumWriteCount> writes_;
  std::array<Record, 1024> records_;
  std::atomic<size_t> record_count_ = 0;
  size_t write_count_ = 0;
  size_t size_bytes_ = 0;
};

namespace {

// Retention stops after this many records without a request for a prefix.
constexpr size_t kMaximumUnreadRecordCount = 16384;
// A scan reads the key prefix of every unpublished write, so this bounds its fixed cost.
constexpr size_t kMaximumPrefixSegmentCount = 16;

using RecordWrites = absl::InlinedVector<RecordSegment::Write, 16>;

// Returns false for a schema change or a large transaction, which becomes visible only by its
// publication.
bool ListRetainedWrites(const TransactionRecord& record, RecordWrites& writes) {
  const std::string_view list = record.mutation_list;
  if (record.large_write_id || list.size() > RecordSegment::kMaximumSizeBytes) return false;
  uint32_t offset = 0;
  for (ByteReader reader(list); const auto mutation = ReadMutation(reader);) {
    if (mutation->type == MutationType::kDropKeyspace ||
        GetKeyspace(mutation->key) == kCatalogKeyspace ||
        writes.size() == RecordSegment::kMaximumWriteCount) {
      return false;
    }
    writes.push_back({RecordSegment::MakeKeyPrefix(mutation->key),
                      static_cast<uint32_t>(HashRowKey(mutation->key)), offset});
    offset = static_cast<uint32_t>(list.size() - reader.GetRemaining().size());
  }
  return true;
}

class PrefixCursor final : public EngineCursor {
 public:
  PrefixCursor(const SequencedPrefix& prefix, KeyRange range, ScanDirection direction)
      : direction_(direction) {
    prefix.VisitWrites(range, [&](const Mutation& write) {
      unread_writes_.push_back({write, unread_writes_.size()});
    });
    std::ranges::make_heap(unread_writes_, LaterWrite{direction_});
    published_rows_ = prefix.GetView()->snapshot->OpenCursor(std::move(range), direction);
  }

  Result<ReadOutcome> Advance(ReadTier tier) override {
    while (true) {
      if (is_row_consumed_) {
        ASSIGN_OR_RETURN(const ReadOutcome outcome, published_rows_->Advance(tier));
        if (outcome == ReadOutcome::kNeedsDisk) return outcome;
        has_row_ = outcome == ReadOutcome::kFound;
      }
      if (is_write_consumed_) ReadNextWrite();
      is_row_consumed_ = has_row_ && !(write_ && Precedes(write_->key, published_rows_->GetKey()));
      is_write_consumed_ =
          write_ && !(has_row_ && Precedes(published_rows_->GetKey(), write_->key));
      if (!is_write_consumed_) return has_row_ ? ReadOutcome::kFound : ReadOutcome::kNotFound;
      if (write_->type == MutationType::kPut) return ReadOutcome::kFound;
    }
  }

  std::string_view GetKey() const override {
    return is_write_consumed_ ? write_->key : published_rows_->GetKey();
  }
  std::string_view GetValue() const override {
    return is_write_consumed_ ? write_->value : published_rows_->GetValue();
  }

 private:
  bool Precedes(std::string_view left, std::string_view right) const {
    return direction_ == ScanDirection::kForward ? left < right : left > right;
  }

  struct UnreadWrite {
    Mutation mutation;
    size_t age;  // Of the writes of one key, the newest has the lowest.
  };
  struct LaterWrite {
    bool operator()(const UnreadWrite& left, const UnreadWrite& right) const {
      const int order = left.mutation.key.compare(right.mutation.key);
      return order == 0 ? left.age > right.age
                        : (order > 0) == (direction == ScanDirection::kForward);
    }
    ScanDirection direction;
  };

  void ReadNextWrite() {
    if (unread_writes_.empty()) return write_.reset();
    write_ = unread_writes_.front().mutation;
    while (!unread_writes_.empty() && unread_writes_.front().mutation.key == write_->key) {
      std::ranges::pop_heap(unread_writes_, LaterWrite{direction_});
      unread_writes_.pop_back();
    }
  }

  const ScanDirection direction_;
  std::unique_ptr<EngineCursor> published_rows_;
  std::vector<UnreadWrite> unread_writes_;  // A heap.
  std::optional<Mutation> write_;
  bool has_row_ = false;
  bool is_row_consumed_ = true;
  bool is_write_consumed_ = true;
};

}  // namespace

size_t SequencedPrefix::GetRecordCount(const RecordSegment& segment) const {
  // Only the first segment can change.
  return &segment == segments_->front().get() ? newest_record_count_ : segment.GetRecordCount();
}

std::optional<Mutation> SequencedPrefix::FindWrite(std::string_view key) const {
  const auto key_hash = static_cast<uint32_t>(HashRowKey(key));
  for (const auto& segment : *segments_) {
    if (auto write =
            segment->FindWrite(key, key_hash, {GetRecordCount(*segment), view_->applied_index}))
      return write;
  }
  return std::nullopt;
}

void SequencedPrefix::VisitWrites(const KeyRange& range,
                                  absl::FunctionRef<void(const Mutation&)> visit) const {
  for (const auto& segment : *segments_)
    segment->VisitWrites(range, {GetRecordCount(*segment), view_->applied_index}, visit);
}

std::unique_ptr<EngineCursor> SequencedPrefix::OpenCursor(KeyRange range,
                                                          ScanDirection direction) const {
  return std::make_unique<PrefixCursor>(*this, std::move(range), direction);
}

Result<LogIndex> PendingRecords::Sequence(Epoch epoch, const TransactionRecord& record,
                                          RemovalList* removals) {
  const auto sequence = [&](bool is_retained) -> Result<LogIndex> {
    ASSIGN_OR_RETURN(const LogIndex index, commit_service_.Sequence(epoch, record));
    if (!is_retained) RaiseAtomicIndex(last_omitted_index_, index);
    if (removals && !removals->GetRemovals().empty())
      removals->SetPrecedingCount(removal_count_.fetch_add(removals->GetRemovals().size()));
    return index;
  };
  if (!is_retaining_.load()) {
    ++unlocked_call_count_;
    const absl::Cleanup finish_call = [&] { --unlocked_call_count_; };
    // Either this load sees the flag, or TryTakePrefix sees the count.
    if (!is_retaining_.load()) return sequence(/*is_retained=*/false);
  }
  RecordWrites writes;
  const bool is_retained = ListRetainedWrites(record, writes);
  std::string mutation_list(is_retained ? record.mutation_list : std::string_view());
  std::shared_ptr<const RecordSegments> replaced_segments;  // Freed without the mutex.
  const MutexLock lock(mutex_);
  ASSIGN_OR_RETURN(const LogIndex index, sequence(is_retained));
  if (!is_retained) return index;
  if (++records_since_last_prefix_ > kMaximumUnreadRecordCount) {
    is_retaining_ = false;
    RaiseAtomicIndex(last_omitted_index_, index);
    replaced_segments = ReplaceSegments(nullptr);
  } else if (newest_segment_ != nullptr && newest_segment_->CanAddRecord(writes.size())) {
    newest_segment_->AddRecord({index, std::move(mutation_list), removal_count_.load()}, writes);
  } else {
    const auto segments = std::make_shared<RecordSegments>(1, std::make_shared<RecordSegment>());
    segments->front()->AddRecord({index, std::move(mutation_list), removal_count_.load()}, writes);
    if (const auto previous_segments = GetSegments()) {
      std::ranges::copy_if(*previous_segments, std::back_inserter(*segments),
                           [&](const auto& segment) {
                             return segment->GetRecord(segment->GetRecordCount() - 1).index >
                                    publications_.GetPublishedIndex();
                           });
    }
    replaced_segments = ReplaceSegments(segments);
  }
  return index;
}

std::shared_ptr<const RecordSegments> PendingRecords::GetSegments() {
  const MutexLock lock(segments_mutex_);
  return segments_;
}

std::shared_ptr<const RecordSegments> PendingRecords::ReplaceSegments(
    std::shared_ptr<const RecordSegments> segments) {
  newest_segment_ = segments ? segments->front().get() : nullptr;
  const MutexLock lock(segments_mutex_);
  return std::exchange(segments_, std::move(segments));
}

// The order of the loads matters. A record that precedes the last one of the prefix is retained, or
// its call is still counted, or it has raised last_omitted_index_. The view is newer than the list,
// so it includes every segment that the list has dropped.
std::shared_ptr<const SequencedPrefix> PendingRecords::TryTakePrefix() {
  records_since_last_prefix_.store(0, std::memory_order_relaxed);
  if (!is_retaining_.load()) is_retaining_ = true;
  auto prefix = std::make_shared<SequencedPrefix>();
  prefix->segments_ = GetSegments();
  if (!prefix->segments_) return nullptr;
  const RecordSegments& segments = *prefix->segments_;
  prefix->newest_record_count_ = segments.front()->GetRecordCount();
  if (unlocked_call_count_.load() > 0) return nullptr;
  LogIndex minimum_view_index = last_omitted_index_.load();
  if (segments.size() > kMaximumPrefixSegmentCount)
    minimum_view_index =
        std::max(minimum_view_index, segments[kMaximumPrefixSegmentCount]->GetRecord(0).index);
  prefix->view_ = commit_service_.GetReadView();
  if (!prefix->view_ || publications_.IsStopped() ||
      prefix->view_->applied_index < minimum_view_index)
    return nullptr;
  const RecordSegment::Record& last = segments.front()->GetRecord(prefix->newest_record_count_ - 1);
  prefix->removal_position_ = std::max(RemovalPosition{last.index, last.removal_count},
                                       RemovalPosition{prefix->view_->applied_index});
  return prefix;
}

}  // namespace tallydb
