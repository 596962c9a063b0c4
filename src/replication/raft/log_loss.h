#pragma once

// What a voter knows about the entries that it has lost, and which donors can replace them.
// tests/models/log_repair.cc checks these rules.

#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.h"

namespace tallydb {

// The newest entry that the engine has applied. The engine stores only its index.
struct AppliedEntry {
  // True if a log that holds `position` cannot hold this entry.
  bool ConflictsWith(LogPosition position) const {
    return (position.index <= index && position.epoch > maximum_epoch) ||
           (position.index >= index && position.epoch < minimum_epoch);
  }
  bool operator==(const AppliedEntry&) const = default;

  LogIndex index{};
  Epoch minimum_epoch{};
  Epoch maximum_epoch{};
};

struct LogLoss {
  bool operator==(const LogLoss&) const = default;

  // No entry whose acknowledgement by this node can count is more recent. Unset if unknown.
  std::optional<LogPosition> position_bound;
  // No other voter runs on an old disk: this node does, or the operator has asserted it.
  bool excludes_other_old_disks = false;
  AppliedEntry applied_entry;
};

// What a candidate must show before a voter with lost entries copies its log. A voter accepts every
// higher value too. Peer messages hold these values.
enum class DonorCondition : uint8_t {
  // Its log reaches position_bound, so it holds each of the voter's entries that can be committed.
  kReachesBound = 1,
  // Its votes intersect every majority.
  kIntersectingVotes = 2,
  // It is the only other voter, and its process has caught up with a primary.
  kOnlyOtherVoter = 3,
};

// The operator creates this file in a data directory to set excludes_other_old_disks.
inline constexpr char kNoOldDiskFileName[] = "no-disk-was-restored";

// Returns sentences for the operator: what a node with `loss` waits for, and what ends the wait.
std::string DescribeRepairCondition(const LogLoss& loss);

}  // namespace tallydb
