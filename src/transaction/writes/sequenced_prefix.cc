#include "transaction/writes/sequenced_prefix.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <ranges>

namespace tallydb {

// Consecutive records, with an index by key. Readers build the index, and only for the keyspaces
// that they read, so sequencing pays for one copy of the mutation list.
class RecordSegment {
 public:
  // Also bounds the time for which a reader indexes one segment.
  static constexpr size_t kMaximumSizeBytes = 256 << 10;

  // Selects those of the first `record_count` records that follow `published_index`.
  struct Visibility {
    size_t record_count;
    LogIndex published_index;
  };

  // These three require the mutex of PendingRecords.
  size_t GetRecordCount() const { return record_count_; }
  bool IsFull() const {
    return record_count_ == records_.size() || size_bytes_ >= kMaximumSizeBytes;
  }
  void AddRecord(LogIndex index, std::string mutation_list) {
    size_bytes_ += mutation_list.size();
    records_[record_count_++] = {index, std::move(mutation_list)};
  }

  LogIndex GetLogIndex(size_t record_number) const { return records_[record_number].index; }

  std::optional<Mutation> FindWrite(std::string_view key, Visibility visibility) {
    Shard& shard = GetShard(key);
    const MutexLock lock(shard.mutex);
    IndexRecords(shard, visibility.record_count);
    const auto entry = shard.versions_by_key.find(key);
    if (entry == shard.versions_by_key.end()) return std::nullopt;
    return FindVisibleWrite(std::ranges::subrange(entry, std::next(entry)), visibility);
  }

  // `range` is not empty, and lies in one keyspace.
  std::optional<Mutation> FindFirstWrite(const KeyRange& range, ScanDirection direction,
                                         Visibility visibility) {
    Shard& shard = GetShard(range.begin);
    const MutexLock lock(shard.mutex);
    IndexRecords(shard, visibility.record_count);
    const std::ranges::subrange entries(shard.versions_by_key.lower_bound(range.begin),
                                        shard.versions_by_key.lower_bound(range.end));
    return direction == ScanDirection::kForward
               ? FindVisibleWrite(entries, visibility)
               : FindVisibleWrite(entries | std::views::reverse, visibility);
  }

 private:
  struct Record {
    LogIndex index{};
    std::string mutation_list;
  };
  struct Version {
    uint32_t record_number;
    MutationType type;
    std::string_view value;
  };
  struct alignas(64) Shard {
    Mutex mutex;
    uint32_t indexed_record_count ABSL_GUARDED_BY(mutex) = 0;
    absl::btree_map<std::string_view, absl::InlinedVector<Version, 1>> versions_by_key
        ABSL_GUARDED_BY(mutex);
  };

  Shard& GetShard(std::string_view key) {
    return shards_[ToInteger(GetKeyspace(key)) % shards_.size()];
  }

  void IndexRecords(Shard& shard, size_t record_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(shard.mutex) {
    for (uint32_t& number = shard.indexed_record_count; number < record_count; ++number) {
      ByteReader reader(records_[number].mutation_list);
      while (const auto mutation = ReadMutation(reader)) {
        if (&GetShard(mutation->key) != &shard) continue;
        shard.versions_by_key[mutation->key].push_back({number, mutation->type, mutation->value});
      }
    }
  }

  std::optional<Mutation> FindVisibleWrite(auto entries, Visibility visibility) const {
    for (const auto& [key, versions] : entries) {
      for (const Version& version : versions | std::views::reverse) {
        if (version.record_number >= visibility.record_count) continue;
        if (GetLogIndex(version.record_number) <= visibility.published_index) break;
        return Mutation{version.type, key, version.value};
      }
    }
    return std::nullopt;
  }

  std::array<Shard, 16> shards_;
  std::array<Record, 512> records_;
  size_t record_count_ = 0;
  size_t size_bytes_ = 0;
};

namespace {

// Retention stops after this many records without a request for a prefix.
constexpr size_t kMaximumUnreadRecordCount = 16384;

// A schema change or a large transaction becomes visible only by its publication.
bool CanRetainRecord(const TransactionRecord& record) {
  if (record.large_write_id || record.mutation_list.size() > RecordSegment::kMaximumSizeBytes)
    return false;
  for (ByteReader reader(record.mutation_list); const auto mutation = ReadMutation(reader);) {
    if (mutation->type == MutationType::kDropKeyspace ||
        GetKeyspace(mutation->key) == kCatalogKeyspace) {
      return false;
    }
  }
  return true;
}

class PrefixCursor final : public EngineCursor {
 public:
  PrefixCursor(const SequencedPrefix& prefix, KeyRange range, ScanDirection direction)
      : prefix_(prefix),
        direction_(direction),
        published_rows_(prefix.GetView()->snapshot->OpenCursor(range, direction)),
        unread_range_(std::move(range)) {}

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

  void ReadNextWrite() {
    write_ = prefix_.FindFirstWrite(unread_range_, direction_);
    if (!write_) return;
    if (direction_ == ScanDirection::kForward) {
      unread_range_.begin.assign(write_->key).push_back('\0');
    } else {
      unread_range_.end = write_->key;
    }
  }

  const SequencedPrefix& prefix_;
  const ScanDirection direction_;
  const std::unique_ptr<EngineCursor> published_rows_;
  KeyRange unread_range_;  // The keys that follow write_.
  std::optional<Mutation> write_;
  bool has_row_ = false;
  bool is_row_consumed_ = true;
  bool is_write_consumed_ = true;
};

}  // namespace

void SequencedPrefix::VisitSegments(absl::FunctionRef<bool(RecordSegment&, size_t)> visit) const {
  for (const auto& segment : *segments_) {
    // Only the first segment can change.
    const size_t record_count =
        segment == segments_->front() ? newest_record_count_ : segment->GetRecordCount();
    if (segment->GetLogIndex(record_count - 1) <= view_->applied_index) return;
    if (!visit(*segment, record_count)) return;
  }
}

std::optional<Mutation> SequencedPrefix::FindWrite(std::string_view key) const {
  std::optional<Mutation> write;
  VisitSegments([&](RecordSegment& segment, size_t record_count) {
    write = segment.FindWrite(key, {record_count, view_->applied_index});
    return !write;
  });
  return write;
}

std::optional<Mutation> SequencedPrefix::FindFirstWrite(const KeyRange& range,
                                                        ScanDirection direction) const {
  std::optional<Mutation> first;
  if (range.begin >= range.end) return first;
  const bool is_forward = direction == ScanDirection::kForward;
  VisitSegments([&](RecordSegment& segment, size_t record_count) {
    const auto write =
        segment.FindFirstWrite(range, direction, {record_count, view_->applied_index});
    if (write && (!first || (is_forward ? write->key < first->key : write->key > first->key)))
      first = write;
    return true;
  });
  return first;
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
  const bool is_retained = CanRetainRecord(record);
  std::string mutation_list(is_retained ? record.mutation_list : std::string_view());
  std::shared_ptr<const RecordSegments> replaced_segments;
  const MutexLock lock(mutex_);
  ASSIGN_OR_RETURN(const LogIndex index, sequence(is_retained));
  if (is_retained) replaced_segments = RetainRecord(index, std::move(mutation_list));
  return index;
}

std::shared_ptr<const RecordSegments> PendingRecords::RetainRecord(LogIndex index,
                                                                   std::string mutation_list) {
  if (++records_since_last_prefix_ > kMaximumUnreadRecordCount) {
    is_retaining_ = false;
    RaiseAtomicIndex(last_omitted_index_, index);
    return std::exchange(segments_, nullptr);
  }
  if (segments_ && !segments_->front()->IsFull()) {
    segments_->front()->AddRecord(index, std::move(mutation_list));
    return nullptr;
  }
  auto segments = std::make_shared<RecordSegments>(1, std::make_shared<RecordSegment>());
  segments->front()->AddRecord(index, std::move(mutation_list));
  if (segments_) {
    const LogIndex published_index = publications_.GetPublishedIndex();
    std::ranges::copy_if(*segments_, std::back_inserter(*segments), [&](const auto& segment) {
      return segment->GetLogIndex(segment->GetRecordCount() - 1) > published_index;
    });
  }
  return std::exchange(segments_, std::move(segments));
}

std::shared_ptr<const SequencedPrefix> PendingRecords::TryTakePrefix() {
  auto prefix = std::make_shared<SequencedPrefix>();
  const MutexLock lock(mutex_);
  records_since_last_prefix_ = 0;
  if (!is_retaining_.load()) is_retaining_ = true;
  if (!segments_ || unlocked_call_count_.load() > 0) return nullptr;
  // Under the mutex, the view includes every segment that RetainRecord has dropped.
  prefix->view_ = commit_service_.GetReadView();
  if (!prefix->view_ || publications_.IsStopped() ||
      prefix->view_->applied_index < last_omitted_index_.load()) {
    return nullptr;
  }
  prefix->segments_ = segments_;
  prefix->newest_record_count_ = segments_->front()->GetRecordCount();
  const LogIndex last_index = segments_->front()->GetLogIndex(prefix->newest_record_count_ - 1);
  prefix->removal_position_ = {std::max(last_index, prefix->view_->applied_index),
                               removal_count_.load()};
  return prefix;
}

}  // namespace tallydb
