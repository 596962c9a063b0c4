#include "sql/publication/replication_slots.h"

#include <spdlog/spdlog.h>

#include "base/fiber.h"
#include "commit/storage/retention_holds.h"
#include "sql/catalog/sequence_allocator.h"
#include "sql/parser/parser.h"
#include "sql/publication/change_history.h"
#include "sql/publication/writer_barrier.h"
#include "transaction/locks/connection_locks.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumSlotNameSizeBytes = 63;
constexpr Duration kHistoryPollInterval = std::chrono::milliseconds(20);
constexpr Duration kLeaseDuration = std::chrono::seconds(5);
// Bounds the delay of a cancellation, a shutdown, and the creations of other sessions.
constexpr Duration kForwardedWaitTimeout = std::chrono::milliseconds(250);

Status CheckSlotName(std::string_view name) {
  if (!name.empty() && name.size() <= kMaximumSlotNameSizeBytes &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos)
    return {};
  return MakeError(StatusCode::kInvalidName, "replication slot name \"{}\" is invalid", name)
      .WithHint("A name has 1 to 63 lower case letters, digits and underscores.");
}

std::string EncodeRequest(const SlotRequest& request) {
  std::string bytes(1, static_cast<char>(request.operation));
  AppendSlot(bytes, request.slot);
  return bytes;
}

Result<SlotRequest> DecodeRequest(std::string_view bytes) {
  ByteReader reader(bytes);
  SlotRequest request{SlotOperation{reader.ReadBigEndian<uint8_t>()}};
  if (request.operation < SlotOperation::kCreate || request.operation > SlotOperation::kRenew)
    return MakeUnsupportedError(fmt::format("slot operation {}", ToInteger(request.operation)));
  ASSIGN_OR_RETURN(request.slot, DecodeSlot(reader.GetRemaining()));
  return request;
}

// The primary waits for at most kForwardedWaitTimeout, and has then changed nothing.
Result<std::string> ForwardRequest(GroupAccess& group, const SlotRequest& request,
                                   StatementWaiter& waiter) {
  const bool is_creation = request.operation == SlotOperation::kCreate;
  const MonotonicTime timeout_time = GetLockTimeoutTime(waiter, GetSystemMonotonicTime());
  while (true) {
    Result<std::string> response = group.ForwardSlotRequest(EncodeRequest(request), is_creation);
    if (response.GetStatus().GetCode() != StatusCode::kQueryCanceled) return response;
    RETURN_IF_ERROR(waiter.CheckInterruptsNow());
    if (GetSystemMonotonicTime() >= timeout_time)
      return Status(StatusCode::kLockNotAvailable, "canceling statement due to lock timeout");
  }
}

}  // namespace

class ReplicationSlots::SlotTransaction {
 public:
  explicit SlotTransaction(TransactionManager& manager)
      : connection_(manager, manager.AllocateConnectionId()) {}

  // Returns a state with the writes of every earlier holder. The lock of the empty name orders the
  // creation of slots and the deletion of history rows.
  Result<std::shared_ptr<const ReadView>> LockSlot(std::string_view name) {
    if (!connection_.IsInTransaction()) {
      RETURN_IF_ERROR(connection_.BeginTransaction(IsolationLevel::kReadCommitted));
      RETURN_IF_ERROR(statement_.Begin({}));
    }
    std::string unused_value;
    RETURN_IF_ERROR(LockSystemRow(statement_, MakeSlotKey(name), unused_value).GetStatus());
    return connection_.WaitForDependencies();
  }

  Status WriteSlot(const ReplicationSlot& slot, bool is_dropped = false) {
    const std::string hold_key = MakeRetentionHoldKey("slot " + slot.name);
    RETURN_IF_ERROR(
        is_dropped || slot.is_lost
            ? DeleteRow(hold_key)
            : statement_.Put(hold_key, EncodeRetentionHold(GetLogIndex(slot.confirmed_lsn))));
    if (is_dropped) return DeleteRow(MakeSlotKey(slot.name));
    std::string value;
    AppendSlot(value, slot);
    return statement_.Put(MakeSlotKey(slot.name), value);
  }

  Status DeleteRow(std::string_view key) { return statement_.Delete(key); }

  Result<LogIndex> CommitWrites() {
    statement_.End();
    RETURN_IF_ERROR(connection_.Commit());
    RETURN_IF_ERROR(connection_.GetReplyBarrier().Wait());
    return connection_.GetOwnCommitIndex();
  }

 private:
  TransactionConnection connection_;
  StatementScope statement_{connection_};
};

Result<ReplicationSlot> ReplicationSlots::ChangeSlot(SlotRequest request, StatementScope& caller) {
  if (group_ == nullptr) return MakeUnsupportedError("a replication slot without a log");
  RETURN_IF_ERROR(
      RequireGroupFormat(manager_.GetGroupFormat(), GroupFormat::kVersion4, "a replication slot"));
  RETURN_IF_ERROR(CheckSlotName(request.slot.name));
  const std::shared_ptr<SharedConnection>& connection = caller.GetConnection().GetShared();
  const bool is_creation = request.operation == SlotOperation::kCreate;
  for (const auto& [token, slot] : CopyTemporarySlots()) {
    if (!is_creation && slot.name == request.slot.name && slot.connection.lock() == connection)
      request.slot.session_token = token;
  }
  ASSIGN_OR_RETURN(const SlotResponse response, SendRequest(request, caller));
  if (is_creation && request.slot.session_token != 0) {
    const std::lock_guard lock(mutex_);
    temporary_slots_[request.slot.session_token] = {request.slot.name, connection};
  }
  if (Status status = caller.GetWaiter().WaitForIndex(response.commit_index); !status.IsOk()) {
    if (is_creation) DiscardNewSlot(response.slot);
    return status;
  }
  return response.slot;
}

void ReplicationSlots::DiscardNewSlot(const ReplicationSlot& slot) {
  // The caller's connection can have an interrupt or an expired deadline.
  TransactionConnection connection(manager_, manager_.AllocateConnectionId());
  StatementScope statement(connection);
  const Status status = SendRequest({SlotOperation::kDrop, slot}, statement).GetStatus();
  if (!status.IsOk())
    spdlog::warn("cannot drop replication slot {} after its creation failed: {}", slot.name,
                 status.GetMessage());
}

Result<SlotResponse> ReplicationSlots::SendRequest(const SlotRequest& request,
                                                   StatementScope& caller) {
  const auto forward_request = [&]() -> Result<SlotResponse> {
    ASSIGN_OR_RETURN(const std::string bytes, ForwardRequest(*group_, request, caller.GetWaiter()));
    ByteReader reader(bytes);
    SlotResponse response{.commit_index = LogIndex{reader.ReadVarint()}};
    ASSIGN_OR_RETURN(response.slot, DecodeSlot(reader.GetRemaining()));
    return response;
  };
  Result<SlotResponse> response = caller.GetConnection().TryAttachToPrimary()
                                      ? ExecuteRequest(request, caller)
                                      : forward_request();
  if (response.IsOk() ? request.operation == SlotOperation::kDrop
                      : response.GetStatus().GetCode() == StatusCode::kUndefinedObject) {
    const std::lock_guard lock(mutex_);
    temporary_slots_.erase(request.slot.session_token);
  }
  return response;
}

std::map<uint64_t, ReplicationSlots::TemporarySlot> ReplicationSlots::CopyTemporarySlots() {
  const std::lock_guard lock(mutex_);
  return temporary_slots_;
}

void ReplicationSlots::DropTemporarySlots(TransactionConnection& connection) {
  StatementScope statement(connection);
  for (const auto& [token, slot] : CopyTemporarySlots()) {
    if (slot.connection.lock() != connection.GetShared()) continue;
    std::ignore =
        SendRequest({SlotOperation::kDrop, {.name = slot.name, .session_token = token}}, statement);
  }
}

Result<std::string> ReplicationSlots::ServeRequest(std::string_view bytes) {
  ASSIGN_OR_RETURN(const SlotRequest request, DecodeRequest(bytes));
  TransactionConnection connection(manager_, manager_.AllocateConnectionId());
  if (!connection.TryAttachToPrimary())
    return Status(StatusCode::kCannotConnectNow, "the primary has changed");
  StatementScope statement(connection);
  statement.SetOptions({.deadline = GetSystemMonotonicTime() + kForwardedWaitTimeout});
  ASSIGN_OR_RETURN(const SlotResponse response, ExecuteRequest(request, statement));
  std::string output;
  AppendVarint(output, ToInteger(response.commit_index));
  AppendSlot(output, response.slot);
  return output;
}

Result<SlotResponse> ReplicationSlots::ExecuteRequest(const SlotRequest& request,
                                                      StatementScope& caller) {
  // An unavailable archive delays no consumer. RunMaintenance then repeats the comparison.
  while (!is_archive_unavailable_ && (request.operation == SlotOperation::kCreate ||
                                      request.operation == SlotOperation::kAcquire)) {
    ASSIGN_OR_RETURN(const bool is_checked, InvalidateAbandonedSlots());
    if (is_checked) break;
    RETURN_IF_ERROR(caller.Sleep(kHistoryPollInterval));
  }
  SlotTransaction transaction(manager_);
  if (request.operation == SlotOperation::kCreate) {
    RETURN_IF_ERROR(WaitForIncompletePrepares(caller));
    RETURN_IF_ERROR(transaction.LockSlot("").GetStatus());
  }
  ASSIGN_OR_RETURN(const auto view, transaction.LockSlot(request.slot.name));
  ASSIGN_OR_RETURN(const ReplicationSlot slot, ComputeNewSlot(request, *view));
  if (slot.session_token != 0) RenewLease(slot.session_token);
  if (slot.owner_process_id != 0 && slot.owner_token == request.slot.owner_token)
    RenewLease(slot.owner_token);
  if (request.operation == SlotOperation::kRenew) return SlotResponse{slot};
  RETURN_IF_ERROR(transaction.WriteSlot(slot, request.operation == SlotOperation::kDrop));
  ASSIGN_OR_RETURN(const LogIndex commit_index, transaction.CommitWrites());
  return SlotResponse{slot, commit_index};
}

Result<ReplicationSlot> ReplicationSlots::ComputeNewSlot(const SlotRequest& request,
                                                         const ReadView& view) {
  const std::string& name = request.slot.name;
  const Lsn end_lsn = GetEndLsn(view.applied_index);
  if (request.operation == SlotOperation::kCreate) {
    ASSIGN_OR_RETURN(const auto slots, ListSlots(*view.snapshot, GetHistoryId()));
    if (std::ranges::count(slots, name, &ReplicationSlot::name) > 0)
      return MakeError(StatusCode::kDuplicateObject, "replication slot \"{}\" already exists",
                       name);
    if (slots.size() >= kMaximumSlotCount) {
      return MakeError(StatusCode::kProgramLimitExceeded, "all {} replication slots are in use",
                       kMaximumSlotCount);
    }
    ReplicationSlot slot{name, GetHistoryId(), end_lsn, end_lsn, request.slot.owner_token};
    slot.session_token = request.slot.session_token;
    return slot;
  }
  ASSIGN_OR_RETURN(ReplicationSlot slot, ReadSlot(*view.snapshot, GetHistoryId(), name));
  if (slot.session_token != request.slot.session_token) {
    if (request.slot.session_token != 0)
      return MakeError(StatusCode::kUndefinedObject,
                       "temporary replication slot \"{}\" has expired", name);
    return MakeError(StatusCode::kObjectInUse,
                     "replication slot \"{}\" is a temporary slot of another session", name);
  }
  if (request.operation == SlotOperation::kRenew) return slot;
  if (slot.is_lost && request.operation != SlotOperation::kDrop) return MakeLostSlotError(name);
  if (request.operation == SlotOperation::kUpdate) {
    if (slot.owner_token != request.slot.owner_token) {
      return MakeError(StatusCode::kObjectInUse,
                       "another session has acquired replication slot \"{}\"", name);
    }
  } else if (HasLease(slot)) {
    return MakeError(StatusCode::kObjectInUse, "replication slot \"{}\" is active for PID {}", name,
                     slot.owner_process_id);
  }
  if (request.operation == SlotOperation::kAdvance &&
      request.slot.confirmed_lsn < slot.confirmed_lsn) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "cannot advance replication slot to {}, minimum is {}",
                     FormatLsn(request.slot.confirmed_lsn), FormatLsn(slot.confirmed_lsn));
  }
  slot.owner_token = request.slot.owner_token;
  slot.owner_process_id = request.slot.owner_process_id;
  slot.confirmed_lsn =
      std::max(slot.confirmed_lsn, request.operation == SlotOperation::kAdvance
                                       ? std::min(request.slot.confirmed_lsn, end_lsn)
                                       : request.slot.confirmed_lsn);
  slot.sent_limit_lsn =
      std::max({slot.sent_limit_lsn, slot.confirmed_lsn, request.slot.sent_limit_lsn});
  return slot;
}

void ReplicationSlots::RenewLease(uint64_t token) {
  const MonotonicTime now = GetSystemMonotonicTime();
  const std::lock_guard lock(mutex_);
  std::erase_if(lease_ends_, [&](const auto& entry) { return entry.second < now; });
  lease_ends_[token] = now + kLeaseDuration;
}

bool ReplicationSlots::IsLeaseValid(uint64_t token) {
  const std::lock_guard lock(mutex_);
  const auto lease = lease_ends_.find(token);
  return lease != lease_ends_.end() && lease->second >= GetSystemMonotonicTime();
}

bool ReplicationSlots::HasLease(const ReplicationSlot& slot) {
  return slot.owner_process_id != 0 && IsLeaseValid(slot.owner_token);
}

void ReplicationSlots::AddSender(const ReplicationSlot& slot) {
  const std::lock_guard lock(mutex_);
  sender_slots_[slot.owner_token] = slot;
}

void ReplicationSlots::RemoveSender(uint64_t owner_token) {
  const std::lock_guard lock(mutex_);
  sender_slots_.erase(owner_token);
}

bool ReplicationSlots::HasSender(uint64_t owner_token) {
  const std::lock_guard lock(mutex_);
  return sender_slots_.contains(owner_token);
}

void ReplicationSlots::RenewLocalLeases() {
  std::vector<SlotRequest> requests;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [token, slot] : temporary_slots_) {
      requests.push_back({slot.connection.expired() ? SlotOperation::kDrop : SlotOperation::kRenew,
                          {.name = slot.name, .session_token = token}});
    }
    for (const auto& [token, slot] : sender_slots_)
      requests.push_back({SlotOperation::kRenew, slot});
  }
  for (const SlotRequest& request : requests) {
    TransactionConnection connection(manager_, manager_.AllocateConnectionId());
    StatementScope statement(connection);
    std::ignore = SendRequest(request, statement);  // After an error, the next call tries again.
  }
}

Status ReplicationSlots::RunMaintenance() {
  if (manager_.GetRole() != NodeRole::kPrimary) return {};
  ASSIGN_OR_RETURN(const auto view, manager_.GetPublishedView());
  ASSIGN_OR_RETURN(const auto slots, ListSlots(*view->snapshot, GetHistoryId()));
  if (!slots.empty()) {
    RETURN_IF_ERROR(InvalidateAbandonedSlots().GetStatus());
    ASSIGN_OR_RETURN(const LogIndex first_retained_index,
                     FindFirstRetainedIndex(*view->snapshot, group_->GetSegmentLimitBytes()));
    for (const ReplicationSlot& slot : slots)
      RETURN_IF_ERROR(MaintainSlot(slot, first_retained_index));
  }
  // Takes no lock unless there can be rows to delete.
  ASSIGN_OR_RETURN(const auto keys,
                   ListUnusedHistoryKeys(*view->snapshot, view->applied_index + 1));
  for (bool has_more = !keys.empty(); has_more;) {
    ASSIGN_OR_RETURN(has_more, DeleteUnusedHistory());
  }
  return {};
}

Result<bool> ReplicationSlots::InvalidateAbandonedSlots() {
  if (has_checked_history_) return true;
  SlotTransaction transaction(manager_);
  ASSIGN_OR_RETURN(const auto view, transaction.LockSlot(""));
  if (has_checked_history_) return true;
  HistoryCheck check = HistoryCheck::kPending;
  RunBlocking([&] { check = group_->CheckArchivedHistory(); });
  is_archive_unavailable_ = check == HistoryCheck::kUnavailable;
  if (check == HistoryCheck::kDiverged) {
    ASSIGN_OR_RETURN(const auto old_slots, ListSlots(*view->snapshot, GetHistoryId()));
    for (const ReplicationSlot& old_slot : old_slots) {
      ASSIGN_OR_RETURN(const auto locked_view, transaction.LockSlot(old_slot.name));
      ASSIGN_OR_RETURN(ReplicationSlot slot,
                       ReadSlot(*locked_view->snapshot, GetHistoryId(), old_slot.name));
      if (slot.is_lost) continue;
      spdlog::warn("invalidating replication slot {}: the archive has another history", slot.name);
      slot.is_lost = true;
      RETURN_IF_ERROR(transaction.WriteSlot(slot));
    }
    RETURN_IF_ERROR(transaction.CommitWrites().GetStatus());
  }
  if (check == HistoryCheck::kSame || check == HistoryCheck::kDiverged) has_checked_history_ = true;
  return check != HistoryCheck::kPending;
}

Status ReplicationSlots::MaintainSlot(const ReplicationSlot& old_slot,
                                      LogIndex first_retained_index) {
  if (old_slot.session_token != 0 && !IsLeaseValid(old_slot.session_token)) {
    SlotTransaction transaction(manager_);
    ASSIGN_OR_RETURN(const auto view, transaction.LockSlot(old_slot.name));
    ASSIGN_OR_RETURN(const auto slot, ReadSlot(*view->snapshot, GetHistoryId(), old_slot.name));
    if (slot.session_token == 0 || IsLeaseValid(slot.session_token)) return {};
    RETURN_IF_ERROR(transaction.WriteSlot(slot, /*is_dropped=*/true));
    return transaction.CommitWrites().GetStatus();
  }
  // A slot of another history still has its retention hold.
  if (old_slot.is_lost && old_slot.history_id == GetHistoryId()) return {};
  const LogIndex index = GetLogIndex(old_slot.confirmed_lsn);
  const bool is_lost =
      old_slot.is_lost || index < first_retained_index ||
      (index < group_->GetFirstLocalIndex() && group_->ReadEntries(index).GetStatus().GetCode() ==
                                                   StatusCode::kObjectNotInPrerequisiteState);
  if (!is_lost && (old_slot.owner_process_id == 0 || HasLease(old_slot))) return {};
  SlotTransaction transaction(manager_);
  ASSIGN_OR_RETURN(const auto view, transaction.LockSlot(old_slot.name));
  ASSIGN_OR_RETURN(ReplicationSlot slot, ReadSlot(*view->snapshot, GetHistoryId(), old_slot.name));
  if (slot.confirmed_lsn != old_slot.confirmed_lsn) return {};
  if (is_lost) {
    spdlog::warn("invalidating replication slot {}: confirmed_lsn={}", slot.name,
                 FormatLsn(slot.confirmed_lsn));
    slot.is_lost = true;
    slot.history_id = GetHistoryId();
  }
  if (!HasLease(slot)) slot.owner_process_id = 0;
  RETURN_IF_ERROR(transaction.WriteSlot(slot));
  return transaction.CommitWrites().GetStatus();
}

// Returns whether it has deleted rows.
Result<bool> ReplicationSlots::DeleteUnusedHistory() {
  SlotTransaction transaction(manager_);
  ASSIGN_OR_RETURN(const auto view, transaction.LockSlot(""));
  ASSIGN_OR_RETURN(const auto slots, ListSlots(*view->snapshot, GetHistoryId()));
  LogIndex first_needed_index = view->applied_index + 1;
  for (const ReplicationSlot& slot : slots) {
    if (!slot.is_lost)
      first_needed_index = std::min(first_needed_index, GetLogIndex(slot.confirmed_lsn));
  }
  ASSIGN_OR_RETURN(const auto keys, ListUnusedHistoryKeys(*view->snapshot, first_needed_index));
  if (keys.empty()) return false;
  for (const std::string& key : keys) RETURN_IF_ERROR(transaction.DeleteRow(key));
  RETURN_IF_ERROR(transaction.CommitWrites().GetStatus());
  return true;
}

}  // namespace tallydb::sql
