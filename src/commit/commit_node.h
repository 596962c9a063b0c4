#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>
#include <vector>

#include "commit/commit_options.h"
#include "commit/commit_service.h"
#include "commit/node_status.h"
#include "commit/storage/data_directory.h"
#include "log/log_entry.h"
#include "replication/raft/node_load.h"

namespace tallydb {

// Runs exactly once, on any thread, possibly before the call that received it returns.
template <typename T>
using ResultCallback = absl::AnyInvocable<void(Result<T>)>;

// One node of a replica group: its log, engine, consensus state and commit pipeline. After a disk
// error it steps down and recovers from disk by itself. Thread-safe; a method blocks only if its
// comment says so. A method that needs the primary fails with kConnectionFailure elsewhere.
class CommitNode : public CommitService {
 public:
  // Runs the part of recovery that needs no peer, and returns in kUnavailable. Blocks. The
  // directory must be initialized (data_directory.h). Destroying the node without Shutdown has the
  // effect of a process crash.
  static Result<std::unique_ptr<CommitNode>> Open(CommitOptions options,
                                                  const CommitEnvironment& environment);

  // From now on the node does not campaign.
  virtual void BeginShutdown() = 0;
  // While the layers above cannot serve clients, a primary hands over to a replica that can.
  virtual void SetServiceBlocked(bool is_blocked) = 0;
  // Call a few times per second. A primary does not hand over for a delay that its load causes.
  virtual void SetLoad(const NodeLoad& load) = 0;
  // For `duration`, a primary has every member measure its commit delay. See ReplicaStatus.
  virtual void MeasureCommitDelays(Duration duration) = 0;
  // Stops the node and syncs the engine, so that the next start replays nothing. Blocks. On a
  // primary, call TransferPrimary first.
  virtual Status Shutdown() = 0;

  virtual CommitNodeStatus GetStatus() const = 0;

  // Switchover to the voter `successor_id`, or to the most advanced voter if it is zero. Succeeds
  // once the successor is the primary. If the successor does not hold the whole log within
  // `timeout`, this node stays the primary and the call fails.
  virtual void TransferPrimary(NodeId successor_id, Duration timeout, StatusCallback callback) = 0;
  // Each succeeds when the change is committed, and waits for other changes until `timeout`.
  virtual void SetMember(const Member& member, Duration timeout, StatusCallback callback,
                         ToleranceCheck check = ToleranceCheck::kRequired) = 0;
  virtual void RemoveMember(NodeId id, Duration timeout, StatusCallback callback,
                            ToleranceCheck check = ToleranceCheck::kRequired) = 0;
  virtual void SetZones(const ZoneAssignments& zones, Duration timeout, StatusCallback callback,
                        ToleranceCheck check) = 0;
  // As above: raises the group to at least `format`, after which older releases refuse its data.
  virtual void RaiseGroupFormat(GroupFormat format, Duration timeout, StatusCallback callback) = 0;
  void FinalizeUpgrade(Duration timeout, StatusCallback callback) {
    RaiseGroupFormat(kLatestGroupFormat, timeout, std::move(callback));
  }

  // Online comparison: log a point on the primary, then get each node's view at its index and pass
  // it to ComputeKeyspaceChecksums (verification.h). A node keeps only its latest point, for a
  // minute; GetComparisonView fails with kObjectNotInPrerequisiteState until it has applied it.
  virtual Result<LogIndex> LogComparisonPoint() = 0;
  virtual Result<std::shared_ptr<const ReadView>> GetComparisonView(LogIndex index) = 0;
  // Verifies the files that the commits of large writes will ingest. Damaged ones fail this call,
  // and are built again.
  virtual void VerifyStagedFiles(StatusCallback callback) = 0;

  // Creates an engine checkpoint (Engine::CreateCheckpoint) and exports it for FileDownload; it is
  // deleted after the download. It holds every entry up to the point, and parts of later ones.
  // Other nodes and tools reach this through the RPC method kExportCheckpointMethod.
  struct ExportedCheckpoint {
    DurablePoint point;
    Epoch epoch{};  // Every entry in the checkpoint was committed in or before this epoch.
    std::string manifest;
  };
  virtual void ExportCheckpoint(ResultCallback<ExportedCheckpoint> callback) = 0;

  // Returns committed entries from `first_index`, about `size_limit_bytes` at most, and none if
  // that entry is not committed yet. A purged index is kObjectNotInPrerequisiteState.
  virtual void ReadCommittedEntries(LogIndex first_index, size_t size_limit_bytes,
                                    ResultCallback<std::vector<LogEntry>> callback) = 0;
  // For log archiving: no entry after `index` is purged until the next call. Not persistent; see
  // CommitOptions::initial_purge_limit.
  virtual void SetPurgeLimit(LogIndex index) = 0;
  // For a change stream: keeps the entries from `first_index` on for log_retention from now, within
  // the size limit of the log. Not persistent.
  virtual void HoldEntries(LogIndex first_index) = 0;
  // Has a result only for the last entry that this process has purged.
  virtual std::optional<uint64_t> FindPurgedChecksum(LogIndex index) const = 0;
};

// The request is empty; DecodeExportedCheckpoint decodes the response.
inline constexpr std::string_view kExportCheckpointMethod = "export_checkpoint";
// Its request for a seed, which a node serves even before it has caught up. The message of the
// receiver's engine damage follows, if it has any.
inline constexpr std::string_view kSeedRequest = "seed";
std::string EncodeExportedCheckpoint(const CommitNode::ExportedCheckpoint& checkpoint);
Result<CommitNode::ExportedCheckpoint> DecodeExportedCheckpoint(std::string_view bytes);

}  // namespace tallydb
