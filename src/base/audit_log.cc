#include "base/audit_log.h"

#include <absl/time/time.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/executor.h"

namespace tallydb {
namespace {

constexpr size_t kAuditQueueSizeBytes = size_t{8} << 20;
constexpr size_t kMaximumAuditFieldSizeBytes = 16 << 10;

std::atomic<AuditLevel> enabled_audit_level = AuditLevel::kOff;
std::atomic<uint64_t> audit_record_count = 0;
std::atomic<uint64_t> dropped_audit_record_count = 0;
std::atomic<size_t> queued_audit_bytes = 0;

// Never destroyed, because its thread can be blocked when the process exits.
Executor& GetAuditExecutor() {
  static Executor* const executor =
      GetThreadExecutorFactory().CreateExecutor("audit-log").release();
  return *executor;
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
  // A crash cannot lose a record that bypasses the queue.
  if (!HasQueuedAuditRecords()) line.erase(0, TryWriteLine(line));
  if (line.empty()) return;
  // Anyone can cause records of logins, so they cannot fill the whole queue.
  if (queued_audit_bytes > kAuditQueueSizeBytes / (level == AuditLevel::kAll ? 2 : 1)) {
    ++dropped_audit_record_count;
    return;
  }
  queued_audit_bytes += line.size();
  GetAuditExecutor().Post([line = std::move(line)] {
    if (std::fwrite(line.data(), line.size(), 1, stderr) != 1) ++dropped_audit_record_count;
    queued_audit_bytes -= line.size();
  });
}

bool HasQueuedAuditRecords() { return queued_audit_bytes > 0; }

uint64_t GetDroppedAuditRecordCount() { return dropped_audit_record_count; }

}  // namespace tallydb
