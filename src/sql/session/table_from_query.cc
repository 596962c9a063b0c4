#include "sql/session/table_from_query.h"

#include <numeric>

#include "sql/ddl/storage_parameters.h"
#include "sql/executor/table_operations.h"
#include "sql/system/definitions.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {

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
  RETURN_IF_ERROR(query.LockAndAuthorize(context));
  if (!query.GetParameterTypes().empty())
    return MakeUnsupportedError("a parameter in CREATE TABLE AS");
  const std::vector<ResultColumn>& columns = query.GetPlan()->result_columns;
  if (target.n_col_names > columns.size())
    return Status(StatusCode::kSyntaxError, "too many column names were specified");
  std::vector<std::string> definitions;
  for (size_t i = 0; i < columns.size(); ++i) {
    const std::string_view name =
        i < target.n_col_names ? GetStringValue(*target.col_names[i]) : columns[i].name;
    // FormatType would name bpchar without a length "character", which is character(1).
    const Type type = columns[i].type;
    definitions.push_back(fmt::format("{} {}", QuoteIdentifier(name),
                                      type == Type{TypeId::kBpchar} ? "bpchar" : FormatType(type)));
  }
  ASSIGN_OR_RETURN(
      const Schema* schema,
      FindCreationSchema(context.GetCatalog(), QualifiedName::FromRangeVariable(*target.rel)));
  return ParseStatement(fmt::format("CREATE TABLE {}.{} ({}){}", QuoteIdentifier(schema->name),
                                    QuoteIdentifier(target.rel->relname),
                                    fmt::join(definitions, ", "),
                                    FormatStorageParameters(parameters)));
}

Result<uint64_t> FillTableFromQuery(SessionContext& context, const PgQuery__RangeVar& table_name,
                                    PreparedStatement& query) {
  RETURN_IF_ERROR(query.LockAndAuthorize(context));
  ASSIGN_OR_RETURN(
      const Schema* schema,
      FindCreationSchema(context.GetCatalog(), QualifiedName::FromRangeVariable(table_name)));
  const Table& table = *context.GetCatalog().FindRelation(schema->id, table_name.relname).table;
  std::vector<int> column_indexes(table.columns.size());
  std::iota(column_indexes.begin(), column_indexes.end(), 0);
  ASSIGN_OR_RETURN(
      const auto inserter,
      BulkInserter::Create(context.GetCatalog(), table, column_indexes, context.GetEnvironment()));
  StatementExecution execution(*query.GetPlan(), context.GetEnvironment(), {});
  for (uint64_t row_count = 0;; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, execution.FetchRow());
    if (!has_row) {
      RETURN_IF_ERROR(inserter->Finish());
      return row_count;
    }
    RETURN_IF_ERROR(inserter->InsertRow(execution.GetRow()));
  }
}

}  // namespace tallydb::sql
