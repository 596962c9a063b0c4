#include <spdlog/spdlog.h>

#include <csignal>

#include "base/socket.h"
#include "cli/command.h"
#include "server/node.h"

namespace tallydb::cli {
namespace {

struct ServerOptions {
  std::string data_directory;
};

Status RunServer(const ServerOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // Every thread inherits this mask, so only sigwait receives these signals.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int signal_number : {SIGTERM, SIGINT}) {
    sigaddset(&stop_signals, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  ReserveDescriptorTable();

  ASSIGN_OR_RETURN(std::unique_ptr<Node> node, Node::Start(options.data_directory));
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  spdlog::info("shutting down after {}", signal_number == SIGTERM ? "SIGTERM" : "SIGINT");
  if (signal_number == SIGTERM) node->SwitchOver();
  RETURN_IF_ERROR(node->Shutdown());
  node.reset();
  spdlog::info("shutdown is complete");
  return MakeOkStatus();
}

}  // namespace

void RegisterServerCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("server", "Run one node in the foreground");
  command.footer("SIGTERM hands over the primary role and stops the node; SIGINT only stops it.");
  ServerOptions& options = BindCommand(command, RunServer);
  AddPathOption(command, "--data-dir", options.data_directory, "The node's directory")->required();
}

}  // namespace tallydb::cli
