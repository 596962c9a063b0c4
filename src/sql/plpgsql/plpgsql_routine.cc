#include "sql/plpgsql/plpgsql_routine.h"

#include "sql/analyzer/routine_resolution.h"
#include "sql/names/name_resolver.h"
#include "sql/plpgsql/body_parser.h"
#include "sql/plpgsql/interpreter.h"
#include "sql/types/array.h"

namespace tallydb::sql::plpgsql {
namespace {

// In the order in which SetTriggerVariables lists their values.
constexpr std::pair<std::string_view, TypeId> kTriggerVariables[] = {
    {"new", TypeId::kRecord},         {"old", TypeId::kRecord},
    {"tg_name", TypeId::kName},       {"tg_when", TypeId::kText},
    {"tg_level", TypeId::kText},      {"tg_op", TypeId::kText},
    {"tg_relid", TypeId::kOid},       {"tg_relname", TypeId::kName},
    {"tg_table_name", TypeId::kName}, {"tg_table_schema", TypeId::kName},
    {"tg_nargs", TypeId::kInt4},      {"tg_argv", MakeArrayType(TypeId::kText)},
};

class PlpgsqlRoutine final : public CompiledRoutine {
 public:
  explicit PlpgsqlRoutine(const Routine& routine)
      : CompiledRoutine(routine,
                        routine.id == kNoObjectId ? routine.name : routine.FormatSignature()),
        properties_{.is_procedure = routine.IsProcedure(),
                    .is_trigger = routine.IsTriggerFunction(),
                    .returns_void = routine.result_type.type.id == TypeId::kVoid ||
                                    routine.IsEventTriggerFunction(),
                    .returns_set = routine.returns_set},
        layout_{.are_outputs_fields = routine.ReturnsParameterRecord()} {}

  Status Parse(const Catalog& catalog, const Routine& routine,
               std::span<const Type> parameter_types, BodySummary& summary) {
    RETURN_IF_ERROR(DeclareParameters(routine, parameter_types));
    ASSIGN_OR_RETURN(charge_, ChargeStatementMemory(routine.body));
    ASSIGN_OR_RETURN(TokenStream tokens, TokenStream::Scan(routine.body));
    Result<Program> program =
        BodyParser(tokens, GetVariables(), catalog, properties_, summary).ParseProgram();
    if (!program.IsOk()) {
      Status error = std::move(program).GetStatus();
      error.GetMutableFields().context =
          fmt::format("compilation of PL/pgSQL function \"{}\" near line {}", routine.name,
                      tokens.Peek().line_number);
      return error;
    }
    block_ = std::move(program->block);
    layout_.prints_strict_parameters = program->prints_strict_parameters;
    return {};
  }

 private:
  Status DeclareParameters(const Routine& routine, std::span<const Type> parameter_types) {
    VariableTable& variables = GetVariables();
    PolymorphicTypes polymorphic_types;
    for (size_t index = 0; index < routine.parameters.size(); ++index) {
      const RoutineParameter& parameter = routine.parameters[index];
      if (variables.HasNameInInnermostScope(parameter.name)) {
        return MakeError(StatusCode::kInvalidFunctionDefinition,
                         "parameter name \"{}\" used more than once", parameter.name);
      }
      const VariableIndex variable = AddParameter(parameter, parameter_types[index], index + 1);
      polymorphic_types.AddArgument(parameter.type, parameter_types[index]);
      if (parameter.IsOutput()) layout_.output_variables.push_back(variable);
    }
    properties_.has_output_parameters = !layout_.output_variables.empty();
    if (routine.result_type.IsPolymorphic() && !properties_.has_output_parameters) {
      // The example types of a validation leave anyenum unresolved.
      const Result<Type> type = polymorphic_types.ResolveType(routine.result_type);
      variables.AddName("$0",
                        variables.AddVariable({"$0", type.IsOk() ? *type : Type{TypeId::kInt4}}));
    }
    layout_.found_variable = variables.AddVariable({"found", {TypeId::kBool}});
    variables.AddName("found", layout_.found_variable);
    if (routine.IsEventTriggerFunction()) {
      for (const char* name : {"tg_event", "tg_tag"})
        variables.AddName(name, variables.AddVariable({name, {TypeId::kText}}));
    }
    if (!properties_.is_trigger) return {};
    for (const auto& [name, type] : kTriggerVariables) {
      variables.AddName(name, variables.AddVariable({.name = std::string(name),
                                                     .type = {type},
                                                     .has_dynamic_type = type == TypeId::kRecord,
                                                     .is_zero_based = IsArrayType(type)}));
    }
    return {};
  }

  void SetTriggerVariables(Frame& frame, const TriggerCall& call) const {
    const Trigger& trigger = *call.trigger;
    const Table& table = *call.table;
    const auto make_name = [](std::string_view name) {
      return Value::MakeBytes(TypeId::kName, name);
    };
    const std::span<Value> arguments =
        frame.GetArena().AllocateArray<Value>(trigger.arguments.size());
    std::ranges::transform(trigger.arguments, arguments.begin(), &Value::MakeText);
    const Value values[] = {
        call.new_row,
        call.old_row,
        make_name(trigger.name),
        Value::MakeText(trigger.is_before ? "BEFORE" : "AFTER"),
        Value::MakeText(trigger.is_row_level ? "ROW" : "STATEMENT"),
        Value::MakeText(GetTriggerEventName(call.event)),
        Value::MakeInteger(TypeId::kOid, table.id),
        make_name(table.name),
        make_name(table.name),
        make_name(GetSchemaName(*frame.GetHost().GetCatalog(), table.schema_id))
            .CopyTo(frame.GetArena()),
        Value::MakeInt4(static_cast<int32_t>(arguments.size())),
        arguments.empty() ? Value()
                          : MakeArray(MakeArrayType(TypeId::kText), arguments, frame.GetArena()),
    };
    static_assert(std::size(values) == std::size(kTriggerVariables));
    VariableIndex variable = layout_.found_variable;
    for (const Value& value : values) {
      frame.SetView(++variable, value);
      if (frame.GetVariable(variable).IsRow()) frame.SetDynamicType(variable, table.row_type);
    }
  }

  Status Run(Frame& frame, const Invocation& invocation) override {
    frame.SetView(layout_.found_variable, Value::MakeBool(false));
    if (properties_.is_trigger) {
      const TriggerCall& call = *invocation.trigger;
      SetTriggerVariables(frame, call);
      if (call.transition_tables)
        GetVariables().SetTransitionTrigger({call.table->id, call.trigger->id});
    }
    for (VariableIndex variable = layout_.found_variable;
         const Value& value : invocation.event_values)
      frame.SetView(++variable, value);
    Interpreter interpreter(layout_, frame, invocation.result);
    RETURN_IF_ERROR(interpreter.ExecuteStatement(block_));
    if (properties_.returns_set) return {};
    if (properties_.has_output_parameters) return interpreter.ReturnOutputParameters();
    if (properties_.returns_void) return invocation.result.AddConvertedValue(Value::MakeVoid());
    if (interpreter.HasReturned()) {
      const bool is_ignored = properties_.is_trigger && !invocation.trigger->trigger->is_row_level;
      return is_ignored ? Status() : invocation.result.AddUnconvertedValue(frame);
    }
    return MakeError(StatusCode::kFunctionExecutedNoReturnStatement,
                     "control reached end of {} without RETURN",
                     properties_.is_trigger ? "trigger procedure" : "function");
  }

  BodyProperties properties_;
  RoutineLayout layout_;
  Statement block_;
  LargeValueCharge charge_;
};

}  // namespace

Result<std::shared_ptr<CompiledRoutine>> CompileRoutine(const Catalog& catalog,
                                                        const Routine& routine,
                                                        std::span<const Type> parameter_types) {
  BodySummary summary;
  auto compiled = std::make_shared<PlpgsqlRoutine>(routine);
  RETURN_IF_ERROR(compiled->Parse(catalog, routine, parameter_types, summary));
  return compiled;
}

Status SummarizeBody(const Catalog& catalog, const Routine& routine, BodySummary& summary) {
  return PlpgsqlRoutine(routine).Parse(catalog, routine, MakeExampleCall(routine).parameter_types,
                                       summary);
}

}  // namespace tallydb::sql::plpgsql
