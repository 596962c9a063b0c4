#include "cli/systemd_units.h"

#include <unistd.h>

#include <cerrno>
#include <cstdio>

namespace tallydb::cli {
namespace {

// The topology's parser has restricted the name to characters that need no quoting.
Result<std::string> RunSystemctl(std::string_view arguments, const NodeSpec& node) {
  const std::string command = fmt::format("systemctl {} tallydb@{}.service", arguments, node.name);
  FILE* const pipe = popen((command + " 2>&1").c_str(), "re");
  if (pipe == nullptr) return MakeSystemError(errno, "run", command);
  std::string output;
  for (int byte = 0; (byte = std::fgetc(pipe)) != EOF;) output.push_back(static_cast<char>(byte));
  if (pclose(pipe) == 0) return output;
  return MakeError(StatusCode::kObjectNotInPrerequisiteState, "`{}` has failed: {}", command,
                   output);
}

}  // namespace

bool HasSystemdUnit(const NodeSpec& node) {
  if (geteuid() != 0) return false;
  const Result<std::string> command = RunSystemctl("show --property=ExecStart", node);
  return command.IsOk() &&
         command->find(fmt::format(" --data-dir {} ", node.data_directory)) != std::string::npos;
}

Status StartSystemdUnit(const NodeSpec& node) {
  return RunSystemctl("enable --now", node).GetStatus();
}

Status StopSystemdUnit(const NodeSpec& node) {
  return RunSystemctl("stop --no-block", node).GetStatus();
}

}  // namespace tallydb::cli
