// Measures how the time to open the engine depends on the number of its table files.

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "base/clock.h"
#include "base/socket.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "engine/rocks/engine.h"
#include "engine/rocks/options.h"
#include "engine/testing/engine_test_support.h"

namespace tallydb {
namespace {

constexpr KeyspaceId kTable{20000};
constexpr size_t kRowSizeBytes = 16 << 10;
constexpr auto kPollInterval = std::chrono::milliseconds(1);

std::string MakeRowKey(size_t row_number) { return MakeKey(kTable, std::to_string(row_number)); }

rocksdb::Options MakeBenchmarkOptions() {
  return rocks::MakeOptions({.memory_budget_bytes = size_t{4} << 30});
}

// Two overlapping flushes start a compaction, which writes one file for every two rows.
Status CreateTableFiles(const std::string& directory, size_t file_count) {
  rocksdb::Options options = MakeBenchmarkOptions();
  options.write_buffer_size = size_t{1} << 30;
  options.target_file_size_base = 1;
  options.level0_file_num_compaction_trigger = 2;
  ASSIGN_OR_RETURN(const auto engine,
                   rocks::OpenEngine(directory, EngineOpenMode::kCreate, options));
  const std::string value(kRowSizeBytes, 'x');
  for (int flush_count = 0; flush_count < 2; ++flush_count) {
    for (size_t row_number = 0; row_number < 2 * file_count; ++row_number) {
      MutationBuffer row;
      RETURN_IF_ERROR(
          engine->Write(LogIndex{1}, row.Put(MakeRowKey(row_number), value).GetMutations()));
    }
    RETURN_IF_ERROR(engine->Sync());
  }
  while (engine->GetStatistics().level0_file_count > 0) {
    RETURN_IF_ERROR(engine->GetBackgroundError());
    std::this_thread::sleep_for(kPollInterval);
  }
  return MakeOkStatus();
}

Status MeasureOpening(const std::string& directory) {
  const MonotonicTime start_time = GetSystemMonotonicTime();
  const auto get_elapsed_ms = [&] {
    return std::chrono::duration<double, std::milli>(GetSystemMonotonicTime() - start_time).count();
  };
  ASSIGN_OR_RETURN(const auto engine, rocks::OpenEngine(directory, EngineOpenMode::kReadWrite,
                                                        MakeBenchmarkOptions()));
  const auto snapshot = engine->TakeSnapshot();
  std::string value;
  for (const ReadTier tier : {ReadTier::kAllowDisk, ReadTier::kCacheOnly}) {
    while (GetValueOrAbort(snapshot->Get(MakeRowKey(0), tier, value)) != ReadOutcome::kFound) {
      RETURN_IF_ERROR(engine->GetBackgroundError());
      std::this_thread::sleep_for(kPollInterval);
    }
    fmt::print("{}_ms={:.0f} ", tier == ReadTier::kAllowDisk ? "first_read" : "all_files_open",
               get_elapsed_ms());
  }
  fmt::print("file_count={}\n",
             GetValueOrAbort(GetPosixFileSystem().ListDirectory(directory)).size());
  return MakeOkStatus();
}

}  // namespace
}  // namespace tallydb

int main(int argument_count, char** arguments) {
  using namespace tallydb;
  size_t file_count = 3200;
  int run_count = 3;
  bool drops_caches = false;
  CLI::App application("Measures the time to open an engine that has many table files");
  application.add_option("--files", file_count);
  application.add_option("--runs", run_count);
  application.add_flag("--drop-caches", drops_caches, "Empty the kernel's caches; needs root");
  CLI11_PARSE(application, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  RaiseDescriptorLimit();

  const TemporaryDirectory temporary_directory;
  const std::string directory = temporary_directory.GetChildPath("engine");
  Status status = CreateTableFiles(directory, file_count);
  for (int run_index = 0; run_index < run_count && status.IsOk(); ++run_index) {
    if (drops_caches) {
      sync();
      CHECK(std::ofstream("/proc/sys/vm/drop_caches") << 3 << std::flush,
            "cannot write drop_caches");
    }
    status = MeasureOpening(directory);
  }
  CHECK(status.IsOk(), "{}", status.ToString());
}
