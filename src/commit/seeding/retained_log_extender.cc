#include "commit/seeding/retained_log_extender.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"
#include "replication/raft/raft_log.h"

namespace tallydb {
namespace {

// The request has three varints: the first index, and the epoch and index of a committed position.
// A node whose log holds that position responds with consecutive entries that end at or before it.
// They start later than requested if its log does. From group format 5.
constexpr std::string_view kReadEntriesBeforeMethod = "read_entries_before";
constexpr size_t kBatchSizeBytes = size_t{4} << 20;
constexpr int kCallTimeoutFactor = 10;  // A multiple of the election timeout.

}  // namespace

RetainedLogExtender::RetainedLogExtender(NodeContext& context,
                                         std::shared_ptr<StoppableExecutor> executor,
                                         std::function<std::shared_ptr<Pipeline>()> get_pipeline)
    : context_(context), executor_(std::move(executor)), get_pipeline_(std::move(get_pipeline)) {
  context_.environment.transport.SetRpcHandler(
      kReadEntriesBeforeMethod, [this](const std::string& request, RpcCallback respond) {
        executor_->Post([this, request, respond = std::move(respond)]() mutable {
          respond(AnswerRequest(request));
        });
      });
}

RetainedLogExtender::~RetainedLogExtender() {
  context_.environment.transport.SetRpcHandler(kReadEntriesBeforeMethod, nullptr);
}

void RetainedLogExtender::Start(std::vector<std::string> voter_addresses, Callback callback) {
  callback_ = std::move(callback);
  remaining_addresses_ = std::move(voter_addresses);
  ScheduleNextStep(OpenRetainedLog());
}

void RetainedLogExtender::Cancel() {
  ++attempt_number_;
  callback_ = nullptr;
  retained_log_.reset();
}

Status RetainedLogExtender::OpenRetainedLog() {
  FileSystem& file_system = context_.environment.file_system;
  const DataDirectory copy(file_system, context_.directory.GetRetainedCopyPath());
  // Log::Open would create it.
  ASSIGN_OR_RETURN(const bool has_log, file_system.HasPath(copy.GetLogPath()));
  if (!has_log)
    return MakeError(StatusCode::kObjectNotInPrerequisiteState, "the retained copy has no log");
  ASSIGN_OR_RETURN(const DurablePoint point, copy.ReadDurablePoint());
  ASSIGN_OR_RETURN(
      retained_log_,
      Log::Open(file_system, {.directory = copy.GetLogPath(),
                              .segment_size_bytes = context_.options.log_segment_size_bytes}));
  verified_index_ = point.position.index;
  if (retained_log_->FindEpoch(verified_index_) == point.position.epoch) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the retained log lacks entry {}, at which its engine is durable",
                   verified_index_);
}

void RetainedLogExtender::ScheduleNextStep(const Status& status) {
  if (!status.IsOk()) return Finish(status);
  executor_->Post([this, number = attempt_number_] {
    if (number != attempt_number_) return;
    if (const Status step_status = CopyNextEntries(); !step_status.IsOk()) Finish(step_status);
  });
}

void RetainedLogExtender::Finish(const Result<LogIndex>& result) {
  const Callback callback = std::move(callback_);
  Cancel();
  callback(result);
}

Status RetainedLogExtender::CopyNextEntries() {
  const std::shared_ptr<Pipeline> pipeline = get_pipeline_();
  if (!pipeline) return MakeUnavailableError();
  ASSIGN_OR_RETURN(const DiskSpace space,
                   context_.environment.file_system.GetDiskSpace(context_.directory.GetPath()));
  if (space.available_bytes < context_.options.minimum_free_space_bytes)
    return MakeError(StatusCode::kDiskFull, "only {} MiB are free", space.available_bytes >> 20);
  const LogPosition start = pipeline->GetLog().GetStartPosition();
  if (verified_index_ >= start.index) {
    const LogIndex committed_index = pipeline->GetApplier().GetAppliedIndex();
    if (verified_index_ >= committed_index) {
      Finish(verified_index_);
    } else {
      ScheduleNextStep(CopyOwnEntries(pipeline->GetLog(), committed_index));
    }
    return MakeOkStatus();
  }
  if (remaining_addresses_.empty()) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "no voter has sent the entries {} to {}", verified_index_ + 1, start.index);
  }
  std::string request;
  AppendVarint(request, ToInteger(verified_index_ + 1));
  AppendVarint(request, ToInteger(start.epoch));
  AppendVarint(request, ToInteger(start.index));
  // The transport can call back after this object is destroyed.
  context_.environment.transport.Call(
      remaining_addresses_.back(), kReadEntriesBeforeMethod, request,
      kCallTimeoutFactor * context_.options.election_timeout,
      [this, executor = executor_, number = attempt_number_](const Result<std::string>& response) {
        executor->Post([this, number, response] {
          if (number == attempt_number_) ScheduleNextStep(HandleResponse(response));
        });
      });
  return MakeOkStatus();
}

Status RetainedLogExtender::HandleResponse(const Result<std::string>& response) {
  std::vector<LogEntry> entries;
  if (response.IsOk()) {
    const auto owner = std::make_shared<const std::string>(*response);
    RETURN_IF_ERROR(LogEntry::DecodeEntries(owner, *owner, entries));
  }
  // Two logs with one entry have the same earlier ones.
  if (!entries.empty() &&
      (entries.front().GetIndex() == verified_index_ + 1 ||
       retained_log_->FindEpoch(entries.front().GetIndex()) == entries.front().GetEpoch()))
    return MergeEntries(entries);
  remaining_addresses_.pop_back();
  return MakeOkStatus();
}

Status RetainedLogExtender::CopyOwnEntries(const Log& log, LogIndex last_index) {
  if (log.FindEpoch(verified_index_) != retained_log_->FindEpoch(verified_index_)) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the log does not continue entry {} of the retained log", verified_index_);
  }
  ASSIGN_OR_RETURN(const std::vector<LogEntry> entries,
                   log.ReadEntries(verified_index_ + 1, last_index, kBatchSizeBytes));
  return MergeEntries(entries);
}

// The retained log can end with entries that a later primary has replaced.
Status RetainedLogExtender::MergeEntries(const std::vector<LogEntry>& entries) {
  const auto first_new = std::ranges::find_if(entries, [this](const LogEntry& entry) {
    return retained_log_->FindEpoch(entry.GetIndex()) != entry.GetEpoch();
  });
  if (first_new != entries.begin()) {
    // A memory snapshot can repeat a position.
    const LogIndex index = std::prev(first_new)->GetIndex();
    ASSIGN_OR_RETURN(const std::vector<LogEntry> stored,
                     retained_log_->ReadEntries(index, index, 1));
    if (stored.front().GetChecksum() != std::prev(first_new)->GetChecksum()) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the retained log has another entry {} of the same epoch", index);
    }
  }
  if (first_new != entries.end()) {
    const LogIndex previous_index = first_new->GetIndex() - 1;
    const LogPosition previous{retained_log_->FindEpoch(previous_index).value_or(Epoch{UINT64_MAX}),
                               previous_index};
    const std::vector<LogEntry> new_entries(first_new, entries.end());
    RETURN_IF_ERROR(ValidateEntries(previous, new_entries, new_entries.back().GetEpoch()));
    RETURN_IF_ERROR(retained_log_->TruncateAfter(previous_index));
    RETURN_IF_ERROR(retained_log_->Append(new_entries));
  }
  verified_index_ = entries.back().GetIndex();
  return MakeOkStatus();
}

Status RetainedLogExtender::CopyRemainingEntries(const Log& stopped_log, LogIndex verified_index) {
  Status status = [&]() -> Status {
    RETURN_IF_ERROR(OpenRetainedLog());
    const LogPosition last = stopped_log.GetLastPosition();
    verified_index_ = verified_index;
    while (verified_index_ < last.index) RETURN_IF_ERROR(CopyOwnEntries(stopped_log, last.index));
    if (retained_log_->FindEpoch(last.index) == last.epoch)
      return retained_log_->TruncateAfter(last.index);
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the retained log lacks entry {} of epoch {}", last.index, last.epoch);
  }();
  retained_log_.reset();
  return status;
}

Result<std::string> RetainedLogExtender::AnswerRequest(const std::string& request) const {
  ByteReader reader(request);
  const LogIndex first_index{reader.ReadVarint()};
  const LogPosition end{Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}};
  if (reader.HasFailed())
    return MakeError(StatusCode::kProtocolViolation, "malformed {}", kReadEntriesBeforeMethod);
  const std::shared_ptr<Pipeline> pipeline = get_pipeline_();
  if (!pipeline) return MakeUnavailableError();
  const Log& log = pipeline->GetLog();
  const LogIndex start_index = std::max(first_index, log.GetStartPosition().index + 1);
  if (log.FindEpoch(end.index) != end.epoch || start_index > end.index) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the log lacks entry {} of epoch {}", end.index, end.epoch);
  }
  ASSIGN_OR_RETURN(const std::vector<LogEntry> entries,
                   log.ReadEntries(start_index, end.index, kBatchSizeBytes));
  std::string response;
  for (const LogEntry& entry : entries) response += entry.GetEncoded();
  return response;
}

}  // namespace tallydb
