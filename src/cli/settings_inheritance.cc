#include "cli/settings_inheritance.h"

#include <algorithm>

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/admin_target.h"
#include "server/group_settings.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

// Only a node that waits for the group's settings, and so has an empty log, has this method.
constexpr AdminMethod<EmptyMessage, EmptyMessage> kProbeWaitingNodeMethod{"probe_waiting_node"};

Status RemovePendingMarker(const std::string& data_directory) {
  RETURN_IF_ERROR(GetPosixFileSystem().Remove(JoinPath(data_directory, kPendingSettingsFileName)));
  return GetPosixFileSystem().SyncDirectory(data_directory);
}

}  // namespace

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
    return RemovePendingMarker(data_directory);
  }
  ASSIGN_OR_RETURN(const std::string marker_text, ReadWholeFile(GetPosixFileSystem(), marker_path));
  if (marker_text == kFounderMarkerText &&
      std::ranges::all_of(config.join_addresses, [&](const std::string& address) {
        error = target.client.Call(address, kProbeWaitingNodeMethod, EmptyMessage{}, kStatusTimeout)
                    .GetStatus();
        return error.IsOk();
      }))
    return RemovePendingMarker(data_directory);
  return MakeError(StatusCode::kConnectionFailure, "cannot copy the group's settings: {}",
                   error.GetMessage());
}

Result<std::unique_ptr<Transport>> StartWaitingNodeService(const std::string& data_directory,
                                                           const NodeConfig& config) {
  ASSIGN_OR_RETURN(GroupCredentials credentials,
                   LoadGroupCredentials(JoinPath(data_directory, kCredentialsFileName)));
  ASSIGN_OR_RETURN(std::unique_ptr<Transport> transport,
                   CreateTcpTransport({.listen_address = config.GetPeerListenAddress(),
                                       .credentials = std::move(credentials)}));
  transport->SetRpcHandler(
      kProbeWaitingNodeMethod.name,
      [](const std::string&, RpcCallback respond) { respond(EncodeAdminMessage(EmptyMessage{})); });
  transport->SetRpcHandler(kGetStatusMethod.name, [](const std::string&, RpcCallback respond) {
    respond(MakeError(
        StatusCode::kCannotConnectNow,
        "the node waits for the group's settings from a running member in join_addresses"));
  });
  return transport;
}

}  // namespace tallydb::cli
