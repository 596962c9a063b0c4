#include "bench/transfer_client.h"

#include <set>
#include <span>

namespace tallydb::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 10ms;

bool HasErrorClass(const Status& status, std::string_view error_class) {
  return FormatSqlState(status.GetCode()).starts_with(error_class);
}

// Returns true for connection, concurrency, resource, shutdown and I/O errors.
bool IsTransient(const Status& status) {
  for (const std::string_view prefix : {"080", "40", "53", "57", "58", "55P03", "25006"}) {
    if (HasErrorClass(status, prefix)) return true;
  }
  return false;
}

std::string FormatGid(const Transfer& transfer, int attempt_number) {
  return fmt::format("'transfer-{}-{}'", transfer.id, attempt_number);
}

// Returns the result that `status` establishes, or nullopt if the transfer needs another attempt.
Result<std::optional<TransferResult>> InterpretAttempt(const Transfer& transfer,
                                                       const Status& status,
                                                       bool has_unknown_attempt) {
  using Answer = std::optional<TransferResult>;
  const bool is_duplicate = status.GetCode() == StatusCode::kUniqueViolation;
  switch (transfer.kind) {
    case TransferKind::kOrdinary:
    case TransferKind::kTwoPhase:
      if (status.IsOk() || (is_duplicate && has_unknown_attempt)) {
        return Answer(TransferResult::kCommitted);
      }
      break;
    case TransferKind::kDecline:
      if (status.GetCode() == StatusCode::kCheckViolation) return Answer(TransferResult::kDeclined);
      break;
    case TransferKind::kDuplicate:
      if (is_duplicate) return Answer(TransferResult::kDuplicate);
      break;
  }
  if (IsTransient(status)) return Answer();
  return MakeError(StatusCode::kDataException, "unexpected answer to transfer {}: {}", transfer.id,
                   status.ToString());
}

// Each posting must be a different debit of `wallet`. Their times need not follow their versions.
Status CheckHistoryPage(std::span<const client::Row> rows, int64_t wallet) {
  std::set<std::optional<std::string>> versions;
  for (const client::Row& row : rows) {
    ASSIGN_OR_RETURN(const int64_t account, ParseAmount(row.at(0)));
    ASSIGN_OR_RETURN(const int64_t amount, ParseAmount(row.at(3)));
    if (account == wallet && amount < 0 && versions.insert(row.at(1)).second) continue;
    return MakeError(
        StatusCode::kDataException,
        "the history of wallet {} has an unexpected or repeated posting: account {}, amount {}",
        wallet, account, amount);
  }
  return MakeOkStatus();
}

}  // namespace

Status TransferClient::EnsureConnected() {
  while (!connection_ || !connection_->IsOpen()) {
    if (context_.IsAborted()) return context_.GetStatus();
    if (const std::optional<size_t> primary_index = context_.monitor.GetPrimaryIndex()) {
      Status status = Connect(*primary_index);
      if (status.IsOk()) break;
      connection_.reset();
      if (!IsTransient(status)) return status;
    }
    SleepFor(kRetryDelay);
  }
  return MakeOkStatus();
}

Status TransferClient::Connect(size_t node_index) {
  node_index_ = node_index;
  connection_.emplace(context_.options.endpoints[node_index], context_.options.connection);
  RETURN_IF_ERROR(connection_->Open());
  std::vector<const Statement*> statements = context_.workload.statements;
  statements.insert(statements.end(), {&kBegin, &kCommit});
  if (context_.workload.mix.wallet_read > 0) statements.push_back(context_.workload.read_statement);
  for (const Statement* statement : statements) {
    connection_->QueuePrepare(statement->name, context_.workload.schema->ExpandSql(statement->sql));
  }
  return connection_->Sync();
}

Result<TransferReport> TransferClient::RunTransfer(const Transfer& transfer) {
  TransferReport report;
  while (!context_.is_stopping || report.unknown_outcome_count > 0) {
    RETURN_IF_ERROR(EnsureConnected());
    if (context_.history.IsOpen()) attempt_start_time_ = GetSystemWallTime();
    ++report.attempt_count;
    const Attempt attempt = transfer.kind == TransferKind::kTwoPhase
                                ? AttemptTwoPhaseCommit(transfer, report.attempt_count)
                                : AttemptCommit(transfer, report.attempt_count);
    if (!attempt.status.IsOk()) RecoverFromError(attempt.status);
    ASSIGN_OR_RETURN(const std::optional<TransferResult> result,
                     InterpretAttempt(transfer, attempt.status, report.unknown_outcome_count > 0));
    if (result) {
      report.result = *result;
      break;
    }
    report.unknown_outcome_count += attempt.outcome == Outcome::kUnknown;
  }
  return report;
}

Result<bool> TransferClient::ReadWallet(int64_t account) {
  RETURN_IF_ERROR(EnsureConnected());
  Status status = RunStatement(*context_.workload.read_statement, {.debit_account = account});
  if (status.IsOk() || IsTransient(status)) return status.IsOk();
  return status;
}

void TransferClient::InterruptIfObsolete() {
  const bool is_obsolete = context_.IsAborted() ||
                           context_.monitor.GetPrimaryIndex().value_or(node_index_) != node_index_;
  if (is_obsolete && connection_) connection_->Interrupt();
}

TransferClient::Attempt TransferClient::AttemptCommit(const Transfer& transfer,
                                                      int attempt_number) {
  const Workload& workload = context_.workload;
  Status status = workload.is_autocommit ? MakeOkStatus() : RunTransactionBody(transfer);
  const bool is_sent = status.IsOk();
  if (is_sent)
    status = RunStatement(workload.is_autocommit ? *workload.statements[0] : kCommit, transfer);
  return FinishAttempt("commit", transfer, attempt_number, is_sent, std::move(status));
}

TransferClient::Attempt TransferClient::AttemptTwoPhaseCommit(const Transfer& transfer,
                                                              int attempt_number) {
  Status status = RunTransactionBody(transfer);
  const bool is_sent = status.IsOk();
  if (is_sent) {
    status = connection_->RunQuery("PREPARE TRANSACTION " + FormatGid(transfer, attempt_number));
  }
  Attempt prepare = FinishAttempt("prepare", transfer, attempt_number, is_sent, std::move(status));
  if (prepare.outcome == Outcome::kFailed) return prepare;
  const bool is_commit = prepare.outcome == Outcome::kSucceeded;
  status = SendDecision(transfer, attempt_number, is_commit);
  if (!status.IsOk()) return {Outcome::kUnknown, std::move(status)};
  return {is_commit ? Outcome::kSucceeded : Outcome::kFailed, std::move(prepare.status)};
}

Status TransferClient::SendDecision(const Transfer& transfer, int attempt_number, bool is_commit) {
  const std::string sql =
      (is_commit ? "COMMIT PREPARED " : "ROLLBACK PREPARED ") + FormatGid(transfer, attempt_number);
  // PostgreSQL answers 42704 to a repeated decision, and to the rollback of a failed prepare.
  for (bool accepts_unknown_gid = !is_commit;; accepts_unknown_gid = true) {
    RETURN_IF_ERROR(EnsureConnected());
    Status status =
        FinishAttempt(is_commit ? "commit_prepared" : "rollback_prepared", transfer, attempt_number,
                      /*is_sent=*/true, connection_->RunQuery(sql))
            .status;
    if (status.IsOk() ||
        (accepts_unknown_gid && status.GetCode() == StatusCode::kUndefinedObject)) {
      return MakeOkStatus();
    }
    if (!IsTransient(status)) return status;
    RecoverFromError(status);
  }
}

Status TransferClient::RunTransactionBody(const Transfer& transfer) {
  RETURN_IF_ERROR(RunStatement(kBegin, transfer));
  for (const Statement* statement : context_.workload.statements) {
    RETURN_IF_ERROR(RunStatement(*statement, transfer));
  }
  return MakeOkStatus();
}

Status TransferClient::RunStatement(const Statement& statement, const Transfer& transfer) {
  QueueStatement(statement, transfer);
  if (context_.workload.is_pipelined && &statement != &kCommit) return MakeOkStatus();
  RETURN_IF_ERROR(connection_->Sync());
  if (&statement == &kReadHistory)
    return CheckHistoryPage(connection_->GetRows(), transfer.debit_account);
  const std::string_view tag = connection_->GetCommandTag();
  if (tag == statement.expected_tag) return SaveResult(statement, transfer);
  // ON CONFLICT DO NOTHING reports a duplicate through its row count.
  return MakeError(tag == "INSERT 0 0" ? StatusCode::kUniqueViolation : StatusCode::kDataException,
                   "statement {} returned \"{}\", expected \"{}\"", statement.name, tag,
                   statement.expected_tag);
}

Status TransferClient::SaveResult(const Statement& statement, const Transfer& transfer) {
  const Schema& schema = *context_.workload.schema;
  if (!schema.is_double_entry) return MakeOkStatus();
  if (statement.parameters == Parameters::kRequestKeyAndAmount)
    ledger_row_id_ = connection_->GetRows().at(0).at(0).value();
  const bool is_debit = statement.parameters == Parameters::kDebitAccount;
  if (!is_debit && statement.parameters != Parameters::kCreditAccount) return MakeOkStatus();
  const client::Row& row = connection_->GetRows().at(0);
  ASSIGN_OR_RETURN(const int64_t balance, ParseAmount(row.at(0)));
  ASSIGN_OR_RETURN(const int64_t version, ParseAmount(row.at(1)));
  AccountState& account = is_debit ? debit_ : credit_;
  account = {
      schema.format_key(is_debit ? transfer.debit_account : transfer.credit_account),
      std::to_string(version + 1),
      schema.format_amount(is_debit ? balance - transfer.amount : balance + transfer.amount)};
  return MakeOkStatus();
}

void TransferClient::QueueStatement(const Statement& statement, const Transfer& transfer) {
  const auto format_key = context_.workload.schema->format_key;
  const auto format_amount = context_.workload.schema->format_amount;
  const auto queue = [&](const auto&... values) {
    connection_->QueueExecute(statement.name, {values...});
  };
  const auto queue_ledger_row = [&](const auto&... extra_values) {
    queue(format_key(transfer.id), format_key(transfer.debit_account),
          format_key(transfer.credit_account), format_amount(transfer.amount), extra_values...);
  };
  switch (statement.parameters) {
    case Parameters::kNone:
      return queue();
    case Parameters::kDebitAccount:
      return queue(format_key(transfer.debit_account));
    case Parameters::kCreditAccount:
      return queue(format_key(transfer.credit_account));
    case Parameters::kAmountAndDebitAccount:
      return queue(format_amount(transfer.amount), format_key(transfer.debit_account));
    case Parameters::kAmountAndCreditAccount:
      return queue(format_amount(transfer.amount), format_key(transfer.credit_account));
    case Parameters::kLedgerRow:
      return queue_ledger_row();
    case Parameters::kLedgerRowWithBalance:
      return queue_ledger_row(connection_->GetRows().at(0).at(0).value());
    case Parameters::kFunctionArguments:
      return queue(FormatUuid(transfer.id), format_key(transfer.debit_account),
                   format_key(transfer.credit_account), format_amount(transfer.amount));
    case Parameters::kRequestKeyAndAmount:
      return queue(FormatUuid(transfer.id), format_amount(transfer.amount));
    case Parameters::kNewDebitState:
      return queue(debit_.id, debit_.version, debit_.balance);
    case Parameters::kNewCreditState:
      return queue(credit_.id, credit_.version, credit_.balance);
    case Parameters::kPostings:
      return queue(ledger_row_id_, format_amount(transfer.amount), debit_.id, debit_.version,
                   debit_.balance, credit_.id, credit_.version, credit_.balance);
  }
}

TransferClient::Attempt TransferClient::FinishAttempt(std::string_view operation,
                                                      const Transfer& transfer, int attempt_number,
                                                      bool is_sent, Status status) {
  Outcome outcome = Outcome::kSucceeded;
  if (!status.IsOk()) {
    const bool is_reply_lost = !connection_->IsOpen() || HasErrorClass(status, "08");
    outcome = is_sent && is_reply_lost ? Outcome::kUnknown : Outcome::kFailed;
  }
  if (context_.history.IsOpen()) {
    context_.history.Record(
        {operation, transfer, attempt_number, attempt_start_time_, outcome, status.GetCode()});
  }
  return {outcome, std::move(status)};
}

void TransferClient::RecoverFromError(const Status& error) {
  if (!connection_ || !connection_->IsOpen()) return;
  if (error.GetCode() == StatusCode::kReadOnlySqlTransaction ||
      (connection_->IsInTransactionBlock() && !connection_->RunQuery("ROLLBACK").IsOk())) {
    connection_.reset();
  }
  if (IsTransient(error) && !HasErrorClass(error, "40")) SleepFor(kRetryDelay);
}

}  // namespace tallydb::bench
