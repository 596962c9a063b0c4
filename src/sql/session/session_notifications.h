#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/notification_hub.h"

namespace tallydb::sql {

class SessionContext;

// LISTEN, UNLISTEN and NOTIFY of one session. Each takes effect when its transaction commits.
class SessionNotifications {
 public:
  struct Savepoint {
    uint32_t notification_count = 0;
    uint32_t change_count = 0;
  };

  explicit SessionNotifications(SessionContext& context);
  SessionNotifications(const SessionNotifications&) = delete;
  ~SessionNotifications() { DiscardChannels(); }

  Status AddNotification(std::string_view channel, std::string_view payload);
  Status AddChannel(std::string_view channel);
  // An empty `channel` stands for all.
  void RemoveChannel(std::string_view channel);
  void DiscardChannels() { hub_.RemoveAllChannels(listener_); }  // Takes effect at once.
  const auto& GetChannels() const { return listener_.channels; }

  void BeginBlock() {
    if (!listener_.channels.empty()) hub_.RetainQueue(listener_);
  }
  bool HasUncommittedCommands() const { return !notifications_.empty() || !changes_.empty(); }
  Savepoint CreateSavepoint() const {
    return {static_cast<uint32_t>(notifications_.size()), static_cast<uint32_t>(changes_.size())};
  }
  void RollbackToSavepoint(Savepoint savepoint);
  // Commits the session's transaction, and applies the commands if that succeeds.
  Status CommitTransaction();

  // Buffers received notifications for the client, behind the reply barrier. Requires that no
  // transaction is open.
  void SendReceivedNotifications();

 private:
  struct ChannelChange {
    std::string channel;
    bool is_addition = false;
  };

  Status CheckIsOnPrimary(std::string_view command_name) const;
  void ApplyChannelChanges();

  SessionContext& context_;
  NotificationHub& hub_;
  NotificationHub::Listener listener_;
  std::vector<ChannelChange> changes_;
  NotificationList notifications_;
  // The channel and payload of each of `notifications_`.
  absl::flat_hash_set<std::pair<std::string_view, std::string_view>> distinct_notifications_;
  size_t size_bytes_ = 0;  // Of `notifications_`.
};

}  // namespace tallydb::sql
