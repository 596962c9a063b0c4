// pg_identify_object, with which Liquibase orders the objects of a snapshot, and
// pg_describe_object.

#include "sql/deparser/definitions.h"
#include "sql/functions/registry.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/system/snapshot_description.h"
#include "sql/system/system_objects.h"
#include "sql/types/array.h"
#include "sql/types/session_services.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// An empty string is NULL.
struct ObjectIdentity {
  std::string_view type;
  ObjectId schema_id = kNoObjectId;
  std::string_view name;  // Only if it is unique in the schema.
  std::string identity;
};

std::optional<ObjectIdentity> IdentifyTablePart(const Catalog& catalog, const Table& table,
                                                const CatalogRow& row) {
  const auto format_table = [&] {
    return FormatQualifiedName(catalog, table.schema_id, table.name);
  };
  const auto format_part = [&](std::string_view name) {
    return QuoteIdentifier(name) + " on " + format_table();
  };
  if (row.table_oid == kRewriteTableOid && row.oid == table.id)
    return {{"rule", kNoObjectId, "", format_part("_RETURN")}};
  if (const Trigger* trigger =
          row.table_oid == kTriggerTableOid ? table.FindTrigger(row.oid) : nullptr)
    return {{"trigger", kNoObjectId, "", format_part(trigger->name)}};
  if (const size_t index = row.oid - MakeDefaultOid(table.id, 0);
      row.table_oid == kDefaultTableOid && index < table.columns.size())
    return {{"default value", kNoObjectId, "",
             fmt::format("for {}.{}", format_table(), QuoteIdentifier(table.columns[index].name))}};
  return std::nullopt;
}

std::optional<ObjectIdentity> IdentifyConstraint(const Catalog& catalog, Oid oid) {
  const auto identify = [&](std::string_view type, std::string_view name, const auto& owner) {
    return ObjectIdentity{
        type, owner.schema_id, "",
        QuoteIdentifier(name) + " on " + FormatQualifiedName(catalog, owner.schema_id, owner.name)};
  };
  if (const auto constraint = FindConstraint(catalog, oid))
    return identify("table constraint", constraint->name, *constraint->table);
  for (const auto& [id, domain] : catalog.GetUserTypes()) {
    const auto check = std::ranges::find(domain->checks, oid, &CheckConstraint::id);
    if (check != domain->checks.end()) return identify("domain constraint", check->name, *domain);
  }
  return std::nullopt;
}

std::string FormatRoutineIdentity(const Catalog& catalog, const Routine& routine) {
  std::vector<std::string> names;
  for (const Oid oid : routine.ListInputTypeOids()) {
    const std::optional<Type> type = catalog.FindType(oid);
    const std::string name = FormatObjectName(catalog, TypeId::kRegtype, oid);
    // The types of the SQL standard are named by keywords, which have no schema.
    const bool needs_schema = !(type && IsUserDefinedType(*type)) &&
                              QuoteIdentifier(name.substr(0, name.find('[')))[0] != '"';
    names.push_back(needs_schema ? "pg_catalog." + name : name);
  }
  return fmt::format("{}({})", FormatQualifiedName(catalog, routine.schema_id, routine.name),
                     fmt::join(names, ","));
}

// With an empty search path in `catalog`, every name is qualified.
std::optional<ObjectIdentity> IdentifyObject(const Catalog& catalog, const CatalogRow& row) {
  if (row.table_oid == kConstraintTableOid) return IdentifyConstraint(catalog, row.oid);
  if (const Relation relation = catalog.FindRelation(row.oid);
      row.table_oid == kClassTableOid && relation.Exists()) {
    ObjectIdentity result{
        relation.index != nullptr ? "index" : GetObjectKindName(*catalog.FindObject(row.oid)),
        relation.GetSchemaId(), relation.GetName(),
        FormatObjectName(catalog, TypeId::kRegclass, row.oid)};
    if (row.column_number == 0) return result;
    if (result.type != "table" || row.column_number > relation.table->columns.size())
      return std::nullopt;
    return {{"table column", result.schema_id, result.name,
             result.identity + "." +
                 QuoteIdentifier(relation.table->columns[row.column_number - 1].name)}};
  }
  const bool is_type = row.table_oid == kTypeTableOid && (row.oid & kArrayTypeOidFlag) == 0;
  const CatalogObject* object = catalog.FindObject(is_type ? GetTypeObjectId(row.oid) : row.oid);
  if (object != nullptr && is_type && catalog.FindType(row.oid))
    return {{"type", GetObjectSchemaId(*object), GetObjectName(*object),
             FormatObjectName(catalog, TypeId::kRegtype, row.oid)}};
  if (object != nullptr && LocateObject(*object).table_oid == row.table_oid &&
      !std::holds_alternative<DefaultPrivileges>(*object)) {
    if (const Routine* routine = std::get_if<Routine>(object))
      return {{routine->GetKindName(), routine->schema_id, "",
               FormatRoutineIdentity(catalog, *routine)}};
    return {{GetObjectKindName(*object), kNoObjectId, GetObjectName(*object),
             QuoteIdentifier(GetObjectName(*object))}};
  }
  for (const auto& [id, table] : catalog.GetTablesOfAllKinds()) {
    if (auto identity = IdentifyTablePart(catalog, *table, row)) return identity;
  }
  return std::nullopt;
}

}  // namespace

void RegisterObjectIdentityFunctions(FunctionRegistry& registry) {
  using enum TypeId;
  const auto describe = [](EvaluationContext& context, Oid table_oid, Oid oid,
                           int column_number) -> Result<std::string> {
    const Catalog& catalog = context.session->GetCatalog();
    const auto object = IdentifyObject(catalog, {table_oid, oid});
    if (object && catalog.FindRoutine(oid) != nullptr)
      return "function " + context.session->FormatObjectName(kRegprocedure, oid, &catalog);
    if (object && !object->name.empty() && column_number == 0) {
      const auto format_identity = [&](const Catalog& naming_catalog) {
        return std::optional(IdentifyObject(naming_catalog, {table_oid, oid})->identity);
      };
      return fmt::format("{} {}", object->type,
                         *EvaluateWithSearchPath(context, catalog, format_identity));
    }
    return MakeUnsupportedError("pg_describe_object of this object");
  };
  registry.Add<kText>("pg_describe_object", {kOid, kOid, kInt4}, describe).MarkStable();
  const auto identify = [](EvaluationContext& context, Oid table_oid, Oid oid,
                           uint32_t column_number) -> Result<Value> {
    const auto catalog = context.session->GetCatalog().ShareWithSearchPath({.schema_ids = {}});
    const auto object = IdentifyObject(*catalog, {table_oid, oid, column_number});
    if (!object)
      return MakeUnsupportedError(
          "pg_identify_object of a built-in or missing object, or of this kind of object,");
    const auto quote = [&](std::string_view name) {
      return name.empty() ? Value()
                          : Value::MakeText(context.arena->CopyBytes(QuoteIdentifier(name)));
    };
    return MakeArray(
        kRecord,
        {{Value::MakeText(object->type),
          quote(object->schema_id == kNoObjectId ? "" : GetSchemaName(*catalog, object->schema_id)),
          quote(object->name), Value::MakeText(object->identity)}},
        *context.arena);
  };
  registry.Add<kRecord>("pg_identify_object", {kOid, kOid, kInt4}, identify)
      .MarkStable()
      .function.output_columns = {
      {"type", kText}, {"schema", kText}, {"name", kText}, {"identity", kText}};
}

}  // namespace tallydb::sql
