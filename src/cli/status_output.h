#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/status.h"
#include "server/node_report.h"

namespace tallydb::cli {

using TableRow = std::vector<std::string>;

// Prints left-aligned columns; the first row is the header.
void PrintTable(const std::vector<TableRow>& rows);

// `names` and `reports` are parallel. A node that does not answer has the role "down".
nlohmann::json MakeGroupStatusJson(const std::vector<std::string>& names,
                                   const std::vector<Result<NodeReport>>& reports);
void PrintGroupStatus(const std::vector<std::string>& names,
                      const std::vector<Result<NodeReport>>& reports, bool prints_json);

Status RequirePrimary(const std::vector<Result<NodeReport>>& reports);

// Returns the lag in seconds, or "unknown".
std::string FormatLag(double lag_seconds, bool is_known);
// Returns "-", or the quoted gid and the age of the oldest open prepare.
std::string FormatOldestPrepare(const NodeReport& report);

// Prints one line for each node whose archiving has stopped.
void PrintArchiveErrors(const std::vector<std::string>& names,
                        const std::vector<Result<NodeReport>>& reports);

size_t CountVoters(const NodeReport& report);

}  // namespace tallydb::cli
