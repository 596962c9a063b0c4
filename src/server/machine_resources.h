#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <string>

namespace tallydb {

// What this process can use, after its CPU affinity and its control groups' limits.
struct MachineResources {
  size_t core_count = 1;
  uint64_t memory_size_bytes = 0;
  uint64_t descriptor_limit = 1024;
  double cpu_quota = std::numeric_limits<double>::infinity();  // In cores.
};

// Also raises the process's descriptor limit.
MachineResources DetectMachineResources();
// MachineResources::core_count, without rounding a quota up.
double DetectUsableCoreCount();

// Lowers `machine` to the limits of each control group (version 1 or 2) that the file
// `membership_path` lists, and of its ancestors. The hierarchies are mounted in `mount_directory`.
void ApplyControlGroupLimits(const std::string& membership_path, const std::string& mount_directory,
                             MachineResources& machine);

}  // namespace tallydb
