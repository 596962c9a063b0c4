// Measures the engine's CPU time per wallet transfer, flushes and compactions included.

#include <rocksdb/convenience.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <ctime>
#include <random>
#include <thread>

#include "base/clock.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "engine/rocks/engine.h"
#include "engine/rocks/options.h"
#include "engine/testing/engine_test_support.h"

namespace tallydb {
namespace {

constexpr KeyspaceId kAccounts{20000};
constexpr KeyspaceId kTransfers{20001};
constexpr KeyspaceId kTransfersByAccount{20002};
constexpr double kMerchantCount = 100000;

struct Settings {
  uint64_t account_count = 10'000'000;
  uint64_t transfer_count = 4'000'000;
  uint64_t group_size = 100;
  size_t memory_budget_mb = 1024;
  bool is_primary = false;
  bool syncs_prepares = false;
  std::string rocksdb_options;
};

double GetClockSeconds(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::string EncodeIntegers(std::initializer_list<uint64_t> integers) {
  std::string bytes;
  for (const uint64_t integer : integers) AppendBigEndian(bytes, integer);
  return bytes;
}

class TransferBenchmark {
 public:
  TransferBenchmark(const Settings& settings, Engine& engine)
      : settings_(settings), engine_(engine) {}

  Status Run() {
    RETURN_IF_ERROR(LoadAccounts());
    WaitUntilIdle();
    const EngineStatistics before = engine_.GetStatistics();
    const double start_seconds = GetClockSeconds(CLOCK_MONOTONIC);
    const double background_start_seconds = GetBackgroundSeconds();
    for (uint64_t count = 0; count < settings_.transfer_count; count += settings_.group_size) {
      RETURN_IF_ERROR(RunGroup());
    }
    const double elapsed_seconds = GetClockSeconds(CLOCK_MONOTONIC) - start_seconds;
    RETURN_IF_ERROR(engine_.Sync());
    WaitUntilIdle();
    const double background_seconds = GetBackgroundSeconds() - background_start_seconds;
    const EngineStatistics after = engine_.GetStatistics();
    const auto divisor = static_cast<double>(settings_.transfer_count);
    fmt::print(
        "per transfer: write_us={:.2f} background_us={:.2f} absent_get_us={:.2f} "
        "present_get_us={:.2f} flushed_bytes={:.0f} compacted_bytes={:.0f} stored_bytes={:.0f}; "
        "transfers_per_second={:.0f} stalls={}\n",
        write_seconds_ * 1e6 / divisor, background_seconds * 1e6 / divisor,
        absent_seconds_ * 1e6 / divisor, present_seconds_ * 1e6 / divisor,
        (after.flushed_bytes - before.flushed_bytes) / divisor,
        (after.compacted_bytes - before.compacted_bytes) / divisor,
        (static_cast<double>(after.table_file_bytes) - before.table_file_bytes) / divisor,
        divisor / elapsed_seconds, after.write_stall_count);
    return CheckLedgerRowCount();
  }

 private:
  static double GetBackgroundSeconds() {
    return GetClockSeconds(CLOCK_PROCESS_CPUTIME_ID) - GetClockSeconds(CLOCK_THREAD_CPUTIME_ID);
  }

  static void WaitUntilIdle() {
    for (double previous = -1; GetBackgroundSeconds() - previous > 0.005;) {
      previous = GetBackgroundSeconds();
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
  }

  static std::string MakeAccountKey(uint64_t id) {
    return MakeKey(kAccounts, EncodeIntegers({id}));
  }

  std::string MakeAccountRow(uint64_t id) {
    return EncodeIntegers({id, 1000000 - random_() % 1000, random_() % 4}) +
           fmt::format("account owner {}", id);
  }

  Status LoadAccounts() {
    for (uint64_t id = 0; id < settings_.account_count;) {
      MutationBuffer buffer;
      for (const uint64_t end = id + 10000; id < end; ++id) {
        buffer.Put(MakeAccountKey(id), MakeAccountRow(id));
      }
      RETURN_IF_ERROR(engine_.Write(++index_, buffer.GetMutations()));
    }
    return engine_.Sync();
  }

  Status ReadKeys(const std::vector<std::string>& keys, ReadOutcome expected, double& seconds) {
    const double start_seconds = GetClockSeconds(CLOCK_THREAD_CPUTIME_ID);
    for (const std::string& key : keys) {
      ASSIGN_OR_RETURN(const auto outcome, snapshot_->Get(key, ReadTier::kAllowDisk, value_));
      CHECK(outcome == expected, "outcome={}", ToInteger(outcome));
    }
    seconds += GetClockSeconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
    return MakeOkStatus();
  }

  Status RunGroup() {
    MutationBuffer buffer;
    std::vector<std::string> wallet_keys;
    std::vector<std::string> transfer_keys;
    for (uint64_t count = 0; count < settings_.group_size; ++count) {
      const uint64_t wallet = random_() % settings_.account_count;
      const auto merchant = static_cast<uint64_t>(
          std::pow(kMerchantCount, std::generate_canonical<double, 53>(random_)));
      const uint64_t id = random_() >> 2;
      const uint64_t time = GetSystemWallTime().time_since_epoch().count();
      buffer.Put(wallet_keys.emplace_back(MakeAccountKey(wallet)), MakeAccountRow(wallet))
          .Put(transfer_keys.emplace_back(MakeKey(kTransfers, EncodeIntegers({id}))),
               EncodeIntegers({id, wallet, merchant, id % 100, time}) +
                   "payment for order 000123456789")
          .Put(MakeKey(kTransfersByAccount, EncodeIntegers({wallet, time, id})), "")
          .Put(MakeAccountKey(merchant), MakeAccountRow(merchant));
    }
    if (settings_.is_primary && snapshot_) {
      RETURN_IF_ERROR(ReadKeys(wallet_keys, ReadOutcome::kFound, present_seconds_));
      RETURN_IF_ERROR(ReadKeys(transfer_keys, ReadOutcome::kNotFound, absent_seconds_));
    }
    return WriteGroup(buffer.GetMutations());
  }

  Status WriteGroup(std::span<const Mutation> mutations) {
    const double start_seconds = GetClockSeconds(CLOCK_THREAD_CPUTIME_ID);
    const BranchId id{{Epoch{1}, ++index_}};
    if (settings_.is_primary) {
      RETURN_IF_ERROR(engine_.Prepare(id, mutations));
      if (settings_.syncs_prepares) RETURN_IF_ERROR(engine_.SyncPrepared());
      RETURN_IF_ERROR(engine_.Commit(id));
    } else {
      RETURN_IF_ERROR(engine_.Write(index_, mutations));
    }
    engine_.MarkApplied(index_);
    snapshot_ = engine_.TakeSnapshot();
    write_seconds_ += GetClockSeconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
    ledger_row_count_ += settings_.group_size;
    return MakeOkStatus();
  }

  Status CheckLedgerRowCount() {
    const auto cursor =
        snapshot_->OpenCursor(MakeKeyspaceRange(kTransfers), ScanDirection::kForward);
    for (uint64_t row_count = 0;; ++row_count) {
      ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
      if (outcome == ReadOutcome::kFound) continue;
      CHECK(row_count == ledger_row_count_, "row_count={}", row_count);
      return MakeOkStatus();
    }
  }

  const Settings& settings_;
  Engine& engine_;
  std::mt19937_64 random_{std::random_device()()};
  std::shared_ptr<const EngineSnapshot> snapshot_;
  std::string value_;
  LogIndex index_{};
  uint64_t ledger_row_count_ = 0;
  double write_seconds_ = 0;
  double absent_seconds_ = 0;
  double present_seconds_ = 0;
};

}  // namespace
}  // namespace tallydb

int main(int argument_count, char** arguments) {
  using namespace tallydb;
  Settings settings;
  CLI::App application("Measures the engine's CPU time per wallet transfer");
  application.add_option("--accounts", settings.account_count);
  application.add_option("--transfers", settings.transfer_count);
  application.add_option("--group-size", settings.group_size);
  application.add_option("--memory-mb", settings.memory_budget_mb);
  application.add_flag("--primary", settings.is_primary, "Read, prepare and commit");
  application.add_flag("--sync-prepares", settings.syncs_prepares);
  application.add_option("--rocksdb", settings.rocksdb_options, "Overrides: name=value;...");
  CLI11_PARSE(application, argument_count, arguments);

  rocksdb::Options options;
  const rocksdb::Status parse_status = rocksdb::GetOptionsFromString(
      rocks::MakeOptions({settings.memory_budget_mb << 20, /*background_thread_count=*/4}),
      settings.rocksdb_options, &options);
  CHECK(parse_status.ok(), "--rocksdb: {}", parse_status.ToString());
  const TemporaryDirectory directory;
  const auto engine = GetValueOrAbort(
      rocks::OpenEngine(directory.GetChildPath("engine"), EngineOpenMode::kCreate, options));
  const Status status = TransferBenchmark(settings, *engine).Run();
  CHECK(status.IsOk(), "{}", status.ToString());
}
