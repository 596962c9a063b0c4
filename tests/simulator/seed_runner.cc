#include "seed_runner.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <map>
#include <thread>

#include "base/check.h"
#include "base/clock.h"

namespace tallydb {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 120;
constexpr size_t kMaximumJobCount = 256;
constexpr size_t kMaximumCounterCount = 64;

struct Options {
  const SimulatorProgram& program;
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  size_t job_count = std::clamp<size_t>(std::thread::hardware_concurrency(), 1, kMaximumJobCount);
  uint64_t maximum_failure_count = 10;
  bool is_verbose = false;
  bool runs_twice = false;
  bool requires_coverage = false;
};

// In memory that the workers share.
struct Progress {
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> passed_count;
  std::atomic<uint64_t> failure_count;
  std::array<uint64_t, kMaximumJobCount> current_seeds;
  std::array<std::atomic<uint64_t>, kMaximumCounterCount> counts;
};

void RunSeeds(const Options& options, Progress& progress, size_t job_index) {
  while (progress.failure_count < options.maximum_failure_count) {
    const uint64_t offset = progress.started_count++;
    if (offset >= options.seed_count) return;
    const uint64_t seed = progress.current_seeds[job_index] = options.first_seed + offset;
    alarm(kSeedTimeoutSeconds);
    const std::vector<uint64_t> counts = options.program.run_seed(seed);
    CHECK(!options.runs_twice || options.program.run_seed(seed) == counts,
          "seed {} is not deterministic", seed);
    for (size_t index = 0; index < counts.size(); ++index) {
      progress.counts.at(index) += counts[index];
    }
    ++progress.passed_count;
  }
}

pid_t StartWorker(const Options& options, Progress& progress, size_t job_index) {
  std::fflush(stdout);
  const pid_t process_id = fork();
  CHECK(process_id >= 0, "fork failed: errno={}", errno);
  if (process_id > 0) return process_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit no_core_file{};
  setrlimit(RLIMIT_CORE, &no_core_file);
  RunSeeds(options, progress, job_index);
  std::exit(0);
}

void RunWorkers(const Options& options, Progress& progress) {
  std::map<pid_t, size_t> job_indexes;
  for (size_t index = 0; index < options.job_count; ++index) {
    job_indexes[StartWorker(options, progress, index)] = index;
  }
  while (!job_indexes.empty()) {
    int wait_status = 0;
    const auto job = job_indexes.extract(wait(&wait_status));
    if (job.empty() || wait_status == 0) continue;
    ++progress.failure_count;
    fmt::print("FAILED (wait_status={}); replay: {} --verbose --first-seed {}\n", wait_status,
               options.program.name, progress.current_seeds[job.mapped()]);
    job_indexes[StartWorker(options, progress, job.mapped())] = job.mapped();
  }
}

int RunSimulator(const Options& options) {
  spdlog::set_level(options.is_verbose ? spdlog::level::debug : spdlog::level::off);
  spdlog::set_pattern("%v");
  void* memory =
      mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED, "mmap failed: errno={}", errno);
  Progress& progress = *new (memory) Progress();
  const MonotonicTime start_time = GetSystemMonotonicTime();
  // One seed runs in this process, where a debugger finds it.
  if (options.seed_count == 1) {
    RunSeeds(options, progress, 0);
  } else {
    RunWorkers(options, progress);
  }
  bool is_covered = true;
  for (size_t index = 0; index < options.program.counter_names.size(); ++index) {
    fmt::print("{}={} ", options.program.counter_names[index], progress.counts[index].load());
    is_covered &= progress.counts[index] > 0;
  }
  fmt::print("\n{} seeds passed and {} failed in {:.1f} s\n", progress.passed_count.load(),
             progress.failure_count.load(),
             std::chrono::duration<double>(GetSystemMonotonicTime() - start_time).count());
  return progress.failure_count == 0 && (is_covered || !options.requires_coverage) ? 0 : 1;
}

}  // namespace

int RunSimulatorProgram(const SimulatorProgram& program, int argument_count, char** arguments) {
  Options options{program};
  CLI::App application(program.description);
  application.add_option("--first-seed", options.first_seed)->capture_default_str();
  application.add_option("--seed-count", options.seed_count)->capture_default_str();
  application.add_option("--job-count", options.job_count, "Worker processes")
      ->check(CLI::Range(size_t{1}, kMaximumJobCount));
  application.add_option("--maximum-failure-count", options.maximum_failure_count)
      ->capture_default_str();
  application.add_flag("--verbose", options.is_verbose, "Print every fault and transaction");
  application.add_flag("--run-twice", options.runs_twice, "Check that each seed repeats exactly");
  application.add_flag("--require-coverage", options.requires_coverage,
                       "Fail if a coverage counter is zero");
  CLI11_PARSE(application, argument_count, arguments);
  return RunSimulator(options);
}

}  // namespace tallydb
