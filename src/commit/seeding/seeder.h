#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "commit/commit_node.h"
#include "commit/node_context.h"
#include "commit/stoppable_executor.h"
#include "replication/file_transfer/file_transfer.h"

namespace tallydb {

// The receiving side of a seed: downloads a peer's checkpoint into the seed directory while the
// node keeps running. A failed download is resumed by the next request. Thread-safe.
class Seeder {
 public:
  // `install` runs on `executor` after a complete download.
  Seeder(NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
         std::function<void(const CommitNode::ExportedCheckpoint&)> install)
      : context_(context), executor_(std::move(executor)), install_(std::move(install)) {}

  // Does nothing while a download runs. Does not block.
  void RequestSeed(const std::string& peer_address);
  // Ignores the requests made so far. Call on the executor, or after it has stopped.
  void Cancel();
  // Removes the seed directory after a delay, unless another download starts before that.
  void ScheduleRemoval();
  std::optional<FileDownloadProgress> GetProgress() const;

 private:
  // Runs `step` on the executor, unless Cancel was called after `attempt` began.
  auto BindToAttempt(uint64_t attempt, auto step);
  void StartDownload(uint64_t attempt, const std::string& peer_address,
                     const Result<std::string>& response);
  void AbandonAttempt(const Status& status);

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  const std::function<void(const CommitNode::ExportedCheckpoint&)> install_;

  mutable std::mutex mutex_;
  uint64_t attempt_ = 0;
  bool is_running_ = false;
  std::unique_ptr<FileDownload> download_;
};

// Replaces the engine and the log of the closed node by the downloaded `checkpoint`.
Status InstallSeed(const DataDirectory& directory,
                   const CommitNode::ExportedCheckpoint& checkpoint);

}  // namespace tallydb
