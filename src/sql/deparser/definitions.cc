#include "sql/deparser/definitions.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/catalog/privilege_classes.h"
#include "sql/deparser/dependencies.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/names/system_tables.h"
#include "sql/types/array.h"
#include "sql/types/key_codec.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

std::string FormatColumnList(const Table& table, const std::vector<int>& column_indexes) {
  std::vector<std::string> names;
  names.reserve(column_indexes.size());
  for (const int index : column_indexes)
    names.push_back(QuoteIdentifier(table.columns[index].name));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string FormatIncludeClause(const Table& table, const Index& index) {
  const std::vector<int>& columns = index.included_column_indexes;
  return columns.empty() ? "" : " INCLUDE " + FormatColumnList(table, columns);
}

std::string FormatOperatorClass(const Catalog& catalog, const IndexColumn& column) {
  const CatalogObject* extension = catalog.FindObject(column.extension_id);
  if (extension == nullptr ||
      std::ranges::count(catalog.GetSearchPath().schema_ids, GetObjectSchemaId(*extension)) != 0)
    return column.operator_class;
  return FormatQualifiedName(catalog, GetObjectSchemaId(*extension), column.operator_class);
}

std::string FormatNullsClause(const Index& index) {
  return index.has_equal_nulls ? " NULLS NOT DISTINCT" : "";
}

std::string FormatBoundValue(const Table& partition, std::string_view key,
                             const EvaluationContext& context) {
  if (key.empty()) return "MINVALUE";
  const TypeId type = partition.columns[partition.partition_column_index].type.id;
  Arena arena;
  Value value;
  if (!DecodeKeyValue(key, type, arena, value).IsOk() || value.IsNull())
    return partition.partition_strategy == PartitionStrategy::kList ? "NULL" : "MAXVALUE";
  if (type == TypeId::kBool) return value.GetBool() ? "true" : "false";
  const std::string text = FormatValue(value, context);
  return type == TypeId::kInt4 && value.GetInteger() >= 0
             ? text
             : "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

std::vector<std::string> FormatListedValues(const Table& partition,
                                            const EvaluationContext& context) {
  std::vector<std::string> values = partition.partition_bound.listed_keys;
  for (std::string& value : values) value = FormatBoundValue(partition, value, context);
  return values;
}

std::string FormatForeignKey(const Catalog& catalog, const Table& table, const ForeignKey& key) {
  const Table& parent = *catalog.FindTable(key.parent_table_id);
  std::string text =
      fmt::format("FOREIGN KEY {} REFERENCES {}{}", FormatColumnList(table, key.column_indexes),
                  FormatObjectName(catalog, TypeId::kRegclass, parent.id),
                  FormatColumnList(parent, key.parent_column_indexes));
  for (const auto& [event, action] :
       {std::pair("UPDATE", key.on_update), {"DELETE", key.on_delete}}) {
    if (action != ReferentialAction::kNoAction) {
      text += fmt::format(" ON {} {}", event, GetActionName(action));
    }
  }
  if (key.is_deferrable) text += " DEFERRABLE";
  if (key.is_initially_deferred) text += " INITIALLY DEFERRED";
  return text;
}

void AppendConstraints(const Table& table, std::vector<Constraint>& constraints) {
  for (const Index* index : table.ListIndexes()) {
    if (index->constraint_id == kNoObjectId) continue;
    const bool is_primary = table.IsPrimaryKey(*index);
    constraints.push_back({index->constraint_id, index->name, is_primary ? 'p' : 'u', &table,
                           index->ListColumnIndexes(), true, index});
  }
  for (const CheckConstraint& check : table.checks) {
    constraints.push_back(
        {check.id, check.name, 'c', &table, {}, check.is_validated, nullptr, &check});
  }
  for (const ForeignKey& key : table.foreign_keys) {
    constraints.push_back({key.id, key.name, 'f', &table, key.column_indexes, key.is_validated,
                           nullptr, nullptr, &key});
  }
}

}  // namespace

std::vector<Constraint> ListConstraints(const Catalog& catalog) {
  std::vector<Constraint> constraints;
  for (const auto& [id, table] : catalog.GetTables()) AppendConstraints(*table, constraints);
  return constraints;
}

std::optional<Constraint> FindConstraint(const Catalog& catalog, ObjectId constraint_id) {
  const Table* table = catalog.FindConstraintTable(constraint_id);
  if (table == nullptr) return std::nullopt;
  std::vector<Constraint> constraints;
  AppendConstraints(*table, constraints);
  const auto constraint = std::ranges::find(constraints, constraint_id, &Constraint::id);
  return constraint == constraints.end() ? std::nullopt : std::optional(std::move(*constraint));
}

std::string_view GetActionName(ReferentialAction action) {
  switch (action) {
    case ReferentialAction::kRestrict:
      return "RESTRICT";
    case ReferentialAction::kCascade:
      return "CASCADE";
    case ReferentialAction::kSetNull:
      return "SET NULL";
    case ReferentialAction::kSetDefault:
      return "SET DEFAULT";
    case ReferentialAction::kNoAction:
      break;
  }
  return "NO ACTION";
}

bool HasVisibleDefault(const Column& column) {
  return !column.is_dropped && !column.default_expression.empty() &&
         column.identity == IdentityKind::kNone;
}

Result<std::vector<int>> ListConstrainedColumns(const Constraint& constraint) {
  if (constraint.check == nullptr) return constraint.column_indexes;
  return ListUsedColumns(*constraint.table, constraint.check->expression);
}

std::string GetTypedDefault(const Column& column) {
  static const RE2 kStringLiteral("E?('[^']*')+");
  const std::string& text = column.default_expression;
  if (column.type.descriptor || column.type.id == TypeId::kInterval ||
      !RE2::FullMatch(text, kStringLiteral))
    return text;
  return fmt::format("{}::pg_catalog.\"{}\"{}", text,
                     GetTypeProperties(GetElementType(column.type.id)).catalog_name,
                     IsArrayType(column.type.id) ? "[]" : "");
}

Oid GetCollationOid(const Column& column) {
  if (!IsStringType(GetElementType(column.type.id))) return 0;
  return column.has_c_collation ? kCCollationOid : kDefaultCollationOid;
}

CatalogRow LocateObject(const CatalogObject& object) {
  // pg_database, pg_class twice, pg_authid, pg_namespace, pg_type, pg_proc, pg_extension,
  // pg_default_acl, pg_event_trigger, pg_publication
  constexpr Oid kTableOids[] = {
      1262, kClassTableOid, kClassTableOid, 1260, 2615, kTypeTableOid, 1255, 3079, 826, 3466, 6104};
  static_assert(std::size(kTableOids) == std::variant_size_v<CatalogObject>);
  const ObjectId id = GetObjectId(object);
  return {kTableOids[object.index()], id == kDatabaseObjectId ? kDatabaseOid : id};
}

void VisitComments(const CatalogObject& object,
                   absl::FunctionRef<void(const CatalogRow&, const std::string&)> visit) {
  const auto add = [&](const CatalogRow& row, const std::string& comment) {
    if (!comment.empty()) visit(row, comment);
  };
  const Table* table = std::get_if<Table>(&object);
  const bool is_type = table != nullptr && table->kind == TableKind::kCompositeType;
  const CatalogRow whole =
      is_type ? CatalogRow{kTypeTableOid, GetTypeOid(table->row_type)} : LocateObject(object);
  std::visit(
      [&](const auto& fields) {
        if constexpr (requires { fields.comment; }) add(whole, fields.comment);
      },
      object);
  if (table == nullptr) return;
  for (uint32_t i = 0; i < table->columns.size(); ++i)
    add({kClassTableOid, table->id, i + 1}, table->columns[i].comment);
  for (const Index* index : table->ListIndexes()) {
    add({kClassTableOid, index->id}, index->comment);
    add({kConstraintTableOid, index->constraint_id}, index->constraint_comment);
  }
  for (const CheckConstraint& check : table->checks)
    add({kConstraintTableOid, check.id}, check.comment);
  for (const ForeignKey& key : table->foreign_keys) add({kConstraintTableOid, key.id}, key.comment);
  for (const Trigger& trigger : table->triggers)
    add({kTriggerTableOid, trigger.id}, trigger.comment);
  for (const Policy& policy : table->policies) add({kPolicyTableOid, policy.id}, policy.comment);
}

std::string FormatCheckDefinition(const SchemaContext& context, const ExpressionSource& source,
                                  const CheckConstraint& check, bool is_pretty) {
  return fmt::format("CHECK ({}){}",
                     FormatExpressionText(context, source, check.expression, is_pretty),
                     std::string(check.is_inheritable ? "" : " NO INHERIT") +
                         (check.is_validated ? "" : " NOT VALID"));
}

std::string GetRoleName(const Catalog& catalog, ObjectId role_id) {
  const Role* role = catalog.FindRole(role_id);
  return role != nullptr ? role->name : fmt::format("unknown (OID={})", role_id);
}

std::string FormatConstraintDefinition(const SchemaContext& context, const Constraint& constraint,
                                       bool is_pretty) {
  if (constraint.check != nullptr)
    return FormatCheckDefinition(context, {constraint.table}, *constraint.check, is_pretty);
  std::string text;
  if (constraint.foreign_key != nullptr) {
    text = FormatForeignKey(context.catalog, *constraint.table, *constraint.foreign_key);
  } else {
    text = (constraint.kind == 'p' ? "PRIMARY KEY" : "UNIQUE") +
           FormatNullsClause(*constraint.index) + " " +
           FormatColumnList(*constraint.table, constraint.column_indexes) +
           FormatIncludeClause(*constraint.table, *constraint.index);
    if (constraint.IsDeferrable()) text += " DEFERRABLE";
    if (constraint.IsInitiallyDeferred()) text += " INITIALLY DEFERRED";
  }
  return constraint.is_validated ? text : text + " NOT VALID";
}

std::vector<std::string> ListIndexColumnNames(const Catalog& catalog, const Table& table,
                                              const Index& index) {
  std::vector<std::string> names;
  const auto add_name = [&](std::string_view base_name) {
    std::string name(base_name);
    for (int suffix = 1; std::ranges::count(names, name) != 0; ++suffix)
      name = fmt::format("{}{}", base_name, suffix);
    names.push_back(std::move(name));
  };
  for (const IndexColumn& column : index.columns) {
    if (!column.IsExpression()) {
      add_name(table.columns[column.column_index].name);
      continue;
    }
    const auto tree = ParseTree::ParseExpression(FormatStoredText(catalog, column.expression));
    const std::string_view name = tree.IsOk() ? DeriveColumnName((*tree)->GetExpression()) : "expr";
    add_name(name == "?column?" ? "expr" : name);
  }
  for (const int column_index : index.included_column_indexes)
    add_name(table.columns[column_index].name);
  return names;
}

std::string FormatIndexColumn(const SchemaContext& context, const Table& table,
                              const IndexColumn& column, bool is_pretty) {
  if (!column.IsExpression()) return QuoteIdentifier(table.columns[column.column_index].name);
  const std::string text = FormatExpressionText(context, {&table}, column.expression, is_pretty);
  // A stored call such as int8(number) is printed as a cast.
  const auto tree = ParseTree::ParseExpression(text);
  constexpr PgQuery__Node__NodeCase kCallKinds[] = {PG_QUERY__NODE__NODE_FUNC_CALL,
                                                    PG_QUERY__NODE__NODE_COALESCE_EXPR,
                                                    PG_QUERY__NODE__NODE_MIN_MAX_EXPR};
  const bool is_call =
      tree.IsOk() && std::ranges::count(kCallKinds, (*tree)->GetExpression().node_case) > 0;
  return is_call ? text : "(" + text + ")";
}

std::string FormatIndexDefinition(const SchemaContext& context, const Table& table,
                                  const Index& index, bool is_pretty) {
  const Catalog& catalog = context.catalog;
  std::vector<std::string> columns;
  for (const IndexColumn& column : index.columns) {
    std::string& text = columns.emplace_back(FormatIndexColumn(context, table, column, is_pretty));
    if (!column.operator_class.empty()) text += " " + FormatOperatorClass(catalog, column);
    if (column.is_descending) text += " DESC";
    if (column.is_nulls_first != column.is_descending) {
      text += column.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    }
  }
  return fmt::format(
      "CREATE {}INDEX {} ON {}{} USING {} ({}){}{}{}", index.IsDeclaredUnique() ? "UNIQUE " : "",
      QuoteIdentifier(index.name), table.IsPartitioned() ? "ONLY " : "",
      is_pretty ? FormatObjectName(catalog, TypeId::kRegclass, table.id)
                : FormatQualifiedName(catalog, table.schema_id, table.name),
      GetIndexMethodName(index.method), fmt::join(columns, ", "),
      FormatIncludeClause(table, index) + FormatNullsClause(index),
      FormatStorageParameters(index.storage_parameters),
      index.predicate.empty()
          ? ""
          : " WHERE " + FormatExpressionText(context, {&table}, index.predicate, is_pretty));
}

Value MakeAccessList(const Catalog& catalog, const AccessControl& access, Arena& arena) {
  std::vector<Value> items;
  for (const auto& [grantee_id, privileges] : access.grants) {
    std::string letters;
    for (const PrivilegeName& name : kPrivilegeNames) {
      if ((privileges & name.privilege) != 0) letters += name.letter;
    }
    items.push_back(Value::MakeText(arena.CopyBytes(fmt::format(
        "{}={}/{}",
        grantee_id == kPublicRoleId ? "" : QuoteIdentifier(GetRoleName(catalog, grantee_id)),
        letters, QuoteIdentifier(GetRoleName(catalog, access.owner_id))))));
  }
  return MakeArray(MakeArrayType(TypeId::kText), items, arena);
}

std::string FormatStorageParameters(const std::vector<std::string>& parameters) {
  std::vector<std::string> items;
  for (const std::string_view parameter : parameters) {
    const size_t value_offset = parameter.find('=') + 1;
    items.push_back(fmt::format("{}{}", parameter.substr(0, value_offset),
                                QuoteLiteral(parameter.substr(value_offset))));
  }
  return items.empty() ? "" : fmt::format(" WITH ({})", fmt::join(items, ", "));
}

Value MakeTextArray(const std::vector<std::string>& texts, Arena& arena) {
  if (texts.empty()) return {};
  std::vector<Value> elements(texts.size());
  std::ranges::transform(texts, elements.begin(), Value::MakeText);
  return MakeArray(MakeArrayType(TypeId::kText), elements, arena);
}

Value MakeObjectAccessList(const Catalog& catalog, ObjectId id, Arena& arena) {
  const CatalogObject& object = *catalog.FindObject(id);
  const AccessControl& access = *FindObjectAccess(object);
  return access == GetPrivilegeClass(object).MakeDefaultAccess(access.owner_id)
             ? Value()
             : MakeAccessList(catalog, access, arena);
}

std::string FormatPartitionBound(const Table& table, const EvaluationContext& context) {
  if (!table.IsPartition()) return "";
  const PartitionBound& bound = table.partition_bound;
  if (bound.IsDefault()) return "DEFAULT";
  if (bound.modulus != 0)
    return fmt::format("FOR VALUES WITH (modulus {}, remainder {})", bound.modulus,
                       bound.remainder);
  if (!bound.listed_keys.empty())
    return fmt::format("FOR VALUES IN ({})", fmt::join(FormatListedValues(table, context), ", "));
  return fmt::format("FOR VALUES FROM ({}) TO ({})",
                     FormatBoundValue(table, bound.lower_key, context),
                     FormatBoundValue(table, bound.upper_key, context));
}

std::string FormatPartitionConstraint(const Catalog& catalog, const Table& table,
                                      const EvaluationContext& context) {
  if (!table.IsPartition()) return "";
  const PartitionBound& bound = table.partition_bound;
  if (bound.IsDefault()) {
    std::vector<std::string> others;
    for (const Table* other : catalog.GetPartitions(bound.parent_id).ListAll()) {
      if (other != &table) others.push_back(FormatPartitionConstraint(catalog, *other, context));
    }
    return others.empty() ? "" : fmt::format("(NOT ({}))", fmt::join(others, " OR "));
  }
  const std::string name = QuoteIdentifier(table.columns[table.partition_column_index].name);
  if (bound.modulus != 0)
    return fmt::format("satisfies_hash_partition('{}'::oid, {}, {}, {})", bound.parent_id,
                       bound.modulus, bound.remainder, name);
  if (std::vector<std::string> values = FormatListedValues(table, context); !values.empty()) {
    const bool has_null = std::erase(values, "NULL") != 0;
    if (values.empty()) return fmt::format("({} IS NULL)", name);
    return fmt::format("(({0} IS {1} ({0} IN ({2})))", name,
                       has_null ? "NULL) OR" : "NOT NULL) AND", fmt::join(values, ", "));
  }
  std::string text = fmt::format("(({} IS NOT NULL)", name);
  for (const auto& [relation, key] : {std::pair(">=", bound.lower_key), {"<", bound.upper_key}}) {
    const std::string value = FormatBoundValue(table, key, context);
    if (!value.ends_with("VALUE")) text += fmt::format(" AND ({} {} {})", name, relation, value);
  }
  return text + ")";
}

}  // namespace tallydb::sql
