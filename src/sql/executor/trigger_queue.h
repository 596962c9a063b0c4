#pragma once

#include <memory>
#include <string>

#include "sql/analyzer/query.h"
#include "sql/executor/record_store.h"
#include "sql/executor/table_layout.h"
#include "sql/executor/user_triggers.h"

namespace tallydb::sql {

class Execution;

// The foreign key checks and actions of one statement. They run after all its writes, so the rows
// of one statement can refer to each other in any order.
class TriggerQueue {
 public:
  explicit TriggerQueue(Execution& execution);

  // Queues `trigger` if the change of the row, whose key is now `row_key`, needs it. `old_row` is
  // empty for an insert, and `new_row` for a delete.
  Status Add(const ReferentialTrigger& trigger, std::string_view row_key, RowView old_row,
             RowView new_row);
  // Queues a call of UserTriggers::RunEvent.
  Status AddUserEvent(const TriggerGroup& group, std::string_view payload);
  // Runs the queued triggers and those that their actions queue. Fails with 23503.
  Status RunAll() { return pending_events_ == nullptr ? MakeOkStatus() : RunPendingEvents(); }
  // Runs `trigger` for an event of DeferredChecks, which can precede a change of the column types.
  Status RunDeferredCheck(const ReferentialTrigger& trigger, Record event);
  // Makes the running trigger query start again after its last row, with a new snapshot.
  void RequestQueryRestart() { should_restart_query_ = true; }
  // The write count of the transaction when the running referential action began its scan.
  uint64_t GetActionWriteCount() const { return action_write_count_; }
  // Call for a row that a scan has reached and that matched `matched_column_count` columns of the
  // foreign key. Fails with 27000 if the running action must write it and a trigger already has.
  Status CheckActionRow(std::string_view row_key, size_t matched_column_count = SIZE_MAX);
  void Clear() {
    pending_events_.reset();
    TrimBuffer(child_bytes_);
    TrimBuffer(payload_);
  }

 private:
  Status AppendEvent(Record event);
  Status RunPendingEvents();
  Status RunEvents(const RecordStore& events, UserTriggers::Pass pass);
  Status RunEvent(Record event, UserTriggers::Pass pass);
  Status CheckChildRow(const ReferentialTrigger& trigger, std::string_view row_key);
  Status HandleRemovedKey(const ReferentialTrigger& trigger);
  bool IsDeferred(const ReferentialTrigger& trigger) const;
  Status RunTrigger(const ReferentialTrigger& trigger, std::string_view row_key);
  Result<bool> IsStillReferencing(const ReferentialTrigger& trigger, std::string_view row_key);
  Result<bool> HasRow(const Query& query);
  Status RunAction(const Query& query);

  Execution& execution_;
  // The key of an event is that of its row. The payload is the trigger's index and its key slots.
  // The indexes after those of the foreign keys name the trigger groups.
  std::unique_ptr<RecordStore> pending_events_;
  std::string payload_;
  Arena cast_arena_;
  std::string child_bytes_;
  std::vector<Value> child_row_;
  const ForeignKey* action_foreign_key_ = nullptr;  // Null unless an action is running.
  uint64_t action_write_count_ = 0;
  bool should_restart_query_ = false;
};

}  // namespace tallydb::sql
