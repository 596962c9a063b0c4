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
#include "engine/rocks/stepwise_compaction.h"

namespace tallydb::rocks {

// Keeps compactions from filling the volume. A compaction whose next output file does not fit is
// canceled, which removes its output and is no error of the engine. The size of its input cannot
// decide that: the compactions that free space write much less than they read.
//
// After a cancellation the database is *constrained*: compactions are retried after growing pauses
// and write small files, a StepwiseCompaction precedes each retry, and their backlog stalls no
// write. As the owner of the stall limits, it also exempts the files of a large ingestion from
// them. Thread-safe.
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
  // Call before an ingestion of `file_count` files, and keep the result until its end. Raises the
  // level 0 limits of writes by that count until the files are compacted: all can enter level 0.
  Result<std::unique_lock<std::mutex>> ExemptIngestedFiles(rocksdb::DB& database,
                                                           uint64_t file_count);
  static bool IsCancellation(const rocksdb::Status& status);

  void OnCompactionBegin(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& file) override;
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) override;
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;

 private:
  class CancelingFileSystem;

  uint64_t GetFreeSpace() const;
  bool HasFreeSpace(uint64_t size_bytes) const { return GetFreeSpace() >= size_bytes; }
  uint64_t ComputeReserve(uint64_t output_bytes) const;
  bool AdmitOutputFile();
  Status RetryCompactions(rocksdb::DB& database, const std::stop_token& stop_token);
  Result<bool> CompactInSteps(rocksdb::DB& database, const std::stop_token& stop_token);
  void ReleaseRunningOutput();
  bool CanEndConstraint(rocksdb::DB& database) const;
  Status SetConstrained(rocksdb::DB& database, bool is_constrained);
  void EndOutdatedStall(rocksdb::DB& database);
  Status UpdateExemption(rocksdb::DB& database);
  Status SetLevel0Limits(rocksdb::DB& database) const;

  const std::string directory_;
  const rocksdb::ColumnFamilyOptions options_;
  const std::shared_ptr<rocksdb::FileSystem> file_system_;
  std::atomic<uint64_t> target_file_bytes_;
  std::atomic<uint64_t> running_compaction_count_ = 0;
  std::atomic<uint64_t> running_output_bytes_ = 0;
  StepwiseCompaction stepwise_compaction_;  // Used only on the retry thread.
  std::mutex limits_mutex_;                 // Guards changes of the next two members.
  bool is_constrained_ = false;
  std::atomic<uint64_t> exempt_file_count_ = 0;
  std::mutex mutex_;
  std::atomic<bool> is_paused_ = false;           // Becomes true under mutex_.
  std::atomic<bool> has_outdated_stall_ = false;  // Becomes true under mutex_.
  std::condition_variable_any work_requested_;
};

}  // namespace tallydb::rocks
