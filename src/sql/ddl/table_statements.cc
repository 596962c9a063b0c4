#include "sql/ddl/table_statements.h"

#include "sql/ddl/column_editor.h"
#include "sql/ddl/constraint_editor.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/table_copier.h"
#include "sql/ddl/view_statement.h"

namespace tallydb::sql {
namespace {

Status CheckTableClauses(const PgQuery__CreateStmt& statement) {
  if (statement.n_inh_relations != 0 && statement.partbound == nullptr)
    return MakeUnsupportedError("INHERITS");
  if (statement.of_typename != nullptr) return MakeUnsupportedError("CREATE TABLE OF");
  if (*statement.tablespacename != '\0') return MakeUnsupportedError("TABLESPACE");
  if (*statement.access_method != '\0') return MakeUnsupportedError("a table access method");

  return MakeOkStatus();
}

// Creates a table without columns, after BeginCreate.
Result<Table> CreateEmptyTable(SchemaEditor& editor, const PgQuery__RangeVar& name,
                               ObjectId schema_id, PgQuery__OnCommitAction commit_action) {
  if (commit_action != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP &&
      !editor.GetCatalog().IsTemporarySchema(schema_id))
    return Status(StatusCode::kInvalidTableDefinition,
                  "ON COMMIT can only be used on temporary tables");
  Table table{.name = name.relname, .schema_id = schema_id};
  if (commit_action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DROP)
    table.commit_action = CommitAction::kDrop;
  if (commit_action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DELETE_ROWS)
    table.commit_action = CommitAction::kDeleteRows;
  ASSIGN_OR_RETURN(table.id, editor.AllocateId());
  RETURN_IF_ERROR(editor.ReserveTypeName(schema_id, table.name));
  ASSIGN_OR_RETURN(table.access, editor.MakeOwnerAccess(kTablePrivileges, schema_id));
  table.is_unlogged = *name.relpersistence == 'u';
  ASSIGN_OR_RETURN(table.keyspace, editor.AllocateKeyspace(table.id));
  RETURN_IF_ERROR(editor.LockObject(table.id, TableLockMode::kAccessExclusive));
  editor.Put(table);
  return table;
}

// Returns the tables of the LIKE clauses, in their order.
Result<std::vector<const Table*>> LockCopiedTables(SchemaEditor& editor,
                                                   const PgQuery__CreateStmt& statement) {
  std::vector<const Table*> tables;
  for (const ParseNode* element : PARSE_LIST(statement, table_elts)) {
    if (element->node_case != PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE) continue;
    ASSIGN_OR_RETURN(
        const Relation relation,
        editor.LockRelation(QualifiedName::FromRangeVariable(*element->table_like_clause->relation),
                            {.kind = std::nullopt,
                             .lock_mode = TableLockMode::kAccessShare,
                             .accepted_privileges = kPrivilegeSelect}));
    if (!relation.IsTable())
      return MakeError(StatusCode::kWrongObjectType, "relation \"{}\" is invalid in LIKE clause",
                       relation.GetName());
    tables.push_back(relation.table);
  }
  return tables;
}

}  // namespace

Status CreateTable(SchemaEditor& editor, const PgQuery__CreateStmt& statement) {
  RETURN_IF_ERROR(CheckTableClauses(statement));
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   editor.BeginCreate(*statement.relation, statement.if_not_exists));
  if (schema_id == kNoObjectId) return MakeOkStatus();
  // These names resolve before the new table can hide them in the search path.
  ASSIGN_OR_RETURN(const auto sources, LockCopiedTables(editor, statement));
  Relation parent;
  if (statement.partbound != nullptr) {
    ASSIGN_OR_RETURN(parent,
                     editor.LockRelation(
                         QualifiedName::FromRangeVariable(*statement.inh_relations[0]->range_var),
                         {.lock_mode = TableLockMode::kShareUpdateExclusive}));
  }
  ASSIGN_OR_RETURN(const Table table,
                   CreateEmptyTable(editor, *statement.relation, schema_id, statement.oncommit));
  TableEditor table_editor(editor, table.id, /*is_new=*/true);
  RETURN_IF_ERROR(
      table_editor.ChangeStorageParameters(PARSE_LIST(statement, options), /*is_reset=*/false));
  if (statement.partbound != nullptr)
    RETURN_IF_ERROR(InitializePartition(editor, table.id, *parent.table, statement));

  std::vector<ParseNode*> elements;
  std::vector<std::pair<const Table*, uint32_t>> copied_tables;
  for (ParseNode* element : PARSE_LIST(statement, table_elts)) {
    if (element->node_case == PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE) {
      const Table* source = sources[copied_tables.size()];
      RETURN_IF_ERROR(
          TableCopier(table_editor).CopyDefinition(*source, element->table_like_clause->options));
      copied_tables.emplace_back(source, element->table_like_clause->options);
      continue;
    }
    if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF)
      RETURN_IF_ERROR(ColumnEditor(table_editor).AddColumn(*element->column_def));
    elements.push_back(element);
  }
  RETURN_IF_ERROR(ConstraintEditor(table_editor).AddConstraints(elements));
  for (const auto& [source, options] : copied_tables)
    RETURN_IF_ERROR(TableCopier(table_editor).CopyIndexes(*source, options));
  return statement.partspec != nullptr ? SetPartitionColumn(editor, table.id, *statement.partspec)
                                       : MakeOkStatus();
}

Status CreateTableForQuery(SchemaEditor& editor, const PgQuery__CreateTableAsStmt& statement) {
  const PgQuery__IntoClause& target = *statement.into;
  if (*target.access_method != '\0' || *target.table_space_name != '\0')
    return MakeUnsupportedError("USING or TABLESPACE");
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   editor.BeginCreate(*target.rel, statement.if_not_exists));
  if (schema_id == kNoObjectId) return {};
  const bool is_view = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW;
  ViewProperties query{.columns = editor.GetQueryTarget().columns};
  if (is_view) {
    ASSIGN_OR_RETURN(query, AnalyzeUnderLocks(editor, [&] {
                       return AnalyzeViewQuery(*statement.query, editor.GetSchemaContext());
                     }));
    if (ReadsTemporaryRelation(editor.GetCatalog(), query) ||
        editor.GetCatalog().IsTemporarySchema(schema_id))
      return MakeUnsupportedError(
          "a materialized view that is temporary or reads a temporary relation");
  }
  RETURN_IF_ERROR(NameQueryColumns(PARSE_LIST(target, col_names), query.columns));
  ASSIGN_OR_RETURN(Table table, CreateEmptyTable(editor, *target.rel, schema_id, target.on_commit));
  TableEditor table_editor(editor, table.id, /*is_new=*/true);
  RETURN_IF_ERROR(
      table_editor.ChangeStorageParameters(PARSE_LIST(target, options), /*is_reset=*/false));
  RETURN_IF_ERROR(ColumnEditor(table_editor).AddQueryColumns(query.columns));
  if (!target.skip_data) editor.GetQueryTarget().table_id = table.id;
  if (!is_view) return {};
  table = table_editor.GetTable();
  ASSIGN_OR_RETURN(table.view_query, editor.FormatDefinition(*statement.query, query.bindings,
                                                             table.conversion_rules));
  editor.MarkCheckedLiterals(query.bindings, table.conversion_rules);
  table.view_sources = std::move(query.sources);
  table.is_populated = !target.skip_data;
  editor.Put(std::move(table));
  return {};
}

Status CreateCompositeType(SchemaEditor& editor, const PgQuery__CompositeTypeStmt& statement) {
  Table type{.name = statement.typevar->relname, .kind = TableKind::kCompositeType};
  ASSIGN_OR_RETURN(type.schema_id, editor.ResolveCreationSchema(
                                       QualifiedName::FromRangeVariable(*statement.typevar)));
  RETURN_IF_ERROR(editor.ReserveTypeName(type.schema_id, type.name));
  RETURN_IF_ERROR(editor.ReserveName(type.schema_id, type.name));
  ASSIGN_OR_RETURN(type.id, editor.AllocateId());
  ASSIGN_OR_RETURN(type.access, editor.MakeOwnerAccess(kTypePrivileges, type.schema_id));
  editor.Put(type);
  for (const ParseNode* column : PARSE_LIST(statement, coldeflist)) {
    RETURN_IF_ERROR(ColumnEditor(editor, type.id, /*is_new=*/true).AddColumn(*column->column_def));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
