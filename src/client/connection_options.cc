#include "client/connection_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace tallydb::client {

Result<std::vector<HostAndPort>> ParseEndpoints(std::string_view hosts, std::string_view ports) {
  const std::vector<std::string> host_list = absl::StrSplit(std::string(hosts), ',');
  const std::vector<std::string> port_list = absl::StrSplit(std::string(ports), ',');
  if (port_list.size() != 1 && port_list.size() != host_list.size()) {
    return MakeError(StatusCode::kInvalidParameterValue, "cannot match {} ports to {} hosts",
                     port_list.size(), host_list.size());
  }
  std::vector<HostAndPort> endpoints;
  for (size_t index = 0; index < host_list.size(); ++index) {
    const std::string& port_text = port_list[index % port_list.size()];
    uint32_t port = 0;
    if (!absl::SimpleAtoi(port_text, &port) || port == 0 || port > UINT16_MAX) {
      return MakeError(StatusCode::kInvalidParameterValue,
                       "invalid port \"{}\": expected 1 to 65535", port_text);
    }
    endpoints.push_back({host_list[index], static_cast<uint16_t>(port)});
  }
  return endpoints;
}

Result<TlsMode> ParseTlsMode(std::string_view text) {
  if (text == "disable") return TlsMode::kDisable;
  if (text == "prefer") return TlsMode::kPrefer;
  if (text == "require") return TlsMode::kRequire;
  if (text == "verify-ca") return TlsMode::kVerifyCa;
  if (text == "verify-full") return TlsMode::kVerifyFull;
  return MakeError(
      StatusCode::kInvalidParameterValue,
      "invalid sslmode \"{}\": expected disable, prefer, require, verify-ca or verify-full", text);
}

}  // namespace tallydb::client
