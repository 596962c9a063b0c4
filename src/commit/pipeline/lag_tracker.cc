#include "commit/pipeline/lag_tracker.h"

#include <algorithm>

namespace tallydb {
namespace {

constexpr Duration kLagResolution = std::chrono::milliseconds(5);
// The resolution of a long lag is relative, which bounds the number of ranges.
constexpr int kLagResolutionDivisor = 1000;

}  // namespace

void LagTracker::AddObservation(LogIndex commit_index, MonotonicTime time) {
  if (commit_index > commit_index_) {
    commit_index_ = commit_index;
    const Duration resolution =
        std::max(kLagResolution, GetLag(observation_time_) / kLagResolutionDivisor);
    if (unapplied_ranges_.empty() ||
        observation_time_ - unapplied_ranges_.back().start_time >= resolution) {
      unapplied_ranges_.push_back({commit_index, observation_time_});
    }
    unapplied_ranges_.back().last_index = commit_index;
  }
  observation_time_ = std::max(observation_time_, time);
}

void LagTracker::AddCommit(LogIndex commit_index, MonotonicTime time) {
  observation_time_ = time;
  AddObservation(commit_index, time);
}

void LagTracker::SetAppliedIndex(LogIndex applied_index) {
  while (!unapplied_ranges_.empty() && unapplied_ranges_.front().last_index <= applied_index) {
    unapplied_ranges_.pop_front();
  }
}

Duration LagTracker::GetLag(MonotonicTime now) const {
  return unapplied_ranges_.empty() ? Duration() : now - unapplied_ranges_.front().start_time;
}

}  // namespace tallydb
