#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "base/file_system.h"
#include "base/group_format.h"
#include "base/ids.h"
#include "base/status.h"
#include "engine/engine.h"

namespace tallydb {

struct KeyspaceChecksum {
  uint64_t row_count = 0;
  uint64_t checksum = 0;

  bool operator==(const KeyspaceChecksum&) const = default;
};

// Reads every row of the keyspaces that are equal on all nodes at one log index. Blocks.
// From GroupFormat::kVersion2 on, that includes the chunks of prepared large transactions.
Result<std::map<KeyspaceId, KeyspaceChecksum>> ComputeKeyspaceChecksums(
    const EngineSnapshot& snapshot, GroupFormat group_format = kLatestGroupFormat);

struct VerificationReport {
  LogIndex first_log_index{};
  LogIndex last_log_index{};
  LogIndex engine_durable_index{};
  // The log starts at entry 1, so the engine was also checked for keys that no entry wrote.
  bool is_log_complete = false;
  uint64_t record_count = 0;
  uint64_t compared_key_count = 0;
  uint64_t prepared_branch_count = 0;  // Engine transactions that the next recovery resolves.
};

// Checks every file of a stopped or crashed node and the chunks of its large writes, and compares
// its engine with a replay of the retained log. Changes no file. A difference is kDataCorrupted and
// names the key. `report_progress`, if set, receives the completed fraction.
// `verify_rows`, if set, is called unless a crash has left a part of an entry in the engine.
Result<VerificationReport> VerifyDataDirectory(
    FileSystem& file_system, EngineFactory& engine_factory, const std::string& data_directory,
    const std::function<void(double)>& report_progress = nullptr,
    const std::function<Status(const EngineSnapshot&, GroupFormat)>& verify_rows = nullptr);

}  // namespace tallydb
