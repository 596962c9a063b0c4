#include "server/listen_address.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/file_system.h"
#include "base/socket.h"

namespace tallydb {

Result<std::string> ChooseListenAddress(const std::string& data_directory,
                                        const std::string& address) {
  constexpr std::string_view kMarkerFileName = "listens-on-loopback";
  const auto has_file = [&](std::string_view name) {
    return access(JoinPath(data_directory, name).c_str(), F_OK) == 0;
  };
  // Every release after 0.1.0 writes the copies of the state files at its first start.
  const bool is_first_upgraded_start =
      has_file("identity") && !has_file("identity.copy") && !has_file("durable_point.copy");
  const bool has_marker = has_file(kMarkerFileName);
  if (address.empty() || !(has_marker || is_first_upgraded_start)) return address;
  ASSIGN_OR_RETURN(const SocketAddress resolved, ResolveAddress(address));
  ASSIGN_OR_RETURN(const SocketAddress listened, ResolveListenAddress(address));
  if (!resolved.IsLoopback() || listened.IsLoopback()) return address;
  if (!has_marker) {
    RETURN_IF_ERROR(
        WriteSyncedFile(GetPosixFileSystem(), JoinPath(data_directory, kMarkerFileName), ""));
    RETURN_IF_ERROR(GetPosixFileSystem().SyncDirectory(data_directory));
  }
  spdlog::info(
      "{} stays on loopback, as in release 0.1.0; delete the file {} to listen on every interface",
      address, kMarkerFileName);
  return resolved.ToHostAndPort().ToString();
}

}  // namespace tallydb
