#include "engine/rocks/table_factory.h"

#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "engine/rocks/compatibility.h"

namespace tallydb::rocks {
namespace {

using rocksdb::BlockBasedTableOptions;

// Whole filters and indexes take about a fortieth of a file, and can have a third of the cache.
constexpr uint64_t kMaximumPinnedDataToCacheRatio = 16;
// A shard drops a block that exceeds its unpinned capacity at once, such as a whole index.
constexpr size_t kMinimumCacheShardBytes = 4 << 20;
constexpr size_t kMaximumCacheShardCount = 64;

thread_local bool is_writing_flush_output = false;
// The size of all table files, while the thread compacts into the last level; otherwise 0.
thread_local uint64_t last_level_database_bytes = 0;

// The type that tells NewTableBuilder the purpose of its file is not in RocksDB's public headers.
class FilePurposeListener final : public rocksdb::EventListener {
 public:
  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& file) override {
    is_writing_flush_output = file.reason == rocksdb::TableFileCreationReason::kFlush;
  }
  void OnCompactionBegin(rocksdb::DB* database,
                         const rocksdb::CompactionJobInfo& compaction) override {
    last_level_database_bytes = 0;
    if (compaction.output_level + 1 < database->NumberLevels()) return;
    database->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize,
                             &last_level_database_bytes);
  }
};

// Neither is the type that tells NewTableReader the path of its file.
thread_local std::string last_opened_table_path;

class TablePathRecorder final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;
  const char* Name() const override { return "TablePathRecorder"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug) override {
    last_opened_table_path = path;
    return target()->NewRandomAccessFile(path, options, file, debug);
  }
};

// A lookup of an absent key probes a dozen files above the last level, which have a ninth of the
// keys. Their filters therefore have 0.1% false positives instead of 1%.
class LevelFilterPolicy final : public rocksdb::FilterPolicy {
 public:
  // A Ribbon filter has the same false positives in 30% less memory, and is slower to build.
  explicit LevelFilterPolicy(bool is_partitioned)
      : last_level_policy_(is_partitioned ? rocksdb::NewRibbonFilterPolicy(10, -1)
                                          : rocksdb::NewBloomFilterPolicy(10)) {}

  // Each built-in policy reads the filters of the others.
  const char* Name() const override { return upper_level_policy_->Name(); }
  const char* CompatibilityName() const override {
    return upper_level_policy_->CompatibilityName();
  }
  rocksdb::FilterBitsReader* GetFilterBitsReader(const rocksdb::Slice& filter) const override {
    return upper_level_policy_->GetFilterBitsReader(filter);
  }

  // The level of a staged file is unknown, and negative.
  rocksdb::FilterBitsBuilder* GetBuilderWithContext(
      const rocksdb::FilterBuildingContext& context) const override {
    if (context.level_at_creation < 0) return staged_policy_->GetBuilderWithContext(context);
    const bool is_last_level = context.level_at_creation + 1 == context.num_levels;
    return (is_last_level ? last_level_policy_ : upper_level_policy_)
        ->GetBuilderWithContext(context);
  }

 private:
  using Policy = std::unique_ptr<const rocksdb::FilterPolicy>;
  const Policy upper_level_policy_{rocksdb::NewBloomFilterPolicy(16)};
  const Policy staged_policy_{rocksdb::NewBloomFilterPolicy(10)};
  const Policy last_level_policy_;
};

BlockBasedTableOptions MakeTableOptions(std::shared_ptr<rocksdb::Cache> cache,
                                        bool is_partitioned) {
  BlockBasedTableOptions table;
  table.block_cache = std::move(cache);
  // A block that is pinned in the cache would stay there after the deletion of its file.
  table.cache_index_and_filter_blocks = is_partitioned;
  table.cache_usage_options.options_overrides[rocksdb::CacheEntryRole::kBlockBasedTableReader] = {
      rocksdb::CacheEntryRoleOptions::Decision::kEnabled};
  table.metadata_cache_options = {.top_level_index_pinning = rocksdb::PinningTier::kAll,
                                  .partition_pinning = rocksdb::PinningTier::kNone,
                                  .unpartitioned_pinning = rocksdb::PinningTier::kNone};
  table.index_type = is_partitioned ? BlockBasedTableOptions::kTwoLevelIndexSearch
                                    : BlockBasedTableOptions::kBinarySearch;
  table.partition_filters = is_partitioned;
  table.filter_policy = std::make_shared<LevelFilterPolicy>(is_partitioned);
  // With its trailer, a partition then fits the allocator's size class of 4 KiB.
  table.metadata_block_size = 4000;
  table.enable_index_compression = false;
  table.checksum = rocksdb::kXXH3;
  table.format_version = 5;
  return table;
}

BlockBasedTableOptions MakeUnfilteredTableOptions(std::shared_ptr<rocksdb::Cache> cache) {
  BlockBasedTableOptions table = MakeTableOptions(std::move(cache), /*is_partitioned=*/true);
  table.filter_policy = nullptr;
  return table;
}

class AdaptiveTableFactory final : public rocksdb::TableFactory {
 public:
  AdaptiveTableFactory(std::shared_ptr<rocksdb::Cache> cache, size_t unread_filter_limit_bytes)
      : cache_(std::move(cache)),
        cache_size_bytes_(cache_->GetCapacity()),
        unread_filter_limit_bytes_(unread_filter_limit_bytes),
        whole_factory_(
            NewBlockBasedTableFactory(MakeTableOptions(cache_, /*is_partitioned=*/false))),
        partitioned_factory_(
            NewBlockBasedTableFactory(MakeTableOptions(cache_, /*is_partitioned=*/true))),
        unfiltered_factory_(NewBlockBasedTableFactory(MakeUnfilteredTableOptions(cache_))) {}

  const char* Name() const override { return "AdaptiveTableFactory"; }
  const Customizable* Inner() const override { return partitioned_factory_.get(); }
  bool IsDeleteRangeSupported() const override { return true; }

#if ROCKSDB_MAJOR >= 10 || (ROCKSDB_MAJOR == 9 && ROCKSDB_MINOR >= 8)
  std::unique_ptr<TableFactory> Clone() const override {
    auto clone = std::make_unique<AdaptiveTableFactory>(cache_, unread_filter_limit_bytes_);
    clone->SetReaders(readers_);
    clone->cache_size_bytes_ = cache_size_bytes_;
    clone->cache_registration_ = cache_registration_;
    return clone;
  }
#endif

  void SetReaders(std::shared_ptr<const ReaderRegistry> readers) { readers_ = std::move(readers); }
  bool HasReachedPinningLimit() const { return has_reached_pinning_limit_; }

  void RegisterCache(MemoryGovernor& governor) {
    cache_registration_ =
        governor.RegisterCache([cache = cache_, size_bytes = cache_size_bytes_](double fraction) {
          const size_t pinned_bytes = std::min(cache->GetPinnedUsage(), size_bytes);
          const double evictable_bytes = static_cast<double>(size_bytes - pinned_bytes) * fraction;
          cache->SetCapacity(pinned_bytes + static_cast<size_t>(evictable_bytes));
        });
  }

  // Partitions are not prefetched, because a replica might never read them.
  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read_options,
                                 const rocksdb::TableReaderOptions& reader_options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file,
                                 uint64_t file_size_bytes,
                                 std::unique_ptr<rocksdb::TableReader>* reader,
                                 bool /*prefetches_metadata*/) const override {
    return ChooseReaderFactory().NewTableReader(read_options, reader_options, std::move(file),
                                                file_size_bytes, reader,
                                                /*prefetch_index_and_filter_in_cache=*/false);
  }

  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    const bool has_room = cache_->GetPinnedUsage() < GetWholeFilterLimitBytes();
    return (has_room ? whole_factory_ : partitioned_factory_)->NewTableBuilder(options, file);
  }

 private:
  // A file describes its own layout, so each factory reads both kinds. A whole filter is pinned or
  // ignored. If it were evictable, each concurrent lookup could read its own copy of megabytes.
  const TableFactory& ChooseReaderFactory() const {
    thread_local bool is_reading_properties = false;
    if (is_reading_properties) return *unfiltered_factory_;
    if (cache_->GetPinnedUsage() < cache_size_bytes_ / 3 * 2) return *whole_factory_;
    has_reached_pinning_limit_ = true;
    rocksdb::Options options;
    options.table_factory = {std::shared_ptr<void>(), const_cast<AdaptiveTableFactory*>(this)};
    rocksdb::SstFileReader reader(options);
    is_reading_properties = true;
    const bool is_partitioned = reader.Open(last_opened_table_path).ok() &&
                                reader.GetTableProperties()->index_partitions > 0;
    is_reading_properties = false;
    return is_partitioned ? *partitioned_factory_ : *unfiltered_factory_;
  }

  size_t GetWholeFilterLimitBytes() const {
    // Every lookup probes every file of level 0, and RocksDB always prefetches their partitions.
    if (is_writing_flush_output) return cache_size_bytes_ / 2;
    // Every lookup probes the upper levels too, and they need an eighth of the memory.
    if (last_level_database_bytes > kMaximumPinnedDataToCacheRatio * cache_size_bytes_) return 0;
    const size_t limit_bytes = cache_size_bytes_ / 3;
    return readers_->HadFrequentPointReads() ? limit_bytes
                                             : std::min(limit_bytes, unread_filter_limit_bytes_);
  }

  const std::shared_ptr<rocksdb::Cache> cache_;
  size_t cache_size_bytes_;  // The capacity without memory pressure.
  std::shared_ptr<void> cache_registration_;
  const size_t unread_filter_limit_bytes_;
  const std::unique_ptr<rocksdb::TableFactory> whole_factory_;
  const std::unique_ptr<rocksdb::TableFactory> partitioned_factory_;
  const std::unique_ptr<rocksdb::TableFactory> unfiltered_factory_;
  std::shared_ptr<const ReaderRegistry> readers_;
  mutable std::atomic<bool> has_reached_pinning_limit_ = false;
};

}  // namespace

void InstallTableFactory(rocksdb::Options& options, size_t cache_size_bytes,
                         size_t unread_filter_limit_bytes) {
  const size_t shard_count =
      std::clamp<size_t>(cache_size_bytes / kMinimumCacheShardBytes, 1, kMaximumCacheShardCount);
  options.table_factory = std::make_shared<AdaptiveTableFactory>(
      rocksdb::NewLRUCache(cache_size_bytes, static_cast<int>(std::bit_width(shard_count)) - 1),
      unread_filter_limit_bytes);
  options.listeners.push_back(std::make_shared<FilePurposeListener>());
}

std::shared_ptr<rocksdb::FileSystem> CreateTablePathRecorder(
    const std::shared_ptr<rocksdb::FileSystem>& base) {
  return std::make_shared<TablePathRecorder>(base);
}

void ObservePointReads(const rocksdb::Options& options,
                       std::shared_ptr<const ReaderRegistry> readers) {
  dynamic_cast<AdaptiveTableFactory&>(*options.table_factory).SetReaders(std::move(readers));
}

void RegisterBlockCache(const rocksdb::Options& options, MemoryGovernor& governor) {
  dynamic_cast<AdaptiveTableFactory&>(*options.table_factory).RegisterCache(governor);
}

bool HasReachedPinningLimit(const rocksdb::Options& options) {
  return dynamic_cast<AdaptiveTableFactory&>(*options.table_factory).HasReachedPinningLimit();
}

}  // namespace tallydb::rocks
