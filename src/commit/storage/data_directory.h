#pragma once

// The files of one node. README.md describes them.

#include <memory>
#include <string>

#include "base/file_system.h"
#include "base/ids.h"
#include "base/status.h"
#include "commit/storage/repairable_state_file.h"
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

// A state file that a node can lose without harm.
enum class AdvisoryFile : uint8_t { kEngineDamage, kCommittedPoint, kScrubState, kSeedDonor };

// Methods block on the disk, and their effects are durable on return.
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, std::string path);

  const std::string& GetPath() const { return path_; }
  std::string GetLogPath() const { return JoinPath(path_, "log"); }
  std::string GetEnginePath() const { return JoinPath(path_, "engine"); }
  std::string GetSeedPath() const { return JoinPath(path_, "seed"); }
  std::string GetCheckpointsPath() const { return JoinPath(path_, "checkpoints"); }
  std::string GetDiscardedEnginePath() const { return JoinPath(path_, "discarded"); }
  // Has the identity, engine, log and durable point from before a seed, as a data directory does.
  std::string GetRetainedCopyPath() const { return JoinPath(path_, "retained"); }

  // False for a new or erased directory, and after an interrupted Initialize.
  Result<bool> IsInitialized() const;

  // Makes the existing directory a node with the random, nonzero `node_id`.
  // - To found a group, pass the same `initial_membership` to each of its members.
  // - To join one, pass an empty membership and set CommitOptions::join_addresses.
  // - To restore, first put an engine that durably holds exactly the entries up to `base_position`
  //   at GetEnginePath, and pass a membership of this node alone.
  Status Initialize(EngineFactory& engine_factory, NodeId node_id,
                    const Membership& initial_membership, LogPosition base_position = {}) const;

  // As Initialize, for a node that never has an engine.
  Status InitializeLogOnly(NodeId node_id, const Membership& initial_membership) const;
  Result<bool> IsLogOnly() const;

  // Makes a node that was initialized to join found the group instead, if every node at its join
  // addresses is empty too.
  Status MarkBootstrapNode() const { return WriteRaftState({.is_bootstrap_node = true}); }

  Result<NodeId> ReadNodeId() const;
  Result<RaftPersistentState> ReadRaftState() const;
  Status WriteRaftState(const RaftPersistentState& state) const;
  // The position's index is engine_durable_index.
  Result<DurablePoint> ReadDurablePoint() const;
  Status WriteDurablePoint(const DurablePoint& point) const;

  // These two cover the identity, the Raft state and the durable point; see RepairableStateFile.
  Status VerifyStateFiles() const;
  Status RepairStateFiles(absl::FunctionRef<void(const Status&)> report_damage) const;

  // Returns nullopt unless the file exists and is intact.
  std::optional<std::string> ReadAdvisoryFile(AdvisoryFile file) const;
  Status WriteAdvisoryFile(AdvisoryFile file, std::string_view payload) const;
  Status RemoveAdvisoryFile(AdvisoryFile file) const;

  // Replaces the closed log by an empty one. Not atomic.
  Result<std::unique_ptr<Log>> ReplaceLog(LogPosition start) const;

  // The steps of a seed. They require a closed engine and, if they replace it, a closed log. After
  // a crash and FinishSeedInstallation, the node has its old engine, no engine or the new one.

  // Moves the engine, if there is one, to GetDiscardedEnginePath.
  Status DiscardEngine() const;
  // Moves the engine to GetRetainedCopyPath. The next RestartLogAt adds the log, and the
  // installation of the seed discards both.
  Status RetainEngine() const;
  Result<bool> HasRetainedCopy() const;
  Result<bool> HasAnyEngine() const;  // The node's own, or a retained one.
  Status DiscardRetainedCopy() const;
  // Replaces the log by that of the retained copy, which must hold all its entries, and puts the
  // retained engine back.
  Status RestoreRetainedCopy() const;
  // Discards the engine, and replaces the log by an empty one that starts at `point`.
  Status RestartLogAt(const DurablePoint& point) const;
  Status StartEmptyLogAt(const DurablePoint& point) const;  // The same for a log-only node.
  // Replaces the engine by the checkpoint of `point` at GetSeedPath and, unless `keeps_log`, the
  // log by an empty one that starts there.
  Status InstallSeed(const DurablePoint& point, bool keeps_log) const;
  // Completes an interrupted replacement of the log.
  Status FinishSeedInstallation() const;
  Result<bool> IsInstallingSeed() const;
  // True from DiscardEngine or RetainEngine until InstallSeed.
  Result<bool> IsWaitingForSeed() const;

 private:
  std::string GetAdvisoryPath(AdvisoryFile file) const;
  // `engine` is null for a log-only node.
  Status WriteInitialState(Engine* engine, NodeId node_id, const Membership& initial_membership,
                           LogPosition base_position) const;
  Status MoveSeedToEngine() const;
  // Removes `to` first. Does nothing if `from` does not exist.
  Status MovePath(const std::string& from, const std::string& to) const;
  Status FinishRestoration() const;
  Status FinishLogReplacement(std::string_view intent_name) const;

  FileSystem& file_system_;
  const std::string path_;
  mutable RepairableStateFile identity_file_;
  mutable RepairableStateFile raft_state_file_;
  mutable RepairableStateFile durable_point_file_;
};

}  // namespace tallydb
