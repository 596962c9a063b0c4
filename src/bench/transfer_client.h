#pragma once

#include <optional>
#include <string>

#include "bench/run_context.h"
#include "client/connection.h"

namespace tallydb::bench {

enum class TransferResult {
  kCommitted,
  kDeclined,
  kDuplicate,
  kAbandoned,  // The run stopped; the transfer is known to have no effect.
};

struct TransferReport {
  TransferResult result = TransferResult::kAbandoned;
  int attempt_count = 0;
  int unknown_outcome_count = 0;
};

// One connection that executes each transfer exactly once, as a payment service does: it repeats
// a failed or unknown attempt with the same id, and coordinates its own two-phase commits. Its
// methods suspend the calling fiber, and return an error for an answer that no fault can explain.
class TransferClient {
 public:
  explicit TransferClient(RunContext& context) : context_(context) {}

  // Waits until a primary accepts the connection or the run is aborted.
  Status EnsureConnected();
  Result<TransferReport> RunTransfer(const Transfer& transfer);
  // Returns false after a transient error.
  Result<bool> ReadWallet(int64_t account);

  // Fails the current request if the run is aborted or another node has become primary.
  void InterruptIfObsolete();

 private:
  struct Attempt {
    Outcome outcome;
    Status status;
  };

  // The parameters that describe an account after the transfer.
  struct AccountState {
    std::string id;
    std::string version;
    std::string balance;
  };

  Status Connect(size_t node_index);
  Attempt AttemptCommit(const Transfer& transfer, int attempt_number);
  // Never returns Outcome::kUnknown unless the run is aborted.
  Attempt AttemptTwoPhaseCommit(const Transfer& transfer, int attempt_number);
  Status SendDecision(const Transfer& transfer, int attempt_number, bool is_commit);
  // Runs BEGIN and the workload's statements.
  Status RunTransactionBody(const Transfer& transfer);
  Status RunStatement(const Statement& statement, const Transfer& transfer);
  // Stores the values of the result row that later statements of the transfer need.
  Status SaveResult(const Statement& statement, const Transfer& transfer);
  void QueueStatement(const Statement& statement, const Transfer& transfer);
  // Classifies and records a request that can have a durable effect, if `is_sent`.
  Attempt FinishAttempt(std::string_view operation, const Transfer& transfer, int attempt_number,
                        bool is_sent, Status status);
  void RecoverFromError(const Status& error);

  RunContext& context_;
  std::optional<client::Connection> connection_;
  size_t node_index_ = 0;
  WallTime attempt_start_time_;
  std::string ledger_row_id_;
  AccountState debit_;
  AccountState credit_;
};

}  // namespace tallydb::bench
