#pragma once

// Recovery from the permanent loss of a majority. Both functions need a stopped node.

#include <optional>
#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "server/node_directory.h"

namespace tallydb {

struct SurvivorState {
  LogPosition last_position;
  // The node knows that its log lacks entries that it has acknowledged.
  bool has_lost_entries = false;
  NodeId node_id{};
  Membership membership;  // The newest in its log.
  std::optional<std::string> engine_damage;
};

// Fails if a replay of the log over the engine would not yield whole transactions.
Result<SurvivorState> ReadSurvivorState(const std::string& data_directory);

// Makes the node the only member of a new group, which commits the node's whole log. New
// credentials keep the nodes of the old group out. After a crash, call it again.
Status ForceNewGroup(const std::string& data_directory, const GroupCredentials& credentials,
                     const SettingTexts& settings);

}  // namespace tallydb
