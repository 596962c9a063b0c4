#include "sql/session/session_notifications.h"

#include "sql/session/session_context.h"
#include "sql/types/character_encoding.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumPayloadSizeBytes = 7999;
constexpr size_t kMaximumChannelCount = 10'000;

}  // namespace

SessionNotifications::SessionNotifications(SessionContext& context)
    : context_(context),
      hub_(context.GetNode().notification_hub),
      listener_{.wake = [&context] { context.WakeConnection(); },
                .terminate =
                    [&context] {
                      context.TerminateConnection(
                          "terminating connection because it has too many unread notifications");
                    }} {}

Status SessionNotifications::CheckIsOnPrimary(std::string_view command_name) const {
  return context_.GetTransactionConnection().IsOnPrimary()
             ? MakeOkStatus()
             : context_.GetBlock().CheckWritable(command_name);
}

Status SessionNotifications::AddNotification(std::string_view channel, std::string_view payload) {
  RETURN_IF_ERROR(CheckIsOnPrimary("NOTIFY"));
  constexpr StatusCode kInvalid = StatusCode::kInvalidParameterValue;
  if (channel.empty()) return {kInvalid, "channel name cannot be empty"};
  if (TruncateName(channel) != channel) return {kInvalid, "channel name too long"};
  if (payload.size() > kMaximumPayloadSizeBytes) return {kInvalid, "payload string too long"};
  if (distinct_notifications_.contains({channel, payload})) return MakeOkStatus();
  if (size_bytes_ >= hub_.GetTransactionLimitBytes()) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "notifications of one transaction exceed the limit of {} bytes",
                     hub_.GetTransactionLimitBytes());
  }
  ASSIGN_OR_RETURN(auto notification,
                   hub_.ChargeNotification(
                       {context_.GetProcessId(), std::string(channel), std::string(payload)}));
  size_bytes_ += notification->GetSizeBytes();
  distinct_notifications_.emplace(notification->channel, notification->payload);
  notifications_.push_back(std::move(notification));
  return MakeOkStatus();
}

Status SessionNotifications::AddChannel(std::string_view channel) {
  RETURN_IF_ERROR(CheckIsOnPrimary("LISTEN"));
  const size_t channel_count = listener_.channels.size() + changes_.size();
  if (channel_count >= kMaximumChannelCount)
    return MakeError(StatusCode::kProgramLimitExceeded, "a session can listen on {} channels",
                     kMaximumChannelCount);
  RETURN_IF_ERROR(context_.AdmitRetainedObject(channel_count));
  changes_.push_back({std::string(channel), /*is_addition=*/true});
  return MakeOkStatus();
}

void SessionNotifications::RemoveChannel(std::string_view channel) {
  // Omitting the commands without an effect bounds `changes_`.
  const auto last_change =
      std::find_if(changes_.rbegin(), changes_.rend(), [&](const ChannelChange& change) {
        return change.channel.empty() || change.channel == channel ||
               (channel.empty() && change.is_addition);
      });
  if (last_change != changes_.rend() ? last_change->is_addition
      : channel.empty()              ? !listener_.channels.empty()
                                     : listener_.channels.contains(channel))
    changes_.push_back({std::string(channel)});
}

void SessionNotifications::RollbackToSavepoint(Savepoint savepoint) {
  changes_.resize(savepoint.change_count);
  for (; notifications_.size() > savepoint.notification_count; notifications_.pop_back()) {
    const Notification& last = *notifications_.back();
    size_bytes_ -= last.GetSizeBytes();
    distinct_notifications_.erase({last.channel, last.payload});
  }
  if (notifications_.empty()) {
    notifications_.shrink_to_fit();
    distinct_notifications_ = {};
    size_bytes_ = 0;
  }
}

void SessionNotifications::ApplyChannelChanges() {
  TransactionConnection& connection = context_.GetTransactionConnection();
  listener_.epoch = connection.GetEpoch();
  if (changes_.empty()) return;
  // A listener without channels loses its unread notifications, so the removals come last.
  auto remaining_channels = listener_.channels;
  for (const ChannelChange& change : changes_) {
    if (change.is_addition) {
      remaining_channels.insert(change.channel);
      // The next snapshot must have every commit whose notification this session does not get.
      connection.GetReplyBarrier().AddDependency(hub_.AddChannel(listener_, change.channel));
      connection.GetReplyBarrier().Raise();
    } else if (change.channel.empty()) {
      remaining_channels.clear();
    } else {
      remaining_channels.erase(change.channel);
    }
  }
  for (const std::string& channel : std::set(listener_.channels)) {
    if (!remaining_channels.contains(channel)) hub_.RemoveChannel(listener_, channel);
  }
}

Status SessionNotifications::CommitTransaction() {
  TransactionConnection& connection = context_.GetTransactionConnection();
  const bool has_writes = connection.GetTransaction().HasWrites();
  // Only the primary has listeners. The transaction's log entry, if any, is that confirmation.
  if (!notifications_.empty()) connection.GetReplyBarrier().RequireConfirmation();
  // The ticket is taken at sequencing, after the upload of a large transaction. A transaction
  // without writes takes it before it releases its locks.
  std::optional<NotificationHub::Ticket> ticket;
  const std::function<void()> take_ticket = [&] { ticket = hub_.BeginCommit(); };
  if (!has_writes) take_ticket();
  Status status = connection.Commit(context_.MakeStatementOptions(), &take_ticket);
  NotificationHub::Delivery delivery;
  if (status.IsOk()) {
    // A transaction without writes has no entry. It follows all that it can have read.
    const Result<LogIndex> published_index = connection.GetPublishedIndex();
    delivery = {std::exchange(notifications_, {}),
                connection.GetReplyBarrier().GetDependencyIndex(),
                /*needs_confirmation=*/!has_writes};
    if (!has_writes && published_index.IsOk())
      delivery.commit_index = std::max(delivery.commit_index, *published_index);
    ApplyChannelChanges();
  }
  if (ticket) hub_.FinishCommit(*ticket, connection.GetEpoch(), std::move(delivery));
  return status;
}

void SessionNotifications::SendReceivedNotifications() {
  if (listener_.channels.empty()) return;
  const NotificationHub::Delivery delivery = hub_.TakeNotifications(listener_);
  if (delivery.notifications.empty()) return;
  ReplyBarrier& barrier = context_.GetTransactionConnection().GetReplyBarrier();
  barrier.AddDependency(delivery.commit_index);
  barrier.Raise();
  if (delivery.needs_confirmation) {
    // The listener's current request can precede the notifier's read, so its round is too early.
    barrier.EndRequest();
    barrier.RequireConfirmation();
  }
  const CharacterEncoding* encoding = context_.GetEvaluationContext().client_encoding;
  for (const auto& notification : delivery.notifications) {
    if (encoding != nullptr) {
      std::string text = notification->channel + notification->payload;
      if (const Status status = EncodeTextSuffix(*encoding, text); !status.IsOk()) {
        DiscardChannels();
        return context_.TerminateConnection(fmt::format(
            "terminating connection because of a notification: {}", status.GetMessage()));
      }
    }
    context_.GetConnection().SendNotification(notification->sender_process_id,
                                              notification->channel, notification->payload);
  }
}

}  // namespace tallydb::sql
