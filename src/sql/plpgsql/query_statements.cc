// The part of Interpreter that runs SQL statements and cursors.

#include "sql/analyzer/user_type_coercion.h"
#include "sql/plpgsql/assignment.h"
#include "sql/plpgsql/interpreter.h"
#include "sql/types/array.h"

namespace tallydb::sql::plpgsql {

// The parsed text of an EXECUTE. Its variables are the values of USING.
struct DynamicStatements {
  std::shared_ptr<const ParseTree> tree;
  VariableTable variables;
  std::vector<EmbeddedQuery> queries;
};

namespace {

Result<std::shared_ptr<DynamicStatements>> ParseDynamicText(const QuerySource& source,
                                                            std::string_view text) {
  constexpr size_t kMaximumReusedSizeBytes = 4096;
  if (source.last_statements && source.last_statements->tree->GetText() == text) {
    return source.last_statements;
  }
  auto statements = std::make_shared<DynamicStatements>();
  VariableTable& variables = statements->variables;
  variables.BeginScope("");
  for (size_t number = 1; number <= source.parameters.size(); ++number) {
    const std::string name = fmt::format("${}", number);
    variables.AddName(name, variables.AddVariable({.name = name, .has_dynamic_type = true}));
  }
  ASSIGN_OR_RETURN(statements->tree, ParseEmbeddedText(text));
  statements->queries = ListEmbeddedQueries(statements->tree, variables);
  if (text.size() <= kMaximumReusedSizeBytes) source.last_statements = statements;
  return statements;
}

// Returns the variables and fields that are the arguments of the output parameters.
Result<RowTarget> ResolveCallTargets(const Frame& frame, const RoutineCall& call) {
  RowTarget targets;
  for (Expression* argument : call.output_arguments) {
    Target& target = targets.emplace_back();
    if (const Field* field = FindSelectedField(*argument)) {
      target.steps.push_back({field->name});
      argument = argument->arguments[0];
    }
    if (argument->kind != ExpressionKind::kParameter) {
      return MakeError(StatusCode::kSyntaxError,
                       "the argument for an output parameter of procedure {} is not writable",
                       call.routine->FormatSignature());
    }
    target.variable = argument->index;
    RETURN_IF_ERROR(frame.GetVariable(target.variable).CheckIsAssignable());
  }
  return targets;
}

Status MakeSeveralStatementsError() {
  return {StatusCode::kInvalidCursorDefinition, "cannot open multi-query plan as cursor"};
}

Status MakeNoResultError() {
  return {StatusCode::kSyntaxError, "INTO used with a command that cannot return data"};
}

}  // namespace

Status Interpreter::VisitQueries(
    const QuerySource& source,
    absl::FunctionRef<Status(Frame&, const EmbeddedQuery&, bool is_last)> visit) {
  if (!source.is_dynamic) return visit(frame_, source.query, /*is_last=*/true);
  ASSIGN_OR_RETURN(const Value text, EvaluateNonNull(source.query, TypeId::kText,
                                                     "query string argument of EXECUTE is null"));
  std::vector<TypedValue> parameters(source.parameters.size());
  for (size_t index = 0; index < parameters.size(); ++index) {
    RETURN_IF_ERROR(frame_.Evaluate(source.parameters[index], parameters[index]));
  }
  ASSIGN_OR_RETURN(const auto statements, ParseDynamicText(source, text.GetBytes()));
  statements->variables.SetTransitionTrigger(frame_.GetTransitionTrigger());
  statements->variables.SetPropagatesCollations(frame_.PropagatesCollations());
  const auto frame = std::make_unique<Frame>(statements->variables);
  frame->BeginCall(host_, {.is_read_only = frame_.IsReadOnly()});
  for (VariableIndex index = 0; const TypedValue& parameter : parameters) {
    frame->SetView(index, parameter.value.CopyTo(frame->GetArena()));
    // A parameter has no type modifier, except one that belongs to a domain.
    const Type& type = *parameter.type;
    frame->SetDynamicType(index++, type.descriptor ? type : Type{type.id});
  }
  Status status;
  for (const EmbeddedQuery& query : statements->queries) {
    if (status.IsOk()) status = visit(*frame, query, &query == &statements->queries.back());
  }
  return frame->EndCall(std::move(status));
}

Status Interpreter::VisitSingleQuery(
    const QuerySource& source, absl::FunctionRef<Status(Frame&, const EmbeddedQuery&)> visit) {
  return VisitQueries(source, [&](Frame& frame, const EmbeddedQuery& query, bool is_last) {
    return is_last ? visit(frame, query) : MakeSeveralStatementsError();
  });
}

Status Interpreter::RunSource(const QuerySource& source, RowConsumer consume,
                              bool can_change_variables) {
  return VisitSingleQuery(source, [&](Frame& frame, const EmbeddedQuery& query) {
    return frame.RunQuery(query, consume, can_change_variables);
  });
}

Status Interpreter::Execute(const SqlStatement& statement) {
  const bool has_into = !statement.into.target.empty();
  bool is_empty = true;
  RETURN_IF_ERROR(VisitQueries(
      statement.source, [&](Frame& frame, const EmbeddedQuery& query, bool is_last) -> Status {
        is_empty = false;
        if (is_last && has_into) return RunWithInto(statement, frame, query);
        return frame.RunQuery(query, [&](RowSource& rows) -> Status {
          RETURN_IF_ERROR(rows.DiscardRows());
          RecordRowCount(statement, rows);
          if (statement.discards_rows || !rows.ReturnsRows()) return {};
          return Status(StatusCode::kSyntaxError, "query has no destination for result data")
              .WithHint("Add INTO, or use PERFORM instead of SELECT.");
        });
      }));
  if (!is_empty) return {};
  frame_.SetRowCount(0);
  return has_into ? MakeNoResultError() : Status();
}

void Interpreter::RecordRowCount(const SqlStatement& statement, const RowSource& rows) {
  frame_.SetRowCount(rows.GetRowCount());
  if (!statement.source.is_dynamic && rows.GetKind() != RowSource::Kind::kUtility) {
    SetFound(frame_.GetRowCount() > 0);
  }
}

Status Interpreter::RunWithInto(const SqlStatement& statement, Frame& frame,
                                const EmbeddedQuery& query) {
  const auto make_error = [&](StatusCode code, std::string message) {
    const std::string parameters =
        layout_.prints_strict_parameters ||
                host_.IsSettingEnabled("plpgsql.print_strict_params", false)
            ? frame.FormatUsedVariables(query)
            : "";
    return Status(code, std::move(message))
        .WithDetail(parameters.empty() ? "" : "parameters: " + parameters);
  };
  return frame.RunQuery(query, [&](RowSource& rows) -> Status {
    if (!rows.ReturnsRows()) return MakeNoResultError();
    std::span<const Value> row;
    ASSIGN_OR_RETURN(const bool has_row, rows.FetchRow(row));
    // The statement fetches nothing after the assignment, and the copy is no view into a variable.
    const std::span<const Value> first_row =
        CopyRow(row.first(has_row ? row.size() : 0), frame_.GetArena());
    bool has_second_row = false;
    if (has_row &&
        (statement.into.is_strict ||
         (!statement.source.is_dynamic && rows.GetKind() == RowSource::Kind::kModification))) {
      ASSIGN_OR_RETURN(has_second_row, rows.FetchRow(row));
    }
    if (statement.source.is_dynamic) RETURN_IF_ERROR(rows.DiscardRows());
    RecordRowCount(statement, rows);
    if (has_second_row)
      return make_error(StatusCode::kTooManyRows, "query returned more than one row");
    if (!has_row && statement.into.is_strict) {
      return make_error(StatusCode::kNoDataFound, "query returned no rows");
    }
    return AssignRow(frame_, statement.into.target, rows.GetRowType(), first_row);
  });
}

Status Interpreter::Execute(const ReturnQueryStatement& statement) {
  uint64_t row_count = 0;
  const auto add_rows = [&](RowSource& rows) -> Status {
    if (!rows.ReturnsRows()) return {StatusCode::kSyntaxError, "query does not return tuples"};
    RETURN_IF_ERROR(CheckTypeIsCurrent(*host_.GetCatalog(), result_.GetType()));
    RETURN_IF_ERROR(result_.CheckRowFields(
        rows.GetFields(), "structure of query does not match function result type"));
    return rows.VisitRows([&](std::span<const Value> row) {
      ++row_count;
      return result_.AddQueryRow(row, rows.GetFields(), frame_.GetArena());
    });
  };
  RETURN_IF_ERROR(
      VisitQueries(statement.source, [&](Frame& frame, const EmbeddedQuery& query, bool) {
        return frame.RunQuery(query, add_rows);
      }));
  frame_.SetRowCount(row_count);
  SetFound(row_count > 0);
  return {};
}

Status Interpreter::Execute(const CallStatement& statement) {
  const EmbeddedQuery& query = statement.query;
  if (query.node->node_case == PG_QUERY__NODE__NODE_DO_STMT)
    return frame_.RunDo(query, CanEndTransaction());
  ASSIGN_OR_RETURN(const RoutineCall* call, frame_.DescribeCall(query));
  RETURN_IF_ERROR(ResolveCallTargets(frame_, *call).GetStatus());
  Value outputs;
  ASSIGN_OR_RETURN(call, frame_.CallProcedure(query, CanEndTransaction(), outputs));
  ASSIGN_OR_RETURN(const RowTarget targets,
                   ResolveCallTargets(frame_, *call));  // DDL can have changed the call.
  const std::vector<Value> values = GetElements(outputs);
  for (size_t index = 0; index < targets.size(); ++index) {
    RETURN_IF_ERROR(AssignToTarget(frame_, targets[index],
                                   {values[index], &(*FindFields(call->result_type))[index].type}));
  }
  return {};
}

Status Interpreter::Execute(const TransactionStatement& statement) {
  if (CanEndTransaction())
    return host_.RestartTransaction(statement.is_commit, statement.is_chained);
  if (is_in_writing_loop_) {
    return {StatusCode::kObjectNotInPrerequisiteState,
            "cannot end the transaction in a loop over the rows of a write"};
  }
  if (!frame_.CanEndTransaction()) {
    return {StatusCode::kInvalidTransactionTermination, "invalid transaction termination"};
  }
  return MakeError(StatusCode::kInvalidTransactionTermination,
                   "cannot {} while a subtransaction is active",
                   statement.is_commit ? "commit" : "roll back");
}

Status Interpreter::Execute(const OpenStatement& statement) {
  const Value current_name = frame_.GetValue(statement.cursor).value;
  if (current_name.IsNull())
    RETURN_IF_ERROR(frame_.GetVariable(statement.cursor).CheckIsAssignable());
  const std::string name = current_name.GetBytes().empty() ? host_.GenerateCursorName()
                                                           : std::string(current_name.GetBytes());
  if (host_.HasCursor(name)) {
    return MakeError(StatusCode::kDuplicateCursor, "cursor \"{}\" already in use", name);
  }
  for (const AssignStatement& argument : statement.arguments) RETURN_IF_ERROR(Execute(argument));
  RETURN_IF_ERROR(VisitSingleQuery(statement.source, [&](Frame& frame, const EmbeddedQuery& query) {
    return frame.OpenCursor(query, name);
  }));
  return frame_.Store(statement.cursor, Value::MakeText(name));
}

Result<std::string> Interpreter::GetCursorName(VariableIndex cursor) {
  const Value name = frame_.GetValue(cursor).value;
  if (name.IsNull()) {
    return MakeError(StatusCode::kNullValueNotAllowed, "cursor variable \"{}\" is null",
                     frame_.GetVariable(cursor).name);
  }
  if (host_.HasCursor(name.GetBytes())) return std::string(name.GetBytes());
  return MakeError(StatusCode::kInvalidCursorName, "cursor \"{}\" does not exist", name.GetBytes());
}

Result<bool> Interpreter::FetchInto(const std::string& cursor_name, const RowTarget& target,
                                    bool assigns_nulls) {
  const ScopedArenaMark mark(frame_.GetArena());
  bool has_row = false;
  Type row_type;
  std::span<const Value> row;
  RETURN_IF_ERROR(host_.ReadCursor(cursor_name, [&](RowSource& rows) -> Status {
    ASSIGN_OR_RETURN(has_row, rows.FetchRow(row));
    row = CopyRow(row.first(has_row ? row.size() : 0), frame_.GetArena());
    row_type = rows.GetRowType();
    return {};
  }));
  if (!target.empty() && (has_row || assigns_nulls)) {
    RETURN_IF_ERROR(AssignRow(frame_, target, row_type, row));
  }
  return has_row;
}

Status Interpreter::Execute(const FetchStatement& statement) {
  ASSIGN_OR_RETURN(const std::string name, GetCursorName(statement.cursor));
  int64_t distance = statement.is_all ? INT64_MAX : 1;
  if (statement.count) {
    ASSIGN_OR_RETURN(const Value count,
                     EvaluateNonNull(*statement.count, TypeId::kInt4,
                                     "relative or absolute cursor position is null"));
    distance = count.GetInteger();
    if (distance <= 0) return MakeUnsupportedError("moving a cursor in any direction but forward");
  }
  int64_t skipped_count = 0;
  RETURN_IF_ERROR(host_.ReadCursor(name, [&](RowSource& rows) -> Status {
    for (std::span<const Value> row; skipped_count < distance - 1; ++skipped_count) {
      ASSIGN_OR_RETURN(const bool has_row, rows.FetchRow(row));
      if (!has_row) break;
    }
    return {};
  }));
  ASSIGN_OR_RETURN(const bool has_row, FetchInto(name, statement.target, /*assigns_nulls=*/true));
  frame_.SetRowCount((statement.is_relative ? 0 : skipped_count) + (has_row ? 1 : 0));
  SetFound(frame_.GetRowCount() > 0);
  return {};
}

Status Interpreter::Execute(const CloseStatement& statement) {
  ASSIGN_OR_RETURN(const std::string name, GetCursorName(statement.cursor));
  return host_.CloseCursor(name);
}

}  // namespace tallydb::sql::plpgsql
