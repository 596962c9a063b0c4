#include "engine/rocks/space_reclamation.h"

#include <rocksdb/db.h>
#include <rocksdb/experimental.h>
#include <rocksdb/table_properties.h>

#include <atomic>
#include <tuple>

namespace tallydb::rocks {
namespace {

bool NeedsReclamation(uint64_t deletion_count, uint64_t entry_count, bool reclaims_every_deletion) {
  if (reclaims_every_deletion) return deletion_count > 0;
  constexpr uint64_t kMinimumDeletionCount = 1000;
  return deletion_count >= kMinimumDeletionCount && deletion_count * 3 >= entry_count;
}

// Requests the compaction of a table file that drops a keyspace or consists largely of deletions.
// The output files repeat the request, level by level, until the space is free.
class DeletionCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit DeletionCollector(bool reclaims_every_deletion)
      : reclaims_every_deletion_(reclaims_every_deletion) {}

  rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t /*file_size_bytes*/) override {
    ++entry_count_;
    deletion_count_ += type == rocksdb::kEntryDelete;
    has_range_deletion_ |= type == rocksdb::kEntryRangeDeletion;
    return rocksdb::Status::OK();
  }
  bool NeedCompact() const override {
    return has_range_deletion_ ||
           NeedsReclamation(deletion_count_, entry_count_, reclaims_every_deletion_);
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override {
    return rocksdb::Status::OK();
  }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return "DeletionCollector"; }

 private:
  const bool reclaims_every_deletion_;
  uint64_t entry_count_ = 0;
  uint64_t deletion_count_ = 0;
  bool has_range_deletion_ = false;
};

class DeletionCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new DeletionCollector(reclaims_every_deletion);
  }
  const char* Name() const override { return "DeletionCollectorFactory"; }

  std::atomic<bool> reclaims_every_deletion = false;
};

// RocksDB ignores the request of a DeletionCollector in an ingested file.
class IngestedDeletionListener final : public rocksdb::EventListener {
 public:
  void OnExternalFileIngested(rocksdb::DB* database,
                              const rocksdb::ExternalFileIngestionInfo& ingestion) override {
    const rocksdb::TableProperties& properties = ingestion.table_properties;
    if (!NeedsReclamation(properties.num_deletions, properties.num_entries,
                          /*reclaims_every_deletion=*/false))
      return;
    std::vector<rocksdb::LiveFileMetaData> files;
    database->GetLiveFilesMetaData(&files);
    for (const rocksdb::LiveFileMetaData& file : files) {
      if (!ingestion.internal_file_path.ends_with(file.name)) continue;
      const rocksdb::Slice first_key(file.smallestkey);
      const rocksdb::Slice last_key(file.largestkey);
      std::ignore = rocksdb::experimental::SuggestCompactRange(database, &first_key, &last_key);
    }
  }
};

}  // namespace

void EnableSpaceReclamation(rocksdb::Options& options) {
  options.table_properties_collector_factories.push_back(
      std::make_shared<DeletionCollectorFactory>());
  options.listeners.push_back(std::make_shared<IngestedDeletionListener>());
}

void SetReclaimsEveryDeletion(const rocksdb::Options& options, bool is_enabled) {
  dynamic_cast<DeletionCollectorFactory&>(*options.table_properties_collector_factories.front())
      .reclaims_every_deletion = is_enabled;
}

}  // namespace tallydb::rocks
