#include "sql/session/apply/initial_copy.h"

#include <absl/cleanup/cleanup.h>

#include <condition_variable>
#include <future>

#include "base/thread_start.h"
#include "sql/copy/copy_format.h"
#include "sql/ddl/subscription_statements.h"
#include "sql/session/apply/row_finder.h"
#include "sql/session/apply/table_applier.h"
#include "sql/subscription/source_tables.h"
#include "sql/types/large_values.h"

namespace tallydb::sql {
namespace {

// Ranges grow, so that a small table also has several.
constexpr uint64_t kFirstRangeRowCount = 10'000;
constexpr uint64_t kMaximumRangeRowCount = 250'000;
constexpr Duration kRoundDuration = std::chrono::seconds(5);
constexpr Duration kSnapshotPollInterval = std::chrono::seconds(1);
constexpr size_t kCopyBatchSizeBytes = 512 << 10;
constexpr uint64_t kCopyBatchWriteCount = 8'000;
// The workers of all subscriptions get as much memory as the large values.
constexpr size_t kWorkerMemoryBytes = 4 << 20;
constexpr size_t kMinimumAdditionalWorkerLimit = 7;
// A round ends if the source does not answer, and no worker has received a row for this duration.
constexpr Duration kStalledCopyTimeout = std::chrono::seconds(5);
// The worker that has the admitted row can wait for a row lock of the worker that waits for it.
constexpr Duration kLargeRowWaitTimeout = std::chrono::seconds(30);

struct CopiedTable {
  SubscribedTable stored;  // Unless it is kPartial, one transaction copies the table.
  SourceTable source;
  std::vector<SourceColumn> columns;
  bool is_resumed = false;
};

struct CopyTask {
  const CopiedTable* table = nullptr;
  CopyRange range;
  uint64_t split_row_count = kFirstRangeRowCount;
};

Result<bool> IsTableEmpty(ApplySession& session, const Table& table) {
  for (const Table* stored_table : table.IsPartitioned()
                                       ? session.GetCatalog()->GetPartitions(table.id).ListAll()
                                       : std::vector{&table}) {
    ASSIGN_OR_RETURN(const auto cursor,
                     session.GetStatement().Scan(MakeKeyspaceRange(stored_table->keyspace),
                                                 ScanDirection::kForward, ReadScope::kLatest));
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (has_row) return false;
  }
  return true;
}

// CopyState::kPartial infers from the presence of a key that its row was copied. That needs a key,
// every change, and a table without other rows.
Result<bool> CanCopyInRanges(ApplySession& session, const CopiedTable& copied) {
  ASSIGN_OR_RETURN(const Table* table, session.GetTable(copied.stored.table_id));
  std::vector<int> key_indexes;
  for (const SourceColumn& column : copied.columns) {
    ASSIGN_OR_RETURN(const int index, table->ResolveColumn(column.name));
    if (column.is_identity) key_indexes.push_back(index);
  }
  const Index* index = FindLookupIndex(*table, key_indexes);
  if (index == nullptr || !index->is_unique || index->columns.size() != key_indexes.size() ||
      !copied.source.publishes_all_changes)
    return false;
  return copied.is_resumed ? true : IsTableEmpty(session, *table);
}

// Limits the total size of the large rows that the workers of one round process at a time.
class LargeRowGate {
 public:
  // The share of one worker.
  class Admission {
   public:
    Admission(LargeRowGate& gate, const std::stop_token& stop_token)
        : gate_(gate), stop_token_(stop_token) {}
    Admission(const Admission&) = delete;
    ~Admission() { ReleaseRow(); }

    Status AdmitRow(size_t size_bytes) {
      RETURN_IF_ERROR(CheckSourceMessageSize(size_bytes));
      ReleaseRow();
      std::unique_lock lock(gate_.mutex_);
      gate_.condition_.wait_for(lock, stop_token_, kLargeRowWaitTimeout, [&] {
        return gate_.size_bytes_ == 0 ||
               gate_.size_bytes_ + size_bytes <= GetLargeValueMemoryLimit() / 4;
      });
      gate_.size_bytes_ += size_bytes_ = size_bytes;
      return charge_.GrowTo(size_bytes);
    }

    void ReleaseRow() {
      if (size_bytes_ == 0) return;
      charge_ = {};
      const std::lock_guard lock(gate_.mutex_);
      gate_.size_bytes_ -= std::exchange(size_bytes_, 0);
      gate_.condition_.notify_all();
    }

   private:
    LargeRowGate& gate_;
    const std::stop_token stop_token_;
    size_t size_bytes_ = 0;
    LargeValueCharge charge_;
  };

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  size_t size_bytes_ = 0;
};

// The workers of all rounds of the process, except for the first one of each round.
std::atomic<size_t> additional_copy_worker_count = 0;

// Returns how many of `requested_count` additional workers the memory of the node admits. The
// caller subtracts them from additional_copy_worker_count when they have ended.
size_t ReserveAdditionalWorkers(size_t requested_count) {
  const size_t limit =
      std::max(kMinimumAdditionalWorkerLimit, GetLargeValueMemoryLimit() / kWorkerMemoryBytes);
  for (size_t used_count = additional_copy_worker_count;;) {
    const size_t count = std::min(requested_count, limit - std::min(limit, used_count));
    if (additional_copy_worker_count.compare_exchange_weak(used_count, used_count + count))
      return count;
  }
}

// Has at most one thread for each connection of the snapshot, whose position must be the stored
// one.
class CopyRound {
 public:
  CopyRound(ApplySession& session, const SourceServer& source, StreamApplier& applier,
            SourceServer::Snapshot snapshot, Duration duration)
      : session_(session),
        source_(source),
        applier_(applier),
        snapshot_(std::move(snapshot)),
        duration_(duration) {}

  Status CopyTables() {
    ASSIGN_OR_RETURN(const auto source_tables,
                     FetchSourceTables(source_, *snapshot_.connections.front(),
                                       session_.GetSubscription().publication_names));
    ASSIGN_OR_RETURN(const auto stored_tables, ReadSubscribedTables(session_));
    RETURN_IF_ERROR(session_.BeginTransaction());
    ASSIGN_OR_RETURN(const auto all_tables,
                     ListSubscriptionRows<SubscribedTable>(session_.GetStatement()));
    for (const SubscribedTable& stored : stored_tables) {
      if (stored.state == CopyState::kReady) continue;
      const auto source_table =
          std::ranges::find(source_tables, stored.source_oid, &SourceTable::oid);
      if (source_table == source_tables.end()) {
        return MakeError(StatusCode::kUndefinedTable,
                         "the source no longer publishes its table with OID {}", stored.source_oid)
            .WithHint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
      }
      tables_.push_back({.stored = stored,
                         .source = *source_table,
                         .is_resumed = stored.state == CopyState::kPartial});
      RETURN_IF_ERROR(PlanTable(
          tables_.back(),
          std::ranges::count(all_tables, stored.table_id, &SubscribedTable::table_id) > 1));
    }
    RETURN_IF_ERROR(session_.LockProgress(snapshot_.lsn, RowLockMode::kShare).GetStatus());
    for (const CopiedTable& table : tables_)
      RETURN_IF_ERROR(WriteSubscriptionRow(session_.GetStatement(), table.stored));
    RETURN_IF_ERROR(session_.Commit(snapshot_.lsn));
    end_time_ = GetSystemMonotonicTime() + duration_;
    // A single value can also be in another range, so no other worker runs beside its copy.
    RETURN_IF_ERROR(RunWorkers(/*copies_single_values=*/true));
    return tasks_.empty() ? RunWorkers(/*copies_single_values=*/false) : Status();
  }

 private:
  Status PlanTable(CopiedTable& table, bool has_other_subscription) {
    ASSIGN_OR_RETURN(const SourceKey key,
                     FetchSourceKey(*snapshot_.connections.front(), table.source));
    for (const std::string& name : table.source.column_names)
      table.columns.push_back({name, std::ranges::count(key.column_names, name) > 0});
    ASSIGN_OR_RETURN(const bool has_ranges, CanCopyInRanges(session_, table));
    if (table.is_resumed && !has_ranges) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the key or the publication of table {} has changed during its copy",
                       table.source.FormatName())
          .WithHint("Subscribe again with empty tables.");
    }
    if (!has_ranges ||
        ((has_other_subscription || key.comparable_count == 0) && !table.is_resumed) ||
        table.stored.range_ordering == key.ordering)
      return {};
    if (!table.is_resumed) {
      const auto edit_table = [&](auto edit) {
        return session_.EditSchema([&](SchemaEditor& editor) {
          return edit(editor, table.stored.table_id, table.stored.id);
        });
      };
      RETURN_IF_ERROR(edit_table(RefuseLocalWrites));
      // A writer can have committed during the lock wait.
      ASSIGN_OR_RETURN(const bool is_still_empty, CanCopyInRanges(session_, table));
      if (!is_still_empty) return edit_table(AllowLocalWrites);
    }
    table.stored.state = CopyState::kPartial;
    table.stored.range_column_name = JoinKeyParts(std::vector(
        key.column_names.begin(), key.column_names.begin() + std::max(key.comparable_count, 1)));
    table.stored.range_ordering = key.ordering;
    table.stored.unfinished_ranges = {CopyRange()};
    return {};
  }

  Status RunWorkers(bool copies_single_values) {
    for (const CopiedTable& table : tables_) {
      for (const CopyRange& range : table.stored.state == CopyState::kPartial
                                        ? table.stored.unfinished_ranges
                                        : std::vector{CopyRange()}) {
        if (range.IsSingleValue() == copies_single_values)
          AddTask({&table, range,
                   std::clamp(table.stored.copied_row_count / 2, kFirstRangeRowCount,
                              kMaximumRangeRowCount)});
      }
    }
    std::stop_source stop_source;
    const std::stop_callback forward_stop(session_.GetStopToken(),
                                          [&] { stop_source.request_stop(); });
    const size_t additional_count =
        ReserveAdditionalWorkers(copies_single_values ? 0 : snapshot_.connections.size() - 1);
    const absl::Cleanup release_workers = [&] { additional_copy_worker_count -= additional_count; };
    std::vector<std::jthread> threads;
    std::unique_lock lock(mutex_);
    for (const SourceConnection& connection :
         std::span(snapshot_.connections).first(1 + additional_count)) {
      auto thread = StartThread("apply-copy", [&](const std::stop_token&) {
        Status status = RunWorker(*connection, stop_source.get_token());
        const std::lock_guard worker_lock(mutex_);
        if (error_.IsOk()) error_ = std::move(status);
        --running_worker_count_;
        condition_.notify_all();
      });
      if (!thread.IsOk() && threads.empty()) return thread.GetStatus();
      if (!thread.IsOk()) break;  // Fewer workers suffice.
      threads.push_back(*std::move(thread));
      ++running_worker_count_;
    }
    WaitForWorkers(lock);
    Status status = error_;
    lock.unlock();
    stop_source.request_stop();
    threads.clear();
    return status;
  }

  // Returns when all workers have ended, or when error_ is set. Their queries have no timeout, so
  // only the stream detects a source that has stopped answering.
  void WaitForWorkers(std::unique_lock<std::mutex>& lock) {
    while (!condition_.wait_for(lock, kStalledCopyTimeout,
                                [&] { return running_worker_count_ == 0 || !error_.IsOk(); })) {
      if (!has_received_data_.exchange(false)) error_ = applier_.CheckSourceAnswers();
    }
  }

  void AddTask(CopyTask task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    condition_.notify_all();
  }

  // A round cannot end during the copy of a whole table, so the other workers continue.
  bool IsRoundOver() const {
    return running_table_count_ == 0 && GetSystemMonotonicTime() >= end_time_;
  }

  Status RunWorker(client::TargetConnection& connection, const std::stop_token& stop_token) {
    connection.SetResponseTimeout(kUnlimitedResponseTimeout);
    const std::stop_callback interrupt_connection(stop_token, [&] { connection.Interrupt(); });
    ASSIGN_OR_RETURN(const auto session,
                     ApplySession::Open(session_.GetContext().GetNode(), session_.GetSubscription(),
                                        stop_token));
    std::unique_lock lock(mutex_);
    while (condition_.wait(lock, stop_token,
                           [&] { return !tasks_.empty() || running_task_count_ == 0; }) &&
           !tasks_.empty() && !IsRoundOver()) {
      CopyTask task = std::move(tasks_.front());
      tasks_.pop_front();
      const size_t table_count = task.table->stored.state == CopyState::kPartial ? 0 : 1;
      ++running_task_count_;
      running_table_count_ += table_count;
      lock.unlock();
      RETURN_IF_ERROR(LockSourceTable(source_, connection, task.table->source));
      if (task.table->stored.state == CopyState::kPartial && !task.range.upper_bound)
        RETURN_IF_ERROR(SplitRange(*session, connection, task));
      RETURN_IF_ERROR(CopyTaskRows(*session, connection, task));
      lock.lock();
      running_table_count_ -= table_count;
      if (--running_task_count_ == 0) condition_.notify_all();
    }
    return session->CheckNotStopped();
  }

  // Leaves the first part of an unbounded range in `task`.
  Status SplitRange(ApplySession& session, client::Connection& connection, CopyTask& task) {
    ASSIGN_OR_RETURN(const auto bound, FetchRangeEnd(connection, task.table->source,
                                                     task.table->stored.range_column_name,
                                                     task.range.lower_bound, task.split_row_count));
    if (!bound) return {};
    RETURN_IF_ERROR(
        ReplaceRange(session, task, {{task.range.lower_bound, bound}, {bound}}, /*row_count=*/0));
    task.range.upper_bound = bound;
    AddTask({task.table, {bound}, std::min(task.split_row_count * 3 / 2, kMaximumRangeRowCount)});
    return {};
  }

  Status CopyTaskRows(ApplySession& session, client::TargetConnection& connection,
                      const CopyTask& task) {
    const CopiedTable& table = *task.table;
    LargeRowGate::Admission admission(large_row_gate_, session.GetStopToken());
    connection.SetLargeMessageHandler(
        [&](size_t size_bytes) { return admission.AdmitRow(size_bytes); });
    const absl::Cleanup restore_handler = [&] {
      connection.SetLargeMessageHandler(CheckSourceMessageSize);
    };
    RETURN_IF_ERROR(connection.RunQuery(
        table.source.FormatCopyCommand(table.stored.range_column_name, task.range)));
    // The first line is empty, because the reader would skip a byte order mark at the start.
    CopyReader reader({}, [&, is_first = true]() mutable -> Result<std::string_view> {
      if (std::exchange(is_first, false)) return "\n";
      admission.ReleaseRow();
      if (!has_received_data_) has_received_data_ = true;
      return connection.ReadCopyData();
    });
    RETURN_IF_ERROR(reader.ReadRow().GetStatus());
    TableApplier applier(session, table.stored.table_id, table.columns);
    SourceChange change;
    uint64_t row_count = 0;
    for (size_t batch_size_bytes = 0;; ++row_count) {
      ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow());
      if (!has_row) break;
      change.new_row.clear();
      for (const CopyField& field : reader.GetFields()) {
        if (!table.columns.empty()) change.new_row.push_back({field.text, field.is_null});
      }
      RETURN_IF_ERROR(session.BeginTransaction());
      RETURN_IF_ERROR(
          applier
              .ApplyChange(change, table.is_resumed ? ApplyMode::kResumedCopy : ApplyMode::kExact)
              .GetStatus());
      if (session.TakeDiscardRequest()) applier.DiscardCompiledTable();
      batch_size_bytes += reader.GetLine().size();
      if (table.stored.state != CopyState::kPartial ||
          (batch_size_bytes < kCopyBatchSizeBytes &&
           session.GetStatement().GetWriteCount() < kCopyBatchWriteCount))
        continue;
      RETURN_IF_ERROR(session.LockProgress(snapshot_.lsn, RowLockMode::kShare).GetStatus());
      RETURN_IF_ERROR(session.Commit(snapshot_.lsn));
      batch_size_bytes = 0;
    }
    applier.DiscardCompiledTable();
    return ReplaceRange(session, task, {}, row_count);
  }

  // Commits the transaction.
  Status ReplaceRange(ApplySession& session, const CopyTask& task,
                      std::initializer_list<CopyRange> new_ranges, uint64_t row_count) const {
    RETURN_IF_ERROR(session.LockProgress(snapshot_.lsn, RowLockMode::kShare).GetStatus());
    SubscribedTable table{task.table->stored.id, task.table->stored.table_id};
    RETURN_IF_ERROR(LockSubscriptionRow(session.GetStatement(), table));
    std::erase(table.unfinished_ranges, task.range);
    table.unfinished_ranges.insert(table.unfinished_ranges.end(), new_ranges);
    table.copied_row_count += row_count;
    if (table.unfinished_ranges.empty()) {
      table.state = CopyState::kReady;
      RETURN_IF_ERROR(session.EditSchema([&](SchemaEditor& editor) {
        return AllowLocalWrites(editor, table.table_id, table.id);
      }));
    }
    RETURN_IF_ERROR(WriteSubscriptionRow(session.GetStatement(), table));
    return session.Commit(snapshot_.lsn);
  }

  ApplySession& session_;
  const SourceServer& source_;
  StreamApplier& applier_;
  const SourceServer::Snapshot snapshot_;
  const Duration duration_;
  MonotonicTime end_time_;
  std::deque<CopiedTable> tables_;  // Constant while workers run.
  LargeRowGate large_row_gate_;
  std::atomic<bool> has_received_data_ = false;  // Since WaitForWorkers has last looked.

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<CopyTask> tasks_;
  size_t running_worker_count_ = 0;
  size_t running_task_count_ = 0;
  size_t running_table_count_ = 0;  // The tasks that copy a table in one transaction.
  Status error_;                    // The first one.
};

Status RunCopyRound(ApplySession& session, SourceServer& source, StreamApplier& applier) {
  const MonotonicTime start_time = GetSystemMonotonicTime();
  std::promise<Result<SourceServer::Snapshot>> promise;
  auto pending_snapshot = promise.get_future();
  const auto take_snapshot = [&, server = source](const std::stop_token& stop_token) {
    promise.set_value(server.CopyWithStopToken(stop_token)
                          .TakeSnapshot(session.GetSubscription().copy_worker_count));
  };
  ASSIGN_OR_RETURN(std::jthread thread, StartThread("apply-snapshot", take_snapshot));
  const std::stop_callback forward_stop(session.GetStopToken(), [&] { thread.request_stop(); });
  // The snapshot waits for the open transactions of the source. Meanwhile, apply stays one interval
  // behind the source, so that it rarely passes the position of the snapshot.
  for (Lsn end_lsn = 0;
       pending_snapshot.wait_for(kSnapshotPollInterval) != std::future_status::ready;) {
    RETURN_IF_ERROR(applier.ApplyUntil(end_lsn));
    ASSIGN_OR_RETURN(const SourceConnection connection, source.OpenConnection());
    ASSIGN_OR_RETURN(end_lsn, FetchEndLsn(*connection));
  }
  Result<SourceServer::Snapshot> result = pending_snapshot.get();
  // These report that the temporary slot or its snapshot has ended early, so a retry can succeed.
  if (const StatusCode code = result.GetStatus().GetCode();
      code == StatusCode::kUndefinedObject || code == StatusCode::kInvalidParameterValue)
    return MakeError(StatusCode::kSerializationFailure, "cannot take a snapshot of the source: {}",
                     result.GetStatus().GetMessage());
  ASSIGN_OR_RETURN(SourceServer::Snapshot snapshot, std::move(result));
  const Duration wait_duration = GetSystemMonotonicTime() - start_time;
  if (applier.GetAppliedLsn() > snapshot.lsn) return {};
  RETURN_IF_ERROR(applier.ApplyUntil(snapshot.lsn));
  return CopyRound(session, source, applier, std::move(snapshot),
                   std::max(kRoundDuration, wait_duration))
      .CopyTables();
}

}  // namespace

Status CopyUnfinishedTables(ApplySession& session, SourceServer& source, StreamApplier& applier) {
  while (true) {
    ASSIGN_OR_RETURN(const auto tables, ReadSubscribedTables(session));
    if (std::ranges::count(tables, CopyState::kReady, &SubscribedTable::state) ==
        std::ssize(tables))
      return {};
    RETURN_IF_ERROR(RunCopyRound(session, source, applier));
  }
}

}  // namespace tallydb::sql
