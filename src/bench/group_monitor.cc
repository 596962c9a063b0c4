#include "bench/group_monitor.h"

#include <random>

#include "bench/schema.h"

namespace tallydb::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMonitorPollInterval = 20ms;
constexpr size_t kMaximumTrackedHeartbeatCount = 100'000;

// Returns true for the errors that another attempt would repeat.
bool IsLoginRejected(const Status& status) {
  return status.GetCode() == StatusCode::kInvalidPassword ||
         status.GetCode() == StatusCode::kInvalidAuthorizationSpecification ||
         status.GetCode() == StatusCode::kInvalidCatalogName ||
         status.GetCode() == StatusCode::kFeatureNotSupported;
}

}  // namespace

GroupMonitor::GroupMonitor(const BenchmarkOptions& options)
    : options_(options),
      heartbeat_row_id_(std::random_device()()),
      running_fiber_count_(options.endpoints.size()),
      nodes_(options.endpoints.size()) {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    loop_.Post([this, index] { StartFiber([this, index] { MonitorNode(index); }); });
  }
}

GroupMonitor::~GroupMonitor() {
  is_stopping_ = true;
  loop_.Post([this] {
    for (NodeState& node : nodes_) {
      if (node.connection) node.connection->Interrupt();
    }
  });
  while (running_fiber_count_ > 0) SleepFor(1ms);
}

std::optional<size_t> GroupMonitor::GetPrimaryIndex() const {
  const size_t index = primary_index_;
  return index == kNoPrimary ? std::nullopt : std::optional(index);
}

Result<std::unique_ptr<client::Connection>> GroupMonitor::ConnectToPrimary() const {
  const MonotonicTime deadline =
      GetSystemMonotonicTime() + ConvertSecondsToDuration(options_.failover_timeout_seconds);
  std::string causes;
  do {
    if (const std::optional<size_t> index = GetPrimaryIndex()) {
      auto connection =
          std::make_unique<client::Connection>(options_.endpoints[*index], options_.connection);
      if (connection->Open().IsOk()) return connection;
    }
    SleepFor(kMonitorPollInterval);
    const std::lock_guard lock(mutex_);
    causes.clear();
    for (const NodeState& node : nodes_) {
      if (IsLoginRejected(node.last_error)) return node.last_error;
      if (!node.last_error.IsOk()) causes += fmt::format("; {}", node.last_error.GetMessage());
    }
  } while (GetSystemMonotonicTime() < deadline);
  return MakeError(StatusCode::kConnectionFailure, "no primary found within {} s{}",
                   options_.failover_timeout_seconds, causes);
}

Status GroupMonitor::StartHeartbeats(client::Connection& primary) {
  RETURN_IF_ERROR(primary.RunQuery(
      "CREATE TABLE IF NOT EXISTS bench_heartbeats (id bigint PRIMARY KEY, number bigint)"));
  RETURN_IF_ERROR(primary.RunQuery(fmt::format(
      "INSERT INTO bench_heartbeats VALUES ({}, 0) ON CONFLICT DO NOTHING", heartbeat_row_id_)));
  are_heartbeats_started_ = true;
  return MakeOkStatus();
}

Duration GroupMonitor::TakeMaximumLag() {
  const std::lock_guard lock(mutex_);
  return std::exchange(maximum_lag_, 0s);
}

Result<bool> GroupMonitor::WaitUntilCaughtUp(size_t node_index) const {
  const MonotonicTime deadline =
      GetSystemMonotonicTime() + ConvertSecondsToDuration(options_.failover_timeout_seconds);
  std::unique_lock lock(mutex_);
  const int64_t last_heartbeat = last_sent_heartbeat_;
  const NodeState& node = nodes_[node_index];
  while (node.visible_heartbeat <= last_heartbeat) {
    if (node.last_error.GetCode() == StatusCode::kConnectionFailure) return false;
    if (GetSystemMonotonicTime() > deadline) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "{} did not catch up within {} s; last poll: {}",
                       options_.endpoints[node_index].ToString(), options_.failover_timeout_seconds,
                       node.last_error.ToString());
    }
    lock.unlock();
    SleepFor(kMonitorPollInterval);
    lock.lock();
  }
  return true;
}

void GroupMonitor::MonitorNode(size_t node_index) {
  while (!is_stopping_) {
    Status status = PollNode(node_index);
    if (!nodes_[node_index].connection->IsOpen()) SetRole(node_index, /*is_primary=*/false);
    {
      const std::lock_guard lock(mutex_);
      nodes_[node_index].last_error = std::move(status);
    }
    SleepFor(kMonitorPollInterval);
  }
  nodes_[node_index].connection.reset();
  --running_fiber_count_;
}

Status GroupMonitor::PollNode(size_t node_index) {
  std::optional<client::Connection>& connection = nodes_[node_index].connection;
  if (!connection || !connection->IsOpen()) {
    connection.emplace(options_.endpoints[node_index], options_.connection);
    RETURN_IF_ERROR(connection->Open());
  }
  ASSIGN_OR_RETURN(const client::Row row, connection->QueryRow("SELECT pg_is_in_recovery()"));
  const bool is_primary = row == client::Row{"f"};
  SetRole(node_index, is_primary);
  if (!are_heartbeats_started_) return MakeOkStatus();
  return is_primary ? WriteHeartbeat(node_index) : ReadHeartbeat(node_index);
}

Status GroupMonitor::WriteHeartbeat(size_t node_index) {
  std::unique_lock lock(mutex_);
  const int64_t number = ++last_sent_heartbeat_;
  lock.unlock();
  RETURN_IF_ERROR(nodes_[node_index].connection->RunQuery(fmt::format(
      "UPDATE bench_heartbeats SET number = {} WHERE id = {}", number, heartbeat_row_id_)));
  lock.lock();
  nodes_[node_index].visible_heartbeat = number;
  acknowledgement_times_[number] = GetSystemMonotonicTime();
  if (acknowledgement_times_.size() > kMaximumTrackedHeartbeatCount) {
    acknowledgement_times_.erase(acknowledgement_times_.begin());
  }
  return MakeOkStatus();
}

Status GroupMonitor::ReadHeartbeat(size_t node_index) {
  const MonotonicTime start_time = GetSystemMonotonicTime();
  ASSIGN_OR_RETURN(const client::Row row,
                   nodes_[node_index].connection->QueryRow(fmt::format(
                       "SELECT number FROM bench_heartbeats WHERE id = {}", heartbeat_row_id_)));
  ASSIGN_OR_RETURN(const int64_t number, ParseAmount(row.at(0)));
  const std::lock_guard lock(mutex_);
  nodes_[node_index].visible_heartbeat = number;
  const auto oldest_missing = acknowledgement_times_.upper_bound(number);
  if (oldest_missing != acknowledgement_times_.end()) {
    maximum_lag_ = std::max(maximum_lag_, start_time - oldest_missing->second);
  }
  return MakeOkStatus();
}

void GroupMonitor::SetRole(size_t node_index, bool is_primary) {
  const bool was_primary = std::exchange(nodes_[node_index].is_primary, is_primary);
  if (is_primary && (!was_primary || primary_index_ == kNoPrimary)) primary_index_ = node_index;
  if (!is_primary && primary_index_ == node_index) primary_index_ = kNoPrimary;
}

}  // namespace tallydb::bench
