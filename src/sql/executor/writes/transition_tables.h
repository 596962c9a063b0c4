#pragma once

#include "sql/executor/records/record_store.h"
#include "sql/functions/function.h"

namespace tallydb::sql {

// The rows that one statement has written to one table for one event, without dropped columns.
struct TransitionTables {
  explicit TransitionTables(const ExecutionEnvironment& environment)
      : old_rows(environment), new_rows(environment) {}

  RecordStore old_rows;
  RecordStore new_rows;
  bool has_fired = false;  // A later referential action starts new tables.
};

// A SetFunction. Its arguments are the OID of the running trigger, and whether to read the new
// rows.
Result<std::unique_ptr<RowGenerator>> OpenTransitionTable(EvaluationContext& context,
                                                          Arguments arguments);

}  // namespace tallydb::sql
