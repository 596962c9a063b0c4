#include "commit/pipeline/publisher.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/thread_index.h"

namespace tallydb {

Status MakeNotPrimaryError(Epoch epoch) {
  return MakeError(StatusCode::kConnectionFailure, "this node is not the primary of epoch {}",
                   epoch);
}

Status MakeUnavailableError() {
  return MakeError(StatusCode::kConnectionFailure, "the node is recovering or shutting down");
}

void Publisher::Start() {
  const std::lock_guard lock(mutex_);
  ++view_version_;
  is_started_ = true;
  is_member_ = true;
}

void Publisher::Stop() {
  std::shared_ptr<const ReadView> released_view;
  std::unique_lock lock(mutex_);
  ++view_version_;
  lease_expiry_ = MonotonicTime::min();
  throttle_reasons_ = 0;
  is_started_ = false;
  is_elected_ = false;
  view_.swap(released_view);
  UpdateRole();
  UnlockAndReleaseStripeViews(lock);
}

void Publisher::SetConsensusState(Epoch epoch, bool is_elected) {
  const std::lock_guard lock(mutex_);
  state_.epoch = epoch;
  is_elected_ = is_elected;
  UpdateRole();
}

void Publisher::SetMember(bool is_member) {
  const std::lock_guard lock(mutex_);
  if (is_member_ != is_member) ++view_version_;
  is_member_ = is_member;
  UpdateRole();
}

void Publisher::PublishView(std::shared_ptr<const ReadView> view, Epoch applied_epoch) {
  std::unique_lock lock(mutex_);
  if (!is_started_) return;
  ++view_version_;
  CHECK(view->applied_index >= state_.published_index, "applied_index={}, published_index={}",
        view->applied_index, state_.published_index);
  state_.published_index = view->applied_index;
  applied_epoch_ = applied_epoch;
  if (view->group_format > group_format_) group_format_ = view->group_format;
  view_.swap(view);  // The previous view is released after the mutex.
  UpdateRole();
  UnlockAndReleaseStripeViews(lock);
}

void Publisher::UnlockAndReleaseStripeViews(std::unique_lock<AdaptiveMutex>& lock) {
  uint64_t stripe_mask = std::exchange(used_stripe_mask_, 0);
  lock.unlock();
  for (; stripe_mask != 0; stripe_mask &= stripe_mask - 1) {
    ViewStripe& stripe = view_stripes_[std::countr_zero(stripe_mask)];
    std::shared_ptr<const ReadView> released_view;
    const std::lock_guard stripe_lock(stripe.mutex);
    if (stripe.view_version != view_version_) released_view = std::move(stripe.view);
  }
}

void Publisher::UpdateRole() {
  const bool is_primary = view_ && is_elected_ && applied_epoch_ == state_.epoch;
  const NodeRole other_role = view_ && is_member_ ? NodeRole::kReplica : NodeRole::kUnavailable;
  state_.role = is_primary ? NodeRole::kPrimary : other_role;
  const Epoch primary_epoch = is_primary ? state_.epoch : Epoch{};
  if (primary_epoch_ != primary_epoch) primary_epoch_ = primary_epoch;
}

bool Publisher::SetThrottleReason(ThrottleReason reason, bool is_set) {
  const uint8_t bit = ToInteger(reason);
  // Writers read this cache line in each transaction, so it is written only for a change.
  if (((throttle_reasons_ & bit) != 0) == is_set) return false;
  if (!is_set) return throttle_reasons_.fetch_and(~bit) == bit;
  throttle_reasons_ |= bit;
  return false;
}

void Publisher::DeliverNotifications() {
  NotifyListener();
  RunReadyCallbacks();
}

void Publisher::NotifyListener() {
  const std::lock_guard listener_lock(listener_mutex_);
  std::unique_lock lock(mutex_);
  const State state = state_;
  lock.unlock();
  const State previous = std::exchange(delivered_state_, state);
  delivered_index_ = state.published_index;
  if (listener_ == nullptr) return;
  // The role goes first: an index published after a step-down can hold another primary's entry.
  if (state.role != previous.role || state.epoch != previous.epoch) {
    if (state.role == NodeRole::kPrimary && previous.role == NodeRole::kPrimary) {
      listener_->HandleRoleChange(NodeRole::kReplica, state.epoch);
    }
    listener_->HandleRoleChange(state.role, state.epoch);
  }
  if (state.role != NodeRole::kUnavailable &&
      (state.published_index != previous.published_index || state.role != previous.role)) {
    listener_->HandlePublication(state.published_index);
  }
}

bool Publisher::IsReady(const PendingCallback& pending) const {
  return pending.epoch != primary_epoch_ || state_.role != NodeRole::kPrimary ||
         (pending.index <= state_.published_index && throttle_reasons_ == 0);
}

void Publisher::RunReadyCallbacks() {
  std::unique_lock lock(mutex_);
  const auto ready_range = std::ranges::stable_partition(
      pending_callbacks_, [this](const PendingCallback& pending) { return !IsReady(pending); });
  std::vector<PendingCallback> ready(std::make_move_iterator(ready_range.begin()),
                                     std::make_move_iterator(ready_range.end()));
  pending_callbacks_.erase(ready_range.begin(), ready_range.end());
  const State state = state_;
  lock.unlock();
  for (PendingCallback& pending : ready) {
    const bool is_primary = state.role == NodeRole::kPrimary && state.epoch == pending.epoch;
    pending.callback(is_primary ? MakeOkStatus() : MakeNotPrimaryError(pending.epoch));
  }
}

void Publisher::NotifyWhenWritable(Epoch epoch, LogIndex index, StatusCallback callback) {
  std::unique_lock lock(mutex_);
  const bool is_ready =
      IsReady(pending_callbacks_.emplace_back(PendingCallback{epoch, index, std::move(callback)}));
  lock.unlock();
  if (is_ready) RunReadyCallbacks();
}

void Publisher::SetListener(CommitListener* listener) {
  const std::lock_guard listener_lock(listener_mutex_);
  listener_ = listener;
  std::unique_lock lock(mutex_);
  delivered_state_ = state_;
  lock.unlock();
  if (listener_) listener_->HandleRoleChange(delivered_state_.role, delivered_state_.epoch);
}

std::shared_ptr<const ReadView> Publisher::GetReadView() const {
  const size_t stripe_index = GetThreadIndex() % view_stripes_.size();
  ViewStripe& stripe = view_stripes_[stripe_index];
  std::shared_ptr<const ReadView> released_view;
  const std::lock_guard stripe_lock(stripe.mutex);
  if (stripe.view_version != view_version_) {
    released_view = std::move(stripe.view);
    const auto owner = std::make_shared<std::shared_ptr<const ReadView>>();
    const std::lock_guard lock(mutex_);
    stripe.view_version = view_version_;
    if (is_member_ && view_) {
      *owner = view_;
      stripe.view = std::shared_ptr<const ReadView>(owner, view_.get());
      used_stripe_mask_ |= uint64_t{1} << stripe_index;
    }
  }
  return stripe.view;
}

bool Publisher::HasLease(Epoch epoch) const {
  // The epoch is read last, so the expiry cannot belong to a later epoch.
  const MonotonicTime expiry = lease_expiry_.load();
  if (expiry == MonotonicTime::min()) return false;
  return (expiry == kNoDeadline || clock_.GetMonotonicTime() < expiry) && IsPrimaryOf(epoch);
}

std::pair<NodeRole, Epoch> Publisher::GetRoleAndEpoch() const {
  const std::lock_guard lock(mutex_);
  return {state_.role, state_.epoch};
}

LogIndex Publisher::GetPublishedIndex() const {
  const std::lock_guard lock(mutex_);
  return state_.published_index;
}

}  // namespace tallydb
