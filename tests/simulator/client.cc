#include "client.h"

namespace tallydb {

Client::Client(SimulationContext& context, CommitService& service,
               ExecutorFactory& executor_factory, std::string node_name)
    : context_(context),
      service_(service),
      node_name_(std::move(node_name)),
      acknowledged_before_start_(context.history.GetLastAcknowledged()),
      executor_(executor_factory.CreateExecutor("client")) {
  context_.clients.push_back(this);
  service_.SetListener(this);
  ScheduleStep();
}

Client::~Client() {
  service_.SetListener(nullptr);
  std::erase(context_.clients, this);
}

bool Client::IsIdlePrimary() const {
  return IsPrimary() && unacknowledged_.empty() && !HasOpenPrepare(rows_) &&
         large_write_count_ == 0;
}

void Client::HandleRoleChange(NodeRole role, Epoch epoch) {
  if (is_disconnected_) return;
  context_.TraceEvent("{} has role {} in epoch {}", node_name_, ToInteger(role), epoch);
  role_ = role;
  epoch_ = epoch;
  unacknowledged_.clear();
  large_write_count_ = 0;
  CheckCurrentView();
  if (role != NodeRole::kPrimary) return;
  context_.coverage.AddCount(Counter::kPrimaryEpochs);
  for (const Client* other : context_.clients) {
    CHECK(!other->IsPrimary() || other->epoch_ >= epoch || !other->service_.HasLease(other->epoch_),
          "P6: {} is the primary of epoch {} while {} has a lease for epoch {}", node_name_, epoch,
          other->node_name_, other->epoch_);
  }
  const std::shared_ptr<const ReadView> view = service_.GetReadView();
  CHECK(view != nullptr, "primary {} has no view", node_name_);
  rows_ = ReadRows(*view);
}

void Client::HandlePublication(LogIndex applied_index) {
  if (is_disconnected_) return;
  CheckCurrentView();
  while (!unacknowledged_.empty() && unacknowledged_.front().first <= applied_index) {
    const TransactionNumber number = unacknowledged_.front().second;
    unacknowledged_.pop_front();
    context_.TraceEvent("{} acknowledges transaction {}", node_name_, number);
    context_.history.AcknowledgeTransaction(number);
    context_.coverage.AddCount(Counter::kAcknowledgedTransactions);
    CHECK(visible_head_ >= number, "P1: {} acknowledged transaction {} before it was visible",
          node_name_, number);
  }
}

void Client::CheckCurrentView() {
  const std::shared_ptr<const ReadView> view = service_.GetReadView();
  if (view == nullptr) return;
  context_.coverage.AddCount(Counter::kCheckedViews);
  visible_head_ = context_.history.CheckView(*view, node_name_);
  CHECK(visible_head_ >= acknowledged_before_start_,
        "P6: {} answers with transaction {}, but {} was acknowledged before it started", node_name_,
        visible_head_, acknowledged_before_start_);
  CHECK(view->applied_index >= visible_index_, "P4: {} went back from index {} to {}", node_name_,
        visible_index_, view->applied_index);
  visible_index_ = view->applied_index;

  std::string catalog_row;
  const Result<ReadOutcome> outcome =
      view->snapshot->Get(GetCatalogKey(), ReadTier::kAllowDisk, catalog_row);
  CHECK(outcome.IsOk() && view->catalog_index <= view->applied_index &&
            (view->catalog_index > catalog_index_ ||
             (view->catalog_index == catalog_index_ &&
              catalog_row == catalog_row_.value_or(catalog_row))),
        "the catalog of {} changed while catalog_index went from {} to {}", node_name_,
        catalog_index_, view->catalog_index);
  catalog_index_ = view->catalog_index;
  catalog_row_ = std::move(catalog_row);
}

void Client::ScheduleStep() {
  const Duration interval = context_.client_interval * (IsPrimary() ? 2 : 8);
  executor_->PostAfter(context_.random.DrawDuration({}, interval), [this] {
    if (!is_disconnected_) RunStep();
    ScheduleStep();
  });
}

void Client::RunStep() {
  if (!IsPrimary()) return;
  CheckPrimaryReads();
  if (!context_.accepts_new_work) {
    if (const auto decision = MakeGenerator().GenerateDecision()) SubmitTransaction(*decision);
    return;
  }
  if (service_.IsThrottled()) return;
  for (uint64_t count = 1 + context_.random.DrawBelow(3); count > 0; --count) {
    SubmitTransaction(MakeGenerator().GenerateSmallTransaction());
  }
  if (large_write_count_ < 2 && context_.random.DrawPercent(4)) StartLargeWrite();
}

void Client::CheckPrimaryReads() {
  const TransactionNumber acknowledged = context_.history.GetLastAcknowledged();
  const Epoch committed_epoch = context_.history.GetLastCommittedEpoch();
  const auto check_is_current = [=, this](std::string_view method, Counter counter) {
    CHECK(visible_head_ >= acknowledged && epoch_ >= committed_epoch,
          "P6: {} passed {} in epoch {} with transaction {}, after transaction {} of epoch {}",
          node_name_, method, epoch_, visible_head_, acknowledged, committed_epoch);
    context_.coverage.AddCount(counter);
  };
  if (service_.HasLease(epoch_)) check_is_current("HasLease", Counter::kLeaseReads);
  if (waiting_read_) std::exchange(waiting_read_, nullptr)();
  if (context_.random.DrawPercent(30)) {
    service_.ProbeEpoch(epoch_, context_.random.DrawBelow(6),
                        [check = BindToEpoch([check_is_current](const Status&) {
                           check_is_current("ProbeEpoch", Counter::kProbedReads);
                         })](bool is_confirmed) mutable {
                          if (is_confirmed) check(MakeOkStatus());
                        });
  }
  if (!context_.random.DrawPercent(30)) return;
  // Half of the reads first wait, as for a lock, while later entries can confirm them.
  waiting_read_ = [=, this, epoch = epoch_, round = service_.GetNextRound()] {
    if (epoch != epoch_) return;
    if (service_.IsRoundConfirmed(epoch, round))
      return check_is_current("IsRoundConfirmed", Counter::kConfirmedReads);
    service_.ConfirmRound(epoch, round, BindToEpoch([check_is_current](const Status& status) {
                            if (status.IsOk())
                              check_is_current("ConfirmRound", Counter::kConfirmedReads);
                          }));
  };
  if (context_.random.DrawPercent(50)) std::exchange(waiting_read_, nullptr)();
}

void Client::SubmitTransaction(const GeneratedTransaction& transaction) {
  const Result<LogIndex> index = service_.Sequence(epoch_, transaction.GetRecord());
  if (!index.IsOk()) {
    const StatusCode code = index.GetStatus().GetCode();
    CHECK(code == StatusCode::kConnectionFailure || code == StatusCode::kDiskFull,
          "Sequence failed on {}: {}", node_name_, index.GetStatus().ToString());
    if (code == StatusCode::kDiskFull) ++context_.disk_full_error_count;
    const bool has_unnamed_write =
        transaction.large_write_id.has_value() && transaction.type <= RecordType::kPrepare;
    if (has_unnamed_write) service_.AbortLargeWrite(*transaction.large_write_id);
    return;
  }
  const TransactionNumber number = context_.history.GetNextNumber();
  const TransactionNumber parent = History::GetHead(rows_);
  const LargeWriteId id = transaction.large_write_id.value_or(LargeWriteId());
  context_.TraceEvent("{} sequences transaction {} of type {} at ({}, {}), large write ({}, {})",
                      node_name_, number, ToInteger(transaction.type), epoch_, *index, id.epoch,
                      id.index);
  std::string effects = transaction.large_mutation_list + transaction.mutation_list;
  ApplyMutationList(effects, rows_);
  context_.history.AddTransaction(parent, {epoch_, *index}, std::move(effects), rows_);
  unacknowledged_.emplace_back(*index, number);
  if (!transaction.large_mutation_list.empty()) context_.coverage.AddCount(Counter::kLargeCommits);
  if (transaction.type > RecordType::kPrepare)
    context_.coverage.AddCount(Counter::kDecidedPrepares);
}

void Client::StartLargeWrite() {
  const Result<LargeWriteId> id = service_.BeginLargeWrite(epoch_, {});
  if (!id.IsOk()) return;
  ++large_write_count_;
  ContinueLargeWrite(*id, 0);
}

void Client::ContinueLargeWrite(LargeWriteId id, size_t chunk_number) {
  std::vector<std::string> chunks = TransactionGenerator::GenerateChunks(id);
  if (chunk_number > chunks.size()) {
    --large_write_count_;
    SubmitTransaction(MakeGenerator().GenerateLargeTransaction(id));
    return;
  }
  StatusCallback callback = BindToEpoch([=, this](const Status& status) {
    if (status.IsOk() && !context_.random.DrawPercent(4)) {
      ContinueLargeWrite(id, chunk_number + 1);
    } else {
      --large_write_count_;
      service_.AbortLargeWrite(id);
    }
  });
  if (chunk_number < chunks.size()) {
    service_.AppendChunk(id, std::move(chunks[chunk_number]), std::move(callback));
  } else {
    service_.FinishLargeWrite(id, std::move(callback));
  }
}

StatusCallback Client::BindToEpoch(StatusCallback handler) {
  return [this, epoch = epoch_, weak_executor = std::weak_ptr(executor_),
          handler = std::move(handler)](Status status) mutable {
    const std::shared_ptr<Executor> executor = weak_executor.lock();
    if (executor == nullptr) return;
    executor->Post(
        [this, epoch, handler = std::move(handler), status = std::move(status)]() mutable {
          if (IsPrimary() && epoch_ == epoch) handler(status);
        });
  };
}

TransactionGenerator Client::MakeGenerator() {
  return {context_.random, rows_, context_.history.GetNextNumber()};
}

}  // namespace tallydb
