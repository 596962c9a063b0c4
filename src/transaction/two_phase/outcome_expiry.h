#pragma once

// Outcomes age by the time for which the group has had a primary, so that neither a step of a wall
// clock nor a restore expires one.

#include <atomic>
#include <chrono>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "commit/commit_service.h"

namespace tallydb {

struct PrimaryState;

// A reading of the group's uptime. It never advances faster than real time, and a failover can set
// it back to its stored value.
using GroupUptime = std::chrono::milliseconds;

// The uptime during one epoch. It stands still before format version 2. Thread-safe after Load.
class GroupUptimeClock {
 public:
  Status Load(const ReadView& view, const Clock& clock);
  // Returns nullopt if `format` cannot store an uptime. The first other call starts the clock.
  std::optional<GroupUptime> ReadUptime(GroupFormat format);

 private:
  const Clock* clock_ = nullptr;
  GroupUptime stored_uptime_{};
  std::atomic<MonotonicTime> start_time_ = kNoDeadline;
};

// Returns the tolerated difference between the wall clocks of two groups.
GroupUptime ComputeClockMargin(Duration retention);

// What a group has stored about its deletions of gid outcomes. All times include a margin for the
// clocks of other groups.
struct OutcomeExpiryRecord {
  // Deletions before this time are unknown, because they precede format version 3.
  WallTime start_time;
  // No later deletion has removed the outcome of a decision after this time.
  WallTime decision_time_bound;
  GroupUptime decision_uptime_bound{};  // The same bound as an uptime. Zero before any deletion.
};

Result<OutcomeExpiryRecord> ReadOutcomeExpiryRecord(const EngineSnapshot& snapshot);

// Ages that depend on no wall clock. They omit the time for which the group had no primary.
struct UptimeAges {
  GroupUptime minimum_deleted_outcome_age = GroupUptime::max();  // Less the margin.
  std::map<WallTime, GroupUptime> prepare_ages;  // By prepared_at. Lacks the newest prepares.
};

Result<UptimeAges> ReadUptimeAges(const EngineSnapshot& snapshot);

// Stores the uptime and deletes expired outcomes, in small steps. Not thread-safe.
class OutcomeExpiry {
 public:
  OutcomeExpiry(const Clock& clock, Duration retention);

  // Blocks. `primary` is null on a replica. Returns the delay until the next step.
  Duration RunStep(PrimaryState* primary);

 private:
  Duration GetSweepInterval() const;
  Duration GetStoreInterval() const;
  WallTime AddClockMargin(WallTime time) const;
  Status RunPrimaryStep(PrimaryState& primary);
  Status DeleteExpiredOutcomes(PrimaryState& primary);

  const Clock& clock_;
  const Duration retention_;
  MonotonicTime store_time_ = clock_.GetMonotonicTime() + GetStoreInterval();
  MonotonicTime sweep_time_ = clock_.GetMonotonicTime() + GetSweepInterval();
  // A sweep applies one uptime in one epoch, so that a range expires before the outcomes in it.
  GroupUptime sweep_uptime_{};
  Epoch sweep_epoch_{};
  std::string next_key_;  // Empty between sweeps.
};

}  // namespace tallydb
