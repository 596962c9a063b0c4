#include "bench/benchmark.h"

#include <csignal>
#include <future>

#include "bench/load_run.h"

namespace tallydb::bench {
namespace {

constexpr int64_t kAccountsPerTransaction = 5000;
constexpr int kLoaderCount = 4;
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

Status LoadTables(const GroupMonitor& monitor, client::Connection& primary, const Schema& schema,
                  int64_t account_count) {
  RETURN_IF_ERROR(CreateTables(primary, schema));
  std::atomic<int64_t> next_id = 1;
  const auto load_accounts = [&]() -> Status {
    ASSIGN_OR_RETURN(const std::unique_ptr<client::Connection> loader, monitor.ConnectToPrimary());
    for (int64_t id = 0; (id = next_id.fetch_add(kAccountsPerTransaction)) <= account_count;) {
      RETURN_IF_ERROR(LoadAccounts(*loader, schema, id,
                                   std::min(id + kAccountsPerTransaction - 1, account_count)));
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
  ASSIGN_OR_RETURN(const std::unique_ptr<client::Connection> primary, monitor.ConnectToPrimary());
  Status status = primary->RunQuery(
      schema.ExpandSql("SELECT version FROM {accounts} WHERE id = '" + schema.format_key(1) + "'"));
  if (options.reloads_tables) RETURN_IF_ERROR(DropTables(*primary, schema));
  if (options.reloads_tables || status.GetCode() == StatusCode::kUndefinedTable) {
    status =
        LoadTables(monitor, *primary, schema, options.account_count.value_or(kDefaultAccountCount));
  }
  RETURN_IF_ERROR(status);
  if (schema.has_random_keys &&
      primary->RunQuery("SELECT created_at FROM ledger_postings LIMIT 0").GetCode() ==
          StatusCode::kUndefinedColumn) {
    return {StatusCode::kInvalidParameterValue,
            "the ledger tables belong to another workload; --reload replaces them"};
  }
  return monitor.StartHeartbeats(*primary);
}

Result<std::string> ApplyRowLocking(const BenchmarkOptions& options, const GroupMonitor& monitor,
                                    const Schema& schema) {
  ASSIGN_OR_RETURN(const std::unique_ptr<client::Connection> primary, monitor.ConnectToPrimary());
  return SetRowLocking(*primary, schema, options.row_locking);
}

// Without the ledger check, a given account count is trusted, so that no table is scanned.
Result<LedgerTotals> ReadInitialTotals(const BenchmarkOptions& options, const GroupMonitor& monitor,
                                       const Schema& schema) {
  if (!options.checks_ledger && options.account_count) {
    return LedgerTotals{.account_count = *options.account_count};
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<client::Connection> primary, monitor.ConnectToPrimary());
  ASSIGN_OR_RETURN(const LedgerTotals totals, ReadTotals(*primary, schema));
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
