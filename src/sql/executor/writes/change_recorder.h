#pragma once

#include "sql/executor/execution.h"
#include "sql/executor/table_layout.h"
#include "transaction/writes/change_list.h"

namespace tallydb::sql {

// Adds the writes of one table to the change list of the transaction, if the table is published or
// can be published before the commit. Each write requires its table lock.
class ChangeRecorder {
 public:
  ChangeRecorder(Execution& execution, const WriteRules& rules)
      : execution_(execution), table_(*rules.table), is_published_(rules.is_published) {}

  // Call before the write of the row `key`. `old_row` is empty for kInsert, `new_row` for kDelete.
  Status RecordWrite(ChangeType type, std::string_view key, RowView old_row, RowView new_row);
  // Call before a reservation, which the commit lists. If false, the row needs an exclusive lock.
  Result<bool> RecordReservation();

 private:
  Result<bool> ShouldListChange();
  Status BeginChange(ChangeType type);

  Execution& execution_;
  const Table& table_;
  const bool is_published_;
  // The transaction number and catalog version for which the table is known to be unlisted.
  std::pair<uint64_t, LogIndex> unlisted_state_;
  ChangeType checked_type_ = ChangeType::kInsert;  // The replica identity suffices for it.
};

// The commit would list a reservation after every other change, and so with later definitions.
// This replaces each one by a write under an exclusive row lock, which is listed at once.
// An open execution would regard that write as a later update of the row, so each table must first
// pass `check_table_is_unused`.
Status ConvertReservationsToWrites(const ExecutionEnvironment& environment,
                                   absl::FunctionRef<Status(ObjectId)> check_table_is_unused);
// Lists the transaction's reservations in `table` as updates. Call before its keyspace is replaced.
Status RecordOwnReservations(const ExecutionEnvironment& environment, const Table& table);
// Call before the tables are truncated.
Status RecordTruncation(const ExecutionEnvironment& environment,
                        std::span<const ObjectId> table_ids, bool is_cascade,
                        bool restarts_identity);

}  // namespace tallydb::sql
