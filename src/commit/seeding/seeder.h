#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "commit/commit_node.h"
#include "commit/node_context.h"
#include "commit/seeding/seed_donors.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

struct SeedRequest {
  std::string source_address;               // The node whose log this node follows, or empty.
  bool is_behind_purge_point = false;       // Of that node. Otherwise only the engine is needed.
  std::vector<std::string> peer_addresses;  // The donors, unless that node names others.
};

// The node that receives a seed. Calls arrive on the executor of the Seeder.
class SeedReceiver {
 public:
  virtual ~SeedReceiver() = default;

  // Precedes the download of `checkpoint`. The node stores the log meanwhile.
  virtual Status PrepareForSeed(const CommitNode::ExportedCheckpoint& checkpoint,
                                bool is_behind_purge_point) = 0;
  // True if the log has yet to receive the entries after `position`, up to `last_index`.
  virtual bool IsMissingEntries(LogPosition position, LogIndex last_index) const = 0;
  // The seed directory holds the verified `checkpoint`, with rows up to `highest_written_index`.
  virtual Status InstallSeed(const CommitNode::ExportedCheckpoint& checkpoint,
                             LogIndex highest_written_index) = 0;
};

// Finds a donor, and downloads its checkpoint into the seed directory while the node keeps running.
// Each attempt asks the donors in turn. The next one reuses the files if the donor is the same.
// Call every method except GetProgress on the executor, or after that has stopped.
class Seeder {
 public:
  Seeder(NodeContext& context, std::shared_ptr<StoppableExecutor> executor, SeedReceiver& receiver)
      : context_(context), executor_(std::move(executor)), receiver_(receiver) {}

  // Starts an attempt, unless one that satisfies `request` is running, or one has just failed.
  void RequestSeed(SeedRequest request);
  void CancelAttempt();

  // Removes the seed directory after a delay, unless an attempt starts before that.
  void ScheduleRemoval();
  // Deletes the files in the seed directory at once, unless a download runs.
  void DiscardPartialSeed();

  // Returns nullopt unless a download runs. Thread-safe.
  std::optional<SeedProgress> GetProgress() const;

  // The size of the seed that filled the volume beside the former engine, until the next attempt
  // ends or is canceled.
  std::optional<uint64_t> GetOversizedSeedBytes() const { return oversized_seed_bytes_; }

 private:
  using ExportedCheckpoint = CommitNode::ExportedCheckpoint;

  // Returns a callback that runs `step` on the executor, unless the attempt has ended by then.
  auto BindToAttempt(auto step);
  // Cancels the current attempt if the report of engine damage is refuted meanwhile.
  void CancelOnceIntact();
  void ChooseDonors(const Result<std::string>& response);
  void AskNextDonor(const Status& previous_error);
  Status StartDownload(const std::string& address, const Result<std::string>& response);
  void FinishDownload(const ExportedCheckpoint& checkpoint, const Status& status);
  Result<LogIndex> VerifySeed(const ExportedCheckpoint& checkpoint);
  void InstallAfterEntries(const ExportedCheckpoint& checkpoint, LogIndex highest_written_index);
  void FinishSeed(const Status& status);
  Status ClearSeedDirectory();
  void ForgetPreviousDonor();
  void StopDownload();
  void AbandonAttempt(const Status& error);

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  SeedReceiver& receiver_;

  uint64_t attempt_number_ = 0;
  std::optional<SeedRequest> request_;  // Of the running attempt.
  SeedDonors remaining_donors_;
  bool is_downloading_ = false;
  int export_timeout_count_ = 0;
  MonotonicTime next_attempt_time_ = MonotonicTime::min();
  std::string last_error_;
  std::optional<uint64_t> oversized_seed_bytes_;
  // The source of the files in the seed directory. Until the deadline, no other donor is asked.
  std::string previous_donor_address_;
  MonotonicTime previous_donor_deadline_ = MonotonicTime::min();

  mutable std::mutex mutex_;  // Guards the next two fields.
  std::string donor_address_;
  std::unique_ptr<FileDownload> download_;
};

}  // namespace tallydb
