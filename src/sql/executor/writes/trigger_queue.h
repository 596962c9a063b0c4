#pragma once

#include <memory>
#include <string>

#include "sql/executor/records/record_store.h"
#include "sql/executor/table_layout.h"
#include "sql/executor/writes/user_triggers.h"
#include "sql/tree/query.h"
#include "transaction/key_prefetcher.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

class Execution;
class ForeignKeyExecution;
class RecordIndex;

// The foreign key checks and actions of one statement. They run after all its writes, so the rows
// of one statement can refer to each other in any order.
class TriggerQueue {
 public:
  explicit TriggerQueue(Execution& execution);
  ~TriggerQueue();

  // Queues `trigger` if the change of the row, whose key is now `row_key`, needs it. `old_row` is
  // empty for an insert, and `new_row` for a delete.
  Status Add(const ReferentialTrigger& trigger, std::string_view row_key, RowView old_row,
             RowView new_row);
  // As Add. As in PostgreSQL, even a key with a NULL has an event, which only locks the parent
  // table.
  Status AddInsertion(const ReferentialTrigger& trigger, std::string_view row_key, RowView row);
  // Queues a call of CheckDeferrableKey at the next FinishRow. As in PostgreSQL, it so follows the
  // foreign keys of its row. Call before the write of `entry_key`.
  Status AddKeyCheck(const Index& index, std::string_view key, std::string_view entry_key);
  Status FinishRow() { return unique_checks_.empty() ? MakeOkStatus() : AppendUniqueChecks(); }
  // Queues a call of UserTriggers::RunEvent.
  Status AddUserEvent(const TriggerGroup& group, std::string_view payload);
  // Runs the queued triggers and those that their actions queue. Fails with 23503. If the plan has
  // no modification, the caller must hold the table locks.
  Status RunAll() { return pending_events_ == nullptr ? MakeOkStatus() : RunPendingEvents(); }
  // Requires LockOtherTable. `can_be_outdated` is true if a later write can have replaced the row.
  // Fails with `row_lock_status` before it runs a query.
  Status RunTrigger(const ReferentialTrigger& trigger, Record event, bool can_be_outdated,
                    const Status& row_lock_status = {});
  // Returns the state that a kLatest scan reads: the newest one, unless SetScanState has set
  // another.
  Result<LatestState> PinScanState();
  // `state` must stay valid until a call with null.
  void SetScanState(const LatestState* state) { scan_state_ = state; }
  // Locks the parent of the key in the trigger's key_slots, or fails with 23503.
  Status RequireParent(const ReferentialTrigger& trigger);
  // Makes the running trigger query start again after its last row, with a new snapshot.
  void RequestQueryRestart() { should_restart_query_ = true; }
  // The write count of the transaction when the running referential action began its scan.
  uint64_t GetActionWriteCount() const { return action_write_count_; }
  // Fails with 27000 if an action is running, and one of its triggers has written the row.
  Status CheckActionRow(std::string_view row_key);
  // True if an action is running, and the two child rows have equal values of its foreign key.
  bool KeepsActionKey(RowView old_row, RowView new_row) const;
  // Records that the running action has fired the triggers of the locked row that had `row_key`
  // when the transaction had `write_count` writes.
  Status AddProcessedRow(std::string_view row_key, uint64_t write_count);
  // True if an earlier scan of the running action has passed `row_key` to AddProcessedRow.
  // Fails with 27000 if a trigger can have given that key to another row, or `row_key` to a
  // processed row.
  Result<bool> IsProcessedRow(std::string_view row_key);
  void Clear() {
    pending_events_.reset();
    unique_checks_.clear();
    if (!bindings_.empty()) ClearBindings();
    TrimBuffer(child_bytes_);
    TrimBuffer(payload_);
  }

 private:
  // Where the events of one ReferentialTrigger run.
  struct Binding {
    bool HasOwnQueue() const { return replacement && queue != nullptr; }

    bool has_null_event = false;
    bool has_deferred_batch = false;  // Pass::kDefer has deferred the events of the running batch.
    bool is_resolved = false;
    TriggerQueue* queue = nullptr;                     // Null if the foreign key has been dropped.
    std::unique_ptr<ForeignKeyExecution> replacement;  // Set if DDL has outdated the trigger.
  };

  Binding& GetBinding(const ReferentialTrigger& trigger);
  void ClearBindings();
  Status ResolveBinding(const ReferentialTrigger& trigger, Binding& binding);
  Status LockAndRunTrigger(const ReferentialTrigger& trigger, Record event);
  Status AppendEvent(Record event);
  Status AppendUniqueChecks();
  Status RunPendingEvents();
  // Makes the pending events of this queue, and of its replacements, the batch. Returns false if
  // there is none.
  bool BeginBatch();
  Status RunBatch();
  Status RunKeyCheck(ObjectId index_id, std::string_view key, std::string_view entry_version,
                     UserTriggers::Pass pass);
  Status RunEvents(const RecordStore& events, UserTriggers::Pass pass);
  Status RunEvent(Record event, UserTriggers::Pass pass);
  Status CheckChildRow(const ReferentialTrigger& trigger, std::string_view row_key);
  Status MakeMissingParentError(const ReferentialTrigger& trigger);
  Status HandleRemovedKey(const ReferentialTrigger& trigger);
  bool IsDeferred(const ReferentialTrigger& trigger) const;
  Result<bool> IsStillReferencing(const ReferentialTrigger& trigger, std::string_view row_key);
  Result<bool> HasRow(const Query& query);
  Status RunAction(const ReferentialTrigger& trigger);

  Execution& execution_;
  // The key of an event is that of its row. The payload is the trigger's index and its key slots.
  // The indexes after those of the foreign keys name the trigger groups, and the next one is that
  // of AddKeyCheck.
  std::unique_ptr<RecordStore> pending_events_;
  std::unique_ptr<RecordStore> batch_events_;  // Set from BeginBatch to RunBatch.
  std::unique_ptr<RecordStore> spare_events_;  // Empty; becomes the next pending_events_.
  std::string payload_;
  KeyPrefetcher key_prefetcher_;
  std::vector<Binding> bindings_;  // By ReferentialTrigger::index, or empty.
  // The indexes whose key checks of the running batch Pass::kDefer has deferred.
  std::vector<ObjectId> deferred_index_ids_;
  struct KeyCheck {
    ObjectId index_id = kNoObjectId;
    std::string key;
    std::string entry_version;  // A result of EncodeEntryVersion.
  };
  std::vector<KeyCheck> unique_checks_;  // Until FinishRow.
  std::string child_bytes_;
  std::vector<Value> child_row_;
  const LatestState* scan_state_ = nullptr;
  const ForeignKey* action_key_ = nullptr;  // Null unless an action is running.
  uint64_t action_write_count_ = 0;
  RecordStore* processed_keys_ = nullptr;       // Null unless an action is running.
  RecordIndex* processed_key_index_ = nullptr;  // Null unless that action has restarted.
  uint64_t first_scan_write_count_ = 0;
  bool has_deleted_processed_key_ = false;  // At the last restart.
  bool should_restart_query_ = false;
};

}  // namespace tallydb::sql
