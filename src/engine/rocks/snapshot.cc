#include "engine/rocks/snapshot.h"

#include <rocksdb/perf_context.h>

#include <algorithm>
#include <array>

#include "base/interrupt_scope.h"
#include "engine/engine_common.h"
#include "engine/rocks/guarded_file_system.h"
#include "engine/rocks/tree_memtable.h"

namespace tallydb::rocks {
namespace {

// A kCacheOnly step that passes more deleted or hidden versions moves off the event loop.
constexpr uint64_t kSkippedVersionLimit = 2000;
// A kAllowDisk step releases its locks and checks interrupts after this many.
constexpr uint64_t kSkippedVersionsPerStep = 50'000;
// A forward step that passes this many tombstones reports its range to the EmptyRangeCache.
constexpr uint64_t kEmptyRangeTombstoneCount = 32;
// A filter, an index and a data block in each of two levels.
constexpr int kMaximumSuspensionCount = 6;
constexpr size_t kMaximumReadaheadBytes = 1 << 20;
// After this size a scan adds no blocks to the cache, where they would evict those in use.
constexpr size_t kMaximumCachedScanSizeBytes = 4 << 20;
// A cursor reads this many rows singly. Later batches hold at most a quarter of the rows returned
// before, which bounds the wasted work of a scan that stops early.
constexpr size_t kUnbatchedRowCount = 32;

// Copies of consecutive rows, which are read in the order in which they were added.
class RowBatch {
 public:
  static constexpr size_t kMaximumRowCount = 64;

  void Clear() { row_count_ = next_row_index_ = size_bytes_ = 0; }
  bool IsEmpty() const { return row_count_ == 0; }
  std::string_view GetLastKey() const { return rows_[row_count_ - 1].key; }
  size_t GetSizeBytes() const { return size_bytes_; }

  // Returns false if the row does not fit. Requires fewer than kMaximumRowCount rows.
  bool TryAdd(std::string_view key, std::string_view value) {
    if (key.size() + value.size() > bytes_.size() - size_bytes_) return false;
    rows_[row_count_++] = {CopyBytes(key), CopyBytes(value)};
    return true;
  }

  bool ReadNext(std::string_view& key, std::string_view& value) {
    if (next_row_index_ == row_count_) return false;
    key = rows_[next_row_index_].key;
    value = rows_[next_row_index_++].value;
    return true;
  }

 private:
  struct Row {
    std::string_view key;
    std::string_view value;
  };

  std::string_view CopyBytes(std::string_view source) {
    char* const target = bytes_.data() + size_bytes_;
    source.copy(target, source.size());
    size_bytes_ += source.size();
    return {target, source.size()};
  }

  std::array<Row, kMaximumRowCount> rows_;
  std::array<char, 12 << 10> bytes_;
  size_t row_count_ = 0;
  size_t next_row_index_ = 0;
  size_t size_bytes_ = 0;
};

// What a snapshot shares with its cursors.
struct ReadContext {
  std::shared_ptr<ReaderRegistry> registry;
  std::shared_ptr<DamageTracker> damage;
  rocksdb::DB& database;
  const rocksdb::Snapshot* snapshot;
  std::shared_ptr<const KeyspaceList> dropped_keyspaces;
  std::shared_ptr<EmptyRangeCache> empty_ranges;
  EmptyRangeCache::SnapshotPosition position;

  bool IsHidden(std::string_view key) const {
    const KeyspaceId keyspace = GetKeyspace(key);
    return keyspace == kEngineMetadataKeyspace ||
           std::ranges::binary_search(*dropped_keyspaces, keyspace);
  }

  bool CanRead(ReadTier tier) const {
    return tier != ReadTier::kCacheOnly || !registry->HasUnopenedTables();
  }
};

class Cursor final : public EngineCursor, private Reader {
 public:
  Cursor(const ReadContext& context, KeyRange range, ScanDirection direction)
      : context_(context),
        range_(std::move(range)),
        lower_bound_(range_.begin),
        upper_bound_(range_.end),
        is_forward_(direction == ScanDirection::kForward),
        seek_key_(is_forward_ ? range_.begin : range_.end),
        is_at_end_(range_.begin >= range_.end) {}
  ~Cursor() override { context_.registry->Unregister(*this); }

  Result<ReadOutcome> Advance(ReadTier tier) override {
    if (batch_ && batch_->ReadNext(key_, value_)) return ReadOutcome::kFound;
    return ReadInSteps(tier);
  }

  std::string_view GetKey() const override { return key_; }
  std::string_view GetValue() const override { return value_; }

  // RocksDB reads the bounds again at each seek.
  bool TryRestart(const KeyRange& range) override {
    range_ = range;
    lower_bound_ = range_.begin;
    upper_bound_ = range_.end;
    seek_key_ = is_forward_ ? range_.begin : range_.end;
    is_at_end_ = range_.begin >= range_.end;
    position_ = Position::kUnknown;
    resume_key_.clear();
    if (batch_) batch_->Clear();
    readahead_reader_ = ByteReader(std::string_view());
    ContinueScan(0, 0);
    return true;
  }

  void ContinueScan(size_t row_count, size_t size_bytes) override {
    returned_row_count_ = row_count;
    returned_bytes_ = size_bytes;
  }

 private:
  enum class Position : uint8_t { kUnknown, kAtCopiedRow, kAtUnreadRow };

  void ReleaseResources() override { iterator_.reset(); }

  // The returned rows are copies, and the next iterator starts at seek_key_.
  std::unique_ptr<rocksdb::Iterator> TakeIdleIterator() override {
    const std::unique_lock lock(iterator_mutex_, std::try_to_lock);
    return lock ? std::move(iterator_) : nullptr;
  }

  // Not inlined, so that a row from the batch does not pay for its stack frame.
  [[gnu::noinline]] Result<ReadOutcome> ReadInSteps(ReadTier tier) {
    while (true) {
      Result<ReadOutcome> outcome = ReadFromIterator(tier);
      if (tier == ReadTier::kCacheOnly || !outcome.IsOk() || *outcome != ReadOutcome::kNeedsDisk)
        return outcome;
      if (HasInterruptScope()) RETURN_IF_ERROR(CheckFiberInterruptsNow());
    }
  }

  // With kAllowDisk, kNeedsDisk means that the step has reached its skip limit.
  Result<ReadOutcome> ReadFromIterator(ReadTier tier) {
    if (!readahead_reader_.IsAtEnd()) {
      key_ = readahead_reader_.ReadLengthPrefixed();
      value_ = readahead_reader_.ReadLengthPrefixed();
      return ReadOutcome::kFound;
    }
    const auto access = context_.registry->AcquireAccess();
    if (!access) return MakeEngineClosedError();
    if (!context_.CanRead(tier)) return ReadOutcome::kNeedsDisk;
    // A failed iterator repeats its error, so the retry after a cache miss needs a new one.
    const bool is_retry = std::exchange(needs_new_iterator_, false);
    const ReadTierScope scope(tier, is_retry && is_forward_ ? ComputeReadaheadBytes() : 0);
    Result<ReadOutcome> outcome =
        read_error_.IsOk() ? ReadInScope(scope, tier, is_retry) : read_error_;
    if (Status error = scope.GetReadError(); !error.IsOk()) [[unlikely]] {
      batch_.reset();
      readahead_reader_ = ByteReader(std::string_view());
      return read_error_ = std::move(error);
    }
    return outcome;
  }

  Result<ReadOutcome> ReadInScope(const ReadTierScope& scope, ReadTier tier, bool is_retry) {
    if (!std::exchange(is_registered_, true)) context_.registry->Register(*this);
    const std::lock_guard lock(iterator_mutex_);
    if (!iterator_ || is_retry ||
        (tier == ReadTier::kCacheOnly && skip_limit_ != kSkippedVersionLimit) ||
        fills_cache_ != ShouldFillCache()) {
      CreateIterator(kSkippedVersionLimit);
    }
    while (!is_at_end_) {
      if (is_forward_ && FindRowInEmptyRanges(scope)) return ReadOutcome::kFound;
      if (is_at_end_) break;
      const uint64_t initial_tombstone_count = GetSkippedTombstoneCount();
      MoveIterator();
      needs_new_iterator_ = scope.NeedsDisk();
      if (needs_new_iterator_) return ReadOutcome::kNeedsDisk;
      if (!HasResumeKey()) skipped_tombstone_count_ = 0;
      skipped_tombstone_count_ += GetSkippedTombstoneCount() - initial_tombstone_count;
      if (is_forward_ && skipped_tombstone_count_ >= kEmptyRangeTombstoneCount) RecordEmptyRange();
      if (iterator_->Valid()) {
        if (!AcceptRow()) continue;
        if (is_retry && tier != ReadTier::kCacheOnly && IsPageCacheInaccessible()) {
          CopyReadaheadRows();
        } else if (returned_row_count_ >= kUnbatchedRowCount) {
          FillBatch(scope);
        }
        return ReadOutcome::kFound;
      } else if (iterator_->status().IsIncomplete() && skip_limit_ != 0) {
        if (tier == ReadTier::kCacheOnly) return ReadOutcome::kNeedsDisk;
        // Without progress, one key has more versions than the limit.
        const bool has_limit = TryAdvanceResumeKey() || skip_limit_ != kSkippedVersionsPerStep;
        CreateIterator(has_limit ? kSkippedVersionsPerStep : 0);
        return ReadOutcome::kNeedsDisk;
      } else {
        RETURN_IF_ERROR(context_.damage->ConvertReadStatus(iterator_->status()));
        is_at_end_ = true;
      }
    }
    return ReadOutcome::kNotFound;
  }

  bool IsFartherInScan(std::string_view key, std::string_view other_key) const {
    return !key.empty() && (is_forward_ ? key > other_key : key < other_key);
  }
  bool HasResumeKey() const { return IsFartherInScan(resume_key_, seek_key_); }
  const std::string& GetSeekTarget() const { return HasResumeKey() ? resume_key_ : seek_key_; }

  // Requires an iterator at its skip limit. The key that it was examining can be visible.
  bool TryAdvanceResumeKey() {
    std::string key;
    if (!iterator_->GetProperty("rocksdb.iterator.internal-key", &key).ok() || key < range_.begin ||
        key >= range_.end)
      return false;
    if (!is_forward_) key.push_back('\0');
    if (!IsFartherInScan(key, GetSeekTarget())) return false;
    resume_key_ = std::move(key);
    return true;
  }

  static uint64_t GetSkippedTombstoneCount() {
    return rocksdb::get_perf_context()->internal_delete_skipped_count;
  }

  void RecordEmptyRange() {
    if (!iterator_->status().ok()) return;
    context_.empty_ranges->RecordRange(
        context_.position, seek_key_,
        iterator_->Valid() ? iterator_->key().ToStringView() : range_.end);
  }

  // Copies the rows after the current one, so that they share one acquisition of the access lock.
  // Anything but a visible row ends the batch, and is handled by the next ReadFromIterator.
  void FillBatch(const ReadTierScope& scope) {
    if (!batch_) batch_ = std::make_unique_for_overwrite<RowBatch>();
    batch_->Clear();
    const size_t row_limit = std::min(returned_row_count_ / 4, RowBatch::kMaximumRowCount);
    for (size_t row_index = 0; row_index < row_limit; ++row_index) {
      is_forward_ ? iterator_->Next() : iterator_->Prev();
      if (scope.NeedsDisk() || !iterator_->Valid()) {
        is_at_end_ = !scope.NeedsDisk() && iterator_->status().ok();
        needs_new_iterator_ = !is_at_end_;
        break;
      }
      const std::string_view key = iterator_->key().ToStringView();
      if (context_.IsHidden(key) || !batch_->TryAdd(key, iterator_->value().ToStringView())) {
        position_ = Position::kAtUnreadRow;
        break;
      }
      ++returned_row_count_;
    }
    returned_bytes_ += batch_->GetSizeBytes();
    if (!batch_->IsEmpty()) SetSeekKeyAfter(batch_->GetLastKey());
  }

  // Grows with the scan, so that a short scan reads nothing extra.
  size_t ComputeReadaheadBytes() const { return std::min(returned_bytes_, kMaximumReadaheadBytes); }

  // As FillBatch, for a readahead without the page cache. The block cache cannot hold it: a shard
  // that is full of pinned blocks drops a block at once, and each drop would repeat the readahead.
  void CopyReadaheadRows() {
    const size_t size_limit_bytes = ComputeReadaheadBytes();
    readahead_bytes_.clear();
    while (readahead_bytes_.size() < size_limit_bytes) {
      is_forward_ ? iterator_->Next() : iterator_->Prev();
      if (!iterator_->Valid()) {
        is_at_end_ = iterator_->status().ok();
        needs_new_iterator_ = !is_at_end_;
        break;
      }
      const std::string_view key = iterator_->key().ToStringView();
      if (context_.IsHidden(key)) {
        position_ = Position::kAtUnreadRow;
        break;
      }
      AppendLengthPrefixed(readahead_bytes_, key);
      AppendLengthPrefixed(readahead_bytes_, iterator_->value().ToStringView());
      SetSeekKeyAfter(key);
      ++returned_row_count_;
    }
    returned_bytes_ += readahead_bytes_.size();
    readahead_reader_ = ByteReader(readahead_bytes_);
  }

  bool ShouldFillCache() const { return returned_bytes_ < kMaximumCachedScanSizeBytes; }

  void CreateIterator(uint64_t skip_limit) {
    rocksdb::ReadOptions options = MakeReadOptions(context_.snapshot);
    options.fill_cache = fills_cache_ = ShouldFillCache();
    if (!is_forward_) options.iterate_lower_bound = &lower_bound_;  // Else seek_key_ is the bound.
    options.iterate_upper_bound = &upper_bound_;
    options.max_skippable_internal_keys = skip_limit_ = skip_limit;
    const VisibleSequenceScope scope(is_forward_ ? context_.position.sequence : 0);
    iterator_.reset(context_.database.NewIterator(options));
    position_ = Position::kUnknown;
  }

  // Advances seek_key_ through the ranges of the EmptyRangeCache. Returns true, with the row
  // copied, at a key that has been put since. The iterator would pass the tombstones after a
  // deleted one.
  bool FindRowInEmptyRanges(const ReadTierScope& scope) {
    while (const auto stop = context_.empty_ranges->FindNextStop(context_.position, seek_key_)) {
      position_ = Position::kUnknown;
      seek_key_ = stop->key;
      is_at_end_ = seek_key_ >= range_.end;
      if (is_at_end_ || !stop->is_put || context_.IsHidden(stop->key)) break;
      rocksdb::PinnableSlice value;
      const rocksdb::Status status =
          context_.database.Get(MakeReadOptions(context_.snapshot),
                                context_.database.DefaultColumnFamily(), stop->key, &value);
      if (scope.NeedsDisk() || !scope.GetReadError().IsOk()) break;
      if (status.ok()) {
        CopyRow(stop->key, value.ToStringView());
        return true;
      }
      if (!status.IsNotFound()) break;  // The iterator reports the error.
      context_.empty_ranges->RecordAbsentKey(context_.position, stop->key);
      SetSeekKeyAfter(stop->key);
    }
    return false;
  }

  void MoveIterator() {
    const Position position = std::exchange(position_, Position::kUnknown);
    if (position == Position::kAtUnreadRow) return;
    if (position == Position::kAtCopiedRow) {
      is_forward_ ? iterator_->Next() : iterator_->Prev();
    } else if (is_forward_) {
      iterator_->Seek(GetSeekTarget());
    } else {
      iterator_->SeekForPrev(GetSeekTarget());
      if (iterator_->Valid() && iterator_->key() == GetSeekTarget()) iterator_->Prev();
    }
  }

  // Copies the current row, or skips its hidden keyspace.
  bool AcceptRow() {
    const std::string_view key = iterator_->key().ToStringView();
    if (context_.IsHidden(key)) {
      const KeyRange hidden = MakeKeyspaceRange(GetKeyspace(key));
      seek_key_ = is_forward_ ? hidden.end : hidden.begin;
      return false;
    }
    CopyRow(key, iterator_->value().ToStringView());
    position_ = Position::kAtCopiedRow;
    return true;
  }

  // The copy survives the database.
  void CopyRow(std::string_view key, std::string_view value) {
    SetSeekKeyAfter(key);
    row_bytes_.assign(key).append(value);
    key_ = std::string_view(row_bytes_).substr(0, key.size());
    value_ = std::string_view(row_bytes_).substr(key.size());
    returned_bytes_ += row_bytes_.size();
    ++returned_row_count_;
  }

  void SetSeekKeyAfter(std::string_view key) {
    seek_key_ = key;
    if (is_forward_) seek_key_.push_back('\0');
  }

  const ReadContext& context_;
  KeyRange range_;
  rocksdb::Slice lower_bound_;
  rocksdb::Slice upper_bound_;
  const bool is_forward_;
  bool is_registered_ = false;
  std::mutex iterator_mutex_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  // The bound of the unread keys: inclusive in a forward scan, exclusive in a backward scan.
  std::string seek_key_;
  // If it is beyond seek_key_, a bound of the same kind, with no visible row between the two.
  std::string resume_key_;
  uint64_t skipped_tombstone_count_ = 0;  // Since seek_key_.
  std::string row_bytes_;                 // The key and value of the row that precedes the batch.
  std::unique_ptr<RowBatch> batch_;
  std::string readahead_bytes_;  // Length-prefixed keys and values.
  ByteReader readahead_reader_{std::string_view()};
  std::string_view key_;
  std::string_view value_;
  size_t returned_bytes_ = 0;  // This size and returned_row_count_ include the batch.
  size_t returned_row_count_ = 0;
  Status read_error_;  // The position is unknown after it.
  bool needs_new_iterator_ = false;
  bool is_at_end_;
  Position position_ = Position::kUnknown;  // Of the iterator.
  uint64_t skip_limit_ = 0;                 // Of the iterator; 0 is unlimited.
  bool fills_cache_ = true;
};

class Snapshot final : public EngineSnapshot, private Reader {
 public:
  Snapshot(ReadContext context, std::unique_ptr<rocksdb::Transaction> transaction)
      : context_(std::move(context)),
        read_options_(MakeReadOptions(context_.snapshot)),
        transaction_(std::move(transaction)) {
    context_.registry->Register(*this);
  }
  ~Snapshot() override { context_.registry->Unregister(*this); }

  Result<uint64_t> EstimateFileSizeBytes(const KeyRange& range) const override {
    const auto access = context_.registry->AcquireAccess();
    if (!access) return MakeEngineClosedError();
    const rocksdb::Range keys(range.begin, range.end);
    uint64_t size_bytes = 0;
    RETURN_IF_ERROR(context_.damage->ConvertReadStatus(
        context_.database.GetApproximateSizes(&keys, 1, &size_bytes)));
    return size_bytes;
  }

  // The fiber cannot be suspended inside RocksDB, which has thread-local state, so the lookup is
  // repeated after each disk read. See journal/decisions/large-data.md.
  Result<ReadOutcome> Get(std::string_view key, ReadTier tier, std::string& value) const override {
    const bool can_suspend = tier == ReadTier::kAllowSuspension;
    MissedRead miss;
    for (int read_count = 0;; ++read_count) {
      Result<ReadOutcome> outcome =
          LookUpKey(key, can_suspend ? ReadTier::kCacheOnly : tier, value, miss);
      if (!outcome.IsOk() || *outcome != ReadOutcome::kNeedsDisk || !can_suspend ||
          read_count == kMaximumSuspensionCount || !miss.TryComplete()) {
        return outcome;
      }
    }
  }

  // `miss` is the completed read of the previous attempt, and is replaced after kNeedsDisk.
  Result<ReadOutcome> LookUpKey(std::string_view key, ReadTier tier, std::string& value,
                                MissedRead& miss) const {
    const auto access = context_.registry->AcquireAccess();
    if (!access) return MakeEngineClosedError();
    if (context_.IsHidden(key)) return ReadOutcome::kNotFound;
    if (!context_.CanRead(tier)) return ReadOutcome::kNeedsDisk;
    context_.registry->CountPointRead();
    const ReadTierScope scope(tier, ReadTierScope::PointRead{&miss});
    rocksdb::PinnableSlice found;
    rocksdb::ReadOptions options = read_options_;
    // A chunk of a large write is read once, and would evict rows that are in use.
    options.fill_cache =
        key.size() < kKeyspacePrefixSizeBytes || GetKeyspace(key) != kChunkKeyspace;
    const rocksdb::Status status =
        context_.database.Get(options, context_.database.DefaultColumnFamily(), key, &found);
    if (scope.NeedsDisk()) {
      miss = scope.TakeMissedRead();
      return ReadOutcome::kNeedsDisk;
    }
    RETURN_IF_ERROR(scope.GetReadError());
    if (status.IsNotFound()) return ReadOutcome::kNotFound;
    RETURN_IF_ERROR(context_.damage->ConvertReadStatus(status));
    value = found.ToStringView();
    return ReadOutcome::kFound;
  }

  std::unique_ptr<EngineCursor> OpenCursor(KeyRange range, ScanDirection direction) const override {
    return std::make_unique<Cursor>(context_, std::move(range), direction);
  }

  Result<ReadOutcome> EstimateRowCount(const KeyRange& range, double row_size_bytes, ReadTier tier,
                                       double& row_count) const override {
    // A sequence number, three lengths, and a share of the filter and of the restart points.
    constexpr double kRowOverheadBytes = 13;
    const auto access = context_.registry->AcquireAccess();
    if (!access) return MakeEngineClosedError();
    row_count = 0;
    if (range.begin >= range.end) return ReadOutcome::kFound;
    if (!context_.CanRead(tier)) return ReadOutcome::kNeedsDisk;
    const ReadTierScope scope(tier, ReadTierScope::PointRead{});
    const rocksdb::Range keys(range.begin, range.end);
    uint64_t file_size_bytes = 0;
    const rocksdb::Status status =
        context_.database.GetApproximateSizes(&keys, 1, &file_size_bytes);
    if (scope.NeedsDisk()) return ReadOutcome::kNeedsDisk;
    RETURN_IF_ERROR(scope.GetReadError());
    RETURN_IF_ERROR(context_.damage->ConvertReadStatus(status));
    uint64_t memtable_row_count = 0;
    uint64_t memtable_size_bytes = 0;
    context_.database.GetApproximateMemTableStats(keys, &memtable_row_count, &memtable_size_bytes);
    row_count = static_cast<double>(file_size_bytes) / (row_size_bytes + kRowOverheadBytes) +
                static_cast<double>(memtable_row_count);
    return ReadOutcome::kFound;
  }

  // RocksDB's write conflict check: it reads only the memtables if they reach back to the snapshot.
  Result<bool> HasNewerVersion(std::string_view key) const override {
    const auto access = context_.registry->AcquireAccess();
    if (!access) return MakeEngineClosedError();
    if (!transaction_ ||
        context_.snapshot->GetSequenceNumber() == context_.database.GetLatestSequenceNumber()) {
      return false;
    }
    const std::lock_guard lock(transaction_mutex_);
    const ReadTierScope scope(ReadTier::kAllowDisk);
    const rocksdb::Status status =
        transaction_->GetForUpdate(read_options_, context_.database.DefaultColumnFamily(), key,
                                   static_cast<std::string*>(nullptr), /*exclusive=*/false);
    RETURN_IF_ERROR(scope.GetReadError());
    if (status.IsBusy()) return true;
    RETURN_IF_ERROR(context_.damage->ConvertReadStatus(status));
    transaction_->UndoGetForUpdate(key);
    return false;
  }

 private:
  void ReleaseResources() override { transaction_.reset(); }

  const ReadContext context_;
  const rocksdb::ReadOptions read_options_;
  mutable std::mutex transaction_mutex_;
  std::unique_ptr<rocksdb::Transaction> transaction_;
};

class IteratorReleaseListener final : public rocksdb::EventListener {
 public:
  explicit IteratorReleaseListener(std::shared_ptr<ReaderRegistry> registry)
      : registry_(std::move(registry)) {}

  void OnFlushCompleted(rocksdb::DB* /*database*/,
                        const rocksdb::FlushJobInfo& /*flush*/) override {
    registry_->ReleaseIdleIterators();
  }

 private:
  const std::shared_ptr<ReaderRegistry> registry_;
};

}  // namespace

std::shared_ptr<rocksdb::EventListener> CreateIteratorReleaseListener(
    std::shared_ptr<ReaderRegistry> registry) {
  return std::make_shared<IteratorReleaseListener>(std::move(registry));
}

std::shared_ptr<const EngineSnapshot> CreateSnapshot(
    std::shared_ptr<ReaderRegistry> registry, std::shared_ptr<DamageTracker> damage,
    rocksdb::DB& database, std::unique_ptr<rocksdb::Transaction> transaction,
    std::shared_ptr<const KeyspaceList> dropped_keyspaces,
    std::shared_ptr<EmptyRangeCache> empty_ranges, uint64_t finished_write_number) {
  const rocksdb::Snapshot* const snapshot = transaction ? transaction->GetSnapshot() : nullptr;
  ReadContext context{std::move(registry),
                      std::move(damage),
                      database,
                      snapshot,
                      std::move(dropped_keyspaces),
                      std::move(empty_ranges),
                      {finished_write_number, snapshot ? snapshot->GetSequenceNumber() : 0}};
  return std::make_shared<Snapshot>(std::move(context), std::move(transaction));
}

}  // namespace tallydb::rocks
