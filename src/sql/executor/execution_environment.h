#pragma once

#include <string_view>

#include "base/memory_budget.h"
#include "sql/types/evaluation_context.h"

namespace tallydb {
class StatementScope;
}

namespace tallydb::sql {

class DeferredChecks;
class StoredEstimates;
class TransactionCatalog;

// What the executor needs from the session. Everything must outlive the execution.
struct ExecutionEnvironment {
  // The session begins this statement, and holds the table locks.
  StatementScope* statement = nullptr;
  // The executor works on a copy with its own arena.
  const EvaluationContext* evaluation = nullptr;
  // Shared by the sorts, joins and aggregates of the node; they spill when it is exhausted.
  MemoryBudget* memory_budget = nullptr;
  std::string_view spill_directory;
  // If null, a deferred foreign key is checked at the end of the statement like any other.
  DeferredChecks* deferred_checks = nullptr;
  // Required by statements that use a partitioned table or a partition.
  TransactionCatalog* catalog = nullptr;
  // The pointer is set in a plan with calls_routine_per_row, and in the body of a loop over a
  // query; see ScopedPerRowCalls. Can be null.
  StoredEstimates** caller_estimates = nullptr;
};

}  // namespace tallydb::sql
