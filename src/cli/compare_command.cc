#include <future>

#include "base/fiber.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/status_output.h"

namespace tallydb::cli {
namespace {

struct CompareOptions {
  TargetOptions target;
  int timeout_seconds = 30;
  bool prints_json = false;
};

using Summaries = std::vector<KeyspaceSummary>;

Result<Summaries> SummarizeNode(const AdminClient& client, const std::string& address,
                                IndexMessage point, Duration timeout) {
  for (const MonotonicTime deadline = GetSystemMonotonicTime() + timeout;;
       SleepFor(kPollInterval)) {
    Result<Summaries> summaries =
        client.CallWhileResponsive(address, kSummarizeKeyspacesMethod, point, timeout);
    if (summaries.GetStatus().GetCode() != StatusCode::kObjectNotInPrerequisiteState ||
        GetSystemMonotonicTime() >= deadline) {
      return summaries;
    }
  }
}

// Returns an empty string if `actual` equals `expected`.
std::string DescribeDifference(const Summaries& expected, const Result<Summaries>& actual) {
  if (!actual.IsOk()) return fmt::format("not compared: {}", actual.GetStatus().GetMessage());
  const auto [expected_keyspace, actual_keyspace] = std::ranges::mismatch(expected, *actual);
  if (expected_keyspace == expected.end() && actual_keyspace == actual->end()) return "";
  return fmt::format(
      "differs from the primary in keyspace {}",
      std::min(expected_keyspace == expected.end() ? UINT32_MAX : expected_keyspace->keyspace,
               actual_keyspace == actual->end() ? UINT32_MAX : actual_keyspace->keyspace));
}

Status RunCompare(const CompareOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  const AdminClient& client = target.client;
  const std::chrono::seconds timeout(options.timeout_seconds);
  ASSIGN_OR_RETURN(const NodeReport primary,
                   client.WaitForPrimary(target.group_addresses, timeout));
  ASSIGN_OR_RETURN(const IndexMessage point,
                   client.Call(primary.peer_address, kLogComparisonPointMethod, {}, timeout));
  std::map<std::string, std::future<Result<Summaries>>> replicas;
  for (const MemberReport& member : primary.members) {
    if (member.node_id == primary.node_id || member.is_log_only) continue;
    replicas[member.peer_address] = std::async(std::launch::async, SummarizeNode, std::cref(client),
                                               member.peer_address, point, timeout);
  }
  ASSIGN_OR_RETURN(const Summaries expected,
                   SummarizeNode(client, primary.peer_address, point, timeout));

  uint64_t key_count = 0;
  for (const KeyspaceSummary& summary : expected) key_count += summary.row_count;
  nlohmann::json result = {{"index", point.index}, {"key_count", key_count}};
  result["replicas"] = nlohmann::json::object();
  std::vector<TableRow> rows = {{"REPLICA", "RESULT"}};
  size_t failure_count = 0;
  for (auto& [address, future] : replicas) {
    const std::string difference = DescribeDifference(expected, future.get());
    failure_count += !difference.empty();
    rows.push_back({address, difference.empty() ? "equal" : difference});
    result["replicas"][address] = rows.back().back();
  }
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(result));
  } else {
    fmt::print("The primary has {} keys at log index {}.\n", key_count, point.index);
    PrintTable(rows);
  }
  if (failure_count == 0) return MakeOkStatus();
  return MakeError(StatusCode::kDataCorrupted, "{} of {} replicas are not confirmed to be equal",
                   failure_count, replicas.size());
}

}  // namespace

void RegisterCompareCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "compare", "Check online that every replica equals the primary at one log index");
  CompareOptions& options = BindCommand(command, RunCompare);
  AddTargetOptions(command, options.target);
  AddTimeoutOption(command, options.timeout_seconds);
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
