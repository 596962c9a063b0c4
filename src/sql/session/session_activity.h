#pragma once

#include <atomic>
#include <mutex>
#include <string>

#include "sql/session/statement_cache.h"
#include "sql/session/transaction_block.h"
#include "sql/system/system_state.h"

namespace tallydb::sql {

class SessionContext;

// What one session is doing, for pg_stat_activity, pg_stat_statements and the log of slow
// statements.
class SessionActivity {
 public:
  explicit SessionActivity(SessionContext& context) : context_(context) {}

  void ReportActive(const ParsedStatementPointer& statement);
  // From its first command of the replication protocol, the session is listed as a sender.
  void ReportReplicationCommand(std::string_view text);
  // ReportCompletion and ReportFailure end the statement of the last ReportActive.
  void ReportCompletion(uint64_t row_count);
  void ReportFailure(const Status& error);
  void ReportIdle();
  void ReportTransactionEnd(bool is_committed) {
    IncrementCount(is_committed ? commit_count_ : rollback_count_);
  }
  void BeginReplicationWait();
  void EndReplicationWait();
  void SetApplicationName(std::string name) {
    const std::lock_guard lock(mutex_);
    application_name_ = std::move(name);
  }
  std::atomic<WaitEvent>& GetWaitEvent() { return wait_event_; }
  // Returns the statement of the last ReportActive, or null.
  const ParsedStatement* FindStatement() const { return statement_.get(); }

  // The only methods that another session's thread can call.
  void AddTotals(SystemState::SessionTotals& totals) const;
  SystemState::Connection DescribeConnection(bool should_include_activity);

 private:
  // Only the session's own thread writes `count`.
  static void IncrementCount(std::atomic<uint64_t>& count) {
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  void LogIfSlow(Duration duration, std::string_view subject);

  SessionContext& context_;
  const WallTime connect_time_ = GetSystemWallTime();
  MonotonicTime statement_start_time_ = kNoDeadline;  // Until the statement's end is reported.
  MonotonicTime replication_wait_start_time_ = kNoDeadline;
  std::atomic<uint64_t> commit_count_ = 0;
  std::atomic<uint64_t> rollback_count_ = 0;
  std::atomic<uint64_t> deadlock_count_ = 0;
  // The end of the last statement, or else the start of the session.
  std::atomic<MonotonicTime> statement_end_time_ = GetSystemMonotonicTime();
  std::atomic<bool> is_active_ = false;
  std::atomic<WaitEvent> wait_event_ = WaitEvent::kNone;
  std::atomic<BlockState> block_state_ = BlockState::kIdle;

  std::mutex mutex_;  // Held to write the members below, and to read them in DescribeConnection.
  ParsedStatementPointer statement_;
  // Replaces a large `statement_` in an idle session, or has a replication command.
  std::string large_statement_text_;
  bool is_sender_ = false;
  std::string application_name_;
  int64_t transaction_timestamp_ = 0;
  int64_t statement_timestamp_ = 0;
};

}  // namespace tallydb::sql
