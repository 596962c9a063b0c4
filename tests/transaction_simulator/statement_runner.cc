#include "statement_runner.h"

#include "base/fiber.h"
#include "transaction/escrow/statement_reservations.h"
#include "transaction/testing/text_column_codec.h"

namespace tallydb::transaction_simulator {
namespace {

using KeptLock = std::optional<ModelLock::Mode>;

// Returns the row after the operation.
OptionalRow SetReply(Operation& operation, OptionalRow row) {
  operation.observed_row = row;
  operation.effect = operation.Apply(row);
  return row;
}

Result<ReserveOutcome> ReserveIncrement(StatementScope& statement, Operation& operation) {
  ReservationRequest request;
  AddIncrement(request, /*column_index=*/0, operation.delta, {0, kMaximumBalance},
               {.minimum = operation.minimum_balance});
  auto& columns = request.reservation.columns;
  if (operation.tested_flag) columns.push_back({StoredPosition{1}, kColumnRead});
  if (operation.assigned_flag) {
    columns.push_back({.position = StoredPosition{1},
                       .uses = kColumnAssigned,
                       .assigned_value = fmt::format(" {}", *operation.assigned_flag)});
  }
  request.matching_values.resize(columns.size());
  SetReply(operation, std::nullopt);
  std::string value;
  return ReserveRow(
      statement,
      {MakeRowKey(operation.row_index), statement.GetReader().GetNewestKnownPosition(), &request},
      value, [&] {
        SetReply(operation, DecodeRow(value));
        return operation.effect == Effect::kWritten;
      });
}

}  // namespace

Result<KeptLock> RunOperation(StatementScope& statement, Operation& operation, bool uses_escrow) {
  const std::string key = MakeRowKey(operation.row_index);
  std::string value;
  if (operation.kind == Operation::Kind::kRead) {
    ASSIGN_OR_RETURN(const bool is_present, statement.Get(key, value));
    SetReply(operation, is_present ? OptionalRow(DecodeRow(value)) : std::nullopt);
    return KeptLock();
  }
  if (operation.kind == Operation::Kind::kInsert) {
    ASSIGN_OR_RETURN(const bool is_inserted,
                     statement.Insert(key, EncodeRow(SetReply(operation, std::nullopt))));
    if (is_inserted) return KeptLock(ModelLock::Mode::kUpdate);
    SetReply(operation, Row());
    return KeptLock();
  }
  if (operation.kind == Operation::Kind::kIncrement && uses_escrow) {
    ASSIGN_OR_RETURN(const ReserveOutcome outcome, ReserveIncrement(statement, operation));
    if (outcome == ReserveOutcome::kReserved) return KeptLock(ModelLock::Mode::kReservation);
    if (outcome != ReserveOutcome::kNeedsExclusiveLock) return KeptLock();
  }
  const bool is_lock_only = operation.kind == Operation::Kind::kLockedRead;
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockRow(
                       key, {.mode = operation.lock_mode, .is_lock_only = is_lock_only}, value));
  const OptionalRow new_row =
      SetReply(operation, HasValue(state) ? OptionalRow(DecodeRow(value)) : std::nullopt);
  if (operation.effect == Effect::kWritten) {
    RETURN_IF_ERROR(new_row ? statement.Put(key, EncodeRow(new_row)) : statement.Delete(key));
  } else if (!is_lock_only || !HasValue(state)) {
    statement.GetRowLocker().UndoLastRowLock(key);
    return KeptLock();
  }
  return KeptLock(static_cast<ModelLock::Mode>(operation.lock_mode));
}

Result<std::vector<Operation>> ScanRows(StatementScope& statement, ScanDirection direction) {
  std::vector<Operation> reads(kMaximumRowCount);
  for (size_t index = 0; index < reads.size(); ++index) reads[index].row_index = index;
  RETURN_IF_ERROR(statement.GetReader().TakeSnapshot());
  SleepFor(std::chrono::microseconds(200));  // The scan must not see the commits of this time.
  ASSIGN_OR_RETURN(const auto cursor, statement.Scan(MakeKeyspaceRange(kRowKeyspace), direction));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) return reads;
    reads[DecodeRowIndex(cursor->GetKey())].observed_row = DecodeRow(cursor->GetValue());
  }
}

}  // namespace tallydb::transaction_simulator
