#include "cli/status_output.h"

#include <absl/time/time.h>

#include <algorithm>
#include <cmath>

#include "cli/admin_client.h"
#include "replication/membership/quorum.h"

namespace tallydb::cli {
namespace {

constexpr std::string_view kDownRoleName = "down";

std::string DescribeCondition(const NodeReport& report) {
  const auto self = std::ranges::find(report.members, report.node_id, &MemberReport::node_id);
  if (!report.error.empty()) return report.error;
  if (report.seed_total_bytes > 0) {
    const auto remaining_time = absl::Seconds(std::ceil(report.seed_remaining_seconds));
    return fmt::format("seeding: {} of {} MB from {}, {} left", report.seed_received_bytes >> 20,
                       report.seed_total_bytes >> 20, report.seed_donor,
                       absl::FormatDuration(remaining_time));
  }
  if (!report.log_loss.empty()) return report.log_loss;
  if (!report.damage.empty()) return "damaged: " + report.damage;
  if (report.is_rebuilding) return "rebuilding";
  if (report.is_disk_space_low) return "disk space is low";
  if (self == report.members.end() || !report.is_member) return "not a member";
  if (self->successor_id != 0) return "replaced; leaves after the seed of its successor";
  if (self->role != GetMemberRoleName(MemberRole::kVoter)) return self->role;
  return !report.is_confirmed && Quorum::DependsOnConfirmation(CountVoters(report)) ? "unconfirmed"
                                                                                    : "";
}

// Adds the column ZONE before the last one, if a member has a zone.
void InsertZoneColumn(const std::vector<Result<NodeReport>>& reports, std::vector<TableRow>& rows) {
  const NodeReport* newest = FindNewestReport(reports);
  const auto has_zone = [](const MemberReport& member) { return !member.zone.empty(); };
  if (newest == nullptr || std::ranges::none_of(newest->members, has_zone)) return;
  rows[0].insert(rows[0].end() - 1, "ZONE");
  for (size_t index = 0; index < reports.size(); ++index) {
    TableRow& row = rows[index + 1];
    const auto member = std::ranges::find_if(newest->members, [&](const MemberReport& other) {
      return reports[index].IsOk() ? other.node_id == reports[index]->node_id
                                   : other.peer_address == row[0];
    });
    row.insert(row.end() - 1,
               member != newest->members.end() && has_zone(*member) ? member->zone : "-");
  }
}

void PrintFailureTolerance(const NodeReport& primary) {
  const int machine_count = primary.tolerated_machine_count;
  if (machine_count == 0) {
    fmt::print("The failure of one more machine can stop commits.\n");
  } else if (machine_count > 0) {
    fmt::print("The group survives the failure of any {}.\n",
               machine_count == 1 ? "one machine" : fmt::format("{} machines", machine_count));
  }
  if (!primary.tolerated_zones.empty())
    fmt::print("The group survives the loss of zone {}.\n",
               fmt::join(primary.tolerated_zones, " or "));
  if (!primary.critical_zones.empty())
    fmt::print("The loss of zone {} can stop commits.\n",
               fmt::join(primary.critical_zones, " or "));
  if (!primary.reduced_tolerance_causes.empty())
    fmt::print("Not counted in full: {}.\n", fmt::join(primary.reduced_tolerance_causes, "; "));
}

void PrintTolerance(const NodeReport& primary) {
  PrintFailureTolerance(primary);
  if (primary.tolerates_old_disk) {
    fmt::print("The group tolerates one old disk.\n");
  } else if (!primary.old_disk_risk.empty()) {
    fmt::print("The group tolerates no old disk: {}.\n", primary.old_disk_risk);
  }
  if (const size_t voter_count = CountVoters(primary); Quorum::DependsOnConfirmation(voter_count)) {
    fmt::print(
        "It needs one more voter. With {}, a node's return to a memory snapshot can lose commits, "
        "and {} must respond after a restart of all nodes.\n",
        voter_count, Quorum::GetMajoritySize(voter_count) + 1);
  }
}

}  // namespace

void PrintTable(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index) {
      line += fmt::format("{:{}}  ", row[index], widths[index]);
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

nlohmann::json MakeGroupStatusJson(const std::vector<std::string>& names,
                                   const std::vector<Result<NodeReport>>& reports) {
  nlohmann::json status = {{"primary", nullptr}, {"nodes", nlohmann::json::array()}};
  const NodeReport* primary = FindPrimary(reports);
  for (size_t index = 0; index < names.size(); ++index) {
    const Result<NodeReport>& report = reports[index];
    nlohmann::json node = {{"role", kDownRoleName}, {"error", report.GetStatus().GetMessage()}};
    if (report.IsOk()) node = *report;
    if (report.IsOk() && &*report == primary) status["primary"] = names[index];
    node["name"] = names[index];
    status["nodes"].push_back(std::move(node));
  }
  return status;
}

void PrintGroupStatus(const std::vector<std::string>& names,
                      const std::vector<Result<NodeReport>>& reports, bool prints_json) {
  if (prints_json) return fmt::print("{}\n", FormatJson(MakeGroupStatusJson(names, reports), 2));
  std::vector<TableRow> rows = {{"NODE", "ROLE", "SQL ADDRESS", "EPOCH", "LOG", "COMMITTED",
                                 "APPLIED", "LAG", "PREPARES", "OLDEST PREPARE", "NOTE"}};
  for (size_t index = 0; index < names.size(); ++index) {
    const Result<NodeReport>& report = reports[index];
    if (!report.IsOk()) {
      TableRow& row = rows.emplace_back(rows.front().size(), "-");
      row[0] = names[index];
      row[1] = kDownRoleName;
      row.back() = report.GetStatus().GetMessage();
      continue;
    }
    rows.push_back({names[index], report->role, report->sql_address, std::to_string(report->epoch),
                    fmt::format("{}..{}", report->first_log_index, report->last_log_index),
                    std::to_string(report->commit_index), std::to_string(report->applied_index),
                    FormatLag(report->apply_lag_seconds, report->is_apply_lag_known),
                    std::to_string(report->open_prepare_count), FormatOldestPrepare(*report),
                    DescribeCondition(*report)});
  }
  InsertZoneColumn(reports, rows);
  PrintTable(rows);
  if (const NodeReport* primary = FindPrimary(reports)) PrintTolerance(*primary);
  PrintArchiveErrors(names, reports);
}

void PrintArchiveErrors(const std::vector<std::string>& names,
                        const std::vector<Result<NodeReport>>& reports) {
  for (size_t index = 0; index < names.size(); ++index) {
    if (reports[index].IsOk() && !reports[index]->archive_error.empty())
      fmt::print("Node {} does not archive its log: {}.\n", names[index],
                 reports[index]->archive_error);
  }
}

size_t CountVoters(const NodeReport& report) {
  return std::ranges::count(report.members, GetMemberRoleName(MemberRole::kVoter),
                            &MemberReport::role);
}

Status RequirePrimary(const std::vector<Result<NodeReport>>& reports) {
  if (FindPrimary(reports) != nullptr) return MakeOkStatus();
  return MakeError(StatusCode::kConnectionFailure, "the group has no primary");
}

std::string FormatLag(double lag_seconds, bool is_known) {
  return is_known ? fmt::format("{:.3f} s", lag_seconds) : "unknown";
}

std::string FormatOldestPrepare(const NodeReport& report) {
  if (report.open_prepare_count == 0) return "-";
  return fmt::format("{} ({:.0f} s)", FormatJson(nlohmann::json(report.oldest_prepare_gid)),
                     report.oldest_prepare_age_seconds);
}

}  // namespace tallydb::cli
