#pragma once

// An extension is a fixed list of SQL functions, which call built-in ones.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateExtension(SchemaEditor& editor, const PgQuery__CreateExtensionStmt& statement);

void VisitAvailableExtensions(
    absl::FunctionRef<void(std::string_view name, std::string_view version,
                           std::string_view comment)>
        visit);

}  // namespace tallydb::sql
