#include "bench/benchmark.h"

#include <absl/functional/function_ref.h>

#include <csignal>
#include <future>

#include "bench/load_run.h"

namespace tallydb::bench {
namespace {

constexpr int64_t kAccountsPerTransaction = 5000;
constexpr int kLoaderCount = 4;
constexpr int kMaximumAttemptCount = 20;
constexpr auto kReconnectionDelay = std::chrono::milliseconds(100);
constexpr int64_t kAccountsPerMerchant = 100;
constexpr uint64_t kSpareDescriptorCount = 100;

std::atomic<bool> is_interrupted = false;

void InstallInterruptHandler() {
  struct sigaction action {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;  // A second signal terminates the process.
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

// Repeats `step` on the next primary until its outcome is known. An earlier attempt can have
// committed, which makes a repetition fail with `duplicate_code`.
Status RunOnPrimary(const GroupMonitor& monitor, std::unique_ptr<client::Connection>& primary,
                    absl::FunctionRef<Status(client::Connection&)> step,
                    StatusCode duplicate_code = StatusCode::kSuccessfulCompletion) {
  for (int attempt_number = 1;; ++attempt_number) {
    if (!primary) {
      ASSIGN_OR_RETURN(primary, monitor.ConnectToPrimary());
    }
    Status status = step(*primary);
    if (status.IsOk() || (attempt_number > 1 && status.GetCode() == duplicate_code)) return {};
    const bool has_lost_primary = !primary->IsOpen() ||
                                  FormatSqlState(status.GetCode()).starts_with("08") ||
                                  status.GetCode() == StatusCode::kReadOnlySqlTransaction;
    if (!has_lost_primary || attempt_number == kMaximumAttemptCount) return status;
    primary.reset();
    SleepFor(kReconnectionDelay);
  }
}

Status LoadTables(const GroupMonitor& monitor, std::unique_ptr<client::Connection>& primary,
                  const Schema& schema, int64_t account_count) {
  RETURN_IF_ERROR(RunOnPrimary(
      monitor, primary, [&](auto& connection) { return CreateTables(connection, schema); },
      StatusCode::kDuplicateTable));
  std::atomic<int64_t> next_id = 1;
  const auto load_accounts = [&]() -> Status {
    std::unique_ptr<client::Connection> loader;
    for (int64_t id = 0; (id = next_id.fetch_add(kAccountsPerTransaction)) <= account_count;) {
      const int64_t last_id = std::min(id + kAccountsPerTransaction - 1, account_count);
      RETURN_IF_ERROR(RunOnPrimary(
          monitor, loader,
          [&](auto& connection) { return LoadAccounts(connection, schema, id, last_id); },
          StatusCode::kUniqueViolation));
    }
    return MakeOkStatus();
  };
  std::array<std::future<Status>, kLoaderCount> loaders;
  for (std::future<Status>& loader : loaders)
    loader = std::async(std::launch::async, load_accounts);
  for (std::future<Status>& loader : loaders) {
    while (loader.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
      fmt::print(stderr, "loading {} accounts: {}%\n", account_count,
                 std::min<int64_t>(100 * next_id / account_count, 100));
    }
    RETURN_IF_ERROR(loader.get());
  }
  return MakeOkStatus();
}

// Loads the tables if necessary. An existing table is dropped only with options.reloads_tables.
Status PrepareTables(const BenchmarkOptions& options, GroupMonitor& monitor, const Schema& schema) {
  std::unique_ptr<client::Connection> primary;
  const auto run_query = [&](const std::string& sql) {
    return RunOnPrimary(monitor, primary,
                        [&](auto& connection) { return connection.RunQuery(sql); });
  };
  Status status =
      options.reloads_tables
          ? RunOnPrimary(monitor, primary,
                         [&](auto& connection) { return DropTables(connection, schema); })
          : run_query(schema.ExpandSql("SELECT version FROM {accounts} WHERE id = '" +
                                       schema.format_key(1) + "'"));
  if (options.reloads_tables ? status.IsOk() : status.GetCode() == StatusCode::kUndefinedTable) {
    status =
        LoadTables(monitor, primary, schema, options.account_count.value_or(kDefaultAccountCount));
  }
  RETURN_IF_ERROR(status);
  if (schema.has_random_keys &&
      run_query("SELECT created_at FROM ledger_postings LIMIT 0").GetCode() ==
          StatusCode::kUndefinedColumn) {
    return {StatusCode::kInvalidParameterValue,
            "the ledger tables belong to another workload; --reload replaces them"};
  }
  return RunOnPrimary(monitor, primary,
                      [&](auto& connection) { return monitor.StartHeartbeats(connection); });
}

Result<std::string> ApplyRowLocking(const BenchmarkOptions& options, const GroupMonitor& monitor,
                                    const Schema& schema) {
  std::unique_ptr<client::Connection> primary;
  std::string mode;
  RETURN_IF_ERROR(RunOnPrimary(monitor, primary, [&](auto& connection) -> Status {
    ASSIGN_OR_RETURN(mode, SetRowLocking(connection, schema, options.row_locking));
    return {};
  }));
  return mode;
}

// Without the ledger check, a given account count is trusted, so that no table is scanned.
Result<LedgerTotals> ReadInitialTotals(const BenchmarkOptions& options, const GroupMonitor& monitor,
                                       const Schema& schema) {
  if (!options.checks_ledger && options.account_count) {
    return LedgerTotals{.account_count = *options.account_count};
  }
  std::unique_ptr<client::Connection> primary;
  LedgerTotals totals;
  RETURN_IF_ERROR(RunOnPrimary(monitor, primary, [&](auto& connection) -> Status {
    ASSIGN_OR_RETURN(totals, ReadTotals(connection, schema));
    return {};
  }));
  if (totals.account_count == options.account_count.value_or(totals.account_count)) return totals;
  return MakeError(StatusCode::kInvalidParameterValue,
                   "--accounts is {}, but the table has {} accounts; --reload replaces it",
                   *options.account_count, totals.account_count);
}

Result<int64_t> GetMerchantCount(const BenchmarkOptions& options, const Workload& workload,
                                 int64_t account_count) {
  const int64_t minimum_count = workload.mix.between_merchants > 0 ? 2 : 1;
  const int64_t merchant_count = options.merchant_count.value_or(
      std::max(account_count / kAccountsPerMerchant, minimum_count));
  if (merchant_count >= minimum_count && merchant_count < account_count) {
    return merchant_count;
  }
  return MakeError(StatusCode::kInvalidParameterValue,
                   "{} merchants and {} accounts: expected {} <= merchants < accounts; --reload "
                   "replaces the tables",
                   merchant_count, account_count, minimum_count);
}

}  // namespace

Status RunBenchmark(const BenchmarkOptions& options) {
  ASSIGN_OR_RETURN(const Workload* workload, FindWorkload(options.workload_name));
  const Schema& schema = *workload->schema;
  const uint64_t descriptor_limit = RaiseDescriptorLimit();
  if (options.connection_count + kSpareDescriptorCount > descriptor_limit) {
    return MakeError(StatusCode::kConfigurationLimitExceeded,
                     "{} connections exceed the open file limit of {}", options.connection_count,
                     descriptor_limit);
  }
  GroupMonitor monitor(options);
  RunContext context(options, *workload, monitor);
  if (!options.history_path.empty()) RETURN_IF_ERROR(context.history.Open(options.history_path));
  RETURN_IF_ERROR(PrepareTables(options, monitor, schema));
  ASSIGN_OR_RETURN(const LedgerTotals before, ReadInitialTotals(options, monitor, schema));

  BenchmarkReport report{.account_count = before.account_count};
  ASSIGN_OR_RETURN(report.row_locking, ApplyRowLocking(options, monitor, schema));
  if (options.duration_seconds > 0) {
    ASSIGN_OR_RETURN(const int64_t merchant_count,
                     GetMerchantCount(options, *workload, before.account_count));
    InstallInterruptHandler();
    RETURN_IF_ERROR(RunLoad(context, merchant_count, is_interrupted, report));
  }
  if (options.checks_ledger) {
    ASSIGN_OR_RETURN(report.verified_ledger, ReadGroupTotals(options, monitor, schema));
    RETURN_IF_ERROR(CheckTotals(before, report.verified_ledger->totals,
                                static_cast<int64_t>(report.total.commit_latency.GetCount()),
                                report.total.committed_amount));
  }
  fmt::print("{}", FormatReport(options, report));
  return MakeOkStatus();
}

}  // namespace tallydb::bench
