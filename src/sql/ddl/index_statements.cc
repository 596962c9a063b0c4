#include "sql/ddl/index_statements.h"

#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/write_rules.h"
#include "sql/ddl/column_editor.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/index_binder.h"
#include "sql/ddl/index_editor.h"
#include "sql/ddl/index_methods.h"
#include "sql/ddl/index_rebinding.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/parser/option_list.h"
#include "sql/types/collation.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

Result<IndexColumn> MakeIndexColumn(const Table& table, const PgQuery__IndexElem& element,
                                    const SchemaEditor& editor) {
  IndexColumn column{.column_index = -1};
  if (element.expr == nullptr) {
    ASSIGN_OR_RETURN(column.column_index, table.ResolveColumn(element.name));
    return column;
  }
  ASSIGN_OR_RETURN(const auto properties,
                   AnalyzeIndexKey(*element.expr, table, editor.GetSchemaContext()));
  if (element.expr->node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
      properties.column_indexes.size() == 1)
    return IndexColumn{properties.column_indexes[0]};
  ASSIGN_OR_RETURN(column.expression, editor.FormatExpression(*element.expr, properties.bindings,
                                                              column.conversion_rules));
  column.expression_type = properties.type;
  return column;
}

Result<Index> MakeIndex(const Table& table, const PgQuery__IndexStmt& statement,
                        const SchemaEditor& editor) {
  if (*statement.table_space != '\0') return MakeUnsupportedError("TABLESPACE");

  // As in PostgreSQL, CONCURRENTLY has no effect on a temporary table.
  const bool is_concurrent = statement.concurrent && !table.IsTemporary();
  Index index{.name = statement.idxname,
              .is_unique = statement.unique != 0,
              .is_valid = !is_concurrent,
              .is_unmaintained = is_concurrent,
              .has_equal_nulls = statement.unique && statement.nulls_not_distinct};
  RETURN_IF_ERROR(SetStorageParameters(RelationKind::kIndex, PARSE_LIST(statement, options),
                                       index.storage_parameters));
  for (const ParseNode* node : PARSE_LIST(statement, index_params)) {
    const PgQuery__IndexElem& element = *node->index_elem;

    RETURN_IF_ERROR(CheckCollation(PARSE_LIST(element, collation)));
    IndexColumn& column = index.columns.emplace_back();
    ASSIGN_OR_RETURN(column, MakeIndexColumn(table, element, editor));
    if (element.n_collation != 0) RETURN_IF_ERROR(CheckCollatable(table.GetKeyType(column).id));
    if (element.n_opclassopts != 0) return MakeUnsupportedError("a parameter of an operator class");
    if (element.n_opclass != 0)
      column.operator_class = GetStringValue(*PARSE_LIST(element, opclass).back());
    column.is_descending = element.ordering == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
    column.is_nulls_first =
        element.nulls_ordering == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
            ? column.is_descending
            : element.nulls_ordering == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
  }
  for (const ParseNode* node : PARSE_LIST(statement, index_including_params)) {
    if (node->index_elem->expr != nullptr) return MakeUnsupportedError("an expression in INCLUDE");
    ASSIGN_OR_RETURN(index.included_column_indexes.emplace_back(),
                     table.ResolveColumn(node->index_elem->name));
  }
  RETURN_IF_ERROR(SetIndexMethod(statement, index));
  if (statement.where_clause != nullptr) {
    ASSIGN_OR_RETURN(const auto properties, AnalyzeIndexPredicate(*statement.where_clause, table,
                                                                  editor.GetSchemaContext()));
    ASSIGN_OR_RETURN(index.predicate,
                     editor.FormatExpression(*statement.where_clause, properties.bindings,
                                             index.conversion_rules));
  }
  return index;
}

bool IsRowKey(const Table& table, ObjectId index_id) {
  return table.primary_key && table.primary_key->id == index_id;
}

// Gives the secondary index `index_id` the entries of its copy, which becomes invalid.
void SwapIndexEntries(Table& table, ObjectId index_id, ObjectId copy_id) {
  Index& index = table.GetMutableIndex(index_id);
  Index& replaced = table.GetMutableIndex(copy_id);
  std::swap(index.keyspace, replaced.keyspace);
  std::swap(index.has_version2_entries, replaced.has_version2_entries);
  std::swap(index.binding, replaced.binding);
  std::swap(index.is_unmaintained, replaced.is_unmaintained);
  index.is_newer_than_snapshot = replaced.is_newer_than_snapshot;
  index.is_valid = true;
  replaced.is_valid = false;
}

}  // namespace

Status RebuildIndex(SchemaEditor& editor, ObjectId table_id, ObjectId index_id, bool is_concurrent,
                    std::optional<std::string_view> search_path) {
  ASSIGN_OR_RETURN(const Relation relation,
                   LockIndex(editor, table_id, index_id,
                             is_concurrent ? TableLockMode::kShareUpdateExclusive
                                           : TableLockMode::kAccessExclusive));
  is_concurrent = is_concurrent && !relation.table->IsTemporary();
  // Between two transactions of a concurrent command, USING INDEX can adopt any valid index.
  if (IsRowKey(*relation.table, index_id)) return MakeOkStatus();
  Index copy = *relation.index;
  RETURN_IF_ERROR(ApplyOwnerChangeBeforeRebuild(editor, table_id, copy));
  copy.name.clear();
  copy.constraint_id = kNoObjectId;
  copy.is_secondary_primary_key = false;
  copy.inherited_id = kNoObjectId;
  if (copy.binding && search_path)
    copy.binding =
        IndexBinding{.search_path = JoinSearchPaths(*search_path, copy.binding->search_path),
                     .owner_ids = copy.binding->owner_ids,
                     .original_owner_id = copy.binding->original_owner_id};
  copy.is_valid = !is_concurrent;
  copy.is_unmaintained = is_concurrent;
  ASSIGN_OR_RETURN(const ObjectId copy_id,
                   IndexEditor(editor, table_id).AddIndex(std::move(copy), kRebuiltIndexLabel));
  if (is_concurrent)
    RETURN_IF_ERROR(BuildIndexConcurrently(editor, table_id, copy_id, "REINDEX CONCURRENTLY"));
  ASSIGN_OR_RETURN(const Relation locked,
                   LockIndex(editor, table_id, index_id, TableLockMode::kShareUpdateExclusive));
  Table table = *locked.table;
  if (const Index& built = *table.FindIndex(copy_id); is_concurrent && built.is_valid) {
    return MakeError(StatusCode::kObjectInUse,
                     "index \"{}\" was made valid by another command during its build", built.name);
  }
  if (!IsRowKey(table, index_id)) SwapIndexEntries(table, index_id, copy_id);
  if (!is_concurrent)
    std::erase_if(table.indexes, [&](const Index& other) { return other.id == copy_id; });
  editor.Put(std::move(table));
  if (!is_concurrent) return MakeOkStatus();
  RETURN_IF_ERROR(editor.RestartTransaction(/*should_commit=*/true));
  RETURN_IF_ERROR(DropIndexConcurrently(editor, table_id, copy_id));
  return editor.RestartTransaction(/*should_commit=*/true);
}

Status CreateIndex(SchemaEditor& editor, const PgQuery__IndexStmt& statement) {
  ASSIGN_OR_RETURN(
      const Relation relation,
      editor.LockRelation(QualifiedName::FromRangeVariable(*statement.relation),
                          {.lock_mode = statement.concurrent ? TableLockMode::kShareUpdateExclusive
                                                             : TableLockMode::kShare,
                           .accepts_materialized_view = true}));
  RETURN_IF_ERROR(CheckCanCreateInSchema(editor, relation.table->schema_id));
  if (statement.concurrent && relation.table->IsPartitioned()) {
    return MakeUnsupportedError("CREATE INDEX CONCURRENTLY on a partitioned table")
        .WithHint(
            "Use CREATE INDEX ON ONLY, build the index of each partition concurrently, and attach "
            "it.");
  }
  if (!statement.relation->inh) editor.SetOnlyKeyword();

  ASSIGN_OR_RETURN(Index index, MakeIndex(*relation.table, statement, editor));
  const ObjectId table_id = relation.table->id;
  const auto is_name_taken = [&] {
    return editor.GetCatalog().FindRelation(relation.table->schema_id, index.name).Exists();
  };
  if (statement.if_not_exists && !is_name_taken())
    RETURN_IF_ERROR(editor.LockName(relation.table->schema_id, index.name));
  if (statement.if_not_exists && is_name_taken()) {
    editor.SendNotice(fmt::format("relation \"{}\" already exists, skipping", index.name),
                      StatusCode::kDuplicateTable);
    return MakeOkStatus();
  }
  const bool is_concurrent = index.is_unmaintained;
  ASSIGN_OR_RETURN(const ObjectId index_id,
                   IndexEditor(editor, table_id).AddIndex(std::move(index), "idx"));
  if (!is_concurrent) return MakeOkStatus();
  RETURN_IF_ERROR(BuildIndexConcurrently(editor, table_id, index_id));
  IndexEditor(editor, table_id).MarkIndexValid(index_id);
  return MakeOkStatus();
}

bool IsConcurrentRebuild(const PgQuery__ReindexStmt& statement) {
  return std::ranges::any_of(PARSE_LIST(statement, params), [](const ParseNode* option) {
    const Result<bool> is_enabled = GetOptionBoolean(*option->def_elem);
    return std::string_view(option->def_elem->defname) == "concurrently" && is_enabled.IsOk() &&
           *is_enabled;
  });
}

Status RebuildIndexes(SchemaEditor& editor, const PgQuery__ReindexStmt& statement) {
  if (statement.relation == nullptr) return MakeUnsupportedError("REINDEX of a schema or database");
  for (const ParseNode* option : PARSE_LIST(statement, params)) {
    const std::string_view name = option->def_elem->defname;
    if (name != "concurrently")
      return MakeUnsupportedError(fmt::format("REINDEX option \"{}\"", name));
    RETURN_IF_ERROR(GetOptionBoolean(*option->def_elem).GetStatus());
  }
  const bool is_index = statement.kind == PG_QUERY__REINDEX_OBJECT_TYPE__REINDEX_OBJECT_INDEX;
  ASSIGN_OR_RETURN(
      const Relation relation,
      editor.LockRelation(QualifiedName::FromRangeVariable(*statement.relation),
                          {.kind = is_index ? RelationKind::kIndex : RelationKind::kTable,
                           .lock_mode = TableLockMode::kShareUpdateExclusive,
                           .accepts_materialized_view = true}));
  const ObjectId table_id = relation.table->id;
  if (relation.table->IsPartitioned())
    return MakeUnsupportedError("REINDEX of a partitioned table");

  // The primary key has no entries of its own: it is the order of the rows.
  std::vector<ObjectId> index_ids;
  for (const Index& index : relation.table->indexes) {
    if (!is_index && !index.is_valid && IsConcurrentRebuild(statement)) {
      editor.SendNotice(
          fmt::format("cannot reindex invalid index \"{}\" concurrently, skipping", index.name));
      continue;
    }
    if (!is_index || &index == relation.index) index_ids.push_back(index.id);
  }
  ASSIGN_OR_RETURN(const std::string search_path, GetSessionSearchPath(editor));
  for (const ObjectId index_id : index_ids)
    RETURN_IF_ERROR(
        RebuildIndex(editor, table_id, index_id, IsConcurrentRebuild(statement), search_path));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
