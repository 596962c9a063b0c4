#include "engine/rocks/options.h"

#include <rocksdb/experimental.h>
#include <rocksdb/listener.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <tuple>

#include "base/executor.h"
#include "engine/rocks/compaction_pacer.h"
#include "engine/rocks/file_checksums.h"
#include "engine/rocks/keyspace_reclaimer.h"
#include "engine/rocks/space_reclamation.h"
#include "engine/rocks/stepwise_compaction.h"
#include "engine/rocks/table_factory.h"
#include "engine/rocks/tree_memtable.h"
#include "engine/rocks/wide_value_limiter.h"

namespace tallydb::rocks {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;
// A compaction holds buffers and the hashes of its output file's keys outside the cache.
constexpr uint64_t kBudgetBytesPerCompaction = 16 * kMebibyte;

class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> message;
    std::vsnprintf(message.data(), message.size(), format, arguments);
    const std::string_view text = message.data();
    spdlog::error("rocksdb: {}", text.substr(0, text.find('\n')));
  }
};

class CompactionPriorityListener final : public rocksdb::EventListener {
 public:
  void OnCompactionBegin(rocksdb::DB* /*database*/,
                         const rocksdb::CompactionJobInfo& /*compaction*/) override {
    LowerThreadPriority();
  }
};

// RocksDB before 8.7 computes compaction scores while a finished compaction still owns its input
// files, and can then schedule nothing until the next flush, which a write stall prevents.
// Suggesting an empty range marks no file and repeats the computation.
class CompactionSchedulingListener final : public rocksdb::EventListener {
 public:
  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& /*compaction*/) override {
    const rocksdb::Slice key_before_every_row;
    std::ignore = rocksdb::experimental::SuggestCompactRange(database, &key_before_every_row,
                                                             &key_before_every_row);
  }
};

}  // namespace

rocksdb::Options MakeOptions(const RocksDbOptions& settings) {
  rocksdb::Options options;
  options.info_log = std::make_shared<ErrorLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;

  // The replication log repairs every hole, so a damaged record must not prevent the opening. This
  // also lets a write-ahead file be deleted after its flush without ever reaching the disk.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kSkipAnyCorruptedRecords;
  options.allow_2pc = true;
  options.two_write_queues = true;
  options.max_bgerror_resume_count = 0;
  options.avoid_flush_during_shutdown = true;
  options.avoid_unnecessary_blocking_io = true;
  options.enable_write_thread_adaptive_yield = false;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * kMebibyte;
  options.max_open_files = -1;
  options.skip_stats_update_on_db_open = true;
  // Waiting for each step keeps the disk queue short. With steps of 1 MiB, log syncs beside a
  // compaction take long enough to queue up commits; see journal/decisions/large-transactions.md.
  options.bytes_per_sync = kMebibyte / 4;
  options.writable_file_max_buffer_size = options.bytes_per_sync;
  options.strict_bytes_per_sync = true;
  // A compaction has one such buffer for each of up to 64 files of level 0.
  options.compaction_readahead_size =
      std::clamp<size_t>(settings.memory_budget_bytes / 512, 128 << 10, kMebibyte);
  options.listeners = {std::make_shared<CompactionPriorityListener>(),
                       std::make_shared<CompactionSchedulingListener>()};
  options.max_background_flushes = 1;
  options.max_background_compactions = GetCompactionThreadCount(settings);

  options.memtable_factory = CreateTreeMemtableFactory();
  options.max_write_buffer_number = 3;
  options.write_buffer_size = settings.GetMemtableSizeBytes();
  options.max_total_wal_size = 8 * options.write_buffer_size;
  InstallTableFactory(
      options,
      settings.memory_budget_bytes - options.max_write_buffer_number * options.write_buffer_size,
      settings.unread_filter_limit_bytes);
  if (settings.memory_governor) RegisterBlockCache(options, *settings.memory_governor);

  options.level_compaction_dynamic_level_bytes = true;
  options.level0_file_num_compaction_trigger = 8;
  options.level0_slowdown_writes_trigger = 32;
  options.level0_stop_writes_trigger = 64;
  options.max_bytes_for_level_base = 8 * options.write_buffer_size;
  // A lower ratio writes less. Above a small base level, it would add too many levels for reads.
  options.max_bytes_for_level_multiplier = options.write_buffer_size >= 256 * kMebibyte ? 4 : 8;
  options.target_file_size_base =
      std::clamp<uint64_t>(options.write_buffer_size, 4 * kMebibyte, 64 * kMebibyte);
  // Level 0 and the first two levels in use: most writes, but a small part of a large database.
  options.compression_per_level = {rocksdb::kNoCompression, rocksdb::kNoCompression,
                                   rocksdb::kNoCompression, rocksdb::kLZ4Compression};
  options.compression = rocksdb::kLZ4Compression;
  EnableCompactionPacing(options);
  EnableSpaceReclamation(options);
  if (settings.memory_governor)
    LimitCompactionsOfWideValues(options, settings.memory_budget_bytes, *settings.memory_governor);
  EnableLevel0FileDeletion(options);
  EnableStepwiseCompaction(options);
  EnableFileChecksums(options);
  return options;
}

int GetCompactionThreadCount(const RocksDbOptions& settings) {
  return std::clamp(
      settings.background_thread_count - 1, 1,
      std::max(2, static_cast<int>(settings.memory_budget_bytes / kBudgetBytesPerCompaction)));
}

}  // namespace tallydb::rocks
