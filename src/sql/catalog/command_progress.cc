#include "sql/catalog/command_progress.h"

#include <mutex>
#include <set>

#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

std::mutex running_commands_mutex;
std::set<const CommandProgress*> running_commands;

}  // namespace

CommandProgress::CommandProgress(SessionServices& session, State state) : state_(state) {
  state_.process_id = session.GetProcessId();
  state_.role_id = session.GetCurrentRoleId();
  const std::lock_guard lock(running_commands_mutex);
  running_commands.insert(this);
}

CommandProgress::~CommandProgress() {
  const std::lock_guard lock(running_commands_mutex);
  running_commands.erase(this);
}

void CommandProgress::BeginPhase(std::string_view phase, uint64_t estimated_row_count) {
  const std::lock_guard lock(running_commands_mutex);
  state_.phase = phase;
  state_.estimated_row_count = estimated_row_count;
  row_count_ = 0;
}

std::vector<CommandProgress::State> CommandProgress::ListCommands() {
  std::vector<State> states;
  const std::lock_guard lock(running_commands_mutex);
  for (const CommandProgress* command : running_commands) {
    State& state = states.emplace_back(command->state_);
    state.row_count = command->row_count_;
    state.byte_count = command->byte_count_;
  }
  return states;
}

}  // namespace tallydb::sql
