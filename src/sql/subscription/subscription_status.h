#pragma once

#include "sql/subscription/subscription_rows.h"

namespace tallydb::sql {

// What the views and metrics report of a subscription.
struct SubscriptionStatus {
  // Returns "disabled", "failed", "retrying", "copying", "paused" or "streaming".
  std::string_view GetStateName() const;
  bool HasFailed() const { return !is_enabled && !progress.error_code.empty(); }
  double GetLagSeconds() const;

  Subscription subscription;
  SubscriptionProgress progress;
  bool is_enabled = false;
  size_t table_count = 0;
  size_t ready_table_count = 0;
  uint64_t copied_row_count = 0;
};

Result<std::vector<SubscriptionStatus>> ListSubscriptionStatuses(const EngineSnapshot& snapshot,
                                                                 uint64_t history_id);

}  // namespace tallydb::sql
