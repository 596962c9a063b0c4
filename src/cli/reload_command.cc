#include "cli/admin_target.h"
#include "cli/command.h"

namespace tallydb::cli {
namespace {

constexpr auto kReloadTimeout = std::chrono::seconds(30);

struct ReloadOptions {
  TargetOptions target;
  bool prints_json = false;
};

Status RunReload(const ReloadOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  nlohmann::json output = nlohmann::json::object();
  for (const std::string& address :
       target.node_address.empty() ? target.group_addresses : std::vector{target.node_address}) {
    ASSIGN_OR_RETURN(const auto pending_names,
                     target.client.Call(address, kReloadMethod, EmptyMessage{}, kReloadTimeout));
    output[address] = {{"pending_restart", pending_names}};
    if (options.prints_json) continue;
    fmt::print("Reloaded {}.\n", address);
    if (!pending_names.empty())
      fmt::print("These settings need a restart: {}\n", fmt::join(pending_names, ", "));
  }
  if (options.prints_json) fmt::print("{}\n", FormatJson(output));
  return MakeOkStatus();
}

}  // namespace

void RegisterReloadCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("reload", "Make a node read its settings and certificates again");
  ReloadOptions& options = BindCommand(command, RunReload);
  AddTargetOptions(command, options.target);
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
