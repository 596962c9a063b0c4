#include "server/preferred_primary.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tallydb {
namespace {

constexpr int kInitialHealthyPollCount = 10;
constexpr int kMaximumDoublingCount = 8;
// The candidate's commit delay must be acceptable in this many polls before the attempt.
constexpr int kMeasuredPollCount = 3;
// The request is one byte, the number of recent attempts. The response is empty.
constexpr std::string_view kRecordAttemptMethod = "record_preferred_handover";
constexpr Duration kAttemptCountResetDelay = std::chrono::hours(2);
constexpr Duration kPreferredHandoverTimeout = std::chrono::seconds(3);

bool CanTakeOver(const ReplicaStatus& replica, LogIndex required_index) {
  return replica.member.IsVoter() && replica.is_active && !replica.has_lost_entries &&
         replica.fitness == NodeFitness::kFit &&
         replica.apply_progress.applied_index >= required_index;
}

}  // namespace

PreferredPrimaryMonitor::PreferredPrimaryMonitor(CommitNode& node, Transport& transport,
                                                 const ConfigReloader& reloader)
    : node_(node),
      transport_(transport),
      reloader_(reloader),
      poll_interval_(std::chrono::milliseconds(reloader.GetConfig()->election_timeout_ms)),
      executor_(GetThreadExecutorFactory().CreateExecutor("preferred-role")) {
  transport_.SetRpcHandler(
      kRecordAttemptMethod, [this](const std::string& request, RpcCallback respond) {
        if (!request.empty()) {
          executor_->Post([this, attempt_count = static_cast<uint8_t>(request.front())] {
            RecordAttempt(attempt_count);
          });
        }
        respond(std::string());
      });
  executor_->Post([this] { PollReplicas(); });
}

PreferredPrimaryMonitor::~PreferredPrimaryMonitor() {
  transport_.SetRpcHandler(kRecordAttemptMethod, nullptr);
}

void PreferredPrimaryMonitor::RecordAttempt(int attempt_count) {
  attempt_count_ = std::min(attempt_count, kMaximumDoublingCount);
  last_attempt_time_ = GetSystemMonotonicTime();
}

void PreferredPrimaryMonitor::PollReplicas() {
  executor_->PostAfter(poll_interval_, [this] { PollReplicas(); });
  std::map<NodeId, int> previous_poll_counts = std::exchange(healthy_poll_counts_, {});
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
  if (status.role != NodeRole::kPrimary) return;
  if (GetSystemMonotonicTime() > last_attempt_time_ + kAttemptCountResetDelay) attempt_count_ = 0;
  for (const ReplicaStatus& replica : status.replicas) {
    if (!is_preferred(replica.member.peer_address, replica.member.sql_address) ||
        !CanTakeOver(replica, required_index))
      continue;
    const int poll_count = previous_poll_counts[replica.member.id];
    const int remaining_poll_count = (kInitialHealthyPollCount << attempt_count_) - poll_count;
    if (remaining_poll_count < kMeasuredPollCount && !replica.has_acceptable_delay) continue;
    if (remaining_poll_count <= 0) return StartAttempt(status, replica.member.id);
    healthy_poll_counts_[replica.member.id] = poll_count + 1;
    if (remaining_poll_count <= kMeasuredPollCount) node_.MeasureCommitDelays(2 * poll_interval_);
  }
}

void PreferredPrimaryMonitor::StartAttempt(const CommitNodeStatus& status, NodeId candidate_id) {
  healthy_poll_counts_.clear();
  RecordAttempt(attempt_count_ + 1);
  for (const ReplicaStatus& replica : status.replicas) {
    transport_.Call(replica.member.peer_address, kRecordAttemptMethod,
                    std::string(1, static_cast<char>(attempt_count_)), kPreferredHandoverTimeout,
                    [](const Result<std::string>&) {});
  }
  node_.TransferPrimary(candidate_id, kPreferredHandoverTimeout, [](const Status& outcome) {
    spdlog::info("switchover to a preferred primary: {}", outcome.ToString());
  });
}

}  // namespace tallydb
