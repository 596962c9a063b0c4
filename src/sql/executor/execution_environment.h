#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/memory_budget.h"
#include "sql/types/evaluation_context.h"

namespace tallydb {
class StatementScope;
}

namespace tallydb::sql {

class DeferredChecks;
class TransactionCatalog;

// The first execution of one query of a STABLE function during the calling statement.
struct FirstExecution {
  std::optional<std::string> planned_parameters;  // Encoded. Set if it was planned before it ran.
  bool has_long_stream = false;                   // An execution has read much after its first row.
};
using FirstExecutions = std::map<uint64_t, FirstExecution>;  // By StatementPlan::id.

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
  // Set if the statement reads the snapshot of its caller; see Replanner.
  FirstExecutions* first_executions = nullptr;
};

}  // namespace tallydb::sql
