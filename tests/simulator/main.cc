#include "seed_runner.h"
#include "simulation.h"

int main(int argument_count, char** arguments) {
  const auto run_seed = [](uint64_t seed) {
    const tallydb::Coverage coverage = tallydb::RunSimulation(seed);
    return std::vector(coverage.counts.begin(), coverage.counts.end());
  };
  return tallydb::RunSimulatorProgram(
      {"simulator", "Deterministic simulation of a TallyDB replica group under faults",
       tallydb::kCounterNames, run_seed},
      argument_count, arguments);
}
