#include "engine/rocks/table_factory.h"

#include <rocksdb/filter_policy.h>

#include <atomic>

#include "engine/rocks/compatibility.h"

namespace tallydb::rocks {
namespace {

using rocksdb::BlockBasedTableOptions;

std::unique_ptr<rocksdb::TableFactory> CreateBlockBasedFactory(
    std::shared_ptr<rocksdb::Cache> cache, bool is_partitioned) {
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
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.enable_index_compression = false;
  table.checksum = rocksdb::kXXH3;
  table.format_version = 5;
  return std::unique_ptr<rocksdb::TableFactory>(rocksdb::NewBlockBasedTableFactory(table));
}

class AdaptiveTableFactory final : public rocksdb::TableFactory {
 public:
  explicit AdaptiveTableFactory(std::shared_ptr<rocksdb::Cache> cache)
      : cache_(std::move(cache)),
        whole_factory_(CreateBlockBasedFactory(cache_, /*is_partitioned=*/false)),
        partitioned_factory_(CreateBlockBasedFactory(cache_, /*is_partitioned=*/true)) {}

  const char* Name() const override { return "AdaptiveTableFactory"; }
  const Customizable* Inner() const override { return partitioned_factory_.get(); }
  bool IsDeleteRangeSupported() const override { return true; }

#if ROCKSDB_MAJOR >= 10 || (ROCKSDB_MAJOR == 9 && ROCKSDB_MINOR >= 8)
  std::unique_ptr<TableFactory> Clone() const override {
    return std::make_unique<AdaptiveTableFactory>(cache_);
  }
#endif

  bool HasReachedPinningLimit() const { return has_reached_pinning_limit_; }

  // A file describes its own layout, so either factory reads both kinds. They differ in who owns a
  // whole filter. Partitions are not prefetched, because a replica might never read them.
  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read_options,
                                 const rocksdb::TableReaderOptions& reader_options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file,
                                 uint64_t file_size_bytes,
                                 std::unique_ptr<rocksdb::TableReader>* reader,
                                 bool /*prefetches_metadata*/) const override {
    const bool can_pin = cache_->GetPinnedUsage() < cache_->GetCapacity() / 2;
    if (!can_pin) has_reached_pinning_limit_ = true;
    return (can_pin ? whole_factory_ : partitioned_factory_)
        ->NewTableReader(read_options, reader_options, std::move(file), file_size_bytes, reader,
                         /*prefetch_index_and_filter_in_cache=*/false);
  }

  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    const bool has_room = cache_->GetPinnedUsage() < cache_->GetCapacity() / 3;
    return (has_room ? whole_factory_ : partitioned_factory_)->NewTableBuilder(options, file);
  }

 private:
  const std::shared_ptr<rocksdb::Cache> cache_;
  const std::unique_ptr<rocksdb::TableFactory> whole_factory_;
  const std::unique_ptr<rocksdb::TableFactory> partitioned_factory_;
  mutable std::atomic<bool> has_reached_pinning_limit_ = false;
};

}  // namespace

std::shared_ptr<rocksdb::TableFactory> CreateTableFactory(size_t cache_size_bytes) {
  return std::make_shared<AdaptiveTableFactory>(rocksdb::NewLRUCache(cache_size_bytes));
}

bool HasReachedPinningLimit(const rocksdb::TableFactory& factory) {
  return dynamic_cast<const AdaptiveTableFactory&>(factory).HasReachedPinningLimit();
}

}  // namespace tallydb::rocks
