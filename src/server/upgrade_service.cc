#include "server/upgrade_service.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <functional>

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
    const bool can_upgrade =
        catalog_format.IsOk() && transaction_manager_.GetRole() == NodeRole::kPrimary;
    const Status status = can_upgrade ? UpgradeGroup(stop_token) : Status();
    std::unique_lock lock(mutex_);
    if (!status.IsOk() && status.GetMessage() != last_error_)
      spdlog::warn("the upgrade is incomplete and will be retried: {}", status.GetMessage());
    last_error_ = status.GetMessage();
    stop_condition.wait_for(lock, stop_token, status.IsOk() ? kPollInterval : kRetryDelay,
                            [] { return false; });
  }
}

Status UpgradeService::UpgradeGroup(const std::stop_token& stop_token) {
  if (commit_node_.GetGroupFormat() < GroupFormat::kVersion4) return {};
  return database_.MigrateCatalog(stop_token);
}

}  // namespace tallydb
