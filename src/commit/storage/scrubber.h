#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/file_set.h"
#include "commit/large_write/large_write_stager.h"
#include "commit/storage/maintenance.h"

namespace tallydb {

// Reads every file of a node at a limited rate, so that damage is found and repaired while the
// peers still have intact copies. A pass continues after a restart. A file in which another read
// has failed is verified at once, and one that was reported as damaged is verified repeatedly. A
// node without an engine does only the latter. Thread-safe.
class Scrubber {
 public:
  Scrubber(NodeContext& context, Storage& storage, LargeWriteStager& stager, LogWriter& log_writer,
           Maintenance& maintenance, FailureHandler handle_failure);

  void Start();
  void Stop() { executor_.Stop(); }

  // As CommitNode::VerifyStagedFiles.
  void VerifyStagedFiles(StatusCallback callback);

 private:
  struct PendingFile {
    FileSetMember member;
    std::optional<StagingId> staging_id;  // Unset for a table file.
    bool is_suspect = false;
  };

  void RunStep();
  // These return the delay before the next step.
  Result<Duration> SelectAndRunStep();
  Result<Duration> StartPass();
  Result<Duration> VerifyLogEntries();
  Result<Duration> VerifyFileBlock();
  Result<Duration> FinishPass();

  Status RecheckDamageIfDue();
  void LoadProgress();
  Status StoreProgress();
  void EnqueueSuspectFiles();
  void EnqueueEngineFiles();
  // Removes the files that the engine has deleted, and returns whether the first one remains.
  bool RemoveDeletedFiles();
  // Returns true if `error` proves damage. Otherwise the failed step must be repeated later.
  Result<bool> ConfirmDamage(const Status& error);
  Duration ChargeBytes(uint64_t size_bytes);

  NodeContext& context_;
  const Storage& storage_;
  Log& log_;
  Engine& engine_;
  LargeWriteStager& stager_;
  LogWriter& log_writer_;
  Maintenance& maintenance_;
  const FailureHandler handle_failure_;

  // Used only on the executor.
  MonotonicTime pass_start_time_;  // Of the next pass.
  bool is_in_pass_ = false;
  LogIndex next_log_index_{};
  LogIndex last_log_index_{};
  std::deque<PendingFile> pending_files_;
  std::optional<FileVerifier> verifier_;  // Of the first pending file.
  std::string previous_error_;            // Of the file or entry that is being read again.
  // This pass covers every file, began after a report of engine damage, and has not found any.
  bool can_clear_damage_ = false;
  MonotonicTime recheck_time_ = MonotonicTime::min();
  Duration recheck_delay_{};
  // The content of AdvisoryFile::kScrubState.
  WallTime pass_end_time_;
  std::string last_table_name_;
  MonotonicTime progress_store_time_;

  StoppableExecutor executor_;
};

}  // namespace tallydb
