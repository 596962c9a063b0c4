#pragma once

// Access to the rows of kGroupStateKeyspace without a transaction. The functions block.

#include <map>
#include <string>

#include "commit/commit_node.h"

namespace tallydb::backup {

// Returns the values of the rows that start with `prefix`, by the remainder of their keys.
Result<std::map<std::string, std::string>> ReadGroupStateRows(const CommitNode& node,
                                                              const std::string& prefix);
Result<std::map<std::string, std::string>> ReadGroupStateRows(const EngineSnapshot& snapshot,
                                                              const std::string& prefix);

// Returns once ReadGroupStateRows includes the row. Needs the primary of `epoch`.
Status CommitGroupStateRow(CommitNode& node, Epoch epoch, std::string_view key,
                           std::string_view value);

}  // namespace tallydb::backup
