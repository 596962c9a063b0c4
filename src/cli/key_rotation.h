#pragma once

#include "cli/command.h"

namespace tallydb::cli {

void RegisterRotateKeyCommand(CLI::App& credentials);
void RegisterFleetRotateKeyCommand(CLI::App& fleet);

}  // namespace tallydb::cli
