#include "server/preferred_primary.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tallydb {
namespace {

constexpr int kInitialHealthyPollCount = 10;
constexpr int kMaximumDoublingCount = 8;
constexpr Duration kAttemptCountResetDelay = std::chrono::hours(2);
constexpr Duration kPreferredHandoverTimeout = std::chrono::seconds(3);

bool CanTakeOver(const ReplicaStatus& replica, LogIndex required_index) {
  return replica.member.IsVoter() && replica.is_active && !replica.has_lost_entries &&
         replica.fitness == NodeFitness::kFit &&
         replica.apply_progress.applied_index >= required_index;
}

}  // namespace

PreferredPrimaryMonitor::PreferredPrimaryMonitor(CommitNode& node, const ConfigReloader& reloader)
    : node_(node),
      reloader_(reloader),
      poll_interval_(std::chrono::milliseconds(reloader.GetConfig()->election_timeout_ms)),
      executor_(GetThreadExecutorFactory().CreateExecutor("preferred-role")) {
  executor_->Post([this] { PollReplicas(); });
}

void PreferredPrimaryMonitor::PollReplicas() {
  executor_->PostAfter(poll_interval_, [this] { PollReplicas(); });
  const std::shared_ptr<const NodeConfig> config = reloader_.GetConfig();
  const auto is_preferred = [&](const std::string& peer_address, const std::string& sql_address) {
    return std::ranges::any_of(config->preferred_primaries, [&](const std::string& address) {
      return address == peer_address || address == sql_address;
    });
  };
  if (config->preferred_primaries.empty() ||
      is_preferred(config->peer_address, config->sql_address))
    return;
  const CommitNodeStatus status = node_.GetStatus();
  const LogIndex required_index = std::exchange(previous_commit_index_, status.commit_index);
  const auto candidate = std::ranges::find_if(status.replicas, [&](const ReplicaStatus& replica) {
    return is_preferred(replica.member.peer_address, replica.member.sql_address) &&
           CanTakeOver(replica, required_index);
  });
  if (status.role != NodeRole::kPrimary || candidate == status.replicas.end() ||
      std::exchange(candidate_id_, candidate->member.id) != candidate->member.id) {
    healthy_poll_count_ = 0;
    return;
  }
  const MonotonicTime now = GetSystemMonotonicTime();
  if (now > last_attempt_time_ + kAttemptCountResetDelay) attempt_count_ = 0;
  if (++healthy_poll_count_ < kInitialHealthyPollCount
                                  << std::min(attempt_count_, kMaximumDoublingCount))
    return;
  healthy_poll_count_ = 0;
  ++attempt_count_;
  last_attempt_time_ = now;
  node_.TransferPrimary(candidate_id_, kPreferredHandoverTimeout, [](const Status& outcome) {
    spdlog::info("switchover to a preferred primary: {}", outcome.ToString());
  });
}

}  // namespace tallydb
