#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>
#include <future>
#include <thread>

#include "base/socket.h"
#include "cli/command.h"
#include "server/node.h"
#include "server/server_log.h"

namespace tallydb::cli {
namespace {

constexpr auto kShutdownTimeout = std::chrono::seconds(9);

struct ServerOptions {
  std::string data_directory;
};

// Returns the first of `signals`, which every thread must block. kShutdownTimeout later the process
// ends, whatever hangs; the next start then recovers as after a crash.
std::future<int> WatchForStopSignal(const sigset_t& signals) {
  std::promise<int> promise;
  std::future<int> future = promise.get_future();
  std::thread([signals, promise = std::move(promise)]() mutable {
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    promise.set_value(signal_number);
    std::this_thread::sleep_for(kShutdownTimeout);
    spdlog::error("the shutdown did not complete within {} s; exiting without it",
                  kShutdownTimeout.count());
    FlushServerLog();
    std::_Exit(EXIT_FAILURE);
  }).detach();
  return future;
}

Status RunNode(const std::string& data_directory, std::future<int> stop_signal) {
  ASSIGN_OR_RETURN(std::unique_ptr<Node> node, Node::Start(data_directory));
  const int signal_number = stop_signal.get();
  spdlog::info("shutting down after {}", signal_number == SIGTERM ? "SIGTERM" : "SIGINT");
  if (signal_number == SIGTERM) node->SwitchOver();
  RETURN_IF_ERROR(node->Shutdown());
  node.reset();
  spdlog::info("shutdown is complete");
  return MakeOkStatus();
}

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
  StartServerLog();

  Status status = RunNode(options.data_directory, WatchForStopSignal(stop_signals));
  // A normal exit would wait for the log's thread.
  if (!FlushServerLog()) std::_Exit(status.IsOk() ? EXIT_SUCCESS : EXIT_FAILURE);
  return status;
}

}  // namespace

void RegisterServerCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("server", "Run one node in the foreground");
  command.footer("SIGTERM hands over the primary role and stops the node; SIGINT only stops it.");
  ServerOptions& options = BindCommand(command, RunServer);
  AddPathOption(command, "--data-dir", options.data_directory, "The node's directory")->required();
}

}  // namespace tallydb::cli
