#pragma once

#include <cstdint>
#include <string>

#include "sql/session/prepared_statement.h"

namespace tallydb::sql {

// The two steps of CREATE TABLE AS. Each requires a statement that has begun.

// Returns the CREATE TABLE statement for the result of `query`.
Result<ParsedStatementPointer> MakeTableDefinition(SessionContext& context,
                                                   const PgQuery__CreateTableAsStmt& statement,
                                                   PreparedStatement& query);
// Returns the number of inserted rows.
Result<uint64_t> FillTableFromQuery(SessionContext& context, const PgQuery__RangeVar& table_name,
                                    PreparedStatement& query);

}  // namespace tallydb::sql
