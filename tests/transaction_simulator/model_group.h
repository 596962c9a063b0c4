#pragma once

// A replica group reduced to the contract of CommitService, which tests/simulator checks on the
// real pipeline. A failover loses any suffix of the unpublished entries, and the deposed primary
// learns of it only later.

#include <functional>

#include "commit/commit_service.h"
#include "engine/testing/versioned_map.h"
#include "simulation_context.h"

namespace tallydb::transaction_simulator {

class ModelGroup;

// The typical time until a deposed primary learns of its successor.
inline constexpr Duration kStepDownDelay = std::chrono::milliseconds(40);

struct LogEntry {
  Epoch epoch{};
  std::vector<std::string> mutation_lists;  // One for each record.
  uint64_t round = 0;  // The confirmation round that starts after its last record.
};

class ModelNode final : public CommitService {
 public:
  ModelNode(SimulationContext& context, ModelGroup& group);

  void SetListener(CommitListener* listener) override;
  std::shared_ptr<const ReadView> GetReadView() const override { return view_; }
  GroupFormat GetGroupFormat() const override;
  Result<LogIndex> Sequence(Epoch epoch, const TransactionRecord& record) override;
  bool IsThrottled() const override { return context_.GetRandom().DrawPercent(1); }
  void NotifyWhenUnthrottled(Epoch epoch, StatusCallback callback) override;
  bool HasLease(Epoch /*epoch*/) const override { return false; }
  uint64_t GetNextRound() const override { return next_round_; }
  void ConfirmRound(Epoch epoch, uint64_t round, StatusCallback callback) override;
  bool IsRoundConfirmed(Epoch epoch, uint64_t round) const override {
    return round <= confirmed_round_ && CheckEpoch(epoch).IsOk();
  }
  bool ProbeEpoch(Epoch epoch, size_t selector, ProbeCallback callback) override;
  Result<LargeWriteId> BeginLargeWrite(Epoch epoch, std::string_view schema_mutations) override;
  void AppendChunk(LargeWriteId id, std::string mutation_list, StatusCallback callback) override;
  void FinishLargeWrite(LargeWriteId id, StatusCallback callback) override;
  void AbortLargeWrite(LargeWriteId id) override;
  void FlushBeforeLargeCommit(LargeWriteId /*id*/, StatusCallback callback) override {
    callback(MakeOkStatus());
  }

 private:
  friend class ModelGroup;

  Status CheckEpoch(Epoch epoch) const;
  void CallAfterDelay(Epoch epoch, StatusCallback callback);
  // Returns false if no entry can be published.
  bool PublishNextEntry();
  void ReportPublication(LogIndex index);
  void ChangeRole(NodeRole role, Epoch epoch);

  SimulationContext& context_;
  ModelGroup& group_;
  CommitListener* listener_ = nullptr;
  NodeRole role_ = NodeRole::kReplica;
  Epoch epoch_{};
  const std::shared_ptr<VersionedMap> rows_ = std::make_shared<VersionedMap>();
  std::shared_ptr<const ReadView> view_;
  LogIndex reported_index_{};
  uint64_t next_round_ = 1;
  uint64_t confirmed_round_ = 0;
  // While it is a primary.
  LogIndex last_index_{};
  MonotonicTime publication_resume_time_;  // After it was deposed.
  std::deque<LogEntry> uncommitted_entries_;
  std::vector<StatusCallback> unanswered_confirmations_;
};

class ModelGroup {
 public:
  // `handle_commit` receives every entry when it commits, in log order.
  ModelGroup(SimulationContext& context, std::function<void(const LogEntry&)> handle_commit);

  std::deque<ModelNode>& GetNodes() { return nodes_; }
  // Elects a random node, which can be the current primary.
  void FailOver();
  // Makes each new view available some time before the listener learns of it. No failover may
  // follow.
  void DelayPublicationReports() { delays_publication_reports_ = true; }
  void SetFormat(GroupFormat format) { format_ = format; }
  // Ends the last epoch.
  void Stop();

 private:
  friend class ModelNode;

  void CommitEntry(LogEntry entry);
  void CommitNextEntry();
  void RunStep();
  void ScheduleStep();

  SimulationContext& context_;
  const std::function<void(const LogEntry&)> handle_commit_;
  const Duration step_interval_;
  std::deque<ModelNode> nodes_;
  ModelNode* primary_ = nullptr;
  GroupFormat format_ = kLatestGroupFormat;
  Epoch epoch_{};
  std::vector<LogEntry> committed_entries_;
  std::map<LargeWriteId, std::string> staged_writes_;
  LogIndex large_write_count_{};
  bool is_step_scheduled_ = false;
  bool delays_publication_reports_ = false;
};

}  // namespace tallydb::transaction_simulator
