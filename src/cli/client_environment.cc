#include "cli/client_environment.h"

#include <absl/strings/str_replace.h>

#include "base/file_system.h"
#include "base/socket.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

// Without it, libpq waits for a paused or unreachable host instead of trying the next one. It also
// limits the login at a busy primary.
constexpr int kConnectTimeoutSeconds = 5;

std::string QuoteForShell(const std::string& text) {
  const auto is_plain = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || std::string_view(",.:_-").find(byte) != std::string::npos;
  };
  if (std::ranges::all_of(text, is_plain)) return text;
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", R"('\'')"}}));
}

}  // namespace

Status WriteClientEnvironment(const std::string& path,
                              const std::vector<std::string>& sql_addresses,
                              const std::string& password) {
  std::vector<std::string> hosts;
  std::vector<uint16_t> ports;
  for (const std::string& text : sql_addresses) {
    ASSIGN_OR_RETURN(const HostAndPort address, HostAndPort::Parse(text));
    hosts.push_back(address.host);
    ports.push_back(address.port);
  }
  return ReplaceFileAtomically(
      GetPosixFileSystem(), path,
      fmt::format("export PGHOST={}\nexport PGPORT={}\nexport PGUSER={}\nexport PGPASSWORD={}\n"
                  "export PGDATABASE={}\nexport PGTARGETSESSIONATTRS=read-write\n"
                  "export PGCONNECT_TIMEOUT={}\n",
                  QuoteForShell(fmt::to_string(fmt::join(hosts, ","))), fmt::join(ports, ","),
                  kAdministratorName, QuoteForShell(password), kDatabaseName,
                  kConnectTimeoutSeconds));
}

Result<std::string> ReadPasswordFile(const std::string& path) {
  ASSIGN_OR_RETURN(std::string password, ReadWholeFile(GetPosixFileSystem(), path));
  password = password.substr(0, password.find_first_of("\r\n"));
  if (password.empty()) {
    return MakeError(StatusCode::kInvalidParameterValue, "the first line of \"{}\" is empty", path);
  }
  return password;
}

}  // namespace tallydb::cli
