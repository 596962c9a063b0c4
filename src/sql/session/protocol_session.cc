#include "sql/session/protocol_session.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "sql/session/simple_query.h"
#include "sql/session/statement_runner.h"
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

class ProtocolSession final : public Session {
 public:
  explicit ProtocolSession(std::unique_ptr<SessionContext> context)
      : context_(std::move(context)),
        runner_(*context_),
        simple_query_runner_(*context_, runner_) {}

  Status ExecuteSimpleQuery(std::string_view text) override {
    return HandleMessage([&] {
      runner_.RemoveStatement("");
      return simple_query_runner_.Run(text);
    });
  }

  Status Parse(std::string_view statement_name, std::string_view text,
               std::span<const uint32_t> parameter_type_oids) override {
    Status status = HandleMessage([&]() -> Status {
      absl::InlinedVector<TypeId, 16> types;
      for (const Oid oid : parameter_type_oids) {
        const std::optional<TypeId> type = oid == 0 ? TypeId::kUnknown : FindTypeByOid(oid);
        if (!type) return MakeUnsupportedError(fmt::format("the parameter type with OID {}", oid));
        types.push_back(*type);
      }
      ASSIGN_OR_RETURN(auto parsed, ParseStatement(text, {types.data(), types.size()}));
      RETURN_IF_ERROR(runner_.CheckStatementIsAllowed(parsed.get()));
      return runner_.AddStatement(statement_name, std::move(parsed));
    });
    // A later Bind must not find the statement that this one was to replace.
    if (!status.IsOk() && statement_name.empty()) runner_.RemoveStatement("");
    return status;
  }

  Status Bind(const BindRequest& request) override {
    return HandleMessage([&]() -> Status {
      ASSIGN_OR_RETURN(const auto* statement, runner_.FindStatement(request.statement_name));
      RETURN_IF_ERROR(runner_.CheckStatementIsAllowed((*statement)->GetParsed().get()));
      RETURN_IF_ERROR(CheckBindRequest(request, **statement));
      ASSIGN_OR_RETURN(const auto portal, runner_.GetPortals().Open(request.portal_name));
      portal->statement = *statement;
      portal->result_formats.assign(request.result_formats.begin(), request.result_formats.end());
      Status status = BindParameters(request, *portal);
      if (!status.IsOk()) runner_.GetPortals().Close(request.portal_name);
      return status;
    });
  }

  Status DescribeStatement(std::string_view statement_name) override {
    return HandleMessage([&]() -> Status {
      ASSIGN_OR_RETURN(const auto* statement, runner_.FindStatement(statement_name));
      RETURN_IF_ERROR(PrepareDescription(**statement));
      std::vector<uint32_t> type_oids;
      for (const TypeId type : (*statement)->GetParameterTypes()) {
        type_oids.push_back(GetTypeOid(type));
      }
      context_->GetConnection().SendParameterDescription(type_oids);
      return runner_.SendDescription(**statement, nullptr);
    });
  }

  Status DescribePortal(std::string_view portal_name) override {
    return HandleMessage([&]() -> Status {
      ASSIGN_OR_RETURN(const auto portal, runner_.GetPortals().Find(portal_name));
      RETURN_IF_ERROR(PrepareDescription(*portal->statement));
      return runner_.SendDescription(*portal->statement, portal.get());
    });
  }

  Status Execute(std::string_view portal_name, uint32_t maximum_row_count) override {
    return HandleMessage([&]() -> Status {
      ASSIGN_OR_RETURN(const auto portal, runner_.GetPortals().Find(portal_name));
      return ExecutePortal(*portal, maximum_row_count == 0 ? UINT64_MAX : maximum_row_count);
    });
  }

  void CloseStatement(std::string_view name) override { runner_.RemoveStatement(name); }
  void ClosePortal(std::string_view name) override { runner_.GetPortals().Close(name); }

  Status Sync() override {
    return HandleMessage([&] { return runner_.CommitImplicitTransaction(nullptr); });
  }

  void AbortTransaction() override { runner_.AbortTransaction(); }

  TransactionStatus FinishCommandCycle() override {
    is_in_command_cycle_ = false;
    context_->ReportIdle();
    const BlockState state = context_->GetBlock().GetState();
    if (state == BlockState::kFailed) return TransactionStatus::kFailed;
    return state == BlockState::kIdle ? TransactionStatus::kIdle : TransactionStatus::kInBlock;
  }

  Status WaitForReplyBarrier() override { return GetReplyBarrier().Wait(); }
  bool HoldsContendedLock() const override {
    return context_->GetTransactionConnection().HoldsContendedLock();
  }
  bool IsReplyBarrierPassed() override { return GetReplyBarrier().IsPassed(); }
  void NotifyAtReplyBarrier(StatusCallback callback) override {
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

  int32_t GetProcessId() const override { return context_->GetProcessId(); }
  void Cancel() override { context_->Cancel(); }
  void DiscardCancellation() override { context_->GetTransactionConnection().ClearInterrupt(); }
  bool IsSuperuser() const override {
    return context_->GetCatalog().IsSuperuser(context_->GetRoleId());
  }

 private:
  Status HandleMessage(const auto& handle) {
    if (!std::exchange(is_in_command_cycle_, true))
      context_->GetTransactionConnection().ClearInterrupt();
    Status status = handle();
    if (!status.IsOk()) [[unlikely]] {
      runner_.AbortTransaction();
    }
    return status;
  }

  ReplyBarrier& GetReplyBarrier() { return context_->GetTransactionConnection().GetReplyBarrier(); }

  // PostgreSQL locks the tables at Parse, so an unnamed statement that waits for DDL gets the new
  // result types instead of an error. Here the first description of its rows takes the locks.
  Status PrepareDescription(PreparedStatement& statement) {
    if (GetResultColumnCount(statement) == 0) return MakeOkStatus();
    RETURN_IF_ERROR(runner_.CheckStatementIsAllowed(statement.GetParsed().get()));
    if (!statement.HasDeferredResultTypes()) return MakeOkStatus();
    RETURN_IF_ERROR(runner_.BeginQuery());
    RETURN_IF_ERROR(statement.LockDescribedTables(*context_));
    EndStatement(context_->GetStatement(), *statement.GetPlan());
    return MakeOkStatus();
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

  Status BindParameters(const BindRequest& request, Portal& portal) {
    const std::vector<TypeId>& types = portal.statement->GetParameterTypes();
    if (types.empty()) return MakeOkStatus();
    context_->UpdateEvaluationContext();
    EvaluationContext evaluation = context_->GetEvaluationContext();
    evaluation.arena = &portal.arena;
    portal.parameters.resize(types.size());
    const std::span<const int16_t> formats = request.parameter_formats;
    for (size_t i = 0; i < types.size(); ++i) {
      if (!request.parameter_values[i]) continue;
      const std::string_view bytes = *request.parameter_values[i];
      Value value;
      if (!formats.empty() && formats[formats.size() == 1 ? 0 : i] != 0) {
        RETURN_IF_ERROR(ParseBinary(evaluation, {types[i]}, bytes, value));
      } else {
        RETURN_IF_ERROR(ValidateUtf8(bytes));
        RETURN_IF_ERROR(ParseText(evaluation, {types[i]}, bytes, value));
      }
      portal.parameters[i] = value.CopyTo(portal.arena);
    }
    return MakeOkStatus();
  }

  Status ExecutePortal(Portal& portal, uint64_t maximum_row_count) {
    const ParsedStatementPointer& parsed = portal.statement->GetParsed();
    if (!parsed) {
      context_->GetConnection().SendEmptyQueryResponse();
      return MakeOkStatus();
    }
    RETURN_IF_ERROR(runner_.CheckStatementIsAllowed(parsed.get()));
    context_->UpdateEvaluationContext();
    context_->ReportActive(parsed);
    if (portal.state == Portal::State::kReady) {
      // A portal whose start has failed must not run again after ROLLBACK TO SAVEPOINT.
      portal.state = Portal::State::kFinished;
      portal.plan.reset();
      RETURN_IF_ERROR(runner_.Start(portal));
    } else if (portal.state == Portal::State::kFinished &&
               !(portal.plan && portal.plan->command == CommandKind::kSelect)) {
      return {StatusCode::kObjectNotInPrerequisiteState, "portal cannot be run again"};
    } else {
      context_->GetStatement().SetOptions(context_->MakeStatementOptions());
    }
    ASSIGN_OR_RETURN(const uint64_t row_count, runner_.SendRows(portal, maximum_row_count));
    if (portal.state == Portal::State::kFinished) {
      runner_.SendCommandComplete(portal, row_count);
    } else {
      context_->GetConnection().SendPortalSuspended();
    }
    return MakeOkStatus();
  }

  const std::unique_ptr<SessionContext> context_;
  StatementRunner runner_;
  SimpleQueryRunner simple_query_runner_;
  bool is_in_command_cycle_ = false;
};

}  // namespace

std::unique_ptr<Session> CreateProtocolSession(std::unique_ptr<SessionContext> context) {
  return std::make_unique<ProtocolSession>(std::move(context));
}

}  // namespace tallydb::sql
