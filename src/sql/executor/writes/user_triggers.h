#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>

#include "sql/evaluator/routine_caller.h"
#include "sql/executor/records/record_store.h"
#include "sql/executor/table_layout.h"

namespace tallydb::sql {

class Execution;

// Fires the triggers of CREATE TRIGGER for one execution. The AFTER events wait in its
// TriggerQueue, between those of the foreign keys. A row has every column of its table, or is
// empty. A `table` parameter names the table that stores the row: that of the group, or its
// partition.
class UserTriggers {
 public:
  explicit UserTriggers(Execution& execution) : execution_(execution) {}

  // Each table and event fires its statement triggers once, although WITH queries and foreign key
  // actions can begin and end several writes of it.
  Status BeginWrite(const Modification& modification);
  Status EndWrite(const Modification& modification);
  // Makes this execution a part of the statement of `other`, which must outlive it.
  void JoinStatement(UserTriggers& other) { writes_ = other.writes_; }

  // Returns false if a trigger skips the row. Otherwise updates `new_row`, with data in `arena`.
  Result<bool> FireBeforeRow(const TriggerGroup& group, const Table& table, RowView old_row,
                             std::span<Value> new_row, Arena& arena);
  // Calls `write`, which queues the events of foreign keys, and queues those of `group` around
  // them. `group` can be null.
  template <typename Write>
  Status WriteAndQueueEvents(const TriggerGroup* group, const Table& table, RowView old_row,
                             RowView new_row, Write write) {
    if (group == nullptr) return write();
    if (group->stores_old_rows || group->stores_new_rows)
      RETURN_IF_ERROR(StoreTransitionRows(*group, old_row, new_row));
    RETURN_IF_ERROR(QueueEvents(*group, table, /*write_number=*/0, old_row, new_row,
                                /*precedes_foreign_keys=*/true));
    RETURN_IF_ERROR(write());
    return QueueEvents(*group, table, /*write_number=*/0, old_row, new_row);
  }
  // WriteAndQueueEvents calls this. An empty row is not stored.
  Status StoreTransitionRows(const TriggerGroup& group, RowView old_row, RowView new_row);

  // Each batch of queued events is read twice, so that its deferred events precede those that its
  // other triggers add.
  enum class Pass : uint8_t { kDefer, kFire };
  // Call before each batch. Returns false if kDefer would do nothing.
  bool SelectDeferredTriggers();
  Status RunEvent(const TriggerGroup& group, std::string_view payload, Pass pass);
  void Clear() {
    own_writes_.clear();
    TrimBuffer(payload_);
  }

 private:
  using WriteKey = std::pair<ObjectId, TriggerEvent>;

  struct WriteState {
    uint64_t write_count = 0;
    std::shared_ptr<TransitionTables> transition_tables;
  };

  Result<bool> TestCondition(const TriggerGroup& group, const ConditionalTrigger& trigger,
                             RowView old_row, RowView new_row);
  Result<Value> Fire(const TriggerCall& call, Arena& arena);
  // `write_number` is 0 for a row event.
  Status QueueEvents(const TriggerGroup& group, const Table& table, uint64_t write_number,
                     RowView old_row, RowView new_row, bool precedes_foreign_keys = false);
  Value MakeRecord(const Table& table, RowView row, Arena& arena);

  Execution& execution_;
  // Has an entry from BeginWrite on. Only the statement events of the last EndWrite fire.
  std::map<WriteKey, WriteState> own_writes_;
  std::map<WriteKey, WriteState>* writes_ = &own_writes_;
  std::vector<const Trigger*> deferred_triggers_;
  Arena arena_;
  std::string payload_;
};

inline bool HasBeforeRowTriggers(const TriggerGroup* group) {
  return group != nullptr && !group->row.before.empty();
}

// If so, an existing row is at first only locked, and gets its write lock after the triggers.
inline bool HasBeforeRowTriggers(const Modification& modification) {
  return HasBeforeRowTriggers(modification.change_triggers);
}

// Fires the triggers of `table` for TRUNCATE.
Status FireTruncateTriggers(const Table& table, bool is_before, const EvaluationContext& context);

}  // namespace tallydb::sql
