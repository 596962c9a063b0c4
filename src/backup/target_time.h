#pragma once

#include <string>

#include "backup/archive_set.h"

namespace tallydb::backup {

// Returns the last index of the state at `target_time`. Fails unless `archive` proves it: every
// entry up to that index has that time or an earlier one, and every other entry a later one.
Result<LogIndex> ResolveTargetTime(const Repository& repository, const ArchiveSet& archive,
                                   WallTime target_time);

std::string FormatUtcTime(WallTime time);
// Accepts "2027-01-06 09:30:00.25+01" and RFC 3339. A UTC offset or Z is required.
Result<WallTime> ParseTargetTime(const std::string& text);

}  // namespace tallydb::backup
