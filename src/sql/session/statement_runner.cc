#include "sql/session/statement_runner.h"

#include <absl/container/inlined_vector.h>

#include "sql/parser/option_list.h"
#include "sql/session/schema_command.h"
#include "sql/session/setting_statements.h"
#include "sql/session/transaction_statements.h"
#include "sql/session/wire_row.h"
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

bool IsWriteStatement(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT) {
    bool is_analyze = false;
    for (const ParseNode* item : PARSE_LIST(*node.explain_stmt, options)) {
      if (std::string_view(item->def_elem->defname) != "analyze") continue;
      const Result<bool> is_enabled = GetOptionBoolean(*item->def_elem);
      is_analyze = is_enabled.IsOk() && *is_enabled;
    }
    return is_analyze && IsWriteStatement(*node.explain_stmt->query);
  }
  if (const ParseNode* query = FindInnerQuery(node);
      query != nullptr && node.node_case != PG_QUERY__NODE__NODE_PREPARE_STMT)
    return IsWriteStatement(*query);
  if (node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
    const PgQuery__WithClause* clause = node.select_stmt->with_clause;
    return clause != nullptr &&
           std::ranges::any_of(PARSE_LIST(*clause, ctes), [](const ParseNode* item) {
             return IsWriteStatement(*item->common_table_expr->ctequery);
           });
  }
  return node.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_DELETE_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_MERGE_STMT ||
         (node.node_case == PG_QUERY__NODE__NODE_COPY_STMT && node.copy_stmt->is_from);
}

}  // namespace

Status CheckResultFormatCount(size_t format_count, size_t column_count) {
  if (format_count <= 1 || format_count == column_count) return MakeOkStatus();
  return MakeError(StatusCode::kProtocolViolation,
                   "bind message has {} result formats but query has {} columns", format_count,
                   column_count);
}

Status StatementRunner::AddStatement(std::string_view name, ParsedStatementPointer parsed) {
  if (!name.empty() && named_statements_.size() == kMaximumPreparedStatementCount) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "a session can have at most {} prepared statements",
                     kMaximumPreparedStatementCount);
  }
  ASSIGN_OR_RETURN(auto statement, PreparedStatement::Create(context_, std::move(parsed)));
  if (!name.empty()) RETURN_IF_ERROR(context_.AdmitRetainedObject(named_statements_.size()));
  if (statement->ShouldUnloadWhenIdle()) loaded_large_statements_.push_back(statement);
  if (name.empty()) {
    unnamed_statement_ = std::move(statement);
  } else if (!named_statements_.emplace(name, std::move(statement)).second) {
    return MakeError(StatusCode::kDuplicatePreparedStatement,
                     "prepared statement \"{}\" already exists", name);
  }
  return MakeOkStatus();
}

Result<std::shared_ptr<PreparedStatement>> StatementRunner::FindStatement(std::string_view name) {
  const auto entry = named_statements_.find(absl::string_view(name.data(), name.size()));
  if (name.empty() ? !unnamed_statement_ : entry == named_statements_.end()) {
    return MakeError(StatusCode::kInvalidSqlStatementName,
                     "prepared statement \"{}\" does not exist", name);
  }
  std::shared_ptr<PreparedStatement> statement = name.empty() ? unnamed_statement_ : entry->second;
  if (statement->IsUnloaded()) {
    RETURN_IF_ERROR(statement->Load());
    loaded_large_statements_.push_back(statement);
  }
  return statement;
}

void StatementRunner::RemoveStatement(std::string_view name) {
  if (name.empty()) return unnamed_statement_.reset();
  named_statements_.erase(std::string(name));
}

void StatementRunner::UnloadLargeStatements() {
  std::erase_if(loaded_large_statements_, [&](const std::weak_ptr<PreparedStatement>& entry) {
    const auto statement = entry.lock();
    if (!statement || !statement->ShouldUnloadWhenIdle()) return true;
    if (portals_.UsesStatement(*statement)) return false;
    statement->Unload();
    return true;
  });
}

Status StatementRunner::CheckStatementIsAllowed(const ParsedStatement* statement) const {
  const TransactionBlock& block = context_.GetBlock();
  if (block.GetState() != BlockState::kFailed ||
      (statement != nullptr && IsTransactionExitStatement(statement->GetNode()))) {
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
    const auto target = FindStatement(node.execute_stmt->name);
    if (target.IsOk()) return GetPlanColumns((*target)->GetPlan().get());
    if (target.GetStatus().GetCode() != StatusCode::kInvalidSqlStatementName)
      return target.GetStatus();
  }
  if (node.node_case == PG_QUERY__NODE__NODE_FETCH_STMT && !node.fetch_stmt->ismove) {
    const auto cursor = portals_.Find(node.fetch_stmt->portalname);
    if (cursor.IsOk() && (*cursor)->statement->IsShow())
      return DescribeResult(*(*cursor)->statement, storage);
    if (cursor.IsOk()) return GetPlanColumns((*cursor)->statement->GetPlan().get());
  }
  return nullptr;
}

Status StatementRunner::SendDescription(const PreparedStatement& statement, const Portal* portal) {
  ColumnList storage;
  ASSIGN_OR_RETURN(const ColumnList* columns, DescribeResult(statement, storage));
  if (columns != nullptr) RETURN_IF_ERROR(context_.GetBlock().CheckNotFailed());
  if (portal == nullptr) {
    std::vector<uint32_t> type_oids;
    for (const auto& type : statement.GetParameterTypes()) type_oids.push_back(GetTypeOid(type));
    context_.GetConnection().SendParameterDescription(type_oids);
  }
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

Status StatementRunner::UpdateBindingsBeforeWrite(const ParseNode& node) {
  if (!context_.GetTransactionCatalog().GetChanges().can_outdate_bindings ||
      !IsWriteStatement(node) || context_.HasCurrentStatement()) [[likely]]
    return MakeOkStatus();
  return UpdateIndexBindings(context_, portals_);
}

Status StatementRunner::Start(Portal& portal) {
  if (portal.state == Portal::State::kReady) {
    const ParsedStatement& parsed = *portal.statement->GetParsed();
    const ParseNode& node = parsed.GetNode();
    portal.state = Portal::State::kStarted;
    RETURN_IF_ERROR(UpdateBindingsBeforeWrite(node));
    if (parsed.IsQuery()) {
      RETURN_IF_ERROR(
          portal.StartQuery([&] { return portal.statement->LockAndAuthorize(context_); }));
    } else if (node.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT) {
      RETURN_IF_ERROR(StartPreparedStatement(portal, *node.execute_stmt));
    } else if (node.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT) {
      ASSIGN_OR_RETURN(portal.utility_tag, ExecuteTransactionStatement(context_, portals_, portal));
    } else {
      ASSIGN_OR_RETURN(portal.utility_tag, ExecuteUtility(portal));
    }
  }
  if (portal.query.HasBegun() && portal.plan && portal.plan->command == CommandKind::kCall) {
    RETURN_IF_ERROR(routine_host_.RunCallStatement(portal));
  }
  context_.GetBlock().RecordExecution();
  return MakeOkStatus();
}

Result<uint64_t> StatementRunner::SendRows(Portal& portal, uint64_t maximum_row_count) {
  const ColumnList* columns = GetPortalColumns(portal);
  if (columns != nullptr) {
    RETURN_IF_ERROR(CheckResultFormatCount(portal.result_formats.size(), columns->size()));
  } else if (portal.state == Portal::State::kFinished) {
    return Status(StatusCode::kObjectNotInPrerequisiteState, "portal cannot be run again");
  }
  return portal.VisitRows(maximum_row_count, [&](std::span<const Value> row) {
    return SendRow(portal, *columns, row);
  });
}

Status StatementRunner::SendRow(const Portal& portal, const ColumnList& columns,
                                std::span<const Value> row) {
  ClientConnection& connection = context_.GetConnection();
  LargeValueCharge charge;
  const auto is_binary = [&](size_t index) { return portal.IsBinaryColumn(index); };
  RETURN_IF_ERROR(AppendWireRow(context_.GetEvaluationContext(), columns, row, is_binary, charge,
                                connection.BeginDataRow()));
  return connection.FinishMessage();
}

StatementRunner::CommandTag StatementRunner::MakeCommandTag(const Portal& portal,
                                                            uint64_t sent_row_count) {
  static constexpr std::string_view kCommandNames[] = {"SELECT", "INSERT 0", "UPDATE", "DELETE",
                                                       "MERGE",  "EXPLAIN",  "CALL"};
  CommandTag tag;
  tag.append(portal.plan ? kCommandNames[static_cast<size_t>(portal.plan->command)]
                         : std::string_view(portal.utility_tag));
  if (portal.plan ? portal.plan->command < CommandKind::kExplain
                  : portal.queue && portal.utility_tag == "FETCH") {
    const fmt::format_int count(GetPortalColumns(portal) != nullptr ? sent_row_count
                                                                    : portal.query.GetRowCount());
    tag.push_back(' ');
    tag.append(count.data(), count.data() + count.size());
  }
  return tag;
}

Status StatementRunner::CommitImplicitTransaction() {
  return context_.GetBlock().IsInBlock() ? MakeOkStatus() : CommitTransaction(context_, portals_);
}

void StatementRunner::AbortTransaction() {
  portals_.StopAfterError();
  context_.GetBlock().Abort();
}

void StatementRunner::ListHotMemory(PrefetchList& list) const {
  portals_.ListHotMemory(list);
  context_.GetSequences().ListHotMemory(list);
  // One transaction would use only a small share of more statements.
  constexpr size_t kMaximumPrefetchedStatementCount = 10;
  if (named_statements_.size() > kMaximumPrefetchedStatementCount) return;
  for (const auto& entry : named_statements_) {
    list.AddObject(&entry);
    list.AddObject(entry.second.get());
  }
}

}  // namespace tallydb::sql
