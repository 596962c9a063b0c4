#include "sql/analyzer/routine_calls.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/routine_resolution.h"
#include "sql/analyzer/special_calls.h"
#include "sql/analyzer/write_rules.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumRoutineArgumentCount = 100;

// Removes the identifier that ends `text`, in which it can be quoted, and returns its name.
std::string RemoveLastIdentifier(std::string_view& text) {
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  const bool is_quoted = text.ends_with('"');
  if (is_quoted) text.remove_suffix(1);
  const auto is_delimiter = [&](unsigned char character) {
    return is_quoted ? character == '"'
                     : !absl::ascii_isalnum(character) && character != '_' && character < 0x80;
  };
  std::string name(std::find_if(text.rbegin(), text.rend(), is_delimiter).base(), text.end());
  text.remove_suffix(std::min(text.size(), name.size() + (is_quoted ? 1 : 0)));
  if (!is_quoted) absl::AsciiStrToLower(&name);
  return name;
}

// Returns true if the text of `routine`, or of a callee that shares its snapshot, has a call of
// pg_export_snapshot. A call that it misses can fail with 40001.
bool CanExportSnapshot(const Catalog& catalog, const Routine& routine) {
  if (!catalog.HasExportingRoutine()) return false;
  absl::flat_hash_set<const Routine*> visited = {&routine};
  for (std::vector<const Routine*> pending = {&routine}; !pending.empty();) {
    const Routine& caller = *pending.back();
    pending.pop_back();
    for (size_t end = 0; (end = caller.body.find('(', end + 1)) != std::string::npos;) {
      std::string_view text(caller.body.data(), end);
      const std::string name = RemoveLastIdentifier(text);
      if (name == "pg_export_snapshot") return true;
      std::vector<ObjectId> schema_ids = catalog.GetSearchPath().schema_ids;
      schema_ids.push_back(caller.schema_id);
      if (text.ends_with('.')) {
        text.remove_suffix(1);
        if (const Schema* schema = catalog.FindSchema(RemoveLastIdentifier(text)))
          schema_ids = {schema->id};
      }
      for (const ObjectId schema_id : schema_ids) {
        for (const Routine* callee : catalog.FindRoutines(schema_id, name)) {
          if (callee->volatility != Volatility::kVolatile && visited.insert(callee).second)
            pending.push_back(callee);
        }
      }
    }
  }
  return false;
}

Result<ExpressionList> AnalyzeWrittenArguments(Scope& scope, ParseNodeList nodes,
                                               CallSignature& signature) {
  if (nodes.size() > kMaximumRoutineArgumentCount) {
    return MakeError(StatusCode::kTooManyArguments,
                     "cannot pass more than {} arguments to a function",
                     kMaximumRoutineArgumentCount);
  }
  ExpressionList values;
  std::vector<std::string_view>& names = signature.argument_names;
  for (const ParseNode* node : nodes) {
    if (node->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR) {
      const std::string_view name = node->named_arg_expr->name;
      if (std::ranges::count(names, name) > 0) {
        return MakeError(StatusCode::kSyntaxError, "argument name \"{}\" used more than once",
                         name);
      }
      names.push_back(name);
      node = node->named_arg_expr->arg;
    } else if (!names.empty()) {
      return Status(StatusCode::kSyntaxError, "positional argument cannot follow named argument");
    }
    ASSIGN_OR_RETURN(values.emplace_back(), AnalyzeExpression(scope, *node));
    signature.argument_types.push_back(values.back()->type);
  }
  return values;
}

Status CheckCallSyntax(const PgQuery__FuncCall& node, const CallSignature& signature,
                       bool is_procedure) {
  if (is_procedure != signature.is_call_statement) {
    return MakeError(StatusCode::kWrongObjectType, "{} is {}a procedure", signature.Format(),
                     is_procedure ? "" : "not ")
        .WithHint("CALL runs a procedure, and SELECT runs a function.");
  }
  if (node.agg_star || node.agg_distinct || node.n_agg_order > 0 || node.agg_filter != nullptr ||
      node.over != nullptr) {
    return MakeError(StatusCode::kWrongObjectType, "{} is not an aggregate function",
                     signature.name.name);
  }
  return {};
}

// Returns the values of each parameter: its argument, its default or its variadic arguments.
Result<std::vector<ExpressionList>> AssignArguments(StatementBuilder& builder,
                                                    const RoutineCandidate& candidate,
                                                    const ExpressionList& arguments,
                                                    PolymorphicTypes& types) {
  const std::vector<RoutineParameter>& parameters = candidate.routine->parameters;
  std::vector<ExpressionList> values(parameters.size());
  for (size_t index = 0; index < arguments.size(); ++index) {
    values[candidate.parameter_indexes[index]].push_back(arguments[index]);
    types.AddArgument(candidate.GetArgumentType(index), arguments[index]->type);
  }
  for (size_t index = 0; index < parameters.size(); ++index) {
    const RoutineParameter& parameter = parameters[index];
    if (!values[index].empty() || !parameter.IsInput()) continue;
    ASSIGN_OR_RETURN(
        Expression* const value,
        AnalyzeStoredExpression(builder, parameter.default_expression, parameter.conversion_rules));
    if (!types.AddArgument(parameter.type, value->type)) {
      return MakeError(StatusCode::kDatatypeMismatch, "arguments declared \"{}\" are not all alike",
                       parameter.type.Format());
    }
    values[index] = {value};
    if (parameter.type.IsPolymorphic()) continue;
    ASSIGN_OR_RETURN(values[index][0], builder.GetCoercer().Coerce(value, parameter.type.type,
                                                                   CastContext::kAssignment));
  }
  return values;
}

Result<RoutineCall*> BindArguments(StatementBuilder& builder, const RoutineCandidate& candidate,
                                   ExpressionList& arguments) {
  const Routine& routine = *candidate.routine;
  PolymorphicTypes types;
  ASSIGN_OR_RETURN(auto values, AssignArguments(builder, candidate, arguments, types));
  RoutineCall& call = builder.GetStatement().routine_calls.emplace_back();
  ASSIGN_OR_RETURN(call, MakeRoutineCall(routine, types));
  arguments.clear();
  for (size_t index = 0; index < values.size(); ++index) {
    if (values[index].empty()) continue;
    const RoutineParameter& parameter = routine.parameters[index];
    Type& type = call.parameter_types[index];
    const bool is_collected =
        candidate.collects_variadic_arguments && parameter.mode == ParameterMode::kVariadic;
    for (Expression*& value : values[index]) {
      ASSIGN_OR_RETURN(
          value, builder.GetCoercer().CoerceUnshared(
                     value, is_collected ? GetElementType(type) : type, CastContext::kImplicit));
    }
    Expression* argument = is_collected
                               ? builder.MakeExpression(ExpressionKind::kArray, type, values[index])
                               : values[index][0];
    if (type == Type{TypeId::kRecord} && !parameter.IsOutput()) {
      type = argument->type;
      call.has_specific_types = true;
    }
    if (parameter.IsInput()) arguments.push_back(argument);
    if (parameter.IsOutput() && routine.IsProcedure()) call.output_arguments.push_back(argument);
  }
  call.has_c_collation =
      routine.PropagatesCollations() && HasOnlyAsciiLetters(builder.DeriveCollation(arguments));
  if (routine.volatility == Volatility::kVolatile) {
    builder.RecordSideEffect();
    builder.GetStatement().calls_volatile_function = true;
    builder.GetStatement().calls_locking_function = true;
  }
  if (routine.volatility == Volatility::kStable) {
    builder.GetStatement().needs_snapshot = true;
    builder.GetStatement().exports_snapshot |= CanExportSnapshot(builder.GetCatalog(), routine);
  }
  return &call;
}

}  // namespace

Result<bool> HasRoutineName(const Scope& scope, const PgQuery__FuncCall& node) {
  const Catalog& catalog = scope.builder.GetCatalog();
  if (catalog.GetRoutines().empty()) return false;
  ASSIGN_OR_RETURN(
      const auto routines,
      ListRoutinesOfAllOwners(catalog, QualifiedName::FromParts(PARSE_LIST(node, funcname))));
  return !routines.empty();
}

Result<RoutineCall*> ResolveRoutineCall(Scope& scope, const PgQuery__FuncCall& node,
                                        ExpressionList& arguments, bool is_call_statement) {
  CallSignature signature{.name = QualifiedName::FromParts(PARSE_LIST(node, funcname)),
                          .has_variadic_keyword = node.func_variadic != 0,
                          .is_call_statement = is_call_statement};
  ASSIGN_OR_RETURN(arguments, AnalyzeWrittenArguments(scope, PARSE_LIST(node, args), signature));
  ASSIGN_OR_RETURN(const auto candidate, SelectRoutine(scope.builder.GetCatalog(), signature));
  if (!candidate) {
    if (signature.CanNameBuiltin()) {
      if (!is_call_statement) return nullptr;
      if (ResolveFunction(signature.name.name, GetTypeIds(arguments)).IsOk()) {
        return CheckCallSyntax(node, signature, /*is_procedure=*/false);
      }
    }
    return MakeError(StatusCode::kUndefinedFunction, "{} {} does not exist",
                     is_call_statement ? "procedure" : "function", signature.Format())
        .WithHint("Check the names of the arguments, or add explicit casts.");
  }
  if (is_call_statement || node.agg_within_group || !candidate->routine->IsAggregate())
    RETURN_IF_ERROR(CheckCallSyntax(node, signature, candidate->routine->IsProcedure()));
  if (candidate->routine->IsTriggerFunction() || candidate->routine->IsEventTriggerFunction()) {
    return Status(StatusCode::kFeatureNotSupported,
                  "trigger functions can only be called as triggers");
  }
  scope.builder.GetBindings().RecordBinding(node.location, candidate->routine->id);
  return BindArguments(scope.builder, *candidate, arguments);
}

Expression* MakeRoutineExpression(StatementBuilder& builder, const RoutineCall& call,
                                  ExpressionList arguments) {
  // Even an IMMUTABLE routine needs a session, so the planner cannot evaluate it.
  return builder.Add({.kind = ExpressionKind::kCall,
                      .is_strict = call.routine->is_strict,
                      .volatility = builder.IsCheckingDefinition()
                                        ? call.routine->volatility
                                        : std::max(call.routine->volatility, Volatility::kStable),
                      .type = call.result_type,
                      .routine = &call,
                      .arguments = std::move(arguments),
                      .name = call.routine->name});
}

Result<Type> ResolveColumnDefinitions(const Catalog& catalog, ParseNodeList definitions) {
  RETURN_IF_ERROR(CheckListSize(definitions.size(), "result columns"));
  std::vector<Field> fields;
  for (const ParseNode* definition : definitions) {
    const PgQuery__ColumnDef& column = *definition->column_def;
    if (column.coll_clause != nullptr)
      return MakeUnsupportedError("COLLATE in a column definition list");
    if (std::ranges::count(fields, column.colname, &Field::name) > 0) {
      return MakeError(StatusCode::kDuplicateColumn, "column name \"{}\" specified more than once",
                       column.colname);
    }
    ASSIGN_OR_RETURN(Type type, ResolveTypeNode(catalog, *column.type_name));
    fields.push_back({column.colname, std::move(type)});
  }
  return MakeRecordType(std::move(fields));
}

Status ApplyColumnDefinitions(const Catalog& catalog, ParseNodeList definitions,
                              RoutineCall& call) {
  if ((call.result_type == Type{TypeId::kRecord}) == definitions.empty()) {
    return MakeError(StatusCode::kSyntaxError,
                     "a column definition list is {} for functions returning \"record\"",
                     definitions.empty() ? "required" : "allowed only, without OUT parameters,");
  }
  if (definitions.empty()) return {};
  ASSIGN_OR_RETURN(call.result_type, ResolveColumnDefinitions(catalog, definitions));
  return {};
}

SetCall MakeRoutineSetCall(StatementBuilder& builder, const RoutineCall& call,
                           ExpressionList arguments, std::string_view default_name,
                           std::vector<ResultColumn>& columns) {
  const Routine& routine = *call.routine;
  if (const std::vector<Field>* fields = FindFields(call.result_type)) {
    for (const Field& field : *fields) columns.push_back(DescribeField(field));
  } else {
    const auto output = std::ranges::find_if(routine.parameters, &RoutineParameter::IsOutput);
    const bool has_name = output != routine.parameters.end() && !output->name.empty();
    columns.push_back({has_name ? output->name : std::string(default_name), call.result_type});
  }
  return {.name = builder.CopyText(routine.name),
          .routine = &call,
          .is_strict = false,  // A strict function that is not set-returning still has a row.

          .arguments = std::move(arguments),
          .is_volatile = routine.volatility == Volatility::kVolatile};
}

Result<Query*> AnalyzeCallStatement(Scope& parent, const PgQuery__CallStmt& node) {
  StatementBuilder& builder = parent.builder;
  Scope scope = parent.MakeChild(builder.BeginQuery());
  const absl::Cleanup end_query = [&] { builder.EndQuery(); };
  scope.clause = {.name = "CALL arguments", .allows_subqueries = false};
  Query& query = *scope.query;
  StatementDescription& description = builder.GetStatement().description;
  for (const ParseNode* argument : PARSE_LIST(*node.funccall, args)) {
    if (Type* type = FindVoidParameterType(scope, *argument)) *type = {};  // pgJDBC's OUT argument.
  }
  ASSIGN_OR_RETURN(
      description.procedure_call,
      ResolveRoutineCall(scope, *node.funccall, query.outputs, /*is_call_statement=*/true));
  query.output_columns.resize(query.outputs.size());
  RETURN_IF_ERROR(FinishOutputs(scope, /*resolves_unknowns=*/true));
  description.command = CommandKind::kCall;
  if (const std::vector<Field>* fields = FindFields(description.procedure_call->result_type)) {
    description.returns_rows = true;
    for (const Field& field : *fields)
      description.result_columns.push_back({field.name, field.type});
  }
  return &query;
}

bool HasUserAggregateName(const Scope& scope, const PgQuery__FuncCall& node) {
  const auto routines = ListRoutinesOfAllOwners(
      scope.builder.GetCatalog(), QualifiedName::FromParts(PARSE_LIST(node, funcname)));
  return routines.IsOk() && std::ranges::any_of(*routines, &Routine::IsAggregate);
}

}  // namespace tallydb::sql
