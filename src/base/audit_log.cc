#include "base/audit_log.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdio>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/audit_overflow.h"
#include "base/audit_spool.h"
#include "base/executor.h"

namespace tallydb {
namespace {

constexpr size_t kAuditQueueSizeBytes = size_t{8} << 20;
constexpr size_t kAuditOverflowSizeBytes = size_t{1} << 30;
constexpr size_t kMaximumAuditFieldSizeBytes = 16 << 10;

std::atomic<AuditLevel> enabled_audit_level = AuditLevel::kOff;
std::atomic<uint64_t> audit_record_count = 0;
std::atomic<uint64_t> dropped_audit_record_count = 0;
std::atomic<size_t> queued_audit_bytes = 0;
std::atomic<AuditSpool*> audit_spool = nullptr;  // Used only by GetSpoolExecutor's thread.
std::atomic<size_t> unspooled_audit_record_count = 0;
std::atomic<size_t> unreleased_audit_record_count = 0;
// These two are used only by GetSpoolExecutor's thread.
AuditOverflow* audit_overflow = nullptr;
bool is_audit_overflow_chunk_queued = false;
std::atomic<bool> has_unread_audit_overflow = false;
std::atomic<size_t> unwritten_audit_overflow_bytes = 0;

// Never destroyed, because its thread can be blocked when the process exits.
Executor& GetAuditExecutor() {
  static Executor* const executor =
      GetThreadExecutorFactory().CreateExecutor("audit-log").release();
  return *executor;
}

// Never destroyed, as the executor of GetAuditExecutor.
Executor& GetSpoolExecutor() {
  static Executor* const executor =
      GetThreadExecutorFactory().CreateExecutor("audit-spool").release();
  return *executor;
}

// A full or failing volume must not prevent the DDL that frees space, or a revocation.
void LogSpoolError(const Status& status) {
  if (!status.IsOk()) spdlog::warn("cannot use the audit spool: {}", status.GetMessage());
}

// `spooled_size_bytes` is the size of the line's copy in audit_spool, or 0 without one.
void QueueAuditLine(std::string line, size_t spooled_size_bytes) {
  queued_audit_bytes += line.size();
  if (spooled_size_bytes > 0) ++unreleased_audit_record_count;
  GetAuditExecutor().Post([line = std::move(line), spooled_size_bytes] {
    if (std::fwrite(line.data(), line.size(), 1, stderr) != 1) ++dropped_audit_record_count;
    queued_audit_bytes -= line.size();
    if (spooled_size_bytes == 0) return;
    GetSpoolExecutor().Post([spooled_size_bytes] {
      LogSpoolError(audit_spool.load()->ReleaseLine(spooled_size_bytes));
      --unreleased_audit_record_count;
    });
  });
}

// Anyone can cause records of logins, so they cannot use all of `size_bytes`.
size_t GetLevelLimitBytes(AuditLevel level, size_t size_bytes) {
  return level == AuditLevel::kAll ? size_bytes / 2 : size_bytes;
}

// Call on GetSpoolExecutor's thread. Passes audit_overflow to stderr, one chunk at a time.
void DrainAuditOverflow() {
  if (is_audit_overflow_chunk_queued) return;
  Result<std::string> lines = audit_overflow->ReadNextLines();
  has_unread_audit_overflow = lines.IsOk() && audit_overflow->GetUnreadSizeBytes() > 0;
  LogSpoolError(lines.GetStatus());
  if (!lines.IsOk() || lines->empty()) return;
  is_audit_overflow_chunk_queued = true;
  QueueAuditLine(*std::move(lines), /*spooled_size_bytes=*/0);
  GetAuditExecutor().Post([] {
    GetSpoolExecutor().Post([] {
      is_audit_overflow_chunk_queued = false;
      DrainAuditOverflow();
    });
  });
}

void AddToAuditOverflow(AuditLevel level, std::string line) {
  if (audit_spool == nullptr ||
      unwritten_audit_overflow_bytes > GetLevelLimitBytes(level, kAuditQueueSizeBytes)) {
    ++dropped_audit_record_count;
    return;
  }
  unwritten_audit_overflow_bytes += line.size();
  ++unspooled_audit_record_count;
  GetSpoolExecutor().Post([level, line = std::move(line)] {
    if (audit_overflow->GetUnreadSizeBytes() <=
            GetLevelLimitBytes(level, kAuditOverflowSizeBytes) &&
        audit_overflow->AppendLine(line).IsOk()) {
      has_unread_audit_overflow = true;
      DrainAuditOverflow();
    } else {
      ++dropped_audit_record_count;
    }
    unwritten_audit_overflow_bytes -= line.size();
    --unspooled_audit_record_count;
  });
}

// Returns the number of bytes that stderr has accepted without blocking. A pipe accepts at most
// PIPE_BUF bytes atomically. Many file systems refuse RWF_NOWAIT.
size_t TryWriteLine(std::string& line) {
  if (line.size() > PIPE_BUF || ftrylockfile(stderr) != 0) return 0;
  const iovec buffer{line.data(), line.size()};
  const ssize_t written_bytes = pwritev2(STDERR_FILENO, &buffer, 1, /*offset=*/-1, RWF_NOWAIT);
  funlockfile(stderr);
  return std::max<ssize_t>(written_bytes, 0);
}

}  // namespace

void SetAuditLevel(AuditLevel level) {
  if (level != AuditLevel::kOff) GetAuditExecutor();
  enabled_audit_level = level;
}

void WriteAuditRecord(AuditLevel level, std::string_view event, const AuditFields& fields) {
  if (level > enabled_audit_level) return;
  nlohmann::ordered_json record{
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(GetSystemWallTime()),
                                absl::UTCTimeZone())},
      {"number", ++audit_record_count},
      {"event", event}};
  for (const auto& [name, value] : fields)
    record[std::string(name)] = value.substr(0, kMaximumAuditFieldSizeBytes);
  std::string line =
      "AUDIT: " + record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
  if (has_unread_audit_overflow ||
      queued_audit_bytes > GetLevelLimitBytes(level, kAuditQueueSizeBytes))
    return AddToAuditOverflow(level, std::move(line));
  // A crash cannot lose a record that bypasses the queue.
  const size_t written_bytes = queued_audit_bytes == 0 ? TryWriteLine(line) : 0;
  if (written_bytes == line.size()) return;
  if (level == AuditLevel::kAll || audit_spool == nullptr)
    return QueueAuditLine(line.substr(written_bytes), /*spooled_size_bytes=*/0);
  static std::mutex order_mutex;  // The spool releases its lines in the order of the queue.
  const std::lock_guard lock(order_mutex);
  ++unspooled_audit_record_count;
  GetSpoolExecutor().Post([line] {
    LogSpoolError(audit_spool.load()->AppendLine(line));
    --unspooled_audit_record_count;
  });
  QueueAuditLine(line.substr(written_bytes), line.size());
}

void StartAuditSpool(const std::string& path, uint64_t reserved_space_bytes) {
  auto spool = std::make_unique<AuditSpool>(GetPosixFileSystem(), path);
  const Result<std::vector<std::string>> lines = spool->RecoverLines();
  GetAuditExecutor();
  GetSpoolExecutor();
  audit_spool = spool.release();
  LogSpoolError(lines.GetStatus());
  if (lines.IsOk()) {
    for (const std::string& line : *lines) QueueAuditLine(line, line.size());
  }
  GetSpoolExecutor().Post([path, reserved_space_bytes] {
    audit_overflow = std::make_unique<AuditOverflow>(GetPosixFileSystem(), path + "-overflow",
                                                     reserved_space_bytes)
                         .release();
    LogSpoolError(audit_overflow->RecoverLines());
    DrainAuditOverflow();
  });
}

bool HasUnspooledAuditRecords() { return unspooled_audit_record_count > 0; }

void NotifyWhenAuditRecordsAreSpooled(std::function<void()> callback) {
  GetSpoolExecutor().Post(std::move(callback));
}

bool HasQueuedAuditRecords() { return queued_audit_bytes > 0 || unreleased_audit_record_count > 0; }

uint64_t GetDroppedAuditRecordCount() { return dropped_audit_record_count; }

}  // namespace tallydb
