#pragma once

// What shows that a group of a fleet has been founded, outside the directories of its nodes. A
// missing directory does not show the opposite: its volume can be erased or unmounted.

#include <string>
#include <vector>

#include "cli/group_spec.h"

namespace tallydb::cli {

// These functions require that the first node of `group` is local.

// Writes a file beside the group's secrets and one beside that node's directory. One suffices,
// because either location can be read-only.
Status RecordFounding(const GroupSpec& group);
// Returns the paths of those files and of the group's log archive, as far as they exist.
Result<std::vector<std::string>> ListFoundingRecords(const GroupSpec& group);
// Fails if the first start of `group` is indistinguishable from a start on a replaced machine: it
// has one node, and no archive on another volume.
Status CheckFoundingIsDetectable(const GroupSpec& group);

}  // namespace tallydb::cli
