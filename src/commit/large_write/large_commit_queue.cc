#include "commit/large_write/large_commit_queue.h"

namespace tallydb {
namespace {

constexpr Duration kAdmissionPollInterval = std::chrono::milliseconds(2);
// Compactions of level 0 start at 8 files, and all writers are throttled at 32.
constexpr uint64_t kAdmissionLevel0FileCount = 12;
constexpr Duration kCompactionWaitTimeout = std::chrono::seconds(30);
constexpr Duration kFlushTimeout = std::chrono::seconds(8);
// An admitted transaction can fail before it is sequenced.
constexpr Duration kIngestionTimeout = std::chrono::seconds(1);
constexpr Duration kMaximumAdmissionPause = std::chrono::milliseconds(100);

}  // namespace

LargeCommitQueue::LargeCommitQueue(NodeContext& context, const Engine& engine,
                                   const Applier& applier, LargeWriteStager& stager,
                                   Maintenance& maintenance)
    : context_(context),
      engine_(engine),
      applier_(applier),
      stager_(stager),
      maintenance_(maintenance),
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

// Otherwise the applier would verify them, while all other commits wait.
void LargeCommitQueue::VerifyStagedFiles() {
  if (!waiters_.front().has_files) return AdmitFirstWaiter();
  const auto is_finished = std::make_shared<std::atomic<bool>>(false);
  stager_.VerifyBeforeCommit(waiters_.front().id, [is_finished] { *is_finished = true; });
  PollUntil([is_finished] { return is_finished->load(); }, kNoDeadline,
            &LargeCommitQueue::FlushMemtable);
}

void LargeCommitQueue::FlushMemtable() {
  const auto is_flushed = std::make_shared<std::atomic<bool>>(false);
  maintenance_.DrainMemtable([is_flushed] { *is_flushed = true; });
  PollUntil([is_flushed] { return is_flushed->load(); }, context_.GetTime() + kFlushTimeout,
            &LargeCommitQueue::AdmitFirstWaiter);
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
