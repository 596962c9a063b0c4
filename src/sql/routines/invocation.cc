#include "sql/routines/invocation.h"

#include "sql/analyzer/routine_resolution.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/writes/transition_tables.h"
#include "sql/parser/option_list.h"
#include "sql/routines/routine_cache.h"
#include "sql/routines/sql_routine.h"

namespace tallydb::sql {
namespace {

// CREATE OR REPLACE can add or move an output parameter, and ALTER TABLE can change a row type.
Status CheckParametersAreUnchanged(const RoutineCall& call, const Routine& routine) {
  const auto is_unchanged = [](const RoutineParameter& planned, const RoutineParameter& current) {
    return planned.mode == current.mode &&
           IsCompatibleVersion(planned.type.type, current.type.type);
  };
  if (std::ranges::equal(call.routine->parameters, routine.parameters, is_unchanged)) return {};
  return MakeError(StatusCode::kFeatureNotSupported,
                   "the parameters of {} have changed during the statement that calls it",
                   routine.FormatSignature());
}

// Returns the arguments of `call` in the versions of their types that `routine` has.
Result<Arguments> ConvertArguments(const RoutineCall& call, const Routine& routine,
                                   Arguments arguments, Arena& arena) {
  if (call.has_specific_types) return arguments;
  const std::span<Value> values = arena.AllocateArray<Value>(arguments.size());
  for (size_t index = 0, input_index = 0; index < routine.parameters.size(); ++index) {
    if (!routine.parameters[index].IsInput()) continue;
    ASSIGN_OR_RETURN(values[input_index],
                     ConvertToVersion(arguments[input_index], call.parameter_types[index],
                                      routine.parameters[index].type.type, arena));
    ++input_index;
  }
  return Arguments(values);
}

Status CallCompiledRoutine(RoutineHost& host, const Routine& routine, CompiledRoutine& compiled,
                           const Invocation& invocation) {
  const bool can_write = routine.volatility == Volatility::kVolatile;
  if (can_write) host.RecordSideEffect();  // The caller's plan can have a STABLE definition.
  Status status = compiled.Call(host, invocation);
  if (!status.IsOk() && can_write) host.RecordFailedCall();
  return status;
}

// Calls the current definition of the routine, which can be newer than the caller's plan.
// `planned_call` is null for a trigger.
Status Invoke(RoutineHost& host, ObjectId routine_id, const RoutineCall* planned_call,
              Invocation invocation) {
  const Routine* routine = host.GetCatalog()->FindRoutine(routine_id);
  if (routine == nullptr) {
    return MakeError(StatusCode::kUndefinedFunction, "function with OID {} does not exist",
                     routine_id);
  }
  std::span<const Type> parameter_types;
  std::optional<Arena> argument_arena;
  std::shared_ptr<const Routine> unplanned_routine;  // A COMMIT in it releases stale objects.
  if (planned_call != nullptr) {
    if (planned_call->routine != routine) {
      unplanned_routine = host.GetCatalog()->GetRoutines().at(routine_id);
      RETURN_IF_ERROR(CheckParametersAreUnchanged(*planned_call, *routine));
      const Result<Arguments> arguments =
          ConvertArguments(*planned_call, *routine, invocation.arguments, argument_arena.emplace());
      if (arguments.IsOk()) {
        invocation.arguments = *arguments;
      } else {
        // A row lacks an added column that has a default, so the parameters keep their old fields.
        parameter_types = planned_call->parameter_types;
      }
    }
    if (planned_call->has_specific_types) parameter_types = planned_call->parameter_types;
  }
  // CREATE TRIGGER has checked the privilege on a trigger function.
  const ObjectId caller_role_id = planned_call == nullptr ? kNoObjectId : host.GetRoleId();
  ObjectId owner_id = kNoObjectId;
  if (const TriggerCall* trigger_call = invocation.trigger)
    owner_id =
        trigger_call->transition_tables ? trigger_call->trigger->id : trigger_call->table->id;
  const auto call = [&]() -> Status {
    ASSIGN_OR_RETURN(const auto compiled,
                     GetCompiledRoutine(host.GetCatalog(),
                                        {*routine, parameter_types, owner_id,
                                         planned_call != nullptr && planned_call->has_c_collation},
                                        caller_role_id, host.GetPlpgsqlCompiler()));
    return CallCompiledRoutine(host, *routine, *compiled, invocation);
  };
  if (!routine->is_security_definer && routine->settings.empty() && !host.HasUntrustedRoles())
    return call();
  invocation.can_end_transaction = false;
  return host.RunWithRoutineSettings(*routine, call);
}

// On a replica, the statements of a volatile function move the session to newer catalogs. Their
// functions can compute other keys than those in the indexes of the calling statement's snapshot.
Status RestoreSnapshotCatalog(const ExecutionEnvironment& environment) {
  StatementScope* const statement = environment.statement;
  if (statement == nullptr || statement->GetConnection().IsOnPrimary() ||
      statement->GetReader().FindSnapshot() == nullptr)
    return {};
  return environment.catalog->RefreshForStatement(*statement);
}

// After DDL, a function that PostgreSQL would have inlined runs with the catalog of its caller's
// plan, and so do all functions that it calls.
Status Invoke(RoutineHost& host, const RoutineCall& call, Invocation invocation) {
  if (call.routine->volatility != Volatility::kVolatile)
    RETURN_IF_ERROR(RestoreSnapshotCatalog(host.GetEnvironment()));
  const Catalog& current = *host.GetCatalog();
  if (call.catalog && call.catalog.get() != &current && !host.HasUntrustedRoles() &&
      call.catalog->GetSearchPath() == current.GetSearchPath()) {
    if (const auto compiled = FindInlinableRoutine(call)) {
      const Routine* routine = current.FindRoutine(call.routine->id);
      RETURN_IF_ERROR(CheckExecutePrivilege(current, host.GetRoleId(),
                                            routine != nullptr ? *routine : *call.routine));
      invocation.planned_catalog = &call.catalog;
      return CallCompiledRoutine(host, *call.routine, *compiled, invocation);
    }
  }
  return Invoke(host, call.routine->id, &call, invocation);
}

}  // namespace

Status CallRoutine(RoutineHost& host, const RoutineCall& call, Arguments arguments, Arena& arena,
                   Value& result, bool can_end_transaction) {
  RoutineResult routine_result(call.result_type, arena);
  RETURN_IF_ERROR(Invoke(host, call, {arguments, routine_result, nullptr, can_end_transaction}));
  result = routine_result.GetValue();
  if (call.result_type == GetPlainType(TypeId::kRecord))
    host.GetLastRecordType() = routine_result.GetRecordType();
  return {};
}

Status RoutineHost::CallFunction(const RoutineCall& call, Arguments arguments, Arena& arena,
                                 Value& result) {
  return CallRoutine(*this, call, arguments, arena, result);
}

Result<std::unique_ptr<RowGenerator>> RoutineHost::CallTableFunction(const RoutineCall& call,
                                                                     Arguments arguments,
                                                                     CallSite site) {
  auto rows = std::make_unique<StoredRows>(GetEnvironment());
  Arena arena;
  RoutineResult result(call.result_type, arena, rows.get(), site);
  if (!call.routine->is_strict || std::ranges::none_of(arguments, &Value::IsNull)) {
    RETURN_IF_ERROR(Invoke(*this, call, {arguments, result}));
  }
  if (!call.routine->returns_set && rows->GetRowCount() == 0)
    RETURN_IF_ERROR(result.AddConvertedValue(Value()));
  return rows;
}

Status RoutineHost::CheckExecutePrivileges(std::span<const Routine* const> routines) {
  for (const Routine* routine : routines)
    RETURN_IF_ERROR(CheckExecutePrivilege(*GetCatalog(), GetRoleId(), *routine));
  return {};
}

Status RoutineHost::CheckElementDomains(const Value& array, Oid type_oid) {
  const std::optional<Type> type = GetCatalog()->FindType(type_oid);
  if (!type)
    return MakeError(StatusCode::kUndefinedObject, "type with OID {} does not exist", type_oid);
  RETURN_IF_ERROR(CheckStackDepth());  // A check can contain such a conversion itself.
  Arena arena;
  return ValueConverter(arena).CheckNestedDomains(*this, array, *type);
}

Result<Value> RoutineHost::CallTrigger(const TriggerCall& call, Arena& arena) {
  const ScopedValue depth(trigger_depth_, trigger_depth_ + 1);
  const ScopedValue innermost_call(trigger_call_, &call);
  RoutineResult result(call.table->row_type, arena);
  RETURN_IF_ERROR(
      Invoke(*this, call.trigger->routine_id, /*planned_call=*/nullptr, {{}, result, &call}));
  return result.GetValue();
}

Result<std::unique_ptr<RowGenerator>> RoutineHost::OpenTransitionTable(ObjectId trigger_id,
                                                                       bool reads_new_rows) {
  return ReadTransitionTable(trigger_call_, trigger_id, reads_new_rows);
}

Status RoutineHost::CallEventTrigger(const EventTrigger& trigger, std::string_view command_tag) {
  Arena arena;
  RoutineResult result(GetPlainType(TypeId::kVoid), arena);
  const Value values[] = {Value::MakeText(trigger.event), Value::MakeText(command_tag)};
  return Invoke(*this, trigger.routine_id, /*planned_call=*/nullptr,
                {.result = result, .event_values = values});
}

Status RoutineHost::RunReferentialAction(ObjectId role_id, Action action) {
  const ScopedValue depth(trigger_depth_, trigger_depth_ + 1);
  return RunAsRole(role_id, action);
}

Result<std::span<const Value>> EvaluateCallArguments(RoutineHost& host,
                                                     const CompiledStatement& plan,
                                                     std::span<const Value> parameters,
                                                     Arena& arena) {
  StatementExecution execution(plan, host.GetEnvironment(), parameters);
  RETURN_IF_ERROR(execution.FetchRow().GetStatus());
  return CopyRow(execution.GetRow(), arena);
}

Status RunInlineBlock(RoutineHost& host, const PgQuery__DoStmt& statement,
                      bool can_end_transaction) {
  Routine routine{.name = "inline_code_block", .language = RoutineLanguage::kPlpgsql};
  RETURN_IF_ERROR(CheckOptionsAreDistinct(PARSE_LIST(statement, args)));
  for (const ParseNode* item : PARSE_LIST(statement, args)) {
    const std::string_view value = GetStringValue(*item->def_elem->arg);
    if (std::string_view(item->def_elem->defname) == "as") {
      routine.body = value;
    } else {
      ASSIGN_OR_RETURN(routine.language, ResolveLanguage(value));
    }
  }
  if (routine.language != RoutineLanguage::kPlpgsql)
    return MakeUnsupportedError("DO in language sql");
  const std::shared_ptr<const Catalog> catalog = host.GetCatalog();
  ASSIGN_OR_RETURN(const auto compiled, host.GetPlpgsqlCompiler()(*catalog, routine, {}));
  Arena arena;
  RoutineResult result(routine.result_type.type, arena);
  return compiled->Call(host, {{}, result, nullptr, can_end_transaction});
}

Status ValidateRoutine(RoutineHost& host, const Routine& routine) {
  const std::shared_ptr<const Catalog>& catalog = host.GetCatalog();
  const RoutineCall call = MakeExampleCall(routine);
  if (routine.language == RoutineLanguage::kSql)
    return ValidateSqlRoutine(call, catalog, host.GetEnvironment().evaluation);
  return host.GetPlpgsqlCompiler()(*catalog, routine, call.parameter_types).GetStatus();
}

Result<RoutineLanguage> ResolveLanguage(std::string_view name) {
  if (name == "sql") return RoutineLanguage::kSql;
  if (name == "plpgsql") return RoutineLanguage::kPlpgsql;
  if (name == "c" || name == "internal")
    return MakeUnsupportedError(fmt::format("language {}", name));
  return MakeError(StatusCode::kUndefinedObject, "language \"{}\" does not exist", name);
}

}  // namespace tallydb::sql
