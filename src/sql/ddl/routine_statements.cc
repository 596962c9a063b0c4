#include "sql/ddl/routine_statements.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "sql/analyzer/routine_resolution.h"
#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/user_aggregates.h"
#include "sql/parser/option_list.h"
#include "sql/routines/invocation.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumRoutineParameterCount = 100;

Status MakeDefinitionError(std::string message) {
  return {StatusCode::kInvalidFunctionDefinition, std::move(message)};
}

Status SetParameterDefault(SchemaEditor& editor, const ParseNode& node,
                           RoutineParameter& parameter) {
  ASSIGN_OR_RETURN(
      const auto properties,
      AnalyzeColumnDefault(node, {parameter.name, parameter.type.type}, editor.GetSchemaContext()));
  ASSIGN_OR_RETURN(parameter.default_expression,
                   editor.FormatExpression(node, properties.bindings, parameter.conversion_rules));
  return {};
}

ParameterMode ConvertParameterMode(PgQuery__FunctionParameterMode mode) {
  switch (mode) {
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT:
      return ParameterMode::kOut;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT:
      return ParameterMode::kInOut;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_VARIADIC:
      return ParameterMode::kVariadic;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE:
      return ParameterMode::kTable;
    default:
      return ParameterMode::kIn;
  }
}

Result<SignatureType> ResolveDeclaredType(const Catalog& catalog, const PgQuery__TypeName& node) {
  ASSIGN_OR_RETURN(SignatureType declared, ResolveSignatureType(catalog, node));
  if (declared.pseudo_type == PseudoType::kNone && declared.type.id == TypeId::kUnknown) {
    return MakeUnsupportedError("the type unknown in a signature");
  }
  declared.type = RemoveModifier(declared.type);
  return declared;
}

// Checks that `parameter` can follow those of `routine`.
Status CheckNextParameter(const Routine& routine, const RoutineParameter& parameter,
                          bool has_default) {
  const Type& type = parameter.type.type;
  if (parameter.type.pseudo_type == PseudoType::kTrigger ||
      parameter.type.pseudo_type == PseudoType::kEventTrigger || type.id == TypeId::kVoid ||
      (routine.language == RoutineLanguage::kSql &&
       GetElementType(type) == Type{TypeId::kRecord})) {
    return MakeError(routine.language == RoutineLanguage::kSql
                         ? StatusCode::kInvalidFunctionDefinition
                         : StatusCode::kFeatureNotSupported,
                     "a parameter cannot have type {}", parameter.type.Format());
  }
  if (parameter.mode == ParameterMode::kVariadic && !IsArrayType(type.id) &&
      !parameter.type.IsPolymorphicArray()) {
    return MakeDefinitionError("VARIADIC parameter must be an array");
  }
  if (has_default && !parameter.IsInput()) {
    return MakeDefinitionError("only input parameters can have default values");
  }
  const bool takes_argument = parameter.IsInput() || routine.IsProcedure();
  for (const RoutineParameter& earlier : routine.parameters) {
    if (takes_argument && earlier.mode == ParameterMode::kVariadic) {
      return MakeDefinitionError("VARIADIC parameter must be the last one that takes an argument");
    }
    if (takes_argument && !has_default && !earlier.default_expression.empty()) {
      return MakeDefinitionError(
          "parameters after one with a default value must also have defaults");
    }
    if (!parameter.name.empty() && parameter.name == earlier.name &&
        ((parameter.IsInput() && earlier.IsInput()) ||
         (parameter.IsOutput() && earlier.IsOutput()))) {
      return MakeDefinitionError(
          fmt::format("parameter name \"{}\" used more than once", parameter.name));
    }
  }
  return {};
}

Status AddParameter(SchemaEditor& editor, const PgQuery__FunctionParameter& node,
                    Routine& routine) {
  if (node.arg_type->setof) return MakeDefinitionError("a parameter cannot be a set");
  RoutineParameter parameter{node.name, ConvertParameterMode(node.mode)};
  ASSIGN_OR_RETURN(parameter.type, ResolveDeclaredType(editor.GetCatalog(), *node.arg_type));
  RETURN_IF_ERROR(CheckNextParameter(routine, parameter, node.defexpr != nullptr));
  if (node.defexpr != nullptr)
    RETURN_IF_ERROR(SetParameterDefault(editor, *node.defexpr, parameter));
  routine.parameters.push_back(std::move(parameter));
  if (routine.ListInputTypeOids().size() > kMaximumRoutineParameterCount) {
    return MakeError(StatusCode::kTooManyArguments, "functions cannot have more than {} arguments",
                     kMaximumRoutineParameterCount);
  }
  return CheckListSize(routine.parameters.size(), "parameters");
}

Status CheckTypeIsDetermined(const Routine& routine, const SignatureType& type) {
  const auto determines_type = [&](const RoutineParameter& parameter) {
    return parameter.IsInput() && parameter.type.IsPolymorphic() &&
           parameter.type.IsCompatibleFamily() == type.IsCompatibleFamily();
  };
  if (!type.IsPolymorphic() || std::ranges::any_of(routine.parameters, determines_type)) return {};
  return MakeDefinitionError("cannot determine result data type")
      .WithDetail(
          fmt::format("A result of type {} requires an input of the same family.", type.Format()));
}

Status SetResultType(const Catalog& catalog, const PgQuery__TypeName* node, Routine& routine) {
  std::optional<SignatureType> output_type;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.IsOutput()) continue;
    RETURN_IF_ERROR(CheckTypeIsDetermined(routine, parameter.type));
    output_type =
        routine.ReturnsParameterRecord() ? SignatureType{{TypeId::kRecord}} : parameter.type;
  }
  if (output_type) routine.result_type = *output_type;
  if (node == nullptr) {
    if (output_type || routine.IsProcedure()) return {};
    return MakeDefinitionError("function result type must be specified");
  }
  routine.returns_set = node->setof != 0;
  ASSIGN_OR_RETURN(routine.result_type, ResolveDeclaredType(catalog, *node));
  if (output_type && output_type->GetOid() != routine.result_type.GetOid()) {
    return MakeDefinitionError(fmt::format(
        "function result type must be {} because of OUT parameters", output_type->Format()));
  }
  const bool is_trigger = routine.IsTriggerFunction() || routine.IsEventTriggerFunction();
  if (is_trigger && routine.language == RoutineLanguage::kSql) {
    return MakeDefinitionError("SQL functions cannot return type trigger");
  }
  if (is_trigger && (!routine.parameters.empty() || routine.returns_set)) {
    return MakeDefinitionError("trigger functions cannot have declared arguments or return a set");
  }
  return CheckTypeIsDetermined(routine, routine.result_type);
}

Status ApplySetClause(RoutineHost& host, const PgQuery__VariableSetStmt& clause, Routine& routine) {
  if (clause.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) {
    routine.settings.clear();
    return {};
  }
  ASSIGN_OR_RETURN(const RoutineHost::SetClause setting, host.EvaluateSetClause(clause));
  if (setting.name == "role" && setting.value) return MakeUnsupportedError("a SET clause for role");
  std::erase_if(routine.settings, [&](const auto& other) { return other.first == setting.name; });
  if (setting.value) routine.settings.emplace_back(setting.name, *setting.value);
  return {};
}

Status ReadEstimate(const PgQuery__DefElem& option, double& estimate) {
  ASSIGN_OR_RETURN(const std::string text, GetOptionText(option));
  if (absl::SimpleAtod(text, &estimate) && estimate > 0) return {};
  return MakeError(StatusCode::kInvalidParameterValue, "{} must be positive", option.defname);
}

Status ApplyRoutineOption(const PgQuery__DefElem& option, Routine& routine) {
  const std::string_view name = option.defname;
  const std::string_view word = option.arg != nullptr ? GetStringValue(*option.arg) : "";
  if (name == "security") {
    ASSIGN_OR_RETURN(routine.is_security_definer, GetOptionBoolean(option));
  } else if (routine.IsProcedure() && name != "transform") {
    return MakeDefinitionError("invalid attribute in procedure definition");
  } else if (name == "volatility") {
    routine.volatility = word == "volatile" ? Volatility::kVolatile : Volatility::kStable;
    if (word == "immutable") routine.volatility = Volatility::kImmutable;
  } else if (name == "strict" || name == "leakproof") {
    ASSIGN_OR_RETURN((name == "strict" ? routine.is_strict : routine.is_leakproof),
                     GetOptionBoolean(option));
  } else if (name == "rows" && !routine.returns_set) {
    return {StatusCode::kInvalidParameterValue,
            "ROWS is not applicable when function does not return a set"};
  } else if (name == "cost" || name == "rows") {
    return ReadEstimate(option, name == "cost" ? routine.cost : routine.row_count);
  } else if (name != "parallel") {
    return MakeUnsupportedError(fmt::format("the function option {}", name));
  } else if (word == "safe" || word == "restricted" || word == "unsafe") {
    routine.parallel_safety = word[0];
  } else {
    return {StatusCode::kSyntaxError, "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE"};
  }
  return {};
}

// Skips AS and LANGUAGE.
Status ApplyRoutineOptions(SchemaEditor& editor, ParseNodeList options, Routine& routine) {
  const bool was_leakproof = routine.is_leakproof;
  std::vector<ParseNode*> single_options;
  for (ParseNode* item : options) {
    const std::string_view name = item->def_elem->defname;
    if (name == "set") {
      RETURN_IF_ERROR(ApplySetClause(editor.GetRoutineHost(),
                                     *item->def_elem->arg->variable_set_stmt, routine));
      continue;
    }
    single_options.push_back(item);
    if (name != "as" && name != "language")
      RETURN_IF_ERROR(ApplyRoutineOption(*item->def_elem, routine));
  }
  if (routine.is_leakproof && !was_leakproof &&
      !editor.GetCatalog().IsSuperuser(editor.GetRoleId())) {
    return {StatusCode::kInsufficientPrivilege, "only superuser can define a leakproof function"};
  }
  return CheckOptionsAreDistinct(single_options);
}

Status SetLanguageAndBody(const PgQuery__CreateFunctionStmt& statement, Routine& routine) {
  if (statement.sql_body != nullptr) {
    return MakeUnsupportedError("a function body that is not a string")
        .WithHint("Write the body as AS $$ ... $$.");
  }
  bool has_language = false;
  ParseNodeList body_items;
  for (const ParseNode* item : PARSE_LIST(statement, options)) {
    const std::string_view name = item->def_elem->defname;
    if (name == "as") body_items = PARSE_LIST(*item->def_elem->arg->list, items);
    if (name != "language") continue;
    has_language = true;
    ASSIGN_OR_RETURN(routine.language, ResolveLanguage(GetStringValue(*item->def_elem->arg)));
  }
  if (!has_language) return MakeDefinitionError("no language specified");
  if (body_items.size() != 1) return MakeDefinitionError("AS must specify one function body");
  routine.body = GetStringValue(*body_items[0]);
  return {};
}

// Callers' plans and stored expressions must stay valid.
Status CheckReplacement(const Routine& old_routine, const Routine& routine) {
  if (old_routine.kind != routine.kind)
    return {StatusCode::kWrongObjectType, "cannot change routine kind"};
  const auto make_error = [&](std::string message) {
    return MakeDefinitionError(std::move(message))
        .WithHint(
            fmt::format("Drop {} {} first.", routine.GetKindName(), routine.FormatSignature()));
  };
  if (old_routine.returns_set != routine.returns_set ||
      old_routine.result_type.GetOid() != routine.result_type.GetOid() ||
      MakeExampleCall(old_routine).result_type != MakeExampleCall(routine).result_type) {
    return make_error("cannot change return type of existing function");
  }
  auto parameter = routine.parameters.begin();
  for (const RoutineParameter& old_parameter : old_routine.parameters) {
    if (!old_parameter.IsInput()) continue;
    parameter =
        std::ranges::find_if(parameter, routine.parameters.end(), &RoutineParameter::IsInput);
    if (!old_parameter.name.empty() && old_parameter.name != parameter->name) {
      return make_error(
          fmt::format("cannot change name of input parameter \"{}\"", old_parameter.name));
    }
    if (!old_parameter.default_expression.empty() && parameter->default_expression.empty()) {
      return make_error("cannot remove parameter defaults from existing function");
    }
    ++parameter;
  }
  return {};
}

// Returns the routine after locking it, or null if it was dropped during the wait.
Result<const Routine*> LockOwnedRoutine(SchemaEditor& editor, const Routine* routine) {
  const auto check_owner = [&]() -> Status {
    if (routine == nullptr ||
        editor.GetCatalog().HasPrivilegesOfRole(editor.GetRoleId(), routine->access.owner_id)) {
      return {};
    }
    return MakeError(StatusCode::kInsufficientPrivilege, "must be owner of {} {}",
                     routine->GetKindName(), routine->name);
  };
  RETURN_IF_ERROR(check_owner());
  RETURN_IF_ERROR(editor.LockObject(routine->id, TableLockMode::kShareUpdateExclusive));
  routine = editor.GetCatalog().FindRoutine(routine->id);
  RETURN_IF_ERROR(check_owner());
  return routine;
}

// Returns the locked routine that has the signature of `routine`, or null.
Result<const Routine*> LockReplacedRoutine(SchemaEditor& editor, const Routine& routine,
                                           bool can_replace) {
  RETURN_IF_ERROR(editor.LockName(routine.schema_id, routine.name));
  while (true) {
    const auto overloads = editor.GetCatalog().FindRoutines(routine.schema_id, routine.name);
    const auto existing =
        std::ranges::find(overloads, routine.ListInputTypeOids(), &Routine::ListInputTypeOids);
    if (existing == overloads.end()) return nullptr;
    if (!can_replace) {
      return MakeError(StatusCode::kDuplicateFunction,
                       "function \"{}\" already exists with same argument types", routine.name);
    }
    const Routine* found = *existing;
    ASSIGN_OR_RETURN(const Routine* locked, LockOwnedRoutine(editor, found));
    if (locked == found) return locked;
  }
}

Status CreateOrReplaceRoutine(SchemaEditor& editor, Routine& routine, bool can_replace) {
  for (const RoutineParameter& parameter : routine.parameters)
    RETURN_IF_ERROR(editor.CheckTypeUsage(parameter.type.type));
  RETURN_IF_ERROR(editor.CheckTypeUsage(routine.result_type.type));
  ASSIGN_OR_RETURN(const Routine* old_routine, LockReplacedRoutine(editor, routine, can_replace));
  if (old_routine != nullptr) {
    RETURN_IF_ERROR(CheckReplacement(*old_routine, routine));
    routine.id = old_routine->id;
    routine.access = old_routine->access;
    routine.comment = old_routine->comment;

    routine.extension_id = old_routine->extension_id;
  } else {
    ASSIGN_OR_RETURN(routine.id, editor.AllocateId());
    ASSIGN_OR_RETURN(routine.access, editor.MakeOwnerAccess(kRoutinePrivileges, routine.schema_id));
  }
  editor.Put(routine);
  return {};
}

std::string FormatDottedName(ParseNodeList parts) {
  std::string name;
  for (const ParseNode* part : parts)
    name += (name.empty() ? "" : ".") + QuoteIdentifier(GetStringValue(*part));
  return name;
}

// Leaves the names of the functions unresolved.
Status ApplyAggregateOption(const Catalog& catalog, const PgQuery__DefElem& option,
                            Routine& routine) {
  const std::string_view name = option.defname;
  AggregateDefinition& aggregate = routine.aggregate;
  if (name == "initcond") {
    ASSIGN_OR_RETURN(aggregate.initial_value, GetOptionText(option));
    return {};
  }
  if (option.arg == nullptr || option.arg->node_case != PG_QUERY__NODE__NODE_TYPE_NAME)
    return MakeUnsupportedError(fmt::format("this form of the aggregate option {}", name));
  const std::string value = FormatDottedName(PARSE_LIST(*option.arg->type_name, names));
  if (name == "stype") {
    ASSIGN_OR_RETURN(aggregate.state_type, ResolveDeclaredType(catalog, *option.arg->type_name));
  } else if (name == "sfunc" || name == "finalfunc") {
    (name == "sfunc" ? aggregate.transition_function : aggregate.final_function) = value;
  } else if (name == "parallel" &&
             (value == "safe" || value == "restricted" || value == "unsafe")) {
    routine.parallel_safety = value[0];
  } else {
    return MakeUnsupportedError(fmt::format("the aggregate option {} = {}", name, value));
  }
  return {};
}

Result<Routine> MakeRoutine(SchemaEditor& editor, const PgQuery__CreateFunctionStmt& statement,
                            ObjectId schema_id) {
  const QualifiedName name = QualifiedName::FromParts(PARSE_LIST(statement, funcname));
  Routine routine{.name = std::string(name.name),
                  .schema_id = schema_id,
                  .kind = statement.is_procedure ? RoutineKind::kProcedure : RoutineKind::kFunction,
                  .has_version5_definition = editor.GetGroupFormat() >= GroupFormat::kVersion5};
  RETURN_IF_ERROR(SetLanguageAndBody(statement, routine));
  for (const ParseNode* parameter : PARSE_LIST(statement, parameters)) {
    RETURN_IF_ERROR(AddParameter(editor, *parameter->function_parameter, routine));
  }
  RETURN_IF_ERROR(SetResultType(editor.GetCatalog(), statement.return_type, routine));

  if (routine.returns_set) routine.row_count = Routine::kDefaultSetRowCount;
  RETURN_IF_ERROR(ApplyRoutineOptions(editor, PARSE_LIST(statement, options), routine));
  return routine;
}

}  // namespace

Status CreateExtensionRoutine(SchemaEditor& editor, const Extension& extension,
                              const PgQuery__CreateFunctionStmt& statement) {
  ASSIGN_OR_RETURN(Routine routine, MakeRoutine(editor, statement, extension.schema_id));
  RETURN_IF_ERROR(LockReplacedRoutine(editor, routine, false).GetStatus());
  ASSIGN_OR_RETURN(routine.id, editor.AllocateId());
  ASSIGN_OR_RETURN(routine.access,
                   editor.MakeOwnerAccess(kRoutinePrivileges, routine.schema_id, kBootstrapRoleId));
  routine.extension_id = extension.id;
  editor.Put(std::move(routine));
  return {};
}

Status CreateRoutine(SchemaEditor& editor, const PgQuery__CreateFunctionStmt& statement) {
  ASSIGN_OR_RETURN(
      const ObjectId schema_id,
      editor.ResolveCreationSchema(QualifiedName::FromParts(PARSE_LIST(statement, funcname))));
  ASSIGN_OR_RETURN(Routine routine, MakeRoutine(editor, statement, schema_id));
  RETURN_IF_ERROR(CreateOrReplaceRoutine(editor, routine,
                                         statement.replace));  // The body can call the routine.
  RoutineHost& host = editor.GetRoutineHost();
  if (!host.IsSettingEnabled("check_function_bodies", /*default_value=*/true)) return {};
  routine.is_security_definer = false;
  return host.RunWithRoutineSettings(routine, [&] { return ValidateRoutine(host, routine); });
}

Status CreateUserAggregate(SchemaEditor& editor, const PgQuery__DefineStmt& statement) {
  // The arguments are a list of parameters, and the number of those before ORDER BY or -1.
  if (statement.oldstyle || statement.args[0]->node_case != PG_QUERY__NODE__NODE_LIST ||
      statement.args[1]->integer->ival >= 0)
    return MakeUnsupportedError("an aggregate without a parameter list, or with ORDER BY in it");
  const QualifiedName name = QualifiedName::FromParts(PARSE_LIST(statement, defnames));
  Routine routine{.name = std::string(name.name),
                  .kind = RoutineKind::kAggregate,
                  .volatility = Volatility::kImmutable,
                  .body = "aggregate_dummy",
                  .cost = 1};
  ASSIGN_OR_RETURN(routine.schema_id, editor.ResolveCreationSchema(name));
  for (const ParseNode* parameter : PARSE_LIST(*statement.args[0]->list, items))
    RETURN_IF_ERROR(AddParameter(editor, *parameter->function_parameter, routine));
  for (const ParseNode* option : PARSE_LIST(statement, definition))
    RETURN_IF_ERROR(ApplyAggregateOption(editor.GetCatalog(), *option->def_elem, routine));
  if (routine.parameters.back().mode == ParameterMode::kVariadic)
    return MakeUnsupportedError("a VARIADIC aggregate");
  const SignatureType& state_type = routine.aggregate.state_type;
  if (routine.aggregate.transition_function.empty() ||
      (!state_type.IsPolymorphic() && !IsStorableType(state_type.type)))
    return MakeDefinitionError("an aggregate needs sfunc and a storable stype");
  RETURN_IF_ERROR(CheckTypeIsDetermined(routine, state_type));
  RETURN_IF_ERROR(BindAggregateFunctions(editor.GetSchemaContext(), editor.GetRoleId(), routine));
  return CreateOrReplaceRoutine(editor, routine, statement.replace);
}

Status AlterRoutine(SchemaEditor& editor, const PgQuery__AlterFunctionStmt& statement) {
  const Routine* old_routine = nullptr;
  while (old_routine == nullptr) {
    ASSIGN_OR_RETURN(old_routine, ResolveRoutineSignature(editor.GetCatalog(), *statement.func,
                                                          statement.objtype));
    ASSIGN_OR_RETURN(old_routine, LockOwnedRoutine(editor, old_routine));
  }
  if (old_routine->IsAggregate())
    return MakeError(StatusCode::kWrongObjectType, "\"{}\" is an aggregate function",
                     old_routine->name);
  Routine routine = *old_routine;
  RETURN_IF_ERROR(ApplyRoutineOptions(editor, PARSE_LIST(statement, actions), routine));
  editor.Put(std::move(routine));
  return {};
}

}  // namespace tallydb::sql
