#include "commit/storage/scrubber.h"

#include <spdlog/spdlog.h>

#include "base/coding.h"
#include "commit/storage/damage_recheck.h"
#include "commit/storage/recovery.h"
#include "engine/checkpoint.h"

namespace tallydb {
namespace {

// A node that has just started needs its disk to catch up and to fill its caches.
constexpr Duration kScrubStartDelay = std::chrono::minutes(1);
constexpr Duration kProgressStoreInterval = std::chrono::minutes(1);
constexpr Duration kMaximumRecheckDelay = std::chrono::minutes(1);

// The names of table files are ascending numbers.
bool IsNewerTableFile(const std::string& name, const std::string& other_name) {
  return std::pair(name.size(), name) > std::pair(other_name.size(), other_name);
}

}  // namespace

Scrubber::Scrubber(NodeContext& context, Storage& storage, LargeWriteStager& stager,
                   LogWriter& log_writer, Maintenance& maintenance, FailureHandler handle_failure)
    : context_(context),
      storage_(storage),
      log_(*storage.log),
      engine_(*storage.engine),
      stager_(stager),
      log_writer_(log_writer),
      maintenance_(maintenance),
      handle_failure_(std::move(handle_failure)),
      executor_(context.environment.executor_factory, "scrub") {
  executor_.MarkBackground();
}

void Scrubber::Start() {
  executor_.Post([this] {
    LoadProgress();
    RunStep();
  });
}

void Scrubber::VerifyStagedFiles(StatusCallback callback) {
  executor_.Post([this, callback = GuaranteedCallback(std::move(callback))]() mutable {
    const CommitEnvironment& environment = context_.environment;
    Status result;
    for (const StagingId id : stager_.GetStagedIds()) {
      Status status = VerifyStagedSet(environment.file_system, environment.engine_factory, engine_,
                                      context_.directory.GetEnginePath(), id);
      if (status.IsOk() || !stager_.GetStagedIds().contains(id)) continue;
      stager_.RebuildDamagedFiles(id, status);
      result = std::move(status);
    }
    callback(std::move(result));
  });
}

void Scrubber::LoadProgress() {
  const MonotonicTime now = context_.GetTime();
  const WallTime wall_time = context_.environment.clock.GetWallTime();
  const std::optional<std::string> state =
      context_.directory.ReadAdvisoryFile(AdvisoryFile::kScrubState);
  pass_end_time_ = wall_time;
  if (state) {
    ByteReader reader(*state);
    pass_end_time_ = WallTime(WallTime::duration(reader.ReadBigEndian<int64_t>()));
    last_table_name_ = reader.GetRemaining();
  }
  const Duration age = std::max<Duration>(wall_time - pass_end_time_, {});
  context_.damage.SetScrubEndTime(now - age);
  const Duration interval = context_.options.scrub_interval;
  const bool is_due = age == Duration() || !last_table_name_.empty();
  pass_start_time_ =
      now + std::max(std::min(interval, kScrubStartDelay), is_due ? Duration() : interval - age);
  progress_store_time_ = now;
  // An operator can have replaced the damaged file.
  if (context_.damage.HasEngineDamage()) {
    pass_start_time_ = now;
    last_table_name_.clear();
  }
}

Status Scrubber::StoreProgress() {
  progress_store_time_ = context_.GetTime();
  std::string state;
  AppendBigEndian<int64_t>(state, pass_end_time_.time_since_epoch().count());
  return context_.directory.WriteAdvisoryFile(AdvisoryFile::kScrubState, state + last_table_name_);
}

void Scrubber::RunStep() {
  const Result<Duration> delay = SelectAndRunStep();
  if (!delay.IsOk()) return handle_failure_(delay.GetStatus());
  executor_.PostAfter(*delay, [this] { RunStep(); });
}

Status Scrubber::RecheckDamageIfDue() {
  if (!context_.damage.HasEngineDamage()) {
    recheck_delay_ = {};
    return MakeOkStatus();
  }
  if (context_.GetTime() < recheck_time_) return MakeOkStatus();
  ASSIGN_OR_RETURN(const bool is_intact, RecheckEngineDamage(context_, storage_));
  recheck_delay_ =
      std::min(std::max(2 * recheck_delay_, context_.options.reopen_delay), kMaximumRecheckDelay);
  recheck_time_ = context_.GetTime() + recheck_delay_;
  if (!is_intact || storage_.has_engine) return MakeOkStatus();
  return MakeError(StatusCode::kCannotConnectNow, "the closed engine is readable again");
}

Result<Duration> Scrubber::SelectAndRunStep() {
  RETURN_IF_ERROR(RecheckDamageIfDue());
  if (!storage_.has_engine && !context_.options.is_log_only)
    return context_.options.maintenance_interval;
  if (pending_files_.empty() || !pending_files_.front().is_suspect) EnqueueSuspectFiles();
  if (!pending_files_.empty()) return VerifyFileBlock();
  if (is_in_pass_) return next_log_index_ <= last_log_index_ ? VerifyLogEntries() : FinishPass();
  if (context_.GetTime() >= pass_start_time_) return StartPass();
  return context_.options.maintenance_interval;
}

void Scrubber::EnqueueSuspectFiles() {
  std::set<std::string> names = context_.damage.GetSuspectFiles();
  if (names.empty() || context_.damage.HasEngineDamage()) return;
  for (FileSetMember& file : engine_.ListTableFiles()) {
    if (names.erase(file.name) == 0) continue;
    pending_files_.push_front({.member = std::move(file), .is_suspect = true});
    verifier_.reset();
  }
  for (const std::string& deleted_name : names) context_.damage.RemoveSuspectFile(deleted_name);
}

Result<Duration> Scrubber::StartPass() {
  RETURN_IF_ERROR(RepairStateFiles(context_));
  if (const Status status = log_.VerifyManifest(); !status.IsOk()) {
    context_.damage.ReportDamagedFile(status, "the manifest of the log is written again");
    log_writer_.EnqueueOperation([this] { return log_.RewriteManifest(); });
  }
  log_writer_.EnqueueOperation([&context = context_, &log = log_] {
    const Status status =
        Log::VerifyEndMarker(context.environment.file_system, context.directory.GetLogPath());
    if (status.IsOk()) return MakeOkStatus();
    context.damage.ReportDamagedFile(status, "the end marker of the log is written again");
    return log.RewriteManifest();
  });
  can_clear_damage_ = last_table_name_.empty() && context_.damage.HasEngineDamage();
  if (can_clear_damage_) engine_.ClearReadDamage();  // FinishPass considers only later reads.
  if (const Status status = engine_.VerifyMetadataFiles(); !status.IsOk()) {
    ASSIGN_OR_RETURN(const bool is_damaged, ConfirmDamage(status));
    if (!is_damaged) return context_.options.reopen_delay;
    context_.damage.ReportEngineDamage(status.GetMessage());
    can_clear_damage_ = false;
  }
  EnqueueEngineFiles();
  next_log_index_ = log_.GetStartPosition().index + 1;
  last_log_index_ = log_.GetLastPosition().index;
  is_in_pass_ = true;
  previous_error_.clear();
  return Duration();
}

void Scrubber::EnqueueEngineFiles() {
  for (const StagingId id : stager_.GetStagedIds()) {
    Result<std::vector<FileSetMember>> files = engine_.ListStagedFiles(id);
    if (!files.IsOk()) {
      stager_.RebuildDamagedFiles(id, files.GetStatus());
      continue;
    }
    for (FileSetMember& file : *files) pending_files_.push_back({std::move(file), id});
  }
  for (FileSetMember& file : engine_.ListTableFiles()) {
    if (IsNewerTableFile(file.name, last_table_name_)) pending_files_.push_back({std::move(file)});
  }
}

Result<Duration> Scrubber::VerifyFileBlock() {
  const PendingFile file = pending_files_.front();
  const CommitEnvironment& environment = context_.environment;
  const std::string directory = context_.directory.GetEnginePath();
  if (!verifier_) verifier_.emplace(environment.file_system, directory, file.member);
  const Result<bool> is_complete = verifier_->VerifyNextBlock();
  Status status = is_complete.GetStatus();
  uint64_t size_bytes = std::min<uint64_t>(FileVerifier::kBlockSizeBytes, file.member.size_bytes);
  if (status.IsOk() && !file.member.checksum) {
    status =
        environment.engine_factory.VerifyInternalChecksums(JoinPath(directory, file.member.name));
    size_bytes = file.member.size_bytes;
  }
  if (!status.IsOk() || *is_complete) verifier_.reset();

  if (!status.IsOk()) {
    if (!RemoveDeletedFiles()) return Duration();
    ASSIGN_OR_RETURN(const bool is_damaged, ConfirmDamage(status));
    if (!is_damaged) return context_.options.reopen_delay;
    if (file.staging_id) {
      stager_.RebuildDamagedFiles(*file.staging_id, status);
    } else {
      context_.damage.ReportEngineDamage(status.GetMessage());
      can_clear_damage_ = false;
    }
  }
  if (!verifier_) {
    previous_error_.clear();
    pending_files_.pop_front();
    if (file.is_suspect) context_.damage.RemoveSuspectFile(file.member.name);
    if (!file.staging_id && !file.is_suspect) last_table_name_ = file.member.name;
    if (is_in_pass_ && context_.GetTime() - progress_store_time_ >= kProgressStoreInterval) {
      RETURN_IF_ERROR(StoreProgress());
    }
  }
  const Duration delay = ChargeBytes(size_bytes);
  return file.is_suspect ? Duration() : delay;
}

bool Scrubber::RemoveDeletedFiles() {
  const PendingFile first_file = pending_files_.front();
  if (first_file.staging_id) {
    const auto files = engine_.ListStagedFiles(*first_file.staging_id);
    if (files.IsOk() && std::ranges::count(*files, first_file.member) > 0) return true;
    pending_files_.pop_front();
    return false;
  }
  std::set<std::string> live_names;
  for (FileSetMember& file : engine_.ListTableFiles()) live_names.insert(std::move(file.name));
  std::erase_if(pending_files_, [&](const PendingFile& file) {
    return !file.staging_id && !live_names.contains(file.member.name);
  });
  return live_names.contains(first_file.member.name);
}

Result<Duration> Scrubber::VerifyLogEntries() {
  next_log_index_ = std::max(next_log_index_, log_.GetStartPosition().index + 1);
  last_log_index_ = std::min(last_log_index_, log_.GetLastPosition().index);
  if (next_log_index_ > last_log_index_) return Duration();
  const Result<std::vector<LogEntry>> entries =
      log_.ReadEntries(next_log_index_, last_log_index_, FileVerifier::kBlockSizeBytes);
  if (entries.IsOk()) {
    uint64_t size_bytes = 0;
    for (const LogEntry& entry : *entries) size_bytes += entry.GetEncoded().size();
    next_log_index_ = next_log_index_ + entries->size();
    previous_error_.clear();
    return ChargeBytes(size_bytes);
  }
  // The entry was purged or truncated.
  if (entries.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState) return Duration();
  ASSIGN_OR_RETURN(const bool is_damaged, ConfirmDamage(entries.GetStatus()));
  if (!is_damaged) return context_.options.reopen_delay;
  if (!maintenance_.DiscardDamagedEntry(next_log_index_)) {
    RETURN_IF_ERROR(engine_.Sync());  // Then recovery no longer needs the entry.
    return context_.options.reopen_delay;
  }
  context_.damage.ReportDamagedFile(entries.GetStatus(), "a damaged log segment will be purged");
  const std::vector<SegmentSummary> segments = log_.ListSegments();
  const auto segment =
      std::ranges::lower_bound(segments, next_log_index_, {}, &SegmentSummary::last_index);
  next_log_index_ = (segment == segments.end() ? last_log_index_ : segment->last_index) + 1;
  return Duration();
}

Result<Duration> Scrubber::FinishPass() {
  is_in_pass_ = false;
  last_table_name_.clear();
  pass_end_time_ = context_.environment.clock.GetWallTime();
  pass_start_time_ = context_.GetTime() + context_.options.scrub_interval;
  context_.damage.SetScrubEndTime(context_.GetTime());
  if (can_clear_damage_ && engine_.GetDamage().IsOk()) {
    spdlog::info("the scrub has found every file of the storage engine intact");
    context_.damage.ClearEngineDamage();
    RETURN_IF_ERROR(context_.directory.RemoveAdvisoryFile(AdvisoryFile::kEngineDamage));
  }
  RETURN_IF_ERROR(StoreProgress());
  return Duration();
}

// A rebuild takes hours, so a disk that fails as a whole for a moment must not cause one. Damage is
// the same error twice, with a successful write after each.
Result<bool> Scrubber::ConfirmDamage(const Status& error) {
  RETURN_IF_ERROR(StoreProgress());
  const bool is_repeated = std::exchange(previous_error_, error.ToString()) == previous_error_;
  if (!is_repeated) spdlog::warn("the scrub will read a file again: {}", error.GetMessage());
  return is_repeated && (IsDamage(error) || IsReadError(error));
}

Duration Scrubber::ChargeBytes(uint64_t size_bytes) {
  context_.damage.CountScrubbedBytes(size_bytes);
  return Duration(std::chrono::seconds(1)) * size_bytes / context_.options.scrub_bytes_per_second;
}

}  // namespace tallydb
