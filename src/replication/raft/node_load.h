#pragma once

#include "base/clock.h"

namespace tallydb {

// What the process of a node has recently used of its machine. HandoverPolicy needs it to tell an
// effect of the node's own load from a fault. The defaults are for a node that measures nothing.
struct NodeLoad {
  bool is_cpu_saturated = false;  // It uses nearly all of `core_count`.
  bool is_disk_idle = false;      // Its reads and writes are too few to delay a sync.
  bool is_disk_busy = false;      // They can saturate a small volume.
  double core_count = 0;          // By its CPU affinity and quota. Zero if unknown.
  // The share of its cores' time in which they had work, but the host ran something else.
  double stolen_share = 0;
  // The share of its cores' time in which they had work, including `stolen_share`.
  double runnable_share = 0;
  Duration cpu_wait{};  // The longest that one of its timers was late.
};

}  // namespace tallydb
