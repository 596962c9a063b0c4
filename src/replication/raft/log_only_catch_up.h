#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "base/clock.h"
#include "replication/raft/replica_progress.h"

namespace tallydb {

// A log-only voter can be the primary while it sends a lagging full voter the entries that avoid a
// seed. No client commits meanwhile, so this class limits that time. It also limits the handovers
// to a full voter for the same purpose, which can fail. It outlives the epochs.
// See journal/decisions/copies-in-two-zones.md.
class LogOnlyCatchUp {
 public:
  explicit LogOnlyCatchUp(Duration election_timeout) : election_timeout_(election_timeout) {}

  // On a primary with an engine. False once the catch-up of `lagging` has stalled or timed out.
  bool PermitsHandover(const ReplicaProgress& lagging, MonotonicTime now) const {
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
  void RecordDeferral(const ReplicaProgress& lagging, LogIndex required_index, MonotonicTime now) {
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
    if (index <= attempt.reached_index) return;
    attempt.reached_index = index;
    attempt.progress_time = now;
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

  // On the recipient of a resignation. The predecessor repeats the handover while it is permitted.
  void AcceptRequest(CatchUpRequest request, MonotonicTime now) {
    request_ = request;
    request_expiry_ = now + kRequestTimeoutFactor * election_timeout_;
  }

  bool IsWaitingFor(const ReplicaProgress& replica, MonotonicTime now) const {
    return now < request_expiry_ && replica.member.id == request_.node_id && !replica.needs_seed &&
           replica.durable_position.index < request_.index;
  }

 private:
  // Multiples of the election timeout.
  static constexpr int kRequestTimeoutFactor = 2;
  static constexpr int kProgressTimeoutFactor = 6;
  static constexpr int kTotalTimeoutFactor = 60;

  struct Attempt {
    LogIndex required_index{};
    LogIndex reached_index{};
    MonotonicTime start_time;
    MonotonicTime progress_time;
    MonotonicTime deferral_time;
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
  CatchUpRequest request_;
  MonotonicTime request_expiry_ = MonotonicTime::min();
};

}  // namespace tallydb
