#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateView(SchemaEditor& editor, const PgQuery__ViewStmt& statement);

// Returns a result of `analyze` that DDL on the tables of the query cannot invalidate.
Result<ViewProperties> AnalyzeUnderLocks(SchemaEditor& editor,
                                         absl::FunctionRef<Result<ViewProperties>()> analyze);

// Renames the leading columns, and checks that all names are distinct.
Status NameQueryColumns(ParseNodeList names, std::vector<Column>& columns);

bool ReadsTemporaryRelation(const Catalog& catalog, const ViewProperties& query);

}  // namespace tallydb::sql
