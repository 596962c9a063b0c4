#include "sql/session/table_from_query.h"

#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "sql/ddl/storage_parameters.h"
#include "sql/executor/table_operations.h"
#include "sql/session/schema_command.h"
#include "sql/system/definitions.h"
#include "sql/system/object_names.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

Result<ParsedStatementPointer> MakeTableDefinition(SessionContext& context,
                                                   const PgQuery__CreateTableAsStmt& statement,
                                                   PreparedStatement& query) {
  const PgQuery__IntoClause& target = *statement.into;
  if (*target.access_method != '\0' || *target.table_space_name != '\0' ||
      *target.rel->relpersistence != 'p' ||
      target.on_commit != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP) {
    return MakeUnsupportedError(
        "CREATE TABLE AS with TEMPORARY, UNLOGGED, USING, TABLESPACE or ON COMMIT");
  }
  std::vector<std::string> parameters;
  RETURN_IF_ERROR(
      SetStorageParameters(RelationKind::kTable, PARSE_LIST(target, options), parameters));
  RETURN_IF_ERROR(target.skip_data ? query.UpdatePlan(context) : query.LockAndAuthorize(context));
  if (!query.GetParameterTypes().empty())
    return MakeUnsupportedError("a parameter in CREATE TABLE AS");
  const std::vector<ResultColumn>& columns = query.GetPlan()->result_columns;
  if (target.n_col_names > columns.size())
    return Status(StatusCode::kSyntaxError, "too many column names were specified");
  std::vector<std::string> definitions;
  for (size_t i = 0; i < columns.size(); ++i) {
    const std::string_view name =
        i < target.n_col_names ? GetStringValue(*target.col_names[i]) : columns[i].name;
    definitions.push_back(fmt::format("{} {}", QuoteIdentifier(name),
                                      FormatTypeReference(context.GetCatalog(), columns[i].type)));
  }
  ASSIGN_OR_RETURN(
      const Schema* schema,
      FindCreationSchema(context.GetCatalog(), QualifiedName::FromRangeVariable(*target.rel)));
  return ParseStatement(fmt::format("CREATE TABLE {}.{} ({}){}", QuoteIdentifier(schema->name),
                                    QuoteIdentifier(target.rel->relname),
                                    fmt::join(definitions, ", "),
                                    FormatStorageParameters(parameters)));
}

Result<uint64_t> FillTableFromQuery(SessionContext& context, ActiveStatement& execution,
                                    const PgQuery__RangeVar& table_name,
                                    const CompiledStatement& plan) {
  ASSIGN_OR_RETURN(
      const Schema* schema,
      FindCreationSchema(context.GetCatalog(), QualifiedName::FromRangeVariable(table_name)));
  const Table& table = *context.GetCatalog().FindRelation(schema->id, table_name.relname).table;
  std::vector<int> column_indexes(table.columns.size());
  std::iota(column_indexes.begin(), column_indexes.end(), 0);
  ASSIGN_OR_RETURN(
      const auto inserter,
      BulkInserter::Create(context.GetCatalog(), table, column_indexes, context.GetEnvironment()));
  execution.StartExecution(plan, {});
  // A function in the query must not change the definition of the new table.
  std::vector<TableUse> used_tables(plan.tables.begin(), plan.tables.end());
  used_tables.push_back({&table});
  execution.SetUsedTables(used_tables);
  const absl::Cleanup clear_used_tables = [&] { execution.SetUsedTables({}); };
  for (uint64_t row_count = 0;; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, execution.FetchRow());
    if (!has_row) {
      RETURN_IF_ERROR(inserter->Finish());
      return row_count;
    }
    RETURN_IF_ERROR(inserter->InsertRow(execution.GetRow()));
  }
}

}  // namespace

Result<std::string> CreateTableFromQuery(SessionContext& context, PortalTable& portals,
                                         const ParsedStatement& parsed) {
  const PgQuery__CreateTableAsStmt& statement = *parsed.GetNode().create_table_as_stmt;
  if (statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
    return MakeUnsupportedError("CREATE MATERIALIZED VIEW");
  if (!IsCompilableStatement(*statement.query))
    return MakeUnsupportedError("CREATE TABLE AS EXECUTE");
  // The query is compiled only once, so that its names cannot resolve to the new table.
  PreparedStatement query;
  query.Reset(parsed.GetInnerQuery(*statement.query, parsed.GetDeclaredTypes()));
  ScopedStatement execution(context);
  RETURN_IF_ERROR(execution.Begin());
  ASSIGN_OR_RETURN(const auto definition, MakeTableDefinition(context, statement, query));
  const Status status = RunSchemaCommand(context, portals, definition->GetNode()).GetStatus();
  if (statement.if_not_exists && status.GetCode() == StatusCode::kDuplicateTable) {
    context.SendNotice(NoticeSeverity::kNotice,
                       MakeError(status.GetCode(), "{}, skipping", status.GetMessage()));
    return "CREATE TABLE AS";
  }
  RETURN_IF_ERROR(status);
  if (statement.into->skip_data) return "CREATE TABLE AS";
  ASSIGN_OR_RETURN(const uint64_t row_count,
                   FillTableFromQuery(context, execution, *statement.into->rel, *query.GetPlan()));
  return fmt::format("SELECT {}", row_count);
}

}  // namespace tallydb::sql
