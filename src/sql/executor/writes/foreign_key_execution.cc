#include "sql/executor/writes/foreign_key_execution.h"

#include "sql/analyzer/write_rules.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/planner/planner.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {

Status LockOtherTable(const ExecutionEnvironment& environment, const ReferentialTrigger& trigger) {
  if (trigger.child_table == trigger.parent_table) return {};
  StatementScope& statement = *environment.statement;
  const ObjectId table_id = (trigger.IsOnChild() ? trigger.parent_table : trigger.child_table)->id;
  RETURN_IF_ERROR(statement.LockTable(table_id, trigger.action != nullptr
                                                    ? TableLockMode::kRowExclusive
                                                    : TableLockMode::kRowShare));
  RETURN_IF_ERROR(environment.catalog->RefreshCatalog());
  if (trigger.action != nullptr) environment.evaluation->session->RecordUnplannedWrite(table_id);
  if (statement.GetIsolationLevel() == IsolationLevel::kReadCommitted) return {};
  return environment.catalog->CheckSnapshotCoversTable(statement, table_id);
}

bool IsTriggerCurrent(const StatementPlan& plan, const ReferentialTrigger& trigger,
                      const Catalog& catalog) {
  // An action also depends on domains, partitions and further foreign keys.
  return plan.catalog.get() == &catalog ||
         (trigger.action == nullptr &&
          catalog.FindTable(trigger.child_table->id) == trigger.child_table &&
          catalog.FindTable(trigger.parent_table->id) == trigger.parent_table);
}

Status ForeignKeyExecution::CompilePlan() {
  plan_.reset();
  const auto plan = std::make_shared<StatementPlan>();
  plan->catalog = environment_.catalog->Get();
  const ReferencingKey key = plan->catalog->FindForeignKey(constraint_id_);
  if (key.foreign_key == nullptr) return {};
  StatementBuilder builder(plan->statement, plan->catalog.get(), {});
  ASSIGN_OR_RETURN(const ReferentialTrigger* trigger,
                   GetReferentialTrigger(builder, *key.child_table, *key.foreign_key, event_));
  RETURN_IF_ERROR(PlanStatement(builder, *plan));
  plan_ = plan;
  trigger_index_ = trigger->index;
  return {};
}

bool ForeignKeyExecution::IsPlanCurrent() const {
  return IsTriggerCurrent(*plan_, GetTrigger(), *environment_.catalog->Get());
}

Result<Execution*> ForeignKeyExecution::Start() {
  execution_.reset();
  if (plan_ == nullptr) RETURN_IF_ERROR(CompilePlan());
  if (plan_ == nullptr) return nullptr;
  RETURN_IF_ERROR(LockOtherTable(environment_, GetTrigger()));
  if (!IsPlanCurrent()) RETURN_IF_ERROR(CompilePlan());
  if (plan_ == nullptr) return nullptr;
  execution_.emplace(*plan_).Begin(environment_, {});
  return &*execution_;
}

Status ForeignKeyExecution::RunDeferredCheck(Record event, const Status& row_lock_status) {
  if (!execution_ || !IsPlanCurrent()) RETURN_IF_ERROR(Start().GetStatus());
  if (!execution_) return {};
  return execution_->GetTriggerQueue().RunTrigger(GetTrigger(), event, /*can_be_outdated=*/true,
                                                  row_lock_status);
}

}  // namespace tallydb::sql
