#pragma once

#include <span>

#include "model.h"
#include "transaction/statement_scope.h"
#include "transaction/transaction_manager.h"

namespace tallydb::transaction_simulator {

// Drawn once for each seed, so that some seeds concentrate on each feature.
struct Workload {
  explicit Workload(SeededRandom& random);

  size_t row_count;
  bool is_serializable;  // Of every transaction. Otherwise the other two levels are mixed.
  double increment_percent;
  double escrow_percent;  // Of the increments. Both modes coexist while ALTER TABLE changes it.
  double prepare_percent;
  double nested_percent;  // Of the statements, as in a function.
  double idle_percent;    // Of the transactions, which follow a long pause.
  Duration lock_timeout;
  bool shares_confirmations;  // All clients wait for their replies on one loop.
};

// Above the thresholds for spilling and for large writes.
inline constexpr size_t kLargeValueSizeBytes = 4000;

using Managers = std::vector<std::unique_ptr<TransactionManager>>;

// Runs random transactions, and is the coordinator of those that it prepares.
class Client {
 public:
  Client(SimulationContext& context, Model& model, const Workload& workload, Managers& managers,
         SimulatedLoop& reply_loop, ConnectionId id);

  bool IsFinished() const { return is_finished_; }
  void Interrupt();

 private:
  struct IndexRange {
    LogIndex first{};
    LogIndex last{UINT64_MAX};
  };
  struct ModelSavepoint {
    Savepoint savepoint;
    size_t operation_count;
    size_t lock_count;
  };

  void Run();
  void Connect(bool requires_primary);
  void Pause(Duration typical_delay);
  Status WaitForReplyBarrier();
  void RunTransaction();
  Status RunStep();
  void RollBackToSavepoint();
  bool HoldsLock(size_t resource, ModelLock::Mode mode) const;

  Operation DrawOperation();
  IndexRange GetSnapshotRange(const StatementScope& statement, bool is_nested) const;
  // Each of these is one client statement. An error other than kConnectionFailure aborts it.
  Status RunRowStatement(StatementScope& statement);
  Status RunScan(StatementScope& statement);
  Status RunLockStatement(StatementScope& statement);
  ModelTransaction* DrawTransactionWithId();
  Status LookUpOutcome(StatementScope& statement, ModelTransaction& target);
  Status CheckFinalReplies(std::span<Operation> operations, IndexRange read_range);

  Status WriteMarker();
  Status Commit();
  Status PrepareAndDecide();

  SimulationContext& context_;
  Model& model_;
  const Workload& workload_;
  Managers& managers_;
  SimulatedLoop& reply_loop_;
  const ConnectionId id_;
  SimulatedLoop loop_;
  SeededRandom& random_ = loop_.GetRandom();
  std::unique_ptr<TransactionConnection> connection_;
  bool is_finished_ = false;

  // Of the current transaction.
  ModelTransaction* transaction_ = nullptr;
  std::vector<ModelSavepoint> savepoints_;
  LogIndex required_index_{};  // The reads of the current statement must include it.
};

}  // namespace tallydb::transaction_simulator
