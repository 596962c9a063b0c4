#include "sql/session/session_routine_host.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/interrupt_scope.h"
#include "sql/analyzer/scope.h"
#include "sql/catalog/latest_access.h"
#include "sql/catalog/search_path.h"
#include "sql/plpgsql/plpgsql_routine.h"
#include "sql/routines/embedded_query.h"
#include "sql/routines/frame.h"
#include "sql/routines/invocation.h"
#include "sql/session/restricted_operation.h"
#include "sql/session/session.h"
#include "sql/session/setting_statements.h"
#include "sql/session/statement_runner.h"
#include "sql/session/transaction_statements.h"
#include "sql/types/array.h"
#include "transaction/connection_registry.h"

namespace tallydb::sql {
namespace {

// The rows of a started portal, during its Run call.
class PortalRows final : public RowSource {
 public:
  explicit PortalRows(Portal& portal)
      : portal_(portal),
        row_type_(MakeRowType(portal.plan ? portal.plan->result_columns : portal.utility_columns)) {
  }

  Kind GetKind() const override { return Kind::kUtility; }
  bool ReturnsRows() const override {
    return portal_.plan ? portal_.plan->returns_rows : portal_.queue != nullptr;
  }
  const Type& GetRowType() const override { return row_type_; }

  Result<bool> FetchRow(std::span<const Value>& row) override {
    arena_.Reset();
    ASSIGN_OR_RETURN(const uint64_t count, portal_.VisitRows(1, [&](std::span<const Value> values) {
      row = CopyRow(values, arena_);
      return MakeOkStatus();
    }));
    fetched_row_count_ += count;
    return count > 0;
  }

  uint64_t GetRowCount() const override {
    if (ReturnsRows()) return fetched_row_count_;
    if (portal_.plan) return portal_.query.GetRowCount();
    const std::string& tag = portal_.utility_tag;
    uint64_t count = 0;
    return absl::SimpleAtoi(tag.substr(tag.rfind(' ') + 1), &count) ? count : 0;
  }

 private:
  Portal& portal_;
  const Type row_type_;
  Arena arena_;
  uint64_t fetched_row_count_ = 0;
};

// A routine would otherwise keep one Catalog for each DDL statement of any session. Executions and
// routines own each Catalog that they use across a call; DDL, COPY and deferred checks do not.
void ReleaseCatalogsBetweenStatements(SessionContext& context,
                                      const ActiveStatement* outermost_call) {
  TransactionCatalog& catalog = context.GetTransactionCatalog();
  if (!catalog.HasStaleCatalogs() || !context.HasCurrentStatement()) return;
  for (const ActiveStatement* statement = context.GetCurrentStatement(); statement != nullptr;
       statement = statement->GetOuterStatement()) {
    if (statement != outermost_call && !statement->IsExecuting()) return;
  }
  catalog.ReleaseStaleCatalogs();
}

// Also releases the replaced objects, if the call is the only open statement.
void ReleaseObjectsBetweenStatements(SessionContext& context,
                                     const ActiveStatement* outermost_call) {
  if (context.GetCurrentStatement() == outermost_call && context.GetOpenStatements().size() == 1)
    context.GetTransactionCatalog().ReleaseStaleObjects();
  ReleaseCatalogsBetweenStatements(context, outermost_call);
}

}  // namespace

SessionRoutineHost::SessionRoutineHost(SessionContext& context, StatementRunner& runner)
    : RoutineHost(plpgsql::CompileRoutine), context_(context), runner_(runner) {
  context.SetRoutineHost(*this);
}

Status SessionRoutineHost::RunOutermostCall(absl::FunctionRef<Status(bool)> action) {
  const ScopedValue<const ActiveStatement*> call(outermost_call_, context_.GetCurrentStatement());
  // A routine can EXECUTE a CALL that the client has prepared.
  return action(context_.GetBlock().IsSingleStatementTransaction() && !IsInRoutine());
}

Status SessionRoutineHost::RunCallStatement(Portal& portal) {
  const ActiveStatement::Activation activation(portal.query);
  const CompiledStatement& plan = *portal.plan;
  ASSIGN_OR_RETURN(const Arguments arguments,
                   EvaluateCallArguments(*this, plan, portal.parameters, portal.arena));
  Value outputs;
  RETURN_IF_ERROR(RunOutermostCall([&](bool can_end_transaction) {
    return CallRoutine(*this, *plan.procedure_call, arguments, portal.arena, outputs,
                       can_end_transaction);
  }));
  portal.query.End();
  if (!plan.returns_rows) return {};
  portal.queue = std::make_unique<RowQueue>(GetEnvironment().spill_directory);
  return portal.queue->Push(GetElements(outputs));
}

Status SessionRoutineHost::RunDoStatement(const PgQuery__DoStmt& node) {
  ScopedStatement statement(context_);
  RETURN_IF_ERROR(statement.Begin());
  return RunOutermostCall(
      [&](bool can_end_transaction) { return RunInlineBlock(*this, node, can_end_transaction); });
}

// The counter of a statement cannot serve: a recursion can consist of short statements only.
Status SessionRoutineHost::CheckInterrupts() {
  constexpr uint32_t kCallsPerCheck = 16;
  if (++interrupt_check_count_ % kCallsPerCheck != 0 && !IsMemoryCheckDue()) return {};
  return context_.GetStatement().GetWaiter().CheckInterruptsNow();
}

Status SessionRoutineHost::RunStatement(bool is_read_only, Action action) {
  ReleaseCatalogsBetweenStatements(context_, outermost_call_);
  ScopedStatement statement(context_);
  RETURN_IF_ERROR(statement.Begin(is_read_only ? NestedSnapshot::kParentSnapshot
                                               : NestedSnapshot::kNewSnapshot));
  const ScopedValue<std::optional<bool>> snapshot_scope(
      shares_client_snapshot_, is_read_only && shares_client_snapshot_.value_or(true));
  return action();
}

Result<bool> SessionRoutineHost::LockAndAuthorize(const CompiledStatement& plan,
                                                  bool is_authorized) {
  if (!plan.write_command_name.empty()) {
    RETURN_IF_ERROR(context_.GetBlock().CheckPlanIsWritable(plan));
  }
  for (const TableUse& use : plan.tables) {
    if (use.table->id != context_.GetAlteredTableId()) continue;
    return MakeError(StatusCode::kObjectInUse,
                     "a function cannot use table \"{}\" while ALTER TABLE changes it",
                     use.table->name);
  }
  if (shares_client_snapshot_.value_or(false))
    RETURN_IF_ERROR(context_.GetBlock().CheckSuspendedWrites(plan));
  Result<bool> is_current = LockPlanTables(context_, plan, is_authorized);
  if (is_current.IsOk() && *is_current) {
    context_.GetAudit().RecordAccess(plan.tables);
    context_.GetCurrentStatement()->SetUsedTables(plan.tables);
  }
  return is_current;
}

Status SessionRoutineHost::RunUtility(const std::shared_ptr<const ParseTree>& tree,
                                      const ParseNode& node, const SourceQuery& source,
                                      RowConsumer consume) {
  // The functions that DDL calls as another role must not change the state of the session.
  if (context_.GetAlteredTableId() && context_.GetDefinerRoleId() != kNoObjectId &&
      (node.node_case == PG_QUERY__NODE__NODE_PREPARE_STMT ||
       node.node_case == PG_QUERY__NODE__NODE_DEALLOCATE_STMT ||
       node.node_case == PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT ||
       node.node_case == PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT ||
       node.node_case == PG_QUERY__NODE__NODE_LISTEN_STMT ||
       node.node_case == PG_QUERY__NODE__NODE_UNLISTEN_STMT))
    return {StatusCode::kInsufficientPrivilege,
            "cannot execute PREPARE, DEALLOCATE, SET CONSTRAINTS, CLOSE, LISTEN or UNLISTEN within "
            "a security-restricted operation"};
  if (node.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT) {
    return MakeUnsupportedError("this transaction command in a routine");
  }
  if (node.node_case == PG_QUERY__NODE__NODE_COPY_STMT)
    return MakeUnsupportedError("COPY in a routine");
  ReleaseObjectsBetweenStatements(context_, outermost_call_);
  const auto portal = std::make_unique<Portal>(context_);
  portal->state = Portal::State::kReady;
  portal->source_plan = source.plan;
  portal->parameters.assign(source.parameters.begin(), source.parameters.end());
  portal->statement = std::make_shared<PreparedStatement>();
  portal->statement->Reset(std::make_shared<const ParsedStatement>(tree, node));
  return portal->Run([&]() -> Status {
    RETURN_IF_ERROR(runner_.Start(*portal));
    PortalRows rows(*portal);
    return consume(rows);
  });
}

void SessionRoutineHost::RecordCompositeTypeUse() { runner_.GetPortals().RecordCompositeTypeUse(); }

bool SessionRoutineHost::HasUsedCompositeType() const {
  return runner_.GetPortals().HasUsedCompositeType();
}

// ---- Transactions ----

Status SessionRoutineHost::RunSubtransaction(Action action) {
  TransactionBlock& block = context_.GetBlock();
  // No client can give a savepoint the empty name.
  RETURN_IF_ERROR(block.CreateSavepoint(""));
  // The InterruptScope of a calling DDL statement must not retain an error that a handler catches.
  Status* const outer_scope_error = std::exchange(fiber_interrupt_state.scope_error, nullptr);
  Status status = action();
  fiber_interrupt_state.scope_error = outer_scope_error;
  if (!status.IsOk()) {
    // InterruptSource::PollInterrupts leaves a cancellation pending.
    context_.GetTransactionConnection().GetShared()->AcknowledgeCancellation(status);
    context_.GetTransactionConnection().GetReplyBarrier().RecordError();
    runner_.GetPortals().CloseAfterSavepoint(block.GetLastSavepointNumber());
    RETURN_IF_ERROR(block.RollbackToSavepoint(""));
  }
  RETURN_IF_ERROR(block.ReleaseSavepoint(""));
  return status;
}

void SessionRoutineHost::RecordCaughtError(const Status& error) {
  if (error.GetCode() == StatusCode::kQueryCanceled) context_.ClearExpiredTimeout();
  context_.GetAudit().RecordDenial(error);
}

bool SessionRoutineHost::IsFatal(const Status& error) { return IsFatalError(error); }

Status SessionRoutineHost::RestartTransaction(bool should_commit, bool is_chained) {
  CHECK(context_.GetCurrentStatement() == outermost_call_, "a nested statement is running");
  TransactionBlock& block = context_.GetBlock();
  const IsolationLevel isolation_level = block.GetIsolationLevel();
  const bool is_read_only = block.IsReadOnly();
  // The query of a cursor can run other loops.
  for (const std::shared_ptr<Portal>& cursor : std::vector(loop_cursors_))
    RETURN_IF_ERROR(cursor->Hold());
  // The statement of the CALL continues, with its deadline and without its snapshot.
  context_.GetCurrentStatement()->EndScope();
  context_.GetStatement().SetOptions(context_.MakeStatementOptions());
  if (should_commit) {
    RETURN_IF_ERROR(CommitTransaction(context_, runner_.GetPortals()));
  } else {
    RollbackTransaction(context_, runner_.GetPortals());
  }
  RETURN_IF_ERROR(block.EnsureStarted());
  RETURN_IF_ERROR(context_.GetTransactionCatalog().RefreshCatalog());
  ReleaseObjectsBetweenStatements(context_, outermost_call_);
  if (!is_chained) return {};
  RETURN_IF_ERROR(block.SetIsolationLevel(isolation_level));
  return is_read_only != block.IsReadOnly() ? block.SetReadOnly(is_read_only) : Status();
}

// ---- Settings ----

Status SessionRoutineHost::RunWithRoutineSettings(const Routine& routine, Action action) {
  const TransactionCatalog& catalog = context_.GetTransactionCatalog();
  if (const LatestAccess* latest = catalog.FindLatestAccess();
      latest != nullptr && routine.is_security_definer) {
    const ObjectId role_ids[] = {GetRoleId(), context_.GetSessionRoleId(), routine.access.owner_id};
    RETURN_IF_ERROR(
        CheckRoutineAccessIsUnchanged(*catalog.GetCommitted(), *latest, routine.id, role_ids));
  }
  const auto run = [&] {
    return routine.settings.empty() ? action() : RunWithSettings(routine.settings, action);
  };
  NameTrust trust = context_.GetNameTrust();
  // A role that can replace the routine gains nothing through the names in it.
  std::erase_if(trust.untrusted_role_ids, [&](ObjectId role_id) {
    return context_.GetCatalog().HasPrivilegesOfRole(role_id, routine.access.owner_id);
  });
  if (trust.untrusted_role_ids.empty()) {
    trust = {.is_index_rebuild = trust.is_index_rebuild && !HasUntrustedRoles(),
             .visible_owner_ids = trust.visible_owner_ids,
             .has_original_owner = trust.has_original_owner};
  } else {
    trust.trusted_role_ids = {routine.access.owner_id};
    if (!routine.is_security_definer) trust.trusted_role_ids.push_back(GetRoleId());
    trust.is_path_fixed |= std::ranges::any_of(
        routine.settings, [](const auto& setting) { return setting.first == "search_path"; });
  }
  const ScopedValue scoped_trust(context_.GetNameTrust(), std::move(trust));
  return routine.is_security_definer ? RunAsDefiner(routine.access.owner_id, run) : run();
}

Status SessionRoutineHost::RunAsRole(ObjectId role_id, Action action) {
  const Catalog& catalog = context_.GetCatalog();
  std::vector<ObjectId> role_ids = context_.GetNameTrust().untrusted_role_ids;
  if (!catalog.HasPrivilegesOfRole(GetRoleId(), role_id)) {
    for (const ObjectId caller_id : {GetRoleId(), context_.GetSessionRoleId()}) {
      if (!catalog.HasPrivilegesOfRole(caller_id, role_id) &&
          std::ranges::count(role_ids, caller_id) == 0)
        role_ids.push_back(caller_id);
    }
  }
  // A nested change of role does not inherit it.
  const bool is_index_rebuild = context_.GetNameTrust().is_index_rebuild && !HasUntrustedRoles();
  return RunWithNameTrust(role_id,
                          role_ids.empty() ? NameTrust()
                                           : NameTrust{.untrusted_role_ids = role_ids,
                                                       .trusted_role_ids = {role_id},
                                                       .is_index_rebuild = is_index_rebuild},
                          action);
}

Status SessionRoutineHost::RunWithIndexBinding(ObjectId owner_id, const IndexBinding& binding,
                                               Action action) {
  const ScopedValue original_owner(original_owner_id_, binding.original_owner_id);
  NameTrust trust{.visible_owner_ids = binding.owner_ids,
                  .has_original_owner = binding.original_owner_id != kNoObjectId};
  return RunWithNameTrust(owner_id, std::move(trust), [&] {
    if (context_.GetSettings().Get()->search_path == binding.search_path) return action();
    return RunWithSettings({{"search_path", binding.search_path}}, action);
  });
}

void SessionRoutineHost::RecordSearchPathRead(
    const Catalog& catalog,
    absl::FunctionRef<std::optional<std::string>(const Catalog&)> evaluate) {
  if (original_owner_id_ == kNoObjectId) return;
  SearchPath path = catalog.GetSearchPath();
  path.schema_ids = ResolveSearchPath(catalog, context_.GetSettings().Get()->search_path,
                                      original_owner_id_, path.temporary_schema_id)
                        .schema_ids;
  if (path.schema_ids != catalog.GetSearchPath().schema_ids &&
      evaluate(catalog) != evaluate(*catalog.ShareWithSearchPath(path)))
    RecordRoleRead();
}

Status SessionRoutineHost::RunWithNameTrust(ObjectId role_id, NameTrust trust, Action action) {
  const ScopedValue scoped_trust(context_.GetNameTrust(), std::move(trust));
  if (!context_.GetAlteredTableId()) return RunAsDefiner(role_id, action);
  // Any DDL statement can build an index.
  const RestrictedOperation operation(context_, runner_.GetPortals());
  RETURN_IF_ERROR(RunAsDefiner(role_id, action));
  return operation.Finish();
}

Status SessionRoutineHost::RunAsDefiner(ObjectId role_id, Action action) {
  const ObjectId outer_definer_id = context_.GetDefinerRoleId();
  const absl::Cleanup restore_role = [&] { context_.SetDefinerRoleId(outer_definer_id); };
  context_.SetDefinerRoleId(role_id);
  const ScopedValue role_read(has_read_role_, false);
  return action();
}

Status SessionRoutineHost::RunWithSettings(const SettingList& clauses, Action action) {
  SessionSettings& settings = context_.GetSettings();
  const SessionSettings::State outer_state = settings.GetState();
  std::shared_ptr<const AppliedSettings> applied = last_applied_settings_;
  if (!applied || applied->clauses != clauses ||
      (applied->outer_values != outer_state.current && applied->values != outer_state.current)) {
    auto values = std::make_shared<SettingValues>(*outer_state.current);
    for (const auto& [name, text] : clauses) RETURN_IF_ERROR(values->Set(name, text));
    applied = last_applied_settings_ = std::make_shared<const AppliedSettings>(
        AppliedSettings{clauses, outer_state.current, std::move(values)});
  }
  settings.RestoreState({applied->values, outer_state.after_commit});
  Status status = action();
  if (!status.IsOk() || settings.Get() == applied->values) {
    settings.RestoreState(outer_state);
    return status;
  }
  // Of the body's own changes, only a SET LOCAL of a setting with a clause ends with the call.
  const auto find_text = [](const SettingValues& values, std::string_view name) {
    Result<std::string> text = values.Get(name);
    return text.IsOk() ? std::optional(*std::move(text)) : std::nullopt;
  };
  for (const auto& [name, text] : applied->clauses) {
    if (find_text(*settings.GetState().after_commit, name) ==
        find_text(*outer_state.after_commit, name)) {
      RETURN_IF_ERROR(settings.Set(name, find_text(*outer_state.current, name), /*is_local=*/true));
    }
  }
  return {};
}

Result<RoutineHost::SetClause> SessionRoutineHost::EvaluateSetClause(
    const PgQuery__VariableSetStmt& node) {
  SetClause clause{GetCanonicalSettingName(node.name)};
  RETURN_IF_ERROR(
      CheckCanChangeSetting(clause.name, context_.GetCatalog().IsSuperuser(context_.GetRoleId())));
  if (node.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE) {
    ASSIGN_OR_RETURN(clause.value, FormatSetValue(node));
  } else if (node.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT) {
    ASSIGN_OR_RETURN(clause.value, context_.GetSetting(clause.name));
  } else {
    return clause;
  }
  if (clause.name == "role") return clause;  // Each login checks it for its own role.
  const Status status =
      SettingValues(*context_.GetSettings().Get()).Set(clause.name, *clause.value);
  if (status.GetCode() == StatusCode::kUndefinedObject && context_.GetSetting(clause.name).IsOk()) {
    return MakeUnsupportedError(fmt::format("a SET clause for {}", clause.name));
  }
  RETURN_IF_ERROR(status);
  return clause;
}

bool SessionRoutineHost::IsSettingEnabled(std::string_view name, bool default_value) {
  const auto& texts = context_.GetSettings().Get()->texts;
  const auto entry = texts.find(name);
  if (entry == texts.end()) return default_value;
  const Result<bool> value = ParseBooleanSetting(name, entry->second);
  return value.IsOk() ? *value : default_value;
}

Status SessionRoutineHost::SendNotice(NoticeSeverity severity, const Status& notice) {
  context_.GetTransactionConnection().GetReplyBarrier().Raise();
  constexpr size_t kMaximumLoggedSizeBytes = 8 << 10;
  if (severity == NoticeSeverity::kLog)
    spdlog::info("RAISE LOG: {:?}",
                 std::string_view(notice.GetMessage()).substr(0, kMaximumLoggedSizeBytes));
  context_.SendNotice(severity, notice);
  return context_.GetConnection().FlushNotices();
}

// ---- Cursors ----

bool SessionRoutineHost::HasCursor(std::string_view name) {
  return !name.empty() && runner_.GetPortals().Find(name).IsOk();
}

std::string SessionRoutineHost::GenerateCursorName() {
  while (true) {
    std::string name = fmt::format("<unnamed portal {}>", ++cursor_count_);
    if (!HasCursor(name)) return name;
  }
}

Status SessionRoutineHost::OpenCursor(std::string_view name,
                                      std::shared_ptr<const CompiledStatement> plan,
                                      std::span<const Value> parameters) {
  ASSIGN_OR_RETURN(
      const auto cursor,
      runner_.GetPortals().Open(name, std::make_shared<PreparedStatement>(std::move(plan))));
  for (const Value& value : parameters) cursor->parameters.push_back(value.CopyTo(cursor->arena));
  const StatementScope& opening_statement = context_.GetStatement();
  return cursor->Run([&] {
    return cursor->StartCursor([&] {
      cursor->query.GetScope().CopyVisibility(opening_statement);
      return MakeOkStatus();
    });
  });
}

Status SessionRoutineHost::ReadCursor(std::string_view name, RowConsumer consume) {
  ASSIGN_OR_RETURN(const auto cursor, runner_.GetPortals().Find(name));
  if (!cursor->is_cursor) return MakeUnsupportedError("FETCH from a portal that is not a cursor");
  return cursor->Run([&] {
    PortalRows rows(*cursor);
    return consume(rows);
  });
}

Status SessionRoutineHost::RunCursorLoop(std::string_view name, Action action) {
  ASSIGN_OR_RETURN(auto cursor, runner_.GetPortals().Find(name));
  loop_cursors_.push_back(std::move(cursor));
  Status status = action();
  loop_cursors_.pop_back();
  runner_.GetPortals().Close(name);
  return status;
}

Status SessionRoutineHost::CloseCursor(std::string_view name) {
  ASSIGN_OR_RETURN(const auto cursor, runner_.GetPortals().Find(name));
  // A cursor counts as running during its loop.
  const ScopedValue running(cursor->is_running,
                            cursor->is_running || std::ranges::count(loop_cursors_, cursor) > 0);
  return runner_.GetPortals().CloseCursor(name);
}

}  // namespace tallydb::sql
