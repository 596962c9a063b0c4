#include <absl/strings/ascii.h>

#include "sql/analyzer/view_access.h"
#include "sql/deparser/definitions.h"
#include "sql/deparser/dependencies.h"
#include "sql/deparser/view_source_text.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/system/table_builder.h"
#include "sql/types/interval.h"

namespace tallydb::sql {
namespace {

std::string_view FormatYesOrNo(bool flag) { return flag ? "YES" : "NO"; }

std::string_view GetDatabaseName(const RowWriter& writer) {
  return writer.GetCatalog().GetDatabase().name;
}

struct TypeLimits {
  std::optional<int> maximum_length;
  std::optional<int> precision;
  std::optional<int> radix;
  std::optional<int> scale;
  std::optional<int> datetime_precision;
};

TypeLimits GetTypeLimits(Type type) {
  const bool has_modifier = type.modifier >= 0;
  if (IsIntegerType(type.id)) {
    return {.precision = GetTypeSizeBytes(type.id) * 8, .radix = 2, .scale = 0};
  }
  if (IsFloatType(type.id)) return {.precision = type.id == TypeId::kFloat4 ? 24 : 53, .radix = 2};
  if (type.id == TypeId::kNumeric) {
    if (!has_modifier) return {.radix = 10};
    return {.precision = GetModifierPrecision(type.modifier),
            .radix = 10,
            .scale = GetModifierScale(type.modifier)};
  }
  if (IsBitType(type.id) && has_modifier) return {type.modifier};
  if (IsStringType(type.id) && has_modifier) return {GetModifierLength(type.modifier)};
  if (type.id == TypeId::kDate) return {.datetime_precision = 0};
  if ((type.id >= TypeId::kTimestamp && type.id <= TypeId::kInterval) || type.id == TypeId::kTime) {
    return {.datetime_precision = std::min(type.modifier & 0xFFFF, 6)};
  }
  return {};
}

bool IsEnabledRole(const RowWriter& writer, ObjectId role_id) {
  return writer.GetCatalog().HasPrivilegesOfRole(writer.GetContext().session->GetCurrentRoleId(),
                                                 role_id);
}

constexpr PrivilegeSet kAnyPrivilege = ~PrivilegeSet{0};
constexpr PrivilegeSet kOnlyOwnership = 0;

// The views list only the objects that the role owns, or on which it has one of `privileges`.
bool IsAccessible(const RowWriter& writer, const AccessControl& access,
                  PrivilegeSet privileges = kAnyPrivilege) {
  const ObjectId role_id = writer.GetContext().session->GetCurrentRoleId();
  return writer.GetCatalog().HasPrivilegesOfRole(role_id, access.owner_id) ||
         (writer.GetCatalog().GetPrivileges(role_id, access) & privileges) != 0;
}

bool HasColumnPrivilege(const RowWriter& writer, const Column& column,
                        PrivilegeSet privileges = kAnyPrivilege) {
  const ObjectId role_id = writer.GetContext().session->GetCurrentRoleId();
  return (writer.GetCatalog().GetColumnPrivileges(role_id, column) & privileges) != 0;
}

bool IsAnyColumnAccessible(const RowWriter& writer, const Table& table, PrivilegeSet privileges) {
  return IsAccessible(writer, table.access, privileges) ||
         std::ranges::any_of(table.columns, [&](const Column& column) {
           return HasColumnPrivilege(writer, column, privileges);
         });
}

bool IsColumnAccessible(const RowWriter& writer, const Table& table, const Column& column) {
  return IsAccessible(writer, table.access) || HasColumnPrivilege(writer, column);
}

std::vector<const Table*> ListAccessibleTables(const RowWriter& writer,
                                               PrivilegeSet privileges = kAnyPrivilege) {
  std::vector<const Table*> tables;
  for (const auto& [id, table] : writer.GetCatalog().GetTablesOfAllKinds()) {
    if (table->IsMaterializedView() ||
        (writer.GetCatalog().IsTemporarySchema(table->schema_id) &&
         table->schema_id != writer.GetCurrentCatalog().GetSearchPath().temporary_schema_id))
      continue;
    if (table->kind != TableKind::kCompositeType &&
        IsAnyColumnAccessible(writer, *table, privileges))
      tables.push_back(table.get());
  }
  return tables;
}

std::vector<Constraint> ListAccessibleConstraints(const RowWriter& writer,
                                                  PrivilegeSet privileges = kAnyPrivilege) {
  std::vector<Constraint> constraints = ListConstraints(writer.GetCatalog());
  std::erase_if(constraints, [&](const Constraint& constraint) {
    return !IsAnyColumnAccessible(writer, *constraint.table, privileges);
  });
  return constraints;
}

std::string_view GetSchemaNameOf(const RowWriter& writer, const auto& object) {
  return GetSchemaName(writer.GetCatalog(), object.schema_id);
}

struct TypeNames {
  std::string_view schema_name = "pg_catalog";
  std::string name;
  std::string data_type;
};

TypeNames GetTypeNames(const Catalog& catalog, const Type& type) {
  TypeNames names{.name = std::string(GetTypeProperties(GetElementType(type.id)).catalog_name),
                  .data_type = FormatTypeName(type)};
  if (const CatalogObject* object =
          type.descriptor ? catalog.FindObject(GetTypeObjectId(type.descriptor->oid)) : nullptr) {
    names = {GetSchemaName(catalog, GetObjectSchemaId(*object)), GetObjectName(*object),
             "USER-DEFINED"};
  }
  if (IsArrayType(type.id) && !IsDomainType(type))
    return {names.schema_name, "_" + names.name, "ARRAY"};
  return names;
}

// Returns a sequence without an identifier unless the column is an identity column.
Sequence FindIdentitySequence(const Catalog& catalog, const Table& table, int column_index) {
  if (table.columns[column_index].identity == IdentityKind::kNone) return {};
  for (const auto& [id, sequence] : catalog.GetSequences()) {
    if (sequence->owner_table_id == table.id && sequence->owner_column_index == column_index)
      return *sequence;
  }
  return {};
}

std::optional<int> GetMaximumOctetLength(const Type& type) {
  if (!IsStringType(type.id) || type.id == TypeId::kName) return std::nullopt;
  return type.modifier < 0 ? 1 << 30 : 4 * GetModifierLength(type.modifier);
}

// Returns, for example, "DAY TO SECOND(2)", or an empty string.
std::string FormatIntervalFields(const Type& type) {
  const std::string name = type.id == TypeId::kInterval ? FormatType({type.id, type.modifier}) : "";
  const size_t offset = name.find(' ');
  return offset == std::string::npos ? "" : absl::AsciiStrToUpper(name.substr(offset + 1));
}

void ProduceColumns(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const Table* table : ListAccessibleTables(writer)) {
    for (size_t index = 0; index < table->columns.size(); ++index) {
      const Column& column = table->columns[index];
      if (column.is_dropped || !IsColumnAccessible(writer, *table, column)) continue;
      const bool is_domain = IsDomainType(column.type);
      const TypeNames domain = is_domain ? GetTypeNames(catalog, column.type) : TypeNames{""};
      const TypeNames type =
          GetTypeNames(catalog, is_domain ? column.type.descriptor->base_type : column.type);
      const TypeLimits limits = GetTypeLimits(column.type);
      const UserType* definition =
          is_domain ? catalog.FindUserType(column.type.descriptor->oid) : nullptr;
      const std::string default_text =
          FormatExpressionText(writer.GetSchemaContext(), {table}, GetTypedDefault(column));
      const Sequence sequence = FindIdentitySequence(catalog, *table, static_cast<int>(index));
      const auto format_option = [&](int64_t value) {
        return sequence.id == kNoObjectId ? std::nullopt : std::optional(std::to_string(value));
      };
      constexpr std::string_view kGenerations[] = {"", "BY DEFAULT", "ALWAYS"};
      writer.AddRow(
          {GetDatabaseName(writer),
           GetSchemaNameOf(writer, *table),
           table->name,
           column.name,
           index + 1,
           MakeNullIfEmpty(HasVisibleDefault(column) && !column.is_generated ? default_text : ""),
           FormatYesOrNo(!column.is_not_null &&
                         !(definition != nullptr && definition->is_not_null)),
           type.data_type,
           limits.maximum_length,
           GetMaximumOctetLength(column.type),
           limits.precision,
           limits.radix,
           limits.scale,
           limits.datetime_precision,
           MakeNullIfEmpty(FormatIntervalFields(column.type)),
           MakeNullIfEmpty(column.has_c_collation ? GetDatabaseName(writer) : ""),
           MakeNullIfEmpty(column.has_c_collation ? "pg_catalog" : ""),
           MakeNullIfEmpty(column.has_c_collation ? "C" : ""),
           MakeNullIfEmpty(is_domain ? GetDatabaseName(writer) : ""),
           MakeNullIfEmpty(domain.schema_name),
           MakeNullIfEmpty(domain.name),
           GetDatabaseName(writer),
           type.schema_name,
           type.name,
           std::to_string(index + 1),
           FormatYesOrNo(column.identity != IdentityKind::kNone),
           MakeNullIfEmpty(kGenerations[static_cast<int>(column.identity)]),
           format_option(sequence.start_value),
           format_option(sequence.increment),
           format_option(sequence.maximum_value),
           format_option(sequence.minimum_value),
           FormatYesOrNo(sequence.is_cyclic),
           column.is_generated ? "ALWAYS" : "NEVER",
           MakeNullIfEmpty(column.is_generated ? default_text : ""),
           FormatYesOrNo(table->IsStored() ||
                         IsUpdatableView(writer.GetCatalog(), *table, index))});
    }
  }
}

// The standard counts NOT NULL as a CHECK constraint.
void VisitNotNullConstraints(
    const RowWriter& writer, PrivilegeSet privileges,
    absl::FunctionRef<void(const Table&, const Column&, const std::string& name)> visit) {
  for (const Table* table : ListAccessibleTables(writer, privileges)) {
    for (size_t index = 0; index < table->columns.size(); ++index) {
      const Column& column = table->columns[index];
      if (column.is_not_null && !column.is_dropped)
        visit(*table, column,
              fmt::format("{}_{}_{}_not_null", table->schema_id, table->id, index + 1));
    }
  }
}

void ProduceTableConstraints(RowWriter& writer) {
  VisitNotNullConstraints(
      writer, ~kPrivilegeSelect,
      [&](const Table& table, const Column& /*column*/, const std::string& name) {
        const std::string_view schema_name = GetSchemaNameOf(writer, table);
        writer.AddRow({GetDatabaseName(writer), schema_name, name, GetDatabaseName(writer),
                       schema_name, table.name, "CHECK", "NO", "NO", std::nullopt});
      });
  for (const Constraint& constraint : ListAccessibleConstraints(writer, ~kPrivilegeSelect)) {
    const std::string_view schema_name = GetSchemaNameOf(writer, *constraint.table);
    const std::string_view kind = constraint.kind == 'p'   ? "PRIMARY KEY"
                                  : constraint.kind == 'u' ? "UNIQUE"
                                  : constraint.kind == 'f' ? "FOREIGN KEY"
                                                           : "CHECK";
    writer.AddRow(
        {GetDatabaseName(writer), schema_name, constraint.name, GetDatabaseName(writer),
         schema_name, constraint.table->name, kind, FormatYesOrNo(constraint.IsDeferrable()),
         FormatYesOrNo(constraint.IsInitiallyDeferred()),
         MakeNullIfEmpty(constraint.kind == 'u' ? FormatYesOrNo(!constraint.index->has_equal_nulls)
                                                : "")});
  }
}

void ProduceCheckConstraints(RowWriter& writer) {
  for (const Table* table : ListAccessibleTables(writer, kOnlyOwnership)) {
    for (const CheckConstraint& check : table->checks) {
      writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, *table), check.name,
                     fmt::format("({})", FormatExpressionText(writer.GetSchemaContext(), {table},
                                                              check.expression))});
    }
  }
  VisitNotNullConstraints(writer, kOnlyOwnership,
                          [&](const Table& table, const Column& column, const std::string& name) {
                            writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, table),
                                           name, column.name + " IS NOT NULL"});
                          });
  for (const auto& [id, domain] : writer.GetCatalog().GetUserTypes()) {
    const Table value = MakeDomainValueTable(*domain);
    for (const CheckConstraint& check : domain->checks) {
      writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, *domain), check.name,
                     fmt::format("({})", FormatExpressionText(writer.GetSchemaContext(),
                                                              {&value, ExpressionOwner::kDomain},
                                                              check.expression))});
    }
  }
}

void ProduceKeyColumns(RowWriter& writer) {
  for (const Constraint& constraint : ListAccessibleConstraints(writer)) {
    const std::string_view schema_name = GetSchemaNameOf(writer, *constraint.table);
    for (size_t index = 0; index < constraint.column_indexes.size(); ++index) {
      const Column& column = constraint.table->columns[constraint.column_indexes[index]];
      if (!IsColumnAccessible(writer, *constraint.table, column)) continue;
      std::optional<int64_t> parent_position;
      if (const ForeignKey* key = constraint.foreign_key) {
        const std::vector<int> columns =
            writer.GetCatalog().FindRelation(key->parent_index_id).index->ListColumnIndexes();
        parent_position =
            std::ranges::find(columns, key->parent_column_indexes[index]) - columns.begin() + 1;
      }
      writer.AddRow({GetDatabaseName(writer), schema_name, constraint.name, GetDatabaseName(writer),
                     schema_name, constraint.table->name, column.name, index + 1, parent_position});
    }
  }
}

// A foreign key lists the columns that it references.
void ProduceConstraintColumns(RowWriter& writer) {
  for (const Constraint& constraint : ListAccessibleConstraints(writer, kOnlyOwnership)) {
    const ForeignKey* key = constraint.foreign_key;
    const Table* table =
        key != nullptr ? writer.GetCatalog().FindTable(key->parent_table_id) : constraint.table;
    const Result<std::vector<int>> column_indexes =
        key != nullptr ? key->parent_column_indexes : ListConstrainedColumns(constraint);
    if (!column_indexes.IsOk()) return writer.SetError(column_indexes.GetStatus());
    for (const int index : *column_indexes) {
      writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, *table), table->name,
                     table->columns[index].name, GetDatabaseName(writer),
                     GetSchemaNameOf(writer, *constraint.table), constraint.name});
    }
  }
}

void ProduceReferentialConstraints(RowWriter& writer) {
  for (const Table* table : ListAccessibleTables(writer, ~kPrivilegeSelect)) {
    for (const ForeignKey& key : table->foreign_keys) {
      const Relation parent = writer.GetCatalog().FindRelation(key.parent_index_id);
      writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, *table), key.name,
                     GetDatabaseName(writer), GetSchemaNameOf(writer, *parent.table),
                     parent.index->name, GetActionName(key.on_update),
                     GetActionName(key.on_delete)});
    }
  }
}

template <bool kIncludesPublic>
void ProduceTablePrivileges(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const Table* table : ListAccessibleTables(writer)) {
    for (const auto& [grantee_id, privileges] : table->access.grants) {
      if (!IsEnabledRole(writer, table->access.owner_id) &&
          !(grantee_id == kPublicRoleId ? kIncludesPublic : IsEnabledRole(writer, grantee_id)))
        continue;
      for (const PrivilegeName& name : kPrivilegeNames) {
        if ((privileges & name.privilege) == 0) continue;
        writer.AddRow({GetRoleName(catalog, table->access.owner_id),
                       grantee_id == kPublicRoleId ? "PUBLIC" : GetRoleName(catalog, grantee_id),
                       GetDatabaseName(writer), GetSchemaNameOf(writer, *table), table->name,
                       name.name, FormatYesOrNo(grantee_id == table->access.owner_id),
                       FormatYesOrNo(name.privilege == kPrivilegeSelect)});
      }
    }
  }
}

void ProduceSchemata(RowWriter& writer) {
  for (const auto& [id, schema] : writer.GetCatalog().GetSchemas()) {
    if (!IsAccessible(writer, schema->access)) continue;
    writer.AddRow({GetDatabaseName(writer), schema->name,
                   GetRoleName(writer.GetCatalog(), schema->access.owner_id)});
  }
}

void ProduceTablesAndViews(RowWriter& writer) {
  for (const Table* table : ListAccessibleTables(writer)) {
    const char* table_type = table->IsTemporary() ? "LOCAL TEMPORARY" : "BASE TABLE";
    writer.AddRow(
        {GetDatabaseName(writer), GetSchemaNameOf(writer, *table), table->name,
         table->IsStored() ? table_type : "VIEW",
         FormatYesOrNo(table->IsStored() || IsUpdatableView(writer.GetCatalog(), *table))});
  }
}

void ProduceViewDefinitions(RowWriter& writer) {
  for (const Table* view : ListAccessibleTables(writer)) {
    if (view->IsStored()) continue;
    const char* check_option = HasViewOption(*view, "check_option=local") ? "LOCAL" : "NONE";
    if (HasViewOption(*view, "check_option=cascaded")) check_option = "CASCADED";
    writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, *view), view->name,
                   MakeNullIfEmpty(IsEnabledRole(writer, view->access.owner_id)
                                       ? FormatViewQuery(writer.GetCatalog(), *view)
                                       : ""),
                   check_option, FormatYesOrNo(IsUpdatableView(writer.GetCatalog(), *view))});
  }
}

void ProduceSequenceOptions(RowWriter& writer) {
  for (const auto& [id, sequence] : writer.GetCatalog().GetSequences()) {
    if (!IsAccessible(writer, sequence->access) ||
        IsIdentitySequence(writer.GetCatalog(), *sequence))
      continue;
    writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, *sequence), sequence->name,
                   FormatType(sequence->type), GetTypeLimits(sequence->type).precision,
                   std::to_string(sequence->start_value), std::to_string(sequence->minimum_value),
                   std::to_string(sequence->maximum_value), std::to_string(sequence->increment),
                   FormatYesOrNo(sequence->is_cyclic)});
  }
}

void ProduceDomains(RowWriter& writer) {
  for (const auto& [id, domain] : writer.GetCatalog().GetUserTypes()) {
    if (domain->kind != TypeKind::kDomain || !IsAccessible(writer, domain->access)) continue;
    const TypeNames type = GetTypeNames(writer.GetCatalog(), domain->base_type);
    const TypeLimits limits = GetTypeLimits(domain->base_type);
    writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, *domain), domain->name,
                   type.data_type, limits.maximum_length, limits.precision, limits.radix,
                   limits.scale, limits.datetime_precision,
                   MakeNullIfEmpty(FormatExpressionText(writer.GetSchemaContext(), {},
                                                        domain->default_expression)),
                   GetDatabaseName(writer), type.schema_name, type.name});
  }
}

void ProduceParameters(RowWriter& writer) {
  for (const auto& [id, routine] : writer.GetCatalog().GetRoutines()) {
    if (!IsAccessible(writer, routine->access)) continue;
    for (int position = 1; const RoutineParameter& parameter : routine->parameters) {
      const TypeNames type =
          parameter.type.pseudo_type == PseudoType::kNone
              ? GetTypeNames(writer.GetCatalog(), parameter.type.type)
              : TypeNames{.name = parameter.type.Format(), .data_type = parameter.type.Format()};
      writer.AddRow({GetDatabaseName(writer), GetSchemaNameOf(writer, *routine),
                     fmt::format("{}_{}", routine->name, id), position++,
                     parameter.mode == ParameterMode::kInOut ? "INOUT"
                     : parameter.IsInput()                   ? "IN"
                                                             : "OUT",
                     MakeNullIfEmpty(parameter.name), type.data_type, GetDatabaseName(writer),
                     type.schema_name, type.name,
                     MakeNullIfEmpty(IsEnabledRole(writer, routine->access.owner_id)
                                         ? FormatExpressionText(writer.GetSchemaContext(), {},
                                                                parameter.default_expression)
                                         : "")});
    }
  }
}

void ProduceEnabledRoles(RowWriter& writer) {
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    if (IsEnabledRole(writer, id)) writer.AddRow({role->name});
  }
}

}  // namespace

void AddInformationSchemaViews(TableBuilder& builder) {
  const std::string table = "table_catalog:name table_schema:name table_name:name ";
  const std::string constraint =
      "constraint_catalog:name constraint_schema:name constraint_name:name";
  builder.AddTable("schemata", 0,
                   "catalog_name:name schema_name:name schema_owner:name "
                   "default_character_set_catalog:name=null default_character_set_schema:name=null "
                   "default_character_set_name:name=null sql_path:varchar=null",
                   ProduceSchemata);
  builder.AddTable("tables", 0,
                   table +
                       "table_type:varchar self_referencing_column_name:name=null "
                       "reference_generation:varchar=null user_defined_type_catalog:name=null "
                       "user_defined_type_schema:name=null user_defined_type_name:name=null "
                       "is_insertable_into:varchar is_typed:varchar=NO commit_action:varchar=null",
                   ProduceTablesAndViews);
  builder.AddTable("views", 0,
                   table + "view_definition:varchar check_option:varchar is_updatable:varchar",
                   ProduceViewDefinitions);
  builder.AddTable(
      "columns", 0,
      table +
          "column_name:name ordinal_position:int4 column_default:varchar is_nullable:varchar "
          "data_type:varchar character_maximum_length:int4 character_octet_length:int4 "
          "numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4 "
          "datetime_precision:int4 interval_type:varchar interval_precision:int4=null "
          "character_set_catalog:name=null character_set_schema:name=null "
          "character_set_name:name=null collation_catalog:name collation_schema:name "
          "collation_name:name domain_catalog:name domain_schema:name domain_name:name "
          "udt_catalog:name udt_schema:name udt_name:name scope_catalog:name=null "
          "scope_schema:name=null scope_name:name=null maximum_cardinality:int4=null "
          "dtd_identifier:name is_self_referencing:varchar=NO is_identity:varchar "
          "identity_generation:varchar identity_start:varchar identity_increment:varchar "
          "identity_maximum:varchar identity_minimum:varchar identity_cycle:varchar "
          "is_generated:varchar "
          "generation_expression:varchar is_updatable:varchar",
      ProduceColumns);
  builder.AddTable("table_constraints", 0,
                   constraint + " " + table +
                       "constraint_type:varchar is_deferrable:varchar initially_deferred:varchar "
                       "enforced:varchar=YES nulls_distinct:varchar",
                   ProduceTableConstraints);
  builder.AddTable(
      "domains", 0,
      "domain_catalog:name domain_schema:name domain_name:name data_type:varchar "
      "character_maximum_length:int4 numeric_precision:int4 numeric_precision_radix:int4 "
      "numeric_scale:int4 datetime_precision:int4 domain_default:varchar udt_catalog:name "
      "udt_schema:name udt_name:name",
      ProduceDomains);
  builder.AddTable(
      "parameters", 0,
      "specific_catalog:name specific_schema:name specific_name:name ordinal_position:int4 "
      "parameter_mode:varchar parameter_name:name data_type:varchar "
      "character_maximum_length:int4=null numeric_precision:int4=null numeric_scale:int4=null "
      "udt_catalog:name udt_schema:name udt_name:name parameter_default:varchar",
      ProduceParameters);
  builder.AddTable("enabled_roles", 0, "role_name:name", ProduceEnabledRoles);
  builder.AddTable("check_constraints", 0, constraint + " check_clause:varchar",
                   ProduceCheckConstraints);
  builder.AddTable("key_column_usage", 0,
                   constraint + " " + table +
                       "column_name:name ordinal_position:int4 position_in_unique_constraint:int4",
                   ProduceKeyColumns);
  builder.AddTable("constraint_column_usage", 0, table + "column_name:name " + constraint,
                   ProduceConstraintColumns);
  builder.AddTable("referential_constraints", 0,
                   constraint +
                       " unique_constraint_catalog:name unique_constraint_schema:name "
                       "unique_constraint_name:name match_option:varchar=NONE update_rule:varchar "
                       "delete_rule:varchar",
                   ProduceReferentialConstraints);
  for (const std::string_view name : {"table_privileges", "role_table_grants"}) {
    builder.AddTable(
        name, 0,
        "grantor:name grantee:name " + table +
            "privilege_type:varchar is_grantable:varchar with_hierarchy:varchar",
        name == "table_privileges" ? ProduceTablePrivileges<true> : ProduceTablePrivileges<false>);
  }
  builder.AddTable(
      "sequences", 0,
      "sequence_catalog:name sequence_schema:name sequence_name:name data_type:varchar "
      "numeric_precision:int4 numeric_precision_radix:int4=2 numeric_scale:int4=0 "
      "start_value:varchar minimum_value:varchar maximum_value:varchar increment:varchar "
      "cycle_option:varchar",
      ProduceSequenceOptions);
}

}  // namespace tallydb::sql
