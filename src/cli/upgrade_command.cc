#include "base/fiber.h"
#include "base/group_format.h"
#include "cli/admin_target.h"
#include "cli/command.h"

namespace tallydb::cli {
namespace {

struct FinalizeOptions {
  TargetOptions target;
  int timeout_seconds = 30;
  bool prints_json = false;
};

Status FinalizeUpgrade(const FinalizeOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  const std::chrono::milliseconds timeout = std::chrono::seconds(options.timeout_seconds);
  ASSIGN_OR_RETURN(NodeReport primary,
                   target.client.WaitForPrimary(target.group_addresses, timeout));
  // Another release would finalize its own format.
  if (primary.version != TALLYDB_VERSION) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the primary {} runs release {}, but this command is of release {}",
                     primary.peer_address, primary.version, TALLYDB_VERSION)
        .WithHint("Upgrade every node of an older release first.");
  }
  const MemberRequest request{.timeout_ms = timeout.count()};
  RETURN_IF_ERROR(
      target.client.Call(primary.peer_address, kFinalizeUpgradeMethod, request, 2 * timeout)
          .GetStatus());
  // A migration that scans large tables can take hours, so only its errors time out.
  MonotonicTime error_deadline = GetSystemMonotonicTime() + timeout;
  while (GroupFormat{primary.catalog_format} < kLatestGroupFormat) {
    if (primary.upgrade_error.empty()) error_deadline = GetSystemMonotonicTime() + timeout;
    if (GetSystemMonotonicTime() > error_deadline) {
      return MakeError(StatusCode::kObjectInUse,
                       "the replica group has format version {}, but the migration of its catalog "
                       "is incomplete: {}",
                       primary.group_format, primary.upgrade_error)
          .WithHint(
              "The primary keeps retrying. If an open or prepared transaction locks the object, "
              "end it. Repeat this command to wait for the migration.");
    }
    SleepFor(kPollInterval);
    ASSIGN_OR_RETURN(primary, target.client.WaitForPrimary(target.group_addresses, timeout));
  }
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(nlohmann::json{{"group_format", primary.group_format}}));
  } else {
    fmt::print("The replica group has format version {}.\n", primary.group_format);
  }
  return MakeOkStatus();
}

}  // namespace

void RegisterUpgradeCommand(CLI::App& app) {
  CLI::App& upgrade = *app.add_subcommand("upgrade", "Complete a rolling upgrade");
  upgrade.require_subcommand(1);
  CLI::App& finalize = *upgrade.add_subcommand(
      "finalize",
      "Enable this release's formats and features; no node can be downgraded afterwards");
  FinalizeOptions& options = BindCommand(finalize, FinalizeUpgrade);
  AddTargetOptions(finalize, options.target);
  AddTimeoutOption(finalize, options.timeout_seconds);
  AddJsonFlag(finalize, options.prints_json);
}

}  // namespace tallydb::cli
