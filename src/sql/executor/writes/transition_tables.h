#pragma once

#include "sql/evaluator/routine_caller.h"
#include "sql/executor/records/record_store.h"

namespace tallydb::sql {

// The rows that one statement has written to one table for one event, without dropped columns.
struct TransitionTables {
  explicit TransitionTables(const ExecutionEnvironment& environment)
      : old_rows(environment), new_rows(environment) {}

  RecordStore old_rows;
  RecordStore new_rows;
  bool has_fired = false;  // A later referential action starts new tables.
};

// Fails unless `call`, which can be null, is a call of the trigger `trigger_id`.
Result<std::unique_ptr<RowGenerator>> ReadTransitionTable(const TriggerCall* call,
                                                          ObjectId trigger_id, bool reads_new_rows);

}  // namespace tallydb::sql
