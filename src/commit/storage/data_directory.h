#pragma once

// The files of one node. README.md describes them.

#include <memory>
#include <string>

#include "base/file_system.h"
#include "base/ids.h"
#include "base/status.h"
#include "engine/engine.h"
#include "log/log.h"
#include "replication/membership/membership.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

// A position up to which the engine holds every entry durably, and the membership there.
struct DurablePoint {
  LogPosition position;
  MembershipRecord membership;  // Its index is zero before the first membership entry.
};

std::string EncodeDurablePoint(const DurablePoint& point);
Result<DurablePoint> DecodeDurablePoint(std::string_view bytes);

// Fails if `engine` has returned to an older state, which a replay from `point` would not repair.
Status CheckEngineHoldsPoint(const Engine& engine, const DurablePoint& point);

// Methods block on the disk, and their effects are durable on return.
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  const std::string& GetPath() const { return path_; }
  std::string GetLogPath() const { return JoinPath(path_, "log"); }
  std::string GetEnginePath() const { return JoinPath(path_, "engine"); }
  std::string GetSeedPath() const { return JoinPath(path_, "seed"); }
  std::string GetCheckpointsPath() const { return JoinPath(path_, "checkpoints"); }

  // False for a new or erased directory, and after an interrupted Initialize.
  Result<bool> IsInitialized() const;

  // Makes the existing directory a node with the random, nonzero `node_id`.
  // - To found a group, pass the same `initial_membership` to each of its members.
  // - To join one, pass an empty membership and set CommitOptions::join_addresses.
  // - To restore, first put an engine that durably holds exactly the entries up to `base_position`
  //   at GetEnginePath, and pass a membership of this node alone.
  Status Initialize(EngineFactory& engine_factory, NodeId node_id,
                    const Membership& initial_membership, LogPosition base_position = {}) const;

  // Makes a node that was initialized to join found the group instead, if every node at its join
  // addresses is empty too.
  Status MarkFounder() const { return WriteRaftState({.is_founder = true}); }

  Result<NodeId> ReadNodeId() const;
  Result<RaftPersistentState> ReadRaftState() const;
  Status WriteRaftState(const RaftPersistentState& state) const;
  // The position's index is engine_durable_index.
  Result<DurablePoint> ReadDurablePoint() const;
  Status WriteDurablePoint(const DurablePoint& point) const;

  // Commits to replacing the engine by the checkpoint at GetSeedPath, and the log by an empty one
  // that starts at `point`. FinishSeedInstallation does so, and does nothing without this call.
  Status BeginSeedInstallation(const DurablePoint& point) const;
  Status FinishSeedInstallation() const;
  Result<bool> IsInstallingSeed() const;

 private:
  Result<std::string> ReadRequiredFile(std::string_view name) const;
  Status WriteFile(std::string_view name, std::string_view payload) const;
  Result<std::unique_ptr<Log>> ReplaceLog(LogPosition start) const;

  FileSystem& file_system_;
  const std::string path_;
};

}  // namespace tallydb
