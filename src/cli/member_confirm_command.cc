#include "cli/member_confirm_command.h"

#include "base/fiber.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/ownership.h"
#include "commit/storage/disk_confirmation.h"
#include "server/node_directory.h"
#include "server/pid_file.h"

namespace tallydb::cli {
namespace {

struct ConfirmOptions {
  std::string data_directory;
  int timeout_seconds = 60;
};

Status ConfirmMember(const ConfirmOptions& options) {
  const std::string& directory = options.data_directory;
  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(LoadNodeConfig(directory).GetStatus());
  RETURN_IF_ERROR(RunAsOwner(
      directory,
      [&] {
        return DiskConfirmation(file_system, GetPosixFileIdentity, directory).WriteConfirmation();
      },
      {std::string(kConfirmationFileName)}));
  ASSIGN_OR_RETURN(const PidFile pid_file, PidFile::OpenForObservation(directory));
  const MonotonicTime deadline =
      GetSystemMonotonicTime() + std::chrono::seconds(options.timeout_seconds);
  const std::string path = JoinPath(directory, kConfirmationFileName);
  for (; pid_file.FindOwner(); SleepFor(kPollInterval)) {
    ASSIGN_OR_RETURN(const bool is_pending, file_system.HasPath(path));
    if (!is_pending) {
      fmt::print("The node in {} is confirmed.\n", directory);
      return MakeOkStatus();
    }
    if (GetSystemMonotonicTime() >= deadline) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the node has not read the confirmation within {} s",
                       options.timeout_seconds)
          .WithHint(fmt::format("It does once its storage is open. To cancel, delete {}.", path));
    }
  }
  fmt::print("The node in {} is confirmed for its next start.\n", directory);
  return MakeOkStatus();
}

}  // namespace

void RegisterMemberConfirmCommand(CLI::App& member_command) {
  CLI::App& command = *member_command.add_subcommand(
      "confirm", "Assert that a node's data directory is not an older copy");
  command.footer(
      "Use it only if `tallydb status` asks for it and no missing voter can return, or after you "
      "have moved the directory of a single node. On an older copy, it can lose acknowledged "
      "commits.");
  ConfirmOptions& options = BindCommand(command, ConfirmMember);
  AddPathOption(command, "--data-dir", options.data_directory, "The node, running or stopped")
      ->required();
  AddTimeoutOption(command, options.timeout_seconds);
}

}  // namespace tallydb::cli
