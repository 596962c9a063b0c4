#pragma once

// What the clients may observe. Every method aborts at a violation.

#include <array>
#include <deque>
#include <vector>

#include "model_group.h"
#include "operation.h"

namespace tallydb::transaction_simulator {

// A lock of which a client has been told.
struct ModelLock {
  // The first four are those of RowLockMode. Table and advisory locks use kShare and kUpdate, and
  // kReservation for ROW EXCLUSIVE.
  enum class Mode : uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate, kReservation };
  static constexpr size_t kTable = kMaximumRowCount;
  static constexpr size_t kAdvisory = kMaximumRowCount + 1;

  size_t resource = 0;  // A row index, or one of the above.
  Mode mode = Mode::kUpdate;
};

struct ModelTransaction {
  size_t number = 0;
  Epoch epoch{};
  IsolationLevel isolation_level = IsolationLevel::kReadCommitted;
  std::vector<Operation> operations;  // Without those that a savepoint has undone.
  std::vector<ModelLock> locks;       // Until the client sends the end of the transaction.
  bool is_prepared = false;           // Acknowledged, so its locks outlive the epoch.
  bool may_commit = false;            // Its commit has been sent, and has not been refused.
  std::optional<uint64_t> assigned_id;
  bool is_reported_as_aborted = false;
  LogIndex commit_index{};
};

class Model {
 public:
  ModelTransaction& AddTransaction();
  std::deque<ModelTransaction>& GetTransactions() { return transactions_; }
  // The newest entry of which any client has learned.
  LogIndex GetAcknowledgedIndex() const { return acknowledged_index_; }

  // Replays the transactions of `entry` serially. Their replies and row images must be the same.
  void HandleCommit(const LogEntry& entry);
  void AcknowledgeCommit(const ModelTransaction& transaction);
  // No other transaction may hold a conflicting lock.
  void AddLock(ModelTransaction& transaction, ModelLock lock);
  // For a reply that has passed the barrier: after the earlier operations of `transaction`,
  // `operation` must give it on a committed state from `first_index` to `last_index`.
  void CheckReply(const ModelTransaction& transaction, const Operation& operation,
                  LogIndex first_index, LogIndex last_index) const;

 private:
  using State = std::array<OptionalRow, kMaximumRowCount>;

  void ReplayRecord(std::string_view mutation_list, LogIndex index);

  std::deque<ModelTransaction> transactions_;
  std::vector<ModelTransaction*> lock_holders_;
  std::vector<State> states_ = {State()};      // After each record.
  std::vector<size_t> state_positions_ = {0};  // By log index.
  LogIndex acknowledged_index_{};
};

}  // namespace tallydb::transaction_simulator
