#pragma once

// Outcomes age by the time for which the group has had a primary, so that neither a step of a wall
// clock nor a restore expires one.

#include <atomic>
#include <chrono>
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

// True if the group has never deleted the outcome of a COMMIT PREPARED. The result ignores the
// deletions of release 0.1.0, which left no trace.
Result<bool> HasEveryCommitOutcome(const EngineSnapshot& snapshot);

// Makes HasEveryCommitOutcome false in a group of format 2, before its conversion: release 0.2.0
// can have finalized that group after such deletions. Blocks.
Status RecordUnknownOutcomeExpiry(PrimaryState& primary);

// Stores the uptime and deletes expired outcomes, in small steps. Not thread-safe.
class OutcomeExpiry {
 public:
  OutcomeExpiry(const Clock& clock, Duration retention);

  // Blocks. `primary` is null on a replica. Returns the delay until the next step.
  Duration RunStep(PrimaryState* primary);

 private:
  Duration GetSweepInterval() const;
  Duration GetStoreInterval() const;
  Status RunPrimaryStep(PrimaryState& primary);
  Status DeleteExpiredOutcomes(PrimaryState& primary);

  const Clock& clock_;
  const Duration retention_;
  MonotonicTime store_time_ = clock_.GetMonotonicTime() + GetStoreInterval();
  MonotonicTime sweep_time_ = clock_.GetMonotonicTime() + GetSweepInterval();
  // A sweep applies one uptime in one epoch, so that a sync point expires before the later
  // outcomes, and a range of transaction ids before the outcomes in it.
  GroupUptime sweep_uptime_{};
  Epoch sweep_epoch_{};
  std::string next_key_;                         // Empty between sweeps.
  bool may_have_unindexed_outcome_ = true;       // By the rows that the sweep has passed.
  GroupFormat format_ = GroupFormat::kVersion1;  // At the last step as a primary.
};

}  // namespace tallydb
