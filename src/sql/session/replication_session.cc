#include "sql/session/replication_session.h"

#include "sql/publication/change_sender.h"
#include "sql/publication/replication_command.h"
#include "sql/publication/slot_commands.h"
#include "sql/session/wire_row.h"
#include "transaction/node_context.h"

namespace tallydb::sql {
namespace {

class ClientConsumerStream final : public ConsumerStream {
 public:
  explicit ClientConsumerStream(ClientConnection& connection) : connection_(connection) {}

  Status BeginStream() override { return connection_.BeginCopyBoth(); }
  Status SendMessage(std::string_view header, std::string_view body) override {
    connection_.BeginCopyData().append(header).append(body);
    return connection_.FinishMessage();
  }
  Status FlushMessages() override { return connection_.FlushOutput(); }
  void SetWaitCallback(const std::function<Status()>* callback) override {
    connection_.SetWriteWaitCallback(callback);
  }
  Result<std::optional<std::string_view>> PollMessage() override {
    ASSIGN_OR_RETURN(const bool has_input, connection_.PollCopyData());
    if (!has_input) return std::optional<std::string_view>();
    ASSIGN_OR_RETURN(const std::string_view body, connection_.ReadCopyData());
    return std::optional(body);
  }

 private:
  ClientConnection& connection_;
};

// A NULL field has the type text.
Status SendSingleRow(SessionContext& context, std::string_view tag,
                     std::initializer_list<std::pair<std::string_view, Value>> named_values) {
  std::vector<FieldDescription> fields;
  std::vector<Value> row;
  for (const auto& [name, value] : named_values) {
    const TypeId type = value.IsNull() ? TypeId::kText : value.GetType();
    fields.push_back(
        {.name = name, .type_oid = GetTypeOid(type), .type_size_bytes = GetTypeSizeBytes(type)});
    row.push_back(value);
  }
  ClientConnection& connection = context.GetConnection();
  connection.SendRowDescription(fields);
  LargeValueCharge charge;
  RETURN_IF_ERROR(AppendWireRow(
      context.GetEvaluationContext(), /*columns=*/{}, row, [](size_t) { return false; }, charge,
      connection.BeginDataRow()));
  RETURN_IF_ERROR(connection.FinishMessage());
  connection.SendCommandComplete(tag);
  return {};
}

}  // namespace

Result<bool> ReplicationSession::TryRunCommand(std::string_view text) {
  exported_snapshot_.reset();
  ASSIGN_OR_RETURN(const auto command, ParseReplicationCommand(text));
  if (!command) return false;
  context_.GetActivity().ReportReplicationCommand(text);
  RETURN_IF_ERROR(context_.GetBlock().CheckNotFailed());
  RETURN_IF_ERROR(context_.GetTransactionCatalog().RefreshCatalog());
  RETURN_IF_ERROR(CheckReplicationPrivilege(context_.GetCatalog(), context_.GetSessionRoleId()));
  context_.GetAudit().RecordReplicationCommand(text);
  StatementScope statement(context_.GetTransactionConnection());
  switch (command->kind) {
    case ReplicationCommand::Kind::kIdentifySystem:
      RETURN_IF_ERROR(IdentifySystem());
      break;
    case ReplicationCommand::Kind::kCreateSlot:
      statement.SetOptions(context_.MakeStatementOptions());
      RETURN_IF_ERROR(RunCreateSlot(*command, statement));
      break;
    case ReplicationCommand::Kind::kDropSlot:
      RETURN_IF_ERROR(DropSlot(context_.GetNode().replication_slots, statement, command->slot_name,
                               command->should_wait));
      context_.GetConnection().SendCommandComplete("DROP_REPLICATION_SLOT");
      break;
    case ReplicationCommand::Kind::kStartReplication:
      RETURN_IF_ERROR(StartReplication(*command, statement));
      break;
  }
  return true;
}

Status ReplicationSession::IdentifySystem() {
  ASSIGN_OR_RETURN(const auto view, context_.GetTransactionConnection().WaitForDependencies());
  const std::string system_id = std::to_string(context_.GetNode().replication_slots.GetHistoryId());
  const std::string position = FormatLsn(GetEndLsn(view->applied_index));
  return SendSingleRow(context_, "IDENTIFY_SYSTEM",
                       {{"systemid", Value::MakeText(system_id)},
                        {"timeline", Value::MakeInt4(1)},
                        {"xlogpos", Value::MakeText(position)},
                        {"dbname", Value::MakeText(context_.GetDatabaseName())}});
}

Status ReplicationSession::RunCreateSlot(const ReplicationCommand& command,
                                         StatementScope& statement) {
  using enum ReplicationCommand::SnapshotAction;
  TransactionConnection& connection = context_.GetTransactionConnection();
  if (command.snapshot_action == kExport) {
    RETURN_IF_ERROR(context_.GetBlock().CheckOutsideTransaction(
        "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export')"));
  } else if (command.snapshot_action == kUse) {
    if (!context_.GetBlock().IsInBlock()) {
      return {StatusCode::kNoActiveSqlTransaction,
              "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be called inside a transaction"};
    }
    RETURN_IF_ERROR(connection.GetTransaction().CheckCanImportSnapshot());
  }
  ASSIGN_OR_RETURN(const auto view,
                   CreateSlot(context_.GetNode().replication_slots, statement, command.slot_name,
                              command.plugin_name, command.is_temporary,
                              context_.GetSystemState().HasCatalogChanges()));
  if (command.snapshot_action == kUse) connection.GetTransaction().ImportSnapshot(view);
  if (command.snapshot_action == kExport)
    exported_snapshot_ = connection.GetNode().exported_snapshots.AddSnapshot(connection, view);
  const std::string position = FormatLsn(GetEndLsn(view->applied_index));
  return SendSingleRow(
      context_, "CREATE_REPLICATION_SLOT",
      {{"slot_name", Value::MakeText(command.slot_name)},
       {"consistent_point", Value::MakeText(position)},
       {"snapshot_name", exported_snapshot_ ? Value::MakeText(exported_snapshot_->name) : Value()},
       {"output_plugin", Value::MakeText(command.plugin_name)}});
}

Status ReplicationSession::StartReplication(const ReplicationCommand& command,
                                            StatementScope& statement) {
  const EvaluationContext& evaluation = context_.GetEvaluationContext();
  RETURN_IF_ERROR(context_.GetBlock().CheckOutsideTransaction("START_REPLICATION"));
  if (command.options.is_binary && evaluation.client_encoding != nullptr)
    return MakeUnsupportedError("the option binary with a client_encoding other than UTF8");
  context_.StopTimeoutOutsideStatement();
  ClientConnection& connection = context_.GetConnection();
  ClientConsumerStream stream(connection);
  StreamRequest request{command.slot_name, command.start_lsn, command.options,
                        context_.GetProcessId()};
  ASSIGN_OR_RETURN(request.options.search_path, context_.GetSetting("search_path"));
  RETURN_IF_ERROR(
      SendChanges(request, context_.GetNode().replication_slots, statement, evaluation, stream));
  connection.SendCopyDone();
  connection.SendCommandComplete("COPY 0");
  connection.SendCommandComplete("START_REPLICATION");
  return {};
}

}  // namespace tallydb::sql
