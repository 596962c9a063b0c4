#include "sql/publication/change_sender.h"

#include <absl/cleanup/cleanup.h>

#include "commit/pipeline/commit_group.h"
#include "sql/publication/change_history.h"
#include "sql/publication/slot_commands.h"
#include "transaction/engine_reads.h"

namespace tallydb::sql {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr Duration kSlotUpdateInterval = std::chrono::seconds(1);
// PostgreSQL's default wal_sender_timeout is the sum.
constexpr Duration kReplyRequestDelay = std::chrono::seconds(30);
constexpr Duration kReplyTimeout = std::chrono::seconds(30);
// A slow consumer can take longer than those to read a request behind full socket buffers.
// A busy PostgreSQL subscriber sends its periodic status only when it reads a keepalive. These
// request no reply, because pg_recvlogical would sync its output file for each.
constexpr size_t kKeepaliveIntervalBytes = 128 << 10;
// A consumer's time for a row does not shrink with its size, so a smaller message counts as this.
constexpr size_t kMinimumCountedMessageSizeBytes = 128;

// The commits and inline changes of an entry use the lower half of its LSNs.
constexpr uint64_t kHalfEntryLsnCount = uint64_t{1} << (kLsnOffsetBitCount - 1);
static_assert(kHalfEntryLsnCount == kSegmentPositionsPerEntry);

// The changes in segments can be any number, so they use the upper halves of the preceding entries.
// The sequencer puts no other commit after the first of them.
Lsn GetSegmentChangeLsn(LogIndex commit_index, uint64_t later_change_count) {
  return GetEndLsn(commit_index - 1 - later_change_count / kHalfEntryLsnCount) - 1 -
         later_change_count % kHalfEntryLsnCount;
}

// Returns the id in the Begin message of the commit with `commit_number` in its entry, from 0.
uint32_t DeriveTransactionId(const LoggedChanges& changes, Lsn commit_lsn, uint32_t commit_number) {
  constexpr uint64_t kLargest32BitPrime = 4'294'967'291;
  constexpr uint64_t kFirstId = 3;  // PostgreSQL reserves the lower ones.
  // Release 0.4.0 can send a list of version 1, and every node must send the same id.
  if (changes.version == 1) return commit_lsn % kLargest32BitPrime + kFirstId;
  // With up to 2^n commits in an entry, an id returns after 2^(32 - n) entries at the earliest.
  uint64_t reversed_number = 0;
  for (int bit = 31; commit_number != 0; --bit, commit_number >>= 1U)
    reversed_number |= uint64_t{commit_number & 1U} << bit;
  return (ToInteger(GetLogIndex(commit_lsn)) + reversed_number) % kLargest32BitPrime + kFirstId;
}

Status VisitChanges(std::string_view bytes, absl::FunctionRef<Status(const Change&)> visit) {
  ByteReader reader(bytes);
  while (const std::optional<Change> change = ReadChange(reader)) RETURN_IF_ERROR(visit(*change));
  if (!reader.HasFailed()) return {};
  return {StatusCode::kDataCorrupted, "a change list is malformed"};
}

bool WritesUserRows(const GroupRecord& record) {
  for (ByteReader reader(record.mutation_list); const auto mutation = ReadMutation(reader);) {
    if (GetKeyspace(mutation->key) >= kFirstUserKeyspace) return true;
  }
  return record.CommitsLargeWrite();
}

class ChangeSender {
 public:
  ChangeSender(const StreamRequest& request, ReplicationSlots& slots, StatementScope& statement,
               const EvaluationContext& context, ConsumerStream& stream)
      : request_(request),
        slots_(slots),
        statement_(statement),
        stream_(stream),
        encoder_(request.options, context,
                 [this](Lsn lsn, std::string_view message) { return SendData(lsn, message); }) {}

  Status RunStream() {
    ASSIGN_OR_RETURN(slot_,
                     AcquireSlot(slots_, statement_, request_.slot_name, request_.process_id));
    slots_.AddSender(slot_);
    const absl::Cleanup remove_sender = [&] { slots_.RemoveSender(slot_.owner_token); };
    Status status = StartStream();
    const std::function<Status()> process_feedback = [this] { return ProcessFeedback(); };
    stream_.SetWaitCallback(&process_feedback);
    while (status.IsOk() && !is_finished_) status = SendAvailableEntries();
    stream_.SetWaitCallback(nullptr);
    // The consumer can have confirmed a position just before it disconnected.
    if (has_started_ && !is_finished_) std::ignore = ReadFeedback();
    slot_.owner_process_id = 0;
    const Status release_status = UpdateSlot();
    return status.IsOk() ? release_status : status;
  }

 private:
  Status StartStream() {
    if (request_.start_lsn > slot_.sent_limit_lsn) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "requested position {} is beyond {}, the last that replication slot \"{}\" "
                       "has sent",
                       FormatLsn(request_.start_lsn), FormatLsn(slot_.sent_limit_lsn), slot_.name)
          .WithHint(
              "If the group has returned to an earlier state, copy the tables again. To skip "
              "changes, call pg_replication_slot_advance.");
    }
    sent_lsn_ = start_lsn_ = std::max(request_.start_lsn, slot_.confirmed_lsn);
    next_index_ = GetLogIndex(start_lsn_);
    // While the slot is valid and has this owner, the view has the history rows from next_index_.
    ASSIGN_OR_RETURN(const auto view, statement_.GetConnection().GetPublishedView());
    ASSIGN_OR_RETURN(catalog_, LoadEarlierCatalog(*view->snapshot, next_index_));
    RETURN_IF_ERROR(UpdateSlot());
    ASSIGN_OR_RETURN(const auto newest_catalog,
                     LoadEarlierCatalog(*view->snapshot, view->applied_index + 1));
    for (const std::string& name : request_.options.publication_names) {
      if (!FindPublication(*catalog_, name) && !FindPublication(*newest_catalog, name))
        return MakeUndefinedPublicationError(name);
    }
    has_started_ = true;
    RETURN_IF_ERROR(stream_.BeginStream());
    return SendKeepalive();
  }

  Status UpdateSlot() {
    next_update_time_ = GetSystemMonotonicTime() + kSlotUpdateInterval;
    return slots_.ChangeSlot({SlotOperation::kUpdate, slot_}, statement_).GetStatus();
  }

  // Call before the consumer learns of `lsn`, which must not exceed the end of published_index_.
  Status RaiseSentLimit(Lsn lsn) {
    if (lsn <= slot_.sent_limit_lsn) return {};
    slot_.sent_limit_lsn = GetEndLsn(published_index_);
    return UpdateSlot();
  }

  Status SendData(Lsn lsn, std::string_view message) {
    if (size_since_keepalive_bytes_ >= kKeepaliveIntervalBytes) RETURN_IF_ERROR(SendKeepalive());
    size_since_keepalive_bytes_ += std::max(message.size(), kMinimumCountedMessageSizeBytes);
    RETURN_IF_ERROR(RaiseSentLimit(GetEndLsn(next_index_)));
    header_ = 'w';
    AppendBigEndian(header_, lsn);
    AppendBigEndian(header_, lsn);
    AppendBigEndian(header_, ConvertToTimestamp(GetSystemWallTime()));
    has_unflushed_data_ = true;
    return stream_.SendMessage(header_, message);
  }

  Status SendKeepalive() {
    RETURN_IF_ERROR(RaiseSentLimit(sent_lsn_));
    header_ = 'k';
    AppendBigEndian(header_, sent_lsn_);
    AppendBigEndian(header_, ConvertToTimestamp(GetSystemWallTime()));
    header_ += static_cast<char>(reply_deadline_ != kNoDeadline);  // Requests a reply.
    size_since_keepalive_bytes_ = 0;
    has_unflushed_data_ = needs_keepalive_ = false;
    RETURN_IF_ERROR(stream_.SendMessage(header_, {}));
    return stream_.FlushMessages();
  }

  Status ReadFeedback() {
    while (!is_finished_) {
      ASSIGN_OR_RETURN(const auto message, stream_.PollMessage());
      if (!message) break;
      feedback_time_ = GetSystemMonotonicTime();
      reply_deadline_ = kNoDeadline;
      is_finished_ = message->empty();
      if (is_finished_ || message->front() == 'h') continue;  // Hot standby feedback.
      ByteReader reader(message->substr(1));
      reader.ReadBigEndian<Lsn>();  // Received.
      const auto flushed_lsn = reader.ReadBigEndian<Lsn>();
      reader.ReadBytes(sizeof(Lsn) + sizeof(int64_t));  // Applied, and the time.
      needs_keepalive_ |= reader.ReadBigEndian<uint8_t>() != 0;
      if (message->front() != 'r' || reader.HasFailed())
        return {StatusCode::kProtocolViolation, "invalid standby status update"};
      slot_.confirmed_lsn = std::max(slot_.confirmed_lsn, std::min(flushed_lsn, sent_lsn_));
      YieldIfTimeSliceExpired();
    }
    return {};
  }

  // Sends nothing. Fails if the consumer is silent, or another session has acquired the slot.
  Status ProcessFeedback() {
    RETURN_IF_ERROR(statement_.GetWaiter().CheckInterruptsNow());
    RETURN_IF_ERROR(ReadFeedback());
    const MonotonicTime now = GetSystemMonotonicTime();
    if (reply_deadline_ == kNoDeadline && now >= feedback_time_ + kReplyRequestDelay)
      reply_deadline_ = now + kReplyTimeout;
    if (now >= reply_deadline_) {
      return MakeError(StatusCode::kConnectionFailure,
                       "the consumer of replication slot \"{}\" has sent no status update for {} s",
                       slot_.name, (now - feedback_time_) / std::chrono::seconds(1));
    }
    if (now < next_update_time_) return {};
    slot_.sent_limit_lsn = std::max(slot_.sent_limit_lsn, sent_lsn_);
    needs_keepalive_ = true;
    return UpdateSlot();
  }

  Status ServeConsumer() {
    RETURN_IF_ERROR(ProcessFeedback());
    return needs_keepalive_ && !is_finished_ ? SendKeepalive() : Status();
  }

  Status SendAvailableEntries() {
    ASSIGN_OR_RETURN(published_index_, statement_.GetConnection().GetPublishedIndex());
    while (next_index_ <= published_index_) {
      const auto entries = slots_.GetGroup().ReadEntries(next_index_);
      if (entries.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState)
        return MakeLostSlotError(slot_.name);
      RETURN_IF_ERROR(entries.GetStatus());
      if (entries->empty()) break;
      for (const LogEntry& entry : *entries)  // One can hold a wide row, before any is decoded.
        statement_.GetWaiter().RecordRowSize(entry.GetPayload().size());
      for (const LogEntry& entry : *entries) {
        if (next_index_ > published_index_) break;
        RETURN_IF_ERROR(SendEntry(entry));
        RETURN_IF_ERROR(ServeConsumer());
        if (is_finished_) return {};
      }
    }
    if (has_unflushed_data_) RETURN_IF_ERROR(SendKeepalive());
    RETURN_IF_ERROR(statement_.Sleep(kPollInterval));
    return ServeConsumer();
  }

  Status SendEntry(const LogEntry& entry) {
    CHECK(entry.GetIndex() == next_index_, "expected entry {}, got {}", next_index_,
          entry.GetIndex());
    Lsn lsn = GetEndLsn(next_index_ - 1);
    uint32_t commit_number = 0;
    // The positions of an empty group belong to the changes of a later commit.
    bool is_empty_group = entry.GetType() == EntryType::kCommitGroup;
    RETURN_IF_ERROR(VisitRecords(entry, [&](const GroupRecord& record) -> Status {
      is_empty_group = false;
      if (is_finished_ || (record.type != GroupRecordType::kCommit &&
                           record.type != GroupRecordType::kCommitPrepared))
        return {};
      // Before the first of its publications, the stream would omit every row.
      const bool lacks_publications = lsn >= start_lsn_ && !HasAnyPublication();
      if (lacks_publications && WritesUserRows(record))
        return MakeUndefinedPublicationError(request_.options.publication_names.front());
      LoggedChanges changes;
      if (!record.change_list.empty()) {
        ASSIGN_OR_RETURN(changes, DecodeLoggedChanges(record.change_list));
        RETURN_IF_ERROR(SendTransaction(changes, entry.GetTime(), commit_number++, lsn));
      }
      ASSIGN_OR_RETURN(const auto catalog, ApplyCatalogMutations(catalog_, record.mutation_list));
      if (catalog != catalog_) RETURN_IF_ERROR(AdoptCatalog(catalog, lsn));
      if (lacks_publications && HasAnyPublication() &&
          changes.HasFlag(ChangeListFlag::kPassesIncompletePrepare)) {
        return MakeUndefinedPublicationError(request_.options.publication_names.front())
            .WithDetail("A prepared transaction has written before the publication was created.");
      }
      return {};
    }));
    if (!is_finished_ && !is_empty_group) sent_lsn_ = GetEndLsn(next_index_);
    ++next_index_;
    return {};
  }

  bool HasAnyPublication() const {
    return std::ranges::any_of(request_.options.publication_names, [&](const std::string& name) {
      return FindPublication(*catalog_, name) != nullptr;
    });
  }

  // Without its publication, a table has no change lists, so the consumer would miss rows.
  Status AdoptCatalog(const std::shared_ptr<const Catalog>& catalog, Lsn end_lsn) {
    for (const std::string& name : request_.options.publication_names) {
      if (end_lsn >= start_lsn_ && FindPublication(*catalog_, name) &&
          !FindPublication(*catalog, name))
        return MakeUndefinedPublicationError(name);
    }
    catalog_ = catalog;
    has_unflushed_data_ = true;  // A cutover waits for the keepalive after its DDL.
    return {};
  }

  // Advances `lsn` from the end of the previous transaction to the end of this one.
  Status SendTransaction(const LoggedChanges& changes, WallTime commit_time, uint32_t commit_number,
                         Lsn& lsn) {
    Lsn change_lsn = lsn;
    RETURN_IF_ERROR(VisitChanges(changes.inline_changes, [&](const Change&) {
      ++lsn;
      return MakeOkStatus();
    }));
    const Lsn commit_lsn = lsn + 1;
    lsn = commit_lsn + 1;
    if (lsn - GetEndLsn(next_index_ - 1) >= kHalfEntryLsnCount)
      return MakeError(StatusCode::kDataCorrupted, "entry {} has too many changes", next_index_);
    if (commit_lsn < start_lsn_ ||
        (request_.options.omits_applied_changes && changes.HasFlag(ChangeListFlag::kHasOrigin)))
      return {};
    if (changes.HasFlag(ChangeListFlag::kOmitsReservations)) {
      return MakeLostSlotError(slot_.name)
          .WithDetail(fmt::format(
              "The escrow updates of the commit at {} exceeded the size of a log record.",
              FormatLsn(commit_lsn)));
    }
    encoder_.SetCatalog(catalog_);
    encoder_.BeginTransaction(commit_lsn, commit_time,
                              DeriveTransactionId(changes, commit_lsn, commit_number));
    RETURN_IF_ERROR(SendSegments(changes.segments));
    if (is_finished_) return {};
    RETURN_IF_ERROR(VisitChanges(changes.inline_changes, [&](const Change& change) {
      return SendChange(++change_lsn, change);
    }));
    return encoder_.CommitTransaction();
  }

  Status SendSegments(const ChangeSegments& segments) {
    uint64_t remaining_count = segments.change_count;
    std::string segment;
    std::string unsent_bytes;  // A change can continue in the next segment.
    for (uint64_t index = 0; index < segments.segment_count && !is_finished_; ++index) {
      RETURN_IF_ERROR(ReadSegment(segments.MakeSegmentKey(index), segment));
      unsent_bytes += segment;
      statement_.GetWaiter().RecordRowSize(unsent_bytes.size());
      size_t unsent_size_bytes = unsent_bytes.size();
      for (ByteReader reader(unsent_bytes); const auto change = ReadChange(reader);) {
        RETURN_IF_ERROR(SendChange(GetSegmentChangeLsn(next_index_, --remaining_count), *change));
        unsent_size_bytes = reader.GetRemaining().size();
      }
      unsent_bytes.erase(0, unsent_bytes.size() - unsent_size_bytes);
      RETURN_IF_ERROR(ServeConsumer());
    }
    if (is_finished_ || (unsent_bytes.empty() && remaining_count == 0)) return {};
    return MakeError(StatusCode::kDataCorrupted, "the segments of entry {} are malformed",
                     next_index_);
  }

  // Holds no snapshot afterwards, because a stalled consumer must not retain old row versions.
  Status ReadSegment(std::string_view key, std::string& segment) {
    ASSIGN_OR_RETURN(const auto view, statement_.GetConnection().GetPublishedView());
    ASSIGN_OR_RETURN(const bool is_found, ReadEngineRow(*view->snapshot, key, segment));
    return is_found ? Status() : MakeLostSlotError(slot_.name);
  }

  Status SendChange(Lsn lsn, const Change& change) {
    statement_.GetWaiter().RecordRowSize(change.old_row.size() + change.new_row.size());
    RETURN_IF_ERROR(statement_.CheckInterrupts());
    if (change.type != ChangeType::kCatalog) return encoder_.EncodeChange(lsn, change);
    ASSIGN_OR_RETURN(const auto catalog,
                     ApplyCatalogMutations(encoder_.GetCatalog(), change.new_row));
    encoder_.SetCatalog(catalog);
    return {};
  }

  const StreamRequest& request_;
  ReplicationSlots& slots_;
  StatementScope& statement_;
  ConsumerStream& stream_;
  PgoutputEncoder encoder_;
  ReplicationSlot slot_;
  std::shared_ptr<const Catalog> catalog_;  // Committed before the next record.
  LogIndex next_index_{};
  LogIndex published_index_{};
  Lsn start_lsn_ = 0;
  Lsn sent_lsn_ = 0;  // Every commit before it was sent or skipped.
  MonotonicTime next_update_time_;
  MonotonicTime feedback_time_ = GetSystemMonotonicTime();
  MonotonicTime reply_deadline_ = kNoDeadline;  // Set while keepalives request a reply.
  size_t size_since_keepalive_bytes_ = 0;
  std::string header_;
  bool has_started_ = false;
  bool needs_keepalive_ = false;
  bool has_unflushed_data_ = false;
  bool is_finished_ = false;  // The consumer has sent CopyDone.
};

}  // namespace

Status SendChanges(const StreamRequest& request, ReplicationSlots& slots, StatementScope& statement,
                   const EvaluationContext& context, ConsumerStream& stream) {
  return ChangeSender(request, slots, statement, context, stream).RunStream();
}

}  // namespace tallydb::sql
