// Functions that describe catalog objects, for psql and for the reflection queries of drivers.

#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/system/definitions.h"
#include "sql/system/name_resolver.h"
#include "sql/system/object_names.h"
#include "sql/system/system_state.h"
#include "sql/system/system_tables.h"
#include "sql/types/array.h"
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

OptionalText FormatTypeByOid(const Value& oid, const Value& modifier) {
  if (oid.IsNull()) return std::nullopt;
  const std::optional<TypeId> type = FindTypeByOid(oid.GetInteger());
  if (!type) return oid.GetInteger() == 0 ? "-" : "???";
  if (modifier.IsNull()) return FormatType(*type);
  // "character" without a length would mean character(1).
  if (GetElementType(*type) == kBpchar && modifier.GetInteger() < 0) {
    return IsArrayType(*type) ? "bpchar[]" : "bpchar";
  }
  return FormatType({*type, static_cast<int32_t>(modifier.GetInteger())});
}

OptionalText DescribeIndex(const Catalog& catalog, Oid oid, Arguments options) {
  const Relation relation = catalog.FindRelation(oid);
  if (relation.index == nullptr) return std::nullopt;
  const int64_t position = options.empty() ? 0 : options[0].GetInteger();
  if (position == 0)
    return FormatIndexDefinition(*relation.table, *relation.index, IsPretty(options));
  if (position < 0 || position > std::ssize(relation.index->columns)) return "";
  return QuoteIdentifier(
      relation.table->columns[relation.index->columns[position - 1].column_index].name);
}

OptionalText DescribeConstraint(const Catalog& catalog, Oid oid, bool is_pretty) {
  const std::optional<Constraint> constraint = FindConstraint(catalog, oid);
  if (!constraint) return std::nullopt;
  return FormatConstraintDefinition(catalog, *constraint, is_pretty);
}

Result<OptionalText> FindSerialSequence(const Catalog& catalog, Text table_name, Text column_name) {
  ASSIGN_OR_RETURN(const Oid table_id, ResolveObjectName(catalog, kRegclass, table_name));
  const Table* table = catalog.FindTable(table_id);
  const std::optional<int> index = table != nullptr ? table->FindColumn(column_name) : std::nullopt;
  if (!index) {
    return MakeError(StatusCode::kUndefinedColumn,
                     "column \"{}\" of relation \"{}\" does not exist", column_name, table_name);
  }
  for (const auto& [id, sequence] : catalog.GetSequences()) {
    if (sequence->owner_table_id == table_id && sequence->owner_column_index == *index) {
      return "public." + QuoteIdentifier(sequence->name);
    }
  }
  return std::nullopt;
}

// `arguments` are an optional role name, the object, and a list of privileges of which one
// suffices.
Result<bool> HasPrivilege(const Context& context, const AccessControl& access,
                          Arguments arguments) {
  const Catalog& catalog = GetCatalog(context);
  ASSIGN_OR_RETURN(const Role* role,
                   catalog.ResolveRole(arguments.size() == 3 ? arguments[0].GetBytes()
                                                             : context.session->GetUserName()));
  PrivilegeSet requested = 0;
  Text list = arguments.back().GetBytes();
  do {
    const Text item = list.substr(0, list.find(','));
    list.remove_prefix(item.size());
    const auto* entry = std::ranges::find(
        kPrivilegeNames, ConvertToLowercase(TrimWhitespace(item)),
        [](const PrivilegeName& privilege) { return ConvertToLowercase(privilege.name); });
    if (entry == std::end(kPrivilegeNames)) {
      return MakeError(StatusCode::kInvalidParameterValue, "unrecognized privilege type: \"{}\"",
                       item);
    }
    requested |= entry->privilege;
  } while (ConsumeCharacter(list, ','));
  return (catalog.GetPrivileges(role->id, access) & requested) != 0;
}

// Returns the object argument of a has_*_privilege function, which is a name or an OID.
Result<Oid> ResolvePrivilegeObject(const Context& context, TypeId alias_type, Arguments arguments) {
  const Value& object = arguments.end()[-2];
  if (!object.HasBytes()) return object.GetInteger();
  return ResolveObjectName(GetCatalog(context), alias_type, object.GetBytes());
}

// `arguments` are an optional member name, a role name, and MEMBER or USAGE. The two are
// equivalent, because every member inherits the privileges of its roles.
Result<bool> HasRole(Context& context, Arguments arguments) {
  const Catalog& catalog = GetCatalog(context);
  ASSIGN_OR_RETURN(const Role* member,
                   catalog.ResolveRole(arguments.size() == 3 ? arguments[0].GetBytes()
                                                             : context.session->GetUserName()));
  ASSIGN_OR_RETURN(const Role* role, catalog.ResolveRole(arguments.end()[-2].GetBytes()));
  const std::string privilege = ConvertToLowercase(TrimWhitespace(arguments.back().GetBytes()));
  if (privilege != "member" && privilege != "usage") {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "pg_has_role with privilege \"{}\" is not supported; use MEMBER or USAGE",
                     arguments.back().GetBytes());
  }
  return catalog.HasPrivilegesOfRole(member->id, role->id);
}

void RegisterPrivilegeFunctions(FunctionRegistry& registry) {
  static const AccessControl kSystemAccess{
      .grants = {{kPublicRoleId, kPrivilegeSelect | kPrivilegeUsage}}};
  const std::vector<Types> overloads = {
      {kText, kText}, {kOid, kText}, {kName, kText, kText}, {kName, kOid, kText}};
  AddStable<kBool>(
      registry, "has_table_privilege", overloads,
      [](Context& context, Arguments arguments) -> Result<std::optional<Result<bool>>> {
        ASSIGN_OR_RETURN(const Oid oid, ResolvePrivilegeObject(context, kRegclass, arguments));
        if (FindVirtualTable(oid) != nullptr)
          return HasPrivilege(context, kSystemAccess, arguments);
        const Relation relation = GetCatalog(context).FindRelation(oid);
        if (!relation.Exists()) return std::nullopt;
        return HasPrivilege(
            context, relation.table != nullptr ? relation.table->access : relation.sequence->access,
            arguments);
      });
  AddStable<kBool>(
      registry, "pg_has_role", {{kName, kText}, {kName, kName, kText}},
      [](Context& context, Arguments arguments) { return HasRole(context, arguments); });
  registry.AddAlias("has_sequence_privilege", "has_table_privilege");
  AddStable<kBool>(registry, "has_schema_privilege", overloads,
                   [](Context& context, Arguments arguments) -> Result<bool> {
                     ASSIGN_OR_RETURN(const Oid oid,
                                      ResolvePrivilegeObject(context, kRegnamespace, arguments));
                     return HasPrivilege(context,
                                         oid == kPublicSchemaOid
                                             ? GetCatalog(context).GetDatabase().schema_access
                                             : kSystemAccess,
                                         arguments);
                   });
}

template <TypeId kAliasType>
void AddNameLookup(FunctionRegistry& registry) {
  AddStable<kAliasType>(
      registry, "to_" + FormatType(kAliasType), {{kText}}, [](Context& context, Text name) {
        const Result<Oid> oid = ResolveObjectName(GetCatalog(context), kAliasType, name);
        return oid.IsOk() ? std::optional(*oid) : std::nullopt;
      });
}

// TallyDB has no comments, user-defined functions, partitions, triggers, publications or extended
// statistics. These are the results that PostgreSQL gives for an object without them.
void RegisterAbsentFeatures(FunctionRegistry& registry) {
  const auto return_null = [] { return Value(); };
  AddStable<kText>(registry, "shobj_description", {{kOid, kName}}, return_null);
  for (const Text name :
       {"pg_get_triggerdef", "pg_get_viewdef", "pg_get_ruledef", "pg_get_partkeydef",
        "pg_get_statisticsobjdef_columns", "pg_get_function_result", "pg_get_function_arguments"}) {
    AddStable<kText>(registry, name, {{kOid}, {kOid, kBool}}, return_null);
  }

  AddStable<kBool>(registry, "pg_relation_is_publishable", {{kRegclass}}, [] { return false; });
  registry.AddSetReturning("pg_partition_ancestors", {kRegclass}, kRegclass,
                           [](Context& /*context*/, Arguments /*arguments*/) -> GeneratorResult {
                             return std::make_unique<RowList>("");
                           },
                           {{"relid", kRegclass}});
}

template <TypeId kAliasType>
void AddVisibilityTest(FunctionRegistry& registry, Text name) {
  AddStable<kBool>(registry, name, {{kOid}}, [](Context& context, Oid oid) {
    return IsObjectVisible(GetCatalog(context), kAliasType, oid);
  });
}

void RegisterSchemaFunctions(FunctionRegistry& registry) {
  AddStable<kName>(registry, "current_schema", {{}}, [](Context& context) -> OptionalText {
    const Result<const Schema*> schema = FindCreationSchema(GetCatalog(context), {});
    return schema.IsOk() ? OptionalText((*schema)->name) : std::nullopt;
  });
  constexpr TypeId kNameArray = MakeArrayType(kName);
  AddStable<kNameArray>(
      registry, "current_schemas", {{kBool}}, [](Context& context, bool includes_implicit) {
        const Catalog& catalog = GetCatalog(context);
        const std::vector<ObjectId> ids = includes_implicit ? *ListSearchedSchemas(catalog, {})
                                                            : catalog.GetSearchPath().schema_ids;
        std::vector<Value> names(ids.size());
        std::ranges::transform(ids, names.begin(), [&](ObjectId id) {
          return Value::MakeBytes(kName, GetSchemaName(catalog, id));
        });
        return MakeArray(kNameArray, names, *context.arena);
      });
  AddVisibilityTest<kRegclass>(registry, "pg_table_is_visible");
  AddVisibilityTest<kRegtype>(registry, "pg_type_is_visible");
  AddVisibilityTest<kRegproc>(registry, "pg_function_is_visible");
}

OptionalText DescribeObject(Context& context, Oid oid, int column_number) {
  const Text comment = FindComment(GetCatalog(context), oid, column_number);
  return comment.empty() ? std::nullopt : OptionalText(comment);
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
  RegisterPrivilegeFunctions(registry);
  RegisterAbsentFeatures(registry);
  RegisterSchemaFunctions(registry);
  AddNameLookup<kRegclass>(registry);
  AddNameLookup<kRegtype>(registry);
  AddNameLookup<kRegnamespace>(registry);
  registry
      .Add<kText>(
          "format_type", {kOid, kInt4},
          [](const Value& oid, const Value& modifier) { return FormatTypeByOid(oid, modifier); })
      .AcceptNulls();
  // The catalog stores expressions as SQL text.
  AddStable<kText>(registry, "pg_get_expr", {{kText, kOid}, {kText, kOid, kBool}},
                   [](Text expression) { return expression; });
  AddStable<kText>(registry, "pg_get_indexdef", {{kOid}, {kOid, kInt4, kBool}},
                   [](Context& context, Oid oid, Arguments options) {
                     return DescribeIndex(GetCatalog(context), oid, options);
                   });
  AddStable<kText>(registry, "pg_get_constraintdef", {{kOid}, {kOid, kBool}},
                   [](Context& context, Oid oid, Arguments options) {
                     return DescribeConstraint(GetCatalog(context), oid, IsPretty(options));
                   });
  AddStable<kText>(registry, "pg_get_serial_sequence", {{kText, kText}},
                   [](Context& context, Text table_name, Text column_name) {
                     return FindSerialSequence(GetCatalog(context), table_name, column_name);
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
            for (const auto& wait : context.session->GetSystemState().ListLockWaits()) {
              if (wait.process_id != process_id) continue;
              // A prepared transaction has the process id 0.
              blockers.push_back(Value::MakeInt4(wait.blocking_process_id.value_or(0)));
            }
            return MakeArray(kInt4Array, blockers, *context.arena);
          })
      .MarkVolatile();
}

}  // namespace tallydb::sql
