#include "commit/seeding/seeder.h"

#include <spdlog/spdlog.h>

namespace tallydb {
namespace {

// Creating a checkpoint includes a memtable flush.
constexpr Duration kExportTimeout = std::chrono::seconds(20);
// A partial download is kept this long for a retry.
constexpr Duration kPartialSeedRetention = std::chrono::minutes(10);

}  // namespace

auto Seeder::BindToAttempt(uint64_t attempt, auto step) {
  // The transport can call back after this object is destroyed, when the executor has stopped.
  return [this, executor = executor_, attempt, step = std::move(step)](auto result) mutable {
    executor->Post([this, attempt, step = std::move(step), result = std::move(result)] {
      std::unique_lock lock(mutex_);
      const bool is_current = attempt == attempt_;
      lock.unlock();
      if (is_current) step(result);
    });
  };
}

void Seeder::RequestSeed(const std::string& peer_address) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_running_, true)) return;
  spdlog::info("the log is behind the purge point of {}; requesting a seed", peer_address);
  context_.environment.transport.Call(
      peer_address, kExportCheckpointMethod, std::string(kSeedRequest), kExportTimeout,
      BindToAttempt(attempt_,
                    [this, attempt = attempt_, peer_address](const Result<std::string>& response) {
                      StartDownload(attempt, peer_address, response);
                    }));
}

void Seeder::StartDownload(uint64_t attempt, const std::string& peer_address,
                           const Result<std::string>& response) {
  if (!response.IsOk()) return AbandonAttempt(response.GetStatus());
  const Result<CommitNode::ExportedCheckpoint> checkpoint = DecodeExportedCheckpoint(*response);
  if (!checkpoint.IsOk()) return AbandonAttempt(checkpoint.GetStatus());
  FileDownloadOptions options{
      .peer_address = peer_address,
      .manifest = checkpoint->manifest,
      .directory = context_.directory.GetSeedPath(),
      .verify_file =
          [this](std::string_view name, const std::string& path) {
            if (!name.ends_with(".sst")) return MakeOkStatus();
            return context_.environment.engine_factory.VerifyInternalChecksums(path);
          },
      .rate_limit_bytes_per_second = context_.options.seed_bytes_per_second};
  const CommitEnvironment& environment = context_.environment;
  auto download = std::make_unique<FileDownload>(
      std::move(options), environment.transport, environment.file_system, environment.clock,
      environment.executor_factory,
      BindToAttempt(attempt, [this, checkpoint = *checkpoint](const Status& status) {
        if (!status.IsOk()) return AbandonAttempt(status);
        install_(checkpoint);
      }));
  const std::lock_guard lock(mutex_);
  download_ = std::move(download);
}

void Seeder::AbandonAttempt(const Status& status) {
  spdlog::warn("seeding failed and will be retried: {}", status.GetMessage());
  Cancel();
  ScheduleRemoval();
}

void Seeder::ScheduleRemoval() {
  const std::lock_guard lock(mutex_);
  executor_->PostAfter(kPartialSeedRetention, [this, attempt = attempt_] {
    std::unique_lock task_lock(mutex_);
    if (attempt != attempt_ || is_running_) return;
    task_lock.unlock();
    // A download starts on this executor, so none can start meanwhile.
    const Status status = context_.environment.file_system.Remove(context_.directory.GetSeedPath());
    if (!status.IsOk()) spdlog::warn("cannot remove a partial seed: {}", status.GetMessage());
  });
}

void Seeder::Cancel() {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<FileDownload> download = std::move(download_);
  ++attempt_;
  is_running_ = false;
  lock.unlock();
}

std::optional<FileDownloadProgress> Seeder::GetProgress() const {
  const std::lock_guard lock(mutex_);
  if (!is_running_) return std::nullopt;
  return download_ ? download_->GetProgress() : FileDownloadProgress();
}

Status InstallSeed(const DataDirectory& directory,
                   const CommitNode::ExportedCheckpoint& checkpoint) {
  // Recovery takes the log as committed as far as the engine holds entries. So the node must never
  // again accept entries from a primary that is older than the checkpoint.
  ASSIGN_OR_RETURN(RaftPersistentState state, directory.ReadRaftState());
  if (state.epoch < checkpoint.epoch) {
    state.epoch = checkpoint.epoch;
    state.voted_for = NodeId{};
    state.voted_for_boot_nonce = 0;
    RETURN_IF_ERROR(directory.WriteRaftState(state));
  }
  RETURN_IF_ERROR(directory.BeginSeedInstallation(checkpoint.point));
  return directory.FinishSeedInstallation();
}

}  // namespace tallydb
