#include "commit/large_write/large_commit_queue.h"

namespace tallydb {
namespace {

constexpr Duration kAdmissionPollInterval = std::chrono::milliseconds(2);
// Compactions of level 0 start at 8 files, and all writers are throttled at 32.
constexpr uint64_t kAdmissionLevel0FileCount = 12;
constexpr Duration kCompactionWaitTimeout = std::chrono::seconds(30);
constexpr Duration kFlushTimeout = std::chrono::seconds(8);
constexpr int kMaximumFlushCount = 5;
// An admitted transaction can fail before it is sequenced.
constexpr Duration kIngestionTimeout = std::chrono::seconds(1);
constexpr Duration kMaximumAdmissionPause = std::chrono::milliseconds(100);

}  // namespace

LargeCommitQueue::LargeCommitQueue(NodeContext& context, const Engine& engine,
                                   const Applier& applier, LargeWriteStager& stager,
                                   Maintenance& maintenance, ReplicationDriver& driver)
    : context_(context),
      engine_(engine),
      applier_(applier),
      stager_(stager),
      maintenance_(maintenance),
      driver_(driver),
      executor_(context.environment.executor_factory, "large-commit") {}

void LargeCommitQueue::WaitForAdmission(LargeWriteId id, StatusCallback callback) {
  executor_.Post(
      [this, waiter = Waiter{id, context_.publisher.GetPrimaryEpoch(), !stager_.IsBatch(id),
                             GuaranteedCallback(std::move(callback))}]() mutable {
        waiters_.push_back(std::move(waiter));
        if (!is_admitting_) WaitForCompactions();
      });
}

void LargeCommitQueue::Stop() {
  executor_.Stop();
  waiters_.clear();
}

void LargeCommitQueue::WaitForCompactions() {
  const Epoch epoch = context_.publisher.GetPrimaryEpoch();
  while (!waiters_.empty() && (epoch == Epoch{} || waiters_.front().epoch != epoch)) {
    waiters_.front().callback(MakeNotPrimaryError(waiters_.front().epoch));
    waiters_.pop_front();
  }
  is_admitting_ = !waiters_.empty();
  if (!is_admitting_) return;
  PollUntil(
      [this] {
        if (context_.publisher.IsThrottled()) return false;
        if (!waiters_.front().has_files ||
            engine_.GetStatistics().level0_file_count < kAdmissionLevel0FileCount) {
          return true;
        }
        engine_.ExpediteCompactions();
        return false;
      },
      context_.GetTime() + kCompactionWaitTimeout, &LargeCommitQueue::VerifyStagedFiles);
}

// Otherwise the appliers would verify them, while all other commits wait.
void LargeCommitQueue::VerifyStagedFiles() {
  const Waiter& waiter = waiters_.front();
  replicas_.emplace(context_, driver_, waiter.id);
  const auto is_finished = std::make_shared<std::atomic<bool>>(!waiter.has_files);
  if (waiter.has_files)
    stager_.VerifyBeforeCommit(waiter.id, [is_finished] { *is_finished = true; });
  PollUntil([this, is_finished] { return PollNodes(*is_finished); }, kNoDeadline,
            &LargeCommitQueue::DrainMemtables);
}

void LargeCommitQueue::DrainMemtables() {
  if (!waiters_.front().has_files && !replicas_->HasFiles()) return AdmitFirstWaiter();
  flush_deadline_ = context_.GetTime() + kFlushTimeout;
  flush_count_ = 0;
  FlushMemtables();
}

void LargeCommitQueue::FlushMemtables() {
  ++flush_count_;
  replicas_->StartFlushRound();
  const bool has_files = waiters_.front().has_files;
  flush_ = std::make_shared<Flush>(/*is_finished=*/!has_files);
  if (has_files) {
    maintenance_.FlushMemtable([flush = flush_](bool is_long) {
      flush->is_long = is_long;
      flush->is_finished = true;
    });
  }
  PollUntil([this] { return PollNodes(flush_->is_finished); }, flush_deadline_,
            &LargeCommitQueue::RepeatLongFlush);
}

// Each round flushes what was written during the previous one, so their durations shrink.
void LargeCommitQueue::RepeatLongFlush() {
  if ((flush_->is_long || replicas_->HasLongFlush()) && flush_count_ < kMaximumFlushCount &&
      context_.GetTime() < flush_deadline_) {
    return FlushMemtables();
  }
  AdmitFirstWaiter();
}

bool LargeCommitQueue::PollNodes(bool is_primary_finished) {
  if (is_primary_finished) stager_.ExtendVerification(waiters_.front().id);
  return replicas_->PollRound() && is_primary_finished;
}

void LargeCommitQueue::AdmitFirstWaiter() {
  const uint64_t ingestion_count = applier_.GetIngestionCount();
  admission_time_ = context_.GetTime();
  waiters_.front().callback(MakeOkStatus());
  waiters_.pop_front();
  PollUntil([this, ingestion_count] { return applier_.GetIngestionCount() > ingestion_count; },
            admission_time_ + kIngestionTimeout, &LargeCommitQueue::YieldToSmallCommits);
}

void LargeCommitQueue::YieldToSmallCommits() {
  executor_.PostAfter(std::min(context_.GetTime() - admission_time_, kMaximumAdmissionPause),
                      [this] { WaitForCompactions(); });
}

void LargeCommitQueue::PollUntil(std::function<bool()> condition, MonotonicTime deadline,
                                 Step next_step) {
  if (context_.publisher.GetPrimaryEpoch() == Epoch{} || context_.GetTime() >= deadline ||
      condition()) {
    return (this->*next_step)();
  }
  executor_.PostAfter(kAdmissionPollInterval,
                      [this, condition = std::move(condition), deadline, next_step]() mutable {
                        PollUntil(std::move(condition), deadline, next_step);
                      });
}

}  // namespace tallydb
