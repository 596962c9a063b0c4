#include "sql/executor/index_builds/table_operations.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/executor/index_builds/index_builder.h"
#include "sql/executor/internal_statement.h"
#include "sql/executor/records/memory_reservation.h"
#include "sql/executor/writes/change_recorder.h"
#include "sql/executor/writes/constraint_checks.h"
#include "sql/executor/writes/table_writer.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

class PlannedBulkInserter final : public BulkInserter {
 public:
  explicit PlannedBulkInserter(const Catalog& catalog) : statement_(catalog) {}

  Status Start(const Table& table, std::span<const int> column_indexes,
               const ExecutionEnvironment& environment) {
    ASSIGN_OR_RETURN(analyzed_.root, AnalyzeRowWrite(statement_.GetBuilder(), CommandKind::kInsert,
                                                     table, column_indexes));
    StatementScope& statement = *environment.statement;
    const Catalog& catalog = statement_.GetBuilder().GetCatalog();
    for (const Table* target :
         table.IsPartitioned() ? catalog.GetPartitions(table.id).ListAll() : std::vector{&table}) {
      if (!environment.catalog->HasUncommittedKeyspace(*target)) continue;
      RETURN_IF_ERROR(statement.LockTable(target->id, TableLockMode::kAccessExclusive));
      RETURN_IF_ERROR(statement.DeclarePrivateKeyspace(target->keyspace));
      for (const Index& index : target->indexes)
        RETURN_IF_ERROR(statement.DeclarePrivateKeyspace(index.keyspace));
    }
    // With its catalog, a call in a default can be inlined, as for INSERT.
    if (const auto& current_catalog = environment.catalog->Get();
        current_catalog.get() == &catalog) {
      for (RoutineCall& call : analyzed_.routine_calls) call.catalog = current_catalog;
    }
    RETURN_IF_ERROR(statement_.Start(environment));
    for (const RoutineCall* call : analyzed_.inlined_calls) {
      RoutineCaller& caller = environment.evaluation->session->GetRoutineCaller();
      RETURN_IF_ERROR(caller.CheckExecutePrivileges({&call->routine, 1}));
    }
    return analyzed_.needs_snapshot ? statement.GetReader().TakeSnapshot() : MakeOkStatus();
  }

  std::span<const TableUse> GetTables() const override { return analyzed_.description.tables; }

  Status InsertRow(std::span<const Value> values) override {
    Execution& execution = statement_.GetExecution();
    RETURN_IF_ERROR(execution.GetStatement().CheckInterrupts());
    execution.GetEvaluator().SetParameters(values);
    if (!execution.IsBulkLoad()) {
      // A smaller load commits faster as an ordinary transaction.
      constexpr size_t kMinimumBulkLoadSizeBytes = 512 << 10;
      for (const Value& value : values)
        input_size_bytes_ += sizeof(Value) + (value.HasBytes() ? value.GetBytes().size() : 0);
      if (input_size_bytes_ >= kMinimumBulkLoadSizeBytes) execution.MarkAsBulkLoad();
    }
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
  size_t input_size_bytes_ = 0;
};

Status VisitKeyedRows(const Table& table, const ExecutionEnvironment& environment,
                      absl::FunctionRef<Status(std::string_view key, RowView row)> visit,
                      const LatestState* pinned_state = nullptr) {
  ASSIGN_OR_RETURN(
      const std::unique_ptr<RowCursor> cursor,
      environment.statement->Scan(MakeKeyspaceRange(table.keyspace), ScanDirection::kForward,
                                  ReadScope::kLatest, pinned_state));
  std::vector<Value> row(table.columns.size());
  const std::shared_ptr<RelationUsage> usage = GetThreadRelationUsage(table.id);
  usage->Add(UsageCounter::kScans);
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) return {};
    usage->Add(UsageCounter::kReadRows);
    RETURN_IF_ERROR(DecodeTableRow(table, cursor->GetValue(), row));
    RETURN_IF_ERROR(visit(cursor->GetKey(), row));
  }
}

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

Result<bool> IsSmallTable(const Table& table, const ExecutionEnvironment& environment) {
  constexpr size_t kMaximumRowCount = 1000;
  constexpr size_t kMaximumSizeBytes = 1 << 20;
  ASSIGN_OR_RETURN(const auto cursor,
                   environment.statement->Scan(MakeKeyspaceRange(table.keyspace),
                                               ScanDirection::kForward, ReadScope::kLatest));
  size_t size_bytes = 0;
  for (size_t row_count = 0; row_count <= kMaximumRowCount && size_bytes <= kMaximumSizeBytes;
       ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) return true;
    size_bytes += cursor->GetValue().size();
  }
  return false;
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
  ASSIGN_OR_RETURN(
      const Expression* condition,
      AnalyzeStoredCondition(builder, check.expression, check.conversion_rules, table, slots));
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
  // Most rows of a ledger share their parent with others.
  constexpr size_t kCheckedKeyOverheadBytes = 64;
  constexpr size_t kMaximumCheckedKeysSizeBytes = 15 << 20;  // Bounds the pause for a rehash.
  absl::flat_hash_set<std::string> checked_keys;
  MemoryReservation reservation;
  size_t checked_size_bytes = 0;
  std::string parent_key;
  // Children and parents are read from one state: a writer that keeps the foreign key of an orphan
  // does not check it, so a later version of that row proves nothing.
  ASSIGN_OR_RETURN(const LatestState state, environment.statement->GetReader().PinLatestState());
  const auto check_row = [&](std::string_view /*key*/, RowView row) -> Status {
    parent_key.clear();
    for (const int index : foreign_key.column_indexes) {
      if (row[index].IsNull()) return {};
      AppendRowValue(parent_key, row[index]);
    }
    if (checked_keys.contains(parent_key)) return {};
    if (const size_t size_bytes = checked_size_bytes + parent_key.size() + kCheckedKeyOverheadBytes;
        size_bytes <= kMaximumCheckedKeysSizeBytes &&
        reservation.TryGrowTo(*environment.memory_budget, size_bytes)) {
      checked_keys.insert(parent_key);
      checked_size_bytes = size_bytes;
    }
    // An existing parent needs no lock: a transaction that removes it either enforces the
    // constraint already, or waits for the caller's table lock.
    std::ranges::transform(foreign_key.column_indexes,
                           execution.GetEvaluator().GetSlots(trigger->key_slots).begin(),
                           [&](int index) { return row[index]; });
    queue.SetScanState(&state);
    ASSIGN_OR_RETURN(Operator* const parents, execution.OpenQuery(*lookup));
    ASSIGN_OR_RETURN(const bool has_parent, parents->Next());
    queue.SetScanState(nullptr);
    return has_parent ? MakeOkStatus() : queue.RequireParent(*trigger);
  };
  return VisitKeyedRows(table, environment, check_row, &state);
}

Status RewriteTable(const Catalog& catalog, const Table& old_table, const Table& new_table,
                    std::span<const std::string> expressions,
                    const ExecutionEnvironment& environment) {
  RETURN_IF_ERROR(RecordOwnReservations(environment, old_table));
  InternalStatement statement(catalog);
  StatementBuilder& builder = statement.GetBuilder();
  const SlotRange old_slots = builder.AddTableSlots(old_table.name, old_table);
  ExpressionList values;
  for (const Column& column : new_table.columns) {
    const size_t index = values.size();
    Expression* value = nullptr;
    if (index < expressions.size() && !expressions[index].empty()) {
      ASSIGN_OR_RETURN(
          value, AnalyzeStoredExpression(builder, expressions[index], ConversionRules::kVersion5,
                                         &old_table, old_slots));
    } else if (index < old_table.columns.size() && !column.is_dropped) {
      value = builder.MakeSlot(old_slots.begin + static_cast<int>(index));
    }
    ASSIGN_OR_RETURN(values.emplace_back(), value != nullptr
                                                ? builder.GetCoercer().CoerceToColumn(value, column)
                                                : MakeDefaultValue(builder, column));
  }
  Table validated_table = new_table;  // Existing rows need not satisfy a NOT VALID constraint.
  std::erase_if(validated_table.checks,
                [](const CheckConstraint& check) { return !check.is_validated; });
  ASSIGN_OR_RETURN(const WriteRules* rules, GetWriteRules(builder, validated_table));
  RETURN_IF_ERROR(statement.Start(environment));
  TableWriter writer(statement.GetExecution(), *rules);
  std::vector<Value> new_row(values.size());
  SortedLoad rows(*environment.statement, new_table.keyspace, /*detects_duplicates=*/true,
                  *environment.memory_budget);
  std::deque<SortedLoad> entries;  // Parallel to the indexes.
  for (const Index& index : validated_table.indexes)
    entries.emplace_back(*environment.statement, index.keyspace, index.is_unique,
                         *environment.memory_budget);
  std::string encoded_row;
  RETURN_IF_ERROR(VisitTableRows(old_table, environment, [&](RowView row) -> Status {
    Evaluator& evaluator = statement.BeginRow();
    std::ranges::copy(row, evaluator.GetSlots(old_slots).begin());
    RETURN_IF_ERROR(evaluator.EvaluateAll(values, new_row.data()));
    RETURN_IF_ERROR(CompleteAndCheckRow(*rules, new_row, evaluator));
    ASSIGN_OR_RETURN(const std::string_view key, writer.ComputeRowKey(new_row));
    for (size_t i = 0; i < entries.size(); ++i) {
      RETURN_IF_ERROR(writer.VisitEntries(
          validated_table.indexes[i], new_row, key,
          [&](const IndexEntry& entry) { return entries[i].AddRow(entry.key, entry.value); }));
    }
    encoded_row.clear();
    RETURN_IF_ERROR(TryAppendRow(encoded_row, new_row));
    return rows.AddRow(key, encoded_row);
  }));
  RETURN_IF_ERROR(FinishSortedLoad(rows, validated_table, writer, *environment.statement));
  for (SortedLoad& load : entries)
    RETURN_IF_ERROR(FinishSortedLoad(load, validated_table, writer, *environment.statement));
  return {};
}

Result<Value> EvaluateStandaloneExpression(const ParseNode& expression, Type type,
                                           EvaluationContext& context,
                                           std::span<const Value> parameters,
                                           StatementScope* statement_scope) {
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
      ASSIGN_OR_RETURN(value,
                       builder.GetCoercer().CoerceArgument(value, type.id, "this statement"));
    }
  }
  ASSIGN_OR_RETURN(value, builder.GetCoercer().Coerce(value, type, CastContext::kAssignment));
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
  if (statement.needs_snapshot && statement_scope != nullptr)
    RETURN_IF_ERROR(statement_scope->GetReader().TakeSnapshot());
  Evaluator evaluator;
  evaluator.Begin(context, typed_parameters);
  Value result;
  RETURN_IF_ERROR(evaluator.Evaluate(*value, result));
  return result.CopyTo(*context.arena);
}

Status DeleteAllRows(const Table& table, StatementScope& statement) {
  const auto delete_keys = [&](KeyspaceId keyspace, bool needs_lock) -> Status {
    ASSIGN_OR_RETURN(
        const auto cursor,
        statement.Scan(MakeKeyspaceRange(keyspace), ScanDirection::kForward, ReadScope::kLatest));
    for (std::string unused_value;;) {
      ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
      if (!has_row) return {};
      const std::string key(cursor->GetKey());
      if (needs_lock)
        RETURN_IF_ERROR(
            statement.GetRowLocker()
                .LockRow(key, {.mode = RowLockMode::kUpdate, .rejects_new_row = true}, unused_value)
                .GetStatus());
      RETURN_IF_ERROR(statement.Delete(key));
    }
  };
  RETURN_IF_ERROR(delete_keys(table.keyspace, /*needs_lock=*/true));
  for (const Index& index : table.indexes)
    RETURN_IF_ERROR(delete_keys(index.keyspace, index.is_unique));
  return {};
}

}  // namespace tallydb::sql
