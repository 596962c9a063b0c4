#include "model_group.h"

#include <spdlog/spdlog.h>

#include "base/fiber_scheduler.h"
#include "transaction/errors.h"

namespace tallydb::transaction_simulator {

ModelNode::ModelNode(SimulationContext& context, ModelGroup& group)
    : context_(context),
      group_(group),
      view_(std::make_shared<ReadView>(ReadView{rows_->TakeSnapshot()})) {}

GroupFormat ModelNode::GetGroupFormat() const { return group_.format_; }

void ModelNode::SetListener(CommitListener* listener) {
  listener_ = listener;
  if (listener_) listener_->HandleRoleChange(role_, epoch_);
}

Status ModelNode::CheckEpoch(Epoch epoch) const {
  return role_ == NodeRole::kPrimary && epoch == epoch_ ? Status() : MakeStepDownError();
}

Result<LogIndex> ModelNode::Sequence(Epoch epoch, const TransactionRecord& record) {
  RETURN_IF_ERROR(CheckEpoch(epoch));
  if (context_.GetRandom().DrawPercent(1)) return MakeError(StatusCode::kDiskFull, "disk is full");
  if (uncommitted_entries_.empty() || context_.GetRandom().DrawPercent(70)) {
    uncommitted_entries_.push_back({epoch});
    ++last_index_;
  }
  uncommitted_entries_.back().round = next_round_++;
  std::string& mutation_list =
      uncommitted_entries_.back().mutation_lists.emplace_back(record.mutation_list);
  if (record.large_write_id &&
      (record.type == RecordType::kCommit || record.type == RecordType::kCommitPrepared)) {
    mutation_list += group_.staged_writes_.at(*record.large_write_id);
  }
  group_.ScheduleStep();
  return last_index_;
}

void ModelNode::CallAfterDelay(Epoch epoch, StatusCallback callback) {
  context_.GetScheduler().ScheduleAfter(
      DrawDelay(context_.GetRandom(), group_.step_interval_),
      [this, epoch, callback = std::move(callback)]() mutable { callback(CheckEpoch(epoch)); });
}

void ModelNode::NotifyWhenUnthrottled(Epoch epoch, StatusCallback callback) {
  CallAfterDelay(epoch, std::move(callback));
}

void ModelNode::ConfirmRound(Epoch epoch, uint64_t round, StatusCallback callback) {
  if (round <= confirmed_round_) return callback(CheckEpoch(epoch));
  next_round_ = std::max(next_round_, round + 1);
  // The answers of the replicas can arrive after another primary has committed.
  const bool is_deposed = epoch != group_.epoch_;
  CallAfterDelay(epoch,
                 [this, is_deposed, round, callback = std::move(callback)](Status status) mutable {
                   if (status.IsOk() && is_deposed)
                     return unanswered_confirmations_.push_back(std::move(callback));
                   if (status.IsOk()) confirmed_round_ = std::max(confirmed_round_, round);
                   callback(std::move(status));
                 });
}

bool ModelNode::ProbeEpoch(Epoch epoch, size_t /*selector*/, ProbeCallback callback) {
  SeededRandom& random = context_.GetRandom();
  if (random.DrawPercent(20)) return false;
  if (random.DrawPercent(5)) return true;  // The replica is silent.
  const bool is_confirmed = epoch == group_.epoch_ && random.DrawPercent(95);
  Task respond = std::bind_front(std::move(callback), is_confirmed);
  FiberScheduler::GetCurrent()->PostAfter(DrawDelay(random, group_.step_interval_),
                                          [this, epoch, respond = std::move(respond)]() mutable {
                                            if (epoch == group_.epoch_) return respond();
                                            // The fault that has deposed this primary also delays
                                            // the response.
                                            FiberScheduler::GetCurrent()->PostAfter(
                                                DrawDelay(context_.GetRandom(), kStepDownDelay),
                                                std::move(respond));
                                          });
  return true;
}

Result<LargeWriteId> ModelNode::BeginLargeWrite(Epoch epoch,
                                                std::string_view /*schema_mutations*/) {
  RETURN_IF_ERROR(CheckEpoch(epoch));
  context_.AddCount(Counter::kLargeWrites);
  return LargeWriteId{epoch, ++group_.large_write_count_};
}

void ModelNode::AppendChunk(LargeWriteId id, std::string mutation_list, StatusCallback callback) {
  group_.staged_writes_[id] += mutation_list;
  CallAfterDelay(id.epoch, std::move(callback));
}

void ModelNode::FinishLargeWrite(LargeWriteId id, StatusCallback callback) {
  CallAfterDelay(id.epoch, std::move(callback));
}

void ModelNode::AbortLargeWrite(LargeWriteId id) { group_.staged_writes_.erase(id); }

bool ModelNode::PublishNextEntry() {
  const size_t applied_count = ToInteger(view_->applied_index);
  if (applied_count == group_.committed_entries_.size()) return false;
  const LogEntry& entry = group_.committed_entries_[applied_count];
  if (role_ == NodeRole::kPrimary && entry.epoch != epoch_) return false;
  for (const std::string& mutation_list : entry.mutation_lists)
    rows_->ApplyMutations(mutation_list);
  view_ = std::make_shared<ReadView>(ReadView{rows_->TakeSnapshot(), LogIndex{applied_count + 1}});
  if (group_.delays_publication_reports_) {
    context_.GetScheduler().ScheduleAfter(
        DrawDelay(context_.GetRandom(), group_.step_interval_),
        [this, index = view_->applied_index] { ReportPublication(index); });
  } else {
    ReportPublication(view_->applied_index);
  }
  return true;
}

void ModelNode::ReportPublication(LogIndex index) {
  if (index <= reported_index_) return;
  reported_index_ = index;
  listener_->HandlePublication(index);
}

void ModelNode::ChangeRole(NodeRole role, Epoch epoch) {
  if (role == NodeRole::kReplica && role_ == role) return;
  for (const LogEntry& entry : std::exchange(uncommitted_entries_, {})) {
    context_.AddCount(Counter::kLostRecords, entry.mutation_lists.size());
  }
  role_ = role;
  epoch_ = epoch;
  last_index_ = view_->applied_index;
  listener_->HandleRoleChange(role, epoch);
  for (StatusCallback& callback : std::exchange(unanswered_confirmations_, {}))
    callback(MakeStepDownError());
}

ModelGroup::ModelGroup(SimulationContext& context,
                       std::function<void(const LogEntry&)> handle_commit)
    : context_(context),
      handle_commit_(std::move(handle_commit)),
      step_interval_(
          std::chrono::microseconds(std::array{30, 200, 1000}[context.GetRandom().DrawBelow(3)])) {
  nodes_.emplace_back(context, *this);
  nodes_.emplace_back(context, *this);
}

void ModelGroup::CommitEntry(LogEntry entry) {
  handle_commit_(committed_entries_.emplace_back(std::move(entry)));
}

void ModelGroup::CommitNextEntry() {
  if (context_.GetRandom().DrawPercent(80)) {
    primary_->confirmed_round_ =
        std::max(primary_->confirmed_round_, primary_->uncommitted_entries_.front().round);
  }
  CommitEntry(std::move(primary_->uncommitted_entries_.front()));
  primary_->uncommitted_entries_.pop_front();
}

void ModelGroup::RunStep() {
  is_step_scheduled_ = false;
  if (!primary_) return;
  SeededRandom& random = context_.GetRandom();
  while (!primary_->uncommitted_entries_.empty() && random.DrawPercent(50)) CommitNextEntry();
  bool has_work = !primary_->uncommitted_entries_.empty();
  for (ModelNode& node : nodes_) {
    const bool is_delayed = &node != primary_ && node.role_ == NodeRole::kPrimary &&
                            context_.GetMonotonicTime() < node.publication_resume_time_;
    while (!is_delayed && random.DrawPercent(50) && node.PublishNextEntry()) {
    }
    has_work |= ToInteger(node.view_->applied_index) < committed_entries_.size();
  }
  if (has_work) ScheduleStep();
}

void ModelGroup::ScheduleStep() {
  if (std::exchange(is_step_scheduled_, true)) return;
  context_.GetScheduler().ScheduleAfter(DrawDelay(context_.GetRandom(), step_interval_),
                                        [this] { RunStep(); });
}

void ModelGroup::FailOver() {
  SeededRandom& random = context_.GetRandom();
  if (primary_) {
    context_.AddCount(Counter::kFailovers);
    // With a stalled apply, the old primary publishes its last commits after its successor's.
    const bool is_apply_stalled = random.DrawPercent(30);
    while (!primary_->uncommitted_entries_.empty() && (is_apply_stalled || random.DrawPercent(30)))
      CommitNextEntry();
    const Duration resume_delay =
        is_apply_stalled ? kStepDownDelay : DrawDelay(random, kStepDownDelay);
    primary_->publication_resume_time_ = context_.GetMonotonicTime() + resume_delay;
    const Duration step_down_delay =
        DrawDelay(random, kStepDownDelay) + (is_apply_stalled ? resume_delay : Duration());
    context_.GetScheduler().ScheduleAfter(step_down_delay, [node = primary_, epoch = epoch_] {
      if (node->epoch_ == epoch) node->ChangeRole(NodeRole::kReplica, epoch);
    });
  }
  epoch_ = Epoch{ToInteger(epoch_) + 1};
  primary_ = &nodes_[random.DrawBelow(nodes_.size())];
  primary_->ChangeRole(NodeRole::kReplica, epoch_);
  spdlog::debug("epoch {} starts after index {}", epoch_, committed_entries_.size());
  CommitEntry({epoch_});
  while (primary_->PublishNextEntry()) {
  }
  primary_->ChangeRole(NodeRole::kPrimary, epoch_);
  ScheduleStep();
}

void ModelGroup::Stop() {
  primary_ = nullptr;
  for (ModelNode& node : nodes_) node.ChangeRole(NodeRole::kReplica, epoch_);
}

}  // namespace tallydb::transaction_simulator
