#pragma once

// The topology file of a fleet; docs/fleet.md describes it.

#include <string>
#include <vector>

#include "base/status.h"
#include "cli/group_spec.h"

namespace tallydb::cli {

struct Topology {
  std::string secrets_directory;
  std::vector<GroupSpec> groups;
  bool has_zones = false;  // Then every node has a zone.
};

// The nodes of `machine_name` are local; if it is empty, none is. Relative paths in `text` start at
// the directory of `path`. An error names the line.
Result<Topology> ParseTopology(std::string_view text, const std::string& path,
                               const std::string& machine_name);

}  // namespace tallydb::cli
