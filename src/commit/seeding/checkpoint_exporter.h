#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "commit/commit_node.h"
#include "commit/node_context.h"
#include "commit/pipeline/applier.h"
#include "commit/stoppable_executor.h"
#include "commit/storage/maintenance.h"
#include "replication/file_transfer/file_transfer.h"

namespace tallydb {

enum class CheckpointPurpose : uint8_t { kBackup, kSeed };

// The source side of seeds and backups. Thread-safe.
class CheckpointExporter {
 public:
  CheckpointExporter(NodeContext& context, Storage& storage, Applier& applier,
                     Maintenance& maintenance);

  // As CommitNode::ExportCheckpoint.
  // `receiver_damage` is the message of the error for which the receiver needs a seed.
  void ExportCheckpoint(CheckpointPurpose purpose, std::string receiver_damage,
                        ResultCallback<CommitNode::ExportedCheckpoint> callback);
  // Blocks.
  void Stop();

 private:
  Result<CommitNode::ExportedCheckpoint> CreateExport(CheckpointPurpose purpose,
                                                      const std::string& receiver_damage);
  Status VerifyFilesNamedIn(const std::string& message);
  Result<CommitNode::ExportedCheckpoint> ExportToDirectory(CheckpointPurpose purpose,
                                                           const std::string& directory);
  std::function<Status()> MakeSpaceCheck() const;
  void RemoveCheckpoint(const std::string& directory);

  NodeContext& context_;
  Storage& storage_;
  Applier& applier_;
  Maintenance& maintenance_;
  uint64_t checkpoint_count_ = 0;
  std::atomic<int> open_backup_count_ = 0;
  std::optional<FileServer> file_server_;
  StoppableExecutor executor_;
};

}  // namespace tallydb
