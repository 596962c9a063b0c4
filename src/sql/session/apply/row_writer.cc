#include "sql/session/apply/row_writer.h"

#include "sql/analyzer/query_analyzer.h"
#include "sql/executor/operators/operators.h"
#include "sql/session/prepared_statement.h"

namespace tallydb::sql {
namespace {

bool CanUsePrivileges(const Expression* expression) {
  return expression->routine != nullptr || IsUserDefinedType(expression->type) ||
         expression->volatility == Volatility::kVolatile ||
         std::ranges::any_of(expression->arguments, CanUsePrivileges);
}

// The constraints of a partition run as the owner of its partitioned table.
Status CheckPartitionGainsNoPrivileges(const Catalog& catalog, const Table& table,
                                       const WriteRules& rules) {
  const Table& partition = *rules.table;
  if (catalog.HasPrivilegesOfRole(partition.access.owner_id, table.access.owner_id)) return {};
  for (size_t index = 0; index < rules.checks.size(); ++index) {
    const CheckConstraint& check = partition.checks[index];
    if (check.inherited_id != kNoObjectId || !CanUsePrivileges(rules.checks[index])) continue;
    return MakeError(StatusCode::kInsufficientPrivilege,
                     "constraint \"{}\" of partition \"{}\" would run as the owner of \"{}\"",
                     check.name, partition.name, table.name)
        .WithHint("Give both tables the same owner.");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<RowWriter>> RowWriter::Create(ApplySession& session, const Catalog& catalog,
                                                     CommandKind command, const Table& table,
                                                     std::span<const int> column_indexes) {
  auto writer = std::make_unique<RowWriter>(session, catalog);
  SessionContext& context = session.GetContext();
  StatementBuilder& builder = writer->statement_.GetBuilder();
  AnalyzedStatement& analyzed = builder.GetStatement();
  ASSIGN_OR_RETURN(analyzed.root, AnalyzeRowWrite(builder, command, table, column_indexes,
                                                  session.GetSubscription().id));
  for (const WriteRules& rules : analyzed.write_rules)
    RETURN_IF_ERROR(CheckPartitionGainsNoPrivileges(catalog, table, rules));
  // Only its check of privileges matters, because the caller has the lock.
  RETURN_IF_ERROR(LockTables(context, catalog, analyzed.description.tables).GetStatus());
  RETURN_IF_ERROR(writer->statement_.Start(context.GetEnvironment()));
  RETURN_IF_ERROR(context.GetRoutineCaller().CheckExecutePrivileges(
      writer->statement_.GetExecution().GetPlan().called_routines));
  return writer;
}

Result<bool> RowWriter::WriteRow(const RowFinder* old_row, std::span<const Value> values) {
  Execution& execution = statement_.GetExecution();
  if (const uint64_t number = session_.GetTransactionNumber();
      std::exchange(transaction_number_, number) != number) {
    execution.End();
    execution.Begin(session_.GetContext().GetEnvironment(), {});
  }
  const Query& query = *execution.GetPlan().statement.root;
  Evaluator& evaluator = execution.GetEvaluator();
  evaluator.SetParameters(values);
  if (old_row != nullptr) {
    const Source& target = *query.modification->target;
    evaluator.GetSlot(target.key_slot) = Value::MakeBytes(TypeId::kBytea, old_row->GetKey());
    std::ranges::copy(old_row->GetRow(), evaluator.GetSlots(target.columns).begin());
  }
  ASSIGN_OR_RETURN(Operator* const write, execution.OpenQuery(query));
  ASSIGN_OR_RETURN(const bool is_written, write->Next());
  if (is_written || NeedsKeyLock(*write)) return is_written;
  return MakeError(StatusCode::kTriggeredDataChangeViolation,
                   "a function has changed the row of table \"{}\" that the source updates",
                   query.modification->target->table->name);
}

Status RowWriter::DeferKeyChecks() {
  const ScopedValue<std::optional<bool>> mode(
      session_.GetContext().GetBlock().GetDeferredChecks().GetModes().are_all_deferred, true);
  return statement_.GetExecution().FinishWrites();
}

}  // namespace tallydb::sql
