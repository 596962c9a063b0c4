#include "commit/pipeline/log_writer.h"

#include <spdlog/spdlog.h>

#include "base/serial_commit_polling.h"

namespace tallydb {
namespace {

size_t CountSerialRecords(std::span<const LogEntry> entries) {
  size_t count = 0;
  for (const LogEntry& entry : entries) {
    if (entry.GetType() != EntryType::kCommitGroup) continue;
    CommitGroupReader reader(entry.GetPayload());
    while (count <= SerialCommitPolling::kMaximumSerialRecordCount && reader.ReadRecord()) ++count;
  }
  return count;
}

}  // namespace

LogWriter::LogWriter(NodeContext& context, Log& log, std::function<void(uint64_t)> handle_written,
                     FailureHandler handle_failure)
    : context_(context),
      log_(log),
      handle_written_(std::move(handle_written)),
      handle_failure_(std::move(handle_failure)),
      executor_(context.environment.executor_factory.CreateStageExecutor("log-write")),
      end_marker_executor_(context.environment.executor_factory.CreateStageExecutor("end-marker")) {
}

void LogWriter::Stop() {
  executor_.Stop();
  end_marker_executor_.Stop();
}

void LogWriter::EnqueueWrites(std::vector<LogWrite> writes) {
  std::unique_lock lock(mutex_);
  const bool is_scheduled = !queued_writes_.empty();
  std::ranges::move(writes, std::back_inserter(queued_writes_));
  lock.unlock();
  if (is_scheduled || writes.empty()) return;
  executor_.Post([this] {
    if (RunOperation(context_.log_timer, [this] { return WriteQueuedEntries(); }))
      ScheduleAcknowledgement();
  });
}

void LogWriter::EnqueueOperation(absl::AnyInvocable<Status()> operation, Task on_success) {
  executor_.Post(
      [this, operation = std::move(operation), on_success = std::move(on_success)]() mutable {
        const bool has_succeeded = RunOperation(context_.log_timer, [&] {
          // The other executor then has nothing to write while `operation` runs.
          RETURN_IF_ERROR(log_.SyncEndMarker());
          return operation();
        });
        if (has_succeeded && on_success) on_success();
      });
}

void LogWriter::EnqueueDiskProbe(Task on_success) {
  EnqueueOperation(
      [this] {
        is_probing_ = true;
        probe_status_ = log_.RewriteEndMarker();
        return MakeOkStatus();
      },
      [this, on_success = std::move(on_success)]() mutable {
        is_probing_ = false;
        if (probe_status_.IsOk()) return on_success();
        spdlog::error("the idle log cannot be written, and its next write starts a recovery: {}",
                      probe_status_.GetMessage());
      });
}

bool LogWriter::IsProbingWithoutQueuedWrites() {
  const std::lock_guard lock(mutex_);
  return is_probing_ && queued_writes_.empty();
}

bool LogWriter::RunOperation(StageTimer& timer, absl::FunctionRef<Status()> operation) {
  if (has_failed_) return false;
  Status status = timer.MeasureStep(operation);
  if (status.IsOk()) return true;
  has_failed_ = true;
  handle_failure_(std::move(status));
  return false;
}

void LogWriter::ScheduleAcknowledgement() {
  std::unique_lock lock(mutex_);
  if (std::exchange(synced_write_id_, last_write_id_)) return;
  lock.unlock();
  end_marker_executor_.Post([this] { AcknowledgeSyncedWrites(); });
}

void LogWriter::AcknowledgeSyncedWrites() {
  // The marker need not cover a batch that is synced after this point.
  std::unique_lock lock(mutex_);
  const std::optional<uint64_t> write_id = std::exchange(synced_write_id_, std::nullopt);
  lock.unlock();
  if (RunOperation(context_.end_marker_timer, [this] { return log_.SyncEndMarker(); }))
    handle_written_(*write_id);
}

Status LogWriter::WriteQueuedEntries() {
  {
    const std::lock_guard lock(mutex_);
    current_writes_.swap(queued_writes_);
  }
  for (LogWrite& write : current_writes_) {
    if (write.truncate_after_index) {
      RETURN_IF_ERROR(AppendCollectedEntries());
      RETURN_IF_ERROR(log_.TruncateAfter(*write.truncate_after_index));
    }
    std::ranges::move(write.entries, std::back_inserter(collected_entries_));
    last_write_id_ = write.id;
  }
  current_writes_.clear();
  return AppendCollectedEntries();
}

Status LogWriter::AppendCollectedEntries() {
  if (collected_entries_.empty()) return MakeOkStatus();
  RETURN_IF_ERROR(log_.AppendWithoutEndMarker(collected_entries_));
  size_t size_bytes = 0;
  for (const LogEntry& entry : collected_entries_) size_bytes += entry.GetEncoded().size();
  context_.logged_bytes += size_bytes;
  if (context_.logged_bytes >= context_.low_space_logged_bytes &&
      context_.sequencer.GetDiskSpaceLevel() == DiskSpaceLevel::kSufficient) [[unlikely]]
    context_.sequencer.SetDiskSpaceLevel(DiskSpaceLevel::kLow);
  if (context_.logged_bytes >= context_.critical_space_logged_bytes &&
      context_.sequencer.GetDiskSpaceLevel() == DiskSpaceLevel::kLow) [[unlikely]]
    context_.sequencer.SetDiskSpaceLevel(DiskSpaceLevel::kCritical);
  if (auto* polling = context_.environment.serial_polling)
    polling->RecordLogWrite(size_bytes, CountSerialRecords(collected_entries_));
  collected_entries_.clear();
  return MakeOkStatus();
}

}  // namespace tallydb
