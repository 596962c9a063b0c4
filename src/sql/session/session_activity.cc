#include "sql/session/session_activity.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "sql/session/evictable_statement.h"
#include "sql/session/session_context.h"
#include "sql/types/strings.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumReportedQuerySizeBytes = 1024;

WallTime ConvertToWallTime(int64_t timestamp) {
  return WallTime(std::chrono::microseconds(timestamp) + std::chrono::seconds(kUnixSecondsAt2000));
}

std::string FormatQueryText(const ParsedStatement& statement) {
  const ParseTree& tree = *statement.GetTree();
  for (size_t i = 0; i < tree.GetStatementCount(); ++i) {
    const auto kind = tree.GetStatement(i).node_case;
    if (kind == PG_QUERY__NODE__NODE_CREATE_ROLE_STMT ||
        kind == PG_QUERY__NODE__NODE_ALTER_ROLE_STMT) {
      return "<role statement>";  // It can contain a password.
    }
    if (kind == PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT ||
        kind == PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT) {
      return "<subscription statement>";
    }
  }
  return std::string(GetBytePrefix(tree.GetText(), kMaximumReportedQuerySizeBytes));
}

const char* FormatIdleState(BlockState state) {
  if (state == BlockState::kIdle) return "idle";
  return state == BlockState::kFailed ? "idle in transaction (aborted)" : "idle in transaction";
}

}  // namespace

void SessionActivity::ReportActive(const ParsedStatementPointer& statement) {
  statement_start_time_ = GetSystemMonotonicTime();
  const std::lock_guard lock(mutex_);
  is_active_.store(true, std::memory_order_relaxed);
  statement_ = statement;
  transaction_timestamp_ = context_.GetEvaluationContext().transaction_timestamp;
  statement_timestamp_ = context_.GetEvaluationContext().statement_timestamp;
}

void SessionActivity::ReportReplicationCommand(std::string_view text) {
  ReportActive(nullptr);
  statement_start_time_ = kNoDeadline;  // A stream is no slow statement.
  const std::lock_guard lock(mutex_);
  large_statement_text_ = GetBytePrefix(text, kMaximumReportedQuerySizeBytes);
  is_sender_ = true;
}

void SessionActivity::ReportIdle() {
  statement_start_time_ = kNoDeadline;
  is_active_.store(false, std::memory_order_relaxed);
  block_state_.store(context_.GetBlock().GetState(), std::memory_order_relaxed);
  if (statement_ && EvictableStatement::IsLarge(*statement_)) {
    const ParsedStatementPointer statement = statement_;  // Destroyed without the mutex.
    const std::lock_guard lock(mutex_);
    large_statement_text_ = FormatQueryText(*statement);
    statement_.reset();
  }
}

SystemState::Connection SessionActivity::DescribeConnection(bool should_include_activity) {
  const std::lock_guard lock(mutex_);
  if (!should_include_activity) {
    return {.process_id = context_.GetProcessId(),
            .role_id = context_.GetSessionRoleId(),
            .user_name = std::string(context_.GetSessionUserName()),
            .application_name = application_name_,
            .query = "<insufficient privilege>",
            .is_sender = is_sender_};
  }
  const WaitEvent wait_event = wait_event_;
  const bool is_active = is_active_ || wait_event == WaitEvent::kReplication;
  const BlockState block_state = block_state_;
  SystemState::Connection connection{.process_id = context_.GetProcessId(),
                                     .role_id = context_.GetSessionRoleId(),
                                     .user_name = std::string(context_.GetSessionUserName()),
                                     .application_name = application_name_,
                                     .transport = context_.GetTransport(),
                                     .state = is_active ? "active" : FormatIdleState(block_state),
                                     .connect_time = connect_time_,
                                     .wait_event = is_active ? wait_event : WaitEvent::kClientRead,
                                     .is_sender = is_sender_};
  connection.state_change_time =
      is_active
          ? ConvertToWallTime(statement_timestamp_)
          : std::chrono::time_point_cast<WallTime::duration>(
                GetSystemWallTime() - (GetSystemMonotonicTime() - statement_end_time_.load()));
  connection.query = statement_ ? FormatQueryText(*statement_) : large_statement_text_;
  if (connection.query.empty()) return connection;

  connection.query_start_time = ConvertToWallTime(statement_timestamp_);
  if (is_active || block_state != BlockState::kIdle) {
    connection.transaction_start_time = ConvertToWallTime(transaction_timestamp_);
  }
  return connection;
}

void SessionActivity::AddTotals(SystemState::SessionTotals& totals) const {
  ++totals.session_count;
  totals.commit_count += commit_count_;
  totals.rollback_count += rollback_count_;
  totals.deadlock_count += deadlock_count_;
}

void SessionActivity::ReportCompletion(uint64_t row_count) {
  const MonotonicTime start_time = std::exchange(statement_start_time_, kNoDeadline);
  if (start_time == kNoDeadline) return;
  const MonotonicTime end_time = GetSystemMonotonicTime();
  statement_end_time_.store(end_time, std::memory_order_relaxed);
  const Duration duration = end_time - start_time;
  context_.GetNode().statement_statistics.RecordExecution(
      statement_->GetIdentity(), context_.GetRoleId(), duration, row_count);
  LogIfSlow(duration, "statement");
}

void SessionActivity::ReportFailure(const Status& error) {
  const MonotonicTime start_time = std::exchange(statement_start_time_, kNoDeadline);
  statement_end_time_ = GetSystemMonotonicTime();
  if (error.GetCode() == StatusCode::kDeadlockDetected) IncrementCount(deadlock_count_);
  context_.GetAudit().RecordDenial(error);
  if (start_time == kNoDeadline) return;
  LogIfSlow(GetSystemMonotonicTime() - start_time,
            fmt::format("error {} in statement", FormatSqlState(error.GetCode())));
}

void SessionActivity::BeginReplicationWait() {
  wait_event_.store(WaitEvent::kReplication, std::memory_order_relaxed);
  if (context_.GetSettings().Get()->minimum_logged_duration != Duration::max())
    replication_wait_start_time_ = std::min(replication_wait_start_time_, GetSystemMonotonicTime());
}

void SessionActivity::EndReplicationWait() {
  wait_event_.store(WaitEvent::kNone, std::memory_order_relaxed);
  const MonotonicTime start_time = std::exchange(replication_wait_start_time_, kNoDeadline);
  if (start_time != kNoDeadline)
    LogIfSlow(GetSystemMonotonicTime() - start_time, "replication wait after statement");
}

void SessionActivity::LogIfSlow(Duration duration, std::string_view subject) {
  if (duration < context_.GetSettings().Get()->minimum_logged_duration) [[likely]]
    return;
  spdlog::warn("pid={} user=\"{}\" duration: {:.3f} ms  {}: {}", context_.GetProcessId(),
               absl::Utf8SafeCEscape(std::string(context_.GetSessionUserName())),
               std::chrono::duration<double, std::milli>(duration).count(), subject,
               absl::Utf8SafeCEscape(statement_ ? statement_->GetIdentity()->text : "<large>"));
}

}  // namespace tallydb::sql
