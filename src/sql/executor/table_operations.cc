#include "sql/executor/table_operations.h"

#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/write_rules.h"
#include "sql/executor/constraint_checks.h"
#include "sql/executor/table_writer.h"
#include "sql/planner/planner.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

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

class PlannedBulkInserter final : public BulkInserter {
 public:
  explicit PlannedBulkInserter(const Catalog& catalog) : statement_(catalog) {}

  Status Start(const Table& table, std::span<const int> column_indexes,
               const ExecutionEnvironment& environment) {
    ASSIGN_OR_RETURN(analyzed_.root,
                     AnalyzeBulkInsert(statement_.GetBuilder(), table, column_indexes));
    return statement_.Start(environment);
  }

  std::span<const TableUse> GetTables() const override { return analyzed_.description.tables; }

  Status InsertRow(std::span<const Value> values) override {
    Execution& execution = statement_.GetExecution();
    RETURN_IF_ERROR(execution.GetStatement().CheckInterrupts());
    execution.GetEvaluator().SetParameters(values);
    ASSIGN_OR_RETURN(Operator* const insert, execution.OpenQuery(*analyzed_.root));
    ASSIGN_OR_RETURN(const bool is_inserted, insert->Next());
    if (is_inserted) ++row_count_;
    return {};
  }

  uint64_t GetRowCount() const override { return row_count_; }

  Status Finish() override {
    Execution& execution = statement_.GetExecution();
    // Statement triggers also fire without a row.
    RETURN_IF_ERROR(execution.GetUserTriggers().BeginWrite(*analyzed_.root->modification));
    RETURN_IF_ERROR(execution.GetUserTriggers().EndWrite(*analyzed_.root->modification));
    return execution.FinishWrites();
  }

 private:
  InternalStatement statement_;
  AnalyzedStatement& analyzed_ = statement_.GetBuilder().GetStatement();
  uint64_t row_count_ = 0;
};

Status VisitKeyedRows(const Table& table, const ExecutionEnvironment& environment,
                      absl::FunctionRef<Status(std::string_view key, RowView row)> visit) {
  ASSIGN_OR_RETURN(const std::unique_ptr<RowCursor> cursor,
                   environment.statement->Scan(MakeKeyspaceRange(table.keyspace),
                                               ScanDirection::kForward, ReadScope::kLatest));
  std::vector<Value> row(table.columns.size());
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) return {};
    RETURN_IF_ERROR(DecodeTableRow(table, cursor->GetValue(), row));
    RETURN_IF_ERROR(visit(cursor->GetKey(), row));
  }
}

// Adds the entries of existing rows to one index.
class IndexBuilder {
 public:
  IndexBuilder(const Catalog& catalog, const Table& table, const Index& index)
      : statement_(catalog),
        table_{.name = table.name,
               .keyspace = table.keyspace,
               .columns = table.columns,
               .indexes = {index}} {
    table_.schema_name = table.schema_name;
    table_.access = table.access;
  }

  Status Start(const ExecutionEnvironment& environment) {
    ASSIGN_OR_RETURN(const WriteRules* rules, GetWriteRules(statement_.GetBuilder(), table_));
    RETURN_IF_ERROR(statement_.Start(environment));
    writer_.emplace(statement_.GetExecution(), *rules);
    return {};
  }

  Status AddRow(std::string_view key, RowView row) {
    const Index& index = table_.indexes[0];
    statement_.BeginRow();
    if (index.IsInverted())
      return writer_->VisitEntries(index, row, key, [&](const IndexEntry& entry) {
        return writer_->InsertEntry(index, entry).GetStatus();
      });
    RETURN_IF_ERROR(writer_->ComputeEntry(index, row, key, entry_));
    ASSIGN_OR_RETURN(const bool is_inserted, writer_->InsertEntry(index, entry_));
    if (is_inserted) return {};
    // A concurrent writer can have indexed this row already.
    std::string value;
    ASSIGN_OR_RETURN(const LockedRowState state, statement_.GetExecution().GetStatement().LockRow(
                                                     entry_.key, {.check_snapshot = false}, value));
    if (!HasValue(state)) return AddRow(key, row);
    if (value == entry_.value) return {};
    return NameConstraint(MakeError(StatusCode::kUniqueViolation,
                                    "could not create unique index \"{}\"", index.name),
                          table_, index.name)
        .WithDetail(writer_->DescribeKey(index, row, "is duplicated"));
  }

 private:
  InternalStatement statement_;
  Table table_;  // Has only the index that is built.
  std::optional<TableWriter> writer_;
  IndexEntry entry_;
};

}  // namespace

Result<std::unique_ptr<BulkInserter>> BulkInserter::Create(
    const Catalog& catalog, const Table& table, std::span<const int> column_indexes,
    const ExecutionEnvironment& environment) {
  auto inserter = std::make_unique<PlannedBulkInserter>(catalog);
  RETURN_IF_ERROR(inserter->Start(table, column_indexes, environment));
  return inserter;
}

Status VisitTableRows(const Table& table, const ExecutionEnvironment& environment,
                      absl::FunctionRef<Status(std::span<const Value>)> visit) {
  return VisitKeyedRows(table, environment,
                        [&](std::string_view, RowView row) { return visit(row); });
}

Status BuildIndex(const Catalog& catalog, const Table& table, const Index& index,
                  const ExecutionEnvironment& environment) {
  IndexBuilder builder(catalog, table, index);
  RETURN_IF_ERROR(builder.Start(environment));
  return VisitKeyedRows(table, environment, [&](std::string_view key, RowView row) {
    return builder.AddRow(key, row);
  });
}

Result<bool> BuildIndexBatch(const Catalog& catalog, const Table& table, const Index& index,
                             std::string& resume_key, size_t maximum_row_count,
                             const ExecutionEnvironment& environment) {
  IndexBuilder builder(catalog, table, index);
  RETURN_IF_ERROR(builder.Start(environment));
  StatementScope& statement = *environment.statement;
  KeyRange range = MakeKeyspaceRange(table.keyspace);
  range.begin = std::max(range.begin, resume_key);
  ASSIGN_OR_RETURN(const std::unique_ptr<RowCursor> cursor,
                   statement.Scan(std::move(range), ScanDirection::kForward, ReadScope::kLatest));
  std::string bytes;
  std::vector<Value> row(table.columns.size());
  for (size_t row_count = 0;; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) return false;
    resume_key = cursor->GetKey();
    if (row_count == maximum_row_count) return true;
    // Only the first row is awaited: a batch that holds no lock cannot deadlock with a writer.
    const RowLockRequest request{
        .mode = RowLockMode::kShare,
        .wait_policy = row_count == 0 ? WaitPolicy::kWait : WaitPolicy::kSkipLocked,
        .check_snapshot = false};
    ASSIGN_OR_RETURN(const LockedRowState state, statement.LockRow(resume_key, request, bytes));
    if (state == LockedRowState::kSkipped) return true;
    if (!HasValue(state)) continue;
    RETURN_IF_ERROR(DecodeTableRow(table, bytes, row));
    RETURN_IF_ERROR(builder.AddRow(resume_key, row));
  }
}

Result<bool> HasShortRow(const Table& table, const ExecutionEnvironment& environment) {
  ASSIGN_OR_RETURN(const auto cursor,
                   environment.statement->Scan(MakeKeyspaceRange(table.keyspace),
                                               ScanDirection::kForward, ReadScope::kLatest));
  for (std::vector<Value> row(table.columns.size());;) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) return false;
    ASSIGN_OR_RETURN(const size_t stored_count, DecodeRow(cursor->GetValue(), row));
    if (stored_count < row.size()) return true;
  }
}

Status ValidateNotNull(const Table& table, int column_index,
                       const ExecutionEnvironment& environment) {
  return VisitTableRows(table, environment, [&](RowView row) -> Status {
    if (!row[column_index].IsNull()) return {};
    return MakeError(StatusCode::kNotNullViolation,
                     "column \"{}\" of relation \"{}\" contains null values",
                     table.columns[column_index].name, table.name);
  });
}

Status ValidateCheck(const Catalog& catalog, const Table& table, const CheckConstraint& check,
                     const ExecutionEnvironment& environment) {
  InternalStatement statement(catalog);
  StatementBuilder& builder = statement.GetBuilder();
  const SlotRange slots = builder.AddTableSlots(table.name, table);
  ASSIGN_OR_RETURN(const Expression* condition,
                   AnalyzeStoredCondition(builder, check.expression, table, slots));
  RETURN_IF_ERROR(statement.Start(environment));
  return VisitTableRows(table, environment, [&](RowView row) -> Status {
    Evaluator& evaluator = statement.BeginRow();
    std::ranges::copy(row, evaluator.GetSlots(slots).begin());
    Value result;
    RETURN_IF_ERROR(evaluator.Evaluate(*condition, result));
    if (result.IsNull() || result.GetBool()) return {};
    return NameConstraint(
        MakeError(StatusCode::kCheckViolation,
                  "check constraint \"{}\" of relation \"{}\" is violated by some row", check.name,
                  table.name),
        table, check.name);
  });
}

Status ValidateForeignKey(const Catalog& catalog, const Table& table, const ForeignKey& foreign_key,
                          const ExecutionEnvironment& environment) {
  InternalStatement statement(catalog);
  ASSIGN_OR_RETURN(const ReferentialTrigger* trigger,
                   GetChildTrigger(statement.GetBuilder(), table, foreign_key));
  Query*& lookup = statement.GetBuilder().GetStatement().root;
  ASSIGN_OR_RETURN(lookup, MakeUnlockedParentLookup(statement.GetBuilder(), *trigger));
  RETURN_IF_ERROR(statement.Start(environment));
  Execution& execution = statement.GetExecution();
  TriggerQueue& queue = execution.GetTriggerQueue();
  return VisitKeyedRows(table, environment, [&](std::string_view key, RowView row) -> Status {
    // An existing parent needs no lock: a transaction that removes it either enforces the
    // constraint already, or waits for the caller's table lock.
    std::ranges::transform(foreign_key.column_indexes,
                           execution.GetEvaluator().GetSlots(trigger->key_slots).begin(),
                           [&](int index) { return row[index]; });
    ASSIGN_OR_RETURN(Operator* const parents, execution.OpenQuery(*lookup));
    ASSIGN_OR_RETURN(const bool has_parent, parents->Next());
    if (has_parent) return {};
    RETURN_IF_ERROR(queue.Add(*trigger, key, {}, row));
    return queue.RunAll();
  });
}

Status RewriteTable(const Catalog& catalog, const Table& old_table, const Table& new_table,
                    std::span<const std::string> expressions,
                    const ExecutionEnvironment& environment) {
  InternalStatement statement(catalog);
  StatementBuilder& builder = statement.GetBuilder();
  const SlotRange old_slots = builder.AddTableSlots(old_table.name, old_table);
  ExpressionList values;
  for (const Column& column : new_table.columns) {
    const size_t index = values.size();
    Expression* value = nullptr;
    if (index < expressions.size() && !expressions[index].empty()) {
      ASSIGN_OR_RETURN(value,
                       AnalyzeStoredExpression(builder, expressions[index], &old_table, old_slots));
    } else if (index < old_table.columns.size() && !column.is_dropped) {
      value = builder.MakeSlot(old_slots.begin + static_cast<int>(index));
    }
    ASSIGN_OR_RETURN(values.emplace_back(), value != nullptr ? builder.CoerceToColumn(value, column)
                                                             : MakeDefaultValue(builder, column));
  }
  Table validated_table = new_table;  // Existing rows need not satisfy a NOT VALID constraint.
  std::erase_if(validated_table.checks,
                [](const CheckConstraint& check) { return !check.is_validated; });
  ASSIGN_OR_RETURN(const WriteRules* rules, GetWriteRules(builder, validated_table));
  RETURN_IF_ERROR(statement.Start(environment));
  TableWriter writer(statement.GetExecution(), *rules);
  std::vector<Value> new_row(values.size());
  return VisitTableRows(old_table, environment, [&](RowView row) -> Status {
    Evaluator& evaluator = statement.BeginRow();
    std::ranges::copy(row, evaluator.GetSlots(old_slots).begin());
    RETURN_IF_ERROR(evaluator.EvaluateAll(values, new_row.data()));
    RETURN_IF_ERROR(CompleteAndCheckRow(*rules, new_row, evaluator));
    return writer.Insert(new_row);
  });
}

Result<Value> EvaluateStandaloneExpression(const ParseNode& expression, Type type,
                                           EvaluationContext& context,
                                           std::span<const Value> parameters) {
  AnalyzedStatement statement;
  std::vector<Type>& parameter_types = statement.description.parameter_types;
  for (const Value& parameter : parameters) parameter_types.push_back({parameter.GetType()});
  StatementBuilder builder(statement, &context.session->GetCatalog(), /*text=*/{});
  Scope scope{builder};
  ASSIGN_OR_RETURN(Expression * value,
                   AnalyzeExpression(scope, expression,
                                     {.name = "this expression", .allows_subqueries = false}));
  if (value->type.id != TypeId::kUnknown) {  // A literal is read with the modifier of `type`.
    if (!type.descriptor) {
      ASSIGN_OR_RETURN(value, builder.CoerceArgument(value, type.id, "this statement"));
    }
  }
  ASSIGN_OR_RETURN(value, builder.Coerce(value, type, CastContext::kAssignment));
  if (parameter_types.size() > parameters.size()) {
    return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}",
                     parameter_types.size());
  }
  // Analysis can have given a type to a string that had none.
  std::vector<Value> typed_parameters(parameters.size());
  for (size_t index = 0; index < parameters.size(); ++index) {
    typed_parameters[index] = parameters[index];
    if (parameters[index].GetType() == parameter_types[index].id) continue;
    RETURN_IF_ERROR(CastValue(context, parameters[index], parameter_types[index],
                              CastContext::kImplicit, typed_parameters[index]));
  }
  Evaluator evaluator;
  evaluator.Begin(context, typed_parameters);
  Value result;
  RETURN_IF_ERROR(evaluator.Evaluate(*value, result));
  return result.CopyTo(*context.arena);
}

}  // namespace tallydb::sql
