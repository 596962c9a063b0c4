#include "cli/key_rotation.h"

#include <filesystem>
#include <set>

#include "base/fiber.h"
#include "base/file_system.h"
#include "base/group_format.h"
#include "base/socket.h"
#include "cli/admin_target.h"
#include "cli/fleet_groups.h"
#include "cli/ownership.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

constexpr std::string_view kNewKeySuffix = ".new";
constexpr int kMaximumSkippedGenerationCount = 20;
constexpr auto kRotationCallTimeout = std::chrono::seconds(10);
constexpr auto kRotationRetryDelay = std::chrono::milliseconds(200);

struct RotationOptions {
  TargetOptions target;
  std::string topology_path;
  bool skips_inactive_members = false;
  int timeout_seconds = 60;
};

// One run of the command for one group. A later run continues with the key of an interrupted one.
class KeyRotation {
 public:
  // With `is_node_file`, the node at addresses[0] writes `credentials_path` itself.
  KeyRotation(const RotationOptions& options, std::string credentials_path, bool is_node_file,
              std::vector<std::string> addresses)
      : options_(options),
        credentials_path_(std::move(credentials_path)),
        new_key_path_(credentials_path_ + std::string(kNewKeySuffix)),
        is_node_file_(is_node_file),
        addresses_(std::move(addresses)) {}

  Status RunAllSteps() {
    ASSIGN_OR_RETURN(credentials_, LoadGroupCredentials(credentials_path_));
    RETURN_IF_ERROR(PrepareNewKey());
    Status status = InstallNewKey();
    // The members trust a later key of an abandoned rotation, which only a still later one ends.
    for (int count = 0; status.GetCode() == StatusCode::kSerializationFailure &&
                        count < kMaximumSkippedGenerationCount;
         ++count) {
      ASSIGN_OR_RETURN(new_key_, GenerateNextGroupKey(credentials_));
      RETURN_IF_ERROR(WriteKeyFile(new_key_path_, new_key_));
      status = InstallNewKey();
    }
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(GetPosixFileSystem().Remove(new_key_path_));
    fmt::print("The new key is in {}.\n", credentials_path_);
    for (const std::string& address : skipped_addresses_)
      fmt::print("Skipped {}: copy that file to its {} before you start it.\n", address,
                 kCredentialsFileName);
    return MakeOkStatus();
  }

 private:
  Duration GetTimeout() const { return std::chrono::seconds(options_.timeout_seconds); }

  Status InstallNewKey() {
    // The file always permits a connection to every node: it trusts first, and presents last.
    RETURN_IF_ERROR(ApplyStepToOwnCredentials(RotationStep::kTrustNewKey));
    RETURN_IF_ERROR(ApplyStepToMembers(RotationStep::kTrustNewKey));
    RETURN_IF_ERROR(ApplyStepToMembers(RotationStep::kPresentNewKey));
    RETURN_IF_ERROR(ApplyStepToOwnCredentials(RotationStep::kPresentNewKey));
    RETURN_IF_ERROR(ApplyStepToMembers(RotationStep::kDistrustOldKeys));
    return ApplyStepToOwnCredentials(RotationStep::kDistrustOldKeys);
  }

  Status WriteKeyFile(const std::string& path, const GroupCredentials& credentials) {
    const std::filesystem::path absolute_path = std::filesystem::absolute(path);
    return RunPreservingOwner(
        absolute_path.parent_path(),
        [&] { return ReplaceFileAtomically(GetPosixFileSystem(), path, credentials.pem_text); },
        {absolute_path.filename().string()});
  }

  // The key is stored before any node gets it, so that no failure loses it.
  Status PrepareNewKey() {
    ASSIGN_OR_RETURN(new_key_, GenerateNextGroupKey(credentials_));
    ASSIGN_OR_RETURN(const AdminClient client, AdminClient::Create(credentials_));
    ASSIGN_OR_RETURN(const NodeReport file_owner,
                     is_node_file_ ? client.GetReport(addresses_.front()) : NodeReport());
    ASSIGN_OR_RETURN(const NodeReport primary, client.WaitForPrimary(addresses_, GetTimeout()));
    if (is_node_file_ &&
        std::ranges::count(primary.members, file_owner.node_id, &MemberReport::node_id) == 0) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "node {} is not a member, so {} would keep the old key", file_owner.node_id,
                       credentials_path_)
          .WithHint("Run the command with the directory of a member.");
    }
    RETURN_IF_ERROR(RequireGroupFormat(static_cast<GroupFormat>(primary.group_format),
                                       GroupFormat::kVersion4, "a rotation of the group key"));
    ASSIGN_OR_RETURN(const bool is_resumed, GetPosixFileSystem().HasPath(new_key_path_));
    if (!is_resumed) return WriteKeyFile(new_key_path_, new_key_);
    ASSIGN_OR_RETURN(new_key_, LoadGroupCredentials(new_key_path_));
    return MakeOkStatus();
  }

  Status ApplyStepToOwnCredentials(RotationStep step) {
    Result<GroupCredentials> credentials = ApplyRotationStep(credentials_, new_key_, step);
    if (!credentials.IsOk())
      return std::move(credentials).GetStatus().WithHint(fmt::format("Delete {}.", new_key_path_));
    credentials_ = *std::move(credentials);
    return is_node_file_ ? MakeOkStatus() : WriteKeyFile(credentials_path_, credentials_);
  }

  Status ApplyStepToMembers(RotationStep step) {
    ASSIGN_OR_RETURN(const AdminClient client, AdminClient::Create(credentials_));
    const MonotonicTime deadline = GetSystemMonotonicTime() + GetTimeout();
    while (true) {
      Status status = TryStepOnMembers(client, step);
      if (status.IsOk() || status.GetCode() == StatusCode::kSerializationFailure) return status;
      if (GetSystemMonotonicTime() >= deadline) {
        return std::move(status).WithHint(
            "The group is unharmed, and the old key can still be valid. Repeat the command when "
            "the node runs, or with --skip-inactive.");
      }
      SleepFor(kRotationRetryDelay);
    }
  }

  Status TryStepOnMembers(const AdminClient& client, RotationStep step) {
    ASSIGN_OR_RETURN(const NodeReport primary, client.WaitForPrimary(addresses_, GetTimeout()));
    const KeyRotationRequest request{ToInteger(step), new_key_.pem_text};
    for (const MemberReport& member : primary.members) {
      if (member.is_address_reassigned) continue;
      if (std::ranges::count(addresses_, member.peer_address) == 0)
        addresses_.push_back(member.peer_address);
      const bool is_primary = member.node_id == primary.node_id;
      const bool can_skip = options_.skips_inactive_members && !is_primary && !member.is_active;
      const Status status =
          client
              .Call(is_primary ? primary.peer_address : member.peer_address, kRotateKeyMethod,
                    request, can_skip ? kStatusTimeout : kRotationCallTimeout)
              .GetStatus();
      if (status.IsOk()) {
        skipped_addresses_.erase(member.peer_address);
      } else if (can_skip && status.GetCode() != StatusCode::kSerializationFailure) {
        skipped_addresses_.insert(member.peer_address);
      } else {
        return MakeError(status.GetCode(), "step {} of 3 failed on {}: {}", ToInteger(step) + 1,
                         member.peer_address, status.GetMessage());
      }
    }
    return MakeOkStatus();
  }

  const RotationOptions& options_;
  const std::string credentials_path_;
  const std::string new_key_path_;
  const bool is_node_file_;
  std::vector<std::string> addresses_;
  GroupCredentials credentials_;
  GroupCredentials new_key_;
  std::set<std::string> skipped_addresses_;
};

void PrintRotationAdvice() {
  fmt::print("Replace every other copy of the old key, and issue new reader credentials.\n");
}

Status RotateGroupKey(const RotationOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  RETURN_IF_ERROR(KeyRotation(options, target.credentials_path,
                              !options.target.data_directory.empty(), target.group_addresses)
                      .RunAllSteps());
  PrintRotationAdvice();
  return MakeOkStatus();
}

Status RotateFleetKeys(const RotationOptions& options) {
  ASSIGN_OR_RETURN(const auto text, ReadWholeFile(GetPosixFileSystem(), options.topology_path));
  ASSIGN_OR_RETURN(const Topology topology, ParseTopology(text, options.topology_path, ""));
  RaiseDescriptorLimit();
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) {
    const GroupSpec& group = topology.groups[index];
    return KeyRotation(options, group.credentials_path, /*is_node_file=*/false,
                       ListContactAddresses(group))
        .RunAllSteps();
  }));
  PrintRotationAdvice();
  return MakeOkStatus();
}

void AddRotationOptions(CLI::App& command, RotationOptions& options) {
  command.add_flag("--skip-inactive", options.skips_inactive_members,
                   "Omit members that neither the primary nor this command can reach");
  AddTimeoutOption(command, options.timeout_seconds);
}

}  // namespace

void RegisterRotateKeyCommand(CLI::App& credentials) {
  CLI::App& command =
      *credentials.add_subcommand("rotate-key", "Replace the key of a running group");
  RotationOptions& options = BindCommand(command, RotateGroupKey);
  AddTargetOptions(command, options.target);
  AddRotationOptions(command, options);
}

void RegisterFleetRotateKeyCommand(CLI::App& fleet) {
  CLI::App& command = *fleet.add_subcommand("rotate-key", "Replace the key of every running group");
  RotationOptions& options = BindCommand(command, RotateFleetKeys);
  AddPathOption(command, "--topology", options.topology_path, "The topology file")->required();
  AddRotationOptions(command, options);
}

}  // namespace tallydb::cli
