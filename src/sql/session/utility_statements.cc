// The part of StatementRunner that runs the statements that have no plan.

#include "sql/analyzer/schema_expressions.h"
#include "sql/ddl/schema_statements.h"
#include "sql/executor/table_operations.h"
#include "sql/session/copy_statement.h"
#include "sql/session/setting_statements.h"
#include "sql/session/statement_runner.h"
#include "sql/session/table_from_query.h"
#include "sql/types/cast.h"

namespace tallydb::sql {
namespace {

// The bits of DeclareCursorStmt.options.
constexpr int kBinaryCursorOption = 0x01;
constexpr int kScrollCursorOption = 0x02;
constexpr int kHoldCursorOption = 0x20;

// Evaluates one argument of EXECUTE.
Result<Value> EvaluateArgument(const ParseNode& argument, TypeId type, EvaluationContext& context,
                               std::span<const Value> parameters) {
  // An extracted literal needs no compilation.
  if (argument.node_case == PG_QUERY__NODE__NODE_PARAM_REF &&
      static_cast<size_t>(argument.param_ref->number - 1) < parameters.size()) {
    Value value = parameters[argument.param_ref->number - 1];
    if (value.GetType() == type) return value;
    if (CanCast(value.GetType(), type, CastContext::kAssignment)) {
      RETURN_IF_ERROR(CastValue(context, value, {type}, CastContext::kAssignment, value));
      return value;
    }
  }
  return EvaluateStandaloneExpression(argument, {type}, context, parameters);
}

}  // namespace

Result<std::string> StatementRunner::ExecuteUtility(Portal& portal) {
  const ParsedStatementPointer parsed = portal.statement->GetParsed();
  const ParseNode& node = parsed->GetNode();
  TransactionBlock& block = context_.GetBlock();
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT: {
      RETURN_IF_ERROR(block.EnsureStarted());
      ASSIGN_OR_RETURN(const std::string_view tag, ExecuteSet(context_, *node.variable_set_stmt));
      return std::string(tag);
    }
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      RETURN_IF_ERROR(block.EnsureStarted());
      portal.utility_columns = DescribeShow(*node.variable_show_stmt);
      portal.queue = std::make_unique<RowQueue>(context_.GetEnvironment().spill_directory);
      RETURN_IF_ERROR(ExecuteShow(context_, *node.variable_show_stmt, *portal.queue));
      return "SHOW";
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
      return Prepare(*parsed);
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      return Deallocate(*node.deallocate_stmt);
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      return RunDiscard(portal, *node.discard_stmt);
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return DeclareCursor(portal);
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      return FetchFromCursor(portal, *node.fetch_stmt);
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      return CloseCursor(portal, *node.close_portal_stmt);
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:  // Pools send it; without LISTEN it has no effect.
      return "UNLISTEN";
    case PG_QUERY__NODE__NODE_CHECK_POINT_STMT:  // Every acknowledged commit is already durable.
      return "CHECKPOINT";
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
      RETURN_IF_ERROR(portals_.QueueRemainingRows());
      RETURN_IF_ERROR(SetConstraintModes(context_, *node.constraints_set_stmt));
      return "SET CONSTRAINTS";
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return CreateTableFromQuery(*parsed);
    case PG_QUERY__NODE__NODE_COPY_STMT: {
      RETURN_IF_ERROR(BeginQuery());
      ASSIGN_OR_RETURN(const uint64_t row_count, ExecuteCopy(context_, *parsed));
      context_.GetStatement().End();
      return fmt::format("COPY {}", row_count);
    }
    default:
      return ExecuteSchemaStatement(node);
  }
}

Status StatementRunner::StartPreparedStatement(Portal& portal,
                                               const PgQuery__ExecuteStmt& statement) {
  ASSIGN_OR_RETURN(const auto* entry, FindStatement(statement.name));
  std::shared_ptr<PreparedStatement> target = *entry;
  if (!target->GetPlan()) return MakeUnsupportedError("EXECUTE of a utility statement");
  const size_t parameter_count = target->GetParameterTypes().size();
  if (statement.n_params != parameter_count) {
    return MakeError(StatusCode::kSyntaxError,
                     "wrong number of parameters for prepared statement \"{}\"", statement.name)
        .WithDetail(
            fmt::format("Expected {} parameters but got {}.", parameter_count, statement.n_params));
  }
  RETURN_IF_ERROR(BeginQuery());
  EvaluationContext evaluation = context_.GetEvaluationContext();
  evaluation.arena = &portal.arena;
  argument_buffer_.resize(parameter_count);
  for (size_t i = 0; i < parameter_count; ++i) {
    ASSIGN_OR_RETURN(argument_buffer_[i],
                     EvaluateArgument(*statement.params[i], target->GetParameterTypes()[i],
                                      evaluation, portal.parameters));
  }
  RETURN_IF_ERROR(target->LockAndAuthorize(context_));
  portal.parameters.swap(argument_buffer_);
  portal.statement = std::move(target);
  StartExecution(portal);
  return MakeOkStatus();
}

Result<std::string> StatementRunner::Prepare(const ParsedStatement& parsed) {
  const PgQuery__PrepareStmt& statement = *parsed.GetNode().prepare_stmt;
  if (!IsCompilableStatement(*statement.query)) {
    return MakeUnsupportedError(GetNodeTypeName(*statement.query));
  }
  std::vector<TypeId> types;
  for (const ParseNode* type_node : PARSE_LIST(statement, argtypes)) {
    ASSIGN_OR_RETURN(const Type type,
                     ResolveTypeNode(context_.GetCatalog(), *type_node->type_name));
    types.push_back(type.id);
  }
  RETURN_IF_ERROR(AddStatement(statement.name, parsed.GetInnerQuery(*statement.query, types)));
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

Result<std::string> StatementRunner::RunDiscard(const Portal& portal,
                                                const PgQuery__DiscardStmt& statement) {
  // Plans never outlive their catalog version, and there are no temporary tables.
  if (statement.target == PG_QUERY__DISCARD_MODE__DISCARD_PLANS) return "DISCARD PLANS";
  if (statement.target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) return "DISCARD TEMP";
  if (statement.target == PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES) {
    context_.DiscardSequenceValues();
    return "DISCARD SEQUENCES";
  }
  RETURN_IF_ERROR(context_.GetBlock().CheckOutsideTransaction("DISCARD ALL"));
  portals_.CloseAll(&portal);
  named_statements_.clear();
  context_.DiscardSequenceValues();
  context_.ReleaseAllAdvisoryLocks();
  context_.GetSettings().ResetAll();
  context_.GetSettings().EndTransaction(/*is_committed=*/true);
  return "DISCARD ALL";
}

Result<std::string> StatementRunner::DeclareCursor(const Portal& portal) {
  const ParsedStatement& parsed = *portal.statement->GetParsed();
  const PgQuery__DeclareCursorStmt& statement = *parsed.GetNode().declare_cursor_stmt;
  if ((statement.options & (kBinaryCursorOption | kScrollCursorOption)) != 0) {
    return MakeUnsupportedError("a BINARY or SCROLL cursor");
  }
  const bool is_holdable = (statement.options & kHoldCursorOption) != 0;
  if (!is_holdable && !context_.GetBlock().IsInBlock()) {
    return Status(StatusCode::kNoActiveSqlTransaction,
                  "DECLARE CURSOR can only be used in transaction blocks");
  }
  ASSIGN_OR_RETURN(
      auto query, PreparedStatement::Create(
                      context_, parsed.GetInnerQuery(*statement.query, parsed.GetDeclaredTypes())));
  const std::vector<TypeId>& types = query->GetParameterTypes();
  if (types.size() > portal.parameters.size()) {
    return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}", types.size());
  }
  // A cursor that is never fetched would never run the writes of its WITH clause.
  const std::string& write_command_name = query->GetPlan()->write_command_name;
  if (!write_command_name.empty() && !write_command_name.starts_with("SELECT FOR")) {
    return MakeUnsupportedError("a data-modifying statement in DECLARE CURSOR");
  }
  ASSIGN_OR_RETURN(const auto cursor, portals_.Open(statement.portalname));
  cursor->statement = query;
  cursor->is_holdable = is_holdable;
  EvaluationContext evaluation = context_.GetEvaluationContext();
  evaluation.arena = &cursor->arena;
  for (size_t i = 0; i < types.size(); ++i) {
    Value& value = cursor->parameters.emplace_back(portal.parameters[i].CopyTo(cursor->arena));
    RETURN_IF_ERROR(CastValue(evaluation, value, {types[i]}, CastContext::kImplicit, value));
  }
  RETURN_IF_ERROR(StartQuery(*cursor));
  // Takes the snapshot now instead of at the first FETCH.
  RETURN_IF_ERROR(context_.GetStatement().TakeSnapshot());
  return "DECLARE CURSOR";
}

Result<std::string> StatementRunner::FetchFromCursor(Portal& portal,
                                                     const PgQuery__FetchStmt& statement) {
  if (statement.direction != PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD || statement.how_many <= 0) {
    return MakeUnsupportedError("moving a cursor in any direction but forward");
  }
  ASSIGN_OR_RETURN(const auto cursor, portals_.Find(statement.portalname));
  const auto& plan = cursor->statement->GetPlan();
  if (!plan || !plan->returns_rows) return MakeUnsupportedError("FETCH from a portal without rows");
  if (cursor->state == Portal::State::kReady) RETURN_IF_ERROR(StartQuery(*cursor));
  context_.GetStatement().SetOptions(context_.MakeStatementOptions());
  auto rows = std::make_unique<RowQueue>(context_.GetEnvironment().spill_directory);
  int64_t row_count = 0;
  for (std::span<const Value> row; row_count < statement.how_many; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, portals_.FetchRow(*cursor, row));
    if (!has_row) break;
    if (!statement.ismove) RETURN_IF_ERROR(rows->Push(row));
  }
  if (statement.ismove) return fmt::format("MOVE {}", row_count);
  portal.utility_columns = cursor->plan->result_columns;
  portal.queue = std::move(rows);
  return fmt::format("FETCH {}", row_count);
}

Result<std::string> StatementRunner::CloseCursor(const Portal& portal,
                                                 const PgQuery__ClosePortalStmt& statement) {
  if (*statement.portalname == '\0') {
    portals_.CloseAll(&portal);
    return "CLOSE CURSOR ALL";
  }
  RETURN_IF_ERROR(portals_.Find(statement.portalname).GetStatus());
  portals_.Close(statement.portalname);
  return "CLOSE CURSOR";
}

Result<std::string> StatementRunner::CreateTableFromQuery(const ParsedStatement& parsed) {
  const PgQuery__CreateTableAsStmt& statement = *parsed.GetNode().create_table_as_stmt;
  if (statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
    return MakeUnsupportedError("CREATE MATERIALIZED VIEW");
  if (!IsCompilableStatement(*statement.query))
    return MakeUnsupportedError("CREATE TABLE AS EXECUTE");
  RETURN_IF_ERROR(BeginQuery());
  ASSIGN_OR_RETURN(const auto query,
                   PreparedStatement::Create(context_, parsed.GetInnerQuery(*statement.query, {})));
  ASSIGN_OR_RETURN(const auto definition, MakeTableDefinition(context_, statement, *query));
  const Status status = ExecuteSchemaStatement(definition->GetNode()).GetStatus();
  if (statement.if_not_exists && status.GetCode() == StatusCode::kDuplicateTable) {
    context_.SendNotice(NoticeSeverity::kNotice,
                        MakeError(status.GetCode(), "{}, skipping", status.GetMessage()));
    return "CREATE TABLE AS";
  }
  RETURN_IF_ERROR(status);
  if (statement.into->skip_data) return "CREATE TABLE AS";
  RETURN_IF_ERROR(BeginQuery());
  ASSIGN_OR_RETURN(const uint64_t row_count,
                   FillTableFromQuery(context_, *statement.into->rel, *query));
  context_.GetStatement().End();
  return fmt::format("SELECT {}", row_count);
}

Result<std::string> StatementRunner::ExecuteSchemaStatement(const ParseNode& statement) {
  TransactionBlock& block = context_.GetBlock();
  ASSIGN_OR_RETURN(const SchemaCommand command, ClassifySchemaStatement(statement));
  if (command.is_nontransactional) RETURN_IF_ERROR(block.CheckOutsideTransaction(command.tag));
  const bool is_lock_table = statement.node_case == PG_QUERY__NODE__NODE_LOCK_STMT;
  if (is_lock_table && !block.IsInBlock()) {
    return Status(StatusCode::kNoActiveSqlTransaction,
                  "LOCK TABLE can only be used in transaction blocks");
  }
  RETURN_IF_ERROR(portals_.QueueRemainingRows());
  const StatementOptions options = context_.MakeStatementOptions();
  const auto begin_statement = [&]() -> Status {
    RETURN_IF_ERROR(block.EnsureStarted());
    if (command.is_nontransactional) {
      RETURN_IF_ERROR(block.SetIsolationLevel(IsolationLevel::kReadCommitted));
    }
    if (command.is_write) RETURN_IF_ERROR(block.CheckWritable(command.tag));
    if (!is_lock_table) return block.BeginStatement(options);
    // LOCK TABLE takes no snapshot, so that the first query sees what the lock waited for.
    context_.GetStatement().SetOptions(options);
    return context_.GetTransactionCatalog().RefreshCatalog();
  };
  const auto restart_transaction = [&](bool should_commit) -> Status {
    if (should_commit) RETURN_IF_ERROR(block.Commit(options));
    if (!should_commit) block.Rollback();
    return begin_statement();
  };
  const auto send_notice = [&](const Status& notice) {
    context_.SendNotice(NoticeSeverity::kNotice, notice);
  };
  RETURN_IF_ERROR(begin_statement());
  ExecutionEnvironment environment = context_.GetEnvironment();
  environment.deferred_checks = nullptr;
  SchemaEditor editor({environment, context_.GetTransactionCatalog(),
                       context_.GetNode().sequence_allocator, context_.GetRoleId(), send_notice,
                       restart_transaction});
  RETURN_IF_ERROR(command.execute(editor, statement));
  RETURN_IF_ERROR(editor.FinishStatement());
  context_.GetStatement().End();
  if (command.is_nontransactional) RETURN_IF_ERROR(block.Commit(options));
  return std::string(command.tag);
}

}  // namespace tallydb::sql
