// The part of StatementRunner that runs the statements that have no plan.

#include <absl/container/inlined_vector.h>

#include "sql/analyzer/schema_expressions.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/session/copy_statement.h"
#include "sql/session/event_triggers.h"
#include "sql/session/schema_command.h"
#include "sql/session/setting_statements.h"
#include "sql/session/statement_runner.h"
#include "sql/session/table_from_query.h"
#include "sql/session/temporary_objects.h"
#include "sql/session/transaction_statements.h"
#include "sql/types/cast.h"
#include "sql/types/type_versions.h"

namespace tallydb::sql {
namespace {

// The bits of DeclareCursorStmt.options.
constexpr int kBinaryCursorOption = 0x01;
constexpr int kScrollCursorOption = 0x02;
constexpr int kHoldCursorOption = 0x20;

// Evaluates one argument of EXECUTE.
Result<Value> EvaluateArgument(const ParseNode& argument, const Type& type,
                               EvaluationContext& context, std::span<const Value> parameters,
                               StatementScope& statement) {
  // An extracted literal needs no compilation.
  if (argument.node_case == PG_QUERY__NODE__NODE_PARAM_REF &&
      static_cast<size_t>(argument.param_ref->number - 1) < parameters.size()) {
    Value value = parameters[argument.param_ref->number - 1];
    if (!type.descriptor && CanCast(value.GetType(), type.id, CastContext::kAssignment)) {
      RETURN_IF_ERROR(CastValue(context, value, type, CastContext::kAssignment, value));
      return value;
    }
  }
  return EvaluateStandaloneExpression(argument, type, context, parameters, &statement);
}

}  // namespace

Result<std::string> StatementRunner::ExecuteUtility(Portal& portal) {
  const ParsedStatementPointer parsed = portal.statement->GetParsed();
  const ParseNode& node = parsed->GetNode();
  RETURN_IF_ERROR(context_.GetBlock().EnsureStarted());
  // These read nothing, but fix the snapshot of a transaction as they do in PostgreSQL.
  if (node.node_case == PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT ||
      node.node_case == PG_QUERY__NODE__NODE_DEALLOCATE_STMT ||
      node.node_case == PG_QUERY__NODE__NODE_DISCARD_STMT) {
    RETURN_IF_ERROR(ScopedStatement(context_).BeginAnalysis());
  }
  const auto run_definition =
      [&](absl::FunctionRef<Result<std::string>()> run_command) -> Result<std::string> {
    Result<std::string> result = RunWithEventTriggers(context_, portals_, node, run_command);
    RETURN_IF_ERROR(context_.GetAudit().RecordDefinition(*parsed, result.GetStatus()));
    return result;
  };
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT: {
      ASSIGN_OR_RETURN(const std::string_view tag, ExecuteSet(context_, *node.variable_set_stmt));
      return std::string(tag);
    }
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      portal.utility_columns = DescribeShow(*node.variable_show_stmt);
      portal.queue = std::make_unique<RowQueue>(context_.GetEnvironment().spill_directory);
      RETURN_IF_ERROR(ExecuteShow(context_, *node.variable_show_stmt, *portal.queue));
      return "SHOW";
    case PG_QUERY__NODE__NODE_DO_STMT:
      RETURN_IF_ERROR(routine_host_.RunDoStatement(*node.do_stmt));
      return "DO";
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
      return Prepare(*parsed);
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      return Deallocate(*node.deallocate_stmt);
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      return RunDiscard(*node.discard_stmt);
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return DeclareCursor(portal);
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      return FetchFromCursor(portal, *node.fetch_stmt);
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      return CloseCursor(*node.close_portal_stmt);
    case PG_QUERY__NODE__NODE_NOTIFY_STMT:
      RETURN_IF_ERROR(
          context_.AddNotification(node.notify_stmt->conditionname, node.notify_stmt->payload));
      return "NOTIFY";
    case PG_QUERY__NODE__NODE_LISTEN_STMT:
      RETURN_IF_ERROR(
          context_.GetBlock().GetNotifications().AddChannel(node.listen_stmt->conditionname));
      return "LISTEN";
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
      context_.GetBlock().GetNotifications().RemoveChannel(node.unlisten_stmt->conditionname);
      return "UNLISTEN";
    case PG_QUERY__NODE__NODE_CHECK_POINT_STMT:  // Every acknowledged commit is already durable.
      return "CHECKPOINT";
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
      RETURN_IF_ERROR(SetConstraintModes(context_, *node.constraints_set_stmt));
      return "SET CONSTRAINTS";
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
    case PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT:
      return run_definition([&] { return StoreQueryResult(context_, portals_, portal); });
    case PG_QUERY__NODE__NODE_COPY_STMT: {
      ASSIGN_OR_RETURN(const uint64_t row_count, ExecuteCopy(context_, *parsed));
      return fmt::format("COPY {}", row_count);
    }
    default:
      return run_definition([&] { return RunSchemaCommand(context_, portals_, node); });
  }
}

Status StatementRunner::StartPreparedStatement(Portal& portal,
                                               const PgQuery__ExecuteStmt& statement) {
  ASSIGN_OR_RETURN(auto target, FindStatement(statement.name));
  if (!target->GetPlan()) return MakeUnsupportedError("EXECUTE of a utility statement");
  const size_t parameter_count = target->GetParameterTypes().size();
  if (statement.n_params != parameter_count) {
    return MakeError(StatusCode::kSyntaxError,
                     "wrong number of parameters for prepared statement \"{}\"", statement.name)
        .WithDetail(
            fmt::format("Expected {} parameters but got {}.", parameter_count, statement.n_params));
  }
  RETURN_IF_ERROR(UpdateBindingsBeforeWrite(target->GetParsed()->GetNode()));
  return portal.StartQuery([&]() -> Status {
    EvaluationContext evaluation = context_.GetEvaluationContext();
    evaluation.arena = &portal.arena;
    RETURN_IF_ERROR(target->UpdatePlan(context_));  // An enum can have gained a label.
    // A function in an argument can execute `target`, which can replace its plan.
    const std::shared_ptr<const CompiledStatement> plan = target->GetPlan();
    absl::InlinedVector<Value, 16> arguments(parameter_count);
    for (size_t i = 0; i < parameter_count; ++i) {
      ASSIGN_OR_RETURN(arguments[i],
                       EvaluateArgument(*statement.params[i], plan->parameter_types[i], evaluation,
                                        portal.parameters, portal.query.GetScope()));
    }
    portal.parameters.assign(arguments.begin(), arguments.end());
    portal.RecordBoundTypes(plan->parameter_types);
    portal.statement = std::move(target);
    return portal.statement->LockAndAuthorize(context_);
  });
}

Result<std::string> StatementRunner::Prepare(const ParsedStatement& parsed) {
  const PgQuery__PrepareStmt& statement = *parsed.GetNode().prepare_stmt;
  if (!IsCompilableStatement(*statement.query)) {
    return MakeUnsupportedError(GetNodeTypeName(*statement.query));
  }
  // Another session can have created a parameter type.
  if (statement.n_argtypes > 0) RETURN_IF_ERROR(ScopedStatement(context_).BeginAnalysis());
  std::vector<Type> types;
  for (const ParseNode* type_node : PARSE_LIST(statement, argtypes)) {
    ASSIGN_OR_RETURN(const Type type,
                     ResolveTypeNode(context_.GetCatalog(), *type_node->type_name));
    types.push_back({type.id, kNoTypeModifier, type.descriptor});
  }
  RETURN_IF_ERROR(AddStatement(statement.name, parsed.GetInnerQuery(*statement.query, types)));
  named_statements_.at(statement.name)->MarkAsFromSql();
  if (const auto plan = named_statements_.at(statement.name)->GetPlan();
      plan && HasLiteralChecks(*plan)) {
    ScopedStatement execution(context_);
    Status status = execution.Begin();
    if (status.IsOk()) status = RunLiteralChecks(*plan, context_.GetEvaluationContext());
    if (!status.IsOk()) {
      RemoveStatement(statement.name);
      return status;
    }
  }
  return "PREPARE";
}

Result<std::string> StatementRunner::Deallocate(const PgQuery__DeallocateStmt& statement) {
  if (*statement.name == '\0') {
    named_statements_.clear();
    return "DEALLOCATE ALL";
  }
  RETURN_IF_ERROR(FindStatement(statement.name).GetStatus());
  RemoveStatement(statement.name);
  return "DEALLOCATE";
}

Result<std::string> StatementRunner::RunDiscard(const PgQuery__DiscardStmt& statement) {
  // Plans never outlive their catalog version.
  if (statement.target == PG_QUERY__DISCARD_MODE__DISCARD_PLANS) return "DISCARD PLANS";
  if (statement.target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) {
    RETURN_IF_ERROR(DiscardTemporaryObjects(context_, portals_));
    return "DISCARD TEMP";
  }
  if (statement.target == PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES) {
    context_.GetSequences().DiscardValues();
    return "DISCARD SEQUENCES";
  }
  RETURN_IF_ERROR(RequireNoTransaction(context_, portals_, "DISCARD ALL"));
  portals_.CloseAll();
  named_statements_.clear();
  RETURN_IF_ERROR(DiscardTemporaryObjects(context_, portals_));
  context_.GetSequences().DiscardValues();
  context_.ReleaseAllAdvisoryLocks();
  context_.GetBlock().GetNotifications().DiscardChannels();
  context_.GetSettings().DiscardAll();
  context_.GetSettings().EndTransaction(/*is_committed=*/true);
  // An error before the next Sync must not restore the temporary objects.
  RETURN_IF_ERROR(CommitTransaction(context_, portals_));
  return "DISCARD ALL";
}

Result<std::string> StatementRunner::DeclareCursor(const Portal& portal) {
  const ParsedStatement& parsed = *portal.statement->GetParsed();
  const PgQuery__DeclareCursorStmt& statement = *parsed.GetNode().declare_cursor_stmt;
  if ((statement.options & (kBinaryCursorOption | kScrollCursorOption)) != 0) {
    return MakeUnsupportedError("a BINARY or SCROLL cursor");
  }
  const bool is_holdable = (statement.options & kHoldCursorOption) != 0;
  if (!is_holdable && !context_.GetBlock().CanHaveSeveralStatements()) {
    return Status(StatusCode::kNoActiveSqlTransaction,
                  "DECLARE CURSOR can only be used in transaction blocks");
  }
  ASSIGN_OR_RETURN(
      auto query, PreparedStatement::Create(
                      context_, parsed.GetInnerQuery(*statement.query, parsed.GetDeclaredTypes())));
  const std::vector<Type>& types = query->GetParameterTypes();
  if (types.size() > portal.parameters.size()) {
    return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}", types.size());
  }
  // A cursor that is never fetched would never run the writes of its WITH clause.
  if (!IsResumable(*query->GetPlan())) {
    return MakeUnsupportedError("a data-modifying statement in DECLARE CURSOR");
  }
  if (is_holdable && statement.query->select_stmt->n_locking_clause > 0) {
    return MakeUnsupportedError("DECLARE CURSOR WITH HOLD with a locking clause");
  }
  ASSIGN_OR_RETURN(const auto cursor, portals_.Open(statement.portalname, query));
  cursor->is_holdable = is_holdable;
  EvaluationContext evaluation = context_.GetEvaluationContext();
  evaluation.arena = &cursor->arena;
  for (size_t i = 0; i < types.size(); ++i)
    cursor->parameters.push_back(portal.parameters[i].CopyTo(cursor->arena));
  RETURN_IF_ERROR(ConvertToVersions(cursor->parameters, portal.bound_types, types, cursor->arena));
  cursor->RecordBoundTypes(types);
  for (size_t i = 0; i < types.size(); ++i) {
    Value& value = cursor->parameters[i];
    RETURN_IF_ERROR(CastValue(evaluation, value, types[i], CastContext::kImplicit, value));
  }
  RETURN_IF_ERROR(cursor->Run(
      [&] { return cursor->StartCursor([&] { return query->LockAndAuthorize(context_); }); }));
  // Its rows are stored at the commit, so its size is unknown and it cannot count as small.
  if (is_holdable) RETURN_IF_ERROR(context_.AdmitRetainedObject(SIZE_MAX));
  return "DECLARE CURSOR";
}

Result<std::string> StatementRunner::FetchFromCursor(Portal& portal,
                                                     const PgQuery__FetchStmt& statement) {
  if (statement.direction != PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD || statement.how_many <= 0) {
    return MakeUnsupportedError("moving a cursor in any direction but forward");
  }
  ASSIGN_OR_RETURN(const auto cursor, portals_.Find(statement.portalname));
  RETURN_IF_ERROR(context_.GetBlock().EnsureStarted());
  auto rows = std::make_unique<RowQueue>(context_.GetEnvironment().spill_directory);
  uint64_t row_count = 0;
  const bool is_show = cursor->statement->IsShow();
  RETURN_IF_ERROR(cursor->Run([&]() -> Status {
    const auto& plan = cursor->statement->GetPlan();
    if (!is_show && (!plan || !plan->returns_rows))
      return MakeUnsupportedError("FETCH from a portal that is not a query with a result");
    RETURN_IF_ERROR(Start(*cursor));
    ASSIGN_OR_RETURN(row_count,
                     cursor->VisitRows(statement.how_many, [&](std::span<const Value> row) {
                       return statement.ismove ? MakeOkStatus() : rows->Push(row);
                     }));
    return MakeOkStatus();
  }));
  if (statement.ismove) return fmt::format("MOVE {}", row_count);
  portal.utility_columns = is_show ? cursor->utility_columns : cursor->plan->result_columns;
  portal.queue = std::move(rows);
  return "FETCH";
}

Result<std::string> StatementRunner::CloseCursor(const PgQuery__ClosePortalStmt& statement) {
  if (*statement.portalname == '\0') {
    portals_.CloseAll();
    return "CLOSE CURSOR ALL";
  }
  RETURN_IF_ERROR(portals_.CloseCursor(statement.portalname));
  return "CLOSE CURSOR";
}

}  // namespace tallydb::sql
