#include "sql/analyzer/scope.h"

#include "sql/names/name_resolver.h"

namespace tallydb::sql {
namespace {

Status CheckReference(const ScopeRelation& relation) {
  if (!relation.is_reference_invalid) return {};
  return MakeError(StatusCode::kInvalidColumnReference,
                   "invalid reference to FROM-clause entry for table \"{}\"", relation.name)
      .WithDetail(
          "The right side of a RIGHT JOIN cannot have a lateral reference to its left side.");
}

// Sets `found` to the column `name` of `relation`, if it has one.
Status SearchRelation(const ScopeRelation& relation, std::string_view name,
                      const ScopeColumn*& found) {
  for (const ScopeColumn& column : relation.columns) {
    if (column.description.name != name) continue;
    if (found != nullptr) {
      return MakeError(StatusCode::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
    }
    RETURN_IF_ERROR(CheckReference(relation));
    found = &column;
  }
  return {};
}

}  // namespace

Status Scope::AddRelation(ScopeRelation relation, const PgQuery__Alias* alias) {
  if (alias != nullptr) relation.schema_id = kNoObjectId;  // Also if it equals the table's name.
  for (const ScopeRelation& other : relations) {
    if (!relation.name.empty() && other.name == relation.name) {
      if (relation.schema_id != other.schema_id &&
          std::min(relation.schema_id, other.schema_id) != kNoObjectId) {
        return MakeUnsupportedError("a FROM clause with equally named tables of two schemas")
            .WithHint("Give one of them an alias.");
      }
      return MakeError(StatusCode::kDuplicateAlias, "table name \"{}\" specified more than once",
                       relation.name);
    }
  }
  if (alias != nullptr) {
    if (alias->n_colnames > relation.columns.size()) {
      return MakeError(StatusCode::kInvalidColumnReference,
                       "table \"{}\" has {} columns available but {} columns specified",
                       relation.name, relation.columns.size(), alias->n_colnames);
    }
    for (size_t index = 0; index < alias->n_colnames; ++index) {
      ScopeColumn& column = relation.columns[index];
      column.description.name = GetStringValue(*alias->colnames[index]);
      builder.GetStatement().slots[column.slot].name = column.description.name;
    }
  }
  relations.push_back(std::move(relation));
  return {};
}

CommonTable* Scope::FindCommonTable(std::string_view name) {
  for (Scope* scope = this; scope != nullptr; scope = scope->parent) {
    for (CommonTable* table : scope->common_tables) {
      if (table->name == name) return table;
    }
  }
  return nullptr;
}

Result<const ScopeRelation*> Scope::ResolveRelation(std::string_view name) const {
  for (const Scope* scope = this; scope != nullptr; scope = scope->parent) {
    for (const ScopeRelation& relation :
         std::span(scope->relations).subspan(scope->first_visible_relation)) {
      if (relation.name != name) continue;
      RETURN_IF_ERROR(CheckReference(relation));
      return &relation;
    }
  }
  return MakeError(StatusCode::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name);
}

Result<const ScopeRelation*> Scope::ResolveQualifier(ParseNodeList parts) const {
  const QualifiedName name = QualifiedName::FromParts(parts);
  ASSIGN_OR_RETURN(const ScopeRelation* relation, ResolveRelation(name.name));
  if (name.schema.empty()) return relation;
  const Result<std::vector<ObjectId>> ids = ListSearchedSchemas(builder.GetCatalog(), name);
  if (ids.GetStatus().GetCode() != StatusCode::kInvalidSchemaName) RETURN_IF_ERROR(ids.GetStatus());
  if (ids.IsOk() && ids->front() == relation->schema_id) return relation;
  for (const Scope* scope = parent; scope != nullptr && ids.IsOk(); scope = scope->parent) {
    for (const ScopeRelation& outer :
         std::span(scope->relations).subspan(scope->first_visible_relation)) {
      if (outer.name != name.name || outer.schema_id != ids->front()) continue;
      RETURN_IF_ERROR(CheckReference(outer));
      // Stored text omits the schema of a column, so it would name the inner relation.
      if (!builder.IsCheckingDefinition()) return &outer;
      return MakeUnsupportedError(
                 "a stored reference to a table that an inner one of the same name hides")
          .WithHint("Give one of them an alias.");
    }
  }
  return MakeError(StatusCode::kUndefinedTable,
                   "invalid reference to FROM-clause entry for table \"{}\"", name.name);
}

Result<const ScopeColumn*> Scope::FindLocalColumn(std::string_view name) const {
  const ScopeColumn* found = nullptr;
  for (const ScopeRelation& relation : std::span(relations).subspan(first_visible_relation)) {
    if (relation.are_columns_visible) RETURN_IF_ERROR(SearchRelation(relation, name, found));
  }
  return found;
}

Result<const ScopeColumn*> Scope::ResolveColumn(ParseNodeList fields) const {
  const std::string_view name = GetStringValue(*fields.back());
  const ScopeColumn* found = nullptr;
  if (fields.size() > 1) {
    ASSIGN_OR_RETURN(const ScopeRelation* relation,
                     ResolveQualifier(fields.first(fields.size() - 1)));
    RETURN_IF_ERROR(SearchRelation(*relation, name, found));
    if (found != nullptr) return found;
    RETURN_IF_ERROR(RefuseSystemColumn(name));
    return MakeError(StatusCode::kUndefinedColumn, "column {}.{} does not exist", relation->name,
                     name);
  }
  for (const Scope* scope = this; scope != nullptr; scope = scope->parent) {
    ASSIGN_OR_RETURN(found, scope->FindLocalColumn(name));
    if (found != nullptr) return found;
  }
  RETURN_IF_ERROR(RefuseSystemColumn(name));

  return MakeError(StatusCode::kUndefinedColumn, "column \"{}\" does not exist", name);
}

Result<std::vector<ScopeColumn>> Scope::ExpandStar(ParseNodeList fields) const {
  if (fields.size() > 1) {
    ASSIGN_OR_RETURN(const ScopeRelation* relation,
                     ResolveQualifier(fields.first(fields.size() - 1)));
    return relation->columns;
  }
  if (relations.empty()) {
    return MakeError(StatusCode::kSyntaxError, "SELECT * with no tables specified is not valid");
  }
  std::vector<ScopeColumn> columns;
  for (const ScopeRelation& relation : relations) {
    if (!relation.are_columns_visible) continue;
    columns.insert(columns.end(), relation.columns.begin(), relation.columns.end());
  }
  return columns;
}

ScopeRelation MakeRelation(std::string_view name, std::span<const ResultColumn> columns,
                           SlotRange slots) {
  ScopeRelation relation{.name = std::string(name)};
  SlotIndex slot = slots.begin;
  for (const ResultColumn& column : columns) relation.columns.push_back({column, slot++});
  return relation;
}

ScopeRelation MakeTableRelation(std::string_view name, const Table& table, SlotRange slots) {
  ScopeRelation relation{.name = std::string(name),
                         .schema_id = name == table.name ? table.schema_id : kNoObjectId,
                         .row_type = table.row_type};
  for (int index = 0; index < slots.GetSize(); ++index) {
    const Column& column = table.columns[index];
    if (column.is_dropped) continue;
    relation.columns.push_back(
        {{column.name, column.type, table.id, static_cast<int16_t>(index + 1)},
         slots.begin + index});
  }
  return relation;
}

Expression* MakeColumnReference(StatementBuilder& builder, const ScopeColumn& column) {
  Expression* reference = builder.MakeSlot(column.slot);
  if (column.using_conversion == UsingConversion::kCast) {
    return builder.Add({.kind = ExpressionKind::kCast,
                        .type = column.description.type,
                        .arguments = {reference},
                        .is_using_column = true});
  }
  const bool is_synthesized = column.using_conversion == UsingConversion::kSynthesizedSlot &&
                              reference->kind == ExpressionKind::kSlot;
  return is_synthesized ? builder.MarkSynthesized(reference) : reference;
}

bool IsStarReference(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
         PARSE_LIST(*node.column_ref, fields).back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
}

Status RefuseSystemColumn(std::string_view name) {
  return IsSystemColumnName(name) ? MakeUnsupportedError(fmt::format("the system column {}", name))
                                  : Status();
}

}  // namespace tallydb::sql
