#pragma once

#include <optional>

#include "sql/analyzer/statement_builder.h"
#include "sql/executor/execution.h"
#include "sql/planner/planner.h"

namespace tallydb::sql {

// A plan that is built without SQL text, and its one execution.
class InternalStatement {
 public:
  explicit InternalStatement(const Catalog& catalog) : builder_(plan_.statement, &catalog, {}) {}

  StatementBuilder& GetBuilder() { return builder_; }

  // Call once, when the builder has everything that will be executed.
  Status Start(const ExecutionEnvironment& environment) {
    RETURN_IF_ERROR(PlanStatement(builder_, plan_));
    execution_.emplace(plan_).Begin(environment, {});
    return {};
  }

  Execution& GetExecution() { return *execution_; }

  // Returns the evaluator after freeing the values of the previous row.
  Evaluator& BeginRow() {
    execution_->GetEvaluator().ResetArena(arena_);
    return execution_->GetEvaluator();
  }

 private:
  StatementPlan plan_;
  StatementBuilder builder_;
  std::optional<Execution> execution_;
  Arena arena_;
};

}  // namespace tallydb::sql
