#include "cli/command.h"
#include "proxy/proxy.h"

namespace tallydb::cli {
namespace {

struct ProxyArguments {
  proxy::ProxyOptions options;
  std::string hosts;
  std::string ports = "5432";
  std::string tls_mode = "prefer";
  int first_listen_port = 6432;
  int timeout_seconds = 5;
};

Status RunProxyCommand(const ProxyArguments& arguments) {
  proxy::ProxyOptions options = arguments.options;
  ASSIGN_OR_RETURN(const auto servers, client::ParseEndpoints(arguments.hosts, arguments.ports));
  if (arguments.first_listen_port + servers.size() - 1 > UINT16_MAX) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "--listen-port {} leaves no port for each of {} hosts",
                     arguments.first_listen_port, servers.size());
  }
  for (const HostAndPort& server : servers) {
    const auto port = static_cast<uint16_t>(arguments.first_listen_port + options.routes.size());
    options.routes.push_back({port, server});
  }
  ASSIGN_OR_RETURN(options.connection.tls_mode, client::ParseTlsMode(arguments.tls_mode));
  options.connection.response_timeout = std::chrono::seconds(arguments.timeout_seconds);
  return proxy::RunProxy(options);
}

}  // namespace

void RegisterProxyCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "proxy", "Carry the connections of this machine's clients in a few connections to each node");
  ProxyArguments& arguments = BindCommand(command, RunProxyCommand);
  proxy::ProxyOptions& options = arguments.options;
  command.add_option("--host", arguments.hosts, "Hosts of all nodes, comma-separated")
      ->envname("PGHOST")
      ->required();
  command.add_option("--port", arguments.ports, "One port, or one for each host")
      ->envname("PGPORT");
  command
      .add_option("--listen-port", arguments.first_listen_port,
                  "Port on 127.0.0.1 for the first host; each further host gets the next one")
      ->check(CLI::Range(1, UINT16_MAX));
  command
      .add_option("--sslmode", arguments.tls_mode,
                  "To the nodes: disable, prefer, require, verify-ca or verify-full")
      ->envname("PGSSLMODE");
  command
      .add_option("--sslrootcert", options.connection.root_certificate_path, "Trusted certificates")
      ->envname("PGSSLROOTCERT");
  command
      .add_option("--connections", options.connection_count,
                  "Connections to each node; each one uses one SQL thread there")
      ->check(CLI::Range(1, 1024));
  command.add_option("--threads", options.thread_count, "Event loops")->check(CLI::Range(1, 1024));
  command
      .add_option("--timeout", arguments.timeout_seconds,
                  "Seconds after which the clients of a silent machine are disconnected")
      ->check(CLI::Range(1, 86400));
}

}  // namespace tallydb::cli
