#pragma once

#include <CLI/CLI.hpp>

namespace tallydb::cli {

void RegisterMemberConfirmCommand(CLI::App& member_command);

}  // namespace tallydb::cli
