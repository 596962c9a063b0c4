#include "engine/rocks/compaction_space_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <sstream>
#include <utility>

#include "base/executor.h"
#include "base/thread_start.h"
#include "engine/rocks/compaction_pacer.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/properties.h"
#include "engine/rocks/stoppable_sleep.h"
#include "engine/rocksdb_engine.h"

namespace tallydb::rocks {
namespace {

using DatabaseProperties = rocksdb::DB::Properties;

constexpr std::string_view kCancellationMessage = "the compaction is deferred for lack of space";
constexpr uint64_t kConstrainedFileSizeDivisor = 8;
// With this many table files of free space, no compaction needs small ones.
constexpr uint64_t kUnconstrainedFileCount = 64;
constexpr Duration kConstraintPollInterval = std::chrono::milliseconds(200);
constexpr Duration kReclamationPollInterval = std::chrono::milliseconds(50);
constexpr Duration kBacklogPollInterval = std::chrono::seconds(1);
constexpr Duration kOutdatedStallTimeout = std::chrono::seconds(1);
constexpr Duration kMinimumRetryPause = std::chrono::seconds(1);
constexpr Duration kMaximumRetryPause = std::chrono::seconds(30);

// A compaction runs on one thread, which also calls the listeners.
thread_local bool is_creating_compaction_output = false;
thread_local std::optional<uint64_t> compaction_output_bytes;

// Returns the size of level 0 and of the level that it is compacted into. Unlike the functions that
// list files, this property copies no keys under the database mutex.
uint64_t GetLevel0InputBytes(rocksdb::DB& database, uint64_t minimum_base_level) {
  const uint64_t base_level =
      std::max(minimum_base_level, GetNumericProperty(database, DatabaseProperties::kBaseLevel));
  std::string table;
  database.GetProperty(DatabaseProperties::kLevelStats, &table);
  std::istringstream rows(table.substr(table.rfind('-') + 1));
  uint64_t size_bytes = 0;
  for (uint64_t level = 0, file_count = 0, size_mb = 0; rows >> level >> file_count >> size_mb;) {
    if (level <= base_level) size_bytes += size_mb << 20;
  }
  return size_bytes;
}

uint64_t GetLevel0FileCount(rocksdb::DB& database) {
  return GetNumericProperty(database, DatabaseProperties::kNumFilesAtLevelPrefix + "0");
}

bool IsWriteStalled(rocksdb::DB& database) {
  return GetNumericProperty(database, DatabaseProperties::kIsWriteStopped) != 0 ||
         GetNumericProperty(database, DatabaseProperties::kActualDelayedWriteRate) != 0;
}

Status SetCompactionsEnabled(rocksdb::DB& database, bool is_enabled) {
  return ConvertStatus(
      database.SetOptions({{"disable_auto_compactions", is_enabled ? "false" : "true"}}));
}

Status UpdateSoftBacklogLimit(rocksdb::DB& database, uint64_t configured_limit_bytes) {
  const uint64_t current_limit_bytes = database.GetOptions().soft_pending_compaction_bytes_limit;
  const uint64_t limit_bytes = ChooseSoftBacklogLimit(
      GetNumericProperty(database, DatabaseProperties::kEstimatePendingCompactionBytes),
      current_limit_bytes, configured_limit_bytes);
  if (limit_bytes == current_limit_bytes) return MakeOkStatus();
  return ConvertStatus(
      database.SetOptions({{"soft_pending_compaction_bytes_limit", std::to_string(limit_bytes)}}));
}

}  // namespace

// Fails only the creation of a file: RocksDB's handling of a failed write can fail assertions.
class CompactionSpaceGuard::CancelingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  CancelingFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base, CompactionSpaceGuard& guard)
      : FileSystemWrapper(base), guard_(guard) {}

  const char* Name() const override { return "CancelingFileSystem"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* debug) override {
    if (!std::exchange(is_creating_compaction_output, false) || guard_.AdmitOutputFile())
      return target()->NewWritableFile(path, options, file, debug);
    rocksdb::IOStatus status = rocksdb::IOStatus::IOError(kCancellationMessage);
    status.SetRetryable(true);
    return status;
  }

 private:
  CompactionSpaceGuard& guard_;
};

CompactionSpaceGuard::CompactionSpaceGuard(std::string directory, const rocksdb::Options& options,
                                           std::shared_ptr<rocksdb::FileSystem> file_system)
    : directory_(std::move(directory)),
      options_(options),
      file_system_(std::move(file_system)),
      target_file_bytes_(options.target_file_size_base) {}

std::shared_ptr<rocksdb::FileSystem> CompactionSpaceGuard::WrapFileSystem(
    const std::shared_ptr<rocksdb::FileSystem>& base) {
  return std::make_shared<CancelingFileSystem>(base, *this);
}

Result<std::jthread> CompactionSpaceGuard::StartRetryThread(rocksdb::DB& database,
                                                            ErrorLatch& latch) {
  return StartThread("compact-retry", [this, &database, &latch](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && !latch.HasError()) {
      std::unique_lock lock(mutex_);
      work_requested_.wait_for(lock, stop_token, kBacklogPollInterval,
                               [this] { return is_paused_ || has_outdated_stall_; });
      const bool is_paused = is_paused_;
      lock.unlock();
      if (stop_token.stop_requested()) return;
      std::ignore = latch.Update(UpdateExemption(database));
      // Both change the soft limit, so they share a thread.
      std::ignore =
          latch.Update(is_paused ? RetryCompactions(database, stop_token)
                                 : UpdateSoftBacklogLimit(
                                       database, options_.soft_pending_compaction_bytes_limit));
    }
  });
}

uint64_t CompactionSpaceGuard::EstimateRequiredSpace(rocksdb::DB& database) const {
  // The levels that the steps use for a moment must not end the refusal of commits.
  const bool is_constrained = target_file_bytes_ != options_.target_file_size_base;
  const int minimum_base_level = is_constrained ? stepwise_compaction_.GetBaseLevel() : 0;
  // Larger levels consist of ingested files, which move without being rewritten.
  const uint64_t output_bytes = std::min(GetLevel0InputBytes(database, minimum_base_level),
                                         2 * options_.max_bytes_for_level_base);
  const uint64_t unflushed_bytes =
      GetNumericProperty(database, DatabaseProperties::kCurSizeAllMemTables);
  // minimum_free_space_mb covers the flushes of three small memtables.
  const uint64_t flush_bytes =
      unflushed_bytes > 3 * kSmallMemtableBytes ? unflushed_bytes + kSmallMemtableBytes : 0;
  return flush_bytes + output_bytes - std::min(output_bytes, running_output_bytes_.load()) +
         ComputeReserve(output_bytes) +
         std::min(output_bytes, 2 * options_.target_file_size_base / kConstrainedFileSizeDivisor);
}

Result<std::unique_lock<std::mutex>> CompactionSpaceGuard::ExemptIngestedFiles(
    rocksdb::DB& database, uint64_t file_count) {
  std::unique_lock lock(limits_mutex_);
  // A change of the options writes a file, and a few files fit below the limits.
  if (std::cmp_less(2 * file_count, options_.level0_slowdown_writes_trigger)) return lock;
  // The maximum keeps the limits effective if the compactions lag behind repeated ingestions.
  exempt_file_count_ = std::max(exempt_file_count_.load(), file_count);
  RETURN_IF_ERROR(SetLevel0Limits(database));
  return lock;
}

// At its end, a compaction evaluates the limits that were set at its start, which can precede the
// exemption. Setting them again ends that stall. SetOptions then waits for the stalled writer,
// which wakes only after this listener has returned, so the call must be on another thread.
void CompactionSpaceGuard::EndOutdatedStall(rocksdb::DB& database) {
  if (exempt_file_count_ == 0 || !IsWriteStalled(database)) return;
  {
    const std::lock_guard lock(mutex_);
    has_outdated_stall_ = true;
  }
  work_requested_.notify_one();
  const MonotonicTime deadline = GetSystemMonotonicTime() + kOutdatedStallTimeout;
  while (IsWriteStalled(database) && GetSystemMonotonicTime() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

Status CompactionSpaceGuard::UpdateExemption(rocksdb::DB& database) {
  // Takes no lock, because the stalled writer can be the ingestion that holds it.
  if (has_outdated_stall_.exchange(false)) return SetLevel0Limits(database);
  const std::unique_lock lock(limits_mutex_, std::try_to_lock);
  if (!lock || exempt_file_count_ == 0) return MakeOkStatus();
  const uint64_t file_count = GetLevel0FileCount(database);
  if (file_count >= exempt_file_count_) return MakeOkStatus();
  exempt_file_count_ =
      std::cmp_less(2 * file_count, options_.level0_slowdown_writes_trigger) ? 0 : file_count;
  return SetLevel0Limits(database);
}

Status CompactionSpaceGuard::SetLevel0Limits(rocksdb::DB& database) const {
  const auto format_limit = [&](uint64_t limit) {
    return std::to_string(is_constrained_ ? INT32_MAX : limit + exempt_file_count_);
  };
  return ConvertStatus(database.SetOptions(
      {{"level0_slowdown_writes_trigger", format_limit(options_.level0_slowdown_writes_trigger)},
       {"level0_stop_writes_trigger", format_limit(options_.level0_stop_writes_trigger)}}));
}

bool CompactionSpaceGuard::IsCancellation(const rocksdb::Status& status) {
  return status.getState() != nullptr && status.getState() == kCancellationMessage;
}

void CompactionSpaceGuard::OnCompactionBegin(rocksdb::DB* /*database*/,
                                             const rocksdb::CompactionJobInfo& /*job*/) {
  compaction_output_bytes = 0;
  ++running_compaction_count_;
}

void CompactionSpaceGuard::OnCompactionCompleted(rocksdb::DB* database,
                                                 const rocksdb::CompactionJobInfo& /*job*/) {
  EndOutdatedStall(*database);
  ReleaseRunningOutput();
}

void CompactionSpaceGuard::ReleaseRunningOutput() {
  if (!compaction_output_bytes) return;
  running_output_bytes_ -= *compaction_output_bytes;
  --running_compaction_count_;
  compaction_output_bytes.reset();
}

void CompactionSpaceGuard::OnTableFileCreationStarted(
    const rocksdb::TableFileCreationBriefInfo& file) {
  is_creating_compaction_output = file.reason == rocksdb::TableFileCreationReason::kCompaction;
}

void CompactionSpaceGuard::OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) {
  if (!compaction_output_bytes) return;
  *compaction_output_bytes += file.file_size;
  running_output_bytes_ += file.file_size;
}

void CompactionSpaceGuard::OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/,
                                             rocksdb::Status* error) {
  if (IsCancellation(*error)) *error = rocksdb::Status::OK();
}

// If the volume cannot be queried, its writes report the error.
uint64_t CompactionSpaceGuard::GetFreeSpace() const {
  uint64_t free_bytes = 0;
  return file_system_->GetFreeSpace(directory_, {}, &free_bytes, nullptr).ok() ? free_bytes
                                                                               : UINT64_MAX;
}

// The space for flushes and the log. A compaction with little output may use most of it, because
// nothing else can free space.
uint64_t CompactionSpaceGuard::ComputeReserve(uint64_t output_bytes) const {
  return std::min<uint64_t>(output_bytes / 4, 2 * options_.write_buffer_size);
}

bool CompactionSpaceGuard::AdmitOutputFile() {
  // A file can reach twice its target size.
  const uint64_t open_file_bytes =
      2 * target_file_bytes_ * std::max<uint64_t>(running_compaction_count_, 1);
  const uint64_t reserve_bytes = ComputeReserve(compaction_output_bytes.value_or(0));
  if (!is_paused_ && HasFreeSpace(open_file_bytes + reserve_bytes)) return true;
  const std::lock_guard lock(mutex_);
  is_paused_ = true;
  work_requested_.notify_one();
  return false;
}

Status CompactionSpaceGuard::RetryCompactions(rocksdb::DB& database,
                                              const std::stop_token& stop_token) {
  for (Duration pause = kMinimumRetryPause;; pause = std::min(2 * pause, kMaximumRetryPause)) {
    spdlog::warn("a compaction does not fit the free space of {}: retrying in {} s", directory_,
                 pause / std::chrono::seconds(1));
    RETURN_IF_ERROR(SetCompactionsEnabled(database, false));
    RETURN_IF_ERROR(SetConstrained(database, true));
    // A running compaction still has the previous target size.
    do {
      if (!SleepUnlessStopped(pause, stop_token)) return MakeOkStatus();
    } while (running_compaction_count_ > 0);
    while (true) {
      ASSIGN_OR_RETURN(const bool has_advanced, CompactInSteps(database, stop_token));
      if (!has_advanced) break;
      pause = kMinimumRetryPause;
      if (!SleepUnlessStopped(pause, stop_token)) return MakeOkStatus();
    }
    is_paused_ = false;
    RETURN_IF_ERROR(SetCompactionsEnabled(database, true));
    while (!is_paused_) {
      if (CanEndConstraint(database)) return SetConstrained(database, false);
      if (!SleepUnlessStopped(kConstraintPollInterval, stop_token)) return MakeOkStatus();
    }
  }
}

Result<bool> CompactionSpaceGuard::CompactInSteps(rocksdb::DB& database,
                                                  const std::stop_token& stop_token) {
  const auto has_space = [this](uint64_t size_bytes) {
    // AdmitOutputFile asks for twice the size of the last file, which `size_bytes` includes.
    const uint64_t earlier_bytes = size_bytes - std::min(size_bytes, target_file_bytes_.load());
    return HasFreeSpace(earlier_bytes + 2 * target_file_bytes_ + ComputeReserve(earlier_bytes));
  };
  const auto run_step = [&](absl::FunctionRef<rocksdb::Status()> compact) -> Result<bool> {
    if (stop_token.stop_requested()) return false;
    is_paused_ = false;
    // CompactFiles reports neither its start nor its end.
    OnCompactionBegin(&database, {});
    const rocksdb::Status status = compact();
    ReleaseRunningOutput();
    // The obsolete files are freed gradually.
    uint64_t free_bytes = 0;
    do {
      free_bytes = GetFreeSpace();
    } while (SleepUnlessStopped(kReclamationPollInterval, stop_token) &&
             GetFreeSpace() > free_bytes);
    // The last two mean that the drop of a keyspace has taken or deleted a file.
    if (IsCancellation(status) || status.IsAborted() || status.IsInvalidArgument()) return false;
    RETURN_IF_ERROR(ConvertStatus(status));
    return true;
  };
  return stepwise_compaction_.RunSteps(database, target_file_bytes_, {has_space, run_step});
}

bool CompactionSpaceGuard::CanEndConstraint(rocksdb::DB& database) const {
  const bool is_idle =
      GetNumericProperty(database, DatabaseProperties::kCompactionPending) == 0 &&
      GetNumericProperty(database, DatabaseProperties::kNumRunningCompactions) == 0;
  return std::cmp_less(GetLevel0FileCount(database), options_.level0_slowdown_writes_trigger) &&
         (is_idle || HasFreeSpace(kUnconstrainedFileCount * options_.target_file_size_base));
}

Status CompactionSpaceGuard::SetConstrained(rocksdb::DB& database, bool is_constrained) {
  const uint64_t target_file_bytes =
      options_.target_file_size_base / (is_constrained ? kConstrainedFileSizeDivisor : 1);
  if (target_file_bytes_.exchange(target_file_bytes) == target_file_bytes) return MakeOkStatus();
  const std::lock_guard lock(limits_mutex_);
  is_constrained_ = is_constrained;
  RETURN_IF_ERROR(SetLevel0Limits(database));
  const auto format_limit = [&](uint64_t limit) {
    return std::to_string(is_constrained ? 0 : limit);
  };
  return ConvertStatus(
      database.SetOptions({{"target_file_size_base", std::to_string(target_file_bytes)},
                           {"soft_pending_compaction_bytes_limit",
                            format_limit(options_.soft_pending_compaction_bytes_limit)},
                           {"hard_pending_compaction_bytes_limit",
                            format_limit(options_.hard_pending_compaction_bytes_limit)}}));
}

}  // namespace tallydb::rocks
