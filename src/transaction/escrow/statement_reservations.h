#pragma once

#include <absl/functional/function_ref.h>

#include "transaction/statement_scope.h"

namespace tallydb {

struct ReservationRequest;

struct RowReservationRequest {
  std::string_view key;
  RemovalPosition read_position;  // As for LockAndFollowRow.
  const ReservationRequest* reservation = nullptr;
  bool expects_row = false;
  bool can_wait = true;
};

enum class ReserveOutcome : uint8_t {
  kReserved,
  kSkipped,  // The row fails the statement's conditions.
  kAbsent,
  kWrittenByStatement,
  kMustWait,            // Only without can_wait.
  kNeedsExclusiveLock,  // The caller must use LockRow and Put.
};

// Writes a row by a reservation, which does not exclude other reservations. It waits until the
// statement's outcome does not depend on the other holders. Then it sets `value` to the newest
// version plus the own deltas, on which `run_statement` tests the conditions and constraints.
Result<ReserveOutcome> ReserveRow(StatementScope& statement, const RowReservationRequest& request,
                                  std::string& value,
                                  absl::FunctionRef<Result<bool>()> run_statement);

}  // namespace tallydb
