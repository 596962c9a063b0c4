// Usage: power_loss_file_system MOUNT_POINT
// Serves an in-memory file system until stdin closes. Each line of stdin is a JSON command, which
// one JSON line on stdout answers. README.md lists the commands.

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "power_loss/fuse_operations.h"

namespace tallydb::power_loss {

NLOHMANN_JSON_SERIALIZE_ENUM(FaultAction, {{FaultAction::kFail, "fail"},
                                           {FaultAction::kIgnore, "ignore"},
                                           {FaultAction::kHang, "hang"},
                                           {FaultAction::kHangAfter, "hang_after"},
                                           {FaultAction::kDelay, "delay"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FaultRule, pattern, operations, action,
                                                error_number, delay_ms, skip_count, fault_count)

namespace {

nlohmann::json RunCommand(Disk& disk, const nlohmann::json& command) {
  const std::string name = command.at("command");
  if (name == "add_rule") {
    disk.faults.AddRule(command);
  } else if (name == "clear_rules") {
    disk.faults.ClearRules(command.at("fails_held_requests"));
  } else if (name == "disable_rules") {
    disk.faults.DisableRules();
  } else if (name == "make_unreadable") {
    auto& inode = *disk.references.at(command.at("inode_number").get<uint64_t>()).inode;
    inode.unreadable_begin = command.at("begin");
    inode.unreadable_end = command.at("end");
  } else if (name == "cut_power") {
    SurvivalPolicy policy(command.at("keeps_random_subset"), command.at("seed"));
    disk.tree.CutPower(policy);
  } else if (name == "set_free_size") {
    disk.free_size_bytes = command.at("size_bytes");
  } else {
    CHECK(name == "get_statistics", "unknown command: {}", name);
  }
  return {{"injected_fault_count", disk.faults.GetInjectedFaultCount()}};
}

int GetPollTimeoutMilliseconds(MonotonicTime deadline) {
  if (deadline == kNoDeadline) return -1;
  const Duration remaining = std::max(deadline - GetSystemMonotonicTime(), Duration(0));
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(remaining).count());
}

// The controller sends a command only after the previous answer, so std::cin buffers no command.
void ServeRequests(Disk& disk, fuse_session* session) {
  std::array<pollfd, 2> inputs = {{{STDIN_FILENO, POLLIN}, {fuse_session_fd(session), POLLIN}}};
  fuse_buf buffer{};
  while (!fuse_session_exited(session)) {
    const int timeout_ms = GetPollTimeoutMilliseconds(disk.faults.CompleteDueRequests());
    if (poll(inputs.data(), inputs.size(), timeout_ms) <= 0) continue;
    if (inputs[0].revents != 0) {
      std::string line;
      if (!std::getline(std::cin, line)) break;
      std::cout << RunCommand(disk, nlohmann::json::parse(line)) << std::endl;
    }
    if (inputs[1].revents != 0 && fuse_session_receive_buf(session, &buffer) > 0) {
      fuse_session_process_buf(session, &buffer);
    }
  }
  disk.faults.ClearRules(/*fails_held_requests=*/true);
  free(buffer.mem);
}

int RunFileSystem(char* program_name, const char* mount_point) {
  Disk disk;
  fuse_args arguments = FUSE_ARGS_INIT(1, &program_name);
  fuse_session* session =
      fuse_session_new(&arguments, &GetFuseOperations(), sizeof(fuse_lowlevel_ops), &disk);
  if (session == nullptr || fuse_set_signal_handlers(session) != 0 ||
      fuse_session_mount(session, mount_point) != 0) {
    return EXIT_FAILURE;
  }
  // The kernel withdraws the request of a killed process, possibly between poll and read.
  fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK);
  ServeRequests(disk, session);
  fuse_session_unmount(session);
  fuse_session_destroy(session);
  fuse_opt_free_args(&arguments);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace tallydb::power_loss

int main(int argument_count, char** arguments) {
  if (argument_count == 2) return tallydb::power_loss::RunFileSystem(arguments[0], arguments[1]);
  fmt::print(stderr, "usage: {} MOUNT_POINT\n", arguments[0]);
  return EXIT_FAILURE;
}
