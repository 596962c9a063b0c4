#include <absl/cleanup/cleanup.h>

#include "base/file_system.h"
#include "cli/command.h"
#include "server/forced_group.h"
#include "server/node_directory.h"
#include "server/pid_file.h"

namespace tallydb::cli {
namespace {

struct ForceOptions {
  std::string data_directory;
  bool is_confirmed = false;
};

Status RunForceNewGroup(const ForceOptions& options) {
  ASSIGN_OR_RETURN(const PidFile pid_file, PidFile::Acquire(options.data_directory));
  const absl::Cleanup remove_pid_file = [&] { pid_file.Remove(); };
  ASSIGN_OR_RETURN(const SurvivorState state, ReadSurvivorState(options.data_directory));
  fmt::print("The log ends at epoch {}, index {}.\n", state.last_position.epoch,
             state.last_position.index);
  if (state.has_lost_entries) {
    fmt::print("This node has lost entries that it had acknowledged; prefer another survivor.\n");
  }
  if (!options.is_confirmed) {
    fmt::print(
        "Nothing was changed. Repeat with --confirm on the survivor with the highest epoch, "
        "then the highest index.\n");
    return MakeOkStatus();
  }
  RETURN_IF_ERROR(ForceNewGroup(options.data_directory));
  fmt::print("The node is now the only member of a new group. Other nodes join it with {}.\n",
             JoinPath(options.data_directory, kCredentialsFileName));
  return MakeOkStatus();
}

}  // namespace

void RegisterForceNewGroupCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "force-new-group", "After the permanent loss of a majority, restart a group from one node");
  command.footer("Commits that only the lost nodes held are lost. Read runbooks.md first.");
  ForceOptions& options = BindCommand(command, RunForceNewGroup);
  AddPathOption(command, "--data-dir", options.data_directory, "A stopped survivor")->required();
  command.add_flag("--confirm", options.is_confirmed,
                   "Make the change; without it, only print where the log ends");
}

}  // namespace tallydb::cli
