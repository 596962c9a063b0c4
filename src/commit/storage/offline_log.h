#pragma once

// Reads and replays a log without a running node: for log dump, verify and restore.

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>

#include "base/file_system.h"
#include "base/status.h"
#include "engine/engine.h"
#include "log/log.h"

namespace tallydb {

// Changes no file, and can be used beside a running node. The tail can be uncommitted.
Result<std::unique_ptr<Log>> OpenLogReadOnly(FileSystem& file_system,
                                             const std::string& data_directory,
                                             bool keeps_segments_open = false);

// Calls `visitor` for each entry in [first_index, last_index], until it returns an error.
Status VisitEntries(const Log& log, LogIndex first_index, LogIndex last_index,
                    absl::FunctionRef<Status(const LogEntry&)> visitor);

// Writes the effects of the committed `entry`, as a replica does. Call it for consecutive entries,
// then Engine::Sync.
Status ReplayEntry(Engine& engine, const LogEntry& entry);

}  // namespace tallydb
