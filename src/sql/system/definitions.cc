#include "sql/system/definitions.h"

#include "sql/types/array.h"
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

std::string FormatCondition(const std::string& expression, bool is_pretty) {
  return is_pretty ? expression : "(" + expression + ")";
}

std::string FormatForeignKey(const Catalog& catalog, const Table& table, const ForeignKey& key) {
  const Table& parent = *catalog.FindTable(key.parent_table_id);
  std::string text = fmt::format(
      "FOREIGN KEY {} REFERENCES {}{}", FormatColumnList(table, key.column_indexes),
      QuoteIdentifier(parent.name), FormatColumnList(parent, key.parent_column_indexes));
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
    const bool is_primary = table.primary_key && table.primary_key->id == index->id;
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
  return std::move(*std::ranges::find(constraints, constraint_id, &Constraint::id));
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

std::string_view FindComment(const Catalog& catalog, ObjectId relation_id, int column_number) {
  const Relation relation = catalog.FindRelation(relation_id);
  if (column_number != 0) {
    const bool exists = relation.IsTable() && column_number > 0 &&
                        column_number <= std::ssize(relation.table->columns);
    return exists ? relation.table->columns[column_number - 1].comment : std::string_view();
  }
  if (relation.sequence != nullptr) return relation.sequence->comment;
  if (relation.index != nullptr) return relation.index->comment;
  return relation.Exists() ? relation.table->comment : std::string_view();
}

std::string GetRoleName(const Catalog& catalog, ObjectId role_id) {
  const Role* role = catalog.FindRole(role_id);
  return role != nullptr ? role->name : fmt::format("unknown (OID={})", role_id);
}

std::string FormatConstraintDefinition(const Catalog& catalog, const Constraint& constraint,
                                       bool is_pretty) {
  std::string text;
  if (constraint.check != nullptr) {
    text = fmt::format("CHECK ({})", FormatCondition(constraint.check->expression, is_pretty));
  } else if (constraint.foreign_key != nullptr) {
    text = FormatForeignKey(catalog, *constraint.table, *constraint.foreign_key);
  } else {
    text = (constraint.kind == 'p' ? "PRIMARY KEY " : "UNIQUE ") +
           FormatColumnList(*constraint.table, constraint.column_indexes) +
           FormatIncludeClause(*constraint.table, *constraint.index);
  }
  return constraint.is_validated ? text : text + " NOT VALID";
}

std::string FormatIndexDefinition(const Table& table, const Index& index, bool is_pretty) {
  std::vector<std::string> columns;
  for (const IndexColumn& column : index.columns) {
    std::string& text =
        columns.emplace_back(QuoteIdentifier(table.columns[column.column_index].name));
    if (column.is_descending) text += " DESC";
    if (column.is_nulls_first != column.is_descending) {
      text += column.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    }
  }
  return fmt::format(
      "CREATE {}INDEX {} ON {}{} USING btree ({}){}{}", index.is_unique ? "UNIQUE " : "",
      QuoteIdentifier(index.name), is_pretty ? "" : "public.", QuoteIdentifier(table.name),
      fmt::join(columns, ", "), FormatIncludeClause(table, index),
      index.predicate.empty() ? "" : " WHERE " + FormatCondition(index.predicate, is_pretty));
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

}  // namespace tallydb::sql
