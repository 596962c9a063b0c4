#include "transaction/barrier/confirmation_queue.h"

namespace tallydb {
namespace {

// On a slow network, probes overlap at this interval.
constexpr Duration kProbeOverlapInterval = std::chrono::microseconds(250);
constexpr Duration kProbeHedgeDelay = std::chrono::milliseconds(4);
constexpr Duration kWitnessAvoidanceDuration = std::chrono::seconds(1);
// One thread of a replica answers this many busy event loops without becoming their bottleneck.
constexpr size_t kLoopCountPerWitness = 4;

}  // namespace

uint64_t ConfirmationQueue::RequestConfirmation() {
  requested_number_ = started_number_ + 1;
  if (loop_) {
    ScheduleProbe();
  } else {
    StartRound(++started_number_);
  }
  return requested_number_;
}

void ConfirmationQueue::ScheduleProbe() {
  if (requested_number_ == started_number_ || std::exchange(is_probe_scheduled_, true)) return;
  loop_->PostAfterPoll([self = shared_from_this()] {
    self->is_probe_scheduled_ = false;
    self->StartProbe();
  });
}

void ConfirmationQueue::StartProbe() {
  const MonotonicTime now = loop_->GetMonotonicTime();
  // The response, the hedge timer or a later request schedules it again.
  if (!IsConfirmed(started_number_) && now < next_overlap_time_) return;
  const uint64_t number = ++started_number_;
  if (now >= selector_reset_time_) selector_offset_ = 0;
  auto handle_response = [self = shared_from_this(), number](bool is_confirmed) {
    if (is_confirmed) {
      self->FinishConfirmation(number, MakeOkStatus());
    } else if (!self->IsConfirmed(number)) {
      self->AvoidWitness();
      self->StartRound(number);
    }
    self->ScheduleProbe();
  };
  if (commit_service_.ProbeEpoch(epoch_, witness_selector_ + selector_offset_,
                                 std::move(handle_response))) {
    next_overlap_time_ = now + kProbeOverlapInterval;
    ScheduleHedge();
  } else {
    next_overlap_time_ = now;
    StartRound(number);
  }
}

void ConfirmationQueue::StartRound(uint64_t number) {
  commit_service_.ConfirmEpoch(epoch_, [self = shared_from_this(), number](const Status& status) {
    self->FinishConfirmation(number, status);
  });
}

// One timer covers all probes, so a round follows an unanswered probe within two delays.
void ConfirmationQueue::ScheduleHedge() {
  if (IsConfirmed(started_number_) || std::exchange(is_hedge_scheduled_, true)) return;
  loop_->AddTimer(loop_->GetMonotonicTime() + kProbeHedgeDelay,
                  [self = shared_from_this(), number = started_number_] {
                    self->is_hedge_scheduled_ = false;
                    if (self->IsConfirmed(number)) {
                      self->ScheduleHedge();
                    } else {
                      self->AvoidWitness();
                      self->StartRound(self->started_number_);
                      self->next_overlap_time_ = {};
                    }
                    self->ScheduleProbe();
                  });
}

void ConfirmationQueue::AvoidWitness() {
  ++selector_offset_;
  selector_reset_time_ = loop_->GetMonotonicTime() + kWitnessAvoidanceDuration;
}

void ConfirmationQueue::FinishConfirmation(uint64_t number, const Status& status) {
  const MutexLock lock(mutex_);
  if (!status.IsOk()) return waiters_.Stop();
  waiters_.Publish(LogIndex{number});
}

std::shared_ptr<ConfirmationQueue> ConfirmationQueues::GetCurrentQueue() {
  const FiberScheduler* const loop = FiberScheduler::GetCurrent();
  if (!loop) return std::make_shared<ConfirmationQueue>(commit_service_, epoch_, 0);
  const MutexLock lock(mutex_);
  Slot& slot = slots_.try_emplace(loop, Slot{slots_.size()}).first->second;
  std::shared_ptr<ConfirmationQueue> queue = slot.queue.lock();
  if (queue) return queue;
  slot.queue = queue = std::make_shared<ConfirmationQueue>(commit_service_, epoch_,
                                                           slot.loop_index / kLoopCountPerWitness);
  return queue;
}

}  // namespace tallydb
