#include "sql/subscription/subscription_status.h"

#include "sql/types/time_zone.h"

namespace tallydb::sql {

std::string_view SubscriptionStatus::GetStateName() const {
  if (!progress.error_code.empty()) return is_enabled ? "retrying" : "failed";
  if (!is_enabled) return "disabled";
  if (subscription.pause_end_timestamp > ConvertToTimestamp(GetSystemWallTime()) &&
      progress.applied_lsn >= subscription.pause_lsn)
    return "paused";
  return ready_table_count < table_count ? "copying" : "streaming";
}

double SubscriptionStatus::GetLagSeconds() const {
  const int64_t lag_us = ConvertToTimestamp(GetSystemWallTime()) - progress.synchronized_timestamp;
  return static_cast<double>(std::max<int64_t>(lag_us, 0)) / 1e6;
}

Result<std::vector<SubscriptionStatus>> ListSubscriptionStatuses(const EngineSnapshot& snapshot,
                                                                 uint64_t history_id) {
  std::vector<SubscriptionStatus> statuses;
  ASSIGN_OR_RETURN(const auto subscriptions, ListSubscriptionRows<Subscription>(snapshot));
  ASSIGN_OR_RETURN(const auto progress_rows, ListSubscriptionRows<SubscriptionProgress>(snapshot));
  ASSIGN_OR_RETURN(const auto tables, ListSubscriptionRows<SubscribedTable>(snapshot));
  for (const Subscription& subscription : subscriptions) {
    const auto progress =
        std::ranges::find(progress_rows, subscription.id, &SubscriptionProgress::id);
    if (progress == progress_rows.end())
      return MakeError(StatusCode::kDataCorrupted, "subscription \"{}\" has no progress row",
                       subscription.name);
    SubscriptionStatus status{subscription, *progress, subscription.IsEnabled(history_id)};
    for (const SubscribedTable& table : tables) {
      if (table.id != subscription.id) continue;
      ++status.table_count;
      status.ready_table_count += table.state == CopyState::kReady ? 1 : 0;
      status.copied_row_count += table.copied_row_count;
    }
    statuses.push_back(std::move(status));
  }
  return statuses;
}

}  // namespace tallydb::sql
