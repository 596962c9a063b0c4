#include "transaction/escrow/statement_reservations.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/writes/transaction_buffers.h"

namespace tallydb {
namespace {

// The commit record has three images of a published row instead of one.
bool HasPublishedTable(const Transaction& transaction) {
  const ChangeList* changes = transaction.FindChangeList();
  return changes != nullptr && changes->HasReservedTable();
}

// Returns nullopt if a transaction with `count` reservations cannot have another one.
std::optional<size_t> SelectGrowthLimitBytes(const Transaction& transaction, size_t count) {
  TransactionConnection& connection = transaction.GetConnection();
  if (count >= connection.GetNode().options.maximum_reservation_count) return std::nullopt;
  if (count < kUnreducedReservationCount || !HasPublishedTable(transaction))
    return kRowGrowthLimitBytes;
  // A new primary of release 0.4.0 would not keep the reduced limit for a prepare.
  if (connection.GetGroupFormat() < GroupFormat::kVersion5) return std::nullopt;
  return kReducedRowGrowthLimitBytes;
}

// Returns the share of a row in maximum_reserved_size_bytes. The size bounds of the row's images in
// the commit record are together at most kBoundRatio times the result.
size_t GetReservedSizeBytes(const Transaction& transaction, const ColumnCodec& codec,
                            std::string_view row, std::string_view default_row) {
  constexpr size_t kBoundRatio = 7;
  const size_t size_bytes = row.size() + default_row.size();
  const size_t image_count = HasPublishedTable(transaction) ? 3 : 1;
  // Each column has a byte of default_row, so most rows need no scan.
  if (image_count * (row.size() + kMaximumUncountedSumSizeBytes * default_row.size()) <=
      kBoundRatio * size_bytes)
    return size_bytes;
  return std::max(size_bytes,
                  image_count * GetRowSizeBoundBytes(codec, row, default_row) / kBoundRatio);
}

}  // namespace

Result<ReserveOutcome> ReserveRow(StatementScope& statement, const RowReservationRequest& request,
                                  std::string& value,
                                  absl::FunctionRef<Result<bool>()> run_statement) {
  TransactionConnection& connection = statement.GetConnection();
  StatementRowLocker& row_locker = statement.GetRowLocker();
  ASSIGN_OR_RETURN(Transaction * transaction, statement.EnterTransaction());
  RETURN_IF_ERROR(connection.CheckWritable());
  TransactionNodeContext& node = connection.GetNode();
  ConnectionLocks& locks = connection.GetLocks();
  LockOwner& owner = locks.GetOwner();
  WriteSet& write_set = transaction->GetWriteSet();
  ASSIGN_OR_RETURN(const auto write, write_set.FindWrite(request.key, WriteSet::kAllWrites));
  const auto growth_limit_bytes = SelectGrowthLimitBytes(*transaction, owner.reservations.size());
  if (transaction->GetIsolationLevel() != IsolationLevel::kReadCommitted || !growth_limit_bytes ||
      owner.has_unwritten_reservation || (write && write->mutation.type != kReservationWrite)) {
    return ReserveOutcome::kNeedsExclusiveLock;
  }
  if (write && write->number >= statement.GetVisibleWriteCount())
    return ReserveOutcome::kWrittenByStatement;
  std::optional<size_t> previous_position;
  if (write) {
    previous_position = std::ranges::lower_bound(owner.reservations, write->number, {},
                                                 &HeldReservation::write_number) -
                        owner.reservations.begin();
  }

  const uint64_t write_number = write_set.GetWriteCount();
  const size_t retained_count = owner.reservations.size();
  owner.has_unwritten_reservation = true;
  const absl::Cleanup end_request = [&] {
    owner.has_unwritten_reservation = false;
    row_locker.EndTentativeLock();
  };
  size_t reserved_size_bytes = 0;
  ReservationDecision decision = ReservationDecision::kRowChanged;
  while (decision == ReservationDecision::kRowChanged) {
    const RowLockRequest lock_request{
        .wait_policy = request.can_wait ? WaitPolicy::kWait : WaitPolicy::kSkipLocked,
        .expects_row = request.expects_row,
        .is_tentative = true,
        .is_increment = true};
    std::string moved_key;
    ASSIGN_OR_RETURN(const LockedRowState state,
                     row_locker.LockAndFollowRow(request.key, request.read_position, lock_request,
                                                 value, moved_key));
    if (state == LockedRowState::kSkipped && moved_key.empty()) return ReserveOutcome::kMustWait;
    const std::string_view default_row = request.reservation->reservation.default_row;
    reserved_size_bytes =
        (owner.reservations.empty() ? 0 : owner.reservations.back().total_size_bytes) +
        (write ? default_row.size()
               : GetReservedSizeBytes(*transaction, *node.column_codec, value, default_row));
    if (!moved_key.empty() || reserved_size_bytes > node.options.maximum_reserved_size_bytes) {
      row_locker.UndoLastRowLock(moved_key.empty() ? request.key : moved_key);
      return ReserveOutcome::kNeedsExclusiveLock;
    }
    if (state != LockedRowState::kPresent) return ReserveOutcome::kAbsent;
    transaction->BeginOperation();
    ASSIGN_OR_RETURN(decision,
                     locks.ReserveLockedRow(statement.GetWaiter(), request, write_number,
                                            previous_position, *growth_limit_bytes, value));
  }
  if (decision == ReservationDecision::kUndecided) return ReserveOutcome::kMustWait;
  if (decision == ReservationDecision::kNeedsExclusiveLock)
    return ReserveOutcome::kNeedsExclusiveLock;

  const auto write_reservation = [&]() -> Result<ReserveOutcome> {
    std::string& buffer = transaction->GetBuffers().row_value;
    if (previous_position) {
      buffer.swap(value);
      RETURN_IF_ERROR(ApplyReservation(
          *node.column_codec, owner.reservations[*previous_position].reservation, buffer, value));
    }
    ASSIGN_OR_RETURN(const bool is_match, run_statement());
    if (write_set.GetWriteCount() != write_number) {
      return MakeError(StatusCode::kFeatureNotSupported,
                       "a function in a commutative update has written a row")
          .WithHint("Declare the function VOLATILE.");
    }
    if (!is_match) return ReserveOutcome::kSkipped;
    // Only kMaximumAmount refuses a statement that succeeds.
    if (decision == ReservationDecision::kRefused) return ReserveOutcome::kNeedsExclusiveLock;
    CHECK(owner.reservations.size() == retained_count + 1,
          "a statement that began with {} reservations has {} before its write", retained_count,
          owner.reservations.size());
    owner.reservations.back().total_size_bytes = reserved_size_bytes;
    buffer.clear();
    AppendReservation(buffer, owner.reservations.back().reservation);
    RETURN_IF_ERROR(statement.AddWrite({kReservationWrite, request.key, buffer}));
    ++node.GetCounters().reservation_count;
    return ReserveOutcome::kReserved;
  };
  Result<ReserveOutcome> outcome = write_reservation();
  if (!outcome.IsOk() || *outcome != ReserveOutcome::kReserved) {
    write_set.DiscardWrites(write_number);
    connection.GetPrimary().rows.ReleaseReservations(owner, retained_count);
  }
  return outcome;
}

}  // namespace tallydb
