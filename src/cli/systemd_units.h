#pragma once

// Runs the nodes of a fleet as instances of tallydb@.service, so that they restart after a crash
// and at boot.

#include "cli/group_spec.h"

namespace tallydb::cli {

// True if this process is root's, and systemd has a unit for the name and directory of `node`.
bool HasSystemdUnit(const NodeSpec& node);

// Enables and starts the unit.
Status StartSystemdUnit(const NodeSpec& node);
// Does not wait for the exit.
Status StopSystemdUnit(const NodeSpec& node);

}  // namespace tallydb::cli
