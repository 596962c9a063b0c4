#include "engine/rocks/snapshot.h"

#include <algorithm>

#include "engine/engine_common.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/guarded_file_system.h"

namespace tallydb::rocks {
namespace {

// A kCacheOnly step that passes more deleted or hidden versions moves off the event loop.
constexpr uint64_t kSkippedVersionLimit = 2000;
constexpr size_t kMaximumReadaheadBytes = 1 << 20;

// What a snapshot shares with its cursors.
struct ReadContext {
  std::shared_ptr<ReaderRegistry> registry;
  rocksdb::DB& database;
  const rocksdb::Snapshot* snapshot;
  std::shared_ptr<const KeyspaceList> dropped_keyspaces;

  bool IsHidden(std::string_view key) const {
    const KeyspaceId keyspace = GetKeyspace(key);
    return keyspace == kEngineMetadataKeyspace ||
           std::ranges::binary_search(*dropped_keyspaces, keyspace);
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
    const auto access = context_.registry->AcquireAccess();
    if (!access) return MakeEngineClosedError();
    // A failed iterator repeats its error, so the retry after a cache miss needs a new one.
    const bool is_retry = std::exchange(has_cache_miss_, false);
    const ReadTierScope scope(tier, is_retry && is_forward_ ? ComputeReadaheadBytes() : 0);
    if (!iterator_) context_.registry->Register(*this);
    if (!iterator_ || is_retry || (tier == ReadTier::kCacheOnly && !has_skip_limit_)) {
      CreateIterator(/*has_skip_limit=*/true);
    }
    while (!is_at_end_) {
      MoveIterator();
      has_cache_miss_ = scope.NeedsDisk();
      if (has_cache_miss_) return ReadOutcome::kNeedsDisk;
      if (iterator_->Valid()) {
        if (!AcceptRow()) continue;
        if (is_retry && tier != ReadTier::kCacheOnly && IsPageCacheInaccessible()) LoadNextBlocks();
        return ReadOutcome::kFound;
      } else if (iterator_->status().IsIncomplete() && has_skip_limit_) {
        if (tier == ReadTier::kCacheOnly) return ReadOutcome::kNeedsDisk;
        CreateIterator(/*has_skip_limit=*/false);
      } else {
        RETURN_IF_ERROR(ConvertStatus(iterator_->status()));
        is_at_end_ = true;
      }
    }
    return ReadOutcome::kNotFound;
  }

  std::string_view GetKey() const override { return {seek_key_.data(), key_size_bytes_}; }
  std::string_view GetValue() const override { return value_; }

 private:
  void ReleaseResources() override { iterator_.reset(); }

  // Grows with the scan, so that a short scan reads nothing extra.
  size_t ComputeReadaheadBytes() const { return std::min(returned_bytes_, kMaximumReadaheadBytes); }

  // Reads ahead into the block cache. The next Advance seeks back, and reports any error itself.
  void LoadNextBlocks() {
    for (size_t size_bytes = 0; iterator_->Valid() && size_bytes < ComputeReadaheadBytes();) {
      size_bytes += iterator_->key().size() + iterator_->value().size();
      is_forward_ ? iterator_->Next() : iterator_->Prev();
    }
    CreateIterator(/*has_skip_limit=*/true);
  }

  void CreateIterator(bool has_skip_limit) {
    rocksdb::ReadOptions options = MakeReadOptions(context_.snapshot);
    options.iterate_lower_bound = &lower_bound_;
    options.iterate_upper_bound = &upper_bound_;
    options.max_skippable_internal_keys = has_skip_limit ? kSkippedVersionLimit : 0;
    iterator_.reset(context_.database.NewIterator(options));
    has_skip_limit_ = has_skip_limit;
    is_positioned_ = false;
  }

  void MoveIterator() {
    if (std::exchange(is_positioned_, false)) {
      is_forward_ ? iterator_->Next() : iterator_->Prev();
    } else if (is_forward_) {
      iterator_->Seek(seek_key_);
    } else {
      iterator_->SeekForPrev(seek_key_);
      if (iterator_->Valid() && iterator_->key() == seek_key_) iterator_->Prev();
    }
  }

  // Copies the current row, so that it survives the database, or skips its hidden keyspace.
  bool AcceptRow() {
    const std::string_view key = iterator_->key().ToStringView();
    if (context_.IsHidden(key)) {
      const KeyRange hidden = MakeKeyspaceRange(GetKeyspace(key));
      seek_key_ = is_forward_ ? hidden.end : hidden.begin;
      return false;
    }
    seek_key_ = key;
    key_size_bytes_ = key.size();
    if (is_forward_) seek_key_.push_back('\0');
    value_ = iterator_->value().ToStringView();
    returned_bytes_ += key.size() + value_.size();
    is_positioned_ = true;
    return true;
  }

  const ReadContext& context_;
  const KeyRange range_;
  const rocksdb::Slice lower_bound_;
  const rocksdb::Slice upper_bound_;
  const bool is_forward_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  // The bound of the unread keys: inclusive in a forward scan, exclusive in a backward scan.
  std::string seek_key_;
  size_t key_size_bytes_ = 0;  // The current key is a prefix of seek_key_.
  std::string value_;
  size_t returned_bytes_ = 0;
  bool has_cache_miss_ = false;
  bool is_at_end_;
  bool is_positioned_ = false;  // The iterator is at the last returned row.
  bool has_skip_limit_ = false;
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

  Result<ReadOutcome> Get(std::string_view key, ReadTier tier, std::string& value) const override {
    const auto access = context_.registry->AcquireAccess();
    if (!access) return MakeEngineClosedError();
    if (context_.IsHidden(key)) return ReadOutcome::kNotFound;
    const ReadTierScope scope(tier);
    rocksdb::PinnableSlice found;
    rocksdb::ReadOptions options = read_options_;
    // A chunk of a large write is read once, and would evict rows that are in use.
    options.fill_cache =
        key.size() < kKeyspacePrefixSizeBytes || GetKeyspace(key) != kChunkKeyspace;
    const rocksdb::Status status =
        context_.database.Get(options, context_.database.DefaultColumnFamily(), key, &found);
    if (scope.NeedsDisk()) return ReadOutcome::kNeedsDisk;
    if (status.IsNotFound()) return ReadOutcome::kNotFound;
    RETURN_IF_ERROR(ConvertStatus(status));
    value = found.ToStringView();
    return ReadOutcome::kFound;
  }

  std::unique_ptr<EngineCursor> OpenCursor(KeyRange range, ScanDirection direction) const override {
    return std::make_unique<Cursor>(context_, std::move(range), direction);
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
    const rocksdb::Status status =
        transaction_->GetForUpdate(read_options_, context_.database.DefaultColumnFamily(), key,
                                   static_cast<std::string*>(nullptr), /*exclusive=*/false);
    if (status.IsBusy()) return true;
    RETURN_IF_ERROR(ConvertStatus(status));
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

}  // namespace

std::shared_ptr<const EngineSnapshot> CreateSnapshot(
    std::shared_ptr<ReaderRegistry> registry, rocksdb::DB& database,
    std::unique_ptr<rocksdb::Transaction> transaction,
    std::shared_ptr<const KeyspaceList> dropped_keyspaces) {
  ReadContext context{std::move(registry), database,
                      transaction ? transaction->GetSnapshot() : nullptr,
                      std::move(dropped_keyspaces)};
  return std::make_shared<Snapshot>(std::move(context), std::move(transaction));
}

}  // namespace tallydb::rocks
