#pragma once

#include <deque>

#include "base/clock.h"
#include "base/ids.h"

namespace tallydb {

// Turns an applied index into the age of its data: how long ago the first later entry can have been
// committed. Not thread-safe.
class LagTracker {
 public:
  explicit LagTracker(MonotonicTime start_time) : observation_time_(start_time) {}

  // No entry after `commit_index` was committed at `time`.
  void AddObservation(LogIndex commit_index, MonotonicTime time);
  // The entries after the last observation, up to `commit_index`, were committed at `time`.
  void AddCommit(LogIndex commit_index, MonotonicTime time);
  void SetAppliedIndex(LogIndex applied_index);

  // Zero if every observed entry is applied.
  Duration GetLag(MonotonicTime now) const;

 private:
  struct CommitRange {
    LogIndex last_index;
    MonotonicTime start_time;
  };

  LogIndex commit_index_{};
  MonotonicTime observation_time_;
  std::deque<CommitRange> unapplied_ranges_;
};

}  // namespace tallydb
