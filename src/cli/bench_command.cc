#include "bench/benchmark.h"
#include "bench/workload.h"
#include "cli/command.h"

namespace tallydb::cli {
namespace {

constexpr double kMaximumSeconds = 1e7;

struct BenchArguments {
  bench::BenchmarkOptions options;
  std::string hosts = "127.0.0.1";
  std::string ports = "5432";
  std::string tls_mode = "prefer";
  double response_timeout_seconds = 60;
};

Status RunBench(const BenchArguments& arguments) {
  bench::BenchmarkOptions options = arguments.options;
  client::ConnectionOptions& connection = options.connection;
  ASSIGN_OR_RETURN(options.endpoints, client::ParseEndpoints(arguments.hosts, arguments.ports));
  ASSIGN_OR_RETURN(connection.tls_mode, client::ParseTlsMode(arguments.tls_mode));
  connection.response_timeout = bench::ConvertSecondsToDuration(arguments.response_timeout_seconds);
  if (const char* password = std::getenv("PGPASSWORD")) connection.password = password;
  if (connection.database.empty()) connection.database = connection.user;
  return bench::RunBenchmark(options);
}

void AddConnectionOptions(CLI::App& command, BenchArguments& arguments) {
  client::ConnectionOptions& connection = arguments.options.connection;
  command.add_option("--host", arguments.hosts, "Hosts of all nodes, comma-separated")
      ->envname("PGHOST");
  command.add_option("--port", arguments.ports, "One port, or one for each host")
      ->envname("PGPORT");
  command.add_option("--user", connection.user, "Role; the password is read from PGPASSWORD")
      ->envname("PGUSER")
      ->required();
  command.add_option("--database", connection.database, "Default: the role's name")
      ->envname("PGDATABASE");
  command
      .add_option("--sslmode", arguments.tls_mode,
                  "disable, prefer, require, verify-ca or verify-full")
      ->envname("PGSSLMODE");
  command.add_option("--sslrootcert", connection.root_certificate_path, "Trusted certificates")
      ->envname("PGSSLROOTCERT");
  command
      .add_option("--response-timeout", arguments.response_timeout_seconds,
                  "Seconds after which a silent connection is replaced")
      ->check(CLI::Range(0.001, 86400.0));
  command
      .add_option("--failover-timeout", arguments.options.failover_timeout_seconds,
                  "Seconds to wait for a primary at the start and the end")
      ->check(CLI::Range(0.0, kMaximumSeconds));
}

void AddWorkloadOptions(CLI::App& command, bench::BenchmarkOptions& options) {
  std::vector<std::string> names;
  for (const bench::Workload& workload : bench::GetWorkloads()) names.emplace_back(workload.name);
  command.add_option("--workload", options.workload_name, "See docs/benchmarking.md")
      ->check(CLI::IsMember(names));
  command
      .add_option(
          "--accounts", options.account_count,
          fmt::format("Default: the existing table's count, or {}", bench::kDefaultAccountCount))
      ->check(CLI::Range(int64_t{3}, int64_t{9'000'000'000}));
  command.add_option("--merchants", options.merchant_count, "Default: 1% of the accounts");
  command
      .add_option("--row-locking", options.row_locking,
                  "Set on the accounts table. Default: escrow, if the server has it")
      ->check(CLI::IsMember({"exclusive", "escrow"}));
  command.add_flag("--reload", options.reloads_tables,
                   "Drop the workload's tables and load them again");
  command.add_flag("!--no-check", options.checks_ledger,
                   "Skip the ledger check, for use beside other clients");
  command.add_option("--connections", options.connection_count, "Concurrent connections")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--threads", options.thread_count, "0: a third of the cores")
      ->check(CLI::Range(0, 1024));
  command.add_option("--rate", options.rate_per_second, "Transfers per second; 0: closed loop")
      ->check(CLI::Range(0.0, 1e9));
  command
      .add_option("--event-batch-interval", options.event_batch_interval_us,
                  "Microseconds between a busy thread's polls. Not for workloads with lock waits")
      ->check(CLI::Range(0, 2000));
  command.add_option("--warmup", options.warmup_seconds, "Seconds before the measurement")
      ->check(CLI::Range(0.0, kMaximumSeconds));
  command.add_option("--duration", options.duration_seconds, "Seconds; 0: only load and check")
      ->check(CLI::Range(0.0, kMaximumSeconds));
  command.add_option("--progress-interval", options.progress_interval_seconds, "Seconds")
      ->check(CLI::Range(0.01, kMaximumSeconds));
  command.add_option("--history", options.history_path, "Record every attempt in this CSV file");
  AddJsonFlag(command, options.prints_json);
}

}  // namespace

void RegisterBenchCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "bench", "Run wallet transfers on any PostgreSQL-protocol server, and check the ledger");
  command.footer(
      "Missing tables are created and loaded. Ctrl-C ends the run early, with its check.");
  BenchArguments& arguments = BindCommand(command, RunBench);
  AddConnectionOptions(command, arguments);
  AddWorkloadOptions(command, arguments.options);
}

}  // namespace tallydb::cli
