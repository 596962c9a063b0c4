#pragma once

// A statement locks the other table of a foreign key only when a check or an action runs, so DDL
// can have changed that table since the statement was planned.

#include <memory>
#include <optional>

#include "sql/executor/execution.h"

namespace tallydb::sql {

// Locks the table that `trigger` reads or writes, and moves to the newest catalog.
Status LockOtherTable(const ExecutionEnvironment& environment, const ReferentialTrigger& trigger);
// Returns true if the queries of `trigger`, which belongs to `plan`, are valid in `catalog`.
bool IsTriggerCurrent(const StatementPlan& plan, const ReferentialTrigger& trigger,
                      const Catalog& catalog);

// Runs one ReferentialTrigger apart from the execution that has queued its events.
class ForeignKeyExecution {
 public:
  // `environment` must outlive the object. `plan`, if it is set, has the trigger at
  // `trigger_index`.
  ForeignKeyExecution(const ExecutionEnvironment& environment, ObjectId constraint_id,
                      CommandKind event, std::shared_ptr<const StatementPlan> plan = nullptr,
                      int trigger_index = 0)
      : environment_(environment),
        constraint_id_(constraint_id),
        event_(event),
        plan_(std::move(plan)),
        trigger_index_(trigger_index) {}

  // Locks the other table, and starts an execution for its definition. Returns null if the foreign
  // key has been dropped.
  Result<Execution*> Start();
  // Requires a successful Start.
  const ReferentialTrigger& GetTrigger() const { return plan_->statement.triggers[trigger_index_]; }

  // Calls Start if necessary: a deferred trigger can run DDL between two checks.
  Status RunDeferredCheck(Record event, const Status& row_lock_status);

 private:
  // Sets plan_ to null if the foreign key has been dropped.
  Status CompilePlan();
  bool IsPlanCurrent() const;

  const ExecutionEnvironment& environment_;
  const ObjectId constraint_id_;
  const CommandKind event_;
  std::shared_ptr<const StatementPlan> plan_;
  int trigger_index_;
  std::optional<Execution> execution_;
};

}  // namespace tallydb::sql
