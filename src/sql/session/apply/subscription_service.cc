#include "sql/session/apply/subscription_service.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <map>

#include "base/thread_start.h"
#include "sql/session/apply/initial_copy.h"
#include "sql/session/apply/stream_applier.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

constexpr Duration kDefinitionPollInterval = std::chrono::milliseconds(100);
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaximumRetryDelay = std::chrono::seconds(2);
constexpr size_t kMaximumErrorFieldSizeBytes = 2000;

// Returns false after a stop request.
bool SleepUnlessStopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

// True if a later attempt can succeed without a change of the data or the subscription.
bool IsTransientError(const Status& error) {
  const std::string code(FormatSqlState(error.GetCode()));
  constexpr std::string_view kPrefixes[] = {"08",    "25006", "25P03", "28", "40", "53",
                                            "55006", "55P03", "57",    "58", "72"};
  return std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return code.starts_with(prefix); });
}

std::string FormatWorkerError(const Status& error) {
  const ErrorFields& fields = error.GetFields();
  std::string text;
  for (const std::string& field :
       {fields.message + '.', fields.detail, fields.context, fields.hint}) {
    if (field.empty() || !ValidateUtf8(field).IsOk()) continue;
    text.append(text.empty() ? "" : " ").append(GetBytePrefix(field, kMaximumErrorFieldSizeBytes));
  }
  return text;
}

// Runs one revision of a subscription.
class SubscriptionWorker {
 public:
  SubscriptionWorker(NodeState& node, Subscription subscription)
      : node_(node), subscription_(std::move(subscription)) {}

  const Subscription& GetSubscription() const { return subscription_; }

  // Does nothing if the thread has been started.
  void TryStart() {
    if (thread_.joinable()) return;
    auto thread = StartThread("apply", [this](const std::stop_token& stop_token) {
      RunAttempts(stop_token);
      is_finished_ = true;
    });
    if (thread.IsOk()) {
      thread_ = *std::move(thread);
    } else if (!std::exchange(has_failed_to_start_, true)) {
      spdlog::warn("subscription {:?} retries: {}", subscription_.name,
                   thread.GetStatus().GetMessage());
    }
  }

  bool IsStopping() const { return thread_.get_stop_token().stop_requested(); }
  // Requests a stop, and returns true once the destructor need not wait.
  bool TryStop() {
    thread_.request_stop();
    return !thread_.joinable() || is_finished_;
  }

 private:
  void RunAttempts(const std::stop_token& stop_token) {
    std::string logged_message;
    for (Duration delay{}; SleepUnlessStopped(delay, stop_token);) {
      const MonotonicTime start_time = GetSystemMonotonicTime();
      const Status error = RunAttempt(stop_token);
      if (stop_token.stop_requested()) return;
      if (GetSystemMonotonicTime() > start_time + kMaximumRetryDelay) delay = {};
      delay = std::clamp(2 * delay, kFirstRetryDelay, kMaximumRetryDelay);
      if (failed_lsn_ != 0) continue;  // The next attempt first commits what precedes it.
      const std::string message = FormatWorkerError(error);
      const bool is_transient = IsTransientError(error);
      if (!StoreError(error, is_transient, stop_token).IsOk()) continue;
      if (std::exchange(logged_message, message) == message) continue;
      spdlog::log(is_transient ? spdlog::level::warn : spdlog::level::err,
                  "subscription {:?} {}: sqlstate={}", subscription_.name,
                  is_transient ? "retries" : "is disabled", FormatSqlState(error.GetCode()));
    }
  }

  // Returns only after an error.
  Status RunAttempt(const std::stop_token& stop_token) {
    const Lsn earlier_failed_lsn = std::exchange(failed_lsn_, 0);
    ASSIGN_OR_RETURN(const auto session, ApplySession::Open(node_, subscription_, stop_token));
    ASSIGN_OR_RETURN(auto source, SourceServer::Create(subscription_.connection_string,
                                                       subscription_.name, stop_token));
    ASSIGN_OR_RETURN(const auto applier, StreamApplier::Start(*session, source, failed_lsn_));
    RETURN_IF_ERROR(applier->ApplyUntil(earlier_failed_lsn));
    if (GetRemainingPause() > Duration::zero()) {
      RETURN_IF_ERROR(applier->ApplyUntil(subscription_.pause_lsn));
      SleepUnlessStopped(GetRemainingPause(), stop_token);
    }
    RETURN_IF_ERROR(CopyUnfinishedTables(*session, source, *applier));
    RETURN_IF_ERROR(applier->ApplyUntil(kNoLimitLsn));
    return {StatusCode::kProgramLimitExceeded, "the source has reached the highest LSN"};
  }

  Duration GetRemainingPause() const {
    return std::chrono::microseconds(subscription_.pause_end_timestamp -
                                     ConvertToTimestamp(GetSystemWallTime()));
  }

  Status StoreError(const Status& error, bool is_transient, const std::stop_token& stop_token) {
    ASSIGN_OR_RETURN(const auto session, ApplySession::Open(node_, subscription_, stop_token));
    RETURN_IF_ERROR(session->BeginTransaction());
    Subscription subscription{subscription_.id};
    RETURN_IF_ERROR(LockSubscriptionRow(session->GetStatement(), subscription));
    ASSIGN_OR_RETURN(const auto old_progress,
                     session->LockProgress(std::nullopt, RowLockMode::kUpdate));
    SubscriptionProgress progress = old_progress;
    progress.process_id = 0;
    progress.error_code = FormatSqlState(error.GetCode());
    progress.error_message = FormatWorkerError(error);
    if (progress != old_progress)
      RETURN_IF_ERROR(WriteSubscriptionRow(session->GetStatement(), progress));
    if (!is_transient) {
      subscription.is_enabled = false;
      ++subscription.revision;
      RETURN_IF_ERROR(WriteSubscriptionRow(session->GetStatement(), subscription));
    }
    return session->Commit(progress.applied_lsn);
  }

  NodeState& node_;
  const Subscription subscription_;
  Lsn failed_lsn_ = 0;
  bool has_failed_to_start_ = false;
  std::atomic<bool> is_finished_ = false;
  std::jthread thread_;  // Last, so that it stops first.
};

Result<std::vector<Subscription>> ListRunnableSubscriptions(const TransactionManager& manager) {
  if (manager.GetRole() != NodeRole::kPrimary) return std::vector<Subscription>();
  ASSIGN_OR_RETURN(const auto view, manager.GetPublishedView());
  ASSIGN_OR_RETURN(auto subscriptions, ListSubscriptionRows<Subscription>(*view->snapshot));
  std::erase_if(subscriptions, [&](const Subscription& subscription) {
    return !subscription.IsEnabled(manager.GetOptions().history_id);
  });
  return subscriptions;
}

}  // namespace

Result<std::jthread> StartSubscriptionService(NodeState& node) {
  return StartThread("subscriptions", [&node](const std::stop_token& stop_token) {
    std::map<ObjectId, SubscriptionWorker> workers;
    while (SleepUnlessStopped(kDefinitionPollInterval, stop_token)) {
      const auto subscriptions = ListRunnableSubscriptions(node.transaction_manager);
      if (!subscriptions.IsOk()) continue;  // The role has changed, or the views report the error.
      // A worker that is slow to stop delays only the next revision of its own subscription.
      for (auto entry = workers.begin(); entry != workers.end();) {
        SubscriptionWorker& worker = entry->second;
        const bool is_obsolete = worker.IsStopping() ||
                                 std::ranges::count(*subscriptions, worker.GetSubscription()) == 0;
        entry = is_obsolete && worker.TryStop() ? workers.erase(entry) : std::next(entry);
      }
      for (const Subscription& subscription : *subscriptions)
        workers.try_emplace(subscription.id, node, subscription).first->second.TryStart();
    }
  });
}

}  // namespace tallydb::sql
