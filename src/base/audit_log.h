#pragma once

// The audit records of a server: lines "AUDIT: <JSON object>" on stderr. They have a queue and a
// thread of their own, so that neither other log lines nor a blocked reader affect their writers.
// All functions are thread-safe.

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tallydb {

// Each level includes those before it.
enum class AuditLevel : uint8_t { kOff, kChanges, kAll };

using AuditFields = std::vector<std::pair<std::string_view, std::string>>;

// The initial level is kOff.
void SetAuditLevel(AuditLevel level);
// Writes a record if `level` is enabled, or queues it if stderr does not accept it at once. Adds
// the time and a record number. Never blocks.
void WriteAuditRecord(AuditLevel level, std::string_view event, const AuditFields& fields);

// From this call on, another thread copies queued records of kChanges to the file `path`, so that
// they survive a crash of the process. Queues the records that an earlier process has left there.
// Records of any level that exceed the queue wait in an AuditOverflow, `path` with "-overflow".
// Call at most once, before other threads write records.
void StartAuditSpool(const std::string& path, uint64_t reserved_space_bytes);
// True if that thread has yet to copy a record. It does not wait for stderr.
bool HasUnspooledAuditRecords();
// Calls `callback` on that thread after it has copied the earlier records, or failed to.
void NotifyWhenAuditRecordsAreSpooled(std::function<void()> callback);

bool HasQueuedAuditRecords();
uint64_t GetDroppedAuditRecordCount();

}  // namespace tallydb
