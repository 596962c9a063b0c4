#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "base/clock.h"
#include "replication/raft/replica_progress.h"

namespace tallydb {

// The primary defers the seed of a lagging full voter while another voter can send it the missing
// entries: as its log donor or, before group format 5, as the next primary. This class limits the
// time for which that stalls or pauses commits. It outlives the epochs.
// See journal/decisions/copies-in-two-zones.md.
class LogOnlyCatchUp {
 public:
  static constexpr int kLogDonorTimeoutFactor = 2;  // A multiple of the election timeout.

  explicit LogOnlyCatchUp(Duration election_timeout) : election_timeout_(election_timeout) {}

  // On a primary with an engine. False once the catch-up of `lagging` has stalled or timed out.
  bool PermitsDeferral(const ReplicaProgress& lagging, MonotonicTime now) const {
    const Attempt* unfinished = FindUnfinishedAttempt(lagging);
    if (unfinished == nullptr) return true;
    const Attempt& attempt = *unfinished;
    if (attempt.is_suspended)
      return attempt.deferral_time < attempt.start_time + kTotalTimeoutFactor * election_timeout_;
    return now < attempt.start_time + kTotalTimeoutFactor * election_timeout_ &&
           (lagging.durable_position.index > attempt.reached_index ||
            now < attempt.progress_time + kProgressTimeoutFactor * election_timeout_);
  }

  // Call at each heartbeat at which the seed of `lagging` is deferred for another voter.
  // The total timeout runs only while `pauses_commits`.
  void RecordDeferral(const ReplicaProgress& lagging, LogIndex required_index, bool pauses_commits,
                      MonotonicTime now) {
    const LogIndex index = lagging.durable_position.index;
    Attempt& attempt = attempts_[lagging.member.id];
    if (index >= attempt.required_index) attempt = {required_index, index, now, now};
    if (std::exchange(attempt.is_suspended, false)) {
      // The handover after the previous deferral has paused the commits, so that time counts.
      attempt.start_time += std::max(
          now - attempt.deferral_time - kProgressTimeoutFactor * election_timeout_, Duration());
      attempt.progress_time = now;
    }
    attempt.deferral_time = now;
    if (!pauses_commits) attempt.start_time = now;
    if (index > attempt.reached_index) {
      attempt.reached_index = index;
      attempt.progress_time = now;
    }
    if (now >= std::max(attempt.progress_time, attempt.donor_change_time) +
                   kLogDonorTimeoutFactor * election_timeout_) {
      ++attempt.donor_change_count;
      attempt.donor_change_time = now;
    }
  }

  // Increases whenever the log donor of `lagging` has sent nothing within its timeout.
  size_t GetDonorChangeCount(const ReplicaProgress& lagging) const {
    const Attempt* attempt = FindUnfinishedAttempt(lagging);
    return attempt == nullptr ? 0 : attempt->donor_change_count;
  }

  // Follows RecordDeferral. A full voter that is elected keeps the role, so it gets one handover.
  void RecordHandoverToFullVoter(NodeId lagging_id, NodeId successor_id, Epoch epoch) {
    attempts_.at(lagging_id).handover_epochs.emplace(successor_id, epoch);
  }
  bool HasHandedOverBefore(const ReplicaProgress& lagging, NodeId successor_id, Epoch epoch) const {
    const Attempt* attempt = FindUnfinishedAttempt(lagging);
    if (attempt == nullptr) return false;
    const auto found = attempt->handover_epochs.find(successor_id);
    return found != attempt->handover_epochs.end() && found->second < epoch;
  }

  // Call while a voter is unreachable. At most one progress timeout of that time counts.
  void SuspendAttempt(NodeId lagging_id) {
    if (const auto found = attempts_.find(lagging_id); found != attempts_.end())
      found->second.is_suspended = true;
  }

 private:
  // Multiples of the election timeout.
  static constexpr int kProgressTimeoutFactor = 6;
  static constexpr int kTotalTimeoutFactor = 60;

  struct Attempt {
    LogIndex required_index{};
    LogIndex reached_index{};
    MonotonicTime start_time;
    MonotonicTime progress_time;
    MonotonicTime deferral_time;
    MonotonicTime donor_change_time;
    size_t donor_change_count = 0;
    bool is_suspended = false;
    std::map<NodeId, Epoch> handover_epochs;  // By full successor.
  };

  const Attempt* FindUnfinishedAttempt(const ReplicaProgress& lagging) const {
    const auto found = attempts_.find(lagging.member.id);
    if (found == attempts_.end() || lagging.durable_position.index >= found->second.required_index)
      return nullptr;
    return &found->second;
  }

  Duration election_timeout_;
  std::map<NodeId, Attempt> attempts_;  // By lagging voter.
};

}  // namespace tallydb
