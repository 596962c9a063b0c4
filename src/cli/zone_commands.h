#pragma once

#include "cli/command.h"

namespace tallydb::cli {

void AddReducedToleranceFlag(CLI::App& command, bool& accepts_reduced_tolerance);
void RegisterMemberSetZonesCommand(CLI::App& member);
void RegisterFleetSetZonesCommand(CLI::App& fleet);

}  // namespace tallydb::cli
