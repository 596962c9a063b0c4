#pragma once

#include <rocksdb/db.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "engine/rocks/error_latch.h"

namespace tallydb::rocks {

// Keeps compactions from filling the volume. A compaction whose next output file does not fit is
// canceled, which removes its output and is no error of the engine. The size of its input cannot
// decide that: the compactions that free space write much less than they read.
//
// After a cancellation the database is *constrained*: compactions are retried after growing pauses
// and write small files, and their backlog stalls no write. Thread-safe.
class CompactionSpaceGuard final : public rocksdb::EventListener {
 public:
  CompactionSpaceGuard(std::string directory, const rocksdb::Options& options,
                       std::shared_ptr<rocksdb::FileSystem> file_system);

  // The database must use the result, and this object as its first listener.
  std::shared_ptr<rocksdb::FileSystem> WrapFileSystem(
      const std::shared_ptr<rocksdb::FileSystem>& base);
  // Schedules the retries until the result is destroyed. An error sets `latch`.
  Result<std::jthread> StartRetryThread(rocksdb::DB& database, ErrorLatch& latch);

  // Returns the free space with which the next compaction of level 0 fits. Every deletion passes
  // that compaction before it frees any space.
  uint64_t EstimateRequiredSpace(rocksdb::DB& database) const;
  static bool IsCancellation(const rocksdb::Status& status);

  void OnCompactionBegin(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& file) override;
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) override;
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;

 private:
  class CancelingFileSystem;

  bool HasFreeSpace(uint64_t size_bytes) const;
  uint64_t ComputeReserve(uint64_t output_bytes) const;
  bool AdmitOutputFile();
  Status RetryCompactions(rocksdb::DB& database, const std::stop_token& stop_token);
  bool CanEndConstraint(rocksdb::DB& database) const;
  Status SetConstrained(rocksdb::DB& database, bool is_constrained);

  const std::string directory_;
  const rocksdb::ColumnFamilyOptions options_;
  const std::shared_ptr<rocksdb::FileSystem> file_system_;
  std::atomic<uint64_t> target_file_bytes_;
  std::atomic<uint64_t> running_compaction_count_ = 0;
  std::atomic<uint64_t> running_output_bytes_ = 0;
  std::mutex mutex_;
  std::atomic<bool> is_paused_ = false;  // Becomes true under mutex_.
  std::condition_variable_any pause_started_;
};

}  // namespace tallydb::rocks
