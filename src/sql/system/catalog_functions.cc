// Functions that describe catalog objects, for psql and for the reflection queries of drivers.

#include "sql/catalog/available_extensions.h"
#include "sql/catalog/routine.h"
#include "sql/deparser/definitions.h"
#include "sql/deparser/view_source_text.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/names/system_tables.h"
#include "sql/system/snapshot_description.h"
#include "sql/system/system_objects.h"
#include "sql/system/system_state.h"
#include "sql/types/array.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Context = EvaluationContext;
using Text = std::string_view;
using Types = FunctionRegistry::Types;
using OptionalText = std::optional<std::string>;

constexpr int kUtf8EncodingId = 6;

template <TypeId kResultType, typename Lambda>
void AddStable(FunctionRegistry& registry, Text name, const std::vector<Types>& overloads,
               Lambda lambda) {
  for (const Types& types : overloads) registry.Add<kResultType>(name, types, lambda).MarkStable();
}

const Catalog& GetCatalog(const Context& context) { return context.session->GetCatalog(); }

// The optional last argument of the pg_get_* functions.
bool IsPretty(Arguments options) { return !options.empty() && options.back().GetBool(); }

OptionalText FormatTypeByOid(const Catalog& catalog, const Value& oid, const Value& modifier) {
  if (oid.IsNull()) return std::nullopt;
  std::optional<Type> type = catalog.FindType(oid.GetInteger());
  const bool is_pseudo_type =
      oid.GetInteger() == 0 || !FindPseudoTypeName(oid.GetInteger()).empty();
  if (!type && !is_pseudo_type) return "???";
  if (modifier.IsNull() || is_pseudo_type)
    return FormatObjectName(catalog, kRegtype, oid.GetInteger());
  type->modifier = static_cast<int32_t>(modifier.GetInteger());
  return FormatTypeReference(catalog, *type);
}

OptionalText DescribeIndex(const SchemaContext& context, Oid oid, Arguments options) {
  const Relation relation = context.catalog.FindRelation(oid);
  if (relation.index == nullptr) return std::nullopt;
  const int64_t position = options.empty() ? 0 : options[0].GetInteger();
  if (position == 0)
    return FormatIndexDefinition(context, *relation.table, *relation.index, IsPretty(options));
  const std::vector<std::string> names =
      ListIndexColumnNames(context.catalog, *relation.table, *relation.index);
  if (position < 0 || position > std::ssize(names)) return "";
  if (position > std::ssize(relation.index->columns)) return QuoteIdentifier(names[position - 1]);
  return FormatIndexColumn(context, *relation.table, relation.index->columns[position - 1],
                           IsPretty(options));
}

OptionalText DescribeConstraint(const SchemaContext& context, Oid oid, bool is_pretty) {
  const Catalog& catalog = context.catalog;
  const std::optional<Constraint> constraint = FindConstraint(catalog, oid);
  if (constraint) return FormatConstraintDefinition(context, *constraint, is_pretty);
  for (const auto& [id, type] : catalog.GetUserTypes()) {
    const auto check = std::ranges::find(type->checks, oid, &CheckConstraint::id);
    if (check == type->checks.end()) continue;
    const Table value = MakeDomainValueTable(*type);
    return FormatCheckDefinition(context, {&value, ExpressionOwner::kDomain}, *check, is_pretty);
  }
  return std::nullopt;
}

Result<OptionalText> DescribeView(const Context& context, Oid oid) {
  return DescribeInSnapshot(context, [&](const Catalog& catalog) -> OptionalText {
    const Table* view = catalog.FindTable(oid);
    if (view == nullptr || view->view_query.empty()) return std::nullopt;
    return FormatViewQuery(catalog, *view);
  });
}

Result<OptionalText> FindSerialSequence(const Context& context, Text table_name, Text column_name) {
  const Catalog& catalog = GetCatalog(context);
  ASSIGN_OR_RETURN(const Oid table_id, context.session->ResolveObjectName(kRegclass, table_name));
  const Table* table = catalog.FindTable(table_id);
  const std::optional<int> index = table != nullptr ? table->FindColumn(column_name) : std::nullopt;
  if (!index) {
    return MakeError(StatusCode::kUndefinedColumn,
                     "column \"{}\" of relation \"{}\" does not exist", column_name, table_name);
  }
  for (const auto& [id, sequence] : catalog.GetSequences()) {
    if (sequence->owner_table_id == table_id && sequence->owner_column_index == *index) {
      return FormatQualifiedName(catalog, sequence->schema_id, sequence->name);
    }
  }
  return std::nullopt;
}

template <TypeId kAliasType>
void AddNameLookup(FunctionRegistry& registry) {
  AddStable<kAliasType>(
      registry, "to_" + FormatType(kAliasType), {{kText}},
      [](Context& context, Text name) -> Result<std::optional<Oid>> {
        // Unlike the input of the type, the function does not accept an OID.
        const bool is_parsed = kAliasType == kRegtype || kAliasType == kRegprocedure;
        if (name == "-" || ((is_parsed || !name.empty()) &&
                            name.find_first_not_of("0123456789") == std::string_view::npos)) {
          if (!is_parsed) return std::optional<Oid>();
          return MakeError(kAliasType == kRegtype ? StatusCode::kSyntaxError
                                                  : StatusCode::kInvalidTextRepresentation,
                           "invalid name \"{}\"", name);
        }
        const Result<Oid> oid = context.session->ResolveObjectName(kAliasType, name);
        // PostgreSQL has the object or rejects the text, so NULL would be wrong.
        for (const StatusCode code :
             {StatusCode::kFeatureNotSupported, StatusCode::kInvalidName, StatusCode::kSyntaxError,
              StatusCode::kInvalidTextRepresentation, StatusCode::kInvalidParameterValue}) {
          if (oid.GetStatus().GetCode() == code) return oid.GetStatus();
        }
        return oid.IsOk() ? std::optional(*oid) : std::nullopt;
      });
}

// TallyDB has no rules or extended statistics.
// These are the results that PostgreSQL gives for an object without them.
void RegisterAbsentFeatures(FunctionRegistry& registry) {
  const auto return_null = [] { return Value(); };

  for (const Text name : {"pg_get_ruledef", "pg_get_statisticsobjdef_columns"}) {
    AddStable<kText>(registry, name, {{kOid}, {kOid, kBool}}, return_null);
  }

  // Every object of these kinds is in pg_catalog.
  for (const Text kind : {"collation", "opclass", "operator", "opfamily", "statistics_obj"})
    AddStable<kBool>(registry, fmt::format("pg_{}_is_visible", kind), {{kOid}},
                     [] { return true; });
  AddStable<kText>(registry, "pg_tablespace_location", {{kOid}}, [] { return Text(); });
}

GeneratorResult ListPartitionAncestors(Context& context, Arguments arguments) {
  std::string rows;
  for (const Table* table = GetCatalog(context).FindTable(arguments[0].GetInteger());
       table != nullptr && table->partition_column_index >= 0;
       table = GetCatalog(context).FindTable(table->partition_bound.parent_id))
    AppendRowValue(rows, Value::MakeInteger(kRegclass, table->id));
  return std::make_unique<RowList>(std::move(rows));
}

GeneratorResult ListPartitionTree(Context& context, Arguments arguments) {
  const Catalog& catalog = GetCatalog(context);
  const Relation relation = catalog.FindRelation(arguments[0].GetInteger());
  if (relation.index != nullptr && relation.table->partition_column_index >= 0)
    return MakeUnsupportedError("pg_partition_tree of an index");
  std::string rows;
  const auto add_row = [&](const Table& table, int level) {
    AppendRowValue(rows, Value::MakeInteger(kRegclass, table.id));
    AppendRowValue(rows, table.IsPartition()
                             ? Value::MakeInteger(kRegclass, table.partition_bound.parent_id)
                             : Value());
    AppendRowValue(rows, Value::MakeBool(!table.IsPartitioned()));
    AppendRowValue(rows, Value::MakeInt4(level));
  };
  if (relation.IsTable() && relation.table->partition_column_index >= 0) {
    add_row(*relation.table, 0);
    for (const auto& [id, table] : catalog.GetTables()) {
      if (table->partition_bound.parent_id == relation.table->id) add_row(*table, 1);
    }
  }
  return std::make_unique<RowList>(std::move(rows));
}

void RegisterPartitionFunctions(FunctionRegistry& registry) {
  AddStable<kText>(
      registry, "pg_get_partkeydef", {{kOid}}, [](Context& context, Oid oid) -> OptionalText {
        const Table* table = GetCatalog(context).FindTable(oid);
        if (table == nullptr || !table->IsPartitioned()) return std::nullopt;
        return fmt::format("{} ({})", GetPartitionStrategyName(table->partition_strategy),
                           QuoteIdentifier(table->columns[table->partition_column_index].name));
      });
  AddStable<kText>(
      registry, "pg_get_partition_constraintdef", {{kOid}}, [](Context& context, Oid oid) {
        const Table* table = GetCatalog(context).FindTable(oid);
        const std::string text =
            table != nullptr ? FormatPartitionConstraint(GetCatalog(context), *table, context) : "";
        return text.empty() ? OptionalText() : text;
      });
  registry.AddSetReturning("pg_partition_ancestors", {kRegclass}, kRegclass, ListPartitionAncestors,
                           {{"relid", kRegclass}});
  registry
      .AddSetReturning(
          "pg_partition_tree", {kRegclass}, kRecord, ListPartitionTree,
          {{"relid", kRegclass}, {"parentrelid", kRegclass}, {"isleaf", kBool}, {"level", kInt4}})
      .MarkStable();
}

template <TypeId kAliasType>
void AddVisibilityTest(FunctionRegistry& registry, Text name) {
  AddStable<kBool>(registry, name, {{kOid}}, [](Context& context, Oid oid) {
    context.session->GetRoutineCaller().RecordSearchPathRead(
        GetCatalog(context), [&](const Catalog& catalog) {
          return fmt::to_string(IsObjectVisible(catalog, kAliasType, oid).value_or(false));
        });
    return IsObjectVisible(GetCatalog(context), kAliasType, oid);
  });
}

GeneratorResult GenerateDefinitionCommands(Context& context, Arguments /*arguments*/) {
  ASSIGN_OR_RETURN(const auto commands, context.session->GetSystemState().ListDefinitionCommands());
  std::string rows;
  for (const SystemState::DefinitionCommand& command : commands) {
    AppendRow(rows, {{Value::MakeInteger(kOid, command.system_table_oid),
                      Value::MakeInteger(kOid, command.object_oid), Value::MakeInt4(0),
                      Value::MakeText(command.tag), Value::MakeText(command.object_type),
                      command.schema_name.empty() ? Value() : Value::MakeText(command.schema_name),
                      Value::MakeText(command.object_identity), Value::MakeBool(false)}});
  }
  return std::make_unique<RowList>(std::move(rows));
}

void RegisterSchemaFunctions(FunctionRegistry& registry) {
  registry
      .AddSetReturning("pg_event_trigger_ddl_commands", {}, kRecord, GenerateDefinitionCommands,
                       {{"classid", kOid},
                        {"objid", kOid},
                        {"objsubid", kInt4},
                        {"command_tag", kText},
                        {"object_type", kText},
                        {"schema_name", kText},
                        {"object_identity", kText},
                        {"in_extension", kBool}})
      .MarkStable();
  AddStable<kName>(registry, "current_schema", {{}}, [](Context& context) {
    return EvaluateWithSearchPath(context, GetCatalog(context), [](const Catalog& catalog) {
      const Result<const Schema*> schema = FindCreationSchema(catalog, {});
      return schema.IsOk() ? OptionalText((*schema)->name) : std::nullopt;
    });
  });
  constexpr TypeId kNameArray = MakeArrayType(kName);
  AddStable<kNameArray>(
      registry, "current_schemas", {{kBool}}, [](Context& context, bool includes_implicit) {
        const Catalog& catalog = GetCatalog(context);
        context.session->GetRoutineCaller().RecordSearchPathRead(
            catalog, [](const Catalog& naming_catalog) {
              return fmt::format("{}", fmt::join(naming_catalog.GetSearchPath().schema_ids, ","));
            });
        const std::vector<ObjectId> ids = includes_implicit ? *ListSearchedSchemas(catalog, {})
                                                            : catalog.GetSearchPath().schema_ids;
        std::vector<Value> names(ids.size());
        std::ranges::transform(ids, names.begin(), [&](ObjectId id) {
          return Value::MakeBytes(kName, GetSchemaName(catalog, id));
        });
        return MakeArray(kNameArray, names, *context.arena);
      });
  AddStable<kOid>(registry, "pg_my_temp_schema", {{}}, [](Context& context) {
    return GetCatalog(context).GetSearchPath().temporary_schema_id;
  });
  AddStable<kBool>(registry, "pg_is_other_temp_schema", {{kOid}}, [](Context& context, Oid oid) {
    const Catalog& catalog = GetCatalog(context);
    return catalog.IsTemporarySchema(oid) && oid != catalog.GetSearchPath().temporary_schema_id;
  });
  AddStable<kBool>(registry, "row_security_active", {{kRegclass}}, [](Context& context, Oid oid) {
    const Table* table = GetCatalog(context).FindTable(oid);
    return table != nullptr &&
           GetCatalog(context).AppliesPolicies(context.session->GetCurrentRoleId(), *table);
  });
  AddVisibilityTest<kRegclass>(registry, "pg_table_is_visible");
  AddVisibilityTest<kRegtype>(registry, "pg_type_is_visible");
  AddVisibilityTest<kRegproc>(registry, "pg_function_is_visible");
}

OptionalText DescribeObject(Context& context, Oid oid, int column_number) {
  const Catalog& catalog = GetCatalog(context);
  OptionalText result;
  const auto search = [&](const CatalogObject& object) {
    VisitComments(object, [&](const CatalogRow& row, const std::string& comment) {
      if (row.oid == oid && static_cast<int>(row.column_number) == column_number) result = comment;
    });
  };
  const Table* table = catalog.FindRelation(oid).table;
  if (table == nullptr) table = catalog.FindConstraintTable(oid);
  if (const CatalogObject* object =
          catalog.FindObject(table != nullptr ? table->id : GetTypeObjectId(oid))) {
    search(*object);
  } else {
    for (const auto& [id, other] : catalog.GetObjects()) search(*other);
  }
  return result;
}

GeneratorResult CreateOptionList(Context& /*context*/, Arguments arguments) {
  std::string rows;
  for (const Value& option : ElementRange(arguments[0])) {
    const Text text = option.GetBytes();
    const size_t offset = text.find('=');
    AppendRowValue(rows, Value::MakeText(text.substr(0, offset)));
    AppendRowValue(rows, offset == Text::npos ? Value() : Value::MakeText(text.substr(offset + 1)));
  }
  return std::make_unique<RowList>(std::move(rows));
}

GeneratorResult CreateExtensionList(Context& /*context*/, Arguments /*arguments*/) {
  std::string rows;
  VisitAvailableExtensions([&](Text name, Text version, Text comment) {
    AppendRow(rows, {{Value::MakeBytes(kName, name), Value::MakeText(version),
                      Value::MakeText(comment)}});
  });
  return std::make_unique<RowList>(std::move(rows));
}

GeneratorResult CreateKeywordList(Context& /*context*/, Arguments /*arguments*/) {
  std::string rows;
  for (const std::string& keyword : ListKeywords()) AppendRowValue(rows, Value::MakeText(keyword));
  return std::make_unique<RowList>(std::move(rows));
}

}  // namespace

void RegisterCatalogFunctions(FunctionRegistry& registry) {
  AddStable<kText>(registry, "obj_description", {{kOid}, {kOid, kName}},
                   [](Context& context, Oid oid) { return DescribeObject(context, oid, 0); });
  AddStable<kText>(registry, "col_description", {{kOid, kInt4}},
                   [](Context& context, Oid oid, int column_number) {
                     return DescribeObject(context, oid, column_number);
                   });
  registry.AddSetReturning("pg_get_keywords", {}, kText, CreateKeywordList, {{"word", kText}});
  AddStable<kText>(registry, "pg_get_viewdef", {{kOid}, {kOid, kBool}, {kOid, kInt4}},
                   [](Context& context, Oid oid) { return DescribeView(context, oid); });
  AddStable<kText>(registry, "pg_get_viewdef", {{kText}, {kText, kBool}},
                   [](Context& context, Text name) -> Result<OptionalText> {
                     ASSIGN_OR_RETURN(const Oid oid,
                                      context.session->ResolveObjectName(kRegclass, name));
                     return DescribeView(context, oid);
                   });
  registry
      .Add<kInt8>("pg_sequence_last_value", {kRegclass},
                  [](Context& context, Oid oid) -> Result<std::optional<int64_t>> {
                    ASSIGN_OR_RETURN(const auto state,
                                     context.session->ReadSequence(oid, /*accepts_usage=*/true));
                    return state.is_called ? std::optional(state.last_value) : std::nullopt;
                  })
      .MarkVolatile();
  registry.AddSetReturning("pg_options_to_table", {MakeArrayType(kText)}, kRecord, CreateOptionList,
                           {{"option_name", kText}, {"option_value", kText}});
  registry.AddSetReturning("pg_available_extensions", {}, kRecord, CreateExtensionList,
                           {{"name", kName}, {"default_version", kText}, {"comment", kText}});
  AddStable<kInt4>(registry, "pg_char_to_encoding", {{kName}}, [](Text name) -> Result<int> {
    if (ConvertToLowercase(name) == "utf8") return kUtf8EncodingId;
    return MakeUnsupportedError("the number of an encoding other than UTF8");
  });
  registry.AddAlias("shobj_description", "obj_description");
  AddNameLookup<kRegproc>(registry);
  AddNameLookup<kRegprocedure>(registry);
  AddNameLookup<kRegrole>(registry);
  RegisterAbsentFeatures(registry);

  RegisterPartitionFunctions(registry);
  RegisterSchemaFunctions(registry);
  AddNameLookup<kRegclass>(registry);
  AddNameLookup<kRegtype>(registry);
  AddNameLookup<kRegnamespace>(registry);
  registry
      .Add<kText>("format_type", {kOid, kInt4},
                  [](Context& context, const Value& oid, const Value& modifier) {
                    return DescribeInSnapshot(context, [&](const Catalog& catalog) {
                      OptionalText name = FormatTypeByOid(catalog, oid, modifier);
                      return name == "???" && &catalog != &GetCatalog(context) ? std::nullopt
                                                                               : name;
                    });
                  })
      .MarkStable()
      .AcceptNulls();
  // The catalog stores expressions as SQL text.
  AddStable<kText>(
      registry, "pg_get_expr", {{kText, kOid}, {kText, kOid, kBool}},
      [](Context& context, Text text, Oid table_id, Arguments options) {
        return DescribeInSnapshot(context, [&](const Catalog& catalog) -> OptionalText {
          if (text == "DEFAULT" || text.starts_with("FOR VALUES ")) return std::string(text);
          return FormatExpressionText({catalog, context}, {catalog.FindTable(table_id)}, text,
                                      IsPretty(options));
        });
      });
  AddStable<kText>(registry, "pg_get_indexdef", {{kOid}, {kOid, kInt4, kBool}},
                   [](Context& context, Oid oid, Arguments options) {
                     return DescribeInSnapshot(context, [&](const Catalog& catalog) {
                       return DescribeIndex({catalog, context}, oid, options);
                     });
                   });
  AddStable<kText>(registry, "pg_get_constraintdef", {{kOid}, {kOid, kBool}},
                   [](Context& context, Oid oid, Arguments options) {
                     return DescribeInSnapshot(context, [&](const Catalog& catalog) {
                       return DescribeConstraint({catalog, context}, oid, IsPretty(options));
                     });
                   });
  AddStable<kText>(registry, "pg_get_serial_sequence", {{kText, kText}},
                   [](Context& context, Text table_name, Text column_name) {
                     return FindSerialSequence(context, table_name, column_name);
                   });
  AddStable<kName>(registry, "pg_get_userbyid", {{kOid}},
                   [](Context& context, Oid oid) { return GetRoleName(GetCatalog(context), oid); });
  AddStable<kName>(registry, "pg_encoding_to_char", {{kInt4}}, [](int encoding_id) {
    return Text(encoding_id == kUtf8EncodingId ? "UTF8" : "");
  });
  constexpr TypeId kInt4Array = MakeArrayType(kInt4);
  registry
      .Add<kInt4Array>(
          "pg_blocking_pids", {kInt4},
          [](Context& context, int process_id) {
            std::vector<Value> blockers;
            for (const auto& wait :
                 context.session->GetSystemState().ListLockBlockers(process_id)) {
              // A prepared transaction has the process id 0.
              blockers.push_back(Value::MakeInt4(wait.blocking_process_id.value_or(0)));
            }
            return MakeArray(kInt4Array, blockers, *context.arena);
          })
      .MarkVolatile();
}

}  // namespace tallydb::sql
