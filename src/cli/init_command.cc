#include <set>

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/client_environment.h"
#include "cli/command.h"
#include "cli/group_spec.h"
#include "cli/ownership.h"
#include "cli/repository_creation.h"
#include "cli/settings_inheritance.h"
#include "cli/zone_commands.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

struct InitOptions {
  std::string data_directory;
  std::string host = "127.0.0.1";
  int sql_port = kDefaultBasePort;
  std::vector<std::string> join_addresses;
  std::vector<std::string> initial_peer_addresses;
  std::string credentials_path;
  std::string password_path;
  bool is_non_voter = false;
  std::string zone;
  bool is_log_only = false;
  bool accepts_reduced_tolerance = false;
  std::vector<std::string> assignments;
  bool allows_local_repository = false;
};

Status CheckInitialPeerAddresses(const std::vector<std::string>& addresses,
                                 const std::string& own_address) {
  std::set<std::string> distinct_addresses(addresses.begin(), addresses.end());
  distinct_addresses.insert(own_address);
  if (distinct_addresses.size() == addresses.size() + 1 &&
      distinct_addresses.size() <= kMaximumMemberCount)
    return MakeOkStatus();
  return MakeError(StatusCode::kInvalidParameterValue,
                   "--found-with takes at most {} distinct peer addresses other than {}",
                   kMaximumMemberCount - 1, own_address);
}

// Assumes that each peer's SQL port is as far from its peer port as that of `self`.
Result<std::vector<std::string>> DeriveSqlAddresses(
    const Member& self, const std::vector<std::string>& peer_addresses) {
  ASSIGN_OR_RETURN(const HostAndPort own_sql_address, HostAndPort::Parse(self.sql_address));
  ASSIGN_OR_RETURN(const HostAndPort own_peer_address, HostAndPort::Parse(self.peer_address));
  std::vector<std::string> sql_addresses{self.sql_address};
  for (const std::string& text : peer_addresses) {
    ASSIGN_OR_RETURN(const HostAndPort peer, HostAndPort::Parse(text));
    const int port = peer.port - own_peer_address.port + own_sql_address.port;
    if (port > 0 && port <= UINT16_MAX)
      sql_addresses.push_back(HostAndPort{peer.host, static_cast<uint16_t>(port)}.ToString());
  }
  return sql_addresses;
}

Status FoundNewGroup(const InitOptions& options, SettingTexts settings) {
  std::string password = GeneratePassword();
  if (!options.password_path.empty()) {
    ASSIGN_OR_RETURN(password, ReadPasswordFile(options.password_path));
  }
  ASSIGN_OR_RETURN(const GroupCredentials credentials, GenerateGroupCredentials());
  const Member self{GenerateNodeId(), settings.at("peer_address"), settings.at("sql_address")};
  GroupBootstrap bootstrap{.administrator_verifier = MakeAdministratorVerifier(password),
                           .is_bootstrap_node = !options.initial_peer_addresses.empty(),
                           .has_new_credentials = true};
  if (bootstrap.is_bootstrap_node) {
    RETURN_IF_ERROR(CheckInitialPeerAddresses(options.initial_peer_addresses, self.peer_address));
    settings["join_addresses"] = fmt::to_string(fmt::join(options.initial_peer_addresses, ","));
  } else {
    bootstrap.membership.members = {self};
    if (settings.contains("zone")) bootstrap.membership.members[0].zone = settings.at("zone");
  }
  ASSIGN_OR_RETURN(const auto sql_addresses,
                   DeriveSqlAddresses(self, options.initial_peer_addresses));
  RETURN_IF_ERROR(CreateNodeDirectory(options.data_directory, settings, credentials, bootstrap));
  RETURN_IF_ERROR(CreateNodeArchive(options.data_directory, options.allows_local_repository));
  const std::string environment_path = JoinPath(options.data_directory, kClientEnvironmentFileName);
  RETURN_IF_ERROR(WriteClientEnvironment(environment_path, sql_addresses, password));
  fmt::print(
      "Created the first node of a new group. The administrator's password is in {}.\n"
      "To add a node, copy {} to its machine and run there:\n"
      "  tallydb init --data-dir DIR --host HOST --join {} --credentials {}\n",
      environment_path, JoinPath(options.data_directory, kCredentialsFileName), self.peer_address,
      kCredentialsFileName);
  if (bootstrap.is_bootstrap_node)
    fmt::print("The group starts once the nodes at {} run.\n", settings["join_addresses"]);
  return MakeOkStatus();
}

Status InitializeNode(const InitOptions& options) {
  ASSIGN_OR_RETURN(SettingTexts settings, ParseSettingAssignments(options.assignments));
  settings.merge(MakeAddressSettings(options.host, options.sql_port));
  RETURN_IF_ERROR(CheckZoneName(options.zone));
  if (options.is_log_only) settings["is_log_only"] = "true";
  if (!options.zone.empty()) settings["zone"] = options.zone;
  if (options.accepts_reduced_tolerance) settings["accept_reduced_tolerance"] = "true";
  if (options.join_addresses.empty()) return FoundNewGroup(options, settings);

  settings["join_addresses"] = fmt::to_string(fmt::join(options.join_addresses, ","));
  if (options.is_non_voter) settings["is_voter"] = "false";
  ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(options.credentials_path));
  RETURN_IF_ERROR(CreateNodeDirectory(options.data_directory, settings, credentials, std::nullopt));
  // If no member answers now, the server waits for one.
  const Status status = InheritGroupSettings(options.data_directory);
  if (status.GetCode() != StatusCode::kConnectionFailure) RETURN_IF_ERROR(status);
  fmt::print("Created a node that joins the group when `tallydb server` starts it.\n");
  RETURN_IF_ERROR(CreateArchiveIfInsideNode(options.data_directory));
  return WarnIfArchiveIsMissing(options.data_directory);
}

Status RunInit(const InitOptions& options) {
  return RunPreservingOwner(options.data_directory, [&] { return InitializeNode(options); });
}

}  // namespace

void RegisterInitCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("init", "Create a node directory for a new group, or to join one");
  InitOptions& options = BindCommand(command, RunInit);
  AddPathOption(command, "--data-dir", options.data_directory, "A new or empty directory")
      ->required();
  AddAddressOptions(command, options.host, options.sql_port);
  CLI::Option* join =
      command.add_option("--join", options.join_addresses, "Peer addresses of the group to join")
          ->type_name("HOST:PORT")
          ->delimiter(',')
          ->default_str("");
  CLI::Option* credentials = AddPathOption(command, "--credentials", options.credentials_path,
                                           "A copy of that group's group.pem");
  join->needs(credentials);
  credentials->needs(join);
  command
      .add_option(
          "--found-with", options.initial_peer_addresses,
          "Peer addresses of the new group's other nodes, so that it never has only one voter")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->default_str("")
      ->excludes(join);
  command.add_flag("--non-voter", options.is_non_voter, "Join as a replica without a vote")
      ->needs(join);
  AddPathOption(command, "--password-file", options.password_path,
                "Holds the administrator's password for a new group; default: a random one")
      ->excludes(join);
  command.add_flag("--log-only", options.is_log_only, "Store the log and vote, but keep no tables");
  command.add_option("--zone", options.zone, "The availability zone of this machine");
  AddReducedToleranceFlag(command, options.accepts_reduced_tolerance);
  join->excludes("--accept-reduced-tolerance");
  AddLocalRepositoryFlag(command, options.allows_local_repository);
  AddSettingOption(command, options.assignments);
}

}  // namespace tallydb::cli
