#include "server/machine_resources.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/socket.h"

namespace tallydb {
namespace {

// An unlimited value is "max" in version 2, and -1 or a huge number in version 1.
void ApplyDirectoryLimits(const std::string& directory, MachineResources& machine) {
  for (const char* name : {"/memory.max", "/memory.high", "/memory.limit_in_bytes"}) {
    if (uint64_t limit_bytes = 0; std::ifstream(directory + name) >> limit_bytes)
      machine.memory_size_bytes = std::min(machine.memory_size_bytes, limit_bytes);
  }
  int64_t quota = 0;
  int64_t period = 0;
  if (!(std::ifstream(directory + "/cpu.max") >> quota >> period)) {
    std::ifstream(directory + "/cpu.cfs_quota_us") >> quota;
    std::ifstream(directory + "/cpu.cfs_period_us") >> period;
  }
  if (quota <= 0 || period <= 0) return;
  machine.core_count = std::min<size_t>(machine.core_count, (quota + period - 1) / period);
  machine.cpu_quota =
      std::min(machine.cpu_quota, static_cast<double>(quota) / static_cast<double>(period));
}

MachineResources DetectCoresAndMemory() {
  cpu_set_t cpus;
  MachineResources machine{
      .core_count = static_cast<size_t>(sched_getaffinity(0, sizeof(cpus), &cpus) == 0
                                            ? CPU_COUNT(&cpus)
                                            : sysconf(_SC_NPROCESSORS_ONLN)),
      .memory_size_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE))};
  ApplyControlGroupLimits("/proc/self/cgroup", "/sys/fs/cgroup", machine);
  return machine;
}

}  // namespace

void ApplyControlGroupLimits(const std::string& membership_path, const std::string& mount_directory,
                             MachineResources& machine) {
  std::ifstream groups(membership_path);
  for (std::string line; std::getline(groups, line);) {
    // "<id>:<controllers>:<path>"; version 2 names no controllers.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    // In a container, the process's own group can be mounted as the root.
    std::string directory = mount_directory + "/" + fields[1];
    for (const auto name : absl::StrSplit(fields[2], '/'))
      ApplyDirectoryLimits(directory.append("/").append(name.data(), name.size()), machine);
  }
}

MachineResources DetectMachineResources() {
  MachineResources machine = DetectCoresAndMemory();
  machine.descriptor_limit = RaiseDescriptorLimit();
  return machine;
}

double DetectUsableCoreCount() {
  const MachineResources machine = DetectCoresAndMemory();
  return std::min(static_cast<double>(machine.core_count), machine.cpu_quota);
}

}  // namespace tallydb
