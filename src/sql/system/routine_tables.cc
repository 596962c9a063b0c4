// The system tables that describe routines and triggers.

#include <algorithm>
#include <map>
#include <tuple>

#include "sql/deparser/definitions.h"
#include "sql/deparser/routine_definitions.h"
#include "sql/names/builtin_functions.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

constexpr char kVolatilityCodes[] = {'i', 's', 'v'};
constexpr Oid kInternalLanguageOid = 12;

void AddBuiltinRow(RowWriter& writer, const BuiltinFunction& builtin) {
  const ResolvedFunction& function = builtin.definition->function;
  const std::vector<int64_t> oids(builtin.parameter_type_oids.begin(),
                                  builtin.parameter_type_oids.end());
  const bool returns_set = function.kind == FunctionKind::kSetReturning;
  writer.AddRow({builtin.oid,
                 builtin.name,
                 kCatalogSchemaOid,
                 kBootstrapRoleId,
                 kInternalLanguageOid,
                 Value::MakeFloat8(1),
                 Value::MakeFloat8(returns_set ? Routine::kDefaultSetRowCount : 0),
                 builtin.definition->is_variadic ? oids.back() : 0,
                 0,
                 function.kind == FunctionKind::kAggregate ? 'a' : 'f',
                 false,
                 false,
                 function.is_strict,
                 returns_set,
                 kVolatilityCodes[static_cast<int>(function.volatility)],
                 's',
                 oids.size(),
                 0,
                 builtin.result_type_oid,
                 writer.MakeIntegerArray(TypeId::kOidVector, oids),
                 std::nullopt,
                 std::nullopt,
                 std::nullopt,
                 std::nullopt,
                 builtin.name,
                 std::nullopt,
                 std::nullopt});
}

void AddRoutineRow(RowWriter& writer, const Routine& routine) {
  std::vector<int64_t> input_oids;
  std::vector<int64_t> all_oids;
  std::vector<int64_t> modes;
  std::vector<std::string> names;
  std::vector<std::string_view> defaults;
  Oid variadic_oid = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    all_oids.push_back(parameter.type.GetOid());
    if (parameter.IsInput()) input_oids.push_back(all_oids.back());
    modes.push_back(static_cast<int64_t>(parameter.mode));
    names.push_back(parameter.name);
    if (!parameter.default_expression.empty()) defaults.push_back(parameter.default_expression);
    if (parameter.mode == ParameterMode::kVariadic) {
      variadic_oid = parameter.type.IsPolymorphic()
                         ? static_cast<Oid>(PseudoType::kAnyElement)
                         : GetTypeOid(GetElementType(parameter.type.type));
    }
  }
  const bool has_modes = std::ranges::count(routine.parameters, ParameterMode::kIn,
                                            &RoutineParameter::mode) != std::ssize(modes);
  if (std::ranges::all_of(names, &std::string::empty)) names.clear();
  std::vector<std::string> settings;
  settings.reserve(routine.settings.size());
  for (const auto& [name, value] : routine.settings)
    settings.push_back(fmt::format("{}={}", name, value));

  writer.AddRow(
      {routine.id,
       routine.name,
       routine.schema_id,
       routine.access.owner_id,
       routine.IsAggregate() ? Cell(kInternalLanguageOid) : routine.language,
       Value::MakeFloat8(static_cast<float>(routine.cost)),
       Value::MakeFloat8(static_cast<float>(routine.row_count)),
       variadic_oid,
       0,
       routine.kind,
       routine.is_security_definer,
       routine.is_leakproof,
       routine.is_strict,
       routine.returns_set,
       kVolatilityCodes[static_cast<int>(routine.volatility)],
       routine.parallel_safety,
       input_oids.size(),
       defaults.size(),
       routine.result_type.GetOid(),
       writer.MakeIntegerArray(TypeId::kOidVector, input_oids),
       has_modes ? writer.MakeIntegerArray(MakeArrayType(TypeId::kOid), all_oids) : Value(),
       has_modes ? writer.MakeIntegerArray(MakeArrayType(TypeId::kInternalChar), modes) : Value(),
       MakeTextArray(names, writer.GetArena()),
       MakeNullIfEmpty(fmt::to_string(fmt::join(defaults, ", "))),
       routine.body,
       MakeTextArray(settings, writer.GetArena()),
       MakeObjectAccessList(writer.GetCatalog(), routine.id, writer.GetArena())});
}

void ProduceRoutines(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  const Value& name = writer.GetLookupValue();
  for (const BuiltinFunction& builtin :
       name.IsNull() ? GetBuiltinFunctions() : FindBuiltinFunctions(name.GetBytes())) {
    if (!builtin.IsOperator()) AddBuiltinRow(writer, builtin);
  }
  if (name.IsNull()) {
    for (const auto& [id, routine] : catalog.GetRoutines()) AddRoutineRow(writer, *routine);
    return;
  }
  for (const auto& [schema_id, schema] : catalog.GetSchemas()) {
    for (const Routine* routine : catalog.FindRoutines(schema_id, name.GetBytes()))
      AddRoutineRow(writer, *routine);
  }
}

void ProduceTriggers(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (const Trigger& trigger : table->triggers) {
      std::vector<int64_t> column_numbers(trigger.updated_column_indexes.begin(),
                                          trigger.updated_column_indexes.end());
      for (int64_t& number : column_numbers) ++number;
      std::string arguments;
      for (const std::string& argument : trigger.arguments) arguments += argument + '\0';
      writer.AddRow({trigger.id, id, trigger.inherited_id, trigger.name, trigger.routine_id,
                     trigger.events | (trigger.is_row_level ? 1 : 0) | (trigger.is_before ? 2 : 0),
                     trigger.firing_mode, trigger.constraint_id, trigger.is_deferrable,
                     trigger.is_initially_deferred, trigger.arguments.size(),
                     writer.MakeIntegerArray(TypeId::kInt2Vector, column_numbers), arguments,
                     trigger.condition.empty() ? Cell(std::nullopt) : trigger.condition,
                     MakeNullIfEmpty(trigger.old_table_name),
                     MakeNullIfEmpty(trigger.new_table_name)});
    }
  }
}

void ProduceEventTriggers(RowWriter& writer) {
  for (const auto& [id, trigger] : writer.GetCatalog().GetEventTriggers()) {
    writer.AddRow({id, trigger->name, trigger->event, trigger->access.owner_id, trigger->routine_id,
                   trigger->firing_mode, MakeTextArray(trigger->command_tags, writer.GetArena())});
  }
}

void ProduceStandardRoutines(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, routine] : catalog.GetRoutines()) {
    const Type& type = routine->result_type.type;
    std::string type_name = type.descriptor ? "USER-DEFINED" : routine->result_type.Format();
    if (IsArrayType(type.id)) type_name = "ARRAY";
    const std::string_view schema_name = GetSchemaName(catalog, routine->schema_id);
    const bool is_sql = routine->language == RoutineLanguage::kSql;
    writer.AddRow({catalog.GetDatabase().name, schema_name, fmt::format("{}_{}", routine->name, id),
                   catalog.GetDatabase().name, schema_name, routine->name,
                   routine->IsProcedure() ? "PROCEDURE" : "FUNCTION",
                   routine->IsProcedure() ? Cell(std::nullopt) : type_name,
                   is_sql ? "SQL" : "EXTERNAL", routine->body, is_sql ? "SQL" : "PLPGSQL",
                   routine->volatility == Volatility::kImmutable ? "YES" : "NO",
                   routine->is_security_definer ? "DEFINER" : "INVOKER"});
  }
}

void ProduceStandardTriggers(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, table] : catalog.GetTables()) {
    const std::string_view schema_name = GetSchemaName(catalog, table->schema_id);
    std::map<std::tuple<TriggerEvent, bool, bool>, int> counts_by_kind;
    for (const Trigger& trigger : table->triggers) {
      for (const TriggerEvent event : kTriggerEvents) {
        if (!trigger.HasEvent(event) || event == TriggerEvent::kTruncate) continue;
        writer.AddRow(
            {catalog.GetDatabase().name, schema_name, trigger.name, GetTriggerEventName(event),
             catalog.GetDatabase().name, schema_name, table->name,
             ++counts_by_kind[{event, trigger.is_row_level, trigger.is_before}],
             trigger.condition.empty()
                 ? std::nullopt
                 : std::optional(FormatExpressionText(writer.GetSchemaContext(),
                                                      {table.get(), ExpressionOwner::kTrigger},
                                                      trigger.condition)),
             FormatTriggerAction(catalog, trigger), trigger.is_row_level ? "ROW" : "STATEMENT",
             trigger.is_before ? "BEFORE" : "AFTER", MakeNullIfEmpty(trigger.old_table_name),
             MakeNullIfEmpty(trigger.new_table_name)});
      }
    }
  }
}

}  // namespace

void AddRoutineTables(TableBuilder& catalog_builder, TableBuilder& information_schema_builder) {
  catalog_builder
      .AddTable("pg_proc", 1255,
                "oid:oid proname:name pronamespace:oid proowner:oid prolang:oid procost:float4 "
                "prorows:float4 provariadic:oid "
                "prosupport:regproc prokind:char prosecdef:bool proleakproof:bool "
                "proisstrict:bool proretset:bool "
                "provolatile:char proparallel:char pronargs:int2 pronargdefaults:int2 "
                "prorettype:oid proargtypes:oidvector "
                "proallargtypes:_oid proargmodes:_char proargnames:_text proargdefaults:text "
                "protrftypes:_oid=null prosrc:text probin:text=null "
                "prosqlbody:text=null proconfig:_text proacl:_text",
                ProduceRoutines)
      .lookup_column_index = 1;
  catalog_builder.AddTable(
      "pg_language", 2612,
      "oid:oid lanname:name lanowner:oid=10 lanispl:bool lanpltrusted:bool "
      "lanplcallfoid:oid=0 laninline:oid=0 lanvalidator:oid=0 lanacl:_text=null",
      [](RowWriter& writer) {
        writer.AddRow({kInternalLanguageOid, "internal", false, false});
        for (const auto language : {RoutineLanguage::kSql, RoutineLanguage::kPlpgsql}) {
          writer.AddRow(
              {language, GetLanguageName(language), language != RoutineLanguage::kSql, true});
        }
      });
  catalog_builder.AddTable(
      "pg_trigger", 2620,
      "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char "
      "tgisinternal:bool=f tgconstrrelid:oid=0 tgconstrindid:oid=0 tgconstraint:oid "
      "tgdeferrable:bool "
      "tginitdeferred:bool tgnargs:int2 tgattr:int2vector tgargs:bytea tgqual:text "
      "tgoldtable:name "
      "tgnewtable:name",
      ProduceTriggers);
  catalog_builder.AddTable(
      "pg_event_trigger", 3466,
      "oid:oid evtname:name evtevent:name evtowner:oid evtfoid:oid evtenabled:char "
      "evttags:_text",
      ProduceEventTriggers);
  information_schema_builder.AddTable(
      "routines", 0,
      "specific_catalog:name specific_schema:name specific_name:name routine_catalog:name "
      "routine_schema:name "
      "routine_name:name routine_type:varchar data_type:varchar routine_body:varchar "
      "routine_definition:varchar "
      "external_language:varchar is_deterministic:varchar security_type:varchar",
      ProduceStandardRoutines);
  information_schema_builder.AddTable(
      "triggers", 0,
      "trigger_catalog:name trigger_schema:name trigger_name:name "
      "event_manipulation:varchar event_object_catalog:name "
      "event_object_schema:name event_object_table:name "
      "action_order:int4 action_condition:varchar action_statement:varchar "
      "action_orientation:varchar action_timing:varchar action_reference_old_table:name "
      "action_reference_new_table:name",
      ProduceStandardTriggers);
}

}  // namespace tallydb::sql
