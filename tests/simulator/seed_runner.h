#pragma once

// Runs a range of simulator seeds in worker processes, so that an abort or a deadlock fails one
// seed.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tallydb {

struct SimulatorProgram {
  std::string_view name;
  std::string description;
  std::span<const std::string_view> counter_names;
  // Aborts at a violation. The result is parallel to `counter_names`.
  std::vector<uint64_t> (*run_seed)(uint64_t seed);
};

// Parses the command line, and returns the exit code.
int RunSimulatorProgram(const SimulatorProgram& program, int argument_count, char** arguments);

}  // namespace tallydb
