#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "commit/node_status.h"
#include "commit/pipeline/mutation_batch.h"
#include "engine/engine.h"

namespace tallydb {

// The undecided engine transactions of one log position.
struct PreparedGroup {
  std::vector<BranchId> branches;
  // Found by recovery, so branches can be missing and `effects` is unknown.
  bool is_recovered = false;
  EntryEffects effects;
  size_t mutation_count = 0;
};

// The commit groups between stage 2 and stage 5. Thread-safe.
class PreparedGroups {
 public:
  void Add(LogPosition position, PreparedGroup group);
  // Registers a branch that recovery found in doubt, or whose entry is waiting for its replay.
  void AddRecovered(BranchId branch);
  // Counts a branch that recovery resolved by itself.
  void CountResolved(bool is_committed);

  // Returns the branch count of the group at `position`, if this process has prepared it.
  std::optional<size_t> FindBranchCount(LogPosition position) const;
  // Removes and returns the group of a committed entry; it has no branches if there is none.
  PreparedGroup TakeCommitted(LogPosition position);
  // Removes and returns the branches that can never commit, because `committed_position` has.
  std::vector<BranchId> TakeSuperseded(LogPosition committed_position);

  RecoveryReport GetRecoveryReport() const;

 private:
  void CountDecision(const PreparedGroup& group, uint64_t& outcome_count);

  mutable std::mutex mutex_;
  std::map<LogPosition, PreparedGroup> groups_;
  RecoveryReport report_;
};

}  // namespace tallydb
