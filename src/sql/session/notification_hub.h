#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/memory_budget.h"
#include "base/status.h"

namespace tallydb::sql {

struct Notification {
  int32_t sender_process_id = 0;
  std::string channel;
  std::string payload;

  // Includes the entries of the containers that refer to it.
  size_t GetSizeBytes() const { return 2 * sizeof(*this) + channel.size() + payload.size(); }
};

using NotificationList = std::vector<std::shared_ptr<const Notification>>;

// Passes the notifications of the primary's transactions to its listening sessions, in log order.
// A notification carries the index of its commit, which need not be published yet: the receiving
// session makes its reply barrier wait for that. Thread-safe; no method suspends.
class NotificationHub {
 public:
  // The callbacks run on any thread, under the hub's mutex, and must not block.
  struct Listener {
    Epoch epoch{};
    std::function<void()> wake;       // TakeNotifications has something to return.
    std::function<void()> terminate;  // The listener is too far behind, and has lost notifications.
    // Only the hub changes the other members.
    std::set<std::string, std::less<>> channels;
    std::optional<uint64_t> next_position;  // The queue is retained from here.
    bool has_unread_notifications = false;
    bool has_lost_notifications = false;
  };

  struct Delivery {
    NotificationList notifications;
    LogIndex commit_index{};  // The highest of their commits.
    // One of them has no log entry, whose publication would confirm the epoch of its reads.
    bool needs_confirmation = false;
  };

  using Ticket = uint64_t;

  // Half of `limit_bytes` is for open transactions, and half for unread notifications.
  explicit NotificationHub(size_t limit_bytes) : budget_(limit_bytes) {}

  size_t GetTransactionLimitBytes() const { return budget_.GetLimitBytes() / 4; }
  double GetUsedFraction() const {
    return static_cast<double>(budget_.GetUsedBytes()) /
           static_cast<double>(budget_.GetLimitBytes());
  }
  // The result is charged to the limit for its lifetime. Fails with kOutOfMemory.
  Result<std::shared_ptr<const Notification>> ChargeNotification(Notification notification);

  // Commits are delivered in the order of their tickets, so each ticket delays the later ones until
  // its FinishCommit, whose `delivery` is empty after a failure. Takes no lock.
  Ticket BeginCommit() { return next_ticket_++; }
  void FinishCommit(Ticket ticket, Epoch epoch, Delivery delivery);

  // Returns an index that covers the commit of every notification that `listener` has missed.
  LogIndex AddChannel(Listener& listener, const std::string& channel);
  void RemoveChannel(Listener& listener, const std::string& channel);
  // Must precede the destruction of `listener`.
  void RemoveAllChannels(Listener& listener);
  // Retains all later notifications, if there is room, until TakeNotifications. A channel that the
  // listener adds meanwhile then receives them too, as in PostgreSQL.
  void RetainQueue(Listener& listener);
  // Returns a bounded amount, and calls `listener.wake` if more remains.
  Delivery TakeNotifications(Listener& listener);

 private:
  using CommitPosition = std::pair<Epoch, LogIndex>;

  struct QueueEntry {
    std::shared_ptr<const Notification> notification;
    CommitPosition commit;
    bool needs_confirmation;
  };

  // These require `mutex_`.
  void AppendEntry(QueueEntry entry);
  void SetNextPosition(Listener& listener, std::optional<uint64_t> position);
  void TrimQueue();
  uint64_t GetEndPosition() const { return first_position_ + queue_.size(); }

  MemoryBudget budget_;
  std::atomic<Ticket> next_ticket_ = 0;
  std::mutex mutex_;
  Ticket first_unqueued_ticket_ = 0;
  absl::btree_map<Ticket, std::vector<QueueEntry>> finished_commits_;
  CommitPosition last_queued_commit_;
  std::deque<QueueEntry> queue_;
  uint64_t first_position_ = 0;
  size_t queue_size_bytes_ = 0;
  absl::flat_hash_map<std::string, absl::flat_hash_set<Listener*>> listeners_by_channel_;
  std::set<std::pair<uint64_t, Listener*>> listeners_by_position_;
};

}  // namespace tallydb::sql
