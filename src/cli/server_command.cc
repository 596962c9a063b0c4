#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>
#include <cstdlib>
#include <exception>
#include <future>
#include <system_error>
#include <thread>

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/command.h"
#include "cli/settings_inheritance.h"
#include "server/monitoring.h"
#include "server/node.h"
#include "server/node_directory.h"
#include "server/pid_file.h"
#include "server/server_log.h"

namespace tallydb::cli {
namespace {

constexpr auto kShutdownTimeout = std::chrono::seconds(9);
constexpr auto kSettingsRetryDelay = std::chrono::milliseconds(200);
constexpr auto kSignalPollRetryDelay = std::chrono::milliseconds(10);
constexpr int kSettingsAttemptsPerWarning = 50;

struct ServerOptions {
  std::string data_directory;
};

sigset_t MakeSignalSet(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

// Returns the first SIGTERM or SIGINT, which every thread must block. kShutdownTimeout later the
// process ends, whatever hangs; the next start then recovers as after a crash.
// The signal stays pending, so that `cluster start` and `fleet start` see the shutdown in /proc.
Result<std::future<int>> WatchForStopSignal() {
  const sigset_t signals = MakeSignalSet({SIGTERM, SIGINT});
  UniqueDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC));
  if (!descriptor.IsOpen()) return MakeSystemError(errno, "signalfd", "SIGTERM and SIGINT");
  std::promise<int> promise;
  std::future<int> future = promise.get_future();
  std::thread([descriptor = std::move(descriptor), promise = std::move(promise)]() mutable {
    pollfd request{.fd = descriptor.Get(), .events = POLLIN};
    while (poll(&request, 1, -1) <= 0) std::this_thread::sleep_for(kSignalPollRetryDelay);
    sigset_t pending_signals;
    sigpending(&pending_signals);
    promise.set_value(sigismember(&pending_signals, SIGINT) == 1 ? SIGINT : SIGTERM);
    std::this_thread::sleep_for(kShutdownTimeout);
    spdlog::error("the shutdown did not complete within {} s; exiting without it",
                  kShutdownTimeout.count());
    FlushServerLog();
    std::_Exit(EXIT_FAILURE);
  }).detach();
  return future;
}

// Reloads the configuration of `node` at each SIGHUP, which every thread must block.
class ReloadSignalWatcher {
 public:
  explicit ReloadSignalWatcher(Node& node)
      : thread_([&node](const std::stop_token& stop_token) {
          const sigset_t signals = MakeSignalSet({SIGHUP});
          for (int number = 0; sigwait(&signals, &number) == 0 && !stop_token.stop_requested();)
            node.ReloadConfiguration();
        }) {}
  ~ReloadSignalWatcher() {
    thread_.request_stop();
    pthread_kill(thread_.native_handle(), SIGHUP);
  }

 private:
  std::jthread thread_;
};

// Returns false if `stop_signal` arrives first.
Result<bool> WaitForGroupSettings(const std::string& data_directory,
                                  const std::future<int>& stop_signal) {
  ASSIGN_OR_RETURN(const bool is_pending, GetPosixFileSystem().HasPath(
                                              JoinPath(data_directory, kPendingSettingsFileName)));
  if (!is_pending) return true;
  ASSIGN_OR_RETURN(const PidFile pid_file, PidFile::Acquire(data_directory));
  RETURN_IF_ERROR(pid_file.WriteProcessId());
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  std::unique_ptr<HttpServer> http_server;
  if (!config.http_address.empty()) {
    ASSIGN_OR_RETURN(http_server, HttpServer::Start(config.http_address, HandleRequestBeforeStart));
  }
  ASSIGN_OR_RETURN(const auto transport, StartWaitingNodeService(data_directory, config));
  for (int attempt = 0;; ++attempt) {
    const Status status = InheritGroupSettings(data_directory);
    if (status.IsOk()) return true;
    if (status.GetCode() != StatusCode::kConnectionFailure) return status;
    if (attempt % kSettingsAttemptsPerWarning == 0)
      spdlog::warn("{}; retrying", status.GetMessage());
    if (stop_signal.wait_for(kSettingsRetryDelay) == std::future_status::ready) return false;
  }
}

Status RunNode(const std::string& data_directory, std::future<int> stop_signal) {
  ASSIGN_OR_RETURN(const bool has_settings, WaitForGroupSettings(data_directory, stop_signal));
  if (!has_settings) return MakeOkStatus();
  ASSIGN_OR_RETURN(std::unique_ptr<Node> node, Node::Start(data_directory));
  std::optional<ReloadSignalWatcher> reload_watcher(std::in_place, *node);
  const int signal_number = stop_signal.get();
  spdlog::info("shutting down after {}", signal_number == SIGTERM ? "SIGTERM" : "SIGINT");
  if (signal_number == SIGTERM) node->SwitchOver();
  reload_watcher.reset();
  RETURN_IF_ERROR(node->Shutdown());
  node.reset();
  spdlog::info("shutdown is complete");
  return MakeOkStatus();
}

// The constructors of the node's permanent threads, also those of libraries, throw at a task limit.
// A node cannot serve without them, and a half-constructed one cannot be shut down.
void ExitOnThreadRefusal() {
  static const std::terminate_handler previous_handler = std::set_terminate([] {
    try {
      if (const std::exception_ptr exception = std::current_exception())
        std::rethrow_exception(exception);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::resource_unavailable_try_again) previous_handler();
      fmt::print(stderr, "cannot start a thread: {}; raise the task limit of the server process\n",
                 error.what());
      std::_Exit(EXIT_FAILURE);
    } catch (...) {
      previous_handler();
    }
    previous_handler();
  });
}

Status RunServer(const ServerOptions& options) {
  ExitOnThreadRefusal();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // Every thread inherits this mask, so only sigwait receives these signals.
  const sigset_t blocked_signals = MakeSignalSet({SIGTERM, SIGINT, SIGHUP});
  pthread_sigmask(SIG_BLOCK, &blocked_signals, nullptr);
  ReserveDescriptorTable();
  StartServerLog();

  ASSIGN_OR_RETURN(std::future<int> stop_signal, WatchForStopSignal());
  Status status = RunNode(options.data_directory, std::move(stop_signal));
  // A normal exit would wait for the log's thread.
  if (!FlushServerLog()) std::_Exit(status.IsOk() ? EXIT_SUCCESS : EXIT_FAILURE);
  return status;
}

}  // namespace

void RegisterServerCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("server", "Run one node in the foreground");
  command.footer(
      "SIGTERM hands over the primary role and stops the node; SIGINT only stops it. SIGHUP "
      "reloads.");
  ServerOptions& options = BindCommand(command, RunServer);
  AddPathOption(command, "--data-dir", options.data_directory, "The node's directory")->required();
}

}  // namespace tallydb::cli
