#include "server/machine_resources.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "base/testing/temporary_directory.h"
#include "server/component_options.h"

namespace tallydb {
namespace {

// Returns the core count and the memory size of a machine with 64 cores and 9,000 bytes.
std::pair<size_t, uint64_t> DetectLimits(const std::map<std::string, std::string>& files) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = directory.GetPath();
  for (const auto& [path, content] : files) {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << content << '\n';
  }
  MachineResources machine{.core_count = 64, .memory_size_bytes = 9000};
  ApplyControlGroupLimits(root / "membership", root, machine);
  return {machine.core_count, machine.memory_size_bytes};
}

TEST(MachineResourcesTest, ReadsAncestorsInVersion2) {
  EXPECT_THAT(DetectLimits({{"membership", "0::/a/b"},
                            {"a/b/memory.max", "max"},
                            {"a/b/cpu.max", "max 100"},
                            {"a/memory.max", "5000"},
                            {"a/cpu.max", "250 100"}}),
              ::testing::Pair(3, 5000));
}

TEST(MachineResourcesTest, ReadsVersion1AndTheRootOfAContainer) {
  EXPECT_THAT(DetectLimits({{"membership", "4:memory:/docker/a\n2:cpu,cpuacct:/a/b\n0::/"},
                            {"memory/memory.limit_in_bytes", "4000"},
                            {"cpu,cpuacct/a/b/cpu.cfs_quota_us", "-1"},
                            {"cpu,cpuacct/a/b/cpu.cfs_period_us", "100"},
                            {"cpu,cpuacct/a/cpu.cfs_quota_us", "200"},
                            {"cpu,cpuacct/a/cpu.cfs_period_us", "100"}}),
              ::testing::Pair(2, 4000));
}

TEST(MachineResourcesTest, RefusesABudgetAboveTheMemory) {
  NodeConfig config;
  config.memory_budget_mb = 1024;
  EXPECT_TRUE(MakeComponentOptions(config, "", {.memory_size_bytes = 1 << 30}).IsOk());
  config.memory_budget_mb = 1025;
  EXPECT_THAT(
      MakeComponentOptions(config, "", {.memory_size_bytes = 1 << 30}).GetStatus().ToString(),
      ::testing::HasSubstr("memory_budget_mb=1025 exceeds the 1024 MiB"));
}

}  // namespace
}  // namespace tallydb
