#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/adaptive_mutex.h"
#include "commit/commit_options.h"
#include "commit/node_status.h"
#include "commit/pipeline/commit_group.h"
#include "commit/pipeline/publisher.h"
#include "log/log_entry.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

// Commit stage 1: fixes the order of records, and forms the log entries of one epoch from them.
//
// An idle pipeline takes the open commit group at once. While earlier entries are unpublished, the
// group stays open for CommitOptions::group_delay, or longer at a high rate of records, so that its
// fixed costs are shared. An expedited group stays open only while the local log is syncing.
// Thread-safe.
class Sequencer {
 public:
  using WakeFunction = std::shared_ptr<const std::function<void()>>;

  Sequencer(const CommitOptions& options, const Clock& clock, Publisher& publisher)
      : options_(options), clock_(clock), publisher_(publisher) {}

  // Starts an epoch with its no-op entry at `first_position`. Whenever TakeEntry has an entry
  // and the previous one is finished, `wake_consumer` is called once; it must not block.
  void StartEpoch(LogPosition first_position, WakeFunction wake_consumer);
  // Discards the entries that TakeEntry has not returned.
  void StopEpoch();

  // While paused, for a switchover, nothing is sequenced. Returns the last assigned index.
  LogIndex SetPaused(Epoch epoch, bool is_paused);
  LogIndex GetLastIndex() const;
  void SetDiskSpaceLevel(DiskSpaceLevel level) { disk_space_level_ = level; }
  DiskSpaceLevel GetDiskSpaceLevel() const { return disk_space_level_; }
  // After records of this size at DiskSpaceLevel::kLow, the level counts as critical.
  void SetDeletionAllowance(int64_t size_bytes) { deletion_allowance_bytes_ = size_bytes; }
  // Takes Raft::GetReplicaDiskSpaceLevel. Calls are serialized.
  void SetReplicaDiskSpaceLevel(DiskSpaceLevel level);

  // Returns the index of the entry that holds `record`. After an error nothing was sequenced.
  // The optional parameters are as in TransactionRecord.
  Result<LogIndex> SequenceRecord(Epoch epoch, const GroupRecord& record,
                                  const std::function<void()>* sequenced_callback = nullptr,
                                  Duration commit_interval = {}, uint64_t segment_change_count = 0);
  void SequenceMembership(Epoch epoch, const Membership& membership);
  // As in CommitService.
  void ExpediteEntry(LogIndex index);

  std::optional<LogEntry> TakeEntry();
  // Call when the entry of TakeEntry is processed.
  void FinishEntry();
  // Call when the entries up to `position` wait only for the replicas.
  void HandleLogSync(LogPosition position);
  void HandlePublication(LogPosition position);
  // True if the oldest unpublished entry was opened at or before `time`.
  bool IsStalledSince(MonotonicTime time) const;
  // Like IsStalledSince, but excludes the time that depends on the load: the wait for the limit of
  // in-flight entries, and for the entries of earlier epochs while they are being published.
  bool HasEntryAdmittedBefore(MonotonicTime time) const;

  // Sets the fields that describe stage 1 and whole commit groups.
  void FillStatistics(CommitStatistics& statistics) const;

 private:
  struct PendingEntry {
    LogIndex index;
    EntryType type;
    std::string buffer;  // For LogEntry::CreateFromBuffer.
    MonotonicTime open_time;
    // Of the records with a commit interval: their number, and the sum of group_delay / interval.
    size_t commit_count = 0;
    double commit_rate_sum = 0;
    bool accepts_records = false;
    bool is_expedited = false;
  };
  struct InFlightEntry {
    LogIndex index;
    size_t size_bytes;
    MonotonicTime open_time;
    MonotonicTime admission_time;
  };

  Status CheckRecord(Epoch epoch, const GroupRecord& record) const;
  // Charges the rows of an accepted drop to low_space_put_bytes_.
  Status ReserveDiskSpace(const GroupRecord& record);
  PendingEntry& OpenEntry(EntryType type, MonotonicTime now);
  MonotonicTime GetAdmissionTime(const PendingEntry& entry) const;
  Duration GetGroupDelay(const PendingEntry& entry) const;
  bool IsEntryReady(MonotonicTime now) const;
  // Updates the throttle, unlocks, and wakes the consumer if it has work.
  void FinishUpdate(std::unique_lock<AdaptiveMutex>& lock, MonotonicTime now);

  const CommitOptions& options_;
  const Clock& clock_;
  Publisher& publisher_;
  std::atomic<DiskSpaceLevel> disk_space_level_ = DiskSpaceLevel::kSufficient;
  std::atomic<int64_t> deletion_allowance_bytes_ = INT64_MAX;
  std::atomic<DiskSpaceLevel> replica_disk_space_level_ = DiskSpaceLevel::kSufficient;

  mutable AdaptiveMutex mutex_;
  Epoch epoch_{};  // Zero outside an epoch.
  LogIndex last_index_{};
  LogIndex synced_index_{};
  // The last publication of an earlier epoch, or at the limit of in-flight entries.
  MonotonicTime queue_advance_time_;
  bool is_paused_ = false;
  // The users' rows that drops have put since a record last found sufficient space.
  uint64_t low_space_put_bytes_ = 0;
  bool is_consumer_awake_ = false;
  WakeFunction wake_consumer_;
  std::deque<PendingEntry> pending_entries_;     // Only the last one can accept records.
  std::deque<InFlightEntry> in_flight_entries_;  // Taken, but not published.
  size_t unpublished_size_bytes_ = 0;            // The payloads of both queues.
  size_t previous_size_bytes_ = 0;               // Predicts the size of the next group.
  uint64_t record_count_ = 0;
  StageTiming group_timing_;
};

}  // namespace tallydb
