#include "commit/pipeline/log_writer.h"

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
      executor_(context.environment.executor_factory.CreateStageExecutor("log-write")) {}

void LogWriter::EnqueueWrites(std::vector<LogWrite> writes) {
  std::unique_lock lock(mutex_);
  const bool is_scheduled = !queued_writes_.empty();
  std::ranges::move(writes, std::back_inserter(queued_writes_));
  lock.unlock();
  if (is_scheduled || writes.empty()) return;
  EnqueueOperation([this] { return WriteQueuedEntries(); },
                   [this] { handle_written_(last_write_id_); });
}

void LogWriter::EnqueueOperation(absl::AnyInvocable<Status()> operation, Task on_success) {
  executor_.Post(
      [this, operation = std::move(operation), on_success = std::move(on_success)]() mutable {
        RunOperation(operation, on_success);
      });
}

void LogWriter::RunOperation(absl::AnyInvocable<Status()>& operation, Task& on_success) {
  if (has_failed_) return;
  Status status = context_.log_timer.MeasureStep([&] { return operation(); });
  if (!status.IsOk()) {
    has_failed_ = true;
    return handle_failure_(std::move(status));
  }
  if (on_success) on_success();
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
  RETURN_IF_ERROR(log_.Append(collected_entries_));
  size_t size_bytes = 0;
  for (const LogEntry& entry : collected_entries_) size_bytes += entry.GetEncoded().size();
  context_.logged_bytes += size_bytes;
  if (auto* polling = context_.environment.serial_polling)
    polling->RecordLogWrite(size_bytes, CountSerialRecords(collected_entries_));
  collected_entries_.clear();
  return MakeOkStatus();
}

}  // namespace tallydb
