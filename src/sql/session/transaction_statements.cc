#include "sql/session/transaction_statements.h"

#include "sql/publication/writer_barrier.h"
#include "sql/session/schema_command.h"
#include "sql/session/setting_statements.h"
#include "transaction/two_phase/two_phase.h"

namespace tallydb::sql {
namespace {

Status MakeNoBlockError(std::string_view command_name) {
  return MakeError(StatusCode::kNoActiveSqlTransaction, "{} can only be used in transaction blocks",
                   command_name);
}

bool HasPendingTriggers(TransactionBlock& block) {
  return block.GetDeferredChecks().GetEvents().HasPendingEvents();
}

// Must precede the closing of the portals, because a trigger can open a cursor.
Status FirePendingTriggers(TransactionBlock& block) {
  while (HasPendingTriggers(block)) RETURN_IF_ERROR(block.RunDeferredChecks(/*is_commit=*/true));
  return MakeOkStatus();
}

// The query of a holdable cursor can in turn queue trigger events.
Status FinishTriggersAndCursors(TransactionBlock& block, PortalTable& portals) {
  do {
    RETURN_IF_ERROR(FirePendingTriggers(block));
    RETURN_IF_ERROR(portals.CloseBeforeCommit());
  } while (HasPendingTriggers(block));
  return MakeOkStatus();
}

// Also after an earlier update, because another transaction can have committed an index since then.
Status FinishSchemaChanges(SessionContext& context, PortalTable& portals) {
  if (context.GetTransactionCatalog().GetChanges().objects.empty()) return MakeOkStatus();
  if (!context.HasCurrentStatement()) context.StartTimeout();  // A rebuild can take hours.
  return UpdateIndexBindings(context, portals);
}

class TransactionStatement {
 public:
  TransactionStatement(SessionContext& context, PortalTable& portals, const Portal& portal)
      : context_(context),
        block_(context.GetBlock()),
        portals_(portals),
        portal_(portal),
        statement_(*portal.statement->GetParsed()->GetNode().transaction_stmt) {}

  Result<std::string_view> Execute() {
    switch (statement_.kind) {
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
        return Begin("BEGIN");
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
        return Begin("START TRANSACTION");
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
        return End(/*should_commit=*/block_.GetState() != BlockState::kFailed);
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
        return End(/*should_commit=*/false);
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
        if (!block_.IsInBlock()) return MakeNoBlockError("SAVEPOINT");
        RETURN_IF_ERROR(block_.CreateSavepoint(statement_.savepoint_name));
        return "SAVEPOINT";
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
        if (!block_.IsInBlock()) return MakeNoBlockError("RELEASE SAVEPOINT");
        RETURN_IF_ERROR(block_.ReleaseSavepoint(statement_.savepoint_name));
        return "RELEASE";
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
        return RollbackToSavepoint();
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_PREPARE:
        return Prepare();
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT_PREPARED:
        return DecidePrepared(Decision::kCommit, "COMMIT PREPARED");
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_PREPARED:
        return DecidePrepared(Decision::kRollback, "ROLLBACK PREPARED");
      default:
        return MakeUnsupportedError("this transaction statement");
    }
  }

 private:
  std::string_view GetGid() const { return portal_.statement->GetParsed()->GetGid(); }

  void WarnAboutMissingBlock() {
    context_.SendNotice(NoticeSeverity::kWarning, {StatusCode::kNoActiveSqlTransaction,
                                                   "there is no transaction in progress"});
  }

  Result<std::string_view> Begin(std::string_view tag) {
    const bool was_idle = block_.GetState() == BlockState::kIdle;
    if (block_.IsInBlock()) {
      context_.SendNotice(NoticeSeverity::kWarning, {StatusCode::kActiveSqlTransaction,
                                                     "there is already a transaction in progress"});
    } else if (was_idle) {
      RETURN_IF_ERROR(block_.Begin());
    }
    if (Status status = SetTransactionModes(context_, PARSE_LIST(statement_, options));
        !status.IsOk()) {
      if (was_idle) block_.Rollback();  // As in PostgreSQL, a refused mode leaves no failed block.
      return status;
    }
    if (!block_.IsInBlock()) RETURN_IF_ERROR(block_.Begin());
    return tag;
  }

  Result<std::string_view> End(bool should_commit) {
    const std::string_view tag = should_commit ? "COMMIT" : "ROLLBACK";
    if (!block_.IsInBlock()) {
      if (statement_.chain) return MakeNoBlockError(fmt::format("{} AND CHAIN", tag));
      WarnAboutMissingBlock();
    }
    const IsolationLevel isolation_level = block_.GetIsolationLevel();
    const bool is_read_only =
        should_commit ? block_.IsReadOnly() : block_.IsReadOnlyOutsideSavepoints();
    if (should_commit) {
      RETURN_IF_ERROR(CommitTransaction(context_, portals_));
    } else {
      RollbackTransaction(context_, portals_);
    }
    if (statement_.chain) RETURN_IF_ERROR(block_.BeginChained(isolation_level, is_read_only));
    return tag;
  }

  Result<std::string_view> RollbackToSavepoint() {
    if (!block_.IsInBlock()) return MakeNoBlockError("ROLLBACK TO SAVEPOINT");
    ASSIGN_OR_RETURN(const uint64_t number, block_.FindSavepointNumber(statement_.savepoint_name));
    portals_.CloseAfterSavepoint(number);
    RETURN_IF_ERROR(block_.RollbackToSavepoint(statement_.savepoint_name));
    return "ROLLBACK";
  }

  // The owner of a prepared transaction is a name, which a new role can have taken.
  Status CheckRoleExists() {
    // A transaction without a statement still has the catalog of an earlier one.
    if (context_.GetCatalog().FindRole(context_.GetRoleId()) == nullptr)
      RETURN_IF_ERROR(context_.GetTransactionCatalog().RefreshCatalog());
    if (context_.GetCatalog().FindRole(context_.GetRoleId()) != nullptr) return MakeOkStatus();
    return {StatusCode::kInsufficientPrivilege, "the role of this session has been dropped"};
  }

  // Without a transaction or in a failed block, PostgreSQL answers ROLLBACK instead of an error.
  Result<std::string_view> Prepare() {
    if (block_.IsSingleStatementTransaction() && block_.HasExecuted()) {
      // PostgreSQL commits the earlier statements of the pipeline, but answers ROLLBACK.
      return MakeUnsupportedError("PREPARE TRANSACTION in a pipeline without BEGIN")
          .WithHint("Start the transaction with BEGIN.");
    }
    if (block_.IsSingleStatementTransaction() || block_.GetState() == BlockState::kFailed)
      return End(/*should_commit=*/false);
    RETURN_IF_ERROR(block_.EnsureStarted());
    if (!block_.IsInBlock()) WarnAboutMissingBlock();
    context_.StopTimeoutOutsideStatement();
    Status status = FirePendingTriggers(block_);
    if (status.IsOk()) status = FinishSchemaChanges(context_, portals_);
    if (status.IsOk()) status = CheckRoleExists();
    if (status.IsOk())
      status =
          MarkCompleteTables(context_.GetTransactionCatalog(), context_.GetTransactionConnection());
    if (status.IsOk() && portals_.HasUncommittedHoldablePortal()) {
      status = MakeUnsupportedError("PREPARE TRANSACTION after DECLARE CURSOR WITH HOLD");
    }
    if (!status.IsOk()) {
      RollbackTransaction(context_, portals_);
      return status;
    }
    portals_.CloseBeforeRollback();
    RETURN_IF_ERROR(block_.Prepare(GetGid(), context_.GetUserName(), context_.GetDatabaseName()));
    return "PREPARE TRANSACTION";
  }

  Result<std::string_view> DecidePrepared(Decision decision, std::string_view tag) {
    RETURN_IF_ERROR(RequireNoTransaction(context_, portals_, tag));
    if (Status status = context_.GetTransactionCatalog().RefreshCatalog(); !status.IsOk()) {
      // Coordinators retry a decision only after an error of class 08.
      return Status(StatusCode::kConnectionFailure, std::string(status.GetMessage()));
    }
    RETURN_IF_ERROR(CheckRoleExists());

    const DecisionRequest request{GetGid(), decision, context_.GetUserName(),
                                  context_.GetCatalog().IsSuperuser(context_.GetRoleId())};
    ASSIGN_OR_RETURN(const DecisionResult result,
                     DecidePreparedTransaction(context_.GetTransactionConnection(), request,
                                               context_.MakeStatementOptions()));
    if (result == DecisionResult::kUnknownGidRejected) {
      context_.SendNotice(NoticeSeverity::kNotice,
                          MakeError(StatusCode::kSuccessfulCompletion,
                                    "prepared transaction with identifier \"{}\" does not exist; "
                                    "a later PREPARE TRANSACTION with it will fail",
                                    request.gid));
    }
    return tag;
  }

  SessionContext& context_;
  TransactionBlock& block_;
  PortalTable& portals_;
  const Portal& portal_;
  const PgQuery__TransactionStmt& statement_;
};

}  // namespace

Result<std::string_view> ExecuteTransactionStatement(SessionContext& context, PortalTable& portals,
                                                     const Portal& portal) {
  return TransactionStatement(context, portals, portal).Execute();
}

Status CommitTransaction(SessionContext& context, PortalTable& portals) {
  TransactionBlock& block = context.GetBlock();
  context.StopTimeoutOutsideStatement();
  Status status = FinishTriggersAndCursors(block, portals);
  if (status.IsOk()) status = FinishSchemaChanges(context, portals);
  if (status.IsOk() && block.GetState() != BlockState::kIdle) status = block.Commit();
  if (status.IsOk()) {
    portals.HoldRemainingPortals();
  } else {
    RollbackTransaction(context, portals);
  }
  return status;
}

void RollbackTransaction(SessionContext& context, PortalTable& portals) {
  portals.CloseBeforeRollback();
  context.GetBlock().Rollback();
}

Status RequireNoTransaction(SessionContext& context, PortalTable& portals,
                            std::string_view command_name) {
  RETURN_IF_ERROR(context.GetBlock().CheckOutsideTransaction(command_name));
  if (portals.FollowsMaintenanceCommand()) {
    return MakeError(StatusCode::kActiveSqlTransaction, "{} cannot be executed within a pipeline",
                     command_name);
  }
  if (context.GetBlock().GetState() != BlockState::kIdle) RollbackTransaction(context, portals);
  return MakeOkStatus();
}

bool IsTransactionExitStatement(const ParseNode& statement) {
  if (statement.node_case != PG_QUERY__NODE__NODE_TRANSACTION_STMT) return false;
  const auto kind = statement.transaction_stmt->kind;
  return kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO ||
         kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_PREPARE;
}

}  // namespace tallydb::sql
