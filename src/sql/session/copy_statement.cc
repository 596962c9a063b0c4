#include "sql/session/copy_statement.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "sql/catalog/command_progress.h"
#include "sql/copy/binary_copy_reader.h"
#include "sql/copy/copy_options.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/session/prepared_statement.h"
#include "sql/session/wire_row.h"
#include "sql/types/errors.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumQuotedTextSizeBytes = 100;

// Returns the start of `text` for an error message.
std::string AbbreviateText(std::string_view text) {
  if (text.size() <= kMaximumQuotedTextSizeBytes) return std::string(text);
  return std::string(GetBytePrefix(text, kMaximumQuotedTextSizeBytes)) + "...";
}

// The table of a COPY statement and its copied columns.
struct CopyTarget {
  const Table* table = nullptr;
  std::vector<int> column_indexes;
  std::vector<std::string> column_names;
};

Result<CopyTarget> ResolveTarget(const Catalog& catalog, const PgQuery__CopyStmt& statement) {
  CopyTarget target;
  ASSIGN_OR_RETURN(target.table,
                   ResolveTable(catalog, QualifiedName::FromRangeVariable(*statement.relation)));
  const Table& table = *target.table;
  if (table.IsMaterializedView())
    return MakeError(StatusCode::kWrongObjectType, "\"{}\" is not a table", table.name);
  if (const SearchPath& path = catalog.GetSearchPath();
      statement.is_from && catalog.AppliesPolicies(path.policy_role_id, table))
    return Status(path.refuses_policies ? StatusCode::kInsufficientPrivilege
                                        : StatusCode::kFeatureNotSupported,
                  "COPY FROM is not supported with row-level security");
  for (const ParseNode* name : PARSE_LIST(statement, attlist)) {
    ASSIGN_OR_RETURN(const int column_index, table.ResolveColumn(GetStringValue(*name)));
    if (std::ranges::count(target.column_indexes, column_index) != 0) {
      return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" specified more than once",
                       GetStringValue(*name));
    }
    if (table.columns[column_index].is_generated) {
      return MakeError(StatusCode::kInvalidColumnReference, "column \"{}\" is a generated column",
                       GetStringValue(*name));
    }

    target.column_indexes.push_back(column_index);
  }
  for (size_t i = 0; statement.n_attlist == 0 && i < table.columns.size(); ++i) {
    if (!table.columns[i].is_dropped && !table.columns[i].is_generated)
      target.column_indexes.push_back(i);
  }
  for (const int index : target.column_indexes) {
    target.column_names.push_back(table.columns[index].name);
  }
  return target;
}

auto MakeCopyDataSource(SessionContext& context, CommandProgress& progress) {
  return [&context, &progress] {
    Result<std::string_view> data = context.GetConnection().ReadCopyData();
    if (data.IsOk()) progress.AddBytes(data->size());
    return data;
  };
}

class RowImporter {
 public:
  RowImporter(SessionContext& context, const CopyTarget& target, const CopyOptions& options,
              BulkInserter& inserter, CommandProgress& progress)
      : context_(context),
        target_(target),
        options_(options),
        inserter_(inserter),
        progress_(progress),
        reader_(options.format, MakeCopyDataSource(context, progress)),
        evaluation_(context.GetEvaluationContext()),
        values_(target.column_indexes.size()) {
    evaluation_.arena = &arena_;
  }

  Result<uint64_t> ImportRows() {
    while (true) {
      Result<bool> has_row = reader_.ReadRow();
      if (!has_row.IsOk()) return AddLineContext(std::move(has_row).GetStatus());
      if (!*has_row) return inserter_.GetRowCount();
      RETURN_IF_ERROR(context_.GetStatement().CheckInterrupts());
      const bool is_header = reader_.GetLineNumber() == 1 && options_.header != CopyHeader::kAbsent;
      if (Status status = is_header ? CheckHeader() : ImportRow(); !status.IsOk()) {
        return AddLineContext(std::move(status));
      }
    }
  }

 private:
  Status AddLineContext(Status error) const {
    std::string& context = error.GetMutableFields().context;
    if (context.empty() && !reader_.GetLine().empty() && ValidateUtf8(reader_.GetLine()).IsOk()) {
      context = fmt::format(": \"{}\"", AbbreviateText(reader_.GetLine()));
    }
    context =
        fmt::format("COPY {}, line {}{}", target_.table->name, reader_.GetLineNumber(), context);
    return error;
  }

  static std::vector<std::string> NormalizeColumnNames(std::vector<std::string> names) {
    for (std::string& name : names) name = ConvertToLowercase(TrimWhitespace(name));
    return names;
  }

  Status CheckHeader() const {
    std::vector<std::string> names;
    for (const CopyField& field : reader_.GetFields()) names.emplace_back(field.text);
    if (names == target_.column_names) return MakeOkStatus();
    // PostgreSQL skips the header, and so exchanges the values of two columns of one type.
    const std::vector<std::string> header_names = NormalizeColumnNames(std::move(names));
    const std::vector<std::string> column_names = NormalizeColumnNames(target_.column_names);
    if (header_names != column_names && std::ranges::is_permutation(header_names, column_names)) {
      return MakeError(StatusCode::kBadCopyFileFormat,
                       "header line has the columns in another order: expected {}",
                       absl::StrJoin(target_.column_names, ", "))
          .WithHint("List the columns after the table name, in the order of the file.");
    }
    if (options_.header != CopyHeader::kMatch) return MakeOkStatus();
    return MakeError(StatusCode::kBadCopyFileFormat,
                     "header line does not match the column names: expected {}",
                     absl::StrJoin(target_.column_names, ", "));
  }

  Status CheckFieldCount() const {
    const size_t field_count = reader_.GetFields().size();
    const bool is_empty_line = reader_.GetLine().empty();
    if (field_count == values_.size() || (values_.empty() && is_empty_line)) return MakeOkStatus();
    if (field_count > values_.size()) {
      return Status(StatusCode::kBadCopyFileFormat, "extra data after last expected column")
          .WithDetail(
              fmt::format("The line has {} fields; expected {}.", field_count, values_.size()));
    }
    Status error = MakeError(StatusCode::kBadCopyFileFormat, "missing data for column \"{}\"",
                             target_.column_names[field_count]);
    if (is_empty_line) return std::move(error).WithHint("The line is empty; remove it.");
    if (field_count > 1) {
      return std::move(error)
          .WithDetail(
              fmt::format("The line has {} fields; expected {}.", field_count, values_.size()))
          .WithHint(fmt::format("If the separator is not {:?}, set DELIMITER.",
                                options_.format.delimiter));
    }
    return std::move(error).WithHint(
        fmt::format("The line has no {:?}. If it has another separator, set DELIMITER; if it is a "
                    "title, remove it.",
                    options_.format.delimiter));
  }

  Status ImportRow() {
    RETURN_IF_ERROR(CheckFieldCount());
    arena_.Reset();
    for (size_t i = 0; i < values_.size(); ++i) {
      const CopyField& field = reader_.GetFields()[i];
      const CopyOptions::ColumnOptions& options = options_.columns[i];
      if (field.is_null ? !options.force_not_null
                        : options.force_null && field.text == options_.format.null_text) {
        values_[i] = Value();
        continue;
      }
      const Column& column = target_.table->columns[target_.column_indexes[i]];
      if (Status status = ParseText(evaluation_, column.type, field.text, values_[i]);
          !status.IsOk()) {
        status.GetMutableFields().context =
            fmt::format(", column {}: \"{}\"", column.name, AbbreviateText(field.text));
        return status;
      }
    }
    progress_.AddRow();
    return inserter_.InsertRow(values_);
  }

  SessionContext& context_;
  const CopyTarget& target_;
  const CopyOptions& options_;
  BulkInserter& inserter_;
  CommandProgress& progress_;
  CopyReader reader_;
  Arena arena_;
  EvaluationContext evaluation_;
  std::vector<Value> values_;
};

Result<uint64_t> ImportBinaryRows(SessionContext& context, const CopyTarget& target,
                                  BulkInserter& inserter, CommandProgress& progress) {
  std::vector<Value> values(target.column_indexes.size());
  BinaryCopyReader reader(values.size(), MakeCopyDataSource(context, progress));
  Arena arena;
  EvaluationContext evaluation = context.GetEvaluationContext();
  evaluation.arena = &arena;
  const auto import_row = [&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow());
    if (!has_row) return false;
    RETURN_IF_ERROR(context.GetStatement().CheckInterrupts());
    arena.Reset();
    for (size_t i = 0; i < values.size(); ++i) {
      const CopyField& field = reader.GetFields()[i];
      const Type& type = target.table->columns[target.column_indexes[i]].type;
      values[i] = Value();
      if (!field.is_null) RETURN_IF_ERROR(ParseBinary(evaluation, type, field.text, values[i]));
    }
    progress.AddRow();
    RETURN_IF_ERROR(inserter.InsertRow(values));
    return true;
  };
  for (uint64_t line_number = 1;; ++line_number) {
    const Result<bool> has_row = import_row();
    if (has_row.IsOk() && *has_row) continue;
    if (has_row.IsOk()) return inserter.GetRowCount();
    Status error = has_row.GetStatus();
    error.GetMutableFields().context =
        fmt::format("COPY {}, line {}", target.table->name, line_number);
    return error;
  }
}

// FREEZE has PostgreSQL's preconditions and no effect, because no row needs a VACUUM.
Status CheckCanFreeze(SessionContext& context, const Table& table) {
  if (table.IsPartitioned()) return MakeUnsupportedError("COPY FREEZE on a partitioned table");
  if (context.GetTransactionCatalog().HasUncommittedKeyspace(table) &&
      !context.GetBlock().IsKeyspaceOlderThanSavepoint(table))
    return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "cannot perform COPY FREEZE because table \"{}\" was not created or truncated "
                   "in the current subtransaction",
                   table.name);
}

Result<uint64_t> CopyFromClient(SessionContext& context, ActiveStatement& copy,
                                const PgQuery__CopyStmt& statement) {
  for (;;) {
    const Catalog& catalog = context.GetCatalog();
    ASSIGN_OR_RETURN(const CopyTarget target, ResolveTarget(catalog, statement));
    ASSIGN_OR_RETURN(const CopyOptions options,
                     ParseCopyOptions(statement, target.column_names,
                                      context.GetSettings().Get()->client_encoding));
    const TableUse use{.table = target.table, .is_written = true};
    RETURN_IF_ERROR(context.GetBlock().CheckTablesAreWritable({&use, 1}, "COPY FROM"));
    ASSIGN_OR_RETURN(const auto inserter,
                     BulkInserter::Create(catalog, *target.table, target.column_indexes,
                                          context.GetEnvironment()));
    ASSIGN_OR_RETURN(const bool is_current, LockTables(context, catalog, inserter->GetTables()));
    if (!is_current) continue;
    context.GetAudit().RecordAccess(inserter->GetTables());
    copy.SetUsedTables(inserter->GetTables());
    RETURN_IF_ERROR(context.GetConnection().BeginCopyIn(target.column_indexes.size(),
                                                        options.format.is_binary));
    if (options.has_freeze) RETURN_IF_ERROR(CheckCanFreeze(context, *target.table));
    CommandProgress progress(context, {"COPY FROM", target.table->id});
    ASSIGN_OR_RETURN(const uint64_t row_count,
                     options.format.is_binary
                         ? ImportBinaryRows(context, target, *inserter, progress)
                         : RowImporter(context, target, options, *inserter, progress).ImportRows());
    RETURN_IF_ERROR(inserter->Finish());
    return row_count;
  }
}

// Returns the query whose rows COPY TO sends.
Result<ParsedStatementPointer> MakeSourceQuery(const Catalog& catalog,
                                               const ParsedStatement& parsed) {
  const PgQuery__CopyStmt& statement = *parsed.GetNode().copy_stmt;
  if (statement.query != nullptr) {
    if (IsCompilableStatement(*statement.query)) return parsed.GetInnerQuery(*statement.query, {});
    return MakeUnsupportedError(GetNodeTypeName(*statement.query));
  }
  ASSIGN_OR_RETURN(CopyTarget target, ResolveTarget(catalog, statement));
  for (std::string& name : target.column_names) name = QuoteIdentifier(name);
  return ParseStatement(
      fmt::format("SELECT {} FROM {}", absl::StrJoin(target.column_names, ", "),
                  FormatQualifiedName(catalog, target.table->schema_id, target.table->name)));
}

Status SendCopyBytes(ClientConnection& connection, std::string_view bytes) {
  connection.BeginCopyData().append(bytes);
  return connection.FinishMessage();
}

// Drivers expect the header in the message of the first row or of the trailer, as its `prefix`.
Status SendBinaryCopyRow(SessionContext& context, std::string_view prefix,
                         std::span<const ResultColumn> columns, std::span<const Value> row) {
  std::string& output = context.GetConnection().BeginCopyData().append(prefix);
  LargeValueCharge charge;
  RETURN_IF_ERROR(AppendWireRow(
      context.GetEvaluationContext(), columns, row, [](size_t) { return true; }, charge, output));
  return context.GetConnection().FinishMessage();
}

Status SendCopyRow(SessionContext& context, const CopyOptions& options, std::span<const Value> row,
                   bool is_header, std::string& text_buffer) {
  std::string& output = context.GetConnection().BeginCopyData();
  const size_t offset = output.size();
  LargeValueCharge charge;  // Lasts until the client has read the row.
  for (size_t i = 0; i < row.size(); ++i) {
    if (i > 0) output.push_back(options.format.delimiter);
    if (row[i].IsNull()) {
      output.append(options.format.null_text);
      continue;
    }
    RETURN_IF_ERROR(ChargeRowValue(output.size(), row[i], charge));
    RETURN_IF_ERROR(CheckTextSize(row[i]));
    text_buffer.clear();
    AppendText(context.GetEvaluationContext(), row[i], text_buffer);
    AppendCopyField(options.format, text_buffer, options.columns[i].force_quote && !is_header,
                    output);
  }
  output.push_back('\n');
  if (options.format.encoding != nullptr)
    RETURN_IF_ERROR(EncodeTextSuffix(*options.format.encoding, output, offset));
  return context.GetConnection().FinishMessage();
}

Result<uint64_t> CopyToClient(SessionContext& context, ActiveStatement& copy,
                              const ParsedStatement& parsed) {
  PreparedStatement query;
  // DDL can change the table and its columns during the wait for its lock.
  for (const Catalog* catalog = nullptr; catalog != &context.GetCatalog();) {
    catalog = &context.GetCatalog();
    ASSIGN_OR_RETURN(auto source_query, MakeSourceQuery(*catalog, parsed));
    query.Reset(std::move(source_query));
    const Status status = query.LockAndAuthorize(context);
    if (status.GetCode() != StatusCode::kUndefinedColumn || catalog == &context.GetCatalog())
      RETURN_IF_ERROR(status);
  }
  const CompiledStatement& plan = *query.GetPlan();
  if (!plan.returns_rows) return MakeUnsupportedError("a COPY query without a RETURNING clause");
  if (!plan.parameter_types.empty()) {
    return Status(StatusCode::kUndefinedParameter, "there is no parameter $1");
  }
  std::vector<std::string> column_names;
  std::vector<Value> header;
  for (const ResultColumn& column : plan.result_columns) {
    column_names.push_back(column.name);
    header.push_back(Value::MakeText(column.name));
  }
  ASSIGN_OR_RETURN(const CopyOptions options,
                   ParseCopyOptions(*parsed.GetNode().copy_stmt, column_names,
                                    context.GetSettings().Get()->client_encoding));

  const bool is_binary = options.format.is_binary;
  context.GetConnection().SendCopyOutResponse(column_names.size(), is_binary);
  std::string binary_prefix(kBinaryCopyHeader);
  std::string text_buffer;
  if (options.header != CopyHeader::kAbsent) {
    RETURN_IF_ERROR(SendCopyRow(context, options, header, /*is_header=*/true, text_buffer));
  }
  const absl::Cleanup end_execution = [&] { copy.End(); };  // Before `query` is destroyed.
  copy.StartExecution(plan, {}, /*is_read_to_end=*/true);
  const bool copies_table = parsed.GetNode().copy_stmt->query == nullptr && !plan.tables.empty();
  CommandProgress progress(context,
                           {"COPY TO", copies_table ? plan.tables[0].table->id : kNoObjectId});
  uint64_t row_count = 0;
  for (;; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, copy.FetchRow());
    if (!has_row) break;
    RETURN_IF_ERROR(
        is_binary ? SendBinaryCopyRow(context, std::exchange(binary_prefix, {}),
                                      plan.result_columns, copy.GetRow())
                  : SendCopyRow(context, options, copy.GetRow(), /*is_header=*/false, text_buffer));
    progress.AddRow();
  }
  if (is_binary)
    RETURN_IF_ERROR(
        SendCopyBytes(context.GetConnection(), binary_prefix.append(kBinaryCopyTrailer)));
  context.GetConnection().SendCopyDone();
  return row_count;
}

}  // namespace

Result<uint64_t> ExecuteCopy(SessionContext& context, const ParsedStatement& parsed) {
  const PgQuery__CopyStmt& statement = *parsed.GetNode().copy_stmt;
  if (statement.is_program || *statement.filename != '\0') {
    const bool is_superuser = context.GetCatalog().IsSuperuser(context.GetCurrentRoleId());
    return (is_superuser ? MakeUnsupportedError("COPY with a file or program on the server")
                         : Status(StatusCode::kInsufficientPrivilege,
                                  "must be superuser to COPY with a file or program"))
        .WithHint("Use STDIN or STDOUT, or \\copy in psql.");
  }
  if (statement.where_clause != nullptr) return MakeUnsupportedError("COPY FROM with WHERE");
  ScopedStatement copy(context);
  RETURN_IF_ERROR(copy.Begin());
  return statement.is_from ? CopyFromClient(context, copy, statement)
                           : CopyToClient(context, copy, parsed);
}

}  // namespace tallydb::sql
