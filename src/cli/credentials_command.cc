#include <filesystem>

#include "base/file_system.h"
#include "cli/admin_target.h"
#include "cli/client_environment.h"
#include "cli/cluster_directory.h"
#include "cli/command.h"
#include "cli/key_rotation.h"
#include "cli/ownership.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

struct CredentialsOptions {
  TargetOptions target;
  std::string reader_name;
  std::string output_path;
  int validity_days = 3650;
  std::string role_name{kAdministratorName};
  std::string password_path;
  int timeout_seconds = 30;
};

Status IssueReader(const CredentialsOptions& options) {
  if (options.reader_name.size() > 64 ||
      options.reader_name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.") !=
          std::string::npos) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "invalid name \"{}\": use up to 64 lower-case letters, digits, - _ and .",
                     options.reader_name);
  }
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(options.output_path));
  if (exists)
    return MakeError(StatusCode::kDuplicateFile, "\"{}\" already exists", options.output_path);
  ASSIGN_OR_RETURN(
      const GroupCredentials credentials,
      IssueReaderCredentials(target.client.GetCredentials(), options.reader_name,
                             GetSystemWallTime() + std::chrono::days(options.validity_days)));
  RETURN_IF_ERROR(
      ReplaceFileAtomically(GetPosixFileSystem(), options.output_path, credentials.pem_text));
  fmt::print("Wrote {}, which permits `backup`, `log dump --follow` and `status`.\n",
             options.output_path);
  return MakeOkStatus();
}

// The password is stored before it takes effect, so that no failure loses it.
Status ResetPassword(const CredentialsOptions& options) {
  FileSystem& file_system = GetPosixFileSystem();
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  const std::chrono::seconds timeout(options.timeout_seconds);
  ASSIGN_OR_RETURN(const NodeReport primary,
                   target.client.WaitForPrimary(target.group_addresses, timeout));
  ASSIGN_OR_RETURN(const bool exists, file_system.HasPath(options.password_path));
  if (!exists)
    RETURN_IF_ERROR(
        ReplaceFileAtomically(file_system, options.password_path, GeneratePassword() + "\n"));
  ASSIGN_OR_RETURN(const std::string password, ReadPasswordFile(options.password_path));
  const PasswordRequest request{options.role_name, MakeAdministratorVerifier(password)};
  RETURN_IF_ERROR(
      target.client.Call(primary.peer_address, kResetPasswordMethod, request, timeout).GetStatus());
  fmt::print("Role {} can log in with the password in {}.\n", options.role_name,
             options.password_path);

  const std::string& directory = options.target.cluster_directory;
  if (directory.empty() || options.role_name != kAdministratorName) return MakeOkStatus();
  ASSIGN_OR_RETURN(const GroupSpec group, LoadCluster(directory));
  const auto write_files = [&]() -> Status {
    RETURN_IF_ERROR(ReplaceFileAtomically(file_system, group.password_path, password + "\n"));
    return WriteGroupEnvironment(group, JoinPath(directory, kClientEnvironmentFileName));
  };
  return RunPreservingOwner(directory, write_files,
                            {std::filesystem::path(group.password_path).filename().string(),
                             std::string(kClientEnvironmentFileName)});
}

}  // namespace

void RegisterCredentialsCommand(CLI::App& app) {
  CLI::App& credentials = *app.add_subcommand("credentials", "Issue, reset or rotate credentials");
  credentials.require_subcommand(1);

  CLI::App& issue = *credentials.add_subcommand(
      "issue-reader",
      "Write credentials for backups and change streams, which cannot change the group");
  CredentialsOptions& reader = BindCommand(issue, IssueReader);
  AddTargetOptions(issue, reader.target);
  issue.add_option("--name", reader.reader_name, "For the audit log and revoked_readers")
      ->required();
  AddPathOption(issue, "--output", reader.output_path, "A new file")->required();
  issue.add_option("--days", reader.validity_days, "The time until they expire")
      ->check(CLI::Range(0, 36500));

  CLI::App& reset = *credentials.add_subcommand("reset-password",
                                                "Set the password of a role without logging in");
  CredentialsOptions& password = BindCommand(reset, ResetPassword);
  AddTargetOptions(reset, password.target);
  reset.add_option("--role", password.role_name, "The role, which also gets LOGIN");
  AddPathOption(reset, "--password-file", password.password_path,
                "Holds the new password; if it is missing, receives a random one")
      ->required();
  AddTimeoutOption(reset, password.timeout_seconds);

  RegisterRotateKeyCommand(credentials);
}

}  // namespace tallydb::cli
