#pragma once

#include "machine.h"
#include "simulation_context.h"

namespace tallydb {

// Faults that leave a machine alive, and trigger no timeout of Raft.
enum class DegradationKind : uint8_t {
  kSlowDisk,
  kFullDisk,
  kSlowLink,
  kStarvedCpu,
  kBlockedService,
  kCount
};

// Degrades `machine` for `duration`. The kinds that belong to a process end with it.
void DegradeMachine(SimulationContext& context, Machine& machine, DegradationKind kind,
                    Duration election_timeout, Duration duration);

}  // namespace tallydb
