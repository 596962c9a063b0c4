#include "sql/session/notification_hub.h"

namespace tallydb::sql {

Result<std::shared_ptr<const Notification>> NotificationHub::ChargeNotification(
    Notification notification) {
  if (!budget_.TryReserve(notification.GetSizeBytes())) {
    return MakeError(StatusCode::kOutOfMemory,
                     "notifications of open transactions exceed the limit of {} bytes",
                     budget_.GetLimitBytes() / 2);
  }
  return std::shared_ptr<const Notification>(new Notification(std::move(notification)),
                                             [this](const Notification* released) {
                                               budget_.Release(released->GetSizeBytes());
                                               delete released;
                                             });
}

void NotificationHub::FinishCommit(Ticket ticket, Epoch epoch, Delivery delivery) {
  std::vector<QueueEntry> entries;
  for (auto& notification : delivery.notifications) {
    entries.push_back(
        {std::move(notification), {epoch, delivery.commit_index}, delivery.needs_confirmation});
  }
  const std::lock_guard lock(mutex_);
  finished_commits_[ticket] = std::move(entries);
  while (auto commit = finished_commits_.extract(first_unqueued_ticket_)) {
    for (QueueEntry& entry : commit.mapped()) AppendEntry(std::move(entry));
    ++first_unqueued_ticket_;
  }
  TrimQueue();
}

void NotificationHub::AppendEntry(QueueEntry entry) {
  last_queued_commit_ = std::max(last_queued_commit_, entry.commit);
  const auto listeners = listeners_by_channel_.find(entry.notification->channel);
  if (listeners != listeners_by_channel_.end()) {
    for (Listener* listener : listeners->second) {
      if (listener->has_lost_notifications ||
          std::exchange(listener->has_unread_notifications, true))
        continue;
      if (!listener->next_position) SetNextPosition(*listener, GetEndPosition());
      listener->wake();
    }
  }
  queue_size_bytes_ += entry.notification->GetSizeBytes();
  queue_.push_back(std::move(entry));
}

void NotificationHub::SetNextPosition(Listener& listener, std::optional<uint64_t> position) {
  if (listener.next_position) listeners_by_position_.erase({*listener.next_position, &listener});
  listener.next_position = position;
  if (position) listeners_by_position_.emplace(*position, &listener);
}

// A listener that does not read is disconnected, so that it never makes a commit fail.
void NotificationHub::TrimQueue() {
  while (!queue_.empty()) {
    if (!listeners_by_position_.empty() &&
        listeners_by_position_.begin()->first == first_position_) {
      if (queue_size_bytes_ <= budget_.GetLimitBytes() / 2) return;
      Listener& slowest = *listeners_by_position_.begin()->second;
      SetNextPosition(slowest, std::nullopt);
      if (!slowest.has_unread_notifications) continue;
      slowest.has_lost_notifications = true;
      slowest.terminate();
      continue;
    }
    queue_size_bytes_ -= queue_.front().notification->GetSizeBytes();
    queue_.pop_front();
    ++first_position_;
  }
}

LogIndex NotificationHub::AddChannel(Listener& listener, const std::string& channel) {
  const std::lock_guard lock(mutex_);
  listener.channels.insert(channel);
  listeners_by_channel_[channel].insert(&listener);
  return last_queued_commit_.first == listener.epoch ? last_queued_commit_.second : LogIndex{};
}

void NotificationHub::RemoveChannel(Listener& listener, const std::string& channel) {
  const std::lock_guard lock(mutex_);
  if (listener.channels.erase(channel) == 0) return;
  const auto listeners = listeners_by_channel_.find(channel);
  listeners->second.erase(&listener);
  if (listeners->second.empty()) listeners_by_channel_.erase(listeners);
  if (listener.channels.empty()) {
    SetNextPosition(listener, std::nullopt);
    listener.has_unread_notifications = false;
  }
  TrimQueue();
}

void NotificationHub::RemoveAllChannels(Listener& listener) {
  while (!listener.channels.empty())
    RemoveChannel(listener, std::string(*listener.channels.begin()));
}

void NotificationHub::RetainQueue(Listener& listener) {
  const std::lock_guard lock(mutex_);
  if (!listener.next_position && !listener.has_lost_notifications)
    SetNextPosition(listener, GetEndPosition());
}

NotificationHub::Delivery NotificationHub::TakeNotifications(Listener& listener) {
  constexpr size_t kMaximumVisitedSizeBytes = 64 << 10;
  const std::lock_guard lock(mutex_);
  Delivery delivery;
  uint64_t position = listener.next_position.value_or(GetEndPosition());
  for (size_t size_bytes = 0; position < GetEndPosition() && size_bytes < kMaximumVisitedSizeBytes;
       ++position) {
    const QueueEntry& entry = queue_[position - first_position_];
    size_bytes += entry.notification->GetSizeBytes();
    if (entry.commit.first != listener.epoch ||
        !listener.channels.contains(entry.notification->channel))
      continue;
    delivery.notifications.push_back(entry.notification);
    delivery.commit_index = std::max(delivery.commit_index, entry.commit.second);
    delivery.needs_confirmation |= entry.needs_confirmation;
  }
  const bool has_more = position < GetEndPosition();
  SetNextPosition(listener, has_more ? std::optional(position) : std::nullopt);
  listener.has_unread_notifications = has_more;
  if (has_more) listener.wake();
  TrimQueue();
  return delivery;
}

}  // namespace tallydb::sql
