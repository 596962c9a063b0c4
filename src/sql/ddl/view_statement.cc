#include "sql/ddl/view_statement.h"

#include <set>

#include "sql/ddl/drop_statement.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/ddl/stored_expression.h"

namespace tallydb::sql {
namespace {

// Returns a result that DDL on the tables of the query cannot invalidate.
Result<ViewProperties> AnalyzeUnderLocks(SchemaEditor& editor, const ParseNode& query) {
  for (std::set<ObjectId> locked_ids;;) {
    const Catalog& catalog = editor.GetCatalog();
    const size_t locked_count = locked_ids.size();
    ASSIGN_OR_RETURN(ViewProperties properties, AnalyzeViewQuery(query, editor.GetSchemaContext()));
    for (const ViewSource& source : properties.sources) {
      locked_ids.insert(source.table_id);
      RETURN_IF_ERROR(editor.LockObject(source.table_id, TableLockMode::kAccessShare));
    }
    if (locked_ids.size() == locked_count || &editor.GetCatalog() == &catalog) return properties;
  }
}

Status NameViewColumns(ParseNodeList names, std::vector<Column>& columns) {
  if (names.size() > columns.size())
    return {StatusCode::kSyntaxError, "CREATE VIEW specifies more column names than columns"};
  std::set<std::string_view> used_names;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (i < names.size()) columns[i].name = GetStringValue(*names[i]);
    if (!used_names.insert(columns[i].name).second) {
      return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" specified more than once",
                       columns[i].name);
    }
  }
  return MakeOkStatus();
}

// A replacement can only add columns, so that other views stay valid.
Status ExtendViewColumns(const Catalog& catalog, const std::vector<Column>& columns, Table& view) {
  if (columns.size() < view.columns.size())
    return {StatusCode::kInvalidTableDefinition, "cannot drop columns from view"};
  for (size_t i = 0; i < columns.size(); ++i) {
    if (ContainsType(columns[i].type, view.id | kRowTypeOidFlag)) {
      return MakeError(StatusCode::kInvalidTableDefinition,
                       "composite type {} cannot be made a member of itself", view.name);
    }
    if (i == view.columns.size()) {
      if (view.row_type.descriptor) RETURN_IF_ERROR(CheckRowTypeIsUnused(catalog, view));
      view.columns.push_back(columns[i]);
    } else if (columns[i].name != view.columns[i].name || columns[i].type != view.columns[i].type ||
               columns[i].has_c_collation != view.columns[i].has_c_collation) {
      return MakeError(StatusCode::kInvalidTableDefinition,
                       "cannot change name, data type or collation of view column \"{}\"",
                       view.columns[i].name);
    }
  }
  return MakeOkStatus();
}

}  // namespace

Status CreateView(SchemaEditor& editor, const PgQuery__ViewStmt& statement) {
  if (statement.with_check_option != PG_QUERY__VIEW_CHECK_OPTION__NO_CHECK_OPTION)
    return MakeUnsupportedError("WITH CHECK OPTION");
  if (*statement.view->relpersistence != 'p')
    return MakeUnsupportedError("a TEMPORARY or UNLOGGED view");
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   editor.ResolveCreationSchema(QualifiedName::FromRangeVariable(*statement.view)));
  Table view{.name = statement.view->relname, .schema_id = schema_id, .kind = TableKind::kView};
  RETURN_IF_ERROR(editor.LockName(schema_id, view.name));
  if (statement.replace && editor.GetCatalog().FindRelation(schema_id, view.name).Exists()) {
    ASSIGN_OR_RETURN(const Relation relation,
                     editor.LockRelation({GetSchemaName(editor.GetCatalog(), schema_id), view.name},
                                         {.kind = RelationKind::kView}));
    view = *relation.table;
    view.storage_parameters.clear();
  } else {
    RETURN_IF_ERROR(editor.ReserveName(schema_id, view.name));
    RETURN_IF_ERROR(editor.ReserveTypeName(schema_id, view.name));
    ASSIGN_OR_RETURN(view.id, editor.AllocateId());
    ASSIGN_OR_RETURN(view.access, editor.MakeOwnerAccess(kTablePrivileges, schema_id));
  }
  RETURN_IF_ERROR(SetStorageParameters(RelationKind::kView, PARSE_LIST(statement, options),
                                       view.storage_parameters));
  ASSIGN_OR_RETURN(ViewProperties properties, AnalyzeUnderLocks(editor, *statement.query));
  RETURN_IF_ERROR(NameViewColumns(PARSE_LIST(statement, aliases), properties.columns));
  RETURN_IF_ERROR(ExtendViewColumns(editor.GetCatalog(), properties.columns, view));
  ASSIGN_OR_RETURN(view.view_query,
                   StoredExpression(*statement.query, properties.bindings).Format());
  view.view_sources = std::move(properties.sources);
  editor.Put(std::move(view));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
