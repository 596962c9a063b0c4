#include "server/upgrade_service.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <functional>

#include "base/wait_for_callback.h"
#include "sql/migration/group_conversion.h"
#include "transaction/two_phase/outcome_expiry.h"

namespace tallydb {

UpgradeService::UpgradeService(CommitNode& commit_node,
                               const TransactionManager& transaction_manager,
                               sql::Database& database)
    : commit_node_(commit_node),
      transaction_manager_(transaction_manager),
      database_(database),
      thread_(std::bind_front(&UpgradeService::RunAttempts, this)) {}

std::string UpgradeService::GetLastError() const {
  const std::lock_guard lock(mutex_);
  return last_error_;
}

void UpgradeService::RunAttempts(const std::stop_token& stop_token) {
  constexpr auto kPollInterval = std::chrono::milliseconds(100);
  constexpr auto kRetryDelay = std::chrono::milliseconds(1000);
  std::condition_variable_any stop_condition;
  while (!stop_token.stop_requested()) {
    const Result<GroupFormat> catalog_format = database_.GetCatalogFormat();
    if (catalog_format.IsOk() && *catalog_format == kLatestGroupFormat) return;
    const Status status = catalog_format.IsOk() ? UpgradeGroup(stop_token) : Status();
    const bool has_failed = !status.IsOk() && status.GetCode() != StatusCode::kCannotConnectNow;
    std::unique_lock lock(mutex_);
    if (!status.IsOk() && status.GetMessage() != last_error_)
      spdlog::warn("the upgrade is incomplete: {}", status.GetMessage());
    last_error_ = status.GetMessage();
    stop_condition.wait_for(lock, stop_token, has_failed ? kRetryDelay : kPollInterval,
                            [] { return false; });
  }
}

Status UpgradeService::UpgradeGroup(const std::stop_token& stop_token) {
  constexpr auto kConversionTimeout = std::chrono::seconds(2);
  const GroupFormat format = commit_node_.GetGroupFormat();
  const bool is_primary = transaction_manager_.GetRole() == NodeRole::kPrimary;
  if (format >= kMinimumGroupFormat)
    return is_primary ? database_.MigrateCatalog(stop_token) : Status();
  const auto primary = transaction_manager_.GetPrimaryState();
  if (!is_primary || !primary) return sql::MakeUnconvertedGroupError(format);
  RETURN_IF_ERROR(RecordUnknownOutcomeExpiry(*primary));
  RETURN_IF_ERROR(database_.PrepareGroupConversion(stop_token));
  return WaitForCallback<Status>([&](StatusCallback callback) {
    commit_node_.RaiseGroupFormat(kMinimumGroupFormat, kConversionTimeout, std::move(callback));
  });
}

}  // namespace tallydb
