#pragma once

#include <mutex>
#include <set>
#include <string>

#include "commit/node_status.h"

namespace tallydb {

// True if `status`, the result of reading a file that must exist, shows damage to that file.
inline bool IsDamage(const Status& status) {
  return status.GetCode() == StatusCode::kDataCorrupted ||
         status.GetCode() == StatusCode::kUndefinedFile;
}

// What a node knows about damage to its files. No method blocks. Thread-safe.
class DamageRegistry {
 public:
  // The engine must be replaced by a seed. The status shows the first report.
  void ReportEngineDamage(std::string_view message);
  void ClearEngineDamage();
  bool HasEngineDamage() const;
  std::set<std::string> GetEngineDamageReports() const;
  // Clears the damage and returns true, unless the current reports differ from `reports`.
  bool RefuteEngineDamage(const std::set<std::string>& reports);
  // True if `report` was among those of the last successful RefuteEngineDamage.
  bool WasRefuted(const std::string& report) const;
  // Logs and counts damage to another file. `remedy` says how the node repairs it.
  void ReportDamagedFile(const Status& cause, std::string_view remedy);

  // A read or a copy of the table file `name` has failed, so the scrub verifies it next. Only
  // a few names are kept, because a short outage of the disk fails reads in most files.
  void AddSuspectFile(const std::string& name);
  void RemoveSuspectFile(const std::string& name);
  std::set<std::string> GetSuspectFiles() const;

  // The log indexes at which a read error has stopped a pipeline.
  void AddUnreadableLogIndex(LogIndex index);
  std::set<LogIndex> GetUnreadableLogIndexes() const;

  // Adds what the reads, flushes and compactions of `engine` have found.
  void CollectFindings(Engine& engine);

  void CountScrubbedBytes(uint64_t size_bytes);
  void SetScrubEndTime(MonotonicTime time);

  DamageStatus GetStatus() const;

 private:
  mutable std::mutex mutex_;
  DamageStatus status_;
  std::set<std::string> engine_reports_;
  std::set<std::string> refuted_reports_;
  std::set<std::string> suspect_names_;
  std::set<LogIndex> unreadable_log_indexes_;
};

}  // namespace tallydb
