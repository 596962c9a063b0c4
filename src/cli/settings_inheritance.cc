#include "cli/settings_inheritance.h"

#include <spdlog/spdlog.h>

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/admin_target.h"
#include "server/group_settings.h"
#include "server/node_directory.h"

namespace tallydb::cli {

Status InheritGroupSettings(const std::string& data_directory) {
  const std::string marker_path = JoinPath(data_directory, kPendingSettingsFileName);
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  ASSIGN_OR_RETURN(const HostAndPort own_address, HostAndPort::Parse(config.sql_address));
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget({.data_directory = data_directory}));
  Status error;
  for (const std::string& address : config.join_addresses) {
    const auto group = target.client.Call(address, kGetGroupSettingsMethod,
                                          HostMessage{own_address.host}, kStatusTimeout);
    error = group.GetStatus();
    if (error.GetCode() == StatusCode::kConnectionFailure ||
        error.GetCode() == StatusCode::kCannotConnectNow ||
        error.GetCode() == StatusCode::kInvalidAuthorizationSpecification)
      continue;
    RETURN_IF_ERROR(error);
    RETURN_IF_ERROR(InstallGroupSettings(data_directory, *group));
    return GetPosixFileSystem().Remove(marker_path);
  }
  return MakeError(StatusCode::kConnectionFailure, "cannot copy the group's settings: {}",
                   error.GetMessage());
}

}  // namespace tallydb::cli
