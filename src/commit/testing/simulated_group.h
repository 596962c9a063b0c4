#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/testing/simulated_file_system.h"
#include "base/testing/status_assertions.h"
#include "commit/commit_node.h"
#include "engine/testing/memory_engine.h"
#include "replication/testing/memory_network.h"

namespace tallydb {

// Returns a mutation list that puts `value` at the key `name` of kFirstUserKeyspace.
std::string MakePut(std::string_view name, std::string_view value);

// A fixture with a replica group of CommitNode objects on simulated time, disks and network.
class SimulatedGroupTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = std::chrono::seconds(30);
  static constexpr const char* kDirectory = "/data";

  struct Machine {
    std::unique_ptr<SimulatedFileSystem> file_system;
    bool is_engine_overloaded = false;
    std::unique_ptr<EngineFactory> engine_factory;
    std::unique_ptr<SimulatedProcess> process;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<CommitNode> node;  // Null while it is down.
  };

  SimulatedGroupTest();

  // Founds a group, waits until every node serves reads, and returns the primary.
  size_t StartGroup(size_t node_count);
  // Gives machine `index`, which can be a new one, an empty disk and a new identity.
  void InitializeMachine(size_t index, const Membership& membership = {});
  Status OpenNode(size_t index);
  void ConfirmNode(size_t index);  // As `tallydb member confirm`.
                                   // A process crash: unsynced writes survive.
  void KillNode(size_t index);
  void CutPower(size_t index, PowerLossMode mode = PowerLossMode::kKeepRandomSubset);

  static std::string GetAddress(size_t index) { return "node" + std::to_string(index); }
  CommitNode& GetNode(size_t index) { return *machines_[index].node; }
  CommitNodeStatus GetStatus(size_t index) { return GetNode(index).GetStatus(); }
  SimulatedFileSystem& GetFileSystem(size_t index) { return *machines_[index].file_system; }

  bool RunUntil(absl::FunctionRef<bool()> condition) {
    return scheduler_.RunUntil(condition, kTimeout);
  }
  // Passes a callback to `request`, and runs the group until it is called.
  Status RunRequest(absl::FunctionRef<void(StatusCallback)> request);
  // Returns the primary of the newest epoch of any running node.
  size_t WaitForPrimary();
  // Returns whether every running node publishes the primary's last entry.
  bool WaitUntilConverged();

  Result<LogIndex> Sequence(size_t index, const TransactionRecord& record);
  // Succeeds if the node publishes `record` while it is the primary.
  Status Commit(size_t index, const TransactionRecord& record);
  Status CommitPut(size_t index, std::string_view name, std::string_view value);
  // Stages one chunk for each of `mutation_lists`.
  Result<LargeWriteId> StageLargeWrite(size_t index,
                                       const std::vector<std::string>& mutation_lists);
  std::optional<std::string> ReadValue(size_t index, std::string_view name);
  // Commits enough to fill several segments, then waits until the log no longer holds `index`.
  void PurgeThrough(size_t primary_index, LogIndex index);

  CommitOptions options_;
  SimulatedScheduler scheduler_{/*seed=*/1};
  MemoryNetwork network_{scheduler_};
  std::deque<Machine> machines_;

 private:
  uint64_t last_node_id_ = 0;
};

}  // namespace tallydb
