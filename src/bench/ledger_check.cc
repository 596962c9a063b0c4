#include "bench/ledger_check.h"

#include <future>

namespace tallydb::bench {
namespace {

Status CheckEqual(std::string_view quantity, int64_t actual, int64_t expected) {
  if (actual == expected) return MakeOkStatus();
  return MakeError(StatusCode::kDataCorrupted, "ledger check failed: {} is {}, expected {}",
                   quantity, actual, expected);
}

// The queries of workloads/ledger_check.sql that CheckTotals does not cover.
Status CheckPostings(client::Connection& connection) {
  constexpr std::pair<std::string_view, std::string_view> kChecks[] = {
      {"the number of unbalanced transfers", R"(
          SELECT count(*) FROM (SELECT transfer_id FROM ledger_postings GROUP BY 1
                                HAVING sum(amount) <> 0 OR count(*) <> 2) unbalanced)"},
      {"the number of postings that do not continue their account's history", R"(
          SELECT count(*) FROM (
              SELECT balance_after - sum(amount) OVER history AS opening_balance,
                     account_version - row_number() OVER history AS version_gap
              FROM ledger_postings
              WINDOW history AS (PARTITION BY account_id ORDER BY account_version)) postings
          WHERE opening_balance <> 10000000 OR version_gap <> 0)"},
      {"the number of accounts that differ from their last posting", R"(
          SELECT count(*) FROM ledger_accounts
              LEFT JOIN ledger_postings ON account_id = id AND account_version = version
          WHERE version > 0 AND balance IS DISTINCT FROM balance_after)"}};
  for (const auto& [quantity, sql] : kChecks) {
    ASSIGN_OR_RETURN(const client::Row row, connection.QueryRow(sql));
    ASSIGN_OR_RETURN(const int64_t count, ParseAmount(row.at(0)));
    RETURN_IF_ERROR(CheckEqual(quantity, count, 0));
  }
  return MakeOkStatus();
}

// Returns nullopt if the node is down.
Result<std::optional<LedgerTotals>> ReadNodeTotals(const BenchmarkOptions& options,
                                                   const GroupMonitor& monitor,
                                                   const Schema& schema, size_t node_index) {
  ASSIGN_OR_RETURN(const bool is_up, monitor.WaitUntilCaughtUp(node_index));
  if (!is_up) return std::nullopt;
  client::Connection connection(options.endpoints[node_index], options.connection);
  RETURN_IF_ERROR(connection.Open());
  ASSIGN_OR_RETURN(const LedgerTotals totals, ReadTotals(connection, schema));
  if (schema.is_double_entry) RETURN_IF_ERROR(CheckPostings(connection));
  return totals;
}

}  // namespace

std::string LedgerTotals::ToString() const {
  return fmt::format(
      "account_count={} balance_sum={} version_sum={} checksum={} transfer_count={} amount_sum={}",
      account_count, balance_sum, version_sum, checksum, transfer_count, amount_sum);
}

Result<LedgerTotals> ReadTotals(client::Connection& connection, const Schema& schema) {
  connection.SetResponseTimeout(std::chrono::hours(24));
  const std::string initial_balance = schema.format_amount(kInitialBalance);
  ASSIGN_OR_RETURN(client::Row row,
                   connection.QueryRow(schema.ExpandSql(
                       "SELECT count(*), sum(balance), sum(version), sum((balance - " +
                       initial_balance + ") * (version % 1009)) FROM {accounts}")));
  ASSIGN_OR_RETURN(
      const client::Row ledger_row,
      connection.QueryRow(schema.ExpandSql("SELECT count(*), sum(amount) FROM {transfers}")));
  row.insert(row.end(), ledger_row.begin(), ledger_row.end());
  LedgerTotals totals;
  size_t column_index = 0;
  for (int64_t* total : {&totals.account_count, &totals.balance_sum, &totals.version_sum,
                         &totals.checksum, &totals.transfer_count, &totals.amount_sum}) {
    ASSIGN_OR_RETURN(*total, ParseAmount(row.at(column_index++)));
  }
  return totals;
}

Status CheckTotals(const LedgerTotals& before, const LedgerTotals& after, int64_t commit_count,
                   int64_t committed_amount) {
  RETURN_IF_ERROR(CheckEqual("the account count", after.account_count, before.account_count));
  RETURN_IF_ERROR(
      CheckEqual("the sum of balances", after.balance_sum, after.account_count * kInitialBalance));
  RETURN_IF_ERROR(CheckEqual("the number of new ledger rows",
                             after.transfer_count - before.transfer_count, commit_count));
  RETURN_IF_ERROR(CheckEqual("the sum of new ledger amounts", after.amount_sum - before.amount_sum,
                             committed_amount));
  return CheckEqual("the number of account updates", after.version_sum - before.version_sum,
                    2 * commit_count);
}

Result<GroupTotals> ReadGroupTotals(const BenchmarkOptions& options, const GroupMonitor& monitor,
                                    const Schema& schema) {
  std::vector<std::future<Result<std::optional<LedgerTotals>>>> scans;
  scans.reserve(options.endpoints.size());
  for (size_t index = 0; index < options.endpoints.size(); ++index) {
    scans.push_back(std::async(std::launch::async, [&, index] {
      return ReadNodeTotals(options, monitor, schema, index);
    }));
  }
  GroupTotals group;
  for (size_t index = 0; index < scans.size(); ++index) {
    ASSIGN_OR_RETURN(const std::optional<LedgerTotals> totals, scans[index].get());
    if (!totals) continue;
    if (group.node_count++ > 0 && *totals != group.totals) {
      return MakeError(StatusCode::kDataCorrupted,
                       "ledger check failed: {} has {}, but the preceding nodes have {}",
                       options.endpoints[index].ToString(), totals->ToString(),
                       group.totals.ToString());
    }
    group.totals = *totals;
  }
  if (group.node_count > 0) return group;
  return MakeError(StatusCode::kConnectionFailure, "cannot check the ledger: every node is down");
}

}  // namespace tallydb::bench
