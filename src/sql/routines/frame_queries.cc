// The part of Frame that runs statements and expressions.

#include <algorithm>

#include "sql/analyzer/properties.h"
#include "sql/planner/plan.h"
#include "sql/routines/frame.h"
#include "sql/routines/invocation.h"
#include "sql/routines/stored_rows.h"
#include "sql/types/array.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {
namespace {

// Returns the query of a utility statement that, in PostgreSQL, can refer to variables; or null.
const ParseNode* FindQueryWithVariables(const ParseNode& node) {
  const ParseNode* query = nullptr;
  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT) {
    query = node.create_table_as_stmt->query;
  } else if (node.node_case == PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT) {
    query = node.declare_cursor_stmt->query;
  }
  return query != nullptr && IsCompilableStatement(*query) ? query : nullptr;
}

bool IsStringLiteral(const ParseNode& expression_query) {
  if (expression_query.select_stmt->n_target_list != 1) return false;
  const ParseNode& value = *expression_query.select_stmt->target_list[0]->res_target->val;
  return value.node_case == PG_QUERY__NODE__NODE_A_CONST;
}

}  // namespace

class Frame::ExecutionRows final : public RowSource {
 public:
  ExecutionRows(Frame& frame, const EmbeddedQuery& query, const EmbeddedPlan& plan,
                std::span<const Value> parameters)
      : frame_(frame),
        query_(query),
        plan_(plan),
        execution_(*plan.statement, frame.host_->GetEnvironment(), parameters) {}

  Kind GetKind() const override {
    const CommandKind command = plan_.statement->command;
    if (command == CommandKind::kExplain) return Kind::kUtility;
    return command == CommandKind::kSelect ? Kind::kSelect : Kind::kModification;
  }
  bool ReturnsRows() const override { return plan_.statement->returns_rows; }
  bool LocksRows() const override {
    return GetKind() == Kind::kSelect && !plan_.statement->write_command_name.empty();
  }
  bool CanReadSettings() const override { return plan_.statement->plan->has_stable_expression; }
  void RefreshSettings() override { execution_.RefreshSettings(); }
  void SetReadToEnd() override { execution_.SetReadToEnd(); }
  const Type& GetRowType() const override { return plan_.row_type; }
  uint64_t GetRowCount() const override { return execution_.GetRowCount(); }

  Result<bool> FetchRow(std::span<const Value>& row) override {
    const ScopedValue running_query(frame_.running_query_, &query_);
    Result<bool> has_row = execution_.FetchRow();
    if (!has_row.IsOk()) return frame_.AddQueryContext(query_, std::move(has_row).GetStatus());
    row = execution_.GetRow();
    return has_row;
  }

 private:
  Frame& frame_;
  const EmbeddedQuery& query_;
  const EmbeddedPlan& plan_;
  StatementExecution execution_;
};

bool Frame::IsCurrent(const EmbeddedPlan* plan, const Catalog* catalog) const {
  return plan != nullptr && plan->catalog == catalog &&
         std::ranges::all_of(plan->dynamic_types, [&](const auto& entry) {
           return IsSameVersion(GetType(entry.first), entry.second);
         });
}

Result<EmbeddedPlan*> Frame::GetPlan(const EmbeddedQuery& query) {
  const std::shared_ptr<const Catalog>& catalog =
      options_.planned_catalog != nullptr ? *options_.planned_catalog : host_->GetCatalog();
  std::shared_ptr<EmbeddedPlan>& plan = plans_[query.index];
  if (IsCurrent(plan.get(), catalog.get())) [[likely]] {
    return plan.get();
  }
  if (!IsCurrent(query.last_plan.get(), catalog.get())) {
    auto compiled = CompileEmbeddedQuery(
        query, variables_, [&](VariableIndex index) -> const Type& { return GetType(index); },
        catalog);
    if (!compiled.IsOk()) return AddQueryContext(query, std::move(compiled).GetStatus());
    query.last_plan = *std::move(compiled);
  }
  plan = query.last_plan;
  return plan.get();
}

Result<EmbeddedPlan*> Frame::GetLockedPlan(const EmbeddedQuery& query) {
  while (true) {
    ASSIGN_OR_RETURN(EmbeddedPlan* const plan, GetPlan(query));
    RETURN_IF_ERROR(CheckIsAllowed(plan->statement->write_command_name));
    if (options_.planned_catalog != nullptr) return plan;  // It uses no table.
    const ObjectId role_id = host_->GetRoleId();
    Result<bool> is_current =
        host_->LockAndAuthorize(*plan->statement, plan->authorized_role_id == role_id);
    if (!is_current.IsOk()) return AddQueryContext(query, std::move(is_current).GetStatus());
    plan->authorized_role_id = role_id;
    if (*is_current) return plan;
  }
}

Result<EmbeddedPlan*> Frame::GetExpressionPlan(const EmbeddedQuery& query) {
  ASSIGN_OR_RETURN(EmbeddedPlan* const plan, GetPlan(query));
  if (plan->simple_expression == nullptr || plan->statement->routine_type_ids.empty()) return plan;
  RETURN_IF_ERROR(
      host_->RunStatement(IsReadOnly(), [&] { return GetLockedPlan(query).GetStatus(); }));
  return GetPlan(query);
}

Status Frame::CheckIsAllowed(std::string_view write_command_name) const {
  if (!IsReadOnly() || write_command_name.empty()) return {};
  return MakeError(StatusCode::kFeatureNotSupported, "{} is not allowed in a non-volatile function",
                   write_command_name);
}

Result<const EmbeddedPlan*> Frame::FindSimplePlan(const EmbeddedQuery& query) {
  if (query.node->node_case != PG_QUERY__NODE__NODE_SELECT_STMT) return nullptr;
  ASSIGN_OR_RETURN(const EmbeddedPlan* plan, GetPlan(query));
  return plan->simple_expression != nullptr ? plan : nullptr;
}

Status Frame::Evaluate(const EmbeddedQuery& query, TypedValue& result) {
  ASSIGN_OR_RETURN(const EmbeddedPlan* plan, GetExpressionPlan(query));
  if (plan->simple_expression == nullptr) return EvaluateQuery(query, result);
  result.type = &plan->statement->result_columns[0].type;
  RETURN_IF_ERROR(EvaluateSimpleExpression(*plan, *plan->simple_expression, result.value));
  if (plan->simple_expression->routine != nullptr && !result.value.IsNull() &&
      *result.type == GetPlainType(TypeId::kRecord)) {
    result.type = &(returned_record_types_[query.index] = host_->GetLastRecordType());
  }
  return {};
}

Status Frame::AssignExpression(VariableIndex index, const EmbeddedQuery& query) {
  ASSIGN_OR_RETURN(const EmbeddedPlan* plan, GetPlan(query));
  TypedValue input;
  if (plan->extended_variable == index &&
      values_[index].GetBytes().data() == slots_[index].buffer.data()) {
    RETURN_IF_ERROR(
        EvaluateSimpleExpression(*plan, *plan->simple_expression->arguments[1], input.value));
    return AppendToVariable(index, input.value);
  }
  RETURN_IF_ERROR(EvaluateAssignedValue(query, input));
  return Assign(index, input);
}

Status Frame::EvaluateAssignedValue(const EmbeddedQuery& query, TypedValue& result) {
  RETURN_IF_ERROR(Evaluate(query, result));
  result.is_literal = result.type->id == TypeId::kText && IsStringLiteral(*query.node);
  return {};
}

Status Frame::EvaluateSimpleExpression(const EmbeddedPlan& plan, const Expression& expression,
                                       Value& result) {
  const auto evaluate = [&]() -> Status {
    if (plan.statement->plan->statement.needs_snapshot)
      RETURN_IF_ERROR(host_->GetEnvironment().statement->GetReader().TakeSnapshot(
          /*allows_prefix=*/!plan.statement->plan->statement.exports_snapshot));
    evaluator_.Begin(*host_->GetEnvironment().evaluation, values_);
    evaluator_.SetArena(arena_);
    return evaluator_.Evaluate(expression, result);
  };
  if (plan.statement->plan->uses_composite_type) host_->RecordCompositeTypeUse();
  if (plan.calls_routines)
    RETURN_IF_ERROR(host_->CheckExecutePrivileges(plan.statement->plan->called_routines));
  // A function that is not IMMUTABLE must see this routine's writes and the newest commits.
  return (plan.calls_routines || expression.volatility != Volatility::kImmutable) && !IsReadOnly()
             ? host_->RunStatement(/*is_read_only=*/false, evaluate)
             : evaluate();
}

Status Frame::EvaluateQuery(const EmbeddedQuery& query, TypedValue& result) {
  return RunQuery(query, [&](RowSource& rows) -> Status {
    if (rows.GetFields().size() != 1) {
      return MakeError(StatusCode::kSyntaxError, "query returned {} columns",
                       rows.GetFields().size());
    }
    result = {Value(), &rows.GetFields()[0].type};
    row_count_ = 0;
    return rows.VisitRows([&](std::span<const Value> row) -> Status {
      if (++row_count_ > 1) {
        return {StatusCode::kCardinalityViolation, "query returned more than one row"};
      }
      result.value = row[0].CopyTo(arena_);
      return {};
    });
  });
}

Status Frame::RunQuery(const EmbeddedQuery& query, RowConsumer consume, bool can_change_variables) {
  if (query.node->node_case == PG_QUERY__NODE__NODE_CALL_STMT ||
      !IsCompilableStatement(*query.node)) {
    return RunUtility(query, consume);
  }
  return host_->RunStatement(IsReadOnly(), [&]() -> Status {
    ASSIGN_OR_RETURN(const EmbeddedPlan* plan, GetLockedPlan(query));
    ExecutionRows rows(*this, query, *plan,
                       can_change_variables ? CopyUsedVariables(*plan) : values_);
    return consume(rows);
  });
}

Status Frame::RunUtility(const EmbeddedQuery& query, RowConsumer consume) {
  const ParseNode& node = *query.node;
  if (node.node_case == PG_QUERY__NODE__NODE_CALL_STMT) {
    Value outputs;
    ASSIGN_OR_RETURN(const RoutineCall* call,
                     CallProcedure(query, /*can_end_transaction=*/false, outputs));
    StoredRows rows(host_->GetEnvironment(), call->result_type);
    if (rows.ReturnsRows()) RETURN_IF_ERROR(rows.AppendRow(GetElements(outputs)));
    return consume(rows);
  }
  RETURN_IF_ERROR(CheckIsAllowed("a utility statement"));
  RoutineHost::SourceQuery source_query;
  for (const ParseNode* inner_query = FindQueryWithVariables(node);
       inner_query != nullptr && !source_query.plan;) {
    ASSIGN_OR_RETURN(const auto plan,
                     CompileEmbeddedQuery(
                         {query.tree, inner_query, query.visible_names}, variables_,
                         [&](VariableIndex index) -> const Type& { return GetType(index); },
                         host_->GetCatalog()));
    if (plan->used_variables.empty()) break;  // The session compiles the query.
    if (node.node_case != PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT ||
        node.create_table_as_stmt->objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
      return MakeUnsupportedError("a variable in CREATE MATERIALIZED VIEW or DECLARE CURSOR");
    RETURN_IF_ERROR(host_->RunStatement(/*is_read_only=*/false, [&]() -> Status {
      ASSIGN_OR_RETURN(const bool is_current,
                       host_->LockAndAuthorize(*plan->statement, /*is_authorized=*/false));
      if (is_current) source_query = {plan->statement, CopyUsedVariables(*plan)};
      return {};
    }));
  }
  StoredRows rows(host_->GetEnvironment());
  if (node.node_case == PG_QUERY__NODE__NODE_DO_STMT) {
    RETURN_IF_ERROR(RunDo(query, /*can_end_transaction=*/false));
  } else {
    const ScopedValue running_query(running_query_, &query);
    RETURN_IF_ERROR(AddQueryContext(
        query, host_->RunUtility(query.tree, node, source_query,
                                 [&](RowSource& source) { return rows.CopyFrom(source); })));
  }
  return consume(rows);
}

std::span<const Value> Frame::CopyUsedVariables(const EmbeddedPlan& plan) {
  const std::span<Value> copies = arena_.AllocateArray<Value>(values_.size());
  for (const VariableIndex index : plan.used_variables)
    copies[index] = values_[index].CopyTo(arena_);
  return copies;
}

Result<const RoutineCall*> Frame::CallProcedure(const EmbeddedQuery& query,
                                                bool can_end_transaction, Value& result) {
  RETURN_IF_ERROR(CheckIsAllowed("CALL"));
  const ScopedValue running_query(running_query_, &query);
  const RoutineCall* call = nullptr;
  std::span<const Value> arguments;
  RETURN_IF_ERROR(host_->RunStatement(/*is_read_only=*/false, [&]() -> Status {
    ASSIGN_OR_RETURN(const EmbeddedPlan* plan, GetLockedPlan(query));
    call = plan->statement->procedure_call;
    ASSIGN_OR_RETURN(arguments, EvaluateCallArguments(*host_, *plan->statement, values_, arena_));
    return {};
  }));
  RETURN_IF_ERROR(AddQueryContext(
      query, CallRoutine(*host_, *call, arguments, arena_, result, can_end_transaction)));
  return call;
}

Status Frame::RunDo(const EmbeddedQuery& query, bool can_end_transaction) {
  RETURN_IF_ERROR(CheckIsAllowed("DO"));
  const ScopedValue running_query(running_query_, &query);
  return AddQueryContext(query, RunInlineBlock(*host_, *query.node->do_stmt, can_end_transaction));
}

Result<const RoutineCall*> Frame::DescribeCall(const EmbeddedQuery& query) {
  ASSIGN_OR_RETURN(const EmbeddedPlan* plan, GetPlan(query));
  return plan->statement->procedure_call;
}

Result<bool> Frame::CanOpenCursor(const EmbeddedQuery& query) {
  if (query.node->node_case != PG_QUERY__NODE__NODE_SELECT_STMT) return false;
  bool has_modification = false;
  RETURN_IF_ERROR(host_->RunStatement(IsReadOnly(), [&]() -> Status {
    ASSIGN_OR_RETURN(const EmbeddedPlan* plan, GetPlan(query));
    has_modification = plan->statement->plan->has_modification;
    return {};
  }));
  return !has_modification;
}

Result<bool> Frame::HasSideEffectsForEachRow(const EmbeddedQuery& query) {
  if (query.node->node_case != PG_QUERY__NODE__NODE_SELECT_STMT) return false;
  ASSIGN_OR_RETURN(const EmbeddedPlan* embedded, GetPlan(query));
  const StatementPlan& plan = *embedded->statement->plan;
  return !plan.has_modification && !CanInline(*plan.statement.root);
}

Status Frame::OpenCursor(const EmbeddedQuery& query, std::string_view name) {
  return host_->RunStatement(IsReadOnly(), [&]() -> Status {
    if (query.node->node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
      return MakeUnsupportedError("a cursor over a statement other than SELECT");
    }
    ASSIGN_OR_RETURN(const EmbeddedPlan* plan, GetLockedPlan(query));
    if (plan->statement->plan->has_modification) {
      return MakeUnsupportedError("a data-modifying statement in a cursor");
    }
    return host_->OpenCursor(name, plan->statement, CopyUsedVariables(*plan));
  });
}

}  // namespace tallydb::sql
