// A scale model of a large ledger: grows an in-memory RocksDB with the engine's options and every
// size divided by --scale, and prints the bytes that flushes and compactions write per commit. It
// has no reads and no backlog. See journal/decisions/engine-layout.md.

#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <CLI/CLI.hpp>
#include <map>
#include <thread>

#include "engine/rocks/compatibility.h"
#include "engine/rocks/options.h"
#include "engine/rocks/properties.h"
#include "engine/rocks/table_factory.h"
#include "synthetic_ledger.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMemtableEntryOverheadBytes = 45;
constexpr uint32_t kKeyspacesPerPartition = 64;

struct ModelSettings {
  std::string directory;
  int64_t scale = 1024;
  int64_t transfer_count = 8'160'000'000;
  int64_t account_count = 200'000'000;
  size_t engine_budget_mb = 36'000;
  int64_t partition_count = 1;
  bool has_separate_trees = false;
  std::string overrides;
};

struct WorkCounter final : rocksdb::EventListener {
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) override {
    written_bytes += file.file_size;
    entry_count += file.table_properties.num_entries;
  }
  std::atomic<uint64_t> written_bytes = 0;
  std::atomic<uint64_t> entry_count = 0;
};

class LedgerModel {
 public:
  LedgerModel(const ModelSettings& settings, const Catalog& catalog)
      : settings_(settings), tables_(catalog) {
    CheckStatus(rocksdb::GetOptionsFromString(
        rocks::MakeOptions({.memory_budget_bytes = settings.engine_budget_mb << 20,
                            .unread_filter_limit_bytes = 0,
                            .maximum_memtable_bytes = 512 << 20}),
        settings.overrides, &options_));
    rocks::ObservePointReads(options_, std::make_shared<rocks::ReaderRegistry>());
    options_.env = environment_.get();
    options_.rate_limiter = nullptr;
    options_.listeners = {counter_};
    options_.create_if_missing = true;
    options_.force_consistency_checks = false;
    options_.compaction_readahead_size = 0;
    options_.max_bytes_for_level_base /= settings.scale;
    options_.target_file_size_base /= settings.scale;
    // Each flush and compaction takes time proportional to the file count.
    options_.target_file_size_multiplier = 2;
    options_.max_compaction_bytes = 400 * options_.target_file_size_base;
    options_.disable_auto_compactions = true;
    CheckStatus(rocks::OpenDatabase(database_, [&](auto* database) {
      return rocksdb::DB::Open(options_, "/model", database);
    }));
  }
  ~LedgerModel() {
    for (const auto& [id, tree] : trees_)
      CheckStatus(database_->DestroyColumnFamilyHandle(tree.handle));
  }

  // Loads six eighths into the last level, lets the next fill the others, and measures the last.
  void RunModel() {
    const int64_t step_count = transfer_count_ / 8;
    WriteTransfers(0, transfer_count_ - 2 * step_count);
    FinishPreload();
    WriteTransfers(transfer_count_ - 2 * step_count, transfer_count_ - step_count);
    counter_->written_bytes = counter_->entry_count = 0;
    WriteTransfers(transfer_count_ - step_count, transfer_count_);
    CHECK(CountTransfers() == transfer_count_, "expected {} transfers", transfer_count_);
    uint64_t stored_bytes = 0;
    database_->GetAggregatedIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &stored_bytes);
    fmt::print("modeled_gb={} written_bytes_per_commit={} written_entries_per_commit={}\n",
               stored_bytes * settings_.scale / 1'000'000'000, counter_->written_bytes / step_count,
               counter_->entry_count / step_count);
  }

 private:
  struct Tree {
    rocksdb::ColumnFamilyHandle* handle = nullptr;
    uint64_t memtable_bytes = 0;
  };

  Tree& GetTree(uint32_t keyspace) {
    Tree& tree = trees_[settings_.has_separate_trees ? keyspace : 0];
    if (tree.handle == nullptr)
      CheckStatus(database_->CreateColumnFamily(options_, std::to_string(keyspace), &tree.handle));
    return tree;
  }

  void PutRow(const Table& table, uint32_t partition) {
    for (const Index* index : table.ListIndexes()) {
      IndexEntry& entry = encoder_.EncodeEntry(table, *index);
      // The idempotency keys are unique over all partitions.
      const bool is_global = &table == tables_.transfers && tables_.postings != nullptr &&
                             index->keyspace != table.keyspace;
      const uint32_t keyspace =
          ToInteger(index->keyspace) + (is_global ? 0 : kKeyspacesPerPartition * partition);
      entry.key.replace(0, kKeyspacePrefixSizeBytes, MakeKey(KeyspaceId{keyspace}));
      Tree& tree = GetTree(keyspace);
      CheckStatus(batch_.Put(tree.handle, entry.key, entry.value));
      if (options_.disable_auto_compactions) continue;
      tree.memtable_bytes += entry.key.size() + entry.value.size() + kMemtableEntryOverheadBytes;
      if (tree.memtable_bytes < options_.write_buffer_size / settings_.scale) continue;
      tree.memtable_bytes = 0;
      WriteBatch();
      CheckStatus(database_->Flush({}, tree.handle));
      WaitForCompactions();
    }
  }

  void WriteBatch() {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    CheckStatus(database_->Write(options, &batch_));
    batch_.Clear();
  }

  void WriteTransfers(int64_t first_number, int64_t end_number) {
    for (int64_t number = first_number; number < end_number; ++number) {
      const auto partition =
          static_cast<uint32_t>(number * settings_.partition_count / transfer_count_);
      const Transfer transfer = ApplyTransfer(number, accounts_);
      const bool is_overwritten =
          options_.disable_auto_compactions && number + 3 * std::ssize(accounts_) < end_number;
      for (const bool is_credit : {false, true}) {
        encoder_.SetAccount(number, transfer[is_credit ? 1 : 0]);
        if (!is_overwritten) PutRow(*tables_.accounts, 0);
        if (tables_.postings == nullptr) continue;
        encoder_.SetPosting(number, transfer, is_credit);
        PutRow(*tables_.postings, partition);
      }
      encoder_.SetTransfer(number, transfer);
      PutRow(*tables_.transfers, partition);
      if (batch_.Count() >= 4000) WriteBatch();
    }
    WriteBatch();
  }

  // The only level is the base level, which would get the smallest files and no compression.
  void FinishPreload() {
    options_.disable_auto_compactions = false;
    const uint64_t file_size_bytes = options_.target_file_size_base;
    for (const auto& [id, tree] : trees_) {
      CheckStatus(database_->SetOptions(
          tree.handle, {{"bottommost_compression", "kLZ4Compression"},
                        {"target_file_size_base", std::to_string(16 * file_size_bytes)}}));
      rocksdb::CompactRangeOptions range_options;
      range_options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kSkip;
      CheckStatus(database_->CompactRange(range_options, tree.handle, nullptr, nullptr));
      CheckStatus(database_->SetOptions(
          tree.handle, {{"disable_auto_compactions", "false"},
                        {"bottommost_compression", "kDisableCompressionOption"},
                        {"target_file_size_base", std::to_string(file_size_bytes)}}));
    }
  }

  // A pending compaction need not be scheduled before the next flush.
  void WaitForCompactions() {
    using Properties = rocksdb::DB::Properties;
    for (int idle_count = 0; idle_count < 20; ++idle_count) {
      uint64_t pending_count = 0;
      database_->GetAggregatedIntProperty(Properties::kCompactionPending, &pending_count);
      if (rocks::GetNumericProperty(*database_, Properties::kNumRunningCompactions) > 0) {
        idle_count = 0;
      } else if (pending_count == 0) {
        return;
      }
      std::this_thread::sleep_for(std::chrono::microseconds(500));
    }
  }

  int64_t CountTransfers() {
    int64_t row_count = 0;
    for (uint32_t partition = 0; partition < settings_.partition_count; ++partition) {
      const uint32_t keyspace =
          ToInteger(tables_.transfers->keyspace) + kKeyspacesPerPartition * partition;
      const std::string prefix = MakeKey(KeyspaceId{keyspace});
      const std::unique_ptr<rocksdb::Iterator> iterator(
          database_->NewIterator({/*cksum=*/true, /*cache=*/false}, GetTree(keyspace).handle));
      for (iterator->Seek(prefix); iterator->Valid() && iterator->key().starts_with(prefix);
           iterator->Next())
        ++row_count;
    }
    return row_count;
  }

  const ModelSettings settings_;
  const LedgerTables tables_;
  const int64_t transfer_count_ = settings_.transfer_count / settings_.scale;
  std::vector<AccountState> accounts_ = MakeAccounts(settings_.account_count / settings_.scale);
  LedgerRowEncoder encoder_{tables_, 100 * settings_.scale};
  const std::shared_ptr<WorkCounter> counter_ = std::make_shared<WorkCounter>();
  const std::unique_ptr<rocksdb::Env> environment_{rocksdb::NewMemEnv(rocksdb::Env::Default())};
  rocksdb::Options options_;
  std::unique_ptr<rocksdb::DB> database_;
  std::map<uint32_t, Tree> trees_;
  rocksdb::WriteBatch batch_;
};

}  // namespace
}  // namespace tallydb::sql

int main(int argument_count, char** arguments) {
  using namespace tallydb;
  sql::ModelSettings settings;
  CLI::App app;
  app.add_option("--engine-directory", settings.directory,
                 "Of a stopped node with the ledger's tables")
      ->required();
  app.add_option("--scale", settings.scale);
  app.add_option("--transfers", settings.transfer_count, "Before scaling");
  app.add_option("--accounts", settings.account_count, "Before scaling");
  app.add_option("--engine-budget-mb", settings.engine_budget_mb, "Before scaling");
  app.add_option("--partitions", settings.partition_count, "Time partitions of the history tables");
  app.add_flag("--separate-trees", settings.has_separate_trees, "One column family per keyspace");
  app.add_option("--rocksdb", settings.overrides, "NAME=VALUE;... before scaling");
  CLI11_PARSE(app, argument_count, arguments);
  const auto factory = CreateRocksDbEngineFactory({});
  const auto engine =
      sql::GetCheckedValue(factory->OpenEngine(settings.directory, EngineOpenMode::kReadOnly));
  const auto catalog =
      sql::GetCheckedValue(sql::ReadSnapshotCatalog(*engine->TakeSnapshot(), kLatestGroupFormat));
  sql::LedgerModel(settings, catalog).RunModel();
}
