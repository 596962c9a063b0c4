#include "sql/session/protocol_session.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "base/interrupt_scope.h"
#include "engine/keyspace.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/routines/value_converter.h"
#include "sql/session/replication_session.h"
#include "sql/session/simple_query.h"
#include "sql/session/statement_classification.h"
#include "sql/session/statement_runner.h"
#include "sql/session/temporary_objects.h"
#include "sql/session/transaction_statements.h"
#include "sql/types/binary_format.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

Status CheckFormatCodes(std::span<const int16_t> formats) {
  for (const int16_t format : formats) {
    if (format != 0 && format != 1) {
      return MakeError(StatusCode::kInvalidParameterValue, "unsupported format code: {}", format);
    }
  }
  return MakeOkStatus();
}

// Returns 0 for a statement that is not a query.
size_t GetResultColumnCount(const PreparedStatement& statement) {
  const auto& plan = statement.GetPlan();
  return plan && plan->returns_rows ? plan->result_columns.size() : 0;
}

// Does not depend on the version of `type`: a composite type can gain a field of a domain.
bool CanContainDomain(const Type& type) {
  return IsUserDefinedType(type) && type.descriptor->kind != TypeKind::kEnum;
}

class ProtocolSession final : public Session, private InterruptSource {
 public:
  ProtocolSession(std::unique_ptr<SessionContext> context, bool is_replication)
      : context_(std::move(context)),
        runner_(*context_),
        simple_query_runner_(*context_, runner_),
        replication_(is_replication ? std::make_unique<ReplicationSession>(*context_) : nullptr) {}

  Status ExecuteSimpleQuery(std::string_view text) override {
    return HandleMessage([&]() -> Status {
      runner_.RemoveStatement("");
      std::string decoded_text;
      RETURN_IF_ERROR(DecodeClientText(text, decoded_text));
      context_->SetSimpleQueryText(text);
      if (replication_) [[unlikely]] {
        ASSIGN_OR_RETURN(const bool is_command, replication_->TryRunCommand(text));
        if (is_command) return {};
      }
      return simple_query_runner_.Run(text);
    });
  }

  Status Parse(std::string_view statement_name, std::string_view text,
               std::span<const uint32_t> parameter_type_oids) override {
    // After an error, a Bind must not find the statement that this one was to replace.
    if (statement_name.empty()) runner_.RemoveStatement("");
    return HandleMessage([&]() -> Status {
      std::string decoded_name;
      RETURN_IF_ERROR(DecodeName(statement_name, decoded_name));
      absl::InlinedVector<Type, 16> types;
      for (const Oid oid : parameter_type_oids) {
        if (oid >= ToInteger(kFirstUserKeyspace))
          RETURN_IF_ERROR(context_->GetTransactionCatalog().RefreshCatalog());
        const std::optional<Type> type = oid == 0 ? Type() : context_->GetCatalog().FindType(oid);
        if (!type) return MakeUnsupportedError(fmt::format("the parameter type with OID {}", oid));
        types.push_back(*type);
      }
      std::string decoded_text;
      RETURN_IF_ERROR(DecodeClientText(text, decoded_text));
      ASSIGN_OR_RETURN(auto parsed, ParseStatement(text, {types.data(), types.size()}));
      if (parsed) {
        RETURN_IF_ERROR(runner_.CheckStatementIsAllowed(parsed.get()));
        context_->GetActivity().ReportActive(parsed);
        is_execution_admitted_ = false;
        RETURN_IF_ERROR(AdmitAnalysis(*context_, *parsed));
      }
      return runner_.AddStatement(statement_name, std::move(parsed));
    });
  }

  Status Bind(const BindRequest& encoded_request) override {
    return HandleMessage([&]() -> Status {
      BindRequest request = encoded_request;
      std::string statement_name;
      std::string portal_name;
      RETURN_IF_ERROR(DecodeName(request.statement_name, statement_name));
      RETURN_IF_ERROR(DecodeName(request.portal_name, portal_name));
      ASSIGN_OR_RETURN(auto statement, runner_.FindStatement(request.statement_name));
      RETURN_IF_ERROR(CheckBindRequest(request, *statement));
      RETURN_IF_ERROR(runner_.CheckStatementIsAllowed(statement->GetParsed().get()));
      ASSIGN_OR_RETURN(const auto portal,
                       runner_.GetPortals().Open(request.portal_name, std::move(statement)));
      portal->result_formats.assign(request.result_formats.begin(), request.result_formats.end());
      return portal->Run([&] { return BindPortal(request, *portal); });
    });
  }

  Status DescribeStatement(std::string_view statement_name) override {
    return HandleMessage([&]() -> Status {
      std::string decoded_name;
      RETURN_IF_ERROR(DecodeName(statement_name, decoded_name));
      ASSIGN_OR_RETURN(const auto statement, runner_.FindStatement(statement_name));
      if (GetResultColumnCount(*statement) > 0) RETURN_IF_ERROR(ValidateDescription(*statement));
      return runner_.SendDescription(*statement, nullptr);
    });
  }

  Status DescribePortal(std::string_view portal_name) override {
    return HandleMessage([&]() -> Status {
      std::string decoded_name;
      RETURN_IF_ERROR(DecodeName(portal_name, decoded_name));
      ASSIGN_OR_RETURN(const auto portal, runner_.GetPortals().Find(portal_name));
      return runner_.SendDescription(*portal->statement, portal.get());
    });
  }

  Status Execute(std::string_view portal_name, uint32_t maximum_row_count) override {
    return HandleMessage([&]() -> Status {
      std::string decoded_name;
      RETURN_IF_ERROR(DecodeName(portal_name, decoded_name));
      ASSIGN_OR_RETURN(const auto portal, runner_.GetPortals().Find(portal_name));
      Status status =
          ExecutePortal(*portal, maximum_row_count == 0 ? UINT64_MAX : maximum_row_count);
      if (portal->is_orphaned && !ShouldKeepOrphanedPortal(*portal))
        runner_.GetPortals().Close(portal_name);
      return status;
    });
  }

  void CloseStatement(std::string_view name) override {
    std::string decoded_name;
    if (DecodeName(name, decoded_name).IsOk()) runner_.RemoveStatement(name);
  }
  void ClosePortal(std::string_view name) override {
    std::string decoded_name;
    if (DecodeName(name, decoded_name).IsOk()) runner_.GetPortals().Close(name);
  }

  Status Sync() override {
    return HandleMessage([&] { return runner_.CommitImplicitTransaction(); });
  }

  void DropTemporaryObjects() override {
    GetStatementAdmission().EndStatement();  // The client can have left before its Sync.
    context_->GetNode().replication_slots.DropTemporarySlots(context_->GetTransactionConnection());
    if (!context_->GetTransactionCatalog().GetTemporarySchema().is_committed) return;
    RollbackTransaction(*context_, runner_.GetPortals());
    DropOwnTemporaryObjects(*context_);
  }

  void AbortTransaction() override { runner_.AbortTransaction(); }

  TransactionStatus FinishCommandCycle() override {
    is_in_command_cycle_ = is_execution_admitted_ = false;
    GetStatementAdmission().EndStatement();
    confirmed_commit_index_ = context_->GetTransactionConnection().GetOwnCommitIndex();
    CompleteCommand();
    context_->GetActivity().ReportIdle();
    context_->ReportChangedParameters();
    context_->GetBlock().SendReceivedNotifications();
    runner_.UnloadLargeStatements();
    const BlockState state = context_->GetBlock().GetState();
    if (state == BlockState::kIdle) GetMemoryAccount().Reset();
    if (state == BlockState::kFailed) return TransactionStatus::kFailed;
    return state == BlockState::kIdle ? TransactionStatus::kIdle : TransactionStatus::kInBlock;
  }

  Status WaitForReplyBarrier() override {
    Status status;
    if (!GetReplyBarrier().IsPassed()) {
      context_->GetActivity().BeginReplicationWait();
      status = GetReplyBarrier().Wait();
    }
    context_->GetActivity().EndReplicationWait();
    return status;
  }
  void SendNotifications() override {
    if (!is_in_command_cycle_) context_->GetBlock().SendReceivedNotifications();
  }

  const CharacterEncoding* GetClientEncoding() const override {
    return context_->GetEvaluationContext().client_encoding;
  }

  void ListReplyMemory(PrefetchList& list) const override {
    list.AddObject(this);
    list.AddObject(&context_->GetTransactionConnection());
    list.AddObject(&context_->GetActivity());
    list.AddObject(&context_->GetSettings());
    list.AddObject(&context_->GetBlock());
    list.AddObject(context_->GetSettings().Get().get());
  }
  void ListHotMemory(PrefetchList& list) const override {
    list.AddObject(context_.get());
    list.AddRange(context_->GetOpenStatements().data(), sizeof(void*));
    context_->GetTransactionConnection().ListHotMemory(list);
    runner_.ListHotMemory(list);
  }
  bool HoldsContendedLock() const override {
    return context_->GetTransactionConnection().HoldsContendedLock();
  }
  bool HasOpenTransaction() const override {
    return context_->GetTransactionConnection().IsInTransaction();
  }
  bool HasCommittedInCycle() const override {
    return context_->GetTransactionConnection().GetOwnCommitIndex() != confirmed_commit_index_;
  }
  bool IsReplyBarrierPassed() override { return GetReplyBarrier().IsPassed(); }
  void NotifyAtReplyBarrier(StatusCallback callback) override {
    context_->GetActivity().BeginReplicationWait();
    GetReplyBarrier().Notify(std::move(callback));
  }

  Duration GetIdleTimeout() const override {
    const SettingValues& settings = *context_->GetSettings().Get();
    if (context_->GetBlock().GetState() != BlockState::kIdle)
      return settings.idle_in_transaction_timeout;
    return is_in_command_cycle_ ? Duration::zero() : settings.idle_session_timeout;
  }

  Status MakeIdleTimeoutError() const override {
    if (context_->GetBlock().GetState() != BlockState::kIdle) {
      return {StatusCode::kIdleInTransactionSessionTimeout,
              "terminating connection due to idle-in-transaction timeout"};
    }
    return {StatusCode::kIdleSessionTimeout, "terminating connection due to idle-session timeout"};
  }

  void SetPrefersEntryConfirmation(bool prefers_entry) override {
    GetReplyBarrier().SetPrefersEntryConfirmation(prefers_entry);
  }

  int32_t GetProcessId() const override { return context_->GetProcessId(); }
  void Cancel() override { context_->Cancel(); }
  void DiscardCancellation() override { context_->GetTransactionConnection().ClearInterrupt(); }
  bool IsSuperuser() const override {
    return context_->GetCatalog().IsSuperuser(context_->GetRoleId());
  }

 private:
  Status PollInterrupts() override {
    return StatementWaiter(context_->GetTransactionConnection(), context_->MakeStatementOptions())
        .PollInterrupts();
  }

  Status HandleMessage(const auto& handle) {
    GetReplyBarrier().BeginRequest();
    const absl::Cleanup end_request = [this] { GetReplyBarrier().EndRequest(); };
    if (!std::exchange(is_in_command_cycle_, true))
      context_->GetTransactionConnection().ClearInterrupt();
    context_->BeginMessage();
    GetMemoryAccount().StartMeasuring();
    current_wait_event = &context_->GetActivity().GetWaitEvent();
    current_statement_admission = &GetStatementAdmission();
    fiber_interrupt_state.source = this;
    Status status = handle();
    fiber_interrupt_state.source = nullptr;
    if (!status.IsOk()) [[unlikely]] {
      context_->GetActivity().ReportFailure(status);
      runner_.AbortTransaction();
    }
    current_statement_admission = nullptr;
    current_wait_event = nullptr;
    GetMemoryAccount().StopMeasuring();
    return status;
  }

  void CompleteCommand() {
    context_->StopTimeoutOutsideStatement();
    context_->GetBlock().ClearSuspendedWrites();
  }

  // Unless the client uses UTF-8, makes `text` a view of its conversion in `buffer`.
  Status DecodeClientText(std::string_view& text, std::string& buffer) const {
    if (GetClientEncoding() == nullptr) [[likely]]
      return MakeOkStatus();
    ASSIGN_OR_RETURN(buffer, DecodeText(*GetClientEncoding(), text));
    text = buffer;
    return MakeOkStatus();
  }

  // pg_prepared_statements and pg_cursors return names as text.
  Status DecodeName(std::string_view& name, std::string& buffer) const {
    if (name.empty()) return MakeOkStatus();
    RETURN_IF_ERROR(DecodeClientText(name, buffer));
    return ValidateUtf8(name);
  }

  MemoryAccount& GetMemoryAccount() {
    return context_->GetTransactionConnection().GetMemoryAccount();
  }
  StatementAdmission& GetStatementAdmission() {
    return context_->GetTransactionConnection().GetStatementAdmission();
  }
  ReplyBarrier& GetReplyBarrier() { return context_->GetTransactionConnection().GetReplyBarrier(); }

  // As in PostgreSQL, only a new compilation fixes the snapshot of the transaction.
  Status ValidateDescription(PreparedStatement& statement) {
    RETURN_IF_ERROR(context_->GetBlock().CheckNotFailed());
    // The reply reveals the catalog, and so waits for the reply barrier.
    RETURN_IF_ERROR(ScopedStatement(*context_).GetScope().GetReader().ReadLatestView().GetStatus());
    TransactionCatalog& catalog = context_->GetTransactionCatalog();
    RETURN_IF_ERROR(catalog.RefreshCatalog());
    if (statement.GetPlan()->catalog == catalog.Get() &&
        context_->GetTransactionConnection().IsOnPrimary())
      return MakeOkStatus();
    context_->GetActivity().ReportActive(statement.GetParsed());
    is_execution_admitted_ = false;
    RETURN_IF_ERROR(AdmitAnalysis(*context_, *statement.GetParsed()));
    return statement.Analyze(*context_);
  }

  // As in PostgreSQL, a SELECT reads the snapshot of its Bind, and a write that of its Execute.
  Status BindPortal(const BindRequest& request, Portal& portal) {
    PreparedStatement& statement = *portal.statement;
    if (!statement.GetPlan()) {
      if (request.parameter_values.empty()) return MakeOkStatus();
      RETURN_IF_ERROR(
          ScopedStatement(*context_).BeginAnalysis());  // A parameter can name a relation.
      std::vector<Type> types = statement.GetParameterTypes();
      for (Type& type : types) {  // An enum can have gained a label.
        if (IsUserDefinedType(type))
          type = context_->GetCatalog().FindType(GetTypeOid(type)).value_or(type);
      }
      return BindParameters(request, types, portal);
    }
    context_->GetActivity().ReportActive(statement.GetParsed());
    RETURN_IF_ERROR(AdmitExecution(*context_, *statement.GetParsed(), [&] {
      uint64_t hash = 0;
      for (const auto& value : request.parameter_values) hash = absl::HashOf(hash, value);
      return hash;
    }));
    is_execution_admitted_ = true;
    if (!request.is_executed_next && !IsResumable(*statement.GetPlan())) {
      RETURN_IF_ERROR(statement.Analyze(*context_));
      return BindParameters(request, statement.GetParameterTypes(), portal);
    }
    const auto bind_parameters = [&]() -> Status {
      RETURN_IF_ERROR(statement.UpdatePlan(*context_));  // An enum can have gained a label.
      return BindParameters(request, statement.GetParameterTypes(), portal);
    };
    // A domain check that reads a table must not take the query's snapshot before its locks.
    const bool binds_before_query =
        std::ranges::any_of(statement.GetParameterTypes(), CanContainDomain);
    if (binds_before_query) {
      RETURN_IF_ERROR(ScopedStatement(*context_).BeginAnalysis());
      RETURN_IF_ERROR(bind_parameters());
    }
    const auto bind = [&]() -> Status {
      if (!binds_before_query) RETURN_IF_ERROR(bind_parameters());
      return statement.LockAndAuthorize(*context_);
    };
    return request.is_executed_next ? portal.StartQuery(bind) : portal.StartCursor(bind);
  }

  static Status CheckBindRequest(const BindRequest& request, const PreparedStatement& statement) {
    const size_t parameter_count = statement.GetParameterTypes().size();
    const size_t value_count = request.parameter_values.size();
    const size_t format_count = request.parameter_formats.size();
    if (value_count != parameter_count) {
      return MakeError(
          StatusCode::kProtocolViolation,
          "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
          value_count, request.statement_name, parameter_count);
    }
    if (format_count > 1 && format_count != value_count) {
      return MakeError(StatusCode::kProtocolViolation,
                       "bind message has {} parameter formats but {} parameters", format_count,
                       value_count);
    }
    if (const size_t column_count = GetResultColumnCount(statement); column_count > 0) {
      RETURN_IF_ERROR(CheckResultFormatCount(request.result_formats.size(), column_count));
    }
    RETURN_IF_ERROR(CheckFormatCodes(request.parameter_formats));
    return CheckFormatCodes(request.result_formats);
  }

  Status BindParameters(const BindRequest& request, const std::vector<Type>& types,
                        Portal& portal) {
    if (types.empty()) return MakeOkStatus();
    EvaluationContext evaluation = context_->GetEvaluationContext();
    evaluation.arena = &portal.arena;
    portal.parameters.resize(types.size());
    portal.RecordBoundTypes(types);
    std::string decoded_text;
    const std::span<const int16_t> formats = request.parameter_formats;
    for (size_t i = 0; i < types.size(); ++i) {
      if (!request.parameter_values[i]) continue;
      std::string_view bytes = *request.parameter_values[i];
      Value value;
      if (!formats.empty() && formats[formats.size() == 1 ? 0 : i] != 0) {
        RETURN_IF_ERROR(ParseBinary(evaluation, types[i], bytes, value));
      } else {
        RETURN_IF_ERROR(DecodeClientText(bytes, decoded_text));
        RETURN_IF_ERROR(ValidateUtf8(bytes));
        RETURN_IF_ERROR(ParseText(evaluation, types[i], bytes, value));
      }
      portal.parameters[i] = value.CopyTo(portal.arena);
    }
    return std::ranges::any_of(types, CanContainDomain) ? CheckParameterDomains(portal)
                                                        : MakeOkStatus();
  }

  // Covers NULL, and the parameters that the execution does not evaluate.
  Status CheckParameterDomains(const Portal& portal) {
    ScopedStatement statement(*context_);
    RETURN_IF_ERROR(statement.Begin());
    RoutineHost& host = context_->GetRoutineHost();
    Arena arena;
    ValueConverter converter(arena);
    for (size_t i = 0; i < portal.bound_types.size(); ++i) {
      const Type& type = portal.bound_types[i];
      const Value& value = portal.parameters[i];
      if (!HasDomainConstraints(context_->GetCatalog(), type)) continue;
      if (!value.IsNull())
        RETURN_IF_ERROR(converter.CheckNestedDomains(host, value, GetBaseType(type)));
      RETURN_IF_ERROR(converter.CheckDomain(host, value, type));
    }
    return MakeOkStatus();
  }

  // A suspended portal has stored its rows, and a command that commits internally ends in a new
  // transaction. Such a portal is closed at the next commit or rollback.
  bool ShouldKeepOrphanedPortal(const Portal& portal) {
    if (portal.state != Portal::State::kFinished) return portal.state == Portal::State::kStarted;
    const ParsedStatementPointer& parsed = portal.statement->GetParsed();
    return parsed && parsed->GetNode().node_case != PG_QUERY__NODE__NODE_TRANSACTION_STMT &&
           (context_->GetBlock().HasExecuted() || runner_.GetPortals().FollowsMaintenanceCommand());
  }

  Status ExecutePortal(Portal& portal, uint64_t maximum_row_count) {
    const ParsedStatementPointer& parsed = portal.statement->GetParsed();
    if (!parsed && !portal.is_cursor) {  // The cursor of a routine has only a plan.
      context_->GetConnection().SendEmptyQueryResponse();
      return MakeOkStatus();
    }
    RETURN_IF_ERROR(runner_.CheckStatementIsAllowed(parsed.get()));
    if (portal.is_holdable) RETURN_IF_ERROR(context_->GetBlock().EnsureStarted());
    // Only a portal that the preceding Bind has started is executing without being a cursor.
    if (parsed && (portal.is_cursor || !portal.query.IsExecuting()))
      context_->GetActivity().ReportActive(parsed);
    if (parsed) context_->GetAudit().RecordStatement(*parsed);
    if (!std::exchange(is_execution_admitted_, false) && parsed) {
      // The encoded parameters are gone, so the portal is assumed to have values of its own.
      RETURN_IF_ERROR(AdmitExecution(*context_, *parsed, [&]() -> uint64_t {
        return portal.parameters.empty() ? 0 : absl::HashOf(&portal);
      }));
    }
    return portal.Run([&]() -> Status {
      const bool is_first_execution = portal.state == Portal::State::kReady;
      RETURN_IF_ERROR(runner_.Start(portal));
      ASSIGN_OR_RETURN(const uint64_t row_count, runner_.SendRows(portal, maximum_row_count));
      context_->GetActivity().ReportCompletion(portal.GetAffectedRowCount(row_count));
      if (row_count == maximum_row_count) {
        if (is_first_execution && portal.plan)
          context_->GetBlock().RecordSuspendedWrites(portal.plan->tables);
        context_->GetConnection().SendPortalSuspended();
      } else {
        CompleteCommand();
        const auto tag = StatementRunner::MakeCommandTag(portal, row_count);
        context_->GetConnection().SendCommandComplete({tag.data(), tag.size()});
      }
      return MakeOkStatus();
    });
  }

  const std::unique_ptr<SessionContext> context_;
  StatementRunner runner_;
  SimpleQueryRunner simple_query_runner_;
  const std::unique_ptr<ReplicationSession> replication_;  // Null without replication=database.
  bool is_in_command_cycle_ = false;
  bool is_execution_admitted_ = false;  // The admission of the last Bind covers the next Execute.
  LogIndex confirmed_commit_index_{};   // At the last ReadyForQuery.
};

}  // namespace

std::unique_ptr<Session> CreateProtocolSession(std::unique_ptr<SessionContext> context,
                                               bool is_replication) {
  SessionContext& session_context = *context;
  auto session = std::make_unique<ProtocolSession>(std::move(context), is_replication);
  DropOrphanedTemporaryObjects(session_context);
  return session;
}

}  // namespace tallydb::sql
