#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "commit/commit_service.h"
#include "simulation_context.h"
#include "transaction_generator.h"

namespace tallydb {

// Stands in for the transaction layer of one process: writes while the node is the primary, reads
// in every role, and reports what it sees to the history.
class Client final : public CommitListener {
 public:
  Client(SimulationContext& context, CommitService& service, ExecutorFactory& executor_factory,
         std::string node_name);
  ~Client() override;

  // The process has died within a task; nothing that it does from now on reaches a client.
  void Disconnect() { is_disconnected_ = true; }

  NodeRole GetRole() const { return role_; }
  Epoch GetEpoch() const { return epoch_; }
  // True on a primary that has no open prepare and no unacknowledged transaction.
  bool IsIdlePrimary() const;

  void HandleRoleChange(NodeRole role, Epoch epoch) override;
  void HandlePublication(LogIndex applied_index) override;

 private:
  void ScheduleStep();
  void RunStep();
  void CheckCurrentView();
  void CheckPrimaryReads();
  void SubmitTransaction(const GeneratedTransaction& transaction);
  void StartLargeWrite();
  // Sends chunk `chunk_number`; after the last chunk, finishes the write; after that, names it.
  void ContinueLargeWrite(LargeWriteId id, size_t chunk_number);
  // Returns a callback that passes its status to `handler` on this client's executor, unless the
  // epoch has ended by then.
  StatusCallback BindToEpoch(StatusCallback handler);
  bool IsPrimary() const { return role_ == NodeRole::kPrimary && !is_disconnected_; }
  TransactionGenerator MakeGenerator();

  SimulationContext& context_;
  CommitService& service_;
  const std::string node_name_;
  const TransactionNumber acknowledged_before_start_;
  bool is_disconnected_ = false;
  NodeRole role_ = NodeRole::kUnavailable;
  Epoch epoch_{};

  TransactionNumber visible_head_ = 0;  // The last transaction of the newest view.
  LogIndex visible_index_{};
  LogIndex catalog_index_{};
  std::optional<std::string> catalog_row_;

  // In kPrimary: the rows after every sequenced transaction.
  Rows rows_;
  std::deque<std::pair<LogIndex, TransactionNumber>> unacknowledged_;
  size_t large_write_count_ = 0;
  Task waiting_read_;

  // Callbacks hold it weakly, because the node can run them after this object is gone.
  const std::shared_ptr<Executor> executor_;
};

}  // namespace tallydb
