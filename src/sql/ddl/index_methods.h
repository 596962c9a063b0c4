#pragma once

#include "sql/catalog/catalog.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {

// Access methods and operator classes.

// Sets index.method, after the other clauses of `statement`. Fails if the method lacks one of them.
Status SetIndexMethod(const PgQuery__IndexStmt& statement, Index& index);

// Checks that the operator class of each column accepts its type, and records the extensions that
// provide them.
Status ResolveOperatorClasses(const Catalog& catalog, const Table& table, Index& index);

}  // namespace tallydb::sql
