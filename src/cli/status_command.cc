#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/status_output.h"

namespace tallydb::cli {
namespace {

struct StatusOptions {
  TargetOptions target;
  bool prints_json = false;
};

Status PrintStatus(const StatusOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  const auto first_reports = target.client.GetReports(target.group_addresses);
  const NodeReport* newest = FindNewestReport(first_reports);
  if (newest == nullptr) return first_reports.front().GetStatus();

  std::vector<std::string> addresses;
  // An erased node shares its address with its former identity.
  const auto add_address = [&](const std::string& address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  };
  for (const MemberReport& member : newest->members) add_address(member.peer_address);
  // A node that is not a member yet is listed too.
  if (const auto& named = first_reports.front(); named.IsOk()) add_address(named->peer_address);
  const auto reports = target.client.GetReports(addresses);
  PrintGroupStatus(addresses, reports, options.prints_json);
  return RequirePrimary(reports);
}

}  // namespace

void RegisterStatusCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Print the state of each member of a group");
  command.footer("The exit code is 1 if no member is the primary.");
  StatusOptions& options = BindCommand(command, PrintStatus);
  AddTargetOptions(command, options.target);
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
