#pragma once

// Recovery from the permanent loss of a majority. These functions need a stopped node.

#include <absl/functional/function_ref.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "log/log_entry.h"
#include "server/node_directory.h"

namespace tallydb {

struct SurvivorLoss {
  // Set if the node has discarded a damaged part of its log, which reached this position.
  std::optional<LogPosition> lost_position;
  // The log can have lost entries, and their last position is unknown.
  bool has_unbounded_loss = false;
};

struct SurvivorState {
  NodeId node_id{};
  Membership membership;  // The newest in its log.
  std::optional<std::string> engine_damage;
  LogIndex applied_index{};  // The engine has no row of a later entry.
};

// Returns the last position of the log, even if an earlier part of it is damaged.
Result<LogPosition> ReadLastLogPosition(const std::string& data_directory);

// `last_position` is the result of ReadLastLogPosition. Does not open the engine.
Result<SurvivorLoss> ReadSurvivorLoss(const std::string& data_directory, LogPosition last_position);

// Fails if a replay of the log over the engine would not yield whole transactions.
Result<SurvivorState> ReadSurvivorState(const std::string& data_directory);

// Fails if the log can have lost a write after `last_position` that no end marker would reveal,
// unless `accepts_missing_end_marker` is true.
Status CheckLogHasEndMarker(const std::string& data_directory, LogPosition last_position,
                            bool accepts_missing_end_marker);

// Reads every table file of the engine, and fails if one is damaged.
Status VerifySurvivorEngine(const std::string& data_directory);

// Returns the paths of the archives and repositories that the node's engine and log record.
Result<std::set<std::string>> ReadSurvivorRepositoryPaths(const std::string& data_directory,
                                                          const std::string& group_id);

// Replaces the entries after `index` by the results of `read_next_entries`, up to the first empty
// one. They must be those of the group's log. The node can still rejoin its group afterwards.
Status ContinueSurvivorLog(const std::string& data_directory, LogIndex index,
                           absl::FunctionRef<Result<std::vector<LogEntry>>()> read_next_entries);

// Continues the log with the more recent one of another member, of whose `source_directory` only
// `identity`, `durable_point` and `log` are read. Requires a successful ReadSurvivorState, which
// returned `state`.
Status AppendSurvivorLog(const std::string& data_directory, const SurvivorState& state,
                         const std::string& source_directory, bool accepts_missing_end_marker);

// Ends the seed of a node that has a retained copy. The logs in `source_directories`, from the
// oldest to the newest, fill the gap between the retained log and the node's present one.
Status RestoreRetainedEngine(const std::string& data_directory,
                             const std::vector<std::string>& source_directories,
                             bool accepts_missing_end_marker);

// Makes the node the only member of a new group, which commits the node's whole log. New
// credentials keep the nodes of the old group out. After a crash, call it again.
Status ForceNewGroup(const std::string& data_directory, const GroupCredentials& credentials,
                     const SettingTexts& settings);

}  // namespace tallydb
