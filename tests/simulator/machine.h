#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/testing/simulated_file_system.h"
#include "client.h"
#include "commit/commit_node.h"
#include "simulation_context.h"

namespace tallydb {

enum class CrashKind : uint8_t { kKill, kPowerLoss, kPowerLossDroppingUnsynced };

// One disk and the process that runs on it. A supervisor restarts the process after a crash.
class Machine {
 public:
  Machine(SimulationContext& context, CommitOptions options);
  ~Machine();

  const std::string& GetName() const { return options_.peer_address; }
  const std::string& GetDataDirectory() const { return options_.data_directory; }
  Member GetMember() const;
  // Precedes RestoreOldDisk with a copy from before an erasure.
  void SetNodeId(NodeId node_id) { node_id_ = node_id; }
  // False after its disk was erased; it must then join by itself.
  bool IsInitialMember() const { return erasure_count_ == 1; }
  SimulatedFileSystem& GetDisk() { return *disk_; }
  // These three return nullptr while the process is down.
  CommitNode* GetNode() { return IsRunning() ? process_->node.get() : nullptr; }
  const Client* GetClient() const { return IsRunning() ? process_->client.get() : nullptr; }
  SimulatedProcess* GetProcess() { return IsRunning() ? &process_->threads : nullptr; }
  NodeRole GetRole() const { return IsRunning() ? GetClient()->GetRole() : NodeRole::kUnavailable; }
  bool HasCaughtUp();

  // These four require that the process is down.
  // Installs an empty disk and draws a new identity.
  void EraseDisk();
  void InitializeDirectory(const Membership& initial_membership);
  // The node starts empty, and the first machine founds the group by a handshake.
  void InitializeForHandshake();
  void ReplaceDisk(std::unique_ptr<SimulatedFileSystem> disk);

  void StartAfter(Duration delay);
  void Crash(CrashKind kind, Duration downtime);
  std::unique_ptr<SimulatedFileSystem> CopyDisk();
  // Kills the process, and restarts it on `copy`.
  void RestoreOldDisk(std::unique_ptr<SimulatedFileSystem> copy, Duration downtime);
  // Gives every file a new identity, as a restore by a file copy does. Requires a stopped process.
  void RenewFileIdentities() { ++file_generation_; }
  // As `tallydb member confirm`.
  void ConfirmDisk();
  void RestartWithEmptyDisk(Duration downtime);
  // Stops the node cleanly, if the disk permits.
  void ShutDown(Duration downtime);
  // Crashes at the disk operation after `operation_count` more, which can be one of a recovery.
  // The count starts at the first operation on a path that ends with `first_path_suffix`.
  void CrashAtOperation(uint64_t operation_count, CrashKind kind, Duration downtime,
                        std::string first_path_suffix = "");
  // After `operation_count` more disk operations, fails `failure_count` with `error_number`.
  void FailOperations(uint64_t operation_count, uint64_t failure_count, int error_number);
  void ClearDiskFaults();

  // Inverts a bit in a log segment. Returns false if there is none.
  bool CorruptLog();
  // Damages all copies of the end marker.
  void DestroyEndMarker();
  // True once a fault has damaged all copies of the end marker or of the Raft state.
  bool HasLostPositionBound() const { return has_lost_position_bound_; }
  // Inverts a random bit of the file at `name` in the data directory, if it has any.
  bool CorruptFile(const std::string& name);
  // Returns the names, as for CorruptFile, of the files in `directory_name`.
  std::vector<std::string> ListFiles(const std::string& directory_name);
  // Checks the files of the stopped node against each other and against the history.
  void VerifyDirectory();

 private:
  struct Process {
    SimulatedProcess threads;
    std::unique_ptr<EngineFactory> engine_factory;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<CommitNode> node;
    std::unique_ptr<Client> client;
    bool is_dead = false;  // It has crashed within a task that has yet to return.
  };
  struct DiskFault {
    uint64_t remaining_operation_count = 0;
    uint64_t failure_count = 0;
    int error_number = 0;
    std::optional<CrashKind> crash_kind;
    Duration downtime{};
    std::string first_path_suffix;
  };

  bool IsRunning() const { return process_ != nullptr && !process_->is_dead; }
  FileIdentityGetter MakeFileIdentityGetter() const;
  void StartProcess();
  void MarkProcessDead();
  void DestroyProcess();
  void ScheduleUnlessRestarted(Duration delay, Task task);
  int InjectDiskFault(const std::string& path);
  void CheckAcknowledgedEntries();
  void CheckEndMarker();
  void CheckEngineHoldsDurablePoint(const Engine& engine);
  void CheckCatchUpBeforeVote(bool is_vote);

  SimulationContext& context_;
  CommitOptions options_;
  NodeId node_id_{};
  uint64_t boot_nonce_ = 0;  // Of the last message that the node has sent.
  std::unique_ptr<SimulatedFileSystem> disk_;
  std::optional<DiskFault> disk_fault_;
  int erasure_count_ = 0;  // Includes the first, empty disk.
  int file_generation_ = 0;
  bool had_engine_damage_ = false;
  bool has_lost_position_bound_ = false;
  bool has_latent_damage_ = false;
  bool is_inspecting_disk_ = false;       // Such reads are not subject to disk faults.
  bool has_accessed_raft_state_ = false;  // Since the last inspection.
  LogPosition committed_position_at_start_;
  // Set from the time that the node records lost entries until its next vote.
  std::optional<LogPosition> position_required_for_vote_;
  uint64_t schedule_generation_ = 0;
  std::unique_ptr<Process> process_;
};

}  // namespace tallydb
