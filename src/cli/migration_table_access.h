#pragma once

// Accesses users' tables without giving their owners the privileges of the operator.
//
// A table is first locked and identified, because its owner could replace it by a view. A group
// then runs no user's code in a query. PostgreSQL does, even to plan one: the functions of indexes,
// checks and statistics, and casts. So the query runs there in a SECURITY DEFINER function of the
// owner, in which the role cannot be reset, and a rollback follows the only call of that function.

#include "cli/migration_schema.h"

namespace tallydb::cli {

using TableList = std::vector<const SideTable*>;

// Returns the statements that define pg_temp.read_rows() on PostgreSQL, and make the transaction
// read-only. The function has the RETURNS clause `result_type`, and runs `query` of `tables`.
std::string FormatReaderFunction(const TableList& tables, std::string_view result_type,
                                 std::string_view query);
// Returns a query for the `column_count` columns of `query`, which reads `tables`. On PostgreSQL,
// a rollback must follow it.
std::string FormatReaderQuery(bool is_tallydb, const TableList& tables, std::string_view query,
                              size_t column_count);

// Runs `query`, which reads only `tables`, in its own transaction, after the statements `settings`.
Result<std::vector<std::vector<std::string>>> QueryUserTables(MigrationSide& side,
                                                              const TableList& tables,
                                                              std::string_view query,
                                                              size_t column_count,
                                                              std::string_view settings = "");
Result<bool> HasUserRow(MigrationSide& side, const TableList& tables, std::string_view query,
                        std::string_view settings = "");

// A part of a script that an operator runs.
struct TableStatement {
  TableList tables;
  std::string text;  // In PL/pgSQL.
  bool is_query = false;
  bool fires_triggers = false;  // Of users.
};

// Whether a statement on `tables` runs as the operator.
bool AreAccessedAsSuperuser(const TableList& tables);
// Returns a part of a transaction that runs the operator's DDL `statements`, with an empty
// search_path and without event triggers.
std::string FormatOperatorDdl(const MigrationSide& side, std::string_view statements);

// Returns a part of a transaction that runs `statements` as the owners of their tables. Triggers
// can leave deferred events, cursors and settings for a later statement, so the statements run in
// the refresh of a materialized view, which both servers restrict.
std::string FormatOwnerScript(const MigrationSide& side,
                              const std::vector<TableStatement>& statements);
// The statements that precede and follow a superuser's DDL, in its transaction.
struct DdlGuard {
  std::string prologue;
  std::string epilogue;
};

// PostgreSQL's DDL evaluates constant calls, and the checks of a domain in a literal. Within the
// guard, each domain accepts all values, and each new function of another role returns NULL. The
// DDL must not depend on such a result, as it does if it reads rows. Empty for a group.
DdlGuard FormatDdlGuard(const MigrationSide& side);
// An event trigger of PostgreSQL can write to a fenced table, or call a fenced sequence.
std::string FormatWithoutEventTriggers(const MigrationSide& side, const std::string& statements);

}  // namespace tallydb::cli
