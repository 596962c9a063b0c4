#pragma once

// A named restore point is one row of kGroupStateKeyspace, which is written twice: as the marker,
// and with the index before the marker's entry once the markers of all groups have committed.

#include <set>
#include <span>
#include <string>
#include <string_view>

#include "backup/repository.h"

namespace tallydb::backup {

// Fails unless `name` has 1 to 100 bytes.
Result<std::string> MakeRestorePointKey(std::string_view name);
// `point_index` is zero in the marker.
std::string EncodeRestorePoint(uint64_t attempt_id, LogIndex point_index);

// Adds a file to `archive` for each restore point that `entries` declare valid.
Status ArchiveRestorePoints(const Repository& archive, std::span<const LogEntry> entries,
                            NodeId writer_id);
Result<std::set<std::string>> ListRestorePointFiles(const Repository& archive);
// As ArchiveRestorePoints, but only for the points that have no intact file among `file_names`.
// Removes their damaged files.
Status RepairRestorePoints(const Repository& archive, const std::set<std::string>& file_names,
                           std::span<const LogEntry> entries, NodeId writer_id);
// Fails if `archives` lack the file of a point at or after `first_index` that `entries` declare
// valid. `known_points` is an earlier result of ListRestorePoints.
Status CheckRestorePointFiles(std::span<const Repository> archives,
                              const std::map<std::string, LogIndex>& known_points,
                              std::span<const LogEntry> entries, LogIndex first_index);
// Returns the last index of a valid, archived restore point.
Result<LogIndex> FindRestorePoint(std::span<const Repository> archives, std::string_view name);
// Returns the index of each valid point, by name.
Result<std::map<std::string, LogIndex>> ListRestorePoints(std::span<const Repository> archives);
Status RemoveRestorePointsBefore(const Repository& archive, LogIndex index);

}  // namespace tallydb::backup
