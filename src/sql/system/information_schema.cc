#include "sql/system/definitions.h"
#include "sql/system/table_builder.h"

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
  if (IsStringType(type.id) && has_modifier) return {GetModifierLength(type.modifier)};
  if (type.id == TypeId::kDate) return {.datetime_precision = 0};
  if (type.id >= TypeId::kTimestamp && type.id <= TypeId::kInterval) {
    return {.datetime_precision = std::min(type.modifier & 0xFFFF, 6)};
  }
  return {};
}

void ProduceColumns(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (size_t index = 0; index < table->columns.size(); ++index) {
      const Column& column = table->columns[index];
      if (column.is_dropped) continue;
      const TypeLimits limits = GetTypeLimits(column.type);
      const bool is_array = IsArrayType(column.type.id);
      const bool is_identity = column.identity != IdentityKind::kNone;
      const TypeProperties& element = GetTypeProperties(GetElementType(column.type.id));
      writer.AddRow({GetDatabaseName(writer), table->name, column.name, index + 1,
                     HasVisibleDefault(column) ? column.default_expression : Cell(std::nullopt),
                     FormatYesOrNo(!column.is_not_null), is_array ? "ARRAY" : element.sql_name,
                     limits.maximum_length, limits.precision, limits.radix, limits.scale,
                     limits.datetime_precision,
                     fmt::format("{}{}", is_array ? "_" : "", element.catalog_name),
                     FormatYesOrNo(is_identity),
                     is_identity
                         ? Cell(column.identity == IdentityKind::kAlways ? "ALWAYS" : "BY DEFAULT")
                         : std::nullopt});
    }
  }
}

void ProduceTableConstraints(RowWriter& writer) {
  for (const Constraint& constraint : ListConstraints(writer.GetCatalog())) {
    const ForeignKey* key = constraint.foreign_key;
    const std::string_view kind = constraint.kind == 'p'   ? "PRIMARY KEY"
                                  : constraint.kind == 'u' ? "UNIQUE"
                                  : constraint.kind == 'f' ? "FOREIGN KEY"
                                                           : "CHECK";
    writer.AddRow({GetDatabaseName(writer), constraint.name, GetDatabaseName(writer),
                   constraint.table->name, kind,
                   key != nullptr && key->is_deferrable ? "YES" : "NO",
                   key != nullptr && key->is_initially_deferred ? "YES" : "NO"});
  }
}

const Index& GetParentIndex(const Catalog& catalog, const ForeignKey& key) {
  return *catalog.FindRelation(key.parent_index_id).index;
}

void ProduceKeyColumns(RowWriter& writer) {
  for (const Constraint& constraint : ListConstraints(writer.GetCatalog())) {
    for (size_t index = 0; index < constraint.column_indexes.size(); ++index) {
      std::optional<int64_t> parent_position;
      if (const ForeignKey* key = constraint.foreign_key) {
        const std::vector<IndexColumn>& columns = GetParentIndex(writer.GetCatalog(), *key).columns;
        parent_position = std::ranges::find(columns, key->parent_column_indexes[index],
                                            &IndexColumn::column_index) -
                          columns.begin() + 1;
      }
      writer.AddRow({GetDatabaseName(writer), constraint.name, GetDatabaseName(writer),
                     constraint.table->name,
                     constraint.table->columns[constraint.column_indexes[index]].name, index + 1,
                     parent_position});
    }
  }
}

// A foreign key lists the columns that it references.
void ProduceConstraintColumns(RowWriter& writer) {
  for (const Constraint& constraint : ListConstraints(writer.GetCatalog())) {
    const ForeignKey* key = constraint.foreign_key;
    const Table* table =
        key != nullptr ? writer.GetCatalog().FindTable(key->parent_table_id) : constraint.table;
    for (const int index :
         key != nullptr ? key->parent_column_indexes : constraint.column_indexes) {
      writer.AddRow({GetDatabaseName(writer), table->name, table->columns[index].name,
                     GetDatabaseName(writer), constraint.name});
    }
  }
}

void ProduceReferentialConstraints(RowWriter& writer) {
  for (const Constraint& constraint : ListConstraints(writer.GetCatalog())) {
    const ForeignKey* key = constraint.foreign_key;
    if (key == nullptr) continue;
    writer.AddRow({GetDatabaseName(writer), key->name, GetDatabaseName(writer),
                   GetParentIndex(writer.GetCatalog(), *key).name, GetActionName(key->on_update),
                   GetActionName(key->on_delete)});
  }
}

void ProduceTablePrivileges(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, table] : catalog.GetTables()) {
    for (const auto& [grantee_id, privileges] : table->access.grants) {
      for (const PrivilegeName& name : kPrivilegeNames) {
        if ((privileges & name.privilege) == 0) continue;
        writer.AddRow({GetRoleName(catalog, table->access.owner_id),
                       grantee_id == kPublicRoleId ? "PUBLIC" : GetRoleName(catalog, grantee_id),
                       GetDatabaseName(writer), table->name, name.name,
                       FormatYesOrNo(grantee_id == table->access.owner_id)});
      }
    }
  }
}

}  // namespace

void AddInformationSchemaViews(TableBuilder& builder) {
  const std::string table = "table_catalog:name table_schema:name=public table_name:name ";
  const std::string constraint =
      "constraint_catalog:name constraint_schema:name=public constraint_name:name";
  builder.AddTable("schemata", 0, "catalog_name:name schema_name:name", [](RowWriter& writer) {
    for (const BuiltinObject& schema : kSchemas)
      writer.AddRow({GetDatabaseName(writer), schema.name});
  });
  builder.AddTable("tables", 0, table + "table_type:varchar is_insertable_into:varchar=YES",
                   [](RowWriter& writer) {
                     for (const auto& [id, user_table] : writer.GetCatalog().GetTables()) {
                       writer.AddRow({GetDatabaseName(writer), user_table->name, "BASE TABLE"});
                     }
                   });
  builder.AddTable("views", 0, table + "view_definition:varchar");
  builder.AddTable(
      "columns", 0,
      table +
          "column_name:name ordinal_position:int4 column_default:varchar is_nullable:varchar "
          "data_type:varchar character_maximum_length:int4 numeric_precision:int4 "
          "numeric_precision_radix:int4 numeric_scale:int4 datetime_precision:int4 "
          "collation_name:name=null domain_name:name=null udt_schema:name=pg_catalog udt_name:name "
          "is_identity:varchar identity_generation:varchar is_generated:varchar=NEVER "
          "generation_expression:varchar=null is_updatable:varchar=YES",
      ProduceColumns);
  builder.AddTable("table_constraints", 0,
                   constraint + " " + table +
                       "constraint_type:varchar is_deferrable:varchar initially_deferred:varchar",
                   ProduceTableConstraints);
  builder.AddTable("key_column_usage", 0,
                   constraint + " " + table +
                       "column_name:name ordinal_position:int4 position_in_unique_constraint:int4",
                   ProduceKeyColumns);
  builder.AddTable("constraint_column_usage", 0, table + "column_name:name " + constraint,
                   ProduceConstraintColumns);
  builder.AddTable("referential_constraints", 0,
                   constraint +
                       " unique_constraint_catalog:name unique_constraint_schema:name=public "
                       "unique_constraint_name:name match_option:varchar=NONE update_rule:varchar "
                       "delete_rule:varchar",
                   ProduceReferentialConstraints);
  builder.AddTable(
      "table_privileges", 0,
      "grantor:name grantee:name " + table + "privilege_type:varchar is_grantable:varchar",
      ProduceTablePrivileges);
  builder.AddTable(
      "sequences", 0,
      "sequence_catalog:name sequence_schema:name=public sequence_name:name data_type:varchar",
      [](RowWriter& writer) {
        for (const auto& [id, sequence] : writer.GetCatalog().GetSequences()) {
          writer.AddRow({GetDatabaseName(writer), sequence->name, FormatType(sequence->type)});
        }
      });
}

}  // namespace tallydb::sql
