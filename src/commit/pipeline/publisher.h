#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/adaptive_mutex.h"
#include "base/clock.h"
#include "commit/commit_service.h"

namespace tallydb {

enum class ThrottleReason : uint8_t {
  kUnpublishedBytes = 1,
  kApplyLag = 2,
  kEngineOverload = 4,
  kSwitchover = 8
};

// The error of a request that needs the primary of `epoch`.
Status MakeNotPrimaryError(Epoch epoch);
// The error of a request to a node without a running pipeline.
Status MakeUnavailableError();

// What the transaction layer sees of a node: its role, read view, lease and throttle. The setters
// only record state and can be called under any lock. DeliverNotifications then runs the listener
// and the callbacks, and must be called without locks. Thread-safe.
class Publisher {
 public:
  explicit Publisher(const Clock& clock) : clock_(clock) {}

  // PublishView has an effect only between these calls.
  void Start();
  void Stop();

  void SetConsensusState(Epoch epoch, bool is_elected);
  // A node that is not a member is kUnavailable. Start makes it a member.
  void SetMember(bool is_member);
  void SetLeaseExpiry(MonotonicTime expiry) { lease_expiry_ = expiry; }
  // `applied_epoch` is the epoch of the entry at view->applied_index.
  void PublishView(std::shared_ptr<const ReadView> view, Epoch applied_epoch);
  // Returns true if the call ended the throttling.
  bool SetThrottleReason(ThrottleReason reason, bool is_set);
  void DeliverNotifications();

  // As in CommitService.
  void SetListener(CommitListener* listener);
  std::shared_ptr<const ReadView> GetReadView() const;
  GroupFormat GetGroupFormat() const { return group_format_; }
  bool IsThrottled() const { return throttle_reasons_.load(std::memory_order_relaxed) != 0; }
  bool HasLease(Epoch epoch) const;
  bool IsPrimaryOf(Epoch epoch) const { return primary_epoch_ == epoch && epoch != Epoch{}; }

  // Succeeds once `index` is published in `epoch` and the node is not throttled.
  void NotifyWhenWritable(Epoch epoch, LogIndex index, StatusCallback callback);

  std::pair<NodeRole, Epoch> GetRoleAndEpoch() const;
  // Zero unless the role is kPrimary.
  Epoch GetPrimaryEpoch() const { return primary_epoch_; }
  // Never decreases, even across Stop and Start.
  LogIndex GetPublishedIndex() const;
  // The published index that the listener has received or is receiving.
  LogIndex GetDeliveredIndex() const { return delivered_index_; }

 private:
  struct State {
    NodeRole role = NodeRole::kUnavailable;
    Epoch epoch{};
    LogIndex published_index{};
  };
  struct PendingCallback {
    Epoch epoch;
    LogIndex index;
    StatusCallback callback;
  };

  // A copy of the view for a few threads, with its own mutex and reference count. Statements would
  // otherwise move those two cache lines between all event loops.
  struct alignas(64) ViewStripe {
    AdaptiveMutex mutex;  // Locked before mutex_.
    uint64_t view_version = 0;
    std::shared_ptr<const ReadView> view;
  };

  // Call after view_ has changed, so that no idle stripe retains an old snapshot.
  void UnlockAndReleaseStripeViews(std::unique_lock<AdaptiveMutex>& lock);
  void UpdateRole();
  bool IsReady(const PendingCallback& pending) const;
  void NotifyListener();
  void RunReadyCallbacks();

  const Clock& clock_;
  std::atomic<Epoch> primary_epoch_{};
  std::atomic<MonotonicTime> lease_expiry_ = MonotonicTime::min();
  std::atomic<LogIndex> delivered_index_{};
  std::atomic<GroupFormat> group_format_ = GroupFormat::kVersion1;
  std::atomic<uint8_t> throttle_reasons_ = 0;

  // Incremented under mutex_, before each change that can affect the result of GetReadView.
  std::atomic<uint64_t> view_version_ = 1;
  mutable std::array<ViewStripe, 64> view_stripes_;

  mutable AdaptiveMutex mutex_;
  mutable uint64_t used_stripe_mask_ = 0;  // The stripes that have copied view_.
  bool is_started_ = false;
  bool is_elected_ = false;
  bool is_member_ = true;
  Epoch applied_epoch_{};
  State state_;
  std::shared_ptr<const ReadView> view_;
  std::vector<PendingCallback> pending_callbacks_;

  AdaptiveMutex listener_mutex_;  // Locked before mutex_.
  CommitListener* listener_ = nullptr;
  State delivered_state_;
};

}  // namespace tallydb
