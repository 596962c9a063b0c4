#include "cli/change_follower.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <map>
#include <memory>
#include <set>

#include "backup/log_service.h"
#include "base/fiber.h"
#include "base/thread_start.h"
#include "cli/earlier_key_modifiers.h"
#include "commit/large_write/large_write_rows.h"
#include "commit/storage/log_reader_state.h"
#include "server/change_stream/resume_token.h"
#include "server/change_stream/snapshot_service.h"

namespace tallydb::cli {
namespace {

constexpr Duration kIdleConfirmationInterval = std::chrono::milliseconds(500);
constexpr LogIndex kNoHeldIndex{UINT64_MAX};
constexpr Duration kFormatCheckInterval = std::chrono::seconds(1);

// Committed entries are equal on all nodes, so after a failure the next node continues the stream.
class ChangeFollower {
 public:
  ChangeFollower(const AdminTarget& target, const FollowOptions& options, OutputWriter write_output)
      : client_(target.client),
        options_(options),
        write_output_(write_output),
        addresses_(target.node_address.empty() ? target.group_addresses
                                               : std::vector{target.node_address}) {}

  Status Run() {
    RETURN_IF_ERROR(ResolveStartingPoint());
    // The output can block this thread for longer than a hold lasts.
    ASSIGN_OR_RETURN(const std::jthread hold_thread,
                     StartThread("entry-hold", [this](const std::stop_token& stop_token) {
                       for (; !stop_token.stop_requested(); SleepFor(kPollInterval)) RenewHold();
                     }));
    const std::chrono::seconds timeout(options_.timeout_seconds);
    std::set<size_t> refusing_address_indexes;
    Status refusal;  // The last error of those nodes.
    bool is_refusal_reported = false;
    for (size_t address_index = 0, failure_count = 0;;) {
      const std::string& address = addresses_[address_index];
      Status status = next_index_ == LogIndex{} ? StartStream(address) : ReadBatch(address);
      if (status.IsOk()) {
        refusing_address_indexes.clear();
        is_refusal_reported = false;
        failure_count = 0;
        continue;
      }
      if (is_writing_) return AddNextIndex(std::move(status));
      const StatusCode code = status.GetCode();
      if (code != StatusCode::kConnectionFailure && code != StatusCode::kCannotConnectNow) {
        refusing_address_indexes.insert(address_index);
        refusal = status;
      }
      // One node that does not answer can use up the timeout, so every node is asked.
      ++failure_count;
      if (refusing_address_indexes.size() == addresses_.size())
        return AddNextIndex(std::move(refusal));
      if (failure_count >= addresses_.size()) {
        if (GetSystemMonotonicTime() >= progress_time_ + timeout) {
          if (refusing_address_indexes.empty()) return AddNextIndex(std::move(status));
          return AddNextIndex(std::move(refusal))
              .WithHint(fmt::format(
                  "These nodes are unavailable, and may be able to continue the stream: {}.",
                  FormatOtherAddresses(refusing_address_indexes)));
        }
        if (refusing_address_indexes.size() * 2 > addresses_.size() &&
            !std::exchange(is_refusal_reported, true)) {
          fmt::print(stderr, "tallydb: warning: {}; waiting for {} until --timeout {} expires\n",
                     refusal.GetMessage(), FormatOtherAddresses(refusing_address_indexes),
                     options_.timeout_seconds);
        }
      }
      address_index = (address_index + 1) % addresses_.size();
      SleepFor(kPollInterval);
    }
  }

 private:
  Status AddNextIndex(Status status) const {
    if (next_index_ == LogIndex{}) return status;
    return std::move(status).WithDetail(fmt::format("The next index is {}.", next_index_));
  }

  std::string FormatOtherAddresses(const std::set<size_t>& excluded_indexes) const {
    std::vector<std::string> addresses;
    for (size_t index = 0; index < addresses_.size(); ++index) {
      if (!excluded_indexes.contains(index)) addresses.push_back(addresses_[index]);
    }
    return absl::StrJoin(addresses, ", ");
  }

  Status ResolveStartingPoint() {
    if (!options_.resume_token.empty()) {
      ASSIGN_OR_RETURN(token_, ParseResumeToken(options_.resume_token));
      requested_index_ = token_index_ = token_->index;
    }
    if (!options_.first_index) return MakeOkStatus();
    requested_index_ = LogIndex{*options_.first_index};
    // No node can detect that its whole group has returned to a volume snapshot.
    if (*options_.first_index == 1 || options_.ignores_history) return MakeOkStatus();
    return MakeError(
               StatusCode::kObjectNotInPrerequisiteState,
               "the entries before --from-index {} can differ from those that the consumer has, as "
               "after a restore or a return to a volume snapshot",
               *options_.first_index)
        .WithHint(
            "Use --resume. If the consumer has read only this history, add --ignore-history.");
  }

  Status StartStream(const std::string& address) {
    ASSIGN_OR_RETURN(const RemoteSnapshot state,
                     OpenRemoteSnapshot(client_.GetTransport(), address));
    LogIndex first_index = options_.starts_now ? state.applied_index + 1 : state.first_log_index;
    first_index = requested_index_.value_or(first_index);
    // The snapshot lacks the schema changes in between.
    if (first_index > state.applied_index + 1)
      return WaitForEntry(address, state.applied_index + 1);
    if (options_.starts_now) RETURN_IF_ERROR(FindUploadSchemas(address, state));
    std::map<std::string, LogIndex> prepare_indexes;
    if (!requested_index_ && !options_.starts_now && first_index > LogIndex{1}) {
      ASSIGN_OR_RETURN(prepare_indexes, FindLoggedPrepares(address, state));
      // The node can have purged entries during that search.
      ASSIGN_OR_RETURN(const NodeReport report, client_.GetReport(address));
      first_index = std::max(first_index, LogIndex{report.first_log_index});
      if (first_index > state.applied_index + 1) return MakeOkStatus();
    }

    RETURN_IF_ERROR(UpdateGroupFormat(address));
    UpdateHeldIndex(first_index);
    formatter_.emplace(LogFormat::kJson, /*is_resumed=*/requested_index_.has_value());
    formatter_->RejectDroppedKeys();
    RETURN_IF_ERROR(formatter_->LoadCatalog(*state.snapshot, first_index));
    RETURN_IF_ERROR(formatter_->EnableChunkCheck(*state.snapshot, state.applied_index));
    if (options_.first_index.value_or(1) > 1) formatter_->MarkKeysUnknown();
    // A token with a definition_state is from a stream that has passed the check of its entry.
    if (token_ && !token_->definition_state.empty()) formatter_->AcceptKeyChange(first_index);
    if (const Result<NodeReport> report = client_.GetReport(address);
        report.IsOk() && GroupFormat{report->group_format} >= GroupFormat::kVersion3) {
      RETURN_IF_ERROR(
          formatter_->SetFinalizedIndex(*state.snapshot, LogIndex{report->last_log_index}));
    }
    if (token_ && !formatter_->RestoreState(token_->formatter_state, token_->definition_state))
      return MakeError(StatusCode::kInvalidParameterValue, "the resume token is malformed");
    if (!requested_index_ && first_index > LogIndex{1}) {
      const auto batch = backup::ReadRemoteEntries(client_.GetTransport(), address, first_index);
      // If the node has purged that entry meanwhile, the next attempt starts later.
      if (batch.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState)
        return MakeOkStatus();
      RETURN_IF_ERROR(batch.GetStatus());
      const OpenTransactionFilter filter{[&](const PreparedTransactionInfo& info) {
                                           return prepare_indexes[info.gid] < first_index;
                                         },
                                         [](LargeWriteId, uint32_t) { return true; },
                                         upload_schemas_};
      const bool uses_spool = can_spool_;
      const Status status = WriteOpenTransactions(*state.snapshot, filter);
      if (uses_spool && !can_spool_) return MakeOkStatus();  // The next attempt writes directly.
      RETURN_IF_ERROR(status);
    }
    upload_schemas_.clear();
    next_index_ = first_index;
    progress_time_ = GetSystemMonotonicTime();
    return MakeOkStatus();
  }

  // Only one node has `snapshot`. If it fails before the first output, another can start the
  // stream, so the lines go to a temporary file first. Clears can_spool_ if that file fails.
  Status WriteOpenTransactions(const EngineSnapshot& snapshot,
                               const OpenTransactionFilter& filter) {
    if (!can_spool_) {
      is_writing_ = true;
      RETURN_IF_ERROR(formatter_->WriteOpenTransactions(snapshot, filter, write_output_));
      is_writing_ = false;
      return MakeOkStatus();
    }
    const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::tmpfile(), &std::fclose);
    std::vector<size_t> line_sizes;
    RETURN_IF_ERROR(formatter_->WriteOpenTransactions(snapshot, filter, [&](std::string_view line) {
      progress_time_ = GetSystemMonotonicTime();
      line_sizes.push_back(line.size());
      can_spool_ = file && std::fwrite(line.data(), 1, line.size(), file.get()) == line.size() &&
                   std::fflush(file.get()) == 0;
      return can_spool_ ? MakeOkStatus() : MakeSystemError(errno, "write", "a temporary file");
    }));
    is_writing_ = true;
    if (file) std::rewind(file.get());
    std::string line;
    for (const size_t size : line_sizes) {
      line.resize(size);
      if (std::fread(line.data(), 1, size, file.get()) != size)
        return MakeSystemError(errno, "read", "a temporary file");
      RETURN_IF_ERROR(write_output_(line));
    }
    is_writing_ = false;
    return MakeOkStatus();
  }

  Status ReadBatch(const std::string& address) {
    RETURN_IF_ERROR(UpdateGroupFormat(address));
    const bool is_finalized = group_format_ >= GroupFormat::kVersion5;
    ASSIGN_OR_RETURN(
        const backup::RemoteEntries batch,
        backup::ReadRemoteEntries(
            client_.GetTransport(), address, next_index_, last_checksum_,
            std::min<Duration>(backup::kReadEntriesTimeout,
                               std::chrono::seconds(options_.timeout_seconds)),
            is_finalized ? backup::UncheckedHistory::kReject : backup::UncheckedHistory::kAccept));
    if (batch.entries.empty()) return WaitForEntry(address, next_index_);
    if (has_unknown_writes_ &&
        std::ranges::count(batch.entries, EntryType::kNoOp, &LogEntry::GetType) > 0)
      return FindUnfinishedWrites(address);
    if (formatter_->HasUnknownKeys())
      RETURN_IF_ERROR(FindEarlierKeyModifiers(address, batch.entries));
    is_writing_ = true;
    std::string lines;
    for (const LogEntry& entry : batch.entries) {
      lines.clear();
      if (token_ && token_->index == next_index_) {
        RETURN_IF_ERROR(backup::CheckSameHistory(next_index_, token_->entry_checksum,
                                                 entry.GetChecksum(),
                                                 "the resume token and the group"));
      }
      ResumeToken token{next_index_, entry.GetChecksum(), formatter_->EncodeState()};
      const std::string chunk_state = formatter_->EncodeChunkState();
      ASSIGN_OR_RETURN(const bool is_complete, formatter_->AppendEntry(entry, lines));
      if (!is_complete) {
        return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                         "rows of the large transaction at index {} were purged", next_index_)
            .WithHint("Start with --from-now.");
      }
      RETURN_IF_ERROR(formatter_->GetDefinitionStatus());
      if (!lines.empty()) {
        // With this entry's key modifiers, a resumed stream prints the entry with the same keys.
        token.definition_state = formatter_->EncodeDefinitionState(chunk_state);
        lines.insert(lines.find('\n') - 1,
                     fmt::format(R"(,"resume_token":"{}")", FormatResumeToken(token)));
        token_index_ = next_index_;
      }
      RETURN_IF_ERROR(write_output_(lines));
      last_checksum_ = entry.GetChecksum();
      UpdateHeldIndex(++next_index_);
    }
    is_writing_ = false;
    progress_time_ = GetSystemMonotonicTime();
    return MakeOkStatus();
  }

  // The group can be finalized while the stream runs.
  Status UpdateGroupFormat(const std::string& address) {
    const MonotonicTime now = GetSystemMonotonicTime();
    if (group_format_ >= GroupFormat::kVersion5 || now < next_format_check_time_)
      return MakeOkStatus();
    ASSIGN_OR_RETURN(const NodeReport report, client_.GetReport(address));
    group_format_ = GroupFormat{report.group_format};
    next_format_check_time_ = now + kFormatCheckInterval;
    return MakeOkStatus();
  }

  // The consumer resumes at the entry of its last token, which an idle group would purge.
  // Without a token, the history check still needs the last entry.
  void UpdateHeldIndex(LogIndex next_index) { held_index_ = token_index_.value_or(next_index - 1); }

  // Runs on the hold thread.
  void RenewHold() {
    const MonotonicTime now = GetSystemMonotonicTime();
    const LogIndex index = held_index_;
    if (index == kNoHeldIndex || group_format_ < GroupFormat::kVersion5 || now < next_hold_time_)
      return;
    next_hold_time_ = now + kReaderHoldRenewalInterval;
    for (const std::string& address : addresses_)
      backup::RequestEntryHold(client_.GetTransport(), address, index);
  }

  // Only the log has the table definitions for the chunks of a write that is not prepared. Reads it
  // from the first snapshot to `state`, and fails while an upload of `state` has no chunk there.
  Status FindUploadSchemas(const std::string& address, const RemoteSnapshot& state) {
    if (upload_search_index_ < state.first_log_index)
      upload_search_index_ = state.applied_index + 1;
    RETURN_IF_ERROR(VisitRecordRange(address, upload_search_index_, state.applied_index,
                                     [&](LogIndex, const GroupRecord& record) {
                                       if (record.type == GroupRecordType::kLargeWriteChunk)
                                         upload_schemas_.try_emplace(*record.large_write_id,
                                                                     record.schema_mutations);
                                     }));
    upload_search_index_ = std::max(upload_search_index_, state.applied_index + 1);
    ASSIGN_OR_RETURN(const auto writes, ListLargeWrites(*state.snapshot));
    for (const LargeWriteSummary& write : writes) {
      if (write.state < LargeWriteState::kPrepared && !upload_schemas_.contains(write.id))
        return MakeError(StatusCode::kCannotConnectNow, "a large transaction is being logged");
    }
    return MakeOkStatus();
  }

  // Returns the index of each open prepare of `state` that the node's log still has, by gid.
  Result<std::map<std::string, LogIndex>> FindLoggedPrepares(const std::string& address,
                                                             const RemoteSnapshot& state) {
    ASSIGN_OR_RETURN(const std::set<std::string> gids, ListOpenPrepareGids(*state.snapshot));
    std::map<std::string, LogIndex> indexes;
    if (gids.empty()) return indexes;
    RETURN_IF_ERROR(VisitRetainedRecords(
        address, state.applied_index, [&](LogIndex index, const GroupRecord& record) {
          if (record.type == GroupRecordType::kPrepare && index <= state.applied_index &&
              gids.contains(std::string(record.gid)))
            indexes[std::string(record.gid)] = index;
        }));
    return indexes;
  }

  // A new epoch aborts these writes, and the consumer can hold their chunks.
  Status FindUnfinishedWrites(const std::string& address) {
    std::set<LargeWriteId> ids;
    const auto track_write = [&](LogIndex, const GroupRecord& record) {
      if (record.type == GroupRecordType::kLargeWriteChunk ||
          record.type == GroupRecordType::kLargeWriteSeal) {
        ids.insert(*record.large_write_id);
      } else if (record.large_write_id) {
        ids.erase(*record.large_write_id);
      }
    };
    RETURN_IF_ERROR(VisitRetainedRecords(address, next_index_ - 1, track_write));
    for (const LargeWriteId id : ids) formatter_->AddUnfinishedWrite(id);
    has_unknown_writes_ = false;
    return MakeOkStatus();
  }

  Status FindEarlierKeyModifiers(const std::string& address, const std::vector<LogEntry>& entries) {
    const auto visit_earlier_records =
        [&](EarlierKeyModifiers::RecordVisitor visit) -> Result<bool> {
      Status status;
      const LogIndex first_index = requested_index_.value_or(next_index_);
      RETURN_IF_ERROR(VisitRetainedRecords(address, first_index - 1,
                                           [&](LogIndex index, const GroupRecord& record) {
                                             if (index < first_index && status.IsOk())
                                               status = visit(record);
                                           }));
      RETURN_IF_ERROR(status);
      ASSIGN_OR_RETURN(const NodeReport report, client_.GetReport(address));
      return report.first_log_index <= 1;
    };
    return earlier_key_modifiers_.UpdateFormatter(entries, visit_earlier_records, *formatter_);
  }

  // Visits the node's log from its start to the end of the batch that has `last_index`.
  Status VisitRetainedRecords(const std::string& address, LogIndex last_index,
                              absl::FunctionRef<void(LogIndex, const GroupRecord&)> visit) {
    ASSIGN_OR_RETURN(const NodeReport report, client_.GetReport(address));
    return VisitRecordRange(address, LogIndex{report.first_log_index}, last_index, visit);
  }

  Status VisitRecordRange(const std::string& address, LogIndex first_index, LogIndex last_index,
                          absl::FunctionRef<void(LogIndex, const GroupRecord&)> visit) {
    for (LogIndex index = first_index; index <= last_index;) {
      const auto batch = backup::ReadRemoteEntries(client_.GetTransport(), address, index);
      // After a purge, the next attempt starts later.
      if (batch.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState ||
          (batch.IsOk() && batch->entries.empty()))
        return MakeError(StatusCode::kCannotConnectNow, "node {} no longer has entry {}", address,
                         index);
      RETURN_IF_ERROR(batch.GetStatus());
      for (const LogEntry& entry : batch->entries) {
        RETURN_IF_ERROR(VisitRecords(entry, [&](const GroupRecord& record) {
          visit(entry.GetIndex(), record);
          return MakeOkStatus();
        }));
      }
      index = batch->entries.back().GetIndex() + 1;
      progress_time_ = GetSystemMonotonicTime();
    }
    return MakeOkStatus();
  }

  // For a node that lacks the entry at `index`: fails unless the group lacks it too.
  Status WaitForEntry(const std::string& address, LogIndex index) {
    SleepFor(kPollInterval);
    if (GetSystemMonotonicTime() < progress_time_ + kIdleConfirmationInterval)
      return MakeOkStatus();
    ASSIGN_OR_RETURN(const IndexMessage read_index,
                     client_.Call(address, kFetchReadIndexMethod, EmptyMessage{}, kStatusTimeout));
    if (LogIndex{read_index.index} >= index) {
      return MakeError(StatusCode::kCannotConnectNow,
                       "node {} has not applied the committed entry {}", address, index);
    }
    const LogIndex consumed_index = last_checksum_ != backup::kUnknownChecksum ? next_index_ - 1
                                    : token_                                   ? token_->index
                                                                               : LogIndex{};
    if (LogIndex{read_index.index} < consumed_index) {
      // A replica can apply an entry before the primary does.
      ASSIGN_OR_RETURN(const NodeReport primary, client_.WaitForPrimary({address}, kStatusTimeout));
      if (primary.last_log_index >= read_index.index &&
          LogIndex{primary.last_log_index} < consumed_index) {
        return MakeError(
            StatusCode::kDataCorrupted,
            "the consumer and the group have different histories: the consumer has entry {}, "
            "but the log ends at {}",
            consumed_index, primary.last_log_index);
      }
    }
    progress_time_ = GetSystemMonotonicTime();
    return MakeOkStatus();
  }

  const AdminClient& client_;
  const FollowOptions& options_;
  const OutputWriter write_output_;
  const std::vector<std::string> addresses_;
  std::optional<ResumeToken> token_;
  std::optional<LogIndex> requested_index_;
  bool has_unknown_writes_ = options_.first_index.has_value();
  EarlierKeyModifiers earlier_key_modifiers_;  // As of requested_index_.
  // The schema mutations of the uploads with a chunk before upload_search_index_, until the start.
  std::map<LargeWriteId, std::string> upload_schemas_;
  LogIndex upload_search_index_{};
  std::optional<LogFormatter> formatter_;
  LogIndex next_index_{};  // Zero until the stream has started.
  backup::EntryChecksum last_checksum_ = backup::kUnknownChecksum;
  std::optional<LogIndex> token_index_;  // Of the consumer's last token.
  std::atomic<LogIndex> held_index_ = kNoHeldIndex;
  MonotonicTime next_hold_time_ = MonotonicTime::min();  // Used only on the hold thread.
  bool can_spool_ = true;
  std::atomic<GroupFormat> group_format_ = GroupFormat::kVersion1;
  MonotonicTime next_format_check_time_ = MonotonicTime::min();
  bool is_writing_ = false;  // An error leaves a part of the output, so it is not retried.
  MonotonicTime progress_time_ = GetSystemMonotonicTime();
};

}  // namespace

Status FollowChanges(const AdminTarget& target, const FollowOptions& options,
                     OutputWriter write_output) {
  return ChangeFollower(target, options, write_output).Run();
}

}  // namespace tallydb::cli
