#include "sql/routines/sql_routine.h"

#include <algorithm>

#include "base/interrupt_scope.h"
#include "sql/analyzer/function_inlining.h"
#include "sql/analyzer/routine_resolution.h"
#include "sql/planner/plan.h"
#include "sql/routines/routine_cache.h"

namespace tallydb::sql {
namespace {

// Checks the fields if `target` is a named composite type and `source` is a record.
Status CheckRecordCast(const Type& source, const Type& target) {
  const std::vector<Field>* fields = FindFields(source);
  if (source.id != TypeId::kRecord || target.id != TypeId::kRecord || !IsUserDefinedType(target))
    return {};
  // A row constructor makes text of a literal without a type.
  const auto is_castable = [](const Field& from, const Field& to) {
    return from.type.id == TypeId::kText || CanCoerce(from.type, to.type, CastContext::kAssignment);
  };
  if (fields != nullptr && std::ranges::equal(*fields, *FindFields(target), is_castable)) return {};
  return MakeError(StatusCode::kCannotCoerce, "cannot cast type record to {}", FormatType(target));
}

// Returns whether the only column of the last statement is the whole result; otherwise its columns
// are the fields of the result. `columns` is null if it returns no rows.
Result<bool> MatchResultColumns(const std::vector<Field>* columns, const Type& type,
                                bool is_procedure) {
  const auto is_assignable = [](const Type& source, const Type& target) {
    return CanCoerce(source, target, CastContext::kAssignment);
  };
  const auto make_error = [&](std::string detail) {
    return MakeError(StatusCode::kInvalidFunctionDefinition,
                     "return type mismatch in function declared to return {}", FormatType(type))
        .WithDetail(std::move(detail));
  };
  if (columns == nullptr) return make_error("The last statement must return rows.");
  if (columns->size() == 1 && !is_procedure && is_assignable(columns->front().type, type)) {
    RETURN_IF_ERROR(CheckRecordCast(columns->front().type, type));
    return true;
  }
  const std::vector<Field>* fields = FindFields(type);
  if (type.id == TypeId::kRecord &&
      (fields == nullptr ||
       std::ranges::equal(*columns, *fields, is_assignable, &Field::type, &Field::type))) {
    return false;
  }
  std::vector<std::string> type_names;
  for (const Field& column : *columns) type_names.push_back(FormatType(column.type));
  return make_error(fmt::format("The last statement returns ({}).", fmt::join(type_names, ", ")));
}

class SqlRoutine final : public CompiledRoutine {
 public:
  explicit SqlRoutine(const Routine& routine)
      : CompiledRoutine(routine, routine.name),
        is_procedure_(routine.IsProcedure()),
        returns_set_(routine.returns_set) {}

  Status Parse(const Routine& routine, std::span<const Type> parameter_types) {
    VariableTable& variables = GetVariables();
    variables.SetConflictRule(NameConflictRule::kUseColumn);
    for (size_t index = 0; index < routine.parameters.size(); ++index) {
      if (!routine.parameters[index].IsInput()) continue;
      AddParameter(routine.parameters[index], parameter_types[index],
                   variables.GetVariableCount() + 1);
    }
    ASSIGN_OR_RETURN(const auto tree, ParseEmbeddedText(routine.body));
    statements_ = ListEmbeddedQueries(tree, variables);
    return {};
  }

  Status CheckQueries(const Type& result_type, const std::shared_ptr<const Catalog>& catalog,
                      const EvaluationContext* context) {
    const VariableTable& variables = GetVariables();
    const auto get_type = [&](VariableIndex index) -> const Type& {
      return variables.GetVariable(index).type;
    };
    std::shared_ptr<EmbeddedPlan> plan;
    for (const EmbeddedQuery& statement : statements_) {
      plan.reset();
      if (!IsCompilableStatement(*statement.node)) continue;
      ASSIGN_OR_RETURN(plan, CompileEmbeddedQuery(statement, variables, get_type, catalog,
                                                  /*should_plan=*/false));
      if (plan->statement->command == CommandKind::kCall && plan->statement->returns_rows)
        return MakeUnsupportedError("calling a procedure with output arguments in a SQL routine");
      if (context != nullptr) RETURN_IF_ERROR(RunLiteralChecks(*plan->statement, *context));
    }
    if (result_type.id == TypeId::kVoid) return {};
    const bool returns_rows = plan && plan->statement->returns_rows;
    return MatchResultColumns(returns_rows ? FindFields(plan->row_type) : nullptr, result_type,
                              is_procedure_)
        .GetStatus();
  }

  // `caller_ids` has the routines whose bodies are being tested. A recursive one is not inlinable.
  static std::shared_ptr<CompiledRoutine> FindInlinable(const RoutineCall& call,
                                                        std::vector<ObjectId> caller_ids) {
    const Routine& routine = *call.routine;
    if (!IsInliningCandidate(call) || std::ranges::count(caller_ids, routine.id) != 0 ||
        !CheckStackDepth().IsOk())
      return nullptr;
    RoutineVariant variant{.routine = routine, .has_c_collation = call.has_c_collation};
    if (call.has_specific_types) variant.parameter_types = call.parameter_types;
    const auto compiled =
        GetCompiledRoutine(call.catalog, variant, kNoObjectId, /*compile_plpgsql=*/nullptr);
    if (!compiled.IsOk()) return nullptr;
    auto& body = static_cast<SqlRoutine&>(**compiled);
    if (!body.is_inlinable_) {
      caller_ids.push_back(routine.id);
      const InterruptScope interrupt_scope;
      const bool is_inlinable = body.HasInlinableExpression(call.catalog, caller_ids);
      // Other sessions share the result, so an interrupt of this one must not affect it.
      if (!interrupt_scope.GetError().IsOk()) return nullptr;
      body.is_inlinable_ = is_inlinable;
    }
    return *body.is_inlinable_ ? *compiled : nullptr;
  }

 private:
  bool HasInlinableExpression(const std::shared_ptr<const Catalog>& catalog,
                              const std::vector<ObjectId>& caller_ids) {
    if (statements_.size() != 1 ||
        statements_[0].node->node_case != PG_QUERY__NODE__NODE_SELECT_STMT)
      return false;
    const auto plan = CompileEmbeddedQuery(
        statements_[0], GetVariables(),
        [&](VariableIndex index) -> const Type& { return GetVariables().GetVariable(index).type; },
        catalog);
    return plan.IsOk() && (*plan)->simple_expression != nullptr &&
           std::ranges::all_of(
               (*plan)->statement->plan->statement.routine_calls,
               [&](const RoutineCall& call) { return FindInlinable(call, caller_ids) != nullptr; });
  }

  Status Run(Frame& frame, const Invocation& invocation) override {
    RoutineResult& result = invocation.result;
    const bool returns_void = result.GetType().id == TypeId::kVoid;
    for (const EmbeddedQuery& statement : statements_) {
      frame.SetLocation({frame.GetLocation().number + 1});
      if (returns_void || &statement != &statements_.back()) {
        RETURN_IF_ERROR(frame.RunQuery(statement, &RowSource::DiscardRows));
        continue;
      }
      ASSIGN_OR_RETURN(const EmbeddedPlan* plan, frame.FindSimplePlan(statement));
      if (plan != nullptr && !ValueConverter::IsConversionNeeded(
                                 plan->statement->result_columns[0].type, result.GetType())) {
        TypedValue value;
        RETURN_IF_ERROR(frame.Evaluate(statement, value));
        // Evaluate can wait for DDL, and then has another plan.
        ASSIGN_OR_RETURN(const Value converted, frame.Convert(value, result.GetType()));
        return result.AddConvertedValue(converted);
      }
      if (result.GetCallSite() == CallSite::kSelectList)
        RETURN_IF_ERROR(CheckCanRunToEnd(frame, statement));
      return frame.RunQuery(statement,
                            [&](RowSource& rows) { return AddRows(frame, rows, result); });
    }
    return returns_void ? Status()
                        : MatchResultColumns(nullptr, result.GetType(), is_procedure_).GetStatus();
  }

  static Status CheckCanRunToEnd(Frame& frame, const EmbeddedQuery& statement) {
    ASSIGN_OR_RETURN(const bool has_side_effects, frame.HasSideEffectsForEachRow(statement));
    if (!has_side_effects) return {};
    return MakeUnsupportedError(
               "reading the rows of a SQL function one at a time, if they have side effects,")
        .WithHint("Call the function in FROM instead of the select list.");
  }

  Status AddRows(Frame& frame, RowSource& rows, RoutineResult& result) const {
    const Type& type = result.GetType();
    if (GetElementType(type.id) == TypeId::kRecord)
      RETURN_IF_ERROR(CheckTypeIsCurrent(*frame.GetHost().GetCatalog(), type));
    ASSIGN_OR_RETURN(
        const bool is_whole_result,
        MatchResultColumns(rows.ReturnsRows() ? &rows.GetFields() : nullptr, type, is_procedure_));
    result.SetRecordType(is_whole_result ? rows.GetFields()[0].type : rows.GetRowType());
    const auto add_row = [&](std::span<const Value> row) -> Status {
      if (!is_whole_result && FindFields(type) == nullptr) return result.AddRow(row);
      const ScopedArenaMark mark(frame.GetArena());
      // Only a named composite type has a cast from a record.
      if (is_whole_result && !row[0].IsNull() && type.descriptor && type.descriptor->oid == 0)
        return result.AddValue(frame, {row[0], &rows.GetFields()[0].type});
      ASSIGN_OR_RETURN(const Value value,
                       is_whole_result ? frame.Convert({row[0], &rows.GetFields()[0].type}, type)
                                       : frame.GetConverter().ConvertRow(frame.GetHost(), row,
                                                                         rows.GetFields(), type));
      return rows.GetKind() == RowSource::Kind::kSelect ? result.AddConvertedValue(value)
                                                        : result.AddStoredValue(value);
    };
    if (returns_set_) return rows.VisitRows(add_row);
    std::span<const Value> row;
    ASSIGN_OR_RETURN(const bool has_row, rows.FetchRow(row));
    if (!has_row && is_procedure_)
      return {StatusCode::kInternalError, "procedure returned null record"};
    return has_row ? add_row(row) : Status();
  }

  const bool is_procedure_;
  const bool returns_set_;
  std::vector<EmbeddedQuery> statements_;
  std::optional<bool> is_inlinable_;  // In the catalog for which the routine was compiled.
};

}  // namespace

Result<std::shared_ptr<CompiledRoutine>> CompileSqlRoutine(const Routine& routine,
                                                           std::span<const Type> parameter_types) {
  auto compiled = std::make_shared<SqlRoutine>(routine);
  RETURN_IF_ERROR(compiled->Parse(routine, parameter_types));
  return compiled;
}

std::shared_ptr<CompiledRoutine> FindInlinableRoutine(const RoutineCall& call) {
  return SqlRoutine::FindInlinable(call, {});
}

Status ValidateSqlRoutine(const RoutineCall& call, const std::shared_ptr<const Catalog>& catalog,
                          const EvaluationContext* context) {
  SqlRoutine compiled(*call.routine);
  RETURN_IF_ERROR(compiled.Parse(*call.routine, call.parameter_types));
  return call.routine->IsPolymorphic() ? Status()
                                       : compiled.CheckQueries(call.result_type, catalog, context);
}

}  // namespace tallydb::sql
