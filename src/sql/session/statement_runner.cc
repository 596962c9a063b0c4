#include "sql/session/statement_runner.h"

#include <absl/container/inlined_vector.h>

#include "sql/session/setting_statements.h"
#include "sql/session/transaction_statements.h"
#include "sql/types/binary_format.h"
#include "sql/types/errors.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumPreparedStatementCount = 10'000;

const std::vector<ResultColumn>* GetPlanColumns(const CompiledStatement* plan) {
  return plan != nullptr && plan->returns_rows ? &plan->result_columns : nullptr;
}

// Returns nullptr if the statement of the started `portal` returns no rows.
const std::vector<ResultColumn>* GetPortalColumns(const Portal& portal) {
  if (portal.plan) return GetPlanColumns(portal.plan.get());
  return portal.queue ? &portal.utility_columns : nullptr;
}

}  // namespace

Status CheckResultFormatCount(size_t format_count, size_t column_count) {
  if (format_count <= 1 || format_count == column_count) return MakeOkStatus();
  return MakeError(StatusCode::kProtocolViolation,
                   "bind message has {} result formats but query has {} columns", format_count,
                   column_count);
}

Status StatementRunner::AddStatement(std::string_view name, ParsedStatementPointer parsed) {
  if (name.empty()) {
    // Drivers parse the same unnamed statement again for each execution.
    const bool is_unchanged =
        unnamed_statement_ && unnamed_statement_->GetParsed() == parsed &&
        unnamed_statement_->GetPlan() && context_.GetTransactionCatalog().RefreshCatalog().IsOk() &&
        unnamed_statement_->GetPlan()->catalog == context_.GetTransactionCatalog().Get();
    if (!is_unchanged) {
      unnamed_statement_.reset();
      ASSIGN_OR_RETURN(unnamed_statement_, PreparedStatement::Create(context_, std::move(parsed)));
    }
    unnamed_statement_->DeferResultTypes();
    return MakeOkStatus();
  }
  if (named_statements_.size() == kMaximumPreparedStatementCount) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "a session can have at most {} prepared statements",
                     kMaximumPreparedStatementCount);
  }
  ASSIGN_OR_RETURN(auto statement, PreparedStatement::Create(context_, std::move(parsed)));
  if (named_statements_.emplace(name, std::move(statement)).second) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicatePreparedStatement,
                   "prepared statement \"{}\" already exists", name);
}

Result<const std::shared_ptr<PreparedStatement>*> StatementRunner::FindStatement(
    std::string_view name) const {
  if (name.empty() && unnamed_statement_) return &unnamed_statement_;
  const auto entry = named_statements_.find(absl::string_view(name.data(), name.size()));
  if (entry != named_statements_.end()) return &entry->second;
  return MakeError(StatusCode::kInvalidSqlStatementName, "prepared statement \"{}\" does not exist",
                   name);
}

void StatementRunner::RemoveStatement(std::string_view name) {
  if (name.empty()) unnamed_statement_.reset();
  named_statements_.erase(std::string(name));
}

Status StatementRunner::CheckStatementIsAllowed(const ParsedStatement* statement) const {
  const TransactionBlock& block = context_.GetBlock();
  if (block.GetState() != BlockState::kFailed || statement == nullptr ||
      IsTransactionExitStatement(statement->GetNode())) {
    return MakeOkStatus();
  }
  return block.CheckNotFailed();
}

Result<const StatementRunner::ColumnList*> StatementRunner::DescribeResult(
    const PreparedStatement& statement, ColumnList& storage) {
  if (statement.GetPlan() || !statement.GetParsed()) {
    return GetPlanColumns(statement.GetPlan().get());
  }
  const ParseNode& node = statement.GetParsed()->GetNode();
  if (node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT) {
    storage = DescribeShow(*node.variable_show_stmt);
    return &storage;
  }
  if (node.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT) {
    ASSIGN_OR_RETURN(const auto* target, FindStatement(node.execute_stmt->name));
    return GetPlanColumns((*target)->GetPlan().get());
  }
  if (node.node_case == PG_QUERY__NODE__NODE_FETCH_STMT && !node.fetch_stmt->ismove) {
    const auto cursor = portals_.Find(node.fetch_stmt->portalname);
    if (cursor.IsOk()) return GetPlanColumns((*cursor)->statement->GetPlan().get());
  }
  return nullptr;
}

Status StatementRunner::SendDescription(const PreparedStatement& statement, const Portal* portal) {
  ColumnList storage;
  ASSIGN_OR_RETURN(const ColumnList* columns, DescribeResult(statement, storage));
  if (columns != nullptr) return SendColumns(*columns, portal);
  context_.GetConnection().SendNoData();
  return MakeOkStatus();
}

Status StatementRunner::SendRowDescription(const Portal& portal) {
  const ColumnList* columns = GetPortalColumns(portal);
  return columns != nullptr ? SendColumns(*columns, &portal) : MakeOkStatus();
}

Status StatementRunner::SendColumns(const ColumnList& columns, const Portal* portal) {
  if (portal != nullptr)
    RETURN_IF_ERROR(CheckResultFormatCount(portal->result_formats.size(), columns.size()));
  absl::InlinedVector<FieldDescription, 16> fields;
  for (const ResultColumn& column : columns) {
    fields.push_back({column.name, column.table_id, column.column_number,
                      GetTypeOid(GetResultType(column.type)), GetTypeSizeBytes(column.type.id),
                      column.type.modifier, portal && portal->IsBinaryColumn(fields.size())});
  }
  context_.GetConnection().SendRowDescription({fields.data(), fields.size()});
  return MakeOkStatus();
}

Status StatementRunner::Start(Portal& portal) {
  const ParsedStatement& parsed = *portal.statement->GetParsed();
  if (parsed.IsQuery()) return StartQuery(portal);
  const ParseNode& node = parsed.GetNode();
  if (node.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT) {
    return StartPreparedStatement(portal, *node.execute_stmt);
  }
  portal.plan.reset();
  portal.state = Portal::State::kStarted;
  if (node.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT) {
    ASSIGN_OR_RETURN(portal.utility_tag, ExecuteTransactionStatement(context_, portals_, portal));
  } else {
    ASSIGN_OR_RETURN(portal.utility_tag, ExecuteUtility(portal));
  }
  return MakeOkStatus();
}

Status StatementRunner::StartQuery(Portal& portal) {
  RETURN_IF_ERROR(BeginQuery());
  RETURN_IF_ERROR(portal.statement->LockAndAuthorize(context_));
  StartExecution(portal);
  return MakeOkStatus();
}

Status StatementRunner::BeginQuery() {
  RETURN_IF_ERROR(portals_.QueueRemainingRows());
  return context_.GetBlock().BeginStatement(context_.MakeStatementOptions());
}

void StatementRunner::StartExecution(Portal& portal) {
  portal.plan = portal.statement->GetPlan();
  portal.state = Portal::State::kStarted;
  portals_.StartExecution(portal);
}

Result<uint64_t> StatementRunner::SendRows(Portal& portal, uint64_t maximum_row_count) {
  const ColumnList* columns = GetPortalColumns(portal);
  if (columns != nullptr)
    RETURN_IF_ERROR(CheckResultFormatCount(portal.result_formats.size(), columns->size()));
  uint64_t row_count = 0;
  for (std::span<const Value> row; row_count < maximum_row_count; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, portals_.FetchRow(portal, row));
    if (!has_row) {
      portal.state = Portal::State::kFinished;
      break;
    }
    RETURN_IF_ERROR(SendRow(portal, *columns, row));
  }
  return row_count;
}

Status StatementRunner::SendRow(const Portal& portal, const ColumnList& columns,
                                std::span<const Value> row) {
  ClientConnection& connection = context_.GetConnection();
  std::string& output = connection.BeginDataRow();
  AppendBigEndian(output, static_cast<int16_t>(row.size()));
  LargeValueCharge charge;  // Lasts until the client has read the row.
  for (size_t i = 0; i < row.size(); ++i) {
    AppendBigEndian(output, int32_t{-1});
    if (row[i].IsNull()) continue;
    const size_t offset = output.size();
    RETURN_IF_ERROR(ChargeRowValue(offset, row[i], charge));
    if (portal.IsBinaryColumn(i)) {
      AppendBinary(columns[i].type, row[i], output);
    } else {
      AppendText(context_.GetEvaluationContext(), row[i], output);
    }
    StoreBigEndian(&output[offset - sizeof(int32_t)], static_cast<int32_t>(output.size() - offset));
  }
  return connection.FinishMessage();
}

void StatementRunner::SendCommandComplete(const Portal& portal, uint64_t sent_row_count) {
  ClientConnection& connection = context_.GetConnection();
  if (!portal.plan) return connection.SendCommandComplete(portal.utility_tag);
  const CommandKind command = portal.plan->command;
  if (command == CommandKind::kExplain) return connection.SendCommandComplete("EXPLAIN");
  static constexpr std::string_view kTagPrefixes[] = {"SELECT ", "INSERT 0 ", "UPDATE ", "DELETE "};
  const fmt::format_int count(GetPortalColumns(portal) != nullptr ? sent_row_count
                                                                  : portal.written_row_count);
  fmt::basic_memory_buffer<char, 32> tag;
  tag.append(kTagPrefixes[static_cast<size_t>(command)]);
  tag.append(count.data(), count.data() + count.size());
  connection.SendCommandComplete({tag.data(), tag.size()});
}

Status StatementRunner::CommitImplicitTransaction(const Portal* current_portal) {
  TransactionBlock& block = context_.GetBlock();
  if (block.IsInBlock()) return MakeOkStatus();
  RETURN_IF_ERROR(portals_.CloseBeforeCommit(current_portal));
  return block.GetState() == BlockState::kIdle ? MakeOkStatus()
                                               : block.Commit(context_.MakeStatementOptions());
}

void StatementRunner::AbortTransaction() {
  TransactionBlock& block = context_.GetBlock();
  // In a block, ROLLBACK or ROLLBACK TO SAVEPOINT decides which of the other portals remain.
  if (block.IsInBlock()) {
    portals_.CloseRunningPortal();
  } else {
    portals_.CloseBeforeRollback(nullptr);
  }
  block.Abort();
}

}  // namespace tallydb::sql
