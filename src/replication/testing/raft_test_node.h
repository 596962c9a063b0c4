#pragma once

#include <memory>
#include <string>
#include <vector>

#include "replication/raft/raft.h"
#include "replication/testing/memory_network.h"

namespace tallydb {

// Everything that a RaftTestNode has synced. Copy it to make an old disk.
struct RaftTestDisk {
  RaftPersistentState state;
  std::vector<LogEntry> entries;  // From index 1, purged ones included.
  LogIndex purged_index{};
};

// The smallest driver of a Raft object, for protocol tests. Destroying it is a crash.
class RaftTestNode {
 public:
  RaftTestNode(SimulatedScheduler& scheduler, MemoryNetwork& network, const RaftOptions& options,
               RaftTestDisk& disk);

  Raft& GetRaft() { return raft_; }
  SimulatedProcess& GetProcess() { return process_; }
  bool HasLease() const { return process_.GetMonotonicTime() < raft_.GetLeaseExpiry(); }
  // Empty unless Raft has asked for a seed.
  const std::string& GetSeedSource() const { return seed_source_; }
  bool NeedsRestart() const { return needs_restart_; }
  // Whether any output has had that flag.
  bool HasSlowDiskEvidence() const { return has_slow_disk_evidence_; }

  // Requires the primary. Returns the index of the new entry.
  LogIndex AppendEntry(std::string_view payload, EntryType type = EntryType::kCommitGroup);
  void PurgeCommittedEntries();
  // Call after a direct input to GetRaft().
  void ExecuteOutput();

  static constexpr const char* kLogExecutorName = "log";
  static constexpr const char* kStateExecutorName = "state";

 private:
  void WriteLog(LogWrite write);
  void ReadLog(const LogRead& read);
  void ScheduleTimer();

  SimulatedProcess process_;
  RaftTestDisk& disk_;
  Raft raft_;
  std::string seed_source_;
  bool needs_restart_ = false;
  bool has_slow_disk_evidence_ = false;
  MonotonicTime timer_time_ = kNoDeadline;
  const std::unique_ptr<Transport> transport_;
  const std::unique_ptr<Executor> timer_executor_ = process_.CreateExecutor("timer");
  const std::unique_ptr<Executor> log_executor_ = process_.CreateExecutor(kLogExecutorName);
  const std::unique_ptr<Executor> state_executor_ = process_.CreateExecutor(kStateExecutorName);
};

}  // namespace tallydb
