#include "commit/seeding/seeder.h"

#include <spdlog/spdlog.h>

#include "engine/checkpoint.h"

namespace tallydb {
namespace {

// These count election timeouts.
// Creating a checkpoint takes a memtable flush and one read of each file, so this timeout doubles
// after each expiry.
constexpr int kExportTimeoutFactor = 20;
constexpr int kMaximumExportTimeoutDoublings = 4;
constexpr int kDonorOutageFactor = 10;

constexpr Duration kMaximumDonorWait = std::chrono::minutes(5);
// A partial download is kept this long for a retry.
constexpr Duration kPartialSeedRetention = std::chrono::minutes(10);

// Another donor has other files. Waiting for the previous one costs a fraction of a second copy.
Duration ComputeDonorWait(const CommitOptions& options, uint64_t copied_size_bytes) {
  const Duration copy_duration =
      std::chrono::seconds(copied_size_bytes / options.seed_bytes_per_second);
  return std::min(copy_duration / 2, kMaximumDonorWait);
}

// Omits the files that cannot be opened.
uint64_t MeasurePartialSeed(const NodeContext& context) {
  FileSystem& file_system = context.environment.file_system;
  const std::string directory = context.directory.GetSeedPath();
  const Result<std::vector<std::string>> names = file_system.ListDirectory(directory);
  if (!names.IsOk()) return 0;
  uint64_t total_size_bytes = 0;
  for (const std::string& name : *names) {
    const auto file = file_system.OpenFile(JoinPath(directory, name), OpenMode::kReadOnly);
    if (!file.IsOk()) continue;
    if (const auto size_bytes = (*file)->GetSizeBytes(); size_bytes.IsOk())
      total_size_bytes += *size_bytes;
  }
  return total_size_bytes;
}

// Tells whether the group commits transactions, by the growth of this node's log.
class CommitActivityDetector {
 public:
  explicit CommitActivityDetector(const NodeContext& context) : context_(context) {}

  bool operator()() {
    constexpr Duration kWindow = std::chrono::milliseconds(250);
    const uint64_t write_count = context_.log_timer.GetTiming().count;
    // An idle group writes an entry now and then.
    const bool is_active = write_count - window_write_count_ > 2;
    if (context_.GetTime() - window_start_time_ >= kWindow) {
      was_active_ = is_active;
      window_start_time_ = context_.GetTime();
      window_write_count_ = write_count;
    }
    return is_active || was_active_;
  }

 private:
  const NodeContext& context_;
  MonotonicTime window_start_time_ = context_.GetTime();
  uint64_t window_write_count_ = context_.log_timer.GetTiming().count;
  bool was_active_ = true;
};

}  // namespace

auto Seeder::BindToAttempt(auto step) {
  // The transport can call back after this object is destroyed, when the executor has stopped.
  return [this, executor = executor_, number = attempt_number_,
          step = std::move(step)](auto result) mutable {
    executor->Post([this, number, step = std::move(step), result = std::move(result)] {
      if (number == attempt_number_) step(result);
    });
  };
}

void Seeder::RequestSeed(SeedRequest request) {
  if (request_ && request.is_behind_purge_point &&
      (is_downloading_ || !request_->is_behind_purge_point)) {
    CancelAttempt();  // The stored log cannot be continued, so a newer checkpoint is needed.
  }
  const MonotonicTime now = context_.GetTime();
  if (request_ || now < next_attempt_time_) return;
  next_attempt_time_ = now + context_.options.election_timeout / 4;
  if (attempt_number_++ == 0) {
    if (const auto address = context_.directory.ReadAdvisoryFile(AdvisoryFile::kSeedDonor)) {
      previous_donor_address_ = *address;
      previous_donor_deadline_ = now + kDonorOutageFactor * context_.options.election_timeout +
                                 ComputeDonorWait(context_.options, MeasurePartialSeed(context_));
    }
  }
  request_ = std::move(request);
  if (!request_->is_behind_purge_point && context_.damage.HasEngineDamage()) CancelOnceIntact();
  if (request_->source_address.empty()) return ChooseDonors(MakeUnavailableError());
  if (request_->is_behind_purge_point && last_error_.empty()) {
    spdlog::info("the log is behind the purge point of {}; requesting a seed",
                 request_->source_address);
  }
  context_.environment.transport.Call(
      request_->source_address, kListSeedDonorsMethod, "", 2 * context_.options.election_timeout,
      BindToAttempt([this](const Result<std::string>& response) { ChooseDonors(response); }));
}

void Seeder::CancelOnceIntact() {
  executor_->PostAfter(context_.options.maintenance_interval, [this, number = attempt_number_] {
    if (number != attempt_number_) return;
    if (context_.damage.HasEngineDamage()) return CancelOnceIntact();
    CancelAttempt();
    ScheduleRemoval();
  });
}

void Seeder::ChooseDonors(const Result<std::string>& response) {
  remaining_donors_ = response.IsOk() ? DecodeSeedDonors(*response) : SeedDonors();
  std::deque<std::string>& addresses = remaining_donors_.addresses;
  const auto add_address = [&](const std::string& address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  };
  add_address(request_->source_address);
  std::ranges::for_each(request_->peer_addresses, add_address);
  if (context_.GetTime() < previous_donor_deadline_) addresses.clear();
  std::erase(addresses, previous_donor_address_);
  addresses.push_front(previous_donor_address_);
  std::erase(addresses, "");
  std::erase(addresses, context_.options.peer_address);
  AskNextDonor(MakeError(StatusCode::kCannotConnectNow, "the node has no peer"));
}

void Seeder::AskNextDonor(const Status& previous_error) {
  if (remaining_donors_.addresses.empty()) return AbandonAttempt(previous_error);
  const std::string address = std::move(remaining_donors_.addresses.front());
  remaining_donors_.addresses.pop_front();
  const Duration timeout =
      context_.options.election_timeout *
      (kExportTimeoutFactor << std::min(export_timeout_count_, kMaximumExportTimeoutDoublings));
  context_.environment.transport.Call(
      address, kExportCheckpointMethod,
      std::string(kSeedRequest) + context_.damage.GetStatus().engine_damage, timeout,
      BindToAttempt([this, address,
                     deadline = context_.GetTime() + timeout](const Result<std::string>& response) {
        if (context_.GetTime() >= deadline) ++export_timeout_count_;
        const Status status = StartDownload(address, response);
        if (status.GetCode() == StatusCode::kDataCorrupted && address == previous_donor_address_) {
          ForgetPreviousDonor();
        }
        if (!status.IsOk()) AskNextDonor(status);
      }));
}

Status Seeder::StartDownload(const std::string& address, const Result<std::string>& response) {
  RETURN_IF_ERROR(response.GetStatus());
  ASSIGN_OR_RETURN(const ExportedCheckpoint checkpoint, DecodeExportedCheckpoint(*response));
  const LogIndex index = checkpoint.point.position.index;
  if (request_->is_behind_purge_point && index < remaining_donors_.minimum_index) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the checkpoint of {} at entry {} precedes the purge point {}", address, index,
                     remaining_donors_.minimum_index);
  }
  RETURN_IF_ERROR(receiver_.PrepareForSeed(checkpoint, request_->is_behind_purge_point));
  RETURN_IF_ERROR(context_.directory.WriteAdvisoryFile(AdvisoryFile::kSeedDonor, address));
  spdlog::info("copying a seed at log index {} from {}", index, address);
  is_downloading_ = true;
  previous_donor_address_ = address;
  export_timeout_count_ = 0;
  last_error_.clear();

  const CommitEnvironment& environment = context_.environment;
  FileDownloadOptions options{
      .peer_address = address,
      .manifest = checkpoint.manifest,
      .directory = context_.directory.GetSeedPath(),
      .rate_limit_bytes_per_second = context_.options.seed_bytes_per_second,
      .retry_timeout = kDonorOutageFactor * context_.options.election_timeout};
  options.verify_file = [&environment](std::string_view name, const std::string& path) {
    return name.ends_with(".sst") ? environment.engine_factory.VerifyInternalChecksums(path)
                                  : MakeOkStatus();
  };
  options.has_foreground_load = CommitActivityDetector(context_);
  auto download = std::make_unique<FileDownload>(
      std::move(options), environment.transport, environment.file_system, environment.clock,
      environment.executor_factory, BindToAttempt([this, checkpoint](const Status& status) {
        FinishDownload(checkpoint, status);
      }));
  const std::lock_guard lock(mutex_);
  donor_address_ = address;
  download_ = std::move(download);
  return MakeOkStatus();
}

void Seeder::FinishDownload(const ExportedCheckpoint& checkpoint, const Status& status) {
  if (status.GetCode() == StatusCode::kDiskFull) {
    // On a full volume, the node could neither write its log nor discard its engine.
    const Result<bool> has_former_engine = context_.directory.HasAnyEngine();
    if (has_former_engine.IsOk() && *has_former_engine && ClearSeedDirectory().IsOk()) {
      const uint64_t size_bytes = download_->GetProgress().total_size_bytes;
      AbandonAttempt(status);
      oversized_seed_bytes_ = size_bytes;
      return;
    }
  }
  if (!status.IsOk()) return FinishSeed(status);
  const Result<LogIndex> highest_written_index = VerifySeed(checkpoint);
  if (!highest_written_index.IsOk()) return FinishSeed(highest_written_index.GetStatus());
  InstallAfterEntries(checkpoint, *highest_written_index);
}

// Recovery takes an engine that is ahead of the log for a loss of entries, and the node stops
// voting. Without the engine it still votes, and so can elect the primary that sends those entries.
void Seeder::InstallAfterEntries(const ExportedCheckpoint& checkpoint,
                                 LogIndex highest_written_index) {
  if (!receiver_.IsMissingEntries(checkpoint.point.position, highest_written_index)) {
    return FinishSeed(receiver_.InstallSeed(checkpoint, highest_written_index));
  }
  executor_->PostAfter(context_.options.election_timeout / 10,
                       [this, number = attempt_number_, checkpoint, highest_written_index] {
                         if (number == attempt_number_)
                           InstallAfterEntries(checkpoint, highest_written_index);
                       });
}

void Seeder::FinishSeed(const Status& status) {
  const FileDownloadProgress progress = download_->GetProgress();
  StopDownload();
  if (status.IsOk()) {
    ForgetPreviousDonor();
    return CancelAttempt();
  }
  spdlog::warn("the seed from {} has failed: {}", previous_donor_address_, status.GetMessage());
  if (status.GetCode() == StatusCode::kDataCorrupted) {
    ForgetPreviousDonor();
  } else if (progress.new_table_file_count > 0) {
    previous_donor_deadline_ = context_.GetTime() +
                               ComputeDonorWait(context_.options, progress.copied_size_bytes) +
                               3 * context_.options.election_timeout;
  }
  if (context_.GetTime() < previous_donor_deadline_) return AbandonAttempt(status);
  AskNextDonor(status);
}

// Returns the highest written index of the seed.
Result<LogIndex> Seeder::VerifySeed(const ExportedCheckpoint& checkpoint) {
  const CommitEnvironment& environment = context_.environment;
  const std::string directory = context_.directory.GetSeedPath();
  Result<LogIndex> highest_written_index =
      VerifyCheckpointStructure(environment.file_system, environment.engine_factory, directory,
                                checkpoint.point.position.index);
  if (IsDamage(highest_written_index.GetStatus())) {
    context_.damage.ReportDamagedFile(highest_written_index.GetStatus(),
                                      "the seed is copied again");
    RETURN_IF_ERROR(ClearSeedDirectory());
  }
  return highest_written_index;
}

// The directory itself stays, because it distinguishes a discarded engine from a lost one.
Status Seeder::ClearSeedDirectory() {
  FileSystem& file_system = context_.environment.file_system;
  const std::string directory = context_.directory.GetSeedPath();
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(directory));
  for (const std::string& name : names)
    RETURN_IF_ERROR(file_system.Remove(JoinPath(directory, name)));
  return file_system.SyncDirectory(directory);
}

void Seeder::DiscardPartialSeed() {
  if (is_downloading_) return;
  ForgetPreviousDonor();
  if (const Status status = ClearSeedDirectory(); !status.IsOk())
    spdlog::warn("cannot remove a partial seed: {}", status.GetMessage());
}

void Seeder::ForgetPreviousDonor() {
  previous_donor_address_.clear();
  previous_donor_deadline_ = MonotonicTime::min();
}

void Seeder::AbandonAttempt(const Status& error) {
  if (std::exchange(last_error_, error.ToString()) != last_error_) {
    spdlog::warn("seeding failed and will be retried: {}", error.GetMessage());
  }
  CancelAttempt();
  next_attempt_time_ = context_.GetTime() + context_.options.election_timeout / 4;
  ScheduleRemoval();
}

void Seeder::ScheduleRemoval() {
  executor_->PostAfter(kPartialSeedRetention, [this, number = attempt_number_] {
    if (number != attempt_number_ || request_ || context_.is_rebuilding) return;
    const Status status = context_.environment.file_system.Remove(context_.directory.GetSeedPath());
    if (!status.IsOk()) spdlog::warn("cannot remove a partial seed: {}", status.GetMessage());
  });
}

void Seeder::CancelAttempt() {
  StopDownload();
  ++attempt_number_;
  request_.reset();
  oversized_seed_bytes_.reset();
}

void Seeder::StopDownload() {
  is_downloading_ = false;
  std::unique_lock lock(mutex_);
  const std::unique_ptr<FileDownload> download = std::move(download_);
  lock.unlock();
}

std::optional<SeedProgress> Seeder::GetProgress() const {
  const std::lock_guard lock(mutex_);
  if (!download_) return std::nullopt;
  return SeedProgress{donor_address_, download_->GetProgress()};
}

}  // namespace tallydb
