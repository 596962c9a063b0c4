#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <initializer_list>
#include <memory>
#include <string>

#include "replication/testing/raft_test_node.h"

namespace tallydb {

// A fixture with a replica group of RaftTestNode objects. Node `i` has the address "node<i>".
class RaftTestGroup : public testing::Test {
 protected:
  static constexpr Duration kTimeout = std::chrono::seconds(10);

  struct Machine {
    RaftOptions options;
    RaftTestDisk disk;
    std::unique_ptr<RaftTestNode> node;  // Null while it is down.
  };

  explicit RaftTestGroup(uint64_t seed = 1) : scheduler_(seed) {}

  // Founds a group and waits until every node has caught up and is confirmed.
  void StartGroup(size_t voter_count, GroupFormat group_format = kLatestGroupFormat);
  // Starts a machine with an empty disk and a new identity, replacing machine `index` if it exists.
  void StartEmptyNode(size_t index, MemberRole role = MemberRole::kVoter);
  // As StartEmptyNode, but leaves the machine stopped and without join addresses.
  void ResetMachine(size_t index, MemberRole role);
  void RestartNode(size_t index);
  void StopNodes(std::initializer_list<size_t> indexes);

  static std::string GetAddress(size_t index) { return "node" + std::to_string(index); }
  NodeId GetId(size_t index) const { return machines_[index].options.self.id; }
  RaftTestNode& GetNode(size_t index) { return *machines_[index].node; }
  Raft& GetRaft(size_t index) { return GetNode(index).GetRaft(); }

  // The primary of the newest epoch, once it has committed its no-op entry.
  std::optional<size_t> FindPrimary();
  size_t WaitForPrimary();
  // Appends an entry and returns whether the same node commits it within one second.
  bool CommitEntry(size_t primary_index, std::string_view payload);
  // Returns whether every running node gets the primary's log and commit index.
  bool WaitUntilConverged();
  bool HasPayload(size_t index, std::string_view payload) const;

  SimulatedScheduler scheduler_;
  MemoryNetwork network_{scheduler_};
  RaftOptions base_options_;
  std::deque<Machine> machines_;

 private:
  uint64_t last_node_id_ = 0;
};

}  // namespace tallydb
