#pragma once

// A sync point orders the prepares of one group before the commits of another, without clocks.
// A fleet command chooses a random id, logs the point's start in every group, and only then logs
// its confirmation in each. A payment commits after all its prepares, so if a prepare follows a
// confirmation, every commit of that payment follows the start with the same id. A start expires
// before every later outcome, so a group that still has it has deleted none of those commits.
// tests/models/fleet_sync_point.cc checks these rules.

#include <cstdint>
#include <vector>

#include "engine/snapshot.h"
#include "transaction/two_phase/outcome_expiry.h"

namespace tallydb {

enum class SyncPointStep : uint8_t { kStart = 1, kConfirm = 2 };

struct SyncPointRow {
  GroupUptime uptime{};
  uint64_t point_id = 0;
  SyncPointStep step = SyncPointStep::kStart;
  // A prepare with a greater PreparedTransactionInfo::transaction_id began after the step did.
  uint64_t transaction_id = 0;
};

// The newest row is first. Each value is an outcome, so that OutcomeExpiry can age it.
KeyRange MakeSyncPointRange();

// Returns after the row is committed. Blocks.
Status LogSyncPointStep(PrimaryState& primary, uint64_t point_id, SyncPointStep step);

// Returns up to `maximum_count` rows, the newest first.
Result<std::vector<SyncPointRow>> ReadSyncPointRows(const EngineSnapshot& snapshot,
                                                    size_t maximum_count = SIZE_MAX);

}  // namespace tallydb
