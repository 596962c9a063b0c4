#include "sql/session/migration_session.h"

#include <spdlog/spdlog.h>

#include "base/interrupt_scope.h"
#include "sql/analyzer/scope.h"
#include "sql/session/null_connection.h"
#include "sql/session/restricted_operation.h"
#include "sql/session/statement_runner.h"
#include "sql/session/transaction_statements.h"

namespace tallydb::sql {
namespace {

// Requests that conflict with a waiting lock request queue behind it for at most this time.
constexpr auto kMigrationLockTimeout = std::chrono::milliseconds(100);

class MigrationSession final : private InterruptSource {
 public:
  MigrationSession(NodeState& node, const Catalog& catalog,
                   const SessionSettings::ValuesPointer& settings)
      : context_(node, connection_, {}, *catalog.FindRole(kBootstrapRoleId),
                 catalog.GetDatabase().name, settings) {}

  Status RunTransaction(const std::stop_token& stop_token,
                        absl::FunctionRef<Status(SchemaEditor&)> edit) {
    const std::stop_callback cancel_statement(stop_token, [this] {
      context_.GetTransactionConnection().Interrupt(
          {StatusCode::kAdminShutdown, "the node is shutting down"});
    });
    const ScopedValue<InterruptSource*> interrupt_source(fiber_interrupt_state.source, this);
    context_.BeginMessage();
    if (Status status = RunStatement(edit); !status.IsOk()) {
      runner_.AbortTransaction();
      return status;
    }
    RETURN_IF_ERROR(CommitTransaction(context_, runner_.GetPortals()));
    return context_.GetTransactionConnection().GetReplyBarrier().Wait();
  }

 private:
  Status PollInterrupts() override {
    return StatementWaiter(context_.GetTransactionConnection(), context_.MakeStatementOptions())
        .PollInterrupts();
  }

  Status RunStatement(absl::FunctionRef<Status(SchemaEditor&)> edit) {
    RETURN_IF_ERROR(context_.GetTransactionCatalog().RefreshCatalog());
    TransactionBlock& block = context_.GetBlock();
    RETURN_IF_ERROR(block.EnsureStarted());
    RETURN_IF_ERROR(block.SetIsolationLevel(IsolationLevel::kReadCommitted));
    RETURN_IF_ERROR(block.SetReadOnly(false));
    RETURN_IF_ERROR(context_.GetTransactionConnection().CheckWritable());
    const RestrictedOperation restrictions(context_, runner_.GetPortals());
    ScopedStatement statement(context_);
    RETURN_IF_ERROR(statement.Begin());
    const ScopedValue<std::optional<ObjectId>> altered_table(context_.GetAlteredTableId(),
                                                             kNoObjectId);
    const auto log_notice = [](const Status& notice) {
      spdlog::warn("catalog migration: {}", notice.GetMessage());
    };
    const auto refuse_restart = [](bool) {
      return Status(StatusCode::kInternalError, "a migration step has restarted its transaction");
    };
    ExecutionEnvironment environment = statement.GetEnvironment();
    environment.deferred_checks = nullptr;
    SchemaEditor editor({environment, context_.GetTransactionCatalog(),
                         context_.GetNode().sequence_allocator, kBootstrapRoleId, log_notice,
                         refuse_restart, &context_.GetRoutineHost()});
    {
      const InterruptScope interrupt_scope;
      Status status = edit(editor);
      if (status.IsOk()) status = editor.FinishStatement();
      RETURN_IF_ERROR(interrupt_scope.GetError());
      RETURN_IF_ERROR(std::move(status));
    }
    return restrictions.Finish();
  }

  NullConnection connection_;
  SessionContext context_;
  StatementRunner runner_{context_};
};

}  // namespace

Status RunMigrationTransaction(NodeState& node, const SettingValues& settings,
                               const std::stop_token& stop_token,
                               absl::FunctionRef<Status(SchemaEditor&)> edit) {
  ASSIGN_OR_RETURN(const auto catalog, node.ReadLatestCatalog());
  auto session_settings = std::make_shared<SettingValues>(settings);
  RETURN_IF_ERROR(session_settings->Set("application_name", "catalog migration"));
  session_settings->role_id = kNoObjectId;
  session_settings->statement_timeout = Duration::zero();
  session_settings->lock_timeout = kMigrationLockTimeout;
  return MigrationSession(node, *catalog, std::move(session_settings))
      .RunTransaction(stop_token, edit);
}

}  // namespace tallydb::sql
